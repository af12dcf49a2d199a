"""Turns markers-by-samples into samples-by-markers in bounded memory, through a scratch file.

The input is read once, in order. Each slab of markers becomes a tile, which holds all samples one after the
other, so that a chunk of samples costs one read from each tile.
"""

import os
import tempfile
import weakref
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np
from numpy.typing import NDArray

from kinmul.errors import Refused
from kinmul.genotypes.chunks import row_bytes
from kinmul.genotypes.formats.panel import slab_markers
from kinmul.genotypes.packing import transpose
from kinmul.kernel import Packed

_THREADS = 4


class Tiles:
    def __init__(self, slabs: Iterable[Packed], samples: int, kept: NDArray[np.intp] | None = None) -> None:
        """`slabs` have one row a marker, of `samples` calls. Only the samples in `kept` are stored."""
        self.samples = samples if kept is None else len(kept)
        self.markers = 0
        self._spans: list[slice] = []  # of bytes in a packed row
        self._file = _open_scratch()
        weakref.finalize(self, os.close, self._file)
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
            data = os.pread(self._file, (hi - lo) * width, span.start * self.samples + lo * width)
            out[:, span] = np.frombuffer(data, np.uint8).reshape(hi - lo, width)
        return out

    def _write(self, slab: Packed, samples: int, kept: NDArray[np.intp] | None, span: slice) -> None:
        tile = transpose(slab, samples)
        data = (tile if kept is None else tile[kept]).reshape(-1).data
        done = 0
        try:
            while done < len(data):
                done += os.pwrite(self._file, data[done:], span.start * self.samples + done)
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


def _open_scratch() -> int:
    """A file without a name: no other user can open it, and no crash leaves genotypes behind."""
    with tempfile.TemporaryFile(dir=_scratch_folder()) as file:
        return os.dup(file.fileno())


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
