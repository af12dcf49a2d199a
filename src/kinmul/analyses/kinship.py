"""KING-robust kinship (Manichaikul et al. 2010) from exact products of genotypes.

Over the markers called in both samples, with distance = Σ (gᵢ − gⱼ)² and het counting heterozygous calls:

    kinship = 1/2 − distance / (4 · min(hetᵢ, hetⱼ))

Where min(het) is 0 that is −∞, or NaN if the distance is 0 too. Like plink2, a minimum drops only the pairs
that are below it, so it drops −∞ and keeps NaN.
"""

import math
from collections.abc import Sequence
from typing import Self

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from kinmul.analyses import screen, storage
from kinmul.analyses.interface import ExactTile, Reducer
from kinmul.analyses.sampling import Criterion
from kinmul.arithmetic.kernel.operand import (
    CALLED,
    CENTRED,
    DOSAGE,
    HETEROZYGOUS,
    KING,
    KING_PARTS,
    GenotypeCoding,
)

# `row` and `column` number the samples in their whole cohorts. The rest are counts of markers, over those
# called in both samples.
PAIR = np.dtype([(name, "<i4") for name in ("row", "column", "nsnp", "hethet", "ibs0", "het1", "het2")])
# A sample's own calls, and how many of them are heterozygous. `side` is 0 for a row, and 1 for a column.
CALLS = np.dtype([(name, "<i4") for name in ("side", "sample", "called", "het")])

# The least kinship of each degree, as KING gives them: about half way between two degrees, on a log scale.
DUPLICATE, FIRST_DEGREE, SECOND_DEGREE, THIRD_DEGREE = 0.354, 0.177, 0.0884, 0.0442
# A parent and a child share an allele at every marker, so only errors give them opposite homozygotes (IBS0).
# Siblings share none at a quarter of the markers. With allele frequencies p that gives them
# Σ (p(1 − p))² / (4 Σ p(1 − p)) for each heterozygous call: 0.04 to 0.06 unless nearly all markers are rare.
PARENT_CHILD_IBS0 = 0.01
# With h = min(het), the kinship of strangers scatters by about 0.55 / √h, and one pair in 20,000 reaches
# 2 / √h. So a kinship tells a pair from strangers if h · kinship² is at least this.
SUPPORT = 4
FIRST_DEGREE_HET = 100  # the least h at which siblings nearly always show an IBS0
UNRELATED_HET = 256  # the least h at which the second degree's 1/8 would have been supported
HALF_A_DEGREE = math.sqrt(2)  # as a factor, since each degree halves the kinship
IDENTICAL_MARKERS = 1000  # at which two inbred strangers do not all agree, unless nearly all are rare

_STEP = 1 << 15  # entries at a time, so that the temporaries stay in the cache


class KinshipReducer(Reducer, frozen=True, tag="kinship"):
    # It lets a list of commit fe26d86 be repaired. It is off because it can lose a pair at the minimum, and
    # only the ledger's claims turn it on. See journal/bugs/N124-a-list-of-pairs-from-before-w8.md.
    rounded_twice: bool | UnsetType = UNSET
    # Whether tiles may end in CALLS records. New plans say so if calls are missing, and earlier ones do not.
    lists_calls: bool | UnsetType = UNSET
    new_from: tuple[int, int] | UnsetType = UNSET  # see `newcomers`

    is_pairwise = True
    needs_counts = True
    needs_autosomes = True
    quantity = "KING-robust kinship coefficients (Manichaikul et al. 2010)"

    @classmethod
    def asked(cls, minimum: float | None, *, one_cohort: bool) -> Self:
        return cls(minimum, within=one_cohort)

    @property
    def newcomers(self) -> tuple[int, int]:
        return self.new_from or (0, 0)

    def as_planned(self, *, has_missing: bool) -> Self:
        return replace(self, lists_calls=True) if has_missing else self

    def codings(self, *, has_missing: bool) -> Sequence[tuple[GenotypeCoding, GenotypeCoding]]:
        """Only CENTRED · CENTRED can be negative."""
        hethet = (HETEROZYGOUS, HETEROZYGOUS)
        if not has_missing:
            return (DOSAGE, DOSAGE), hethet
        return (CENTRED, CENTRED), hethet, (CALLED, CALLED), (HETEROZYGOUS, CALLED), (CALLED, HETEROZYGOUS)

    def screens(self, markers: int, missing_share: float) -> bool:
        return screen.pays(self.minimum, markers, missing_share)

    def criterion(self) -> Criterion | None:
        """Returns what a sampled screen may demand of a pair, or None without a positive minimum.

        With S = HETHET − 2·IBS0, the distance is het₁ + het₂ − 2S. A kept pair's is at most
        (2 − 4t)·min(het), and so its S is at least t·(het₁ + het₂). Lowering t covers the kinship's rounding.
        """
        if self.minimum is None or self.minimum <= 0:
            return None
        scores = np.sum([factor * np.outer(left, right) for factor, left, right in KING_PARTS], axis=0)
        shared_hets = np.outer(HETEROZYGOUS, CALLED) + np.outer(CALLED, HETEROZYGOUS)
        return Criterion(KING, scores, scores - (min(self.minimum, 0.5) - 2.0**-40) * shared_hets)

    def least_share(self, markers: int) -> float:
        """Estimates the smallest share of the markers that a sample needs.

        On common variants, we measured a quarter of 175,000 at the third degree.
        """
        return 1 / (1 + (self.minimum or 0) ** 2 * markers / 110)

    def reduce(self, tile: ExactTile) -> NDArray[np.void]:
        """PAIR records, ordered by row and then column."""
        if tile.recounted is not None:
            pairs = np.array(tile.recounted, "<i4", order="C").reshape(-1).view(PAIR)
            pairs["row"] += tile.rows.start
            pairs["column"] += tile.columns.start
            return pairs[~(coefficients(pairs) < (self.minimum or 0))]
        products, (a_counts, b_counts) = tile.unpadded, tile.counts
        step = max(1, _STEP // len(tile.columns))
        found = [np.empty(0, PAIR)]
        for top in range(0, len(tile.rows), step):
            some = slice(top, top + step)
            band = [product[some] for product in products]
            counts = a_counts[some], b_counts
            found.append(self._pairs(ExactTile(band, tile.rows[some], tile.columns, tile.markers, counts)))
        return np.concatenate(found)

    def laid_out(self, tile: ExactTile) -> NDArray[np.generic]:
        pairs = self.reduce(tile)
        if self.new_from:
            pairs = pairs[(pairs["row"] >= self.new_from[0]) | (pairs["column"] >= self.new_from[1])]
        if self.lists_calls is True and len(calls := self._calls(tile, pairs)):
            return np.concatenate([storage.lay_out(pairs), storage.lay_out(calls)])
        return storage.lay_out(pairs)

    def is_symmetric(self, *, same_genotypes: bool) -> bool:
        return self.within

    def expected_bytes(self, rows: int, columns: int) -> int:
        """A guess at the answer's size.

        A pair's five counts take about twice the room of a table's entry, but one cohort has half the pairs.
        """
        return super().expected_bytes(rows, columns) * (1 if self.within else 2)

    def describe_reduction(self) -> str:
        kept = "" if self.minimum is None else f", keeping pairs of at least {self.minimum:g}"
        old = " and ".join(f"{count:,}" for count in self.newcomers[: 1 if self.within else 2])
        only = f" Pairs among the first {old} samples were not computed (--new)." if self.new_from else ""
        return f"Two workers derived the coefficients' counts independently and agreed{kept}.{only}"

    def _calls(self, tile: ExactTile, pairs: NDArray[np.void]) -> NDArray[np.void]:
        """CALLS records of the samples that a reader cannot judge by their pairs alone.

        Those are this tile's duplicates, and along the table's top and left edges the samples that lack at
        least half of their calls. Within one cohort the top edge has them all.
        """
        duplicates, found = pairs[coefficients(pairs) >= DUPLICATE], []
        at_edge = tile.columns.start == 0 and not self.within, tile.rows.start == 0
        for side, (field, span) in enumerate((("row", tile.rows), ("column", tile.columns))):
            called, het = tile.counts[side][:, :3].sum(axis=1), tile.counts[side][:, 1]
            listed = (2 * called <= tile.markers) & at_edge[side]
            listed[: max(0, self.newcomers[side] - span.start)] = False
            listed[duplicates[field] - span.start] = True
            found += [(side, span[at], called[at], het[at]) for at in np.flatnonzero(listed)]
        return np.array(found, CALLS)

    def _pairs(self, band: ExactTile) -> NDArray[np.void]:
        nsnp, het1, het2, distance = _terms(band.products, band.counts[0], band.counts[1], band.markers)
        if self.minimum is None:
            wanted = np.ones(distance.shape, bool)
        elif self.rounded_twice is True:
            wanted = ~(_rounded_twice(distance, np.minimum(het1, het2)) < self.minimum)
        else:
            wanted = ~(_coefficient(distance, np.minimum(het1, het2)) < self.minimum)
        if self.within and band.rows.stop > band.columns.start:
            wanted = np.triu(wanted, band.rows.start - band.columns.start + 1)
        at = np.divmod(np.flatnonzero(wanted), len(band.columns))
        pairs = np.empty(len(at[0]), PAIR)
        if len(pairs):
            pairs["row"], pairs["column"] = at[0] + band.rows.start, at[1] + band.columns.start
            for name, counts in (
                ("nsnp", nsnp),
                ("hethet", band.products[1]),
                ("het1", het1),
                ("het2", het2),
            ):
                pairs[name] = np.broadcast_to(counts, wanted.shape)[at]
            pairs["ibs0"] = (distance[at] - _ibs1(pairs)) // 4
        return pairs


def coefficients(pairs: NDArray[np.void]) -> NDArray[np.float64]:
    """The kinship of each PAIR record: the same number that `reduce` compared with the minimum."""
    if _is_adjusted(pairs):
        return np.asarray(pairs["kinship"], np.float64)
    return _coefficient(4 * pairs["ibs0"] + _ibs1(pairs), np.minimum(pairs["het1"], pairs["het2"]))


def six_digits(pairs: NDArray[np.void]) -> NDArray[np.float64]:
    """The kinship as plink2 prints it: within 5e-9 of a tie in the last digit, it takes the even one."""
    if _is_adjusted(pairs):
        return coefficients(pairs)
    value = _rounded_twice(4 * pairs["ibs0"] + _ibs1(pairs), np.minimum(pairs["het1"], pairs["het2"]))
    with np.errstate(divide="ignore", invalid="ignore"):
        scale = 10.0 ** (5 - np.floor(np.log10(np.abs(value))))
        rounded = np.rint(np.round(value * scale, 8)) / scale
    return np.asarray(np.where(np.isfinite(rounded), rounded, value), np.float64)


def degrees(pairs: NDArray[np.void]) -> list[str]:
    """The degree of relationship of each PAIR record.

    It is "unknown" if the pair is not `supported`, or if it is `doubted`.
    """
    names, numbers = degree_numbers(pairs)
    return list(np.array(names, object)[numbers])


def degree_numbers(pairs: NDArray[np.void]) -> tuple[list[str], NDArray[np.intp]]:
    """The names of all degrees, and each record's place among them."""
    value, fewer_het = coefficients(pairs), np.minimum(pairs["het1"], pairs["het2"])
    tests = {
        "unknown": ~_supported(value, fewer_het) | doubted(pairs),
        "duplicate": value >= DUPLICATE,
        "parent-child": (value >= FIRST_DEGREE) & (pairs["ibs0"] < PARENT_CHILD_IBS0 * fewer_het),
        "siblings": value >= FIRST_DEGREE,
        "second": value >= SECOND_DEGREE,
        "third": value >= THIRD_DEGREE,
        "unrelated": np.ones(len(pairs), bool),
    }
    return list(tests), np.select(list(tests.values()), range(len(tests)))


def supported(pairs: NDArray[np.void]) -> NDArray[np.bool_]:
    """Whether each pair shares enough heterozygous calls to support its degree."""
    return _supported(coefficients(pairs), np.minimum(pairs["het1"], pairs["het2"]))


def _supported(value: NDArray[np.float64], fewer_het: NDArray[np.integer]) -> NDArray[np.bool_]:
    with np.errstate(invalid="ignore"):
        enough = np.where(value >= THIRD_DEGREE, fewer_het * value**2 >= SUPPORT, fewer_het >= UNRELATED_HET)
    first_degree = (value >= FIRST_DEGREE) & (value < DUPLICATE)
    return np.asarray(enough & ~np.isnan(value) & ~(first_degree & (fewer_het < FIRST_DEGREE_HET)))


def doubted(pairs: NDArray[np.void]) -> NDArray[np.bool_]:
    """Whether KING contradicts the degree by which PC-Relate relates each pair.

    It does if the two kinships are over half a degree apart, or if only PC-Relate sees a duplicate. KING's is
    at most 1/2, so that covers every impossible kinship.
    """
    if not _is_adjusted(pairs):
        return np.zeros(len(pairs), bool)
    king, own = by_king(pairs), pairs["kinship"]
    apart = (king < own / HALF_A_DEGREE) | (king > own * HALF_A_DEGREE)
    no_duplicate = (own >= DUPLICATE) & (king < DUPLICATE)
    return np.asarray((own >= THIRD_DEGREE) & supported(pairs) & (apart | no_duplicate))


def by_king(pairs: NDArray[np.void]) -> NDArray[np.float64]:
    """Returns KING's kinship, as a second opinion on PC-Relate's.

    KING needs no allele frequencies, so a poor model of ancestry does not mislead it. Here it divides by the
    larger of the two heterozygous counts, which is still right if one of the two samples is inbred.
    """
    return _coefficient(4 * pairs["ibs0"] + _ibs1(pairs), np.maximum(pairs["het1"], pairs["het2"]))


def are_one_person(pairs: NDArray[np.void]) -> NDArray[np.bool_]:
    """Whether each pair is a duplicate by its genotypes, even if PC-Relate's kinship is too high for one."""
    return np.asarray((coefficients(pairs) >= DUPLICATE) & supported(pairs) & (by_king(pairs) >= DUPLICATE))


def are_identical_lines(pairs: NDArray[np.void]) -> NDArray[np.bool_]:
    """Whether two samples agree at many markers and have no heterozygous call, so that KING gives NaN."""
    differences = pairs["het1"] + pairs["het2"] + pairs["ibs0"]
    return np.asarray((differences == 0) & (pairs["nsnp"] >= IDENTICAL_MARKERS))


def may_be_chance(pairs: NDArray[np.void], markers: int) -> NDArray[np.bool_]:
    """Whether two samples lack at least half of the markers, and share too few to support any degree."""
    few = (2 * pairs["nsnp"] <= markers) & ~supported(pairs)
    return np.asarray(few & ~are_identical_lines(pairs))


def poorly_called(calls: NDArray[np.void], markers: int, threshold: float | None) -> NDArray[np.void]:
    """Those of the CALLS records whose samples cannot be told from a relative at the threshold, each once.

    Such a sample lacks at least half of its calls, so a cohort of few markers is not rejected as a whole.
    """
    kinship = min(max(threshold or 0, THIRD_DEGREE), DUPLICATE)
    poor = calls[(2 * calls["called"] <= markers) & (calls["het"] * kinship**2 < SUPPORT)]
    return np.unique(poor) if len(poor) else poor  # the first call of `unique` takes 30 ms


def expand(
    data: bytes, record: np.dtype[np.void] = PAIR, *, within: bool, turned: bool
) -> tuple[NDArray[np.void], NDArray[np.void]]:
    """A stored tile's PAIR and CALLS records, `turned` for a job that is the stored one's transpose.

    Within one cohort, every sample is given as a row.
    """
    pairs, calls = storage.expand_lists(data, record, CALLS)
    return as_asked(pairs, calls, within=within, turned=turned)


def as_asked(
    pairs: NDArray[np.void], calls: NDArray[np.void], *, within: bool, turned: bool
) -> tuple[NDArray[np.void], NDArray[np.void]]:
    """The second half of `expand`."""
    calls["side"] = 0 if within else calls["side"] ^ turned
    return transposed(pairs) if turned else pairs, calls


def transposed(pairs: NDArray[np.void]) -> NDArray[np.void]:
    """The same PAIR records, with the two samples of each exchanged."""
    turned = pairs.copy()
    for field, other in ("row", "column"), ("het1", "het2"):
        turned[field], turned[other] = pairs[other], pairs[field]
    return turned


def _is_adjusted(pairs: NDArray[np.void]) -> bool:
    """Whether these are PC-Relate's records, whose kinship does not follow from their counts."""
    return "kinship" in (pairs.dtype.names or ())


def _ibs1(pairs: NDArray[np.void]) -> NDArray[np.int32]:
    return np.asarray(pairs["het1"] + pairs["het2"] - 2 * pairs["hethet"], np.int32)


def _coefficient(distance: NDArray[np.integer], fewer_het: NDArray[np.integer]) -> NDArray[np.float64]:
    """One division of exact integers, so that a kinship of exactly 0.1 is the float that `0.1` is."""
    with np.errstate(divide="ignore", invalid="ignore"):
        return np.asarray((2 * fewer_het - distance) / (4 * fewer_het), np.float64)


def _rounded_twice(distance: NDArray[np.integer], fewer_het: NDArray[np.integer]) -> NDArray[np.float64]:
    """As in plink2, where that can decide a tie."""
    with np.errstate(divide="ignore", invalid="ignore"):
        return np.asarray(0.5 - distance / (4 * fewer_het), np.float64)


def _terms(
    band: Sequence[NDArray[np.int32]], a: NDArray[np.integer], b: NDArray[np.integer], markers: int
) -> tuple[NDArray[np.integer], ...]:
    """(nsnp, het1, het2, distance), which broadcast to the band's shape.

    Each result is at most 4 · MAX_MARKERS, so int32 holds it even where a sum on the way wraps round.
    """
    inner = band[0].astype(np.int32, copy=False)
    if len(band) > 2:
        nsnp, het1, het2 = (product.astype(np.int32, copy=False) for product in band[2:])
        return nsnp, het1, het2, 2 * (nsnp - inner) - het1 - het2
    a, b = a.astype(np.int32), b.astype(np.int32)
    het1, het2 = a[:, 1, None], b[:, 1].copy()
    return np.array(markers), het1, het2, (het1 + 4 * a[:, 2, None]) + (het2 + 4 * b[:, 2]) - 2 * inner
