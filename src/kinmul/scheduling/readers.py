"""Who has been sent to read which bands. A check reads two whole, so it is cheapest for those who have."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from kinmul.scheduling import costs
from kinmul.scheduling.crew import Seat
from kinmul.scheduling.plan import Plan

Seats = dict[Seat, None]  # a set that keeps its order, so that runs can be replayed
Band = tuple[int, int]  # its side, and its number there


class Readers:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan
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
            # The last group gathers several scarce bands on one checker, where a common sketch serves all.
            for seats in (self._sketched[scarce], self._read[scarce], self._sketched[common]):
                yield (seat for seat in seats if seat.team == team)
