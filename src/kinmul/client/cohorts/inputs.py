"""Opens the one or two inputs of a product."""

import os
from contextlib import nullcontext
from dataclasses import replace

from kinmul.client.cohorts.cohort import Cohort
from kinmul.data.cohorts import absent, files
from kinmul.data.cohorts.alignment import match
from kinmul.data.cohorts.frequencies import filter_by_calls
from kinmul.data.cohorts.name_lists import read_lists, refuse_borrowed_lines
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.cohorts.sources import Genotypes, read_source
from kinmul.data.formats.marker_lists import equal_lists_read_once

Input = Genotypes | Cohort


def read_inputs(a: Input, b: Input | None, reading: Reading) -> list[Source]:
    """Filters and matches files and stored cohorts alike. Those that do not match are refused unsent."""
    sides = [a] if b is None or _same(a, b) else [a, b]
    each = replace(read_lists(reading).by_calls(), align=reading.align and len(sides) == 2)

    # In turn, since each takes all the cores and much memory. A stored cohort often has a file's markers.
    with (
        nullcontext() if sum(not isinstance(side, Cohort) for side in sides) < 2 else equal_lists_read_once()
    ):
        read = [side if isinstance(side, Cohort) else read_source(side, each) for side in sides]
    likely = next((side.labels.markers for side in read if isinstance(side, Source)), None)

    def open_stored(cohort: Cohort) -> Source:
        absent.refuse_stored_gaps(stored := cohort._open(reading.missing, likely), cohort.info.missing, each)
        return read_source(stored, each)

    opened = [open_stored(side) if isinstance(side, Cohort) else side for side in read]
    if len(opened) == 2:
        for one, other in (opened, opened[::-1]):
            refuse_borrowed_lines(each.keep, one.labels, other.labels, other.name)
        (left, right), found = opened, None
        if each.align:
            left, right, found = absent.settle_sites(left, right, each)
        opened = list(
            match(left, right, align=each.align, allow_marker_loss=reading.allow_marker_loss, found=found)
        )
    return filter_by_calls(opened, reading)


def _same(a: Input, b: Input) -> bool:
    if isinstance(a, str | os.PathLike) and isinstance(b, str | os.PathLike):
        # `abspath` drops "link/.." as text, which may lead elsewhere. Only the folders are resolved, since a
        # linked .bed may have a .fam of its own.
        one, other = ([path.parent.resolve() for path in files.matching(os.fspath(side))] for side in (a, b))
        return os.path.abspath(a) == os.path.abspath(b) and one == other
    if isinstance(a, Cohort) and isinstance(b, Cohort):
        return a.id == b.id
    return a is b
