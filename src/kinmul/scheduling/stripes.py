"""Who multiplies which stripe at which point.

Each stripe needs any pq points. A worker with room takes the first stripe that still lacks some, so spares
are not idle and do not repeat the others: a worker that a stripe has no need of starts on the next one. Only
at the end, with nothing new left, do the idle join the open stripes, which then end with their fastest pq.

Where most points multiply raw genotypes, a spare point is many times dearer than they are. Its worker then
begins with the job's *last* stripes, where a straggler would hold everything up, and once those are insured
it helps out at cheap points. A straggler earlier on is passed while there is other work to do.

A large crew is several teams. Each has all the points, and stripes of its own.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field

from kinmul.scheduling import costs
from kinmul.scheduling.backlog import Backlog
from kinmul.scheduling.crew import Crew, Pace, Run, Seat
from kinmul.scheduling.memory import Budget
from kinmul.scheduling.messages import Holders, Multiply
from kinmul.scheduling.plan import Plan
from kinmul.scheduling.readers import Readers


@dataclass(slots=True, eq=False)
class OpenStripe:
    index: int
    team: int
    replies: dict[int, Seat] = field(default_factory=dict)  # by point; only of workers that are up
    shelved: dict[int, Seat] = field(default_factory=dict)  # of workers that may come back
    promised: dict[int, Run] = field(default_factory=dict)  # by point; runs that are not late
    runs: dict[Run, int] = field(default_factory=dict)  # all of them, with their points
    insured: set[int] = field(default_factory=set)  # dear points under way, which nobody waits for
    early: bool = False  # opened only to be insured
    barred: dict[Seat, float] = field(default_factory=dict)

    @property
    def covered(self) -> int:
        return len(self.replies) + len(self.promised)

    def lacks(self, point: int) -> bool:
        return point not in self.replies and point not in self.promised and point not in self.insured

    def is_open_to(self, owner: Seat, point: int) -> bool:
        """Also when a borrower has the point, who may still be fetching what its owner has at hand."""
        return self.lacks(point) or (point in self.promised and self.promised[point].seat is not owner)

    def admits(self, seat: Seat, now: float, teams: Collection[int] = ()) -> bool:
        ours = self.team == seat.team or self.team in teams
        return ours and not self.early and self.barred.get(seat, 0) <= now

    def holders(self) -> Holders:
        return tuple(sorted((point, seat.index) for point, seat in self.replies.items()))


Choice = tuple[OpenStripe, int] | None


def _most_open(plan: Plan, budget: Budget) -> int:
    """Stripes a team. It bounds the replies that a worker holds, however far decoding falls behind."""
    busy = math.ceil(plan.workers * (budget.slots + 1) / plan.needed)
    reply_bytes = math.prod(plan.stripe_bands) * costs.piece_bytes(plan)
    fitting = budget.replies // reply_bytes * plan.workers // plan.needed * 2 // 3
    return max(2, min(3 * busy + 8, fitting))


class Stripes:
    def __init__(
        self, plan: Plan, todo: Iterable[int], crew: Crew, readers: Readers, budget: Budget, unit_s: float
    ) -> None:
        self._plan = plan
        self._needed = plan.needed
        self._crew = crew
        self._unopened = Backlog(plan, todo)
        self._most_open = _most_open(plan, budget)
        self._last = [self._unopened.last(team, budget.slots) for team in range(plan.teams)]
        self._weak: set[int] = set()  # teams that have lost half their workers
        self._prices = [costs.price(plan, point) for point in range(plan.workers)]
        self._dear = [price > costs.DEAR * min(self._prices) for price in self._prices]
        self._to_feed: dict[Seat, None] = {}  # a set that keeps its order, so that runs can be replayed
        self._feed_all = True
        self.open: dict[int, OpenStripe] = {}
        self.readers = readers
        self.pace = Pace(unit_s, weight=min(16, max(4, plan.needed)))

    def is_answered(self, index: int) -> bool:
        return index in self.open and len(self.open[index].replies) >= self._needed

    @property
    def unanswered(self) -> int:
        return len(self._unopened) + sum(
            len(s.replies) < self._needed and not s.early for s in self.open.values()
        )

    def replied(self, run: Run, now: float) -> None:
        stripe = self.open[run.task.stripe]
        point = stripe.runs[run]
        self.pace.observe(now - (now if run.started is None else run.started), run.size)
        run.seat.lagging = run.late
        self._end(run, "done", now)
        (stripe.replies if run.seat.up else stripe.shelved)[point] = run.seat
        self._drop_needless(stripe, now)

    def failed(self, run: Run, now: float) -> None:
        self._end(run, "failed", now)
        self._feed_all = True

    def lose_reply(self, index: int, point: int, seat: Seat, barred_until: float) -> None:
        if stripe := self.open.get(index):
            for held in (stripe.replies, stripe.shelved):
                if held.get(point) is seat:
                    del held[point]
            stripe.barred[seat] = barred_until
            self._feed_all = True

    def close(self, index: int, now: float) -> None:
        """All its chunks are checked, so its replies can go."""
        for run in list(self.open[index].runs):
            self._end(run, "passed", now)
        if self.open.pop(index).early:
            self._unopened.discard(index)
        self._feed_all |= bool(self._unopened)

    def seat_down(self, seat: Seat, now: float, *, for_good: bool) -> None:
        for stripe in self.open.values():
            for point in [point for point, holder in stripe.replies.items() if holder is seat]:
                stripe.shelved[point] = stripe.replies.pop(point)
            if for_good:
                stripe.shelved = {point: each for point, each in stripe.shelved.items() if each is not seat}
        for run in list(seat.products.values()):
            if for_good:
                self._end(run, "lost", now)
        self._give_up_on(seat, list(seat.products.values()), now)

    def seat_up(self, seat: Seat, now: float) -> None:
        for stripe in self.open.values():
            for point in [point for point, holder in stripe.shelved.items() if holder is seat]:
                stripe.replies.setdefault(point, stripe.shelved.pop(point))
                self._drop_needless(stripe, now)
        self._feed_all = True

    def tick(self, now: float) -> None:
        for seat in self._crew.seats:
            if late := [run for run in seat.products.values() if self._newly_late(run, now)]:
                self._crew.lag(seat)
                self._give_up_on(seat, late, now)
        sound = Counter(seat.team for seat in self._crew.seats if seat.up and not seat.lagging)
        self._weak = {team for team in range(self._plan.teams) if 2 * sound[team] <= self._plan.workers}
        # Rests and bars end with time alone.
        self._feed_all |= bool(self._unopened) or any(s.covered < self._needed for s in self.open.values())

    def feed(self, now: float) -> None:
        """Gives work to all who have room: first what is needed, and only then what may be."""
        seats = self._crew.seats if self._feed_all else self._to_feed
        ready = [s for s in seats if s.takes_work(now) and not any(run.late for run in s.products.values())]
        self._to_feed, self._feed_all = {}, False
        self._deal(ready, self._insurance, now, waiting=0)
        self._deal(ready, self._own_point, now, waiting=0)
        self._deal(ready, self._borrowed_point, now, waiting=0)
        if self._plan.teams > 1:
            self._deal(ready, self._other_teams, now, waiting=0)
        # One product waits behind those that run, so that its inputs are fetched meanwhile.
        going_on = [seat for seat in ready if self._unopened.has_more_for(seat.team) and not seat.lagging]
        self._deal(going_on, self._own_point, now, waiting=1)
        if self._plan.scheme != "uncoded":
            ending = [seat for seat in ready if not self._unopened.has_more_for(seat.team)]
            self._deal(ending, self._spare_point, now, waiting=0)

    def _deal(
        self, seats: list[Seat], choose: Callable[[Seat, float], Choice], now: float, waiting: int
    ) -> None:
        while seats := [seat for seat in seats if len(seat.products) < seat.slots + waiting]:
            seats = [seat for seat in seats if self._assign(seat, choose(seat, now), now)]

    def _assign(self, seat: Seat, choice: Choice, now: float) -> bool:
        if choice:
            stripe, point = choice
            size = len(self._plan.stripes[stripe.index].chunks) * self._prices[point]
            started = now if len(seat.products) < seat.slots else None
            task = Multiply(
                self._crew.next_id(), stripe.index, point, self._dear[point] and point == seat.point
            )
            run = self._crew.issue(seat, task, size, started)
            stripe.runs[run] = point
            self.readers.multiplies(seat, stripe.index, point)
            if task.insurance:
                stripe.insured.add(point)
            else:
                stripe.promised[point] = run
        return bool(choice)

    def _insurance(self, seat: Seat, now: float) -> Choice:
        if seat.point is None or not self._dear[seat.point]:
            return None
        for index in self._last[seat.team]:
            if index not in self.open and index in self._unopened:
                self.open[index] = OpenStripe(index, seat.team, early=True)
            stripe = self.open.get(index)
            if (
                stripe
                and stripe.lacks(seat.point)
                and not self.is_answered(index)
                and seat not in stripe.barred
            ):
                return stripe, seat.point
        return None

    def _own_point(self, seat: Seat, now: float) -> Choice:
        if seat.point is None or self._dear[seat.point]:
            return None
        for stripe in self.open.values():
            if stripe.covered < self._needed and stripe.lacks(seat.point) and stripe.admits(seat, now):
                return stripe, seat.point
        fresh = self._open_next(seat)
        return (fresh, seat.point) if fresh and fresh.lacks(seat.point) else None

    def _borrowed_point(self, seat: Seat, now: float) -> Choice:
        """Another's point, for a worker that would idle while a stripe waits for lost or slower ones."""
        wanting = (
            each for each in self.open.values() if each.covered < self._needed and each.admits(seat, now)
        )
        return self._cheapest(next(wanting, None) or self._open_next(seat))

    def _other_teams(self, seat: Seat, now: float) -> Choice:
        for stripe in self.open.values():
            if stripe.covered < self._needed and stripe.admits(seat, now, self._weak):
                return self._cheapest(stripe)
        idle = not self._unopened.has_more_for(seat.team) and self._has_room(seat.team)
        return self._cheapest(self._open(self._unopened.steal(self._weak), seat) if idle else None)

    def _cheapest(self, stripe: OpenStripe | None) -> Choice:
        if stripe is None or not (points := list(filter(stripe.lacks, range(self._plan.workers)))):
            return None
        return stripe, min(points, key=lambda point: self._reluctance(stripe.team, point))

    def _open_next(self, seat: Seat) -> OpenStripe | None:
        if not (self._unopened.has_more_for(seat.team) and self._has_room(seat.team)):
            return None
        return self._open(self._unopened.take(seat.team, seat.index), seat)

    def _open(self, index: int | None, seat: Seat) -> OpenStripe | None:
        if index is None:
            return None
        stripe = self.open.setdefault(index, OpenStripe(index, seat.team))
        stripe.team, stripe.early = seat.team, False
        self._feed_all |= not self._unopened.has_more_for(seat.team)  # the idle should join the last
        return stripe

    def _has_room(self, team: int) -> bool:
        return (
            sum(stripe.team == team and not stripe.early for stripe in self.open.values()) < self._most_open
        )

    def _reluctance(self, team: int, point: int) -> tuple[bool, bool, float]:
        home = self._crew.home[team][point]
        return self._dear[point], home is not None and home.up and not home.lagging, self._prices[point]

    def _spare_point(self, seat: Seat, now: float) -> Choice:
        if (point := seat.point) is None or self._dear[point]:
            return None
        wanting = [
            stripe
            for stripe in self.open.values()
            if len(stripe.replies) < self._needed
            and stripe.admits(seat, now)
            and stripe.is_open_to(seat, point)
        ]
        return (min(wanting, key=lambda stripe: stripe.covered), point) if wanting else None

    def _newly_late(self, run: Run, now: float) -> bool:
        return not run.late and run.started is not None and now - run.started > self.pace.limit(run.size)

    def _give_up_on(self, seat: Seat, late: list[Run], now: float) -> None:
        for run in late:
            run.late = True
            self._unpromise(run)
        for run in [run for run in seat.products.values() if run.started is None]:
            self._end(run, "passed", now)
        self._feed_all = True

    def _drop_needless(self, stripe: OpenStripe, now: float) -> None:
        answered = len(stripe.replies) >= self._needed
        for run in [run for run, point in stripe.runs.items() if answered or point in stripe.replies]:
            self._end(run, "passed", now)

    def _unpromise(self, run: Run) -> None:
        stripe = self.open[run.task.stripe]
        if stripe.promised.get(point := stripe.runs[run]) is run:
            del stripe.promised[point]
        else:
            stripe.insured.discard(point)

    def _end(self, run: Run, how: str, now: float) -> None:
        self._unpromise(run)
        del self.open[run.task.stripe].runs[run]
        self._crew.retire(run, how, now)
        self._to_feed[run.seat] = None
        for following in list(run.seat.products.values())[: run.seat.slots]:
            if following.started is None:
                following.started = now
