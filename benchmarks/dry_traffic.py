"""Traffic on a model of a pool, in a minute on one core: what the scheduling moves, and what that costs.

The planner, the placement and each job's machine are the real ones. A machine is a processor shared by the
tasks on it, which pay the cost model's prices, and every byte is paid for by whoever receives it. Uploads,
the store's own limits and the nodes' upkeep are left out, so compare options by it and promise nothing.
"""

import argparse
import itertools
import math
import random
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial

import msgspec

from benchmarks import results, spells, workload
from benchmarks.dry_machines import Action, Clock, Machine
from kinmul.coding.encode import blocks_read
from kinmul.genotypes.chunks import chunk_rows, digest, row_bytes
from kinmul.scheduling import costs, placement, planner, tiling
from kinmul.scheduling.job import Job
from kinmul.scheduling.messages import Check, Decode, Fault, Multiply, Outcome, Task
from kinmul.scheduling.plan import Cohort, Plan, Request
from kinmul.scheduling.pool import WorkerView
from kinmul.worker.cache import Recent

COORDINATORS = 3
REPORT_S = 4.0  # between a worker's reports to a coordinator that has no job on it
NOTICE_S = 1.0  # until a coordinator that is calling a worker knows it for silent or slow
TICK_S = 0.1
MESSAGE_S = 0.005
STORED_BYTES = 1.3  # an entry
SYSTEMS: dict[str, dict] = {
    "kinmul": {},
    "split-both": {"split_both": True},
    "uncoded": {"scheme": "uncoded"},
}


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
        views = self._views(number % COORDINATORS)
        a, b = (self._cohort(source) for source in (order.a, order.b))
        plan = planner.plan(Request(a=a, b=b, **SYSTEMS[self._asked.system]), views)
        crew = placement.choose(plan, views, plan.seats)
        running = Running(order, Job(str(number), 1, plan, (), crew, self.clock.now), number % COORDINATORS)
        self.seats[order.size_class].append(plan.seats)
        self._brief(running, crew)
        self.clock.after(costs.JOB_S, partial(self._tick, running))

    def _brief(self, running: Running, crew: list[WorkerView]) -> None:
        for worker in (self._workers[each.name] for each in crew):
            worker.jobs.append(running)
            if worker.machine.answers(self.clock.now):
                for name, size in costs.kept(running.job.plan).items():
                    worker.cohorts.put(name, True, size)

    def _cohort(self, source: workload.Source) -> Cohort:
        name, markers = digest(str(source).encode()), workload.MARKERS
        samples = max(1, round(source.samples * self._asked.scale))
        norm = round(markers * costs.USUAL_SQUARE)
        return Cohort(id=name, digest=name, samples=samples, markers=markers, max_square_norm=norm)

    def _views(self, coordinator: int) -> list[WorkerView]:
        return [self._view(worker, coordinator) for worker in self._workers.values()]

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
            worker.view,
            live=worker.machine.answers(heard - NOTICE_S),
            slow=worker.machine.ailment(heard - NOTICE_S) == "slowed",
            backlog_s=backlog_s,
            cached=frozenset(worker.cohorts.keys()[-64:]),
        )

    def _tick(self, running: Running) -> None:
        if not running.job.finished:
            self._watch(running)
            running.job.tick(self.clock.now)
            running.history.append(running.job.remaining_s)
            self._decide(running)
            self.clock.after(TICK_S, partial(self._tick, running))

    def _watch(self, running: Running) -> None:
        job, now = running.job, self.clock.now
        for seat in job.crew.seats if now > running.order.at + NOTICE_S else ():
            machine = self._workers[seat.name].machine
            if machine.answers(now) and not seat.up:
                job.worker_up(seat.name, now)
            elif seat.up and not (machine.answers(now) or machine.answers(now - NOTICE_S)):
                job.worker_down(seat.name, now, for_good=machine.ailment(now) == "rebooting")
        if job.vacancies > 0:
            crew = [self._workers[name].view for name in job.crew.by_name]
            recruits = placement.choose(job.plan, self._views(running.coordinator), job.vacancies, crew)
            job.recruit(recruits, now)
            self._brief(running, recruits)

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
        job, order = running.job, running.order
        outcome, delay_s = Outcome(job.id, 1, task.id, "done"), MESSAGE_S
        if type(task) is Decode:
            silent = tuple(
                Fault(point, seat, "silent")
                for point, seat in task.holders
                if not self._workers[job.crew.seats[seat].name].machine.answers(self.clock.now)
            )
            if len(task.holders) - len(silent) < job.plan.needed:
                outcome, delay_s = Outcome(job.id, 1, task.id, "short", faults=silent), task.patience_s

        def hear() -> None:
            if not job.finished:
                job.reported(worker.view.name, outcome, self.clock.now)
                self._decide(running)
                if job.finished:
                    running.ended = self.clock.now
                    self.seconds[order.size_class].append(self.clock.now - order.at)

        self.clock.after(delay_s, hear)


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
            p50, p90, p99 = (results.percentile(took, share) for share in (0.5, 0.9, 0.99))
            seats = results.percentile(pool.seats[name], 0.5)
            lines.append(f"{name}: p50 {p50:.2f} s, p90 {p90:.2f} s, p99 {p99:.2f} s, {seats:.0f} workers")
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
    add("--impair", type=float, nargs="?", const=spells.SHARE, default=0, metavar="SHARE")
    asked = parser.parse_args(argv)
    pool = Pool(asked)
    for spell in spells.changing(asked.machines, asked.impair, asked.seed, 0, asked.seconds + 60):
        pool.machines[spell.machine].suffer(spell)
    for order in workload.orders(workload.Traffic(asked.seed, asked.jobs, asked.seconds, asked.jobs // 10)):
        if order.kind != "repeat":
            pool.clock.after(order.at, partial(pool.submit, order))
    pool.clock.run()
    print(summary(pool, asked.seconds))
    return pool


if __name__ == "__main__":
    main()
