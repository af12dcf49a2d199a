"""Principal components, and the projection of other samples onto them.

The components are the eigenvectors of plink2's relationship matrix of the training samples: Z·Zᵀ, divided by
the number of markers at which both samples have a call. With missing calls and over
`pair_counts.MOST_SAMPLES` training samples, the pool computes and keeps that whole matrix. If the user asks
for an approximation, a pair's number is instead taken to be the markers times both call rates.

A sample's projection is the mean, over its calls, of its standardised genotype times the marker's loading.
Loadings are sums over the training samples, unless those would misplace some of the cohort's samples. A sum
is scaled if its marker has unusually few or many training calls, so that later samples are placed well too.

A marker has no loading if no training sample has it, if too few have it to fit one, or if those are not
`representative`. Its frequency is then NaN, and it does not count in any sample's mean. Counting it as a 0
would place samples too near to zero.
"""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import Self

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from kinmul.analyses.grm import HAPLOID_CALLS
from kinmul.analyses.review import too_few_to_place
from kinmul.analyses.steps import (
    ancestry,
    lanczos,
    pair_counts,
    representative,
    shared_markers,
    standardised,
)
from kinmul.analyses.steps.interface import Analysis, Answer, Genotypes, MatrixStep, NoAnswer, Steps
from kinmul.analyses.steps.marker_subset import at_markers, spread
from kinmul.analyses.steps.representative import MOST_MISPLACEMENT, can_fit
from kinmul.analyses.steps.standardised import ABOVE_NOISE, Standardised
from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.arithmetic.thin.step import Over, Plane
from kinmul.errors import Refused

COMPONENTS, MOST_COMPONENTS = 10, 200
PASSES = 500  # at most. A million people without structure would take about 200
# ‖K·u − λ·u‖, as a pass of its own measures it, may be so much of λ.
MOST_RESIDUAL = 1e-4
# The search is repeated with finer rounding if a residual, or the error that it suggests, is over this.
DOUBTFUL = 2.5e-5
# Version 1 counted no pair's markers, searched in another way, and let a residual be larger by so much of the
# first eigenvalue. It runs only to compute a lost tile again.
VERSION, _FIRST_ROUNDING = 2, 1e-6
# With missing calls, version 2 rounded too coarsely for `FEW_CALLS`, and did not test `MOST_DISTORTION`.
WITH_MISSING_CALLS = 3
MARKING_FEW_CALLS = 4  # of `Pca`. Version 3 did not mark the samples that have too few calls
FITTING_LOADINGS = 5  # of `Pca`. Version 4 did not test `MOST_MISPLACEMENT`
# Of `Pca`. Version 5 took two samples that share no marker to be unrelated, and gave each marker a plain sum.
SHARING_MARKERS = 6
# Of `Pca`. Version 6 gave loadings to markers that an ancestry lacks, and never tested overlaps for noise.
# No release planned version 7.
REPRESENTING = 8
MOST_MISPLACEMENT_OF_NOISE = 0.5  # of a weak component, which projections miss by the share missing
# Each missing call adds a rounding error to a sample's sum, and the sum is divided by its call rate. So if
# a sample has a lower rate than this, what rounding leaves is multiplied too.
FEW_CALLS = 0.05
MOST_DISTORTION = 1e-3  # of a component's length, by taking each pair's markers from the call rates
FAR_ABOVE_NOISE = 2  # times `largest_by_chance`. If small overlaps explain that much, they rule the PCA
SMALLEST = 1e-5  # an eigenvalue beside the first. Any less is rounding, in a direction without variance

_NO_CALLS = np.array(0x7FC00000, np.uint32).view(np.float32)  # one NaN, where CPUs would make several


def require_components(components: int, training: int, markers: int) -> None:
    """Centring takes one dimension from the samples."""
    if components > (most := min(training - 1, markers, MOST_COMPONENTS)):
        raise Refused(
            "bad-input",
            f"{components:,} components were asked for, and {training:,} training samples at {markers:,} "
            f"markers have at most {max(0, most):,}; ask for fewer with --pcs",
        )


class Projection(Analysis, frozen=True, tag="projection"):
    """Its numbers are the markers' folded frequencies, and then their loadings on each component.

    Its answer has a row for each sample: the share of the markers at which it has a call that counts, and
    the projection onto each component.
    """

    components: int = COMPONENTS
    version: int | UnsetType = UNSET  # `WITH_MISSING_CALLS`, if there are any. The first plans name none

    takes_numbers = True
    quantity = "Projections onto principal components"

    def as_planned(self, *, has_missing: bool) -> Self:
        return replace(self, version=WITH_MISSING_CALLS) if has_missing else self

    @property
    def answer_columns(self) -> int:
        return 1 + self.components

    def planes(self, over: Over, *, has_missing: bool) -> tuple[Plane, ...]:
        return standardised.planes_of(has_missing) if over == "markers" else ()

    def steps(self, genotypes: Genotypes, numbers: Vectors | None) -> Steps[Answer]:
        assert numbers is not None
        counted = ~np.isnan(numbers[0])
        is_consistent = counted.any() and not numbers[1:, ~counted].any()
        numbers = numbers if counted.all() else numbers.compress(counted, axis=1)
        if not (is_consistent and (np.abs(numbers) < 1e15).all()) or np.abs(numbers[0]).max() > 0.5:
            raise NoAnswer("its second cohort does not hold frequencies and loadings; use `kinmul project`")
        rates, scores = yield from at_markers(counted, self._place(_only(counted, genotypes), numbers))
        rates *= numbers.shape[1] / genotypes.markers
        by_sample = _with_first(rates, scores)
        return Answer(by_sample[:0], by_sample, by_sample[:0])

    def _place(self, genotypes: Genotypes, numbers: Vectors) -> Steps[tuple[Matrix, Matrix]]:
        rates = yield from standardised.call_rates(genotypes)
        z = Standardised(genotypes, numbers[0], fine=bool(self.version) and _has_few_calls(rates))
        return rates, (yield from _projected(z, numbers[1:], rates))

    def usual_products(self) -> tuple[int, int]:
        return 1, self.components

    def working_bytes(self, samples: int, markers: int) -> int:
        return 24 * self.answer_columns * (samples + markers)

    def describe_missing_calls(self) -> str:
        return "Each sample's projection is a mean over the markers at which it has a call."

    def describe_reduction(self) -> str:
        return (
            "Genotypes were standardised by the allele frequencies that came with the loadings. "
            "Any marker without one was left out."
        )


class Pca(Analysis, frozen=True, tag="pca"):
    """Its answer has one more column than components, and that comes first.

    The summary is the number of training samples with the eigenvalues, and the passes with the residuals.
    A sample has 1 if it trained and else 0, with its components. If it has too few calls, it has its call
    rate instead, which is negative unless it trained. A marker has its folded frequency and its loadings.
    """

    components: int = COMPONENTS
    training: bytes | None = None  # a bit for each sample, from the lowest of each byte. None is everybody
    most_passes: int = PASSES
    version: int = 1  # of its arithmetic. The first plans name none
    keeps_matrix: bool = False  # it multiplies by the whole relationship matrix, which the pool keeps
    haploid: bool | UnsetType = UNSET  # set only if it is true. It halves the matrix, and so the eigenvalues

    needs_autosomes = True
    summary_rows = 2
    answers_by_marker = True
    quantity = "Principal components"

    @classmethod
    def of(
        cls, components: int, training: NDArray[np.bool_], most_passes: int, *, every_pair: bool = False
    ) -> Self:
        """With `every_pair`, each pair's markers are counted however many samples train."""
        keeps = every_pair and int(training.sum()) > pair_counts.MOST_SAMPLES
        bits = None if training.all() else np.packbits(training, bitorder="little").tobytes()
        return cls(
            components=components, training=bits, most_passes=most_passes, version=VERSION, keeps_matrix=keeps
        )

    @property
    def answer_columns(self) -> int:
        return 1 + self.components

    def as_planned(self, *, has_missing: bool) -> Self:
        return replace(self, version=REPRESENTING) if has_missing else self

    @property
    def protocol(self) -> int:
        return 21 if self.version > SHARING_MARKERS else super().protocol

    def trains(self, samples: int) -> NDArray[np.bool_]:
        if self.training is None:
            return np.ones(samples, bool)
        return np.unpackbits(np.frombuffer(self.training, np.uint8), count=samples, bitorder="little") > 0

    def counts_pairs(self, samples: int) -> bool:
        """Whether each pair is divided by its own number of markers, in a cohort of this size."""
        is_small = self._training_count(samples) <= pair_counts.MOST_SAMPLES
        return self.keeps_matrix or (self.version > 1 and is_small)

    def matrix_size(self, samples: int) -> int:
        return self.keeps_matrix * self._training_count(samples)

    def planes(self, over: Over, *, has_missing: bool) -> tuple[Plane, ...]:
        once: tuple[Plane, ...] = ("heterozygous",) if has_missing and over == "markers" else ()
        return standardised.planes_of(has_missing) + once * (
            not self.keeps_matrix or self.version >= REPRESENTING
        )

    def steps(self, genotypes: Genotypes, numbers: Vectors | None) -> Steps[Answer]:
        if self.version < SHARING_MARKERS or not genotypes.has_missing:
            return (yield from self._solve(genotypes, genotypes.markers))
        [training_calls] = yield from shared_markers.calls_by_marker(self.trains(genotypes.samples)[None])
        if not (known := training_calls > 0).any():
            raise NoAnswer("no training sample has any call")
        solving = self._solve(_only(known, genotypes), genotypes.markers, training_calls[known])
        answer = yield from at_markers(known, solving)
        return Answer(answer.summary, answer.by_sample, _with_unknown(answer.by_marker, known))

    def _solve(
        self, genotypes: Genotypes, all_markers: int, training_calls: NDArray[np.int64] | None = None
    ) -> Steps[Answer]:
        """The genotypes may have only some of `all_markers`. Earlier versions give no `training_calls`."""
        rates = yield from standardised.call_rates(genotypes)
        trains = self.trains(genotypes.samples) & (rates > 0)
        if (count := int(trains.sum())) <= self.components:
            raise NoAnswer(f"only {count:,} training samples have calls; ask for fewer components than that")
        calls = np.rint(rates * genotypes.markers).astype(np.int64)
        # The tests of shared markers take the memory of the search, at 40 bytes for each number.
        shape = genotypes.samples, genotypes.markers
        width = self.working_bytes(*shape) // (40 * sum(shape))
        if self.version >= SHARING_MARKERS:
            yield from shared_markers.require_for_training(calls, genotypes.markers, trains, width)
        frequencies = yield from standardised.frequencies(genotypes, trains)
        fine = self.version >= WITH_MISSING_CALLS and _has_few_calls(rates)
        z = Standardised(genotypes, frequencies, fine=fine)
        matrix = (_KeptRelationships if self.keeps_matrix else _Relationships)(genotypes, z, trains, rates)
        if not self.keeps_matrix:
            yield from matrix.correct(every_pair=self.counts_pairs(genotypes.samples))
        found = yield from self._find(matrix, trains, rates)
        scores, values, passes = found.scores, found.pairs.values, found.pairs.passes
        is_exact = self.counts_pairs(genotypes.samples) or not genotypes.has_missing
        doubt = max(found.residuals.max(), found.leaning * is_exact)  # or the call rates err by far more
        if (
            self.version > 1
            and found.pairs.converged
            and doubt > DOUBTFUL
            and not (self.keeps_matrix or fine)
        ):
            matrix.z = Standardised(genotypes, frequencies, fine=True)
            found = yield from self._find(matrix, trains, rates)
            scores = yield from _projected(z, found.loadings, rates)  # as `Projection` will place them
            values, passes = found.pairs.values, passes + found.pairs.passes
        if self.version >= WITH_MISSING_CALLS and not is_exact:
            yield from _require_little_distortion(genotypes, found, trains, rates)
        if self.version >= REPRESENTING and is_exact:
            yield from _require_large_overlaps(genotypes, found, trains, rates, width)
        self._require_small_residuals(found)
        if self.keeps_matrix and found.leaning_by_entries > 2 * DOUBTFUL:
            raise NoAnswer(
                f"component {self.components} is {values[0] / values[-1]:,.0f} times weaker than the first, "
                "and single precision cannot part it from the next; ask for fewer components"
            )
        by_marker = _with_first(frequencies, found.loadings)
        if better := (
            yield from self._better_loadings(genotypes, frequencies, found, trains, rates, training_calls)
        ):
            by_marker, scores, counted_calls = better
            calls = np.where(trains, calls, counted_calls)
        scores[:, trains] = found.vectors
        values = values / 2 if self.haploid else values
        summary = np.array([[count, *values], [passes, *found.residuals]], np.float32)
        few, rates = too_few_to_place(calls, all_markers) & (calls > 0), calls / all_markers
        marks = np.where(few & (self.version >= MARKING_FEW_CALLS), np.where(trains, rates, -rates), trains)
        return Answer(summary, _with_first(marks, scores), by_marker)

    def _better_loadings(
        self,
        genotypes: Genotypes,
        frequencies: Vectors,
        found: "_Found",
        trains: NDArray[np.bool_],
        rates: Matrix,
        training_calls: NDArray[np.int64] | None,
    ) -> Steps[tuple[Vectors, Matrix, NDArray[np.int64]] | None]:
        """Returns other loadings `_with_projections`, or None if the plain sums misplace nobody."""
        count, calls = int(trains.sum()), np.rint(rates * genotypes.markers).astype(np.int64)
        misplaces = self.version >= FITTING_LOADINGS and _misplaces(genotypes, found, trains, rates)
        fits, factors, one_sided, is_strong = np.ones(genotypes.markers, bool), np.ones(1), False, None
        if training_calls is not None:
            fits, factors = can_fit(training_calls), _evening_factors(training_calls)
            misplaces = misplaces or (yield from _has_unusual_markers(calls, training_calls))
        if training_calls is not None and self.version >= REPRESENTING:
            is_strong = is_shared = _outstanding(genotypes, found, trains, rates)
            if misplaces and is_strong.any():
                is_shared = is_strong & (yield from _shared(genotypes, frequencies, found, trains, rates))
            ancestries = found.vectors[is_shared]
            represent, together = yield from representative.markers(ancestries, trains, training_calls)
            fits, one_sided, misplaces = fits & represent, not represent.all(), misplaces or together
        if not fits.any():
            raise NoAnswer(
                "no marker is called in all ancestries alike, so no sample could be projected; analyse each "
                "array by itself with --keep, or impute the missing calls"
            )
        if misplaces and count > 1 + self.components:  # or a regression has too few samples
            better = self._fit(_only(fits, genotypes), frequencies[fits], found, trains, is_strong)
        elif one_sided or (factors != 1).any():
            evened = np.asarray(found.loadings * factors, np.float32).compress(fits, axis=1)
            better = _with_projections(_only(fits, genotypes), frequencies[fits], evened)
        else:
            return None
        by_marker, scores, counted_calls = yield from at_markers(fits, better)
        return _with_unknown(by_marker, fits), scores, counted_calls

    def _fit(
        self,
        genotypes: Genotypes,
        frequencies: Vectors,
        found: "_Found",
        trains: NDArray[np.bool_],
        is_strong: NDArray[np.bool_] | None,
    ) -> Steps[tuple[Vectors, Matrix, NDArray[np.int64]]]:
        """Returns each marker's slopes, `_with_projections` that lie as far out as the training samples do.

        A sum grows with the marker's call rate, so it would place a smaller array's samples too far out.
        The frequencies are fitted too, and centre the strong components. Earlier versions name none.
        """
        rates = yield from standardised.call_rates(genotypes)
        vectors = np.zeros((self.components, genotypes.samples), np.float32)
        vectors[:, trains] = own = found.vectors
        model = yield from self._regression().regressed(genotypes, frequencies, trains, vectors)
        if is_strong is not None:
            frequencies = representative.near(frequencies, model.by_marker[:, 0].astype(float) / 2)
        z = Standardised(genotypes, frequencies, fine=_has_few_calls(rates))
        slopes = np.asarray(model.by_marker.T[1:] * z.weights, np.float32)
        placed = np.nan_to_num((yield from _projected(z, slopes, rates))[:, trains])
        lengths = dense.total((placed * own).T)
        if is_strong is not None:
            count = own.shape[1]
            means, centres = (is_strong * dense.total(each.T.astype(float)) / count for each in (own, placed))
            lengths = (lengths - count * means * centres) / (1 - count * means * means)
        if not (lengths > 0).all():
            raise NoAnswer(
                f"component {lengths.argmin() + 1} shows which calls are missing, and not the genotypes; ask "
                "for fewer components, or drop markers with --geno"
            )
        loadings = np.asarray(slopes / lengths[:, None], np.float32)
        if is_strong is not None:
            frequencies, loadings = representative.recentred(frequencies, loadings, means - centres / lengths)
        return (yield from _with_projections(genotypes, frequencies, loadings))

    def _regression(self) -> ancestry.Regression:
        """A column of its steps takes about twice the memory of one of the search's."""
        at_once = max(1, self._search(1).width // 2)
        return ancestry.Regression(components=self.components, columns_at_once=at_once, predicts_missing=True)

    def _find(self, matrix: "_Relationships", trains: NDArray[np.bool_], rates: Matrix) -> Steps["_Found"]:
        pairs = yield from self._search(int(trains.sum())).run(matrix.times)
        if (real := int((pairs.values > max(SMALLEST * pairs.values[0], 1e-12)).sum())) < self.components:
            raise NoAnswer(
                f"the training samples' genotypes vary in only {real} directions, so they have no "
                f"{self.components} components; ask for fewer"
            )
        values, vectors = pairs.values[:, None], _turned_upward(pairs.vectors)
        loadings = np.asarray((yield from matrix.by_marker(vectors)) / values, np.float32)
        scores = yield from _projected(matrix.z, loadings, rates)
        errors = np.asarray((yield from matrix.residuals(vectors, values, scores[:, trains])), np.float32)
        return _Found(pairs, vectors, loadings, scores, np.sqrt(dense.inner(errors, errors).diagonal()))

    def _require_small_residuals(self, found: "_Found") -> None:
        residuals, ranges = found.residuals, found.pairs.values[0] / found.pairs.values
        if not found.pairs.converged:
            raise NoAnswer(
                f"the components have not converged in {found.pairs.passes} passes, and component "
                f"{residuals.argmax() + 1} still has a relative residual of {residuals.max():.1e}; allow "
                "more passes, or ask for fewer components"
            )
        if not (small := residuals <= MOST_RESIDUAL + (self.version == 1) * _FIRST_ROUNDING * ranges).all():
            first = small.argmin()
            raise NoAnswer(
                f"component {first + 1} keeps a relative residual of {residuals[first]:.1e}, which is over "
                f"{MOST_RESIDUAL:g}. Its rounding to float32 counts {ranges[first]:,.0f} times, since the "
                "first eigenvalue is so much larger; ask for fewer components"
            )

    def usual_products(self) -> tuple[int, int]:
        search = self._search(1)
        return 2 * search.lanes * min(80, self.most_passes) + 2, search.width

    def working_bytes(self, samples: int, markers: int) -> int:
        search = self._search(count := self._training_count(samples))
        basis = 4 * count * search.capacity * 4 // 3  # with a restart's copy
        searching = basis + 16 * search.lanes * search.width * (samples + markers)
        return max(searching, 40 * self.answer_columns * (samples + markers))

    def bytes_for_missing_calls(self, samples: int, markers: int) -> int:
        regression, shape = self._regression(), (samples, markers)
        found = self.components * (16 * samples + 4 * markers)
        fitting = found + regression.working_bytes(*shape) + regression.bytes_for_missing_calls(*shape)
        beyond = max(0, fitting - self.working_bytes(*shape)) if self.version >= FITTING_LOADINGS else 0
        return self._bytes_for_pairs(*shape) + beyond

    def _bytes_for_pairs(self, samples: int, markers: int) -> int:
        if self.keeps_matrix:
            return 1000 * self._training_count(samples)  # for the requests to its keepers, and their replies
        return self.counts_pairs(samples) * pair_counts.working_bytes(self._training_count(samples), markers)

    def describe_missing_calls_of(self, samples: int) -> str:
        return (
            "Missing calls were left out of each pair's sum, which was divided by the number of markers "
            + (
                "at which both have a call."
                if self.counts_pairs(samples)
                else "times the two samples' call rates."
            )
        )

    def describe_steps(self, error_bound_log2: int) -> str:
        kept = (
            "The search multiplied the relationship matrix itself, in single precision, and two workers "
            "agreed on each of those products. Frequencies, loadings and projections took further steps. "
        )
        return kept * self.keeps_matrix + super().describe_steps(error_bound_log2)

    def describe_reduction(self) -> str:
        others = " Samples outside the training set were projected onto them." * (self.training is not None)
        if self.version >= SHARING_MARKERS:
            others += " Any marker with too few training calls for a loading was left out of projections."
        if self.version >= REPRESENTING:
            others += " So was any marker that an ancestry's training samples lacked."
        rounding = f" plus {_FIRST_ROUNDING:g} of the first" * (self.version == 1)
        ploidy = HAPLOID_CALLS + " " if self.haploid else ""
        return (
            f"{ploidy}The components are eigenvectors of the relationship matrix of standardised genotypes, "
            f"found by the block Lanczos method to a residual of at most {MOST_RESIDUAL:g} of each eigenvalue"
            f"{rounding}.{others}"
        )

    def _training_count(self, samples: int) -> int:
        return samples if self.training is None else int.from_bytes(self.training).bit_count()

    def _search(self, size: int) -> lanczos.Search:
        kind = lanczos.WideSearch if self.version == 1 else lanczos.Search
        return kind(size, self.components, self.most_passes)


@dataclass(frozen=True)
class _Found:
    pairs: lanczos.Eigenpairs
    vectors: Vectors  # with their final signs
    loadings: Vectors
    scores: Matrix  # everybody's projection
    residuals: Matrix  # relative to the eigenvalues

    @property
    def leaning(self) -> float:
        """About how far the last vector leans towards the next eigenvector.

        Its residual is mostly rounding, which spreads evenly over as many directions as there are samples.
        """
        last, along_next = self.pairs.values[-1], self.residuals[-1] / math.sqrt(self.vectors.shape[1])
        return float(along_next * last / max(self.pairs.gap, lanczos.NOISE * last))

    @property
    def leaning_by_entries(self) -> float:
        """As `leaning`, but from rounding the matrix itself to float32, which no residual shows.

        An entry errs by about 2⁻²⁴ / √2 of its size. Eigenvalues that are all but equal are not held against
        it, since any mixture of their vectors is as good.
        """
        values = self.pairs.values
        entry = math.sqrt(dense.total(values * values) / 2) / self.vectors.shape[1]
        return float(2.0**-24 * entry / max(self.pairs.gap, values[-1] / 1000))


class _Relationships:
    """Of the training samples: Z·Zᵀ over the markers and both call rates, plus a correction."""

    def __init__(
        self, genotypes: Genotypes, z: Standardised, trains: NDArray[np.bool_], rates: Matrix
    ) -> None:
        self._genotypes, self.z = genotypes, z
        self._rows, self._everybody = np.flatnonzero(trains), bool(trains.all())
        self._rates = rates[self._rows]
        self._inverse = self._inverse_in_product = 1 / self._rates
        self._factors = self._inverse / genotypes.markers
        self._diagonal: Matrix | None = None
        self._by_pair: Vectors | None = None

    def correct(self, *, every_pair: bool) -> Steps[None]:
        """Counts the markers of every pair, or else of each sample with itself."""
        if self._genotypes.has_missing and every_pair:
            rates = self._rates
            if self.z.fine:
                # For a sample with few calls, the product and the correction would be huge and cancel. So
                # it is left out of the product, and the correction has its whole entries.
                rates = np.where(rates < FEW_CALLS, np.inf, rates)
                self._inverse_in_product = 1 / rates
                self._factors = self._inverse_in_product / self._genotypes.markers
            self._by_pair = yield from pair_counts.correction(self._rows, self.z.values(), rates)
        elif self._genotypes.has_missing:
            squares = (yield from self.z.squares())[self._rows]
            self._diagonal = squares / self._genotypes.markers * self._inverse * (1 - self._inverse)

    def by_marker(self, vectors: Vectors, weights: Matrix | None = None) -> Steps[Vectors]:
        spread = np.multiply(vectors, self._inverse if weights is None else weights, np.empty_like(vectors))
        if not self._everybody:
            own, spread = spread, np.zeros((len(vectors), self._genotypes.samples), np.float32)
            for whole, row in zip(spread, own, strict=True):
                whole[self._rows] = row
        return (yield from self.z.transposed_times(spread))

    def times(self, vectors: Vectors) -> Steps[Vectors]:
        products = yield from self.z.times((yield from self.by_marker(vectors, self._inverse_in_product)))
        images = np.empty_like(vectors)
        by_pair = None if self._by_pair is None else dense.inner(self._by_pair, vectors).T
        for nth, whole in enumerate(products):  # a row stays in the cache
            row = whole if self._everybody else whole.take(self._rows)
            row *= self._factors
            if self._diagonal is not None:
                row += self._diagonal * vectors[nth]
            images[nth] = row if by_pair is None else row + by_pair[nth]
        return images

    def residuals(self, vectors: Vectors, values: Matrix, projections: Matrix) -> Steps[Matrix]:
        """(K·u − λ·u) / λ. The projections have most of it, unless the product leaves a sample out."""
        if not self._inverse_in_product.all():
            return np.asarray((yield from self.times(vectors)) / values - vectors)
        return projections + self._beside_projection(vectors, values)

    def _beside_projection(self, vectors: Vectors, values: Matrix) -> Matrix:
        if self._by_pair is not None:
            return np.asarray(dense.inner(self._by_pair, vectors).T / values - vectors)
        return np.asarray(((0 if self._diagonal is None else self._diagonal) / values - 1) * vectors)


class _KeptRelationships(_Relationships):
    """The same matrix with every pair's markers counted, as the pool keeps it."""

    @cached_property
    def _scale(self) -> float:
        """No entry exceeds the largest term, so no sum for a unit vector exceeds that times √samples."""
        return 2.0**62 / (max(1, float(np.square(self.z.values()).max())) * math.sqrt(len(self._rows)))

    def times(self, vectors: Vectors) -> Steps[Vectors]:
        return np.asarray((yield from self._images(vectors)), np.float32)

    def residuals(self, vectors: Vectors, values: Matrix, projections: Matrix) -> Steps[Matrix]:
        return np.asarray((yield from self._images(vectors)) / values - vectors)

    def _images(self, vectors: Vectors) -> Steps[Matrix]:
        [sums] = yield MatrixStep(self._rows, self.z.frequencies, vectors, self._scale)
        return np.asarray(sums / self._scale)


def _only(chosen: NDArray[np.bool_], genotypes: Genotypes) -> Genotypes:
    return Genotypes(genotypes.samples, int(chosen.sum()), genotypes.has_missing)


def _with_unknown(by_marker: Vectors, known: NDArray[np.bool_]) -> Vectors:
    """Adds the rows of the markers that have no loading."""
    if known.all():
        return by_marker
    whole = spread(by_marker.T, known)
    whole[0, ~known] = _NO_CALLS
    return whole.T


def _evening_factors(training_calls: NDArray[np.int64]) -> Matrix:
    """What to multiply each summed loading by, so that no choice of markers can misplace a sample.

    A summed loading is in proportion to its marker's training calls. Where those are within
    `MOST_MISPLACEMENT` of their mean, the factor is 1. Every other loading is brought to that mean.
    """
    total, markers = int(training_calls.sum()), len(training_calls)
    is_usual = 100 * np.abs(training_calls * markers - total) <= round(100 * MOST_MISPLACEMENT) * total
    return np.where(is_usual, 1, total / (training_calls * markers))


def _with_projections(
    genotypes: Genotypes, frequencies: Vectors, loadings: Vectors
) -> Steps[tuple[Vectors, Matrix, NDArray[np.int64]]]:
    """Returns the markers' rows of the answer, with each sample's projection and its number of calls."""
    rates = yield from standardised.call_rates(genotypes)
    z = Standardised(genotypes, frequencies, fine=_has_few_calls(rates))
    scores = yield from _projected(z, loadings, rates)
    return _with_first(frequencies, loadings), scores, np.rint(rates * genotypes.markers).astype(np.int64)


def _has_few_calls(rates: Matrix) -> bool:
    return bool(((rates > 0) & (rates < FEW_CALLS)).any())


def _noise(genotypes: Genotypes, found: _Found, trains: NDArray[np.bool_], rates: Matrix) -> Matrix:
    """For each component, the largest eigenvalue that chance gives at the call rates of its carriers."""
    called = (genotypes.markers / dense.total(np.square(each) / rates[trains]) for each in found.vectors)
    return np.array([standardised.largest_by_chance(int(trains.sum()), float(each)) for each in called])


def _outstanding(
    genotypes: Genotypes, found: _Found, trains: NDArray[np.bool_], rates: Matrix, factor: float = ABOVE_NOISE
) -> NDArray[np.bool_]:
    """Whether each component stands out from the noise."""
    return np.asarray(found.pairs.values > factor * _noise(genotypes, found, trains, rates))


def _shared(
    genotypes: Genotypes, frequencies: Vectors, found: _Found, trains: NDArray[np.bool_], rates: Matrix
) -> Steps[NDArray[np.bool_]]:
    """Whether each component would still stand out if every sample had a stranger's 1 on the diagonal.

    If not, it shows single samples, such as pseudo-haploid ones, and nobody else can lie along it.
    """
    squares = yield from Standardised(genotypes, frequencies).squares()
    excess = squares[trains] / (genotypes.markers * rates[trains]) - 1
    own = np.array([dense.total(np.square(vector, dtype=float) * excess) for vector in found.vectors])
    return np.asarray(found.pairs.values - own > ABOVE_NOISE * _noise(genotypes, found, trains, rates))


def _misplaces(genotypes: Genotypes, found: _Found, trains: NDArray[np.bool_], rates: Matrix) -> bool:
    """Whether the summed loadings miss a component."""
    is_strong = _outstanding(genotypes, found, trains, rates)
    limits = np.where(is_strong, MOST_MISPLACEMENT, MOST_MISPLACEMENT_OF_NOISE)
    pairs = zip(found.scores, found.vectors, strict=True)
    misses = np.sqrt([dense.total(np.square(placed[trains] - vector)) for placed, vector in pairs])
    return bool((misses > limits).any())


def _has_unusual_markers(calls: NDArray[np.int64], training_calls: NDArray[np.int64]) -> Steps[bool]:
    """Whether summed loadings would misplace some sample, which `_misplaces` may not notice among many.

    A summed loading is in proportion to the marker's training calls. So a sample lies too far in or out by
    the factor by which the mean of those over its own markers differs from their mean over all.
    """
    [own] = yield from shared_markers.sums_over_calls(training_calls[None])
    usual = calls * (int(training_calls.sum()) / len(training_calls))
    return bool((np.abs(own - usual) > MOST_MISPLACEMENT * usual).any())


def _require_large_overlaps(
    genotypes: Genotypes, found: _Found, trains: NDArray[np.bool_], rates: Matrix, width: int
) -> Steps[None]:
    """Fails the job if a component that looks strong may be the chance of pairs that share few markers."""
    least_shared = 2 * rates[trains].min() - 1  # as a share of the markers, which bounds the noise's rise
    suspects = np.flatnonzero(_outstanding(genotypes, found, trains, rates, FAR_ABOVE_NOISE)).tolist()
    if not suspects or least_shared * FAR_ABOVE_NOISE >= ABOVE_NOISE:
        return
    chance = yield from shared_markers.chance_of_overlaps(trains, width)
    # What two samples would share if calls were missing at random. Failed ones are trimmed as in `chance`.
    own = rates[trains]
    others = dense.total(1 / np.maximum(own, np.sort(own)[len(own) // 8])) / genotypes.markers
    for number in suspects:
        value, squares = found.pairs.values[number], np.square(found.vectors[number], dtype=float)
        shared = len(squares) / float(dense.total(squares * chance))  # as a harmonic mean
        at_random = len(squares) / float(dense.total(squares / own) * others)
        edge = standardised.largest_by_chance(len(squares), shared)  # which is too high for random gaps
        if FAR_ABOVE_NOISE * shared < at_random and value <= ABOVE_NOISE * edge:
            fewer = f"ask for --pcs {number}, " * bool(number)
            raise NoAnswer(
                f"many training samples share so few called markers that component {number + 1} may be "
                f"chance, although its eigenvalue is {value:.3g}; {fewer}analyse each array by itself with "
                "--keep, leave out failed samples with --mind, or impute the missing calls"
            )


def _require_little_distortion(
    genotypes: Genotypes, found: _Found, trains: NDArray[np.bool_], rates: Matrix
) -> Steps[None]:
    """Of the components that stand out from the noise. The others have no direction to distort."""
    for number in np.flatnonzero(_outstanding(genotypes, found, trains, rates)).tolist():
        distortion = yield from pair_counts.distortion(genotypes, found.vectors[number], trains, rates)
        if distortion > MOST_DISTORTION:
            raise NoAnswer(
                "samples lack the same markers, as when calls are missing by batch, so --approx would "
                f"distort component {number + 1} by about {distortion:.1e} of its length, which is over "
                f"{MOST_DISTORTION:g}; leave out --approx, or drop those markers with --geno"
            )


def _projected(z: Standardised, loadings: Vectors, rates: Matrix) -> Steps[Matrix]:
    scores = yield from z.times(loadings)
    scores /= np.where(rates > 0, rates, 1) * loadings.shape[1]
    scores[:, rates == 0] = _NO_CALLS
    return scores


def _turned_upward(vectors: Vectors) -> Vectors:
    """An eigenvector's sign is arbitrary, so its largest entry is made positive."""
    largest = np.take_along_axis(vectors, np.abs(vectors).argmax(axis=1)[:, None], axis=1)
    return np.where(largest < 0, -vectors, vectors)


def _with_first(first: NDArray[np.generic], others: NDArray[np.floating]) -> Vectors:
    return np.concatenate([first[None], others], dtype=np.float32).T
