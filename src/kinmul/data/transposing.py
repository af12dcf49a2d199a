"""Turns markers-by-samples into samples-by-markers in bounded memory, through a scratch file.

The input is read once, in order. Each slab of markers becomes a block, which holds all samples one after the
other, so that a chunk of samples costs one read from each block.
"""

import os
import tempfile
import threading
import weakref
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import IO

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.packing import transpose
from kinmul.data.panel import slab_markers
from kinmul.errors import Refused

_THREADS = 4


class Transposed:
    def __init__(self, slabs: Iterable[Packed], samples: int, kept: NDArray[np.intp] | None = None) -> None:
        """`slabs` have one row a marker, of `samples` calls. Only the samples in `kept` are stored."""
        self.samples = samples if kept is None else len(kept)
        self.markers = 0
        self._spans: list[slice] = []  # of bytes in a packed row
        # It has no name: no other user can open it, and no crash leaves genotypes behind.
        self._file = tempfile.TemporaryFile(dir=_scratch_folder())  # noqa: SIM115
        self._position = threading.Lock()  # Windows cannot read or write at an offset without moving there
        weakref.finalize(self, _discard, self._file)
        pending: deque[Future[None]] = deque()
        with ThreadPoolExecutor(_THREADS) as pool:
            for slab in _regroup(slabs, slab_markers(row_bytes(samples))):
                span = slice(self.markers // 4, row_bytes(self.markers + len(slab)))
                self._spans.append(span)
                self.markers += len(slab)
                pending.append(pool.submit(self._write, slab, samples, kept, span))
                if len(pending) > _THREADS:
                    pending.popleft().result()
            for write in pending:
                write.result()

    def packed(self, lo: int, hi: int) -> Packed:
        out = np.empty((hi - lo, row_bytes(self.markers)), np.uint8)
        for span in self._spans:
            width = span.stop - span.start
            with self._position:
                self._file.seek(span.start * self.samples + lo * width)
                data = self._file.read((hi - lo) * width)
            out[:, span] = np.frombuffer(data, np.uint8).reshape(hi - lo, width)
        return out

    def _write(self, slab: Packed, samples: int, kept: NDArray[np.intp] | None, span: slice) -> None:
        block = transpose(slab, samples)
        data = (block if kept is None else block[kept]).reshape(-1).data
        try:
            with self._position:
                self._file.seek(span.start * self.samples)
                self._file.write(data)
                self._file.flush()
        except OSError as error:
            raise Refused(
                "no-room",
                f"the scratch file in {_scratch_folder()} could not grow to {span.stop * self.samples:,} "
                f"bytes ({error.strerror}); set TMPDIR to a folder with room for a byte to every four calls",
            ) from error


def _scratch_folder() -> str:
    # /tmp is often held in memory, which is what the scratch file is there to spare.
    on_disk = "TMPDIR" not in os.environ and os.access("/var/tmp", os.W_OK)
    return "/var/tmp" if on_disk else tempfile.gettempdir()


def _discard(file: IO[bytes]) -> None:
    with suppress(OSError):  # closing tries again to write what a full disk has refused
        file.close()


def _regroup(slabs: Iterable[Packed], height: int) -> Iterator[Packed]:
    """The same rows, `height` at a time but for the last."""
    held: list[Packed] = []
    count = 0
    for slab in slabs:
        while len(slab):
            held.append(slab[: height - count])
            slab = slab[len(held[-1]) :]
            count += len(held[-1])
            if count == height:
                yield held[0] if len(held) == 1 else np.concatenate(held)
                held, count = [], 0
    if held:
        yield np.concatenate(held)
