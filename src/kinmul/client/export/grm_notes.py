"""Reads which matrix a saved .grm.json describes, whichever version wrote it."""

from collections.abc import Mapping
from typing import Any

BY_ALL_MARKERS = (
    "A version before 0.3.1 made this matrix, and divided every pair by the mean variance of all markers. "
    "If the samples were typed on different chips, their entries can be a third too large. Compute it again."
)


def is_by_all_markers(provenance: Mapping[str, Any]) -> bool:
    """Whether this is VanRaden's matrix of missing calls by the earlier formula."""
    plan = provenance.get("plan", {})
    reducer, has_missing = plan.get("reducer", {}), any(plan.get(side, {}).get("missing") for side in "ab")
    is_pairwise = has_missing and not reducer.keys() & {"at_mean", "own_variances"}
    return is_pairwise and reducer.get("kind") == "grm" and reducer.get("method", "vanraden") == "vanraden"


def method_in(notes: dict[str, Any]) -> str:
    """The method of the matrix that has this .grm.json, by today's names.

    The first version had only VanRaden's, and named none. Later ones called plink2's matrix "gcta", and
    their `rounding` has no `markers`.
    """
    method, rounding = notes.get("method", "vanraden"), notes.get("provenance", {}).get("rounding")
    return "plink2" if method == "gcta" and rounding and "markers" not in rounding else str(method)


def options_in(notes: dict[str, Any]) -> list[object]:
    """What else tells this matrix from others of the same cohort and method."""
    reducer = notes["provenance"].get("plan", {}).get("reducer", {})
    lists = reducer.get("lists", {})
    hashes = [lists.get(kind, {}).get("digest") for kind in ("frequencies", "weights", "groups")]
    return [reducer.get("at_mean"), *hashes, lists.get("leave_out"), notes.get("name")]
