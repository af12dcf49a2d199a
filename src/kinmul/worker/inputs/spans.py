"""Reads one span of markers out of many chunks on the disk, for rows that are too long to be held whole.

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

Checksums = NDArray[np.uint64]  # rows by spans
# Odd, so one changed word always changes a checksum. Several cancel with probability at most 2⁻³².
_WEIGHTS = np.frombuffer(os.urandom(SPAN_MARKERS // 2 + 8), np.uint64) | np.uint64(1)


def checksums_of(chunk: Packed) -> Checksums:
    spans, rest = divmod(chunk.shape[1], step := SPAN_MARKERS // 4)
    whole = np.array([_checksums(row[: spans * step].reshape(spans, step)) for row in chunk])
    return np.column_stack([whole, _checksums(chunk[:, -rest:])]) if rest else whole


def columns_of(markers: range) -> slice:
    return slice(markers.start // 4, row_bytes(markers.stop))


class Band:
    """Some chunks end to end. Reading them takes no Python for each, or threads would wait for its lock."""

    def __init__(self, disk: DiskCache, chunks: Sequence[tuple[str, Checksums]], width: int) -> None:
        folder, self._width = os.fsencode(disk.directory), width
        self._paths = b"".join(b"%s/%s\0" % (folder, digest.encode()) for digest, _ in chunks)
        self._heights = np.array([len(sums) for _, sums in chunks], np.int64)
        self._checksums = np.concatenate([sums for _, sums in chunks])
        self.size = len(self._paths) + self._checksums.nbytes + 50 * len(chunks)

    def read(self, markers: range) -> tuple[Packed, list[int]]:
        """The rows at this span, and the places of the chunks that could not be read."""
        heights, columns = self._heights, columns_of(markers)
        out = np.empty((len(self._checksums), columns.stop - columns.start), np.uint8)
        if library.usable(out):
            files = np.frombuffer(self._paths, np.uint8), heights, len(heights)
            library.call("read_columns", *files, self._width, columns.start, out.shape[1], out)
        else:
            out[:] = 0
            for path, rows in zip(self._paths.split(b"\0"), np.split(out, heights.cumsum()), strict=True):
                with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
                    for number, row in enumerate(rows):
                        os.preadv(file.fileno(), [row.data], number * self._width + columns.start)
        wrong = np.flatnonzero(_checksums(out) != self._checksums[:, markers.start // SPAN_MARKERS])
        return out, sorted(set(np.searchsorted(heights.cumsum(), wrong, "right").tolist()))


def _checksums(rows: Packed) -> NDArray[np.uint64]:
    if library.usable(rows):
        library.call("weigh_words", rows, *rows.shape, _WEIGHTS, sums := np.empty(len(rows), np.uint64))
        return sums
    words = np.pad(rows, ((0, 0), (0, -rows.shape[1] % 4))).view("<u4")
    return np.asarray(words @ _WEIGHTS[: words.shape[1]], np.uint64)
