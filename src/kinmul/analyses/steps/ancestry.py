"""The regression of each marker on the samples' components, which gives PC-Relate its model of ancestry.

The components are first made orthogonal among the training samples, in their order, with a mean of 0 and a
mean square of 1. That changes no prediction, and makes each slope a mean. A missing call stands for its
marker's mean, unless so many are missing that `called_fit.py` takes over.

In the answer a sample has 1 if it trained and else 0, and then its components. A marker has its mean count,
and then its slopes. Columns beyond the components that were kept are zero. A plan with `groups` has
one more column, with the bits of `unfitted.Groups`.
"""

import math
from collections.abc import Callable
from typing import Self, TypeVar

import numpy as np
from blake3 import blake3
from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from kinmul.analyses.steps import (
    arrays,
    called_fit,
    earlier_rules,
    placing,
    standardised,
    standing_out,
    unfitted,
)
from kinmul.analyses.steps.ancestry_model import LARGEST
from kinmul.analyses.steps.interface import Analysis, Answer, Genotypes, NoAnswer, Steps
from kinmul.analyses.steps.standardised import ABOVE_NOISE, Standardised
from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.arithmetic.thin.step import Over, Plane

CANDIDATES = 16
VERSION = 5  # of the search. A stored result is reused only if its plan has the same
LEAST_FREQUENCY = 0.01  # of a marker in the search. Rarer alleles would make components of single samples
SAMPLES_EACH = 3  # at least, for each component, so that the regression leaves residuals
LEAST_EFFECT = 0.002  # on some pair's kinship. In a large cohort, linkage makes components that have less
MOST_ENTRIES = 1 << 22  # of a step's thin matrix, by marker. A leader takes about 90 bytes for each
# The roots of Chebyshev's sixth polynomial between 0 and 1. Passes with these shares of the noise's largest
# eigenvalue as shifts raise a component that is just `ABOVE_NOISE` 160 times more than any of the noise.
_SHIFTS = (0.371, 0.629, 0.146, 0.854, 0.017, 0.983)
_DEPENDENT = 1e-5  # a vector that has no more of its length outside the earlier ones is dropped

_Rows = TypeVar("_Rows", Vectors, Matrix)


class Regression(Analysis, frozen=True, tag="regression"):
    """On given components. Its numbers are the samples' part of a model, as in `ancestry_model.py`."""

    components: int = CANDIDATES
    columns_at_once: int | UnsetType = UNSET  # in a step, if not all. It saves memory, and changes no bit
    # Whether it may use `called_fit.py`. New plans say so if calls are missing, and earlier ones do not.
    predicts_missing: bool | UnsetType = UNSET
    # The most groups that `unfitted.py` may make. Earlier plans name none, and search without `arrays.py`.
    groups: int | UnsetType = UNSET

    takes_numbers = True
    needs_autosomes = True
    answers_by_marker = True
    quantity = "Regressions of the genotypes on principal components"

    def as_planned(self, *, has_missing: bool) -> Self:
        return replace(self, predicts_missing=True) if has_missing else replace(self, groups=UNSET)

    @property
    def answer_columns(self) -> int:
        return 1 + self.components + bool(self.groups)

    def planes(self, over: Over, *, has_missing: bool) -> tuple[Plane, ...]:
        for_groups = has_missing and self.groups is not UNSET
        return standardised.planes_of(has_missing) if over == "samples" or for_groups else ()

    def steps(self, genotypes: Genotypes, numbers: Vectors | None) -> Steps[Answer]:
        assert numbers is not None
        given = numbers.ravel()[: genotypes.samples * (1 + self.components)].reshape(genotypes.samples, -1).T
        if not ((np.abs(given) < 1e15).all() and np.isin(given[0], (0, 1)).all() and given[0].any()):
            raise NoAnswer("its second cohort does not hold components; use `--method pc-relate --pcs FILE`")
        frequencies = yield from standardised.frequencies(genotypes, trains := given[0] > 0)
        return (yield from self.regressed(genotypes, frequencies, trains, given[1:]))

    def usual_products(self) -> tuple[int, int]:
        return 2 * self._batches, self._width

    def working_bytes(self, samples: int, markers: int) -> int:
        # The groups' 50 bytes for a marker fit in the 80 that the standardised genotypes take at other times.
        terms = 1 + self.components
        by_marker = max(40 * min(1 + self._width, terms), 80 + 8 * terms)
        return 40 * self.answer_columns * samples + by_marker * markers

    def bytes_for_missing_calls(self, samples: int, markers: int) -> int:
        return called_fit.working_bytes(self.components, markers) if self.predicts_missing else 0

    @property
    def _width(self) -> int:
        """The columns of a step."""
        return max(1, min(self.components, self.columns_at_once or self.components))

    @property
    def _batches(self) -> int:
        return max(1, -(-self.components // self._width))

    def _in_batches(self, multiply: Callable[[Vectors], Steps[_Rows]], rows: Vectors) -> Steps[_Rows]:
        parts = []
        for top in range(0, len(rows), self._width):
            parts.append((yield from multiply(rows[top : top + self._width])))
        return np.vstack(parts)

    def describe_missing_calls(self) -> str:
        mean = "A missing call was taken to be its marker's mean among the training samples"
        if not self.predicts_missing:
            return f"{mean}."
        return (
            f"{mean}, unless uncalled samples had over {called_fit.MOST_UNCALLED:.2%} of a component's "
            "squares, as a root mean square over the markers. Then it was predicted from up to "
            f"{called_fit.PREDICTORS} components, by ridge regression among the called training samples."
        )

    def describe_reduction(self) -> str:
        return "Each marker was fitted by least squares among the training samples."

    def regressed(
        self, genotypes: Genotypes, frequencies: Vectors, trains: NDArray[np.bool_], scores: Vectors
    ) -> Steps[Answer]:
        count, means = int(trains.sum()), 2 * standardised.unfolded(frequencies)
        constant = np.ones((1, genotypes.samples), np.float32)
        scores = _orthonormal(np.vstack([constant, scores]), trains)[1:] * np.float32(math.sqrt(count))
        if len(scores) + 1 >= count:
            raise NoAnswer(
                f"{len(scores)} components would explain all genotypes of the {count:,} training samples; "
                "ask for fewer with --pcs, or name more samples with --train"
            )
        if np.abs(scores).max(initial=0) > LARGEST:
            raise NoAnswer(
                f"the components of sample {np.abs(scores).max(axis=0).argmax() + 1:,} lie thousands of "
                "times further out than the training samples'; check the file of --pcs"
            )
        by_sample, by_marker = (
            np.zeros((self.answer_columns, len(each)), np.float32) for each in (trains, means)
        )
        by_sample[0], by_marker[0] = trains, means
        by_sample[1 : 1 + len(scores)] = scores
        if self.predicts_missing and genotypes.has_missing:
            design = by_sample[: 1 + len(scores)] * trains
            if self.groups is not UNSET:
                found = yield from unfitted.find(
                    genotypes, by_sample[: len(design)], self._width, self.groups
                )
                if self.groups:
                    by_sample[-1], by_marker[-1] = found
            if (yield from called_fit.is_needed(design, genotypes.markers, self._width)):
                yield from called_fit.fit(design, self._width, by_marker[: len(design)])
                return Answer(by_sample.T[:0], by_sample.T, by_marker.T)
        z, factors = Standardised(genotypes, frequencies), np.sqrt(means * (1 - means / 2)) / count
        for top in range(0, len(scores), self._width):
            sums = yield from z.transposed_times(scores[top : top + self._width] * trains)
            by_marker[1 + top : 1 + top + len(sums)] = sums * factors
        return Answer(by_sample.T[:0], by_sample.T, by_marker.T)


class Ancestry(Regression, frozen=True, tag="ancestry"):
    """On those principal components that stand out from the noise, which a few passes find.

    The others would take fifteen times as long to converge, and would explain nothing.
    """

    training: bytes | None = None  # a bit for each sample, from the lowest of each byte. None is everybody
    version: int | UnsetType = UNSET  # of its search. A plan that names none has version 1

    takes_numbers = False

    @property
    def _version(self) -> int:
        return self.version or 1

    @property
    def _samples_each(self) -> int:
        return SAMPLES_EACH if self.version else 15

    def trains(self, samples: int) -> NDArray[np.bool_]:
        if self.training is None:
            return np.ones(samples, bool)
        return np.unpackbits(np.frombuffer(self.training, np.uint8), count=samples, bitorder="little") > 0

    def planes(self, over: Over, *, has_missing: bool) -> tuple[Plane, ...]:
        once: tuple[Plane, ...] = ("heterozygous",) if self.version and over == "markers" else ()
        return standardised.planes_of(has_missing) + once

    def steps(self, genotypes: Genotypes, numbers: Vectors | None) -> Steps[Answer]:
        rates = yield from standardised.call_rates(genotypes)
        if not (trains := self.trains(genotypes.samples) & (rates > 0)).any():
            raise NoAnswer("no training sample has any call")
        frequencies = yield from standardised.frequencies(genotypes, trains)
        scores = yield from self._outstanding(genotypes, frequencies, trains, rates)
        return (yield from self.regressed(genotypes, frequencies, trains, scores))

    def usual_products(self) -> tuple[int, int]:
        return (2 * len(_SHIFTS) + 4) * self._batches, self._width

    def describe_reduction(self) -> str:
        left_out = "Those from the first that two relatives could have made"
        if self._version < VERSION:
            left_out = earlier_rules.describe(self._version)
        shared = "If the samples' arrays differed, the markers that they shared were used. "
        of = " of the samples' correlations" * (self._version == VERSION)
        return (
            f"Of the first {self.components} components{of} at markers with a minor allele frequency from "
            f"{LEAST_FREQUENCY:g}, those were used whose eigenvalues exceeded the Marchenko-Pastur limit "
            f"{ABOVE_NOISE:g} times, and which could change a kinship by {LEAST_EFFECT:g}. "
            f"{left_out} were left out, as were any beyond one for {self._samples_each} training samples. "
            f"{shared * (self.groups is not UNSET)}{super().describe_reduction()}"
        )

    def _outstanding(
        self, genotypes: Genotypes, frequencies: Vectors, trains: NDArray[np.bool_], rates: Matrix
    ) -> Steps[Vectors]:
        """Every sample's place on each component that stands out."""
        common = np.abs(frequencies) >= LEAST_FREQUENCY
        most = int(trains.sum()) // self._samples_each
        if not (most and common.any()):
            return np.empty((0, genotypes.samples), np.float32)
        z = Standardised(genotypes, np.where(common, frequencies, 0))
        if allows_for_arrays := self.groups is not UNSET and genotypes.has_missing:
            rates = (yield from unfitted.over_calls(common)) / common.sum()
        vectors, sums = yield from self._search(genotypes, z, trains, rates, most)
        shared = (yield from arrays.shared_markers(vectors, trains, common)) if allows_for_arrays else None
        if shared is not None:
            z, common = Standardised(genotypes, np.where(shared, frequencies, 0)), shared
            rates = (yield from unfitted.over_calls(shared)) / shared.sum()
            vectors, sums = yield from self._search(genotypes, z, trains, rates, most, vectors)
        if self._version >= 3 and genotypes.has_missing:
            design = np.vstack([trains, vectors])
            if (yield from called_fit.is_needed(design, genotypes.markers, self._width)):
                loadings = yield from self._in_batches(z.transposed_times, vectors)
                loadings = _orthonormal(loadings, common)
                sums = yield from self._in_batches(z.times, loadings)
                return (yield from placing.place(loadings, sums, rates, self._width))
        return np.asarray(sums / np.where(rates > 0, rates, 1), np.float32)

    def _search(
        self,
        genotypes: Genotypes,
        z: Standardised,
        trains: NDArray[np.bool_],
        rates: Matrix,
        most: int,
        earlier: Vectors | None = None,
    ) -> Steps[tuple[Vectors, Matrix]]:
        """The components that stand out among the training samples, and everybody's sums along them.

        `earlier` ones have stood out at other markers, and are kept if these confirm them.
        """
        rule: standing_out.Rule | earlier_rules.Rule
        if self._version == VERSION:
            rule = yield from standing_out.rule(z, trains, rates)
        else:
            rule = yield from earlier_rules.rule(self._version, genotypes, z, trains, rates)
        scales, markers = rule.scales, int(np.count_nonzero(z.frequencies))

        def related(vectors: Vectors) -> Steps[Matrix]:
            return (yield from z.times((yield from z.transposed_times(vectors * scales)))) * scales / markers

        rows = _arbitrary(self.components, genotypes.samples)
        for shift in (*_SHIFTS, 0):
            block = _orthonormal(rows * trains, trains)
            images = yield from self._in_batches(related, block)
            rows = (images - shift * rule.edge * block).astype(np.float32)
        projected = dense.inner(block, rows)
        values, mixtures, stands_out = rule.judge(*dense.eigen((projected + projected.T) / 2), block)
        largest = np.square(dense.combine(mixtures, block)).max(axis=1)
        kept = np.flatnonzero(stands_out & (values * largest / 2 >= LEAST_EFFECT))[:most]
        vectors, sums = (dense.combine(mixtures, each)[kept] for each in (block, rows))
        if earlier is not None and len(others := _beyond(vectors, earlier, trains)):
            more, their_sums = yield from self._confirmed(related, others)
            most = min(most, self.components)
            vectors, sums = np.vstack([vectors, more])[:most], np.vstack([sums, their_sums])[:most]
        return vectors * scales, (sums / scales).astype(float)

    def _confirmed(
        self, related: Callable[[Vectors], Steps[Matrix]], block: Vectors
    ) -> Steps[tuple[Vectors, Vectors]]:
        """Its mixtures that stand out, and their images. Chance gives such a block eigenvalues of 1."""
        rows = (yield from self._in_batches(related, block)).astype(np.float32)
        projected = dense.inner(block, rows)
        values, mixtures = dense.eigen((projected + projected.T) / 2)
        kept = values > ABOVE_NOISE
        return dense.combine(mixtures, block)[kept], dense.combine(mixtures, rows)[kept]


def columns_at_once(components: int, markers: int) -> int | UnsetType:
    """For a `Regression` of this size."""
    return max(1, MOST_ENTRIES // markers) if components * markers > MOST_ENTRIES else UNSET


def _beyond(vectors: Vectors, others: Vectors, trains: NDArray[np.bool_]) -> Vectors:
    """The others' mixtures that lie mostly outside the orthonormal vectors, made orthogonal to them."""
    if len(others := _orthonormal(others, trains)) and len(vectors):
        inside = dense.inner(others, vectors).astype(np.float32)
        shares, mixtures = dense.eigen(dense.inner(inside, inside))
        others = dense.combine(mixtures, others)[shares < 0.5]
    return _orthonormal(np.vstack([vectors, others]), trains)[len(vectors) :]


def _arbitrary(count: int, size: int) -> Vectors:
    """The same on every machine, and in every version of numpy."""
    return np.frombuffer(blake3(b"ancestry").digest(count * size), np.int8).reshape(count, size) + np.float32(
        0.5
    )


def _orthonormal(rows: Vectors, among: NDArray[np.bool_]) -> Vectors:
    """Gram and Schmidt's method, with inner products over these samples alone."""
    basis, count = np.empty_like(rows), 0
    for row in rows[:, None]:
        before = dense.inner(row * among, row)[0, 0]
        for _ in range(2 if count else 0):
            row = dense.combine(-dense.inner(basis[:count], row * among).T, basis[:count], row)
        if (square := dense.inner(row * among, row)[0, 0]) > _DEPENDENT * _DEPENDENT * before:
            basis[count], count = row[0] / np.float64(math.sqrt(square)), count + 1
    return basis[:count]
