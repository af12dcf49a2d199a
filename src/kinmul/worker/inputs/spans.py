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


class Band:
    """Some chunks end to end. Reading them takes no Python for each, or threads would wait for its lock."""

    def __init__(self, disk: DiskCache, chunks: Sequence[tuple[str, Checksums]], width: int) -> None:
        names = (disk.name_of(digest, len(sums) * width) for digest, sums in chunks)
        paths = np.array([os.fsencode(f"{disk.directory}/{name}\0") for name in names])
        self._paths, self._path_bytes, self._width = paths.tobytes(), paths.itemsize, width
        self._step = len(chunks[0][1])  # all chunks but the last are full
        self._checksums = np.concatenate([sums for _, sums in chunks])
        self.height = len(self._checksums)
        self.size = len(self._paths) + self._checksums.nbytes + 500

    def read(self, markers: range, rows: Numbers) -> tuple[Packed, list[int]]:
        """Returns these rows at whole spans of markers, and the places of the chunks that were unreadable."""
        columns, (chunks, within) = columns_of(markers), np.divmod(rows.astype(np.int64), self._step)
        files, offsets = chunks * self._path_bytes, within * self._width + columns.start
        out = np.empty((len(rows), columns.stop - columns.start), np.uint8)
        if library.usable(out):
            library.call("read_places", np.frombuffer(self._paths, np.uint8), files, offsets, *out.shape, out)
        else:
            out[:] = 0
            for row, at, offset in zip(out, files, offsets, strict=True):
                path = self._paths[at : at + self._path_bytes].rstrip(b"\0")
                with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
                    os.preadv(file.fileno(), [row.data], offset)
        noted = self._checksums[rows, markers.start // SPAN_MARKERS : -(-markers.stop // SPAN_MARKERS)]
        return out, sorted(set(chunks[(checksums_of(out) != noted).any(axis=1)].tolist()))
