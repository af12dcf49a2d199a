"""Rechecks the training set and the components that the service has chosen for PC-Relate.

Which components stand out has no formula but the search itself. So that search runs again here, on plain
numpy's products. This shows any fault of the service, but no mistake in the search's own rules.
"""

from pathlib import Path
from typing import Any

import numpy as np
from msgspec import UNSET
from numpy.typing import NDArray

from kinmul.analyses.steps.ancestry import VERSION, Ancestry
from kinmul.analyses.steps.interface import Answer, Genotypes
from kinmul.arithmetic.thin.step import CODINGS, Step, Sums
from kinmul.client.transport.transfer import in_parallel
from kinmul.client.verify import ancestry, pca_verification, unrelated_sets
from kinmul.client.verify.recheck_pca import Floats, codes_of
from kinmul.data.cohorts.source import Source
from kinmul.errors import Corrupt

_TOLERANCE = 1e-4  # of a component, whose mean square is 1


def compare(path: Path, source: Source, provenance: dict[str, Any], *, sampled: bool) -> tuple[str, ...]:
    """Raises `Corrupt` if the .pcs file is wrong. Returns a sentence on whatever was taken on trust."""
    if sampled:
        return (f"The components and the training set were taken on trust from {path.name}.",)
    designs = ancestry.read(path, source)
    trains = designs[:, 0] > 0
    designs[:, 0] = 1
    steps = {each["step"]: each["value"] for each in provenance["model"]["steps"]}
    fault, trusted = "", []
    if "ancestry" in steps:
        fault = "" if _stand_out(source, designs, trains) else "its components are not those that stand out"
    elif "pca" in steps:
        right = pca_verification.spans_components(source, designs, trains)
        fault = "" if right else "it does not have the first principal components"
    elif designs.shape[1] > 1:
        trusted.append("components")
    among_all = "unrelated" in steps and not steps.keys() & {"train", "grm"}
    if "unrelated" in steps and not fault:
        found = unrelated_sets.fault_of_training(source, trains, steps["unrelated"], among_all=among_all)
        fault = found and f"as to its training set, {found}"
    if fault:
        raise Corrupt(f"{path} does not follow from {source.name}: {fault}; compute it again")
    trusted += ["training samples"] * (not among_all)
    return (f"The {' and '.join(trusted)} in {path.name} were taken on trust.",) if trusted else ()


def _stand_out(source: Source, designs: Floats, trains: NDArray[np.bool_]) -> bool:
    """The provenance does not say which version has searched."""
    training = np.packbits(trains, bitorder="little").tobytes()
    for version in VERSION, UNSET:
        found = _answer(Ancestry(training=training, version=version), source).by_sample[:, 1:]
        found, saved = found[:, found.any(axis=0)], designs[:, 1:]
        if found.shape == saved.shape and np.allclose(found, saved, 0, _TOLERANCE):
            return True
    return False


def _answer(analysis: Ancestry, source: Source) -> Answer:
    steps = analysis.steps(Genotypes(source.samples, source.markers, has_missing=True), None)
    step = next(steps)
    while True:
        assert isinstance(step, Step)
        try:
            step = steps.send(_product(step, source))
        except StopIteration as end:
            answer: Answer = end.value
            return answer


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
