"""Reads parts of many chunks on the disk: one span of the markers of very long rows, or a few whole rows.

A digest covers only a whole chunk. So when a chunk has been found sound, a checksum is noted for each span of
each of its rows, and whatever is read later must match those.
"""

import contextlib
import os
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.native import library
from kinmul.planning.plan import SPAN_MARKERS
from kinmul.worker.inputs.cache import DiskCache

Numbers = NDArray[np.intp]
Checksums = NDArray[np.uint64]  # rows by spans
# Odd, so one changed word always changes a checksum. Several cancel with probability at most 2⁻³².
_WEIGHTS = np.frombuffer(os.urandom(SPAN_MARKERS // 2 + 8), np.uint64) | np.uint64(1)


def checksums_of(rows: Packed) -> Checksums:
    step = SPAN_MARKERS // 4
    starts = range(0, rows.shape[1], step)
    sums = np.empty((len(rows), len(starts)), np.uint64)
    if library.usable(rows):
        library.call("weigh_spans", rows, *rows.shape, step, _WEIGHTS, sums.ravel())
        return sums
    for at, start in enumerate(starts):
        span = rows[:, start : start + step]
        words = np.pad(span, ((0, 0), (0, -span.shape[1] % 4))).view("<u4")
        sums[:, at] = words @ _WEIGHTS[: words.shape[1]]
    return sums


def columns_of(markers: range) -> slice:
    return slice(markers.start // 4, row_bytes(markers.stop))


class Files:
    """Some chunks end to end. Reading them takes no Python for each, or threads would wait for its lock."""

    def __init__(self, disk: DiskCache, heights: Sequence[tuple[str, int]], width: int) -> None:
        """`heights` has each chunk's digest and rows. All but the last are full."""
        names = (disk.name_of(digest, height * width) for digest, height in heights)
        paths = np.array([os.fsencode(f"{disk.directory}/{name}\0") for name in names])
        self.paths, self._path_bytes, self._width = paths.tobytes(), paths.itemsize, width
        self.step, self.height = heights[0][1], sum(height for _, height in heights)

    def read(self, markers: range, rows: Numbers) -> Packed:
        """Returns these rows untested, with zeros for what cannot be read."""
        columns, (chunks, within) = columns_of(markers), np.divmod(rows.astype(np.int64), self.step)
        files, offsets = chunks * self._path_bytes, within * self._width + columns.start
        out = np.empty((len(rows), columns.stop - columns.start), np.uint8)
        if library.usable(out):
            library.call("read_places", np.frombuffer(self.paths, np.uint8), files, offsets, *out.shape, out)
            return out
        out[:] = 0
        for row, at, offset in zip(out, files, offsets, strict=True):
            path = self.paths[at : at + self._path_bytes].rstrip(b"\0")
            with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
                os.preadv(file.fileno(), [row.data], offset)
        return out


class Band:
    """Some chunks' files, with the checksums that were noted of them."""

    def __init__(self, disk: DiskCache, chunks: Sequence[tuple[str, Checksums]], width: int) -> None:
        self._files = Files(disk, [(digest, len(sums)) for digest, sums in chunks], width)
        self._checksums = np.concatenate([sums for _, sums in chunks])
        self.height, self.size = self._files.height, len(self._files.paths) + self._checksums.nbytes + 500

    def read(self, markers: range, rows: Numbers) -> tuple[Packed, list[int]]:
        """Returns these rows at whole spans of markers, and the places of the chunks that were unreadable."""
        out = self._files.read(markers, rows)
        noted = self._checksums[rows, markers.start // SPAN_MARKERS : -(-markers.stop // SPAN_MARKERS)]
        return out, sorted(set((rows[(checksums_of(out) != noted).any(axis=1)] // self._files.step).tolist()))
