"""Reads which matrix a saved .grm.json describes, whichever version wrote it."""

from typing import Any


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
