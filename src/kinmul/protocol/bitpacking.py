"""Packs a product that is not stored for its way to a checker, at about the speed of a copy.

Entries are cut into blocks of 32 lines by 16 lanes, and the last entry fills up the last block. First come
the blocks' heads: the least entry, and the bits that the largest excess over it needs. Then each block has so
many lines, in which each lane holds its 32 excesses end to end, from the lowest bit on. All words are
little-endian, of 32 bits. journal/what-an-entry-costs.md compares this with Blosc.
"""

import ctypes
import importlib.util
from collections.abc import Iterator
from functools import cache

import numpy as np
from numpy.typing import NDArray

_LANES, _DEPTH = 16, 32
_BLOCK = _LANES * _DEPTH


def pack(entries: NDArray[np.integer]) -> list[memoryview]:
    """The packed entries, in parts that are to be joined."""
    flat = np.ascontiguousarray(entries, "<i4").reshape(-1)
    whole, rest = np.split(flat, [len(flat) - len(flat) % _BLOCK])
    runs = [whole, np.pad(rest, (0, _BLOCK - len(rest)), "edge")] if len(rest) else [whole]
    heads, lines = zip(*(_pack_blocks(run.reshape(-1, _DEPTH, _LANES)) for run in runs), strict=True)
    return [part.reshape(-1).view(np.uint8).data for part in (*heads, *lines)]


def unpack(data: memoryview, count: int) -> tuple[NDArray[np.int32], memoryview]:
    """So many entries, and the data that follow them. Raises `ValueError` if it does not hold them."""
    blocks = -(-count // _BLOCK)
    heads = np.frombuffer(data, "<i4", 2 * blocks).reshape(blocks, 2).copy()
    if ((heads[:, 1] < 1) | (heads[:, 1] > 32)).any():
        raise ValueError("an entry has 1 to 32 bits")
    lines = np.frombuffer(data, "<u4", _LANES * int(heads[:, 1].sum()), heads.nbytes).reshape(-1, _LANES)
    entries = np.empty((blocks, _DEPTH, _LANES), np.int32)
    if not _call("unpack", entries, heads, lines):
        for bits, chosen, places in _by_width(heads):
            entries[chosen] = _regroup(lines[places], 32, bits).view(np.int32) + heads[chosen, :1, None]
    return entries.reshape(-1)[:count], data[heads.nbytes + lines.nbytes :]


def _pack_blocks(entries: NDArray[np.int32]) -> tuple[NDArray[np.int32], NDArray[np.uint32]]:
    heads, lines = np.empty((len(entries), 2), "<i4"), np.empty((len(entries) * _DEPTH, _LANES), "<u4")
    if not _call("pack", entries, heads, lines):
        heads[:, 0] = entries.min(axis=(1, 2))
        excess = (entries - heads[:, :1, None]).view(np.uint32)
        heads[:, 1] = np.frexp(excess.max(axis=(1, 2)) | 1)[1]
        for bits, chosen, places in _by_width(heads):
            lines[places] = _regroup(excess[chosen], bits, 32)
    return heads, lines[: heads[:, 1].sum()]


def _by_width(heads: NDArray[np.int32]) -> Iterator[tuple[int, NDArray[np.bool_], NDArray[np.int64]]]:
    """Each number of bits, the blocks that have it, and the numbers of their packed lines."""
    ends = np.cumsum(heads[:, 1], dtype=np.int64)
    for bits in np.unique(heads[:, 1]).tolist():
        yield bits, (chosen := heads[:, 1] == bits), ends[chosen, None] + np.arange(-bits, 0)


def _regroup(lines: NDArray[np.uint32], have: int, want: int) -> NDArray[np.uint32]:
    """Each lane's numbers of `have` bits, end to end, cut into numbers of `want` bits."""
    out = np.zeros((len(lines), lines.shape[1] * have // want, _LANES), np.uint32)
    for new in range(out.shape[1]):
        for old in range(new * want // have, -(-(new + 1) * want // have)):
            shift = old * have - new * want
            out[:, new] |= lines[:, old] << shift if shift > 0 else lines[:, old] >> -shift
    return out & np.uint32((1 << want) - 1)


def _call(
    function: str, entries: NDArray[np.int32], heads: NDArray[np.int32], lines: NDArray[np.uint32]
) -> bool:
    """False if the package was installed without a compiler."""
    if library := _library():
        first, *others = (ctypes.c_void_p(each.ctypes.data) for each in (entries, heads, lines))
        getattr(library, function)(first, ctypes.c_int64(len(heads)), *others)
    return bool(library)


@cache
def _library() -> ctypes.CDLL | None:
    spec = importlib.util.find_spec("kinmul.protocol._compiled")
    return ctypes.CDLL(spec.origin) if spec else None
