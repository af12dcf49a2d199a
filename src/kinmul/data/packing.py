"""Two-bit codes, four to a byte, as `kinmul.arithmetic.kernel.operand` lays them out."""

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.chunks import row_bytes
from kinmul.data.native import library

MISSING = 3
ZEROS = -1  # in place of a marker's number: a marker at which every sample has no copy
UNCALLED = -2  # and one at which no sample has a call
LOW_BITS = 0x55
_BLOCK_BYTES = 1 << 21  # that numpy turns at a time. With less, threads mostly wait for each other
_SUMMED_ROWS = 255  # the most whose count fits a byte
_CODES = ((np.arange(256)[:, None] >> np.array([0, 2, 4, 6])) & 3).astype(np.uint8)


def pack(codes: NDArray[np.number]) -> Packed:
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
    codes: NDArray[np.uint8] = _CODES.take(packed, axis=0)
    return codes.reshape(len(packed), 4 * packed.shape[1])[:, :columns]


def count_missing(packed: Packed, columns: int) -> int:
    return int(count_by_sample(packed, columns)[:, MISSING].sum())


def count_by_sample(packed: Packed, columns: int) -> NDArray[np.int64]:
    """(rows, 4): how many columns have each code in each row."""
    set_bits = np.empty((3, len(packed)), np.int64)  # codes with their low bit set, their high bit, and both
    if library.usable(packed):
        library.call("count_in_rows", packed, *packed.shape, set_bits.ravel())
    else:
        words = np.pad(packed, ((0, 0), (0, -packed.shape[1] % 8))).copy("C").view(np.uint64)
        low, high = (each & int.from_bytes([LOW_BITS] * 8) for each in (words, words >> 1))
        set_bits[:] = [np.bitwise_count(bits).sum(axis=1) for bits in (low, high, low & high)]
    odd, large, both = set_bits
    zeros = 4 * packed.shape[1] - odd - large + both
    return np.stack([zeros, odd - both, large - both, both - (-columns % 4)], axis=1)


def missing_as_zero(packed: Packed, columns: int) -> Packed:
    """A copy in which the missing calls are zeros."""
    missing = packed & (packed >> 1) & LOW_BITS
    missing[:, -1] &= 0xFF >> 2 * (-columns % 4)  # the filler stays
    return np.asarray(packed ^ (missing * MISSING), np.uint8)


def count_other_allele(packed: Packed) -> Packed:
    """Zeros become twos and twos zeros."""
    return packed ^ ((~packed & LOW_BITS) * 2)


def count_by_marker(packed: Packed, columns: int) -> NDArray[np.int64]:
    """(columns, 4): how many rows have each code in each column."""
    rows, width = packed.shape
    set_bits = np.zeros((3, width, 4), np.int64)  # codes with their low bit set, their high bit, and both
    for top in range(0, rows, _SUMMED_ROWS):
        some = packed[top : top + _SUMMED_ROWS]
        if library.usable(some):
            library.call("count_in_columns", some, *some.shape, set_bits.ravel())
            continue
        low, high = some & LOW_BITS, (some >> 1) & LOW_BITS
        for sums, bits in zip(set_bits, (low, high, low & high), strict=True):
            threes = bits[::3].copy()  # three rows add up within the two bits of each code
            for other in (bits[1::3], bits[2::3]):
                threes[: len(other)] += other
            for place in range(4):
                sums[:, place] += ((threes >> 2 * place) & 3).sum(axis=0, dtype=np.uint8)
    odd, large, missing = set_bits.reshape(3, -1)[:, :columns]
    return np.stack([rows - odd - large + missing, odd - missing, large - missing, missing], axis=1)


def transpose(packed: Packed, columns: int, out: Packed | None = None) -> Packed:
    """The packed transpose of a packed (rows, columns) matrix. The input's filler may be anything."""
    shape = columns, row_bytes(len(packed))
    out = np.empty(shape, np.uint8) if out is None else out
    if out.shape != shape or packed.shape[1] < row_bytes(columns):
        raise ValueError(f"{packed.shape} bytes of {columns:,} columns do not turn into {out.shape}")
    if library.usable(packed, out):
        library.call("transpose", packed, len(packed), columns, out)
    else:
        out[:] = _transpose_in_numpy(packed, columns)
    return out


def _transpose_in_numpy(packed: Packed, columns: int) -> Packed:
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
