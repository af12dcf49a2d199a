"""Genomic relationship matrices. docs/grm.md defines them.

At a marker whose allele frequency is p, two samples with a and b copies have the term (a − 2p)(b − 2p) / v.
An entry is the mean of the terms over the markers called in both samples. The method decides what v is:

    gcta       the marker's own variance 2p(1 − p) (Yang et al. 2011); markers with one allele are left out
    plink2     the same, but a marker with one allele counts, with a term of 0
    vanraden   the mean of all markers' variances (VanRaden 2008)

A haploid call is stored as 0 or 2 copies, which have twice the variance. So a haploid species' v is doubled.
"""

import math
from collections.abc import Sequence
from itertools import chain
from typing import Literal, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from kinmul.analyses import grm_screen, storage, undefined
from kinmul.analyses.interface import ExactTile, Reducer
from kinmul.analyses.terms import Counts, RealTerms, Rounding, choose_rounding
from kinmul.arithmetic.kernel.operand import CALLED, DOSAGE, GenotypeCoding
from kinmul.errors import Refused

Method = Literal["gcta", "plink2", "vanraden"]
HAPLOID_CALLS = "The species is haploid, so a call counted as one allele, with the variance p(1 - p)."
_MOST_SCREENED = 1 << 20  # markers. A screen takes 170 bytes for each, and cannot be split into spans
_SLAB = 1 << 14  # markers at a time

# An entry of a sparse matrix, with row ≥ column. `markers` were called in both samples.
RELATIONSHIP = np.dtype([("row", "<i4"), ("column", "<i4"), ("markers", "<i4"), ("value", "<f8")])


def select(
    values: NDArray[np.float64], markers: NDArray[np.number] | int, rows: range, columns: range, cutoff: float
) -> NDArray[np.void]:
    """The RELATIONSHIP records of one tile's entries that are on the diagonal or reach the cutoff."""
    wanted = values >= cutoff
    if rows == columns:
        wanted = np.triu(wanted) | np.eye(len(wanted), dtype=bool)
    at = np.divmod(np.flatnonzero(wanted), len(columns))
    found = np.empty(len(at[0]), RELATIONSHIP)
    # Tiles lie above the diagonal, and GCTA's files hold the triangle below it.
    found["row"], found["column"] = at[1] + columns.start, at[0] + rows.start
    found["value"], found["markers"] = values[at], np.broadcast_to(markers, values.shape)[at]
    return found


def _undefined_in(tile: ExactTile) -> NDArray[np.void]:
    """The UNDEFINED records of a tile with missing calls. Its last product counts each pair's markers."""
    if tile.recounted is None:
        return undefined.in_tile(tile.unpadded[-1] == 0, tile.rows, tile.columns)
    rows, columns, _, markers = tile.recounted.T  # a pair without markers always passes the screen
    return undefined.of_pairs(
        rows[markers == 0] + tile.rows.start, columns[markers == 0] + tile.columns.start
    )


def _moments(counts: NDArray[np.signedinteger]) -> list[NDArray[np.float64]]:
    """Each marker's n called samples, its s copies, and n² · 2p(1 − p) = s(2n − s) / 2."""
    called = counts[:, :3].sum(axis=1).astype(np.float64)
    copies = counts[:, 1] + 2 * counts[:, 2].astype(np.float64)
    return [called, copies, copies * (2 * called - copies) / 2]


class GrmReducer(Reducer, frozen=True, tag="grm"):
    method: Method = "gcta"
    haploid: bool | msgspec.UnsetType = msgspec.UNSET  # set only if it is true
    # Whether the result records what missing calls have done: a sparse matrix's tiles may end in UNDEFINED
    # records, and VanRaden's plan names any `Rescaled` samples. New plans say so where either applies.
    reviews_missing: bool | msgspec.UnsetType = msgspec.UNSET

    has_terms = True
    needs_autosomes = True
    quantity = "Genomic relationships"

    @classmethod
    def asked(cls, minimum: float | None, *, one_cohort: bool) -> Self:
        if not one_cohort:
            raise Refused("bad-input", "a relationship matrix is of one cohort with itself; leave out b")
        return cls(minimum, within=True)

    def with_method(self, method: str) -> Self:
        return msgspec.structs.replace(self, method=method)

    def as_planned(self, *, has_missing: bool) -> Self:
        if has_missing and (self.minimum is not None or self.method == "vanraden"):
            return msgspec.structs.replace(self, reviews_missing=True)
        return self

    def centres(self, *, has_missing: bool) -> bool:
        return self.method == "vanraden" and not has_missing and not self.haploid

    def terms(self, counts: Counts) -> RealTerms:
        if not _moments(counts)[2].any():
            raise Refused("bad-input", "no marker has two alleles, so there is nothing to scale by")
        return self.terms_of_some(counts, self.variance(counts))

    def variance(self, counts: NDArray[np.signedinteger]) -> float:
        """The mean of all markers' variances if the method scales by that, and else 0."""
        if self.method != "vanraden":
            return 0.0
        slabs = (_moments(counts[at : at + _SLAB]) for at in range(0, len(counts), _SLAB))
        each = ((divisors / called.clip(1) ** 2).tolist() for called, _, divisors in slabs)
        return math.fsum(chain.from_iterable(each)) / int(counts[:, :3].any(axis=1).sum())

    def terms_of_some(self, counts: Counts, variance: float) -> RealTerms:
        """Of the markers with these counts, given the whole cohort's `variance`."""
        called, copies, divisors = _moments(counts)
        varies = divisors > 0
        if self.method == "vanraden":
            divisors = called**2 * variance
        # n · (a − 2p) = n·a − s.
        # All calls at a marker with one allele equal its mean, so its other terms are never needed.
        centred = (called[:, None] * np.arange(3) - copies[:, None]) * varies[:, None]
        products = centred[:, :, None] * centred[:, None, :]
        products /= np.where(varies, divisors, 1)[:, None, None]
        return np.asarray(products / 2 if self.haploid else products, np.float64)

    def rounding(self, counts: Counts, digest: str) -> Rounding:
        rounding = choose_rounding(terms := self.terms(counts), digest, skip_zeros=self.method == "gcta")
        in_range = (
            len(counts) <= _MOST_SCREENED
            and 0 < (self.minimum or 0) <= 4
            and terms.max() < grm_screen.LARGEST_TERM
        )
        if in_range and grm_screen.pays(screen := self.screen(counts), counts):
            return msgspec.structs.replace(rounding, screen=int(grm_screen.weights(screen).sum()))
        return rounding

    def screen(self, counts: Counts) -> grm_screen.Screen:
        return grm_screen.prepare(
            self.terms(counts), counts, self.minimum or 0, skip_zeros=self.method == "gcta"
        )

    def codings(self, *, has_missing: bool) -> Sequence[tuple[GenotypeCoding, GenotypeCoding]]:
        if self.centres(has_missing=has_missing):
            return [(DOSAGE, DOSAGE)]
        return [(CALLED, CALLED)] if has_missing else []

    def reduce(self, tile: ExactTile) -> NDArray[np.float64] | NDArray[np.void]:
        """Without a minimum, a stack of the entries and, if calls are missing, their numbers of markers.

        With one, RELATIONSHIP records of the diagonal and of the entries that reach it.
        """
        if tile.recounted is not None:
            return self._of_recounted(tile, tile.recounted)
        products = tile.products if self.minimum is None else tile.unpadded
        products = products[1:] if tile.rounding and tile.rounding.screen else products
        shared = products[len(tile.rounding.bounds) :] if tile.rounding else []
        markers = shared[0] if shared else (tile.rounding and tile.rounding.markers) or tile.markers
        if tile.rounding:
            values = tile.rounding.mean(products[: len(tile.rounding.bounds)], markers)
        else:
            assert tile.centring
            values = tile.centring.entries(products[0], *tile.totals)
        if self.minimum is None:
            return np.stack([values, *shared], dtype="<f8")
        return select(values, markers, tile.rows, tile.columns, self.minimum)

    def laid_out(self, tile: ExactTile) -> NDArray[np.generic]:
        entries = super().laid_out(tile)
        if self.minimum is None or not self.reviews_missing:
            return entries
        records = _undefined_in(tile)
        return np.concatenate([entries, storage.lay_out(records)]) if len(records) else entries

    def _of_recounted(self, tile: ExactTile, recounted: NDArray[np.integer]) -> NDArray[np.void]:
        assert tile.rounding and self.minimum
        rows, columns, sums, markers = recounted.astype(np.int64).T
        found = np.empty(len(recounted), RELATIONSHIP)
        found["row"], found["column"] = columns + tile.columns.start, rows + tile.rows.start
        found["value"], found["markers"] = tile.rounding.mean([sums], markers), markers
        return np.compress(
            (found["value"] >= self.minimum) | ((rows == columns) & (tile.rows == tile.columns)), found
        )

    def describe_reduction(self) -> str:
        scaling = {
            "gcta": "each marker was standardised by its own variance (Yang et al. 2011). Monomorphic "
            "markers were left out, as GCTA does",
            "plink2": "each marker was standardised by its own variance (Yang et al. 2011). Monomorphic "
            "markers were counted in the number of markers, as plink2 does",
            "vanraden": "all markers were scaled by their mean variance, which gives VanRaden's (2008) first "
            "matrix and not GCTA's default",
        }[self.method]
        kept = (
            "" if self.minimum is None else f" Off the diagonal, entries under {self.minimum:g} were dropped."
        )
        ploidy = HAPLOID_CALLS + " " if self.haploid else ""
        return (
            f"{ploidy}Genotypes were centred by the allele frequencies of all these samples, and {scaling}. "
            f"Two workers independently computed each entry from the products, and agreed bit for bit.{kept}"
        )
