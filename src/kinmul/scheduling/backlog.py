"""The stripes that nobody has begun, and whose they are."""

import itertools
from collections import deque
from collections.abc import Collection, Iterable

from kinmul.scheduling import costs
from kinmul.scheduling.plan import Plan


class Backlog:
    """Each team has a compact region of the table, so that it fetches few rows. Uncoded, each worker has.

    One that has finished its own takes from the far end of the largest that is left.
    """

    def __init__(self, plan: Plan, stripes: Iterable[int]) -> None:
        order = sorted(stripes, key=lambda index: _position(plan, index))
        self._left = set(order)
        self._alone = plan.needed == 1
        self._regions: list[deque[int]] = [deque() for _ in range(plan.seats if self._alone else plan.teams)]
        sizes = [len(plan.stripes[index].chunks) for index in order]
        total = sum(sizes)
        for index, size, through in zip(order, sizes, itertools.accumulate(sizes), strict=True):
            self._regions[(2 * through - size) * len(self._regions) // (2 * total)].append(index)

    def __len__(self) -> int:
        return len(self._left)

    def __contains__(self, index: int) -> bool:
        return index in self._left

    def last(self, team: int, count: int) -> list[int]:
        return list(self._regions[team])[-count:]

    def has_more_for(self, team: int) -> bool:
        return bool(self._left if self._alone else self._regions[team])

    def take(self, team: int, seat: int) -> int | None:
        own = self._regions[seat % len(self._regions) if self._alone else team]
        if own:
            return self._taken(own.popleft())
        return self._taken(max(self._regions, key=len).pop()) if self._alone and self._left else None

    def steal(self, weak: Collection[int]) -> int | None:
        """A whole team must fetch new rows for it, so a sound team's next stripe is left to that team."""
        offered = [region for team, region in enumerate(self._regions) if len(region) > (team not in weak)]
        return self._taken(max(offered, key=len).pop()) if offered else None

    def discard(self, index: int) -> None:
        next(region for region in self._regions if index in region).remove(self._taken(index))

    def _taken(self, index: int) -> int:
        self._left.remove(index)
        return index


def _position(plan: Plan, index: int) -> tuple[int, int]:
    row, column = plan.stripes[index].rows[0], plan.stripes[index].columns[0]
    if plan.needed == 1:
        return int(f"{row:b}", 4) + 2 * int(f"{column:b}", 4), 0  # the two numbers' bits in turn
    # Band by band of the cohort that all read whole. Teams divide that one, and it is dearest to reread.
    return (row, column) if costs.reads_whole(plan, 0) else (column, row)
