"""Packs a product that is not stored for its way to a checker, at about the speed of a copy.

It is cut into patches of 32 rows by 16 columns, and its last row and column fill up those at the edges. First
come the margins: a number for each row, and then for each column, which is taken off its entries. Then come
the patches' heads: the least that is left of an entry, and the bits that the largest excess over it needs.
Then each patch has so many lines of 16 words, in which each column has its 32 excesses end to end, from the
lowest bit on. All words are little-endian, of 32 bits, and their sums wrap round.

check/c/entries.c reads this format too. journal/what-an-entry-costs.md compares it with others.
"""

import ctypes
import importlib.util
from collections.abc import Iterator
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

_LANES, _DEPTH = 16, 32


class Packed(NamedTuple):
    of_rows: NDArray[np.int32]
    of_columns: NDArray[np.int32]
    heads: NDArray[np.int32]  # (patches, 2)
    lines: NDArray[np.uint32]  # (lines, 16)

    @property
    def size(self) -> int:
        return sum(part.nbytes for part in self)


def most_bytes(shape: tuple[int, ...]) -> int:
    height, width = _filled_up(shape)
    return 4 * (height + width) + height * width // (_DEPTH * _LANES) * 8 + 4 * height * width


def pack(
    entries: NDArray[np.integer], into: memoryview, minimum: int = 0, room: int = 0
) -> tuple[int, NDArray[np.int32] | None]:
    """Packs them at the head of `into`, which has `most_bytes`, and returns the bytes that they take.

    On the way it can list the row, column and value of each entry of at least `minimum`, in any order. It
    gives None instead if they need more lines than `room`, or if nothing was compiled.
    """
    entries = np.ascontiguousarray(entries, "<i4")
    packed = _parts(into[: most_bytes(entries.shape)], entries.shape)
    found = np.empty((room, 3), np.int32) if room and 0 < minimum < 1 << 31 else None
    if (count := _call("pack_patches", entries, packed, minimum, found)) is None:
        _pack_in_numpy(entries, packed)
    size = packed.size - packed.lines[packed.heads[:, 1].sum() :].nbytes
    return size, None if found is None or count is None or count > room else found[:count]


def read(data: memoryview, shape: tuple[int, int]) -> Packed:
    """The product at the head of `data`. Raises `ValueError` if that does not hold one of this shape."""
    packed = _parts(data, shape)
    bits = packed.heads[:, 1]
    if bits.min() < 1 or bits.max() > 32:
        raise ValueError("an entry has 1 to 32 bits")
    if (lines := bits.sum()) > len(packed.lines):
        raise ValueError("it is cut short")
    return packed._replace(lines=packed.lines[:lines])


def unpack(packed: Packed, shape: tuple[int, int]) -> NDArray[np.int32]:
    entries = np.empty(_filled_up(shape), np.int32)
    if _call("unpack_patches", entries, packed) is None:
        patches = np.empty((len(packed.heads), _DEPTH, _LANES), np.int32)
        for bits, chosen, places in _by_width(packed.heads):
            excess = _regroup(packed.lines[places], 32, bits).view(np.int32)
            patches[chosen] = excess + packed.heads[chosen, :1, None]
        _in_patches(entries)[:] = patches.reshape(len(entries) // _DEPTH, -1, _DEPTH, _LANES)
        entries += packed.of_rows[:, None] + packed.of_columns
    return np.ascontiguousarray(entries[: shape[0], : shape[1]])


def _filled_up(shape: tuple[int, ...]) -> tuple[int, int]:
    return shape[0] + -shape[0] % _DEPTH, shape[1] + -shape[1] % _LANES


def _parts(data: memoryview, shape: tuple[int, ...]) -> Packed:
    """All that follows the heads is taken for lines."""
    height, width = _filled_up(shape)
    words = np.frombuffer(data, "<i4", height + width + height * width // (_DEPTH * _LANES) * 2)
    lines = np.frombuffer(data, "<u4", (len(data) - words.nbytes) // (4 * _LANES) * _LANES, words.nbytes)
    heads = words[height + width :].reshape(-1, 2)
    return Packed(words[:height], words[height : height + width], heads, lines.reshape(-1, _LANES))


def _in_patches(entries: NDArray[np.int32]) -> NDArray[np.int32]:
    return entries.reshape(len(entries) // _DEPTH, _DEPTH, -1, _LANES).swapaxes(1, 2)


def _pack_in_numpy(entries: NDArray[np.integer], packed: Packed) -> None:
    filled = np.pad(entries, ((0, -len(entries) % _DEPTH), (0, -entries.shape[1] % _LANES)), "edge")
    packed.of_columns[:] = filled[:_DEPTH].sum(axis=0, dtype=np.int32) // _DEPTH
    first = np.minimum(np.arange(_DEPTH), entries.shape[1] - 1)
    packed.of_rows[:] = (filled[:, first] - packed.of_columns[first]).sum(axis=1, dtype=np.int32) // _DEPTH
    rest = _in_patches(filled - packed.of_rows[:, None] - packed.of_columns).reshape(-1, _DEPTH, _LANES)
    packed.heads[:, 0] = rest.min(axis=(1, 2))
    excess = (rest - packed.heads[:, :1, None]).view(np.uint32)
    packed.heads[:, 1] = np.frexp(excess.max(axis=(1, 2)) | 1)[1]
    for bits, chosen, places in _by_width(packed.heads):
        packed.lines[places] = _regroup(excess[chosen], bits, 32)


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
    function: str,
    entries: NDArray[np.integer],
    packed: Packed,
    minimum: int = 0,
    found: NDArray[np.int32] | None = None,
) -> int | None:
    """None if the package was installed without a compiler."""
    if not (library := _library()):
        return None
    listing = (1, -1, 0) if found is None else (minimum, len(found), found.ctypes.data)
    fields = entries.ctypes.data, *entries.shape, *(part.ctypes.data for part in packed), *listing
    return int(getattr(library, function)((ctypes.c_int64 * len(fields))(*fields)))  # a `struct product`


@cache
def _library() -> ctypes.CDLL | None:
    spec = importlib.util.find_spec("kinmul.protocol._compiled")
    return ctypes.CDLL(spec.origin) if spec else None
