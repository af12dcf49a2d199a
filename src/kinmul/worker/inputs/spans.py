"""Reads one span of markers out of many chunks on the disk, for rows that are too long to be held whole.

A digest covers only a whole chunk. So when a chunk has been found sound, a checksum is noted for each span of
each of its rows, and whatever is read later must match those.
"""

import contextlib
import os
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.native import library
from kinmul.planning.plan import SPAN_MARKERS
from kinmul.worker.inputs.cache import DiskCache

Checksums = NDArray[np.uint64]  # rows by spans


def checksums_of(chunk: Packed) -> Checksums:
    starts = range(0, chunk.shape[1], step := SPAN_MARKERS // 4)
    return np.array(
        [[xxh3_64_intdigest(row[at : at + step].data) for at in starts] for row in chunk], np.uint64
    )


def columns_of(markers: range) -> slice:
    return slice(markers.start // 4, row_bytes(markers.stop))


def read(
    disk: DiskCache, chunks: Sequence[tuple[str, Checksums]], width: int, markers: range
) -> tuple[Packed, list[int]]:
    """These chunks' rows end to end, at this span, and the places of the chunks that could not be read."""
    heights, columns = np.array([len(sums) for _, sums in chunks], np.int64), columns_of(markers)
    out = np.empty((heights.sum(), columns.stop - columns.start), np.uint8)
    if not chunks:
        return out, []
    folder = os.fsencode(disk.directory)
    paths = [b"%s/%s" % (folder, digest.encode()) for digest, _ in chunks]
    if library.usable(out):
        joined = np.frombuffer(b"\0".join([*paths, b""]), np.uint8)
        library.call("read_columns", joined, heights, len(paths), width, columns.start, out.shape[1], out)
    else:
        out[:] = 0
        for path, rows in zip(paths, np.split(out, heights.cumsum()[:-1]), strict=True):
            with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
                for number, row in enumerate(rows):
                    os.preadv(file.fileno(), [row.data], number * width + columns.start)
    noted = np.concatenate([sums for _, sums in chunks])[:, markers.start // SPAN_MARKERS]
    wrong = np.fromiter(map(xxh3_64_intdigest, out), np.uint64) != noted
    return out, sorted(set(np.repeat(np.arange(len(chunks)), heights)[wrong].tolist()))
