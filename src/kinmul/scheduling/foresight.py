"""Which rows each worker will read in a job that has yet to be submitted, if none of them is late."""

import numpy as np
from numpy.typing import NDArray

from kinmul.data.chunks import chunk_rows
from kinmul.planning.plan import Plan
from kinmul.planning.pool import WorkerView
from kinmul.scheduling.job import JobScheduler
from kinmul.scheduling.regions import Numbers


class Foresight:
    """It asks a scheduler like the job's own, so it follows the same placement and the same regions."""

    def __init__(self, plan: Plan, pool: list[WorkerView]) -> None:
        self._plan = plan
        self._bands: dict[str, tuple[Numbers, Numbers]] = {}  # of A and of B, by worker
        state = JobScheduler("", 0, plan, (), pool, 0).state
        members_check = state.keeps_to_squads or state.all_check
        for group in state.groups:
            listings = [stripe.listing for stripe in state.stripes if stripe.group is group]
            if not (listings and plan.systematic):
                continue
            tiles_by_point = np.concatenate(listings)[:, 1:]
            for own, member in enumerate(group.members):
                points = [own]
                if members_check or own >= plan.needed:
                    squad = state.squad(group, own)
                    points = [each for each in range(plan.needed) if state.squad(group, each) == squad]
                tiles = tiles_by_point[:, points]
                rows, columns = map(np.unique, np.divmod(tiles[tiles >= 0], plan.grid[1]))
                if member:
                    self._bands[member.name] = rows, columns

    def readers(self, cohort_id: str, chunks: Numbers) -> dict[str, NDArray[np.bool_]]:
        """For each of the job's workers, which of these chunks of a cohort it will read."""
        plan, step = self._plan, chunk_rows(self._plan.markers)
        read = {name: np.zeros(len(chunks), bool) for name in self._bands}
        for side, cohort in enumerate((plan.a, plan.b)):
            height = plan.tile_shape[side]
            first, last = chunks * step // height, ((chunks + 1) * step - 1) // height
            for name, bands in self._bands.items() if cohort.id == cohort_id else ():
                read[name] |= bands[side].searchsorted(first) < bands[side].searchsorted(last, "right")
        return read
