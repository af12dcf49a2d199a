"""Traffic on a model of a pool, in a minute on one core: what the scheduling moves, and what that costs.

The planner, the placement and each job's machine are the real ones. A machine is a processor shared by the
tasks on it, which pay the cost model's prices, and every byte is paid for by whoever receives it. Uploads,
the store's own limits and the nodes' upkeep are left out, so compare options by it and promise nothing.
"""

import argparse
import heapq
import itertools
import math
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial

import msgspec

from benchmarks import results, workload
from kinmul.coding.encode import blocks_read
from kinmul.genotypes.chunks import chunk_rows, digest, row_bytes
from kinmul.scheduling import costs, placement, planner, tiling
from kinmul.scheduling.job import Job
from kinmul.scheduling.messages import Check, Decode, Multiply, Outcome, Task
from kinmul.scheduling.plan import Cohort, Plan, Request
from kinmul.scheduling.pool import WorkerView
from kinmul.worker.cache import Recent

COORDINATORS = 3
REPORT_S = 4.0  # between a worker's reports to a coordinator that has no job on it
TICK_S = 0.1
MESSAGE_S = 0.005
STORED_BYTES = 1.3  # an entry
SYSTEMS: dict[str, dict] = {
    "kinmul": {},
    "split-both": {"split_both": True},
    "uncoded": {"scheme": "uncoded"},
}

Action = Callable[[], None]


class Clock:
    def __init__(self) -> None:
        self.now = 0.0
        self._events: list[tuple[float, int, Action]] = []
        self._count = itertools.count()

    def after(self, delay_s: float, action: Action) -> None:
        heapq.heappush(self._events, (self.now + delay_s, next(self._count), action))

    def run(self) -> None:
        while self._events:
            self.now, _, action = heapq.heappop(self._events)
            action()


class Machine:
    """Shares its cores equally among what is running."""

    def __init__(self, clock: Clock, cores: float) -> None:
        self.busy_s = 0.0
        self._clock = clock
        self._cores = cores
        self._left: dict[Action, float] = {}  # CPU seconds, by what follows them
        self._since = 0.0
        self._version = 0

    def run(self, cpu_s: float, then: Action) -> None:
        self._advance()
        self._left[then] = cpu_s
        self._await_next()

    def _speed(self) -> float:
        return min(1, self._cores / max(1, len(self._left)))

    def _advance(self) -> None:
        each = (self._clock.now - self._since) * self._speed()
        self._since = self._clock.now
        self.busy_s += each * len(self._left)
        self._left = {then: left - each for then, left in self._left.items()}

    def _await_next(self) -> None:
        self._version += 1
        if self._left:
            wait_s = max(0, min(self._left.values())) / self._speed()
            self._clock.after(wait_s, partial(self._finish, self._version))

    def _finish(self, version: int) -> None:
        if version == self._version:
            self._advance()
            del self._left[then := min(self._left, key=self._left.__getitem__)]
            self._await_next()
            then()


@dataclass(eq=False)
class Running:
    order: workload.Order
    job: Job
    coordinator: int
    begun: set[int] = field(default_factory=set)  # tasks
    sketched: set[tuple[str, int, int]] = field(default_factory=set)  # worker, side, band
    history: list[float] = field(default_factory=list)  # of `Job.remaining_s`, tick by tick
    ended: float = math.inf

    def remaining_s(self, at: float) -> float:
        past = self.history[: int((at - self.order.at) / TICK_S) + 1]
        return past[-1] if past and at < self.ended else 0


@dataclass(eq=False)
class Worker:
    view: WorkerView
    machine: Machine
    chunks: Recent[tuple[str, int], bool]
    cohorts: Recent[str, bool]
    jobs: list[Running] = field(default_factory=list)
    products: list[Action] = field(default_factory=list)  # waiting for a slot
    multiplying: int = 0


class Pool:
    def __init__(self, asked: argparse.Namespace) -> None:
        self.clock = Clock()
        self.moved: Counter[str] = Counter()
        self.seconds: dict[str, list[float]] = defaultdict(list)
        self.seats: dict[str, list[float]] = defaultdict(list)
        self.machines = [Machine(self.clock, asked.cores) for _ in range(asked.machines)]
        self._asked = asked
        self._random = random.Random(asked.seed)
        self._numbers = itertools.count()
        self._workers: dict[str, Worker] = {}
        cores = asked.cores / asked.per_machine
        for number, machine in enumerate(self.machines):
            shared: Recent[tuple[str, int], bool] = Recent(asked.cache_bytes * asked.per_machine)
            for slot in range(asked.per_machine):
                view = WorkerView(
                    name=f"worker-{number}-{slot}",
                    machine=f"machine-{number}",
                    rate=asked.rate * cores,
                    memory_bytes=asked.memory_bytes,
                    cores=cores,
                    link_bytes_s=asked.link_bytes_s,
                )
                chunks = shared if asked.shared_cache else Recent(asked.cache_bytes)
                self._workers[view.name] = Worker(view, machine, chunks, Recent(asked.cache_bytes))

    def submit(self, order: workload.Order) -> None:
        number = next(self._numbers)
        views = [self._view(worker, number % COORDINATORS) for worker in self._workers.values()]
        a, b = (self._cohort(source) for source in (order.a, order.b))
        plan = planner.plan(Request(a=a, b=b, **SYSTEMS[self._asked.system]), views)
        crew = placement.choose(plan, views, plan.seats)
        running = Running(order, Job(str(number), 1, plan, (), crew, self.clock.now), number % COORDINATORS)
        self.seats[order.size_class].append(plan.seats)
        for worker in (self._workers[each.name] for each in crew):
            worker.jobs.append(running)
            for name, size in costs.kept(plan).items():
                worker.cohorts.put(name, True, size)
        self.clock.after(costs.JOB_S, partial(self._tick, running))

    def _cohort(self, source: workload.Source) -> Cohort:
        name, markers = digest(str(source).encode()), workload.MARKERS
        samples = max(1, round(source.samples * self._asked.scale))
        norm = round(markers * costs.USUAL_SQUARE)
        return Cohort(id=name, digest=name, samples=samples, markers=markers, max_square_norm=norm)

    def _view(self, worker: Worker, coordinator: int) -> WorkerView:
        """A coordinator knows its own jobs, and the others' as they stood at the worker's last report."""
        now = self.clock.now
        worker.jobs = [each for each in worker.jobs if each.ended > now - REPORT_S]
        own = [each for each in worker.jobs if each.coordinator == coordinator and each.ended > now]
        heard = now if own else now - self._random.uniform(0, REPORT_S)
        others = (each for each in worker.jobs if each.coordinator != coordinator and each.order.at < heard)
        backlog_s = sum(each.remaining_s(now) for each in own) + sum(
            each.remaining_s(heard) for each in others
        )
        return msgspec.structs.replace(
            worker.view, backlog_s=backlog_s, cached=frozenset(worker.cohorts.keys()[-64:])
        )

    def _tick(self, running: Running) -> None:
        if not running.job.finished:
            running.job.tick(self.clock.now)
            running.history.append(running.job.remaining_s)
            self._decide(running)
            self.clock.after(TICK_S, partial(self._tick, running))

    def _decide(self, running: Running) -> None:
        for name in sorted(running.job.decide(self.clock.now).changed):
            for task in running.job.tasks_of(name):
                if task.id not in running.begun:
                    running.begun.add(task.id)
                    self._fetch(running, self._workers[name], task, _reads(running.job.plan, task))

    def _fetch(self, running: Running, worker: Worker, task: Task, reads: Iterator) -> None:
        """A few chunks at a time, so that a task which is called off stops fetching."""
        if not _is_wanted(running, worker, task):
            return
        plan, size = running.job.plan, 0
        absent = (read for read in reads if not worker.chunks.get(read[1]))
        for side, chunk, length in itertools.islice(absent, 4):
            worker.chunks.put(chunk, True, length)
            self.moved[_purpose(running, worker, task, side)] += length
            size += length
        if size:
            worker.machine.run(
                size / worker.view.link_bytes_s, partial(self._fetch, running, worker, task, reads)
            )
        elif isinstance(task, Multiply):
            worker.products.append(partial(self._multiply, running, worker, task))
            self._next_product(worker)
        elif isinstance(task, Decode):
            cpu_s = self._chore_s(running, worker, task, math.prod(plan.chunk_shape))
            worker.machine.run(cpu_s, partial(self._report, running, worker, task))

    def _next_product(self, worker: Worker) -> None:
        while worker.products and worker.multiplying < worker.view.slots:
            worker.products.pop(0)()

    def _multiply(self, running: Running, worker: Worker, task: Multiply, share: float = 1) -> None:
        """In slices, for the same reason."""
        plan = running.job.plan
        entries = len(plan.stripes[task.stripe].chunks) * math.prod(plan.grain)
        cpu_s = costs.TASK_S + entries * plan.markers * costs.price(plan, task.point) / self._asked.rate
        worker.multiplying += 1

        def go_on(left_s: float) -> None:
            if left_s > 0 and _is_wanted(running, worker, task):
                worker.machine.run(min(left_s, 0.3), partial(go_on, left_s - 0.3))
            else:
                worker.multiplying -= 1
                self._report(running, worker, task)
                self._next_product(worker)

        go_on(cpu_s)

    def _chore_s(self, running: Running, worker: Worker, task: Decode, entries: int) -> float:
        plan, rows = running.job.plan, 0
        if isinstance(task, Check):
            moved = {"store": STORED_BYTES * entries}
            for side, band in enumerate(plan.bands_of(task.chunk)):
                rows += plan.chunk_shape[side] * ((worker.view.name, side, band) not in running.sketched)
                running.sketched.add((worker.view.name, side, band))
        else:
            seats = running.job.crew.seats
            far = sum(seats[seat].name != worker.view.name for _, seat in task.holders[: plan.needed])
            moved = {"store": STORED_BYTES * entries, "pieces": far * costs.piece_bytes(plan)}
        self.moved.update({name: round(size) for name, size in moved.items()})
        sketch_s = rows * plan.markers * costs.SKETCH / self._asked.rate
        moving_s = sum(moved.values()) / worker.view.link_bytes_s
        return moving_s + sketch_s + (entries * costs.ENTRY_S + costs.CHUNK_S) / 4

    def _report(self, running: Running, worker: Worker, task: Task) -> None:
        def hear() -> None:
            job, order = running.job, running.order
            if not job.finished:
                job.reported(worker.view.name, Outcome(job.id, 1, task.id, "done"), self.clock.now)
                self._decide(running)
                if job.finished:
                    running.ended = self.clock.now
                    self.seconds[order.size_class].append(self.clock.now - order.at)

        self.clock.after(MESSAGE_S, hear)


def _is_wanted(running: Running, worker: Worker, task: Task) -> bool:
    seat = running.job.crew.by_name[worker.view.name]
    return task.id in seat.runs_like(task)


def _reads(plan: Plan, task: Task) -> Iterator[tuple[int, tuple[str, int], int]]:
    """The side, name and size of each input chunk that a task reads."""
    step, stripe = chunk_rows(plan.markers), plan.stripes[task.stripe]
    for side, cohort in enumerate((plan.a, plan.b)):
        spans = []
        if isinstance(task, Multiply):
            for block in blocks_read(plan.code, task.point, side):
                spans += tiling.block_rows(plan, side, (stripe.rows, stripe.columns)[side], block)
        elif isinstance(task, Check):
            spans = [tiling.band_rows(plan, side, plan.bands_of(task.chunk)[side])]
        for span in spans:
            for first in range(span.start // step * step, min(span.stop, cohort.samples), step):
                yield (
                    side,
                    (cohort.digest, first),
                    min(step, cohort.samples - first) * row_bytes(plan.markers),
                )


def _purpose(running: Running, worker: Worker, task: Task, side: int) -> str:
    if not isinstance(task, Multiply):
        return "checks"
    if costs.reads_whole(running.job.plan, side):
        return "read whole"
    if task.insurance:
        return "insurance"
    return "own blocks" if task.point == running.job.crew.by_name[worker.view.name].point else "borrowed"


def summary(pool: Pool, seconds: float) -> str:
    busy = sorted(machine.busy_s for machine in pool.machines)
    moved = ", ".join(f"{name} {size / 1e9:.0f}" for name, size in sorted(pool.moved.items()))
    lines = [
        f"{pool.moved.total() / 1e9:.0f} GB: {moved}",
        f"{sum(busy):.0f} CPU-s; cores busy a machine: {sum(busy) / len(busy) / seconds:.2f} on average, "
        f"{busy[-1] / seconds:.2f} at most",
    ]
    for name in workload.CLASSES:
        if took := pool.seconds[name]:
            p50, p99 = (results.percentile(took, share) for share in (0.5, 0.99))
            seats = results.percentile(pool.seats[name], 0.5)
            lines.append(f"{name}: p50 {p50:.2f} s, p99 {p99:.2f} s, {seats:.0f} workers")
    return "\n".join(lines)


def main(argv: Sequence[str] | None = None) -> Pool:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.dry_traffic", description=__doc__)
    add = parser.add_argument
    add("--system", choices=SYSTEMS, default="kinmul")
    add("--seed", type=int, default=1)
    add("--jobs", type=int, default=1000)
    add("--seconds", type=float, default=330)
    add("--scale", type=float, default=0.2)
    add("--machines", type=int, default=150)
    add("--cores", type=int, default=1, help="of a machine")
    add("--per-machine", type=int, default=4, help="workers")
    add("--rate", type=float, default=1.1e12, help="multiply-adds a second, of a core")
    add("--link-bytes-s", type=float, default=120e6)
    add("--memory-bytes", type=int, default=620_000_000)
    add("--cache-bytes", type=int, default=1_500_000_000)
    add("--shared-cache", action="store_true", help="the workers of a machine read each other's")
    asked = parser.parse_args(argv)
    pool = Pool(asked)
    for order in workload.orders(workload.Traffic(asked.seed, asked.jobs, asked.seconds, asked.jobs // 10)):
        if order.kind != "repeat":
            pool.clock.after(order.at, partial(pool.submit, order))
    pool.clock.run()
    print(summary(pool, asked.seconds))
    return pool


if __name__ == "__main__":
    main()
