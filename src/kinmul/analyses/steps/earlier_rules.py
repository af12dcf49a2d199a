"""The rules by which plans of versions 1 to 4 choose PC-Relate's components, in place of `standing_out.py`.

No new job uses them. They compute a lost tile of a stored result again, and let `verify` recheck such a
result, so their bits must never change.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.steps import standardised
from kinmul.analyses.steps.interface import Genotypes, Steps
from kinmul.analyses.steps.standardised import ABOVE_NOISE, Standardised
from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.arithmetic.thin.step import Plane, Step, scale_for

_MOST_OF_ONE = 0.5  # of a component's squares, from which it is taken for one sample's own
_LEAST_CALL_RATE = 0.1  # that a sample's scale makes up for


@dataclass(frozen=True)
class Rule:
    """As `standing_out.Rule`."""

    version: int
    scales: Vectors
    edge: float

    def judge(
        self, values: Matrix, mixtures: Matrix, block: Vectors
    ) -> tuple[Matrix, Matrix, NDArray[np.bool_]]:
        limit = ABOVE_NOISE * self.edge
        if self.version == 1:
            largest = np.square(dense.combine(mixtures, block)).max(axis=1)
            return values, mixtures, (values > limit) & (largest < _MOST_OF_ONE)
        values, mixtures = _without_private_ancestry(values, mixtures, block, limit)
        return values, mixtures, values > limit


def rule(
    version: int, genotypes: Genotypes, z: Standardised, trains: NDArray[np.bool_], rates: Matrix
) -> Steps[Rule]:
    count, markers = int(trains.sum()), float(np.count_nonzero(z.frequencies))
    variances = np.ones(genotypes.samples)
    if version >= 2:
        variances = yield from _chance_variances(genotypes, z, rates)
        markers *= float(dense.total(rates[trains])) / count
    if version >= 4:
        variances = np.maximum(variances, (yield from _diversities(genotypes, z)))
    scales = np.asarray(1 / np.sqrt(variances), np.float32)
    return Rule(version, scales, standardised.largest_by_chance(count, markers))


def describe(version: int) -> str:
    """Says which components were left out, for a methods section."""
    return "Those that were half one sample" if version == 1 else "Those of one sample alone"


def _without_private_ancestry(
    values: Matrix, mixtures: Matrix, block: Vectors, limit: float
) -> tuple[Matrix, Matrix]:
    """The eigenpairs again, once each outlier has lost what it does not share with its nearest neighbour.

    Looking at each component would not do: several lone outliers make components that mix them.
    """
    vectors = dense.combine(mixtures, block) * (values > limit)[:, None]
    leverages, matrix = dense.total(np.square(vectors, dtype=float)), np.diag(values)
    if not len(outliers := np.flatnonzero(leverages >= _MOST_OF_ONE)):
        return values, mixtures
    for sample in outliers:
        own = vectors[:, sample].astype(float)
        [shared] = dense.combine((own * (values - 1))[None], vectors)  # its entries, beyond chance
        private = max(0, shared[sample] - np.delete(shared, sample).max())
        matrix -= private * np.outer(own / leverages[sample], own / leverages[sample])
    values, turns = dense.eigen(matrix)
    return values, dense.total(turns.T[:, :, None] * mixtures[:, None])


def _chance_variances(genotypes: Genotypes, z: Standardised, rates: Matrix) -> Steps[Matrix]:
    """The variance that chance gives each sample's entries of Z: its call rate times 1 + F.

    F is the sample's inbreeding, by the heterozygous calls that it lacks. The diagonal of Z·Zᵀ would not
    do, since a rare ancestry raises that too.
    """
    planes: tuple[Plane, ...] = (*standardised.planes_of(genotypes.has_missing), "heterozygous")
    thin, minor = np.zeros((len(planes), 1, genotypes.markers), np.int32), np.abs(z.frequencies, dtype=float)
    thin[-1] = minor > 0
    [[heterozygous]] = yield Step("markers", planes, thin)
    expected = np.maximum(rates * dense.total(2 * minor * (1 - minor)), 1)
    return np.asarray(np.maximum(rates, _LEAST_CALL_RATE) * np.maximum(2 - heterozygous / expected, 1))


def _diversities(genotypes: Genotypes, z: Standardised) -> Steps[Matrix]:
    """The same for an outbred sample of any ancestry, whose heterozygous calls are as many as its variance.

    It is well over 1 for a minority with many alleles that are rare in the cohort, as Africans have.
    """
    planes: tuple[Plane, ...] = (*standardised.planes_of(genotypes.has_missing), "heterozygous")
    thin, squares = np.zeros((len(planes), 1, genotypes.markers), np.int32), np.square(z.weights)
    thin[-1] = np.rint(squares * (scale := scale_for(squares.max())))
    [[sums]] = yield Step("markers", planes, thin)
    return np.asarray(sums / scale / np.count_nonzero(squares))
