"""One job under one epoch, as a pure machine: events in, instructions out, and the time always given."""

from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from kinmul.scheduling import costs
from kinmul.scheduling.chunks import Chunks, Verified
from kinmul.scheduling.crew import Crew, Seat
from kinmul.scheduling.memory import Budget
from kinmul.scheduling.messages import Multiply, Outcome, Task
from kinmul.scheduling.plan import Plan
from kinmul.scheduling.pool import WorkerView
from kinmul.scheduling.readers import Readers
from kinmul.scheduling.stripes import Stripes

REST_S = 1.0  # for a worker whose task ended in an error
# A job fails once it has met nothing but errors, this many for this long, on several workers.
FATAL_ERRORS = 10
FATAL_AFTER_S = 15.0


@dataclass(frozen=True)
class Instructions:
    changed: set[str]  # send these workers their orders
    verified: list[Verified]  # commit these
    quarantine: list[tuple[str, str]]  # who, and why


class Job:
    def __init__(
        self,
        job_id: str,
        epoch: int,
        plan: Plan,
        done: Collection[int],
        workers: Sequence[WorkerView],
        now: float,
    ) -> None:
        self.id = job_id
        self.epoch = epoch
        self.plan = plan
        self.crew = Crew(plan.teams, plan.workers, now)
        self.quarantined: dict[str, str] = {}  # all that it has ever accused, and why
        self.barred: set[str] = set()  # those of them that have not been released since
        self.cpu_s: dict[str, float] = {}
        self.failure: str | None = None
        todo = {index: {c for c in each.chunks if c not in done} for index, each in enumerate(plan.stripes)}
        todo = {index: chunks for index, chunks in todo.items() if chunks}
        product_s, chore_s = costs.first_guesses(plan, workers)
        budget = Budget(workers[0].memory_bytes, workers[0].slots)
        readers = Readers(plan, workers[0].link_bytes_s)
        self._stripes = Stripes(plan, todo, self.crew, readers, budget, product_s)
        self._chunks = Chunks(plan, todo, self.crew, self._stripes, chore_s)
        self._errors: Counter[Seat] = Counter()
        self._down: dict[int, None] = {}  # seats
        self._first_error = 0.0
        self._trouble: str | None = None
        self.recruit(workers, now)

    def recruit(self, workers: Sequence[WorkerView], now: float) -> None:
        """Seats newcomers at the points that nobody serves."""
        vacant = iter(self.crew.vacancies())
        for worker in workers:
            seat = self.crew.add(worker)
            if place := next(vacant, None):
                self.crew.move(*place, seat)
            self._stripes.seat_up(seat, now)

    def worker_down(self, name: str, now: float, *, for_good: bool = False) -> None:
        """It has stopped answering. `for_good` says that all it held is gone, as after a restart."""
        if seat := self.crew.by_name.get(name):
            seat.up = False
            self._down[seat.index] = None
            self._stripes.seat_down(seat, now, for_good=for_good)
            self._chunks.seat_down(seat, now, for_good=for_good)

    def worker_up(self, name: str, now: float) -> None:
        if (seat := self.crew.by_name.get(name)) and name not in self.barred:
            seat.up = True
            self._down.pop(seat.index, None)
            self._stripes.seat_up(seat, now)

    def release(self, name: str, now: float) -> None:
        """An administrator has lifted its quarantine, so what it did before is no longer held against it."""
        self.barred.remove(name)
        self._chunks.pardon(self.crew.by_name[name])
        self.worker_up(name, now)

    def reported(self, name: str, outcome: Outcome, now: float) -> None:
        seat = self.crew.by_name.get(name)
        if seat is None or not self._is_current(outcome):
            return
        run = seat.products.get(outcome.task) or seat.chores.get(outcome.task)
        if run is None:  # heard before, or called off
            return
        kind = type(run.task).__name__.lower()
        self.cpu_s[kind] = self.cpu_s.get(kind, 0) + outcome.cpu_s
        if outcome.status in ("unavailable", "error"):
            self._note_trouble(seat, outcome, now)
        if not isinstance(run.task, Multiply):
            self._chunks.finished(run, outcome, now)
        elif outcome.status == "done":
            self._stripes.replied(run, now)
        else:
            self._stripes.failed(run, now)

    def tick(self, now: float) -> None:
        if vacant := self.crew.vacancies():
            returned = (seat for seat in self.crew.seats if seat.up and seat.point is None)
            for place, seat in zip(vacant, returned, strict=False):
                self.crew.move(*place, seat)
        self._stripes.tick(now)
        self._chunks.tick(now)

    def decide(self, now: float) -> Instructions:
        """What the events since the last call add up to."""
        quarantine = []
        for seat, reason in self._chunks.accused:
            if seat.name not in self.barred:
                self.barred.add(seat.name)
                self.quarantined[seat.name] = reason
                self.worker_down(seat.name, now, for_good=True)
                quarantine.append((seat.name, reason))
        if self._chunks.verified:
            self._errors.clear()
            self._trouble = None
        self._chunks.feed(now)
        self._stripes.feed(now)
        instructions = Instructions(self.crew.changed, self._chunks.verified, quarantine)
        self.crew.changed = set()
        self._chunks.verified, self._chunks.accused = [], []
        return instructions

    def tasks_of(self, name: str) -> tuple[Task, ...]:
        seat = self.crew.by_name[name]
        return tuple(run.task for runs in (seat.chores, seat.products) for run in runs.values())

    def absent_for(self, name: str) -> tuple[int, ...]:
        """Seats that are down, and laggards whose points this worker has taken. It need not try them."""
        seat = self.crew.by_name[name]
        if not (seat.products or seat.chores):
            return ()
        points = {run.task.point for run in seat.products.values() if isinstance(run.task, Multiply)}
        homes = (self.crew.home[seat.team][point] for point in sorted(points))
        return (*self._down, *(home.index for home in homes if home and home is not seat and home.lagging))

    @property
    def open_stripes(self) -> tuple[int, ...]:
        return tuple(self._stripes.open)

    @property
    def finished(self) -> bool:
        return not self._chunks.todo

    @property
    def stripes_done(self) -> int:
        return len(self.plan.stripes) - len(self._chunks.todo)

    @property
    def vacancies(self) -> int:
        """How many more workers it could use."""
        if self._chunks.lacks_checker:
            return 1
        return self.plan.seats - sum(seat.up for seat in self.crew.seats) if self._stripes.unanswered else 0

    @property
    def remaining_s(self) -> float:
        """Roughly how long each of its workers still has to multiply."""
        chunks = len(self.plan.chunks) * len(self._chunks.todo) / len(self.plan.stripes)
        each = self._stripes.pace.usual(costs.price(self.plan, 0)) * self.plan.needed
        return chunks * each / (self.plan.seats * self.crew.seats[0].slots)

    @property
    def waiting_for(self) -> str | None:
        up = sum(seat.up for seat in self.crew.seats)
        if self.finished:
            return None
        if self._chunks.lacks_checker:
            return "a worker on another machine, to check what has been decoded"
        if not up:
            return f"workers: none of its {len(self.crew.seats)} is answering, and the pool has no others"
        if up < self.plan.needed and self._stripes.unanswered:
            return f"workers: a stripe takes {self.plan.needed}; the {up} that answer share its points"
        return self._trouble

    def _is_current(self, outcome: Outcome) -> bool:
        return outcome.job == self.id and outcome.epoch == self.epoch

    def _note_trouble(self, seat: Seat, outcome: Outcome, now: float) -> None:
        seat.resting_until = now + REST_S
        self._trouble = outcome.detail
        if outcome.status == "error":
            if not self._errors:
                self._first_error = now
            self._errors[seat] += 1
            widespread = (
                len(self._errors) >= min(3, self.plan.workers - 1) and self._errors.total() >= FATAL_ERRORS
            )
            if widespread and now - self._first_error > FATAL_AFTER_S:
                self.failure = outcome.detail
