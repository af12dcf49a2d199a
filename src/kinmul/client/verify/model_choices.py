"""Rechecks the training set, the components and the groups that the service has chosen for PC-Relate.

Which components stand out has no formula but the search itself. So `replaying.py` runs that search again.
"""

from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from kinmul.analyses.steps import unfitted
from kinmul.analyses.steps.ancestry import VERSION, Ancestry
from kinmul.analyses.steps.interface import NoAnswer
from kinmul.client.export import pcs
from kinmul.client.verify import ancestry, pca_verification, replaying, unrelated_sets
from kinmul.client.verify.recheck_pca import Floats
from kinmul.data.cohorts.source import Source
from kinmul.errors import Corrupt

_TOLERANCE = 1e-4  # of a component, whose mean square is 1
# Every search that a stored result may come from, newest first. The provenance does not say which it was.
_SEARCHES = (
    *(Ancestry(version=version, groups=0) for version in range(VERSION, 2, -1)),
    Ancestry(version=3),
    Ancestry(version=2),
    Ancestry(),
)


def compare(path: Path, source: Source, provenance: dict[str, Any], *, sampled: bool) -> tuple[str, ...]:
    """Raises `Corrupt` if the .pcs file is wrong. Returns a sentence on whatever was taken on trust."""
    if sampled:
        return (f"The components and the training set were taken on trust from {path.name}.",)
    designs = ancestry.read(path, source)[:, : 1 + pcs.terms_of(provenance)[0]]
    trains = designs[:, 0] > 0
    designs[:, 0] = 1
    steps = {each["step"]: each["value"] for each in provenance["model"]["steps"]}
    fault, trusted, caveats = "", [], []
    if "ancestry" in steps:
        search = _search_that_gives(source, designs, trains)
        if search is None:
            fault = "its components are not those that stand out"
        elif search.version != VERSION:
            caveats.append(
                f"The components in {path.name} are those that an earlier version of kinmul chose. This "
                "version chooses others, with fewer errors, so run the command again."
            )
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
    if trusted:
        caveats.append(f"The {' and '.join(trusted)} in {path.name} were taken on trust.")
    return tuple(caveats)


def left_out(path: Path, source: Source, fitted: Floats, members: Floats) -> Floats:
    """The terms by which markers do not count for each group, whose members must be those of the file."""
    genotypes, most = replaying.genotypes_of(source), unfitted.MOST_GROUPS
    with suppress(NoAnswer):
        steps = unfitted.find(genotypes, fitted.astype(np.float32), width=most, most=most)
        own, terms = replaying.outcome(steps, source).as_terms()
        if np.array_equal(own, members):
            return terms.astype(float)
    raise Corrupt(
        f"{path} does not follow from {source.name}: it is wrong about the samples that have markers which "
        "their ancestry's training samples lack; compute it again"
    )


def _search_that_gives(source: Source, designs: Floats, trains: NDArray[np.bool_]) -> Ancestry | None:
    """Returns the newest search that finds these components, or None if none does."""
    training = np.packbits(trains, bitorder="little").tobytes()
    for search in _SEARCHES:
        steps = replace(search, training=training).steps(replaying.genotypes_of(source), None)
        with suppress(NoAnswer):
            found = replaying.outcome(steps, source).by_sample[:, 1:]
            found, saved = found[:, found.any(axis=0)], designs[:, 1:]
            if found.shape == saved.shape and np.allclose(found, saved, 0, _TOLERANCE):
                return search
    return None
