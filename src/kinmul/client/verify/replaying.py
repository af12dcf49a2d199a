"""Runs the service's own steps on plain numpy's products of the researcher's files.

This shows any fault of the service, but no mistake in the steps' own rules.
"""

from typing import TypeVar

import numpy as np

from kinmul.analyses.steps.interface import Genotypes, Steps
from kinmul.arithmetic.thin.step import CODINGS, Step, Sums
from kinmul.client.transport.transfer import in_parallel
from kinmul.client.verify.recheck_pca import Floats, codes_of
from kinmul.data.cohorts.source import Source

T = TypeVar("T")


def genotypes_of(source: Source) -> Genotypes:
    return Genotypes(source.samples, source.markers, has_missing=True)


def outcome(steps: Steps[T], source: Source) -> T:
    step = next(steps)
    while True:
        assert isinstance(step, Step)
        try:
            step = steps.send(_product(step, source))
        except StopIteration as end:
            found: T = end.value
            return found


def _product(step: Step, source: Source) -> Sums:
    """Every sum is exact in float64."""
    thin = step.thin.astype(float)

    def part(span: tuple[int, int]) -> Floats:
        codes = codes_of(source.packed(*span), source.markers)
        planes = (np.array(CODINGS[plane], float)[codes] for plane in step.planes)
        if step.over == "samples":
            return np.stack([thin[0, :, slice(*span)] @ plane for plane in planes])
        return np.array([sum(own @ plane.T for own, plane in zip(thin, planes, strict=True))])

    parts = in_parallel(part, list(source.spans()))
    return np.asarray(sum(parts) if step.over == "samples" else np.dstack(list(parts)), np.int64)
