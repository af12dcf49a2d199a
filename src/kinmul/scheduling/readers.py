"""Who has been sent to read which bands. A check reads two whole, so it is cheapest for those who have."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator

from kinmul.scheduling import costs
from kinmul.scheduling.crew import Seat
from kinmul.scheduling.plan import Plan

Seats = dict[Seat, None]  # a set that keeps its order, so that runs can be replayed
Band = tuple[int, int]  # its side, and its number there


class Readers:
    def __init__(self, plan: Plan, link_bytes_s: float) -> None:
        self._plan = plan
        # Whether fetching a band takes longer than a check, which is about half of what an entry costs.
        check_s = math.prod(plan.chunk_shape) * costs.ENTRY_S / 2
        self.slow_links = costs.unread_bytes(plan) / link_bytes_s > check_s
        # Of the other sides, every worker has all that its team works on.
        self._scarce = [side for side in (0, 1) if not costs.reads_whole(plan, side)]
        self._read: dict[Band, Seats] = defaultdict(dict)
        self._sketched: dict[Band, Seats] = defaultdict(dict)

    def multiplies(self, seat: Seat, stripe: int, point: int) -> None:
        plan = self._plan
        if plan.code.blocks_mixed(point) == (plan.p, plan.q) and not seat.slow:
            for side in self._scarce:
                for band in (plan.stripes[stripe].rows, plan.stripes[stripe].columns)[side]:
                    self._read[side, band][seat] = None

    def checks(self, seat: Seat, chunk: int) -> None:
        for side, band in enumerate(self._plan.bands_of(chunk)):
            self._read[side, band][seat] = self._sketched[side, band][seat] = None

    def of(self, chunk: int, team: int) -> Iterator[list[Seat]]:
        """Groups of the team's workers, beginning with those who have least to do for this chunk's check."""
        bands = list(enumerate(self._plan.bands_of(chunk)))
        for group in self._groups(bands, team):
            yield sorted(group, key=lambda seat: sum(seat not in self._sketched[band] for band in bands))

    def _groups(self, bands: list[Band], team: int) -> Iterator[Iterable[Seat]]:
        if len(self._scarce) == 2:
            shorter, longer = sorted(bands, key=lambda band: self._plan.chunk_shape[band[0]])
            yield (seat for seat in self._read[longer] if seat in self._read[shorter])
            yield self._read[longer]
            yield self._read[shorter]
        else:
            scarce, common = bands[:: -1 if costs.reads_whole(self._plan, 0) else 1]
            groups = [self._sketched[scarce], self._read[scarce]]
            # One common sketch can serve several scarce bands, but these are then fetched in turn.
            if not self.slow_links:
                groups.append(self._sketched[common])
            for seats in groups:
                yield (seat for seat in seats if seat.team == team)
