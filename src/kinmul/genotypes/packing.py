"""Two-bit codes, four to a byte, as `kinmul.kernel.operand` lays them out."""

import numpy as np
from numpy.typing import NDArray

from kinmul.genotypes.chunks import row_bytes
from kinmul.kernel import Packed

MISSING = 3
LOW_BITS = 0x55
_BLOCK_BYTES = 1 << 18  # what `transpose` turns at a time, so that it stays in the cache
_CODES = ((np.arange(256)[:, None] >> np.array([0, 2, 4, 6])) & 3).astype(np.uint8)


def pack(codes: NDArray) -> Packed:
    """(rows, columns) codes from 0 to 3, of any number type."""
    rows, columns = codes.shape
    wide = np.empty((rows, 4 * row_bytes(columns)), np.uint8)
    wide[:, :columns] = codes
    wide[:, columns:] = MISSING
    words = wide.view("<u4")
    words *= 0x01041040  # moves each byte's two bits to their place in the top byte
    words >>= 24
    return words.astype(np.uint8)


def unpack(packed: Packed, columns: int) -> NDArray[np.uint8]:
    return _CODES.take(packed, axis=0).reshape(len(packed), 4 * packed.shape[1])[:, :columns]


def count_missing(packed: Packed, columns: int) -> int:
    both = packed >> 1
    both &= packed
    both &= LOW_BITS
    return int(np.bitwise_count(both[both != 0]).sum()) - len(packed) * (-columns % 4)


def count_other_allele(packed: Packed) -> Packed:
    """Zeros become twos and twos zeros."""
    return packed ^ ((~packed & LOW_BITS) * 2)


def transpose(packed: Packed, columns: int) -> Packed:
    """The packed transpose of a packed (rows, columns) matrix. The input's filler may be anything."""
    rows, width = packed.shape
    out = np.empty((4 * width, row_bytes(rows)), np.uint8)
    tall = 4 * max(128, _BLOCK_BYTES // max(1, 4 * width))
    wide = max(1, _BLOCK_BYTES // max(1, min(rows, tall)))
    for top in range(0, rows, tall):
        for left in range(0, width, wide):
            block = packed[top : top + tall, left : left + wide]
            _turn(block, out[4 * left : 4 * (left + wide), top // 4 : (top + tall) // 4])
    return out[:columns]


def _turn(block: Packed, out: Packed) -> None:
    rows, width = block.shape
    # An odd number of words a row keeps the strided reads below from all meeting in one cache set.
    planes = np.full((4, row_bytes(rows), 8 * (-(-width // 8) | 1)), 0xFF, np.uint8)
    for index, plane in enumerate(planes):
        some = block[index::4]
        plane[: len(some), :width] = some
    words = planes.view("<u8")
    # The same byte of the four planes is a 4 x 4 matrix of codes, which two rounds of swaps transpose.
    _swap(words[:2], words[2:], 4, 0x0F0F0F0F0F0F0F0F)
    _swap(words[::2], words[1::2], 2, 0x3333333333333333)
    for index, plane in enumerate(planes):
        out[index::4] = plane[:, :width].T


def _swap(upper: NDArray[np.uint64], lower: NDArray[np.uint64], shift: int, mask: int) -> None:
    change = upper >> shift
    change ^= lower
    change &= mask
    lower ^= change
    change <<= shift
    upper ^= change
