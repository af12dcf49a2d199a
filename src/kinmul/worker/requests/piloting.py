"""Choosing the table of a sampled screen for a job that is about to be planned, and a seed for its draw."""

import asyncio
import secrets
import time
from functools import partial

import numpy as np
from msgspec.structs import replace

from kinmul.analyses import sampling_pilot
from kinmul.analyses.sampling import SEED_BYTES, Sampling
from kinmul.analyses.sampling_design import by_class, classify, spread_rows
from kinmul.arithmetic.kernel import Packed, Stop
from kinmul.protocol.tasks import Pilot
from kinmul.worker.resources.turns import Effort, Threads
from kinmul.worker.tasks import marker_classes
from kinmul.worker.tasks.context import Equipment


class Pilots:
    def __init__(self, equipment: Equipment) -> None:
        self._equipment = equipment
        self._turn = asyncio.Lock()  # each holds about 64 MiB of rows
        self._thread = Threads(1, niceness=0)  # a user waits for it

    async def answer(self, request: Pilot) -> Sampling:
        """The table, with one more seed. That is made last, so the table cannot depend on it."""
        table = request.table or await self._run(request)
        return replace(table, seeds=(*table.seeds, secrets.token_hex(SEED_BYTES)))

    async def _run(self, request: Pilot) -> Sampling:
        effort, cohorts = Effort(time.time()), (request.a, request.b)
        larger = int(request.b.samples > request.a.samples)  # whose rows give the classes, as in the job
        many, few = cohorts[larger], cohorts[1 - larger]
        # The other rows lie between those, and are newcomers if there are any.
        others = range(few.samples)[request.reducer.newcomers[1 - larger] :] or range(few.samples)
        wanted = spread_rows(range(many.samples), many.markers), spread_rows(others, few.markers, 0.5)
        async with self._turn:
            sources = await asyncio.gather(*map(self._equipment.inputs.open, (many, few)))
            sides = await asyncio.gather(
                *(
                    marker_classes.read(self._equipment, *each, effort)
                    for each in zip(sources, wanted, strict=True)
                )
            )
            return await self._thread.run(effort, partial(_choose, request, sides, effort.stop))


def _choose(request: Pilot, sides: list[Packed], stop: Stop) -> Sampling:
    classes, markers = [], []
    for span in marker_classes.spans_of(request.a.markers):
        classes.append(classify(counts := marker_classes.count(sides[0], span)))
        markers.append(by_class(counts, classes[-1]))
    criterion = request.reducer.criterion()
    assert criterion
    return sampling_pilot.choose(criterion, np.sum(markers, axis=0), np.concatenate(classes), sides, stop)
