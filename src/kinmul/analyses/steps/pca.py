"""Principal components, and the projection of other samples onto them.

The components are the eigenvectors of plink2's relationship matrix of the training samples: Z·Zᵀ, divided by
the number of markers at which both samples have a call. For two samples that number is taken to be the
markers times both call rates, which keeps the matrix a product. For a sample with itself it is exact.

A sample's projection is the mean, over its calls, of its standardised genotype times the marker's loading.
"""

from typing import Self

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.steps import lanczos, standardised
from kinmul.analyses.steps.interface import Analysis, Answer, Genotypes, NoAnswer, Steps
from kinmul.analyses.steps.standardised import Standardised
from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.arithmetic.thin.step import Over, Plane
from kinmul.errors import Refused

COMPONENTS, MOST_COMPONENTS = 10, 200
PASSES = 500  # at most. A million people without structure would take about 200
# ‖K·u − λ·u‖, as a pass of its own measures it, may be so much of λ, and of the first eigenvalue for
# rounding.
MOST_RESIDUAL, ROUNDING = 1e-4, 1e-6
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

    Its answer has a row for each sample: the call rate, and the projection onto each component.
    """

    components: int = COMPONENTS

    takes_numbers = True
    quantity = "Projections onto principal components"

    @property
    def answer_columns(self) -> int:
        return 1 + self.components

    def planes(self, over: Over, *, has_missing: bool) -> tuple[Plane, ...]:
        return standardised.planes_of(has_missing) if over == "markers" else ()

    def steps(self, genotypes: Genotypes, numbers: Vectors | None) -> Steps[Answer]:
        assert numbers is not None
        if not (np.abs(numbers) < 1e15).all() or np.abs(numbers[0]).max() > 0.5:
            raise NoAnswer("its second cohort does not hold frequencies and loadings; use `kinmul project`")
        rates = yield from standardised.call_rates(genotypes)
        scores = yield from _projected(Standardised(genotypes, numbers[0]), numbers[1:], rates)
        by_sample = _with_first(rates, scores)
        return Answer(by_sample[:0], by_sample, by_sample[:0])

    def usual_products(self) -> tuple[int, int]:
        return 1, self.components

    def working_bytes(self, samples: int, markers: int) -> int:
        return 24 * self.answer_columns * (samples + markers)

    def describe_missing_calls(self) -> str:
        return "Each sample's projection is a mean over the markers at which it has a call."

    def describe_reduction(self) -> str:
        return "Genotypes were standardised by the allele frequencies that came with the loadings."


class Pca(Analysis, frozen=True, tag="pca"):
    """Its answer has one more column than components, and that comes first.

    The summary is the number of training samples with the eigenvalues, and the passes with the residuals.
    A sample has 1 if it trained and else 0, with its components. A marker has its folded frequency and its
    loadings.
    """

    components: int = COMPONENTS
    training: bytes | None = None  # a bit for each sample, from the lowest of each byte. None is everybody
    most_passes: int = PASSES

    needs_autosomes = True
    summary_rows = 2
    answers_by_marker = True
    quantity = "Principal components"

    @classmethod
    def of(cls, components: int, training: NDArray[np.bool_], most_passes: int) -> Self:
        bits = None if training.all() else np.packbits(training, bitorder="little").tobytes()
        return cls(components=components, training=bits, most_passes=most_passes)

    @property
    def answer_columns(self) -> int:
        return 1 + self.components

    def trains(self, samples: int) -> NDArray[np.bool_]:
        if self.training is None:
            return np.ones(samples, bool)
        return np.unpackbits(np.frombuffer(self.training, np.uint8), count=samples, bitorder="little") > 0

    def planes(self, over: Over, *, has_missing: bool) -> tuple[Plane, ...]:
        once: tuple[Plane, ...] = ("heterozygous",) if has_missing and over == "markers" else ()
        return standardised.planes_of(has_missing) + once

    def steps(self, genotypes: Genotypes, numbers: Vectors | None) -> Steps[Answer]:
        rates = yield from standardised.call_rates(genotypes)
        trains = self.trains(genotypes.samples) & (rates > 0)
        if (count := int(trains.sum())) <= self.components:
            raise NoAnswer(f"only {count:,} training samples have calls; ask for fewer components than that")
        frequencies = yield from standardised.frequencies(genotypes, trains)
        z = Standardised(genotypes, frequencies)
        squares = (yield from z.squares()) if genotypes.has_missing else np.zeros(genotypes.samples)
        matrix = _Relationships(genotypes, z, trains, rates, squares)
        found = yield from lanczos.largest(matrix.times, count, self.components, self.most_passes)
        if (real := int((found.values > max(SMALLEST * found.values[0], 1e-12)).sum())) < self.components:
            raise NoAnswer(
                f"the training samples' genotypes vary in only {real} directions, so they have no "
                f"{self.components} components; ask for fewer"
            )
        values, vectors = found.values[:, None], _turned_upward(found.vectors)
        loadings = np.asarray((yield from matrix.by_marker(vectors)) / values, np.float32)
        scores = yield from _projected(z, loadings, rates)
        errors = np.asarray(scores[:, trains] + (matrix.diagonal / values - 1) * vectors, np.float32)
        residuals = np.sqrt(dense.inner(errors, errors).diagonal())
        if not (found.converged and (residuals <= MOST_RESIDUAL + ROUNDING * values[0] / values[:, 0]).all()):
            remedy = "allow more passes, or " * (not found.converged) + "ask for fewer components"
            raise NoAnswer(
                f"the components have not converged in {found.passes} passes, and component "
                f"{residuals.argmax() + 1} still has a relative residual of {residuals.max():.1e}; {remedy}"
            )
        scores[:, trains] = vectors
        summary = np.array([[count, *found.values], [found.passes, *residuals]], np.float32)
        return Answer(summary, _with_first(trains, scores), _with_first(frequencies, loadings))

    def usual_products(self) -> tuple[int, int]:
        return 2 * min(50, self.most_passes) + 2, lanczos.width_for(self.components)

    def working_bytes(self, samples: int, markers: int) -> int:
        basis = 4 * samples * lanczos.capacity_for(self.components, samples) * 4 // 3  # with a restart's copy
        return basis + 40 * lanczos.width_for(self.components) * (samples + markers)

    def describe_missing_calls(self) -> str:
        return (
            "Missing calls were left out of each pair's sum, which was divided by the number of "
            "markers times the two samples' call rates."
        )

    def describe_reduction(self) -> str:
        others = " Samples outside the training set were projected onto them." * (self.training is not None)
        return (
            "The components are eigenvectors of the relationship matrix of standardised genotypes, found by "
            f"the block Lanczos method to a residual of at most {MOST_RESIDUAL:g} of each eigenvalue plus "
            f"{ROUNDING:g} of the first.{others}"
        )


class _Relationships:
    """Of the training samples: Z·Zᵀ over the markers and both call rates, with its diagonal set right."""

    def __init__(
        self, genotypes: Genotypes, z: Standardised, trains: NDArray[np.bool_], rates: Matrix, squares: Matrix
    ) -> None:
        self._genotypes, self._z = genotypes, z
        self._rows = slice(None) if trains.all() else np.flatnonzero(trains)
        self._inverse = 1 / rates[self._rows]
        self.diagonal = squares[self._rows] / genotypes.markers * self._inverse * (1 - self._inverse)

    def by_marker(self, vectors: Vectors) -> Steps[Vectors]:
        spread = np.zeros((len(vectors), self._genotypes.samples), np.float32)
        spread[:, self._rows] = vectors * self._inverse if self._genotypes.has_missing else vectors
        return (yield from self._z.transposed_times(spread))

    def times(self, vectors: Vectors) -> Steps[Vectors]:
        products = (yield from self._z.times((yield from self.by_marker(vectors))))[:, self._rows]
        products *= self._inverse / self._genotypes.markers
        if self._genotypes.has_missing:
            products += self.diagonal * vectors
        return products.astype(np.float32)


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
