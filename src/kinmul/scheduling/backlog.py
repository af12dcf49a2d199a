"""The stripes that nobody has begun, in the order in which to take them."""

from collections import deque
from collections.abc import Iterable

from kinmul.scheduling.plan import Plan


class Backlog:
    """A coded job's workers go through one list together.

    An uncoded job's each have a compact region of the table, so that they fetch few rows of either cohort.
    One that has finished its own takes from the far end of the largest that is left.
    """

    def __init__(self, plan: Plan, stripes: Iterable[int]) -> None:
        order = list(stripes)
        regions = plan.workers if plan.needed == 1 else 1
        if regions > 1:
            order.sort(
                key=lambda index: _z_order(plan.stripes[index].rows[0], plan.stripes[index].columns[0])
            )
        self._left = set(order)
        cuts = [len(order) * region // regions for region in range(regions + 1)]
        self._regions = [deque(order[cuts[region] : cuts[region + 1]]) for region in range(regions)]

    def __len__(self) -> int:
        return len(self._left)

    def __contains__(self, index: int) -> bool:
        return index in self._left

    def last(self, count: int) -> list[int]:
        return list(self._regions[-1])[-count:]

    def take(self, seat: int) -> int:
        own = self._regions[seat % len(self._regions)]
        index = own.popleft() if own else max(self._regions, key=len).pop()
        self._left.remove(index)
        return index

    def discard(self, index: int) -> None:
        self._left.remove(index)
        next(region for region in self._regions if index in region).remove(index)


def _z_order(row: int, column: int) -> int:
    """The two numbers' bits in turn."""
    return int(f"{row:b}", 4) + 2 * int(f"{column:b}", 4)
