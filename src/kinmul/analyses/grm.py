"""Genomic relationship matrices. docs/grm.md defines them.

At a marker whose allele frequency is p and whose weight is w, two samples with a and b copies have the term
w · (a − 2p)(b − 2p) / v. An entry is the sum of the terms over the markers called in both samples, divided by
the sum of those markers' weights. The method decides what v is:

    gcta       the marker's own variance 2p(1 − p) (Yang et al. 2011); markers with one allele are left out
    plink2     the same, but a marker with one allele counts, with a term of 0
    vanraden   the weighted mean of the variances of the pair's own markers (VanRaden 2008)

By default p is counted in the job's one or two cohorts, every weight is 1, and all markers form one group.
`marker_lists.py` has what the user gives instead. Each group has products of its own, and a matrix.

A haploid call is stored as 0 or 2 copies, which have twice the variance. So a haploid species' v is doubled.
"""

import math
from collections.abc import Iterator, Sequence
from functools import reduce
from itertools import chain
from typing import Literal, Self

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from kinmul.analyses import grm_screen, storage, undefined
from kinmul.analyses.interface import ExactTile, Reducer
from kinmul.analyses.marker_lists import NO_LISTS, Described, Lists
from kinmul.analyses.terms import LARGEST_TOTAL, Counts, Divisor, RealTerms, Rounding, choose_rounding
from kinmul.arithmetic.kernel.operand import CALLED, DOSAGE, Entries, GenotypeCoding
from kinmul.errors import Refused

Method = Literal["gcta", "plink2", "vanraden"]
HAPLOID_CALLS = "The species is haploid, so a call counted as one allele, with the variance p(1 - p)."
_MOST_SCREENED = 1 << 20  # markers. A screen takes 170 bytes for each, and cannot be split into spans
_SLAB = 1 << 14  # markers at a time
# With missing calls, the markers that a pair shares may be lighter than the others. So the weights get up to
# so many further bits, and the error bound then holds unless they are about 2^this times as light.
_SPARE_WEIGHT_BITS = 20
# The terms' roundings shift all entries alike, by about 10⁻¹⁰. Times the samples, that moves the zero
# eigenvalue, and rrBLUP stops at −10⁻⁶. Adding this to each term makes the shift positive.
# See journal/frequencies-weights-and-groups.md.
_LIFT = 2.0**-27
# More samples than markers make further zero eigenvalues, which the usual rounding lowers by about 3·10⁻⁸ for
# each sample to a marker. Beyond so many, the rounding is `fine`. See journal/semi-definite-matrices.md.
_MOST_SAMPLES_A_MARKER = 5

# An entry of a sparse matrix. `markers` were called in both samples. Within one cohort, row ≥ column.
RELATIONSHIP = np.dtype([("row", "<i4"), ("column", "<i4"), ("markers", "<i4"), ("value", "<f8")])


def select(
    values: NDArray[np.float64],
    markers: NDArray[np.number] | int,
    rows: range,
    columns: range,
    cutoff: float,
    *,
    between: bool = False,
) -> NDArray[np.void]:
    """The RELATIONSHIP records of one tile's entries that are on the diagonal or reach the cutoff."""
    wanted = values >= cutoff
    if rows == columns and not between:
        wanted = np.triu(wanted) | np.eye(len(wanted), dtype=bool)
    at = np.divmod(np.flatnonzero(wanted), len(columns))
    markers = np.broadcast_to(markers, values.shape)[at]
    return _records(at[0] + rows.start, at[1] + columns.start, markers, values[at], between)


def _records(
    rows: Entries,
    columns: Entries,
    markers: NDArray[np.number] | int,
    values: NDArray[np.float64],
    between: bool,
) -> NDArray[np.void]:
    found = np.empty(len(rows), RELATIONSHIP)
    # One cohort's tiles lie above the diagonal, and GCTA's files hold the triangle below it.
    found["row"], found["column"] = (rows, columns) if between else (columns, rows)
    found["value"], found["markers"] = values, markers
    return found


def _undefined_in(tile: ExactTile, between: bool) -> NDArray[np.void]:
    """The UNDEFINED records of a tile with missing calls, whose divisors follow the terms' limbs."""
    samples = range(~tile.columns.start, ~tile.columns.stop, -1) if between else tile.columns
    if tile.recounted is None:
        assert tile.rounding
        of_weights, divisors = tile.rounding.of_weights, tile.unpadded[-1]
        if of_weights:
            divisors = of_weights.joined(tile.unpadded[len(tile.rounding.bounds) : -1])
        return undefined.in_tile(divisors == 0, tile.rows, samples)
    rows, columns, _, markers = tile.recounted.T  # a pair without markers always passes the screen
    return undefined.of_pairs(rows[markers == 0] + tile.rows.start, np.array(samples)[columns[markers == 0]])


def _moments(counts: NDArray[np.signedinteger], lists: Lists) -> list[NDArray[np.float64]]:
    """Each marker's n called samples, its s copies, and n² · 2p(1 − p) = s(2n − s) / 2.

    A given frequency p is that of one sample with 2p copies.
    """
    called = counts[:, :3].sum(axis=1).astype(np.float64)
    copies = counts[:, 1] + 2 * counts[:, 2].astype(np.float64)
    if lists.frequencies is not None:
        called, copies = np.ones(len(counts)), 2 * lists.frequencies
    return [called, copies, copies * (2 * called - copies) / 2]


def variances(counts: NDArray[np.signedinteger], lists: Lists) -> NDArray[np.float64]:
    """Returns each marker's 2p(1 − p), or NaN if it has no frequency."""
    called, _, divisors = _moments(counts, lists)
    return np.asarray(divisors / np.where(called > 0, called, np.nan) ** 2)


class GrmReducer(Reducer, frozen=True, tag="grm"):
    method: Method = "gcta"
    haploid: bool | UnsetType = UNSET  # set only if it is true, as are the other flags
    # `as_planned` sets these three wherever they apply. A stored plan that lacks them keeps its bits.
    reviews_missing: bool | UnsetType = UNSET  # a sparse matrix's tiles may end in UNDEFINED records
    own_variances: bool | UnsetType = UNSET  # VanRaden's v is over each pair's markers, and not over all
    stays_definite: bool | UnsetType = UNSET  # every pair has all markers, and rounding allows for that
    between: bool | UnsetType = UNSET  # the rows are those of one cohort, and the columns those of another
    at_mean: bool | UnsetType = UNSET  # a missing call counts as 2p, so every pair has all the markers
    lists: Described | UnsetType = UNSET

    has_terms = True
    needs_autosomes = True
    quantity = "Genomic relationships"

    @classmethod
    def asked(cls, minimum: float | None, *, one_cohort: bool) -> Self:
        return cls(minimum, within=one_cohort, between=not one_cohort or UNSET)

    def with_method(self, method: str) -> Self:
        return replace(self, method=method)

    @property
    def described(self) -> Described:
        return self.lists or Described()

    @property
    def is_pairwise(self) -> bool:  # type: ignore[override]
        return self.described.frequencies is not None

    @property
    def matrices(self) -> int:
        return len(self.described.names) or 1

    @property
    def is_grouped(self) -> bool:
        """Whether each product is over one group's markers. With weights alone, that group has them all."""
        return bool(self.described.groups or self.has_weights)

    @property
    def has_weights(self) -> bool:
        """With `own_variances` they are all 1, unless the user has given any."""
        return bool(self.described.weights or self.own_variances)

    @property
    def has_divisors(self) -> bool:
        """Whether its `Rounding` has."""
        return bool(self.lists or self.at_mean or self.own_variances)

    @property
    def is_lifted(self) -> bool:
        return self.has_divisors or bool(self.stays_definite)

    def as_planned(self, *, has_missing: bool) -> Self:
        if has_missing and not self.at_mean:
            is_sparse, is_vanradens = self.minimum is not None, self.method == "vanraden"
            return replace(self, reviews_missing=is_sparse or UNSET, own_variances=is_vanradens or UNSET)
        return self if self.centres(has_missing=has_missing) else replace(self, stays_definite=True)

    @property
    def protocol(self) -> int:
        return 21 if self.own_variances or self.stays_definite else super().protocol

    def with_weights(self, lists: Lists, markers: int) -> Lists:
        if self.has_weights and lists.weights is None:
            return lists._replace(weights=np.ones(markers))
        return lists

    def is_symmetric(self, *, same_genotypes: bool) -> bool:
        return same_genotypes and not self.between

    def expected_bytes(self, rows: int, columns: int) -> int:
        return super().expected_bytes(rows, columns) * self.matrices

    def centres(self, *, has_missing: bool) -> bool:
        return self.method == "vanraden" and not (has_missing or self.haploid or self.lists)

    def counted(self, counts: NDArray[np.signedinteger], lists: Lists) -> NDArray[np.bool_]:
        """Which of these markers count towards a mean."""
        each = variances(counts, lists)
        counted = each > 0 if self.method == "gcta" else np.full(len(each), True)
        if self.method == "vanraden" and self.at_mean:
            counted = ~np.isnan(each)
        return counted if lists.weights is None else counted & (lists.weights > 0)

    def terms(self, counts: Counts, lists: Lists = NO_LISTS) -> RealTerms:
        """Returns every marker's terms, without their weights."""
        if not _moments(counts, lists)[2].any():
            raise Refused("bad-input", "no marker has two alleles, so there is nothing to scale by")
        return self.terms_of_some(counts, self.variance(counts, lists), lists._replace(weights=None))

    def variance(self, counts: NDArray[np.signedinteger], lists: Lists = NO_LISTS) -> float:
        """The plain mean of all markers' variances if the method scales by that, and else 0."""
        if self.method != "vanraden":
            return 0.0
        slabs = [slice(at, at + _SLAB) for at in range(0, len(counts), _SLAB)]
        each = (np.nan_to_num(variances(counts[some], lists.at(some))).tolist() for some in slabs)
        known = len(counts) if self.described.frequencies else int(counts[:, :3].any(axis=1).sum())
        return math.fsum(chain.from_iterable(each)) / known

    def terms_of_some(
        self, counts: Counts, variance: float, lists: Lists = NO_LISTS, weight_bits: int = 0
    ) -> RealTerms:
        """Returns the terms of markers with these counts and lists, given the whole cohort's `variance`."""
        called, copies, divisors = _moments(counts, lists)
        # All calls at a marker with one allele equal its mean, so its other terms are never needed.
        # That is not so if the frequency is given.
        varies = (divisors > 0) | (self.method == "vanraden" and lists.frequencies is not None)
        if self.method == "vanraden":
            divisors = called**2 * variance
        # n · (a − 2p) = n·a − s.
        centred = (called[:, None] * np.arange(3) - copies[:, None]) * varies[:, None]
        products = centred[:, :, None] * centred[:, None, :]
        products /= np.where(varies, divisors, 1)[:, None, None]
        weights = 1.0 if lists.weights is None else np.ldexp(lists.weights, weight_bits)[:, None, None]
        if lists.weights is not None:
            products *= weights
        if self.haploid:
            products /= 2
        if self.is_lifted:
            products += _LIFT * (varies[:, None, None] & (weights > 0))
        return np.asarray(products, np.float64)

    def weight_terms(self, counts: Counts, variance: float, lists: Lists, weight_bits: int) -> RealTerms:
        """The terms whose sum divides a pair's. The arguments are those of `terms_of_some`."""
        assert lists.weights is not None
        weights = np.ldexp(lists.weights * self.counted(counts, lists), weight_bits)
        if self.own_variances:
            weights = weights * np.nan_to_num(variances(counts, lists)) / variance
        return np.broadcast_to(weights[:, None, None], (len(weights), 3, 3))

    def rounding(self, counts: Counts, digest: str, lists: Lists = NO_LISTS) -> Rounding:
        rounding, terms = self._rounded(counts, digest, lists, fine=False)
        in_range = (
            len(counts) <= _MOST_SCREENED
            and 0 < (self.minimum or 0) <= 4
            and terms.max() < grm_screen.LARGEST_TERM
            and not self.is_grouped
        )
        if in_range and grm_screen.pays(screen := self.screen(counts, lists), counts):
            return replace(rounding, screen=int(grm_screen.weights(screen).sum()))  # which is never fine
        fewest = min(
            (each.markers for each in rounding.divisors or ()), default=rounding.markers or len(counts)
        )
        if self.stays_definite and not self.between and counts[0].sum() > _MOST_SAMPLES_A_MARKER * fewest:
            return self._rounded(counts, digest, lists, fine=True)[0]
        return rounding

    def _rounded(
        self, counts: Counts, digest: str, lists: Lists, *, fine: bool
    ) -> tuple[Rounding, RealTerms]:
        if self.has_divisors:
            return self._with_divisors(counts, digest, self.with_weights(lists, len(counts)), fine=fine)
        terms = self.terms(counts)
        slack = self.is_lifted * _LIFT + 2.0**-49 * float(np.abs(terms).max())
        return choose_rounding(terms, digest, skip_zeros=self.method == "gcta", slack=slack, fine=fine), terms

    def _with_divisors(
        self, counts: Counts, digest: str, lists: Lists, *, fine: bool
    ) -> tuple[Rounding, RealTerms]:
        """Scales the weights so that every matrix has a mean weight of at least 1, which bounds its error."""
        counted, bits = self.counted(counts, lists), 0
        weights = np.where(counted, 1.0 if lists.weights is None else lists.weights, 0)
        if lists.weights is not None:
            bits = -math.frexp(weights.max())[1]
        divisors = list(self._divisors(counts, lists, np.ldexp(weights, bits)))
        variance = min(each.variance for each in divisors)
        terms = self.terms_of_some(counts, variance, lists._replace(weights=counted.astype(np.float64)))
        largest = np.abs(terms).max(axis=(1, 2))
        by_pair = lists.weights is not None and not self.at_mean and bool(counts[:, 3].any())
        if lists.weights is not None:
            more = max(1 - math.frexp(each.weight / each.markers)[1] for each in divisors)
            total = math.fsum(np.ldexp(weights, bits) * np.maximum(largest, 1))
            if (room := math.floor(math.log2(LARGEST_TOTAL) - math.log2(total)) - 1 - more) < 0:
                raise Refused(
                    "bad-input",
                    "some groups' weights are too small beside the others' for one job; scale each group's "
                    "weights to a mean of about 1, or leave out the rarest markers with --maf",
                )
            bits += more + by_pair * min(room, _SPARE_WEIGHT_BITS)
            divisors = list(self._divisors(counts, lists, np.ldexp(weights, bits)))
            variance = min(each.variance for each in divisors)
            terms = self.terms_of_some(counts, variance, lists._replace(weights=weights), bits)
        rounding = replace(
            choose_rounding(terms, digest, slack=_LIFT + 2.0**-48 * float(largest.max()), fine=fine),
            markers=int(counted.sum()),
            divisors=tuple(divisors),
            weight_bits=bits or UNSET,
            of_weights=choose_rounding(self.weight_terms(counts, variance, lists, bits), "", slack=0)
            if by_pair
            else UNSET,
        )
        return rounding, terms

    def _divisors(self, counts: Counts, lists: Lists, weights: NDArray[np.float64]) -> Iterator[Divisor]:
        each, counted = variances(counts, lists), self.counted(counts, lists)
        for number, name in enumerate(self.described.names or [None]):
            own = counted
            if lists.groups is not None:
                own = counted & ((lists.groups == number) != self.described.leave_out)
            known = own & ~np.isnan(each)
            if not (spread := math.fsum(weights[known] * each[known])):
                which = "no marker" if name is None else f"no marker of the matrix {name}"
                needs = "two alleles" + " and a weight above 0" * bool(self.described.weights)
                remedy = "; leave its markers out with --chr or --exclude" * bool(name)
                raise Refused("bad-input", f"{which} has {needs}, so there is nothing to scale by{remedy}")
            variance = spread / math.fsum(weights[known]) if self.method == "vanraden" else 1.0
            yield Divisor(int(own.sum()), math.fsum(weights[own]), variance)

    def screen(self, counts: Counts, lists: Lists = NO_LISTS) -> grm_screen.Screen:
        """Prepares the screen of a sparse matrix.

        It also serves `at_mean`, by which a positive entry is at most the mean over the pair's calls.
        """
        return grm_screen.prepare(
            self.terms(counts, lists), counts, self.minimum or 0, skip_zeros=self.method == "gcta"
        )

    def codings(self, *, has_missing: bool) -> Sequence[tuple[GenotypeCoding, GenotypeCoding]]:
        if self.centres(has_missing=has_missing):
            return [(DOSAGE, DOSAGE)]
        return [(CALLED, CALLED)] if has_missing and not self.at_mean else []

    def reduce(self, tile: ExactTile) -> NDArray[np.float64] | NDArray[np.void]:
        """Turns a tile's exact products into what is stored.

        Without a minimum, a stack of each matrix's entries and, if they differ, their numbers of markers.

        With one, RELATIONSHIP records of the diagonal and of the entries that reach it.
        """
        if tile.recounted is not None:
            return self._of_recounted(tile, tile.recounted)
        products = tile.products if self.minimum is None else tile.unpadded
        markers, layers = (
            (tile.rounding and tile.rounding.markers) or tile.markers,
            list[NDArray[np.number]](),
        )
        if rounding := tile.rounding:
            of_each = self._of_each_matrix(products[bool(rounding.screen) :])
            for own, divisor in zip(of_each, rounding.divisors or [None], strict=True):
                entries = rounding.entries(own, divisor, markers, own_variances=bool(self.own_variances))
                layers += [entries, *own[len(rounding.bounds) :][-1:]]
        else:
            assert tile.centring
            layers = [tile.centring.entries(products[0], *tile.totals)]
        if self.minimum is None:
            return np.stack(layers, dtype="<f8")
        values, shared = np.asarray(layers[0], np.float64), layers[1] if layers[1:] else markers
        return select(values, shared, tile.rows, tile.columns, self.minimum, between=bool(self.between))

    def _of_each_matrix(self, products: Sequence[Entries]) -> Iterator[Sequence[Entries]]:
        """The sums are exact, so those without a group are all groups' less its own."""
        each = len(products) // self.matrices
        groups = [products[at : at + each] for at in range(0, len(products), each)]
        if not self.described.leave_out:
            return iter(groups)
        totals = [reduce(np.add, alike, np.int64(0)) for alike in zip(*groups, strict=True)]
        return (list(map(np.subtract, totals, own)) for own in groups)

    def laid_out(self, tile: ExactTile) -> NDArray[np.generic]:
        entries = super().laid_out(tile)
        if self.minimum is None or not self.reviews_missing:
            return entries
        records = _undefined_in(tile, bool(self.between))
        return np.concatenate([entries, storage.lay_out(records)]) if len(records) else entries

    def _of_recounted(self, tile: ExactTile, recounted: NDArray[np.integer]) -> NDArray[np.void]:
        assert tile.rounding and self.minimum
        rows, columns, sums, shared = recounted.astype(np.int64).T
        markers = (self.at_mean and tile.rounding.markers) or shared
        rows, columns, values = (
            rows + tile.rows.start,
            columns + tile.columns.start,
            tile.rounding.mean([sums], markers),
        )
        found = _records(rows, columns, markers, values, bool(self.between))
        return np.compress((values >= self.minimum) | ((rows == columns) & (not self.between)), found)

    def describe_missing_calls(self) -> str:
        if self.at_mean:
            return "A missing call was taken as twice its marker's allele frequency (--missing mean)."
        return super().describe_missing_calls()

    def _describe_lists(self) -> Iterator[str]:
        lists = self.described
        if lists.weights:
            yield "Each marker's term and its share of the divisor had a given weight (--weights)."
        if lists.groups:
            unit = "chromosome" if lists.by_chromosome else "given group of markers"
            over = "all other markers" if lists.leave_out else "its markers alone"
            options = ["--partition"] * (not lists.by_chromosome) + ["--loco"] * lists.leave_out or [
                "--by-chr"
            ]
            which = f"each {unit}, {len(lists.names)} in all"
            yield f"For {which}, a matrix was computed from {over} ({' '.join(options)})."

    def describe_reduction(self) -> str:
        scaled = "each pair's markers" if self.own_variances else "all markers"
        scaling = {
            "gcta": "each marker was standardised by its own variance (Yang et al. 2011). Monomorphic "
            "markers were left out, as GCTA does",
            "plink2": "each marker was standardised by its own variance (Yang et al. 2011). Monomorphic "
            "markers were counted in the number of markers, as plink2 does",
            "vanraden": f"{scaled} were scaled by their mean variance, which gives VanRaden's (2008) first "
            "matrix and not GCTA's default",
        }[self.method]
        which = "Entries" if self.between else "Off the diagonal, entries"
        kept = "" if self.minimum is None else f" {which} under {self.minimum:g} were dropped."
        ploidy = HAPLOID_CALLS + " " if self.haploid else ""
        whose = "the allele frequencies of " + (
            "both cohorts together" if self.between else "all these samples"
        )
        if self.described.frequencies:
            whose = "given allele frequencies (--read-freq)"
        return " ".join(
            [
                f"{ploidy}Genotypes were centred by {whose}, and {scaling}.",
                *self._describe_lists(),
                "Two workers independently computed each entry from the products, and agreed bit for "
                f"bit.{kept}",
            ]
        )
