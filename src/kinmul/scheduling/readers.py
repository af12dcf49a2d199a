"""Who has been sent to read which bands. A check reads two whole, so it is cheapest for those who have."""

from collections import defaultdict
from collections.abc import Iterator

from kinmul.scheduling import costs
from kinmul.scheduling.crew import Seat
from kinmul.scheduling.plan import Plan

Seats = dict[Seat, None]  # a set that keeps its order, so that runs can be replayed


class Readers:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        # Of the other sides, every worker has all that its team works on.
        self._scarce = [side for side in (0, 1) if not costs.reads_whole(plan, side)]
        self._read: dict[tuple[int, int], Seats] = defaultdict(dict)  # by side and band
        self._sketched: dict[tuple[int, int], Seats] = defaultdict(dict)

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
        if len(self._scarce) == 2:
            shorter, longer = sorted(bands, key=lambda band: self._plan.chunk_shape[band[0]])
            yield [seat for seat in self._read[longer] if seat in self._read[shorter]]
            yield list(self._read[longer])
            yield list(self._read[shorter])
        else:
            band = bands[costs.reads_whole(self._plan, 0)]
            yield [seat for seat in self._sketched[band] if seat.team == team]
            yield [seat for seat in self._read[band] if seat.team == team]
