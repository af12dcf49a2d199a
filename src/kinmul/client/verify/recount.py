"""The arithmetic of `kinmul verify` for lists of pairs: counting pairs again, in plain numpy.

Freivalds' test cannot show that no related pair was left out, so every pair is counted that `rescreen.py`
does not rule out. This shares no code with the product, the reducer or the workers' check, so that it can
find what they all got wrong.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

_BYTES = 1024  # of each row at a time: 4,096 markers, so every sum is far below 2²⁴ and exact in float32
_CALLS = np.array([[byte >> shift & 3 for shift in (0, 2, 4, 6)] for byte in range(256)])
# For each byte, what its four calls count. Codes 0 to 2 count alleles, and code 3 is a missing call.
_IS_HET, _IS_CALLED = (_CALLS == 1).astype(np.float32), (_CALLS != 3).astype(np.float32)
_ALLELES = (_CALLS % 3).astype(np.float32)
_SIGN = (_CALLS == 0).astype(np.float32) - (_CALLS == 2)

Places = tuple[NDArray[np.intp], ...]  # rows, and columns


class Counts(NamedTuple):
    """For each pair, over the markers called in both samples."""

    markers: NDArray[np.int64]
    both_het: NDArray[np.int64]
    opposite: NDArray[np.int64]  # homozygous for different alleles
    first_het: NDArray[np.int64]
    second_het: NDArray[np.int64]

    def kinship(self) -> NDArray[np.float64]:
        one_het = self.first_het + self.second_het - 2 * self.both_het
        fewer_het = np.minimum(self.first_het, self.second_het)
        with np.errstate(divide="ignore", invalid="ignore"):  # rounded once, so a tie with the minimum is one
            return np.asarray((2 * fewer_het - 4 * self.opposite - one_het) / (4 * fewer_het), np.float64)

    def degree(self, adjusted: NDArray[np.float64] | None = None) -> NDArray[np.str_]:
        """The degree by KING's kinship or an `adjusted` one, if enough heterozygous calls support it."""
        kinship = self.kinship() if adjusted is None else adjusted
        found, fewer_het = self.degree_by_cutoffs(kinship), np.minimum(self.first_het, self.second_het)
        with np.errstate(invalid="ignore"):
            weak = np.where(found == "unrelated", fewer_het < 256, fewer_het * kinship**2 < 4)
        weak |= np.isin(found, ["siblings", "parent-child"]) & (fewer_het < 100)
        return np.where(weak, "unknown", found)

    def contradict(self, adjusted: NDArray[np.float64]) -> NDArray[np.bool_]:
        """Whether KING, by the larger number of heterozygous calls, denies these kinships their degrees."""
        distance = 4 * self.opposite + self.first_het + self.second_het - 2 * self.both_het
        king = 0.5 - distance / (4 * np.maximum(self.first_het, self.second_het).clip(1))
        agrees = (king > 0) & (2 * king**2 >= adjusted**2) & (king**2 <= 2 * adjusted**2)
        return np.asarray((adjusted >= 0.0442) & (~agrees | ((adjusted >= 0.354) & (king < 0.354))))

    def degree_by_cutoffs(self, adjusted: NDArray[np.float64] | None = None) -> NDArray[np.str_]:
        kinship = self.kinship() if adjusted is None else adjusted
        fewer_het = np.minimum(self.first_het, self.second_het)
        names = np.array(["unrelated", "third", "second", "siblings", "duplicate"])
        found = names[np.digitize(kinship, [0.0442, 0.0884, 0.177, 0.354])]
        found = np.where((found == "siblings") & (self.opposite < 0.01 * fewer_het), "parent-child", found)
        return np.where((fewer_het == 0) | np.isnan(kinship), "unknown", found)


def count(first: NDArray[np.uint8], second: NDArray[np.uint8], markers: int) -> Counts:
    """Of each packed row of `first` with each of `second`."""
    called, both_het, signs, first_het, second_het = np.zeros((5, len(first), len(second)), np.int64)
    for start in range(0, first.shape[1], _BYTES):
        sides, width = [rows[:, start : start + _BYTES] for rows in (first, second)], markers - 4 * start
        (het_a, het_b), (sign_a, sign_b), (called_a, called_b) = (
            [table.take(side, axis=0).reshape(len(side), -1)[:, :width] for side in sides]
            for table in (_IS_HET, _SIGN, _IS_CALLED)
        )
        both_het += _sums(het_a, het_b)
        signs += _sums(sign_a, sign_b)
        # Where a side has every call, one of its rows stands for all.
        called_a, called_b = (side[:1] if side.min() else side for side in (called_a, called_b))
        called += _sums(called_a, called_b)
        first_het += _sums(het_a, called_b)
        second_het += _sums(called_a, het_b)
    both_homozygous = called - first_het - second_het + both_het  # of which `signs` is alike less opposite
    return Counts(called, both_het, (both_homozygous - signs) // 2, first_het, second_het)


def products(first: NDArray[np.uint8], second: NDArray[np.uint8], markers: int) -> NDArray[np.int64]:
    """The table's entries for each packed row of `first` with each of `second`."""
    entries = np.zeros((len(first), len(second)), np.int64)
    for start in range(0, first.shape[1], _BYTES):
        sides = (_ALLELES.take(rows[:, start : start + _BYTES], axis=0) for rows in (first, second))
        entries += _sums(*(side.reshape(len(side), -1)[:, : markers - 4 * start] for side in sides))
    return entries


def count_some(first: NDArray[np.uint8], second: NDArray[np.uint8], markers: int, at: Places) -> Counts:
    """Counts the pairs at these places alone. The others get a kinship of −∞."""
    counts = np.zeros((5, len(first), len(second)), np.int64)
    counts[2] = 1
    for rows, columns, (a, b) in _by_genotype(first, second, markers, at):
        called_a, called_b = a[0] | a[1] | a[2], b[0] | b[1] | b[2]
        opposite = a[0] & b[2] | a[2] & b[0]
        meetings = called_a & called_b, a[1] & b[1], opposite, a[1] & called_b, called_a & b[1]
        counts[:, rows, columns] = list(map(_ones, meetings))
    return Counts(*counts)


def some_products(
    first: NDArray[np.uint8], second: NDArray[np.uint8], markers: int, at: Places
) -> NDArray[np.int64]:
    """Computes the products at these places alone. The other entries are −1."""
    entries = np.full((len(first), len(second)), -1, np.int64)
    for rows, columns, (a, b) in _by_genotype(first, second, markers, at):
        entries[rows, columns] = sum(i * j * _ones(a[i] & b[j]) for i in (1, 2) for j in (1, 2))
    return entries


def _by_genotype(
    first: NDArray[np.uint8], second: NDArray[np.uint8], markers: int, at: Places
) -> Iterator[tuple[NDArray[np.intp], NDArray[np.intp], list[list[NDArray[np.uint64]]]]]:
    """A few pairs at a time. Each side has a bit for each call of 0, for each of 1, and for each of 2."""
    real = np.packbits(np.arange(markers + -markers % 32)[:, None] < [markers, 0], bitorder="little").view(
        "<u8"
    )
    step = max(1, (1 << 14) // len(real))
    for start in range(0, len(at[0]), step):
        rows, columns, sides = at[0][start : start + step], at[1][start : start + step], []
        for packed in first[rows], second[columns]:
            words = np.zeros((len(packed), len(real)), "<u8")
            words.view(np.uint8)[:, : packed.shape[1]] = packed
            low, high = words & real, words >> 1 & real
            sides.append([real ^ (low | high), low & ~high, high & ~low])
        yield rows, columns, sides


def _ones(words: NDArray[np.uint64]) -> NDArray[np.int64]:
    return np.asarray(np.bitwise_count(words).sum(axis=1, dtype=np.int32), np.int64)


def agrees_to_six_digits(printed: NDArray[np.float64], exact: NDArray[np.float64]) -> NDArray[np.bool_]:
    with np.errstate(divide="ignore", invalid="ignore"):
        last_digit = 10.0 ** (np.floor(np.log10(np.abs(exact))) - 5)
        close = np.isfinite(exact) & (np.abs(printed - exact) <= 0.500001 * last_digit)
    return np.asarray(close | (printed == exact) | (np.isnan(printed) & np.isnan(exact)))


def _sums(left: NDArray[np.float32], right: NDArray[np.float32]) -> NDArray[np.int32]:
    return (left @ right.T).astype(np.int32)
