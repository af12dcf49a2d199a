"""Decides which principal components of the training samples are ancestry, for PC-Relate.

The search looks at the *correlations* of the samples: each sample's standardised genotypes are scaled by
their own length. The diagonal is then exactly 1, whatever a sample's inbreeding, diversity or call rate, so
no single sample can be a component. Two other things can still pass for ancestry.

**Chance.** Let y be the sum of the variances of a sample's chance correlations with the other training
samples. If all have the same y, the largest eigenvalue of strangers is Marchenko and Pastur's (1 + √y)². That
is the noise's *edge*. A sample on a small array has a larger y, so the search must see past the edge of the
largest y. But each component is judged by the y of the samples that carry it.

**Two relatives** that both train. If their correlation is r, they raise an eigenvalue by at most r. They
also add r/2 to each one's Σ(λ − 1)u² over the components (λ, u), however those mix them with other samples.
So twice the largest such sum is the most that a pair can have added. That is exact without noise.

journal/what-pc-relate-takes-for-ancestry.md compares this with other rules.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.steps import standardised, unfitted
from kinmul.analyses.steps.interface import Steps
from kinmul.analyses.steps.standardised import ABOVE_NOISE, Standardised
from kinmul.arithmetic.thin import dense
from kinmul.arithmetic.thin.dense import Matrix, Vectors
from kinmul.arithmetic.thin.step import Step, scale_for


@dataclass(frozen=True)
class Rule:
    scales: Vectors  # by which each sample's standardised genotypes are multiplied
    chance: Matrix  # each sample's y, which is 0 unless it trains

    @property
    def edge(self) -> float:
        return float(_edge(self.chance.max()))

    def judge(
        self, values: Matrix, mixtures: Matrix, block: Vectors
    ) -> tuple[Matrix, Matrix, NDArray[np.bool_]]:
        """Returns the eigenvalues, their mixtures of the block's rows, and whether each is ancestry.

        A component counts only if all stronger ones do, since a pair that is left out may be mixed into it.
        """
        squares = np.square(dense.combine(mixtures, block))
        edges = _edge(dense.inner(squares, self.chance[None].astype(np.float32))[:, 0])
        above_chance = values > ABOVE_NOISE * edges
        parts = squares * ((values - 1) * above_chance)[:, None]
        from_here_down = np.cumsum(parts[::-1], axis=0)[::-1]
        of_a_pair = np.minimum(2 * from_here_down.max(axis=1), 1)
        return values, mixtures, np.logical_and.accumulate(above_chance & (values > edges + of_a_pair))


def rule(z: Standardised, trains: NDArray[np.bool_], rates: Matrix) -> Steps[Rule]:
    """Measures the samples. `rates` are their call rates at the markers that `z` uses."""
    used = z.frequencies != 0
    squares = yield from z.squares()
    scales = np.sqrt(used.sum() / np.maximum(squares, 1)).astype(np.float32)
    return Rule(scales, (yield from _chance(used, trains, rates)))


def _chance(used: NDArray[np.bool_], trains: NDArray[np.bool_], rates: Matrix) -> Steps[Matrix]:
    """Returns each sample's y.

    Two strangers with m₁ and m₂ calls, of which they share m, have a correlation with the variance m / m₁m₂.
    So y is the mean, over a sample's called markers, of Σ 1/m₂ over the others that are called there.
    """
    if (rates[trains] == 1).all():
        return np.asarray(trains * (trains.sum() - 1) / used.sum())
    inverses = np.divide(1, rates * used.sum(), np.zeros(len(rates)), where=trains & (rates > 0))
    scale = scale_for(inverses.max())
    weights = np.rint(inverses * scale).astype(np.int32)
    _, [uncalled] = yield Step("samples", standardised.planes_of(has_missing=True), weights[None, None])
    by_marker = (weights.sum(dtype=np.int64) - uncalled) * used
    shrink = scale_for(by_marker.max())
    sums = yield from unfitted.over_calls(np.rint(by_marker * shrink))
    return np.asarray(np.maximum(sums / shrink * inverses - weights, 0) / scale)


def _edge(chance: Matrix) -> Matrix:
    return np.asarray(np.square(1 + np.sqrt(chance)))
