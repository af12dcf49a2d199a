"""Tests a user's choice of samples and markers, and turns it into requests for workers."""

import numpy as np

from kinmul.data.chunks import chunk_rows
from kinmul.data.packing import UNCALLED, ZEROS
from kinmul.errors import Refused
from kinmul.planning.plan import CohortFacts
from kinmul.protocol import numbers
from kinmul.protocol.numbers import Numbers
from kinmul.protocol.tasks import Derive

MOST_ROWS = 1 << 24  # in one request


def rows_of(listed: str | bytes, *cohorts: CohortFacts) -> Numbers:
    samples = sum(each.samples for each in cohorts)
    rows = _refuse_beyond(_read(listed, min(samples, MOST_ROWS)), samples, "samples")
    if not len(rows) or (np.diff(rows) <= 0).any():
        raise Refused("bad-input", "list at least one sample, each once and in ascending order")
    return rows


def markers_of(
    columns: str | bytes, swapped: str | bytes, parent: CohortFacts, count: int
) -> tuple[bytes, bytes]:
    """The two lists as workers take them, if they make `count` markers."""
    chosen = _read(columns, min(max(parent.markers, count), numbers.MOST_MARKERS))
    _refuse_beyond(chosen[(chosen != ZEROS) & (chosen != UNCALLED)], parent.markers, "markers")
    if len(chosen) != count:
        raise Refused("bad-input", f"the upload has {count:,} markers, not {len(chosen):,}")
    return numbers.compress(chosen), numbers.compress(_refuse_beyond(_read(swapped, count), count, "markers"))


def requests_for(
    cohort_id: str,
    first_chunk: int,
    parent: CohortFacts,
    rows: Numbers,
    markers: tuple[bytes, bytes],
    count: int,
    second: CohortFacts | None = None,
) -> list[Derive]:
    """One for each chunk that these rows make at `count` markers."""
    step = chunk_rows(count)
    return [
        Derive(
            cohort_id,
            first_chunk + at // step,
            parent,
            numbers.compress(rows[at : at + step]),
            *markers,
            second=second,
        )
        for at in range(0, len(rows), step)
    ]


def _read(listed: str | bytes, most: int) -> Numbers:
    return numbers.from_text(listed, most) if isinstance(listed, str) else numbers.expand(listed, most)


def _refuse_beyond(chosen: Numbers, count: int, what: str) -> Numbers:
    if ((chosen < 0) | (chosen >= count)).any():
        raise Refused("bad-input", f"the {what} are numbered from 0 to {count - 1:,}")
    return chosen
