"""The stored form of results: chunks of a dense table, and chunks of related pairs."""

import numpy as np
from numcodecs import blosc
from numpy.typing import NDArray

# `row` and `column` number the samples in their whole cohorts. The rest are counts of markers, over those
# called in both samples.
PAIR = np.dtype([(name, "<i4") for name in ("row", "column", "nsnp", "hethet", "ibs0", "het1", "het2")])

blosc.use_threads = False  # callers bring their own threads, and the bytes must not depend on how many


def compress_chunk(entries: NDArray[np.int32]) -> bytes:
    """A Zarr v3 chunk: little-endian int32 in C order, through Blosc lz4 with bitshuffle."""
    return blosc.compress(np.ascontiguousarray(entries, "<i4"), b"lz4", 5, blosc.BITSHUFFLE)


def expand_chunk(data: bytes, shape: tuple[int, int]) -> NDArray[np.int32]:
    """Chunks at the table's edge have the full shape too, filled with zeros."""
    return np.frombuffer(blosc.decompress(data), "<i4").reshape(shape)


def compress_pairs(pairs: NDArray) -> bytes:
    """The count, and then each field in turn."""
    return compress_chunk(np.concatenate([[len(pairs)], *(pairs[name] for name in PAIR.names or ())]))


def expand_pairs(data: bytes) -> NDArray:
    fields = np.frombuffer(blosc.decompress(data), "<i4")
    return np.ascontiguousarray(fields[1:].reshape(PAIR.itemsize // 4, fields[0]).T).view(PAIR).reshape(-1)
