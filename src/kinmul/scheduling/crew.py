"""The workers of one job, the tasks that each has, and when a task counts as late."""

import itertools
import statistics
from collections import deque
from dataclasses import dataclass, field

from kinmul.scheduling.messages import Multiply, Task
from kinmul.scheduling.pool import WorkerView

TIMELINE_ROWS = 3000


@dataclass(slots=True, eq=False)
class Run:
    """A task in a worker's hands."""

    task: Task
    seat: "Seat"
    size: float  # in the units of its kind's pace
    started: float | None  # None while it waits behind the seat's other products
    late: bool = False  # it goes on, but nothing relies on it any more


@dataclass(slots=True, eq=False)
class Seat:
    index: int
    name: str
    machine: str
    slots: int
    slow: bool  # when it was seated
    team: int = 0
    point: int | None = None
    up: bool = True
    lagging: bool = False  # its last task was late
    resting_until: float = 0  # after an error
    products: dict[int, Run] = field(default_factory=dict)
    chores: dict[int, Run] = field(default_factory=dict)  # decoding, checking and auditing

    def runs_like(self, task: Task) -> dict[int, Run]:
        return self.products if isinstance(task, Multiply) else self.chores

    def takes_work(self, now: float) -> bool:
        return self.up and now >= self.resting_until


class Pace:
    """How long tasks of one kind have been taking, starting from a guess."""

    FACTOR = 2.0
    SLACK_S = 0.3

    def __init__(self, guess_s: float, weight: int) -> None:
        self._samples = deque([guess_s] * weight, maxlen=max(32, 2 * weight))
        self._median: float | None = guess_s

    def observe(self, seconds: float, size: float) -> None:
        self._samples.append(seconds / size)
        self._median = None

    def usual(self, size: float) -> float:
        if self._median is None:
            self._median = statistics.median(self._samples)
        return self._median * size

    def limit(self, size: float) -> float:
        return self.FACTOR * self.usual(size) + self.SLACK_S


class Crew:
    def __init__(self, teams: int, points: int, now: float) -> None:
        self.seats: list[Seat] = []
        self.by_name: dict[str, Seat] = {}
        self.home: list[list[Seat | None]] = [[None] * points for _ in range(teams)]  # by team and point
        self.machines: set[str] = set()
        self.changed: set[str] = set()  # workers whose orders must be sent again
        self.timeline: deque[tuple[str, str, int, float, float, str]] = deque(maxlen=TIMELINE_ROWS)
        self._began = now
        self._ids = itertools.count()

    def add(self, worker: WorkerView) -> Seat:
        seat = Seat(len(self.seats), worker.name, worker.machine, worker.slots, worker.slow)
        self.seats.append(seat)
        self.by_name[seat.name] = seat
        self.machines.add(seat.machine)
        return seat

    def vacancies(self) -> list[tuple[int, int]]:
        """Teams and points that nobody serves, the cheapest points first."""
        homes = ((team, point, seat) for team, row in enumerate(self.home) for point, seat in enumerate(row))
        return sorted(
            ((team, point) for team, point, seat in homes if not (seat and seat.up)), key=lambda at: at[1]
        )

    def team(self, team: int) -> list[Seat]:
        return [seat for seat in self.home[team] if seat]

    def move(self, team: int, point: int, seat: Seat) -> None:
        if former := self.home[team][point]:
            former.point = None
        self.home[team][point], seat.team, seat.point = seat, team, point

    def next_id(self) -> int:
        return next(self._ids)

    def issue(self, seat: Seat, task: Task, size: float, started: float | None) -> Run:
        run = seat.runs_like(task)[task.id] = Run(task, seat, size, started)
        self.changed.add(seat.name)
        return run

    def retire(self, run: Run, how: str, now: float) -> None:
        del run.seat.runs_like(run.task)[run.task.id]
        self.changed.add(run.seat.name)
        if run.started is not None:
            kind = type(run.task).__name__.lower()
            span = round(run.started - self._began, 3), round(now - self._began, 3)
            self.timeline.append((run.seat.name, kind, run.task.stripe, *span, how))

    def lag(self, seat: Seat) -> None:
        seat.lagging = True
        self.changed.add(seat.name)  # sending its orders again shows whether it is alive
