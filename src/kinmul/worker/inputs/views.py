"""Which rows and markers of its parent make each chunk of a view."""

from functools import cached_property

import numpy as np

from kinmul.data.chunks import Bytes, chunk_rows
from kinmul.data.taking import MarkerTaker
from kinmul.planning.plan import CohortFacts
from kinmul.protocol import choices, numbers
from kinmul.protocol.numbers import Numbers


def by_chunk(rows: Numbers, markers: int) -> dict[int, Numbers]:
    """For each chunk that has some of these samples, their places in it. Both are in ascending order."""
    homes, places = np.divmod(rows, chunk_rows(markers))
    indices, firsts = np.unique(homes, return_index=True)
    return dict(zip(indices.tolist(), np.split(places, firsts[1:]), strict=True))


class Recipe:
    """Nothing is expanded until a chunk has to be made, which a warm job never needs."""

    def __init__(self, view: CohortFacts, parent: CohortFacts, choice: Bytes) -> None:
        self._view, self._parent, self._choice = view, parent, choices.decode(choice)

    def parts_of(self, chunk: int) -> dict[int, Numbers]:
        """The parent's chunks that go into this one, as `by_chunk` gives them."""
        step = chunk_rows(self._view.markers)
        return by_chunk(self._rows[chunk * step : (chunk + 1) * step], self._parent.markers)

    @cached_property
    def take(self) -> MarkerTaker:
        columns, swapped = (
            numbers.expand(each, self._view.markers) for each in (self._choice.columns, self._choice.swapped)
        )
        return MarkerTaker(self._parent.markers, columns, swapped)

    @cached_property
    def _rows(self) -> Numbers:
        return numbers.expand(self._choice.rows, self._view.samples)
