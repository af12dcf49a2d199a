"""Turns markers-by-samples into samples-by-markers in bounded memory.

The input is read once, in order. Each slab of markers becomes a block, which holds all samples one after the
other, so that a chunk of samples costs one piece of each block. The first blocks stay in memory, and the
others go to a scratch file.
"""

import os
import tempfile
import threading
import weakref
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from typing import IO

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.packing import transpose
from kinmul.data.panel import slab_markers
from kinmul.data.rows.scattered import read_rows
from kinmul.data.threads import in_order, reserve, threads_for
from kinmul.errors import Refused

HELD_BYTES = 240 << 20  # so that two cohorts, and their readers, take under 1 GB
_LEAST_MARKERS = 1024  # in a block, if `_MOST_SLABS` have as many, so that its pieces are worth a read
_MOST_SLABS = 4


class Transposed:
    def __init__(self, slabs: Iterable[Packed], samples: int, kept: NDArray[np.intp] | None = None) -> None:
        """`slabs` have one row a marker, of `samples` calls. Only the samples in `kept` are stored."""
        self.samples = samples if kept is None else len(kept)
        least = min(_LEAST_MARKERS, _MOST_SLABS * slab_markers(row_bytes(samples)))
        self._width = max(slab_markers(row_bytes(samples)), least) // 4  # bytes of a sample in a block
        self._block_bytes = self._width * self.samples
        self._held = reserve(HELD_BYTES // self._block_bytes, self.samples, self._width)
        self._file: IO[bytes] | None = None
        self._writing = threading.Lock()
        groups = enumerate(_regroup(slabs, 4 * self._width))
        threads = threads_for(3 * self._width * samples)
        self.markers = sum(in_order(partial(self._add, samples, kept), groups, threads))

    def packed(self, lo: int, hi: int) -> Packed:
        out = np.empty((hi - lo, row_bytes(self.markers)), np.uint8)
        self._join(self._held[:, lo:hi], out[:, : len(self._held) * self._width])
        if self._file:
            rest = out[:, len(self._held) * self._width :]
            offsets = np.arange(-(-rest.shape[1] // self._width)) * self._block_bytes + lo * self._width
            pieces = read_rows(self._file, offsets, (hi - lo) * self._width)
            self._join(pieces.reshape(len(offsets), hi - lo, self._width), rest)
        return out

    def _join(self, pieces: Packed, out: Packed) -> None:
        """Puts pieces of successive blocks side by side, until `out` is full."""
        whole, rest = divmod(out.shape[1], self._width)
        out[:, : whole * self._width].reshape(len(out), whole, self._width)[:] = pieces[:whole].swapaxes(0, 1)
        if rest:
            out[:, -rest:] = pieces[whole, :, :rest]

    def _add(self, samples: int, kept: NDArray[np.intp] | None, group: tuple[int, list[Packed]]) -> int:
        """Stores one block, and returns its number of markers."""
        number, parts = group
        slab, is_held = parts[0] if len(parts) == 1 else np.concatenate(parts), number < len(self._held)
        parts.clear()
        block = self._held[number] if is_held else np.zeros(self._held.shape[1:], np.uint8)
        if kept is None:
            transpose(slab, samples, block[:, : row_bytes(len(slab))])
        else:
            block[:, : row_bytes(len(slab))] = transpose(slab, samples)[kept]
        if not is_held:
            self._write(block, (number - len(self._held)) * self._block_bytes)
        return len(slab)

    def _write(self, block: Packed, offset: int) -> None:
        try:
            with self._writing:
                if not self._file:
                    # It has no name: no other user can open it, and no crash leaves genotypes behind.
                    self._file = tempfile.TemporaryFile(dir=_scratch_folder())  # noqa: SIM115
                    weakref.finalize(self, _discard, self._file)
                self._file.seek(offset)
                self._file.write(block.reshape(-1).data)
                self._file.flush()
        except OSError as error:
            raise Refused(
                "no-room",
                f"the scratch file in {_scratch_folder()} could not grow to {offset + block.nbytes:,} "
                f"bytes ({error.strerror}); set TMPDIR to a folder with room for a byte to every four calls",
            ) from error


def _scratch_folder() -> str:
    # /tmp is often held in memory, which is what the scratch file is there to spare.
    on_disk = "TMPDIR" not in os.environ and os.access("/var/tmp", os.W_OK)
    return "/var/tmp" if on_disk else tempfile.gettempdir()


def _discard(file: IO[bytes]) -> None:
    with suppress(OSError):  # closing tries again to write what a full disk has refused
        file.close()


def _regroup(slabs: Iterable[Packed], height: int) -> Iterator[list[Packed]]:
    """The same rows, in lists of `height` rows but for the last."""
    held: list[Packed] = []
    count = 0
    for slab in slabs:
        while len(slab):
            held.append(slab[: height - count])
            slab = slab[len(held[-1]) :]
            count += len(held[-1])
            if count == height:
                yield held
                held, count = [], 0
    if held:
        yield held
