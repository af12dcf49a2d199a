"""Opens the one or two inputs of a product."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

from kinmul.client.cohort import Cohort
from kinmul.errors import Refused
from kinmul.genotypes.alignment import match
from kinmul.genotypes.sources import Source, open_source

_CHANGES = ("align", "keep", "extract", "autosomes")


def open_inputs(a: Any, b: Any = None, *, align: bool = False, **reading: Any) -> list[Cohort | Source]:
    """Stored cohorts stay as they are. Two sources that do not match are refused before either is sent."""
    sides = [a] if b is None or b is a else [a, b]
    asked = [name for name in _CHANGES if {"align": align, **reading}.get(name)]
    if asked and any(isinstance(side, Cohort) for side in sides):
        raise Refused("bad-input", f"--{asked[0]} works on files, and a stored cohort cannot be changed")

    def open_side(side: Any) -> Cohort | Source:
        return side if isinstance(side, Cohort) else open_source(side, **reading)

    # Opening reads most formats to their end, so the two are opened side by side.
    with ThreadPoolExecutor(1) as helper:
        second = helper.map(open_side, sides[1:])
        opened = [open_side(a), *second]
    sources = [side for side in opened if isinstance(side, Source)]
    return list(match(*sources, align=align)) if len(sources) == 2 else opened
