"""Where a share's genotypes come from.

A share over samples has a few markers of all its band's samples, and chunks hold whole samples. So on a large
pool it is *traded*: made of slices that its neighbours cut from the rows that they have read anyway.
"""

import asyncio
import time
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.thin.share import Packed
from kinmul.data.chunks import chunk_rows, row_bytes
from kinmul.errors import Unavailable
from kinmul.planning.plan import CohortFacts
from kinmul.protocol.steps import Neighbour, Slice
from kinmul.worker.resources.turns import Effort
from kinmul.worker.steps.links import Links
from kinmul.worker.steps.racing import helped_or_own
from kinmul.worker.tasks.context import Equipment

# A holder reads rows itself too if their neighbour takes so long, and the time to fetch all of its own.
LATE_S, SLOWEST_BYTES_S = 0.5, 15e6
CHUNKS_AT_ONCE = 16


async def read(equipment: Equipment, cohort: CohortFacts, rows: range, effort: Effort) -> list[Packed]:
    inputs, source = equipment.inputs, await equipment.inputs.open(cohort)
    await inputs.prefetch(source, wanted := source.chunks_of([rows]), effort)
    loaded = await inputs.load(source, wanted, effort)
    return [each for each in source.rows([rows], loaded) if not isinstance(each, int)]


async def chosen(
    equipment: Equipment, cohort: CohortFacts, samples: NDArray[np.integer], markers: range, effort: Effort
) -> Packed:
    """These samples' rows, which are in order, at markers that begin at a multiple of four."""
    inputs, source = equipment.inputs, await equipment.inputs.open(cohort)
    chunks, rows = np.divmod(samples, chunk_rows(cohort.markers))
    packed, wanted = np.empty((len(rows), row_bytes(len(markers))), np.uint8), np.unique(chunks).tolist()
    for top in range(0, len(wanted), CHUNKS_AT_ONCE):
        await inputs.prefetch(source, some := wanted[top : top + CHUNKS_AT_ONCE], effort)
        for index, chunk in (await inputs.load(source, some, effort)).items():
            own = slice(*np.searchsorted(chunks, [index, index + 1]))
            packed[own] = chunk[rows[own], markers.start // 4 : row_bytes(markers.stop)]
    return packed


async def cut(equipment: Equipment, wish: Slice) -> memoryview:
    parts = await read(equipment, wish.cohort, range(*wish.rows), Effort(wish.rank))
    return np.concatenate([each[:, slice(*span)].ravel() for span in wish.columns for each in parts]).data


class Market:
    """The holders of a band's raw blocks, as another holder of that job asks them."""

    def __init__(self, job: str, equipment: Equipment, links: Links, neighbours: Sequence[Neighbour]) -> None:
        self.neighbours = neighbours
        self._job, self._equipment, self._links = job, equipment, links
        self._late: set[Neighbour] = set()
        self._reading = asyncio.Lock()

    async def read(
        self, cohort: CohortFacts, rows: range, columns: Sequence[range], effort: Effort
    ) -> list[Packed]:
        """Some of one neighbour's rows. Only the bytes in `columns` mean anything."""
        neighbour, began = (
            next(each for each in self.neighbours if rows.start in range(*each.rows)),
            time.monotonic(),
        )
        patience_s = LATE_S + len(range(*neighbour.rows)) * row_bytes(cohort.markers) / SLOWEST_BYTES_S

        async def own() -> list[Packed]:
            self._late.add(neighbour)
            async with self._reading:
                return await read(self._equipment, cohort, rows, effort)

        spans = tuple((each.start, each.stop) for each in columns)
        wish = Slice(self._job, effort.rank, cohort, (rows.start, rows.stop), spans)
        return await helped_or_own(
            self._ask(neighbour, wish),
            own,
            lambda: neighbour in self._late or time.monotonic() > began + patience_s,
        )

    async def _ask(self, neighbour: Neighbour, wish: Slice) -> list[Packed]:
        data = np.frombuffer((await self._links.call(neighbour.address, wish)).body, np.uint8)
        packed = np.empty((len(range(*wish.rows)), row_bytes(wish.cohort.markers)), np.uint8)
        places = [packed[:, slice(*span)] for span in wish.columns]
        if (ends := np.cumsum([each.size for each in places]))[-1] != len(data):
            raise Unavailable(f"{neighbour.address.name} sent a slice of another size")
        for place, each in zip(places, np.split(data, ends[:-1]), strict=True):
            place[:] = each.reshape(place.shape)
        self._late.discard(neighbour)
        return [packed]
