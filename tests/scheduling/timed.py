"""The real scheduler on a pool that keeps to the cost model, so that what a policy gains can be seen.

Products vary by a tenth, and nothing goes wrong but what a test asks for. Workers queue, wait for each
other and report as the real ones do. `simulator.py` is the place for faults of every kind.
"""

import heapq
import itertools
import math
import random
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from msgspec.structs import replace

from kinmul.planning import costs
from kinmul.protocol.tasks import (
    IDLE_TIME,
    Check,
    Decode,
    Fault,
    Multiply,
    Outcome,
    Probe,
    passes_a_straggler,
)
from kinmul.scheduling.events import Outranked, PoolSeen, TaskEnded, TimePassed, WorkerDown, WorkerSilent
from kinmul.scheduling.job import JobScheduler
from tests.scheduling.simulator import promise_bounded

LATENCY_S = 0.002
TICK_S, SURVEY_S = 0.05, 0.5
SILENT_S, NOTICED_S = 0.15, 1.0  # until the coordinator hears of a stalled worker, and takes it for down


@dataclass(eq=False)
class Worker:
    view: object
    stalled_at: float = math.inf  # for good
    slowness: float = 1
    slow_between: tuple = (0, math.inf)
    lent_between: tuple = (0, 0)  # to a more urgent job, so that it finishes nothing
    inputs_at: float = 0  # it can begin nothing before it has fetched them
    mute: bool = False  # it never reports a product
    failing: bool = False  # every product ends at once, for want of a disk
    tasks: dict = field(default_factory=dict)  # as last assigned
    running: dict = field(
        default_factory=dict
    )  # products, by task and stripe: when each began, and its seconds
    parts: dict = field(default_factory=dict)  # by task: its stripes that have not ended, each as a task
    walls_s: Counter = field(default_factory=Counter)  # by task
    ended: dict = field(default_factory=dict)  # outcomes and their times, until they are acknowledged
    checking_until: float = 0
    report_delay_s: float = 0
    call: int = 0  # the number of the assignment that it has yet to answer
    begun: list = field(default_factory=list)  # every task, stripe by stripe
    most_held: int = 0
    paused_s: Counter = field(default_factory=Counter)  # that each parity under way has yet to make up for


class Timed:
    """Without `timeouts` the scheduler never hears that time passes or that a worker is silent."""

    checks_take_cores = True  # from parity. They never do from other products
    is_crowded = False

    def __init__(self, plan, pool, *, timeouts=True, done=(), **options):
        self.plan, self.timeouts = plan, timeouts
        self.timing = costs.timing(plan, pool)
        self.core_rate = statistics.median(view.rate / view.cores for view in pool)
        self.workers = {view.name: Worker(view) for view in pool}
        self.job = JobScheduler("job", 1, plan, done, pool, 0, **options)
        self.groups = [
            [self.workers[slot.name] for slot in group.members if slot] for group in self.job.state.groups
        ]
        self.segments = self.tile_bytes = 0
        self.cpu_s = 0.0  # of all tasks, including those that were cancelled
        self.now, self.events, self.count = 0.0, [], itertools.count(1)
        self.made, self.waiting = set(), defaultdict(list)  # by the task and stripe of a result
        self.calls, self.committed, self.inbox, self.answered = Counter(), [], [], set()

    def run(self, limit_s=600):
        """Returns the job's seconds, which are infinite if it does not end."""
        self.decide()
        if self.timeouts:
            self.at(TICK_S, self.tick, 1)
        while self.events and not self.job.finished and self.now < limit_s:
            self.now, _, action, arguments = heapq.heappop(self.events)
            action(*arguments)
        for worker in self.workers.values() if self.job.finished else ():
            self.stop(worker, list(worker.running))
        assert not (self.job.failure or self.job.quarantined)
        return self.now if self.job.finished else math.inf

    def begun(self, kind, workers=None):
        everyone = self.workers.values() if workers is None else workers
        return [task for worker in everyone for task in worker.begun if isinstance(task, kind)]

    def at(self, delay_s, action, *arguments):
        heapq.heappush(self.events, (self.now + delay_s, next(self.count), action, arguments))

    # The coordinator

    def tick(self, number):
        down = {name for name, each in self.workers.items() if each.stalled_at + NOTICED_S <= self.now}
        self.inbox += [
            WorkerDown(slot.name) for slot in self.job.state.slots if slot.up and slot.name in down
        ]
        self.inbox += [
            WorkerSilent(name)
            for name in self.job.state.by_name
            if 0 <= self.now - self.workers[name].stalled_at - SILENT_S < TICK_S
        ]
        if number % round(SURVEY_S / TICK_S) == 0:
            self.inbox.append(Outranked({name: self.lent_s(each) for name, each in self.workers.items()}))
            self.inbox.append(
                PoolSeen([replace(w.view, live=n not in down) for n, w in self.workers.items()])
            )
        self.inbox.append(TimePassed(is_crowded=self.is_crowded))
        self.decide()
        self.at(TICK_S, self.tick, number + 1)

    def hear(self, worker, outcomes):
        if not self.answered:
            self.at(LATENCY_S, self.decide)  # one turn of the loop takes several reports
        self.answered.add(worker.view.name)
        self.inbox += [TaskEnded(worker.view.name, each) for each in outcomes]

    def decide(self):
        job, events, answered, self.inbox, self.answered = self.job, self.inbox, self.answered, [], set()
        instructions = job.handle(events, self.now)
        self.segments += len(instructions.commit)
        for each in instructions.commit:
            self.committed += [
                replace(each, tile=tile, following=()) for tile in (each.tile, *each.following)
            ]
        for name in () if job.finished else sorted(instructions.send | answered):
            worker, tasks = self.workers[name], job.tasks_of(name)
            promise_bounded(self.plan, worker.view, tasks)
            worker.most_held = max(
                worker.most_held, sum(run.stripe.size for run in job.state.by_name[name].held.values())
            )
            self.calls[name] += 1
            self.at(LATENCY_S, self.apply, worker, tasks, job.report_delay_s(name))

    # The workers

    def apply(self, worker, tasks, report_delay_s):
        if self.now >= worker.stalled_at:
            return
        if tasks and isinstance(tasks[-1], Probe):
            *tasks, probe = tasks
            self.probe(worker, probe)
        known, worker.tasks = worker.tasks, {task.id: task for task in tasks}
        self.stop(worker, [each for each in worker.running if each[0] not in worker.tasks])
        worker.ended = {number: each for number, each in worker.ended.items() if number in worker.tasks}
        worker.call, worker.report_delay_s = next(self.count), report_delay_s
        for outcome, ended_at in worker.ended.values():
            self.plan_report(worker, outcome, ended_at)
        for task in tasks:
            if task.id not in known:
                worker.parts[task.id] = task.one_by_one(self.plan)
                for part in () if isinstance(task, Multiply) else worker.parts[task.id]:
                    if self.timeouts:
                        self.at(task.timeout_s, self.give_up, worker, part)
                    self.fetch(worker, part)
        self.multiply(worker)

    def probe(self, worker, task):
        slots = self.job.state.slots
        used = tuple(each for each in task.slots if self.workers[slots[each].name].stalled_at > self.now)
        self.at(LATENCY_S, self.hear, worker, [Outcome("job", 1, task.id, "done", used=used)])

    def multiply(self, worker):
        queue = [
            part
            for number, task in worker.tasks.items()
            if isinstance(task, Multiply) and number not in worker.ended
            for part in worker.parts[number]
            if (number, part.stripe) not in worker.running and self.has_rows(worker, part)
        ]
        for task in sorted(queue, key=lambda each: each.priority):
            parity = self.parity_under_way(worker) if task.priority < IDLE_TIME else []
            if len(worker.running) - len(parity) >= worker.view.threads:
                break
            worker.begun.append(task)
            seconds = self.timing.product_s * self.price(task) * self.slowness(worker)
            seconds *= random.Random(task.stripe * 4096 + task.point).uniform(0.9, 1.1)
            worker.running[task.id, task.stripe] = self.now, seconds
            if parity and len(worker.running) > worker.view.threads:
                worker.paused_s[parity[0]] += seconds
            if worker.failing:
                self.at(0, self.end, worker, task, {}, "unavailable")
            else:
                self.at(
                    max(0, worker.inputs_at - self.now) + seconds, self.end, worker, task, {"wall_s": seconds}
                )

    def has_rows(self, worker, task):
        return True

    def stop(self, worker, products):
        for began, seconds in map(worker.running.pop, products):
            self.cpu_s += min(seconds, min(self.now, worker.stalled_at) - began)

    def price(self, task):
        return self.plan.relative_price(task.point)

    def parity_under_way(self, worker):
        """It gives way to every other task."""
        return sorted(each for each in worker.running if worker.tasks[each[0]].priority >= IDLE_TIME)

    def fetch(self, worker, task):
        """A tile task begins once enough of its sources exist on workers that answer."""
        if (
            task.id not in worker.tasks
            or (task.id, task.stripe, "begun") in self.made
            or self.now >= worker.stalled_at
            or not self.has_rows(worker, task)
        ):
            return
        sources, needed = (task.replies, self.plan.needed) if isinstance(task, Decode) else ([task.source], 1)
        there = [
            each.task
            for each in sources
            if (each.task, task.stripe) in self.made and not self.is_stalled(each)
        ]
        if len(there) < needed:
            for each in sources:
                awaited = each.task, task.stripe
                if awaited not in self.made and (worker, task) not in self.waiting[awaited]:
                    self.waiting[awaited].append((worker, task))
            return
        self.made.add((task.id, task.stripe, "begun"))
        worker.begun.append(task)
        seconds = self.timing.check_s / (1 if self.plan.systematic else 2) * self.slowness(worker)
        self.cpu_s += seconds
        worker.checking_until = max(self.now, worker.checking_until) + seconds / worker.view.threads
        for each in self.parity_under_way(worker) if self.checks_take_cores else ():
            worker.paused_s[each] += seconds / worker.view.threads
        used = () if isinstance(task, Check) else tuple(there[:needed])
        maker = self.workers[self.job.state.slots[sources[0].slot].name]
        fields = {"used": used, "source_cpu_s": maker.walls_s[sources[0].task]}
        self.at(max(seconds, worker.checking_until - self.now), self.end, worker, task, fields)

    def give_up(self, worker, task):
        if task.id in worker.tasks and (task.id, task.stripe, "begun") not in self.made:
            sources = task.replies if isinstance(task, Decode) else [task.source]
            if faults := tuple(Fault(each.task, "silent") for each in sources if self.is_stalled(each)):
                self.end(worker, task, {"faults": faults}, "short")
            else:
                self.at(task.timeout_s, self.give_up, worker, task)

    def end(self, worker, task, fields, status="done"):
        if task.id not in worker.tasks or self.now >= worker.stalled_at:
            return
        if paused_s := worker.paused_s.pop((task.id, task.stripe), 0):
            self.at(paused_s, self.end, worker, task, fields, status)
            return
        if lent_s := self.lent_s(worker):
            self.at(
                lent_s + self.timing.product_s * isinstance(task, Multiply),
                self.end,
                worker,
                task,
                fields,
                status,
            )
            return
        worker.parts[task.id].remove(task)
        worker.walls_s[task.id] += fields.get("wall_s", 0)
        if task.id not in worker.ended and (status != "done" or not worker.parts[task.id]):
            fields = fields | {
                "wall_s": worker.walls_s[task.id],
                "size": self.tile_bytes * (1 + len(worker.tasks[task.id].following)),
            }
            worker.ended[task.id] = Outcome("job", 1, task.id, status, **fields), self.now
            self.plan_report(worker, *worker.ended[task.id])
        if status == "done":
            self.made.add((task.id, task.stripe))
            for each in self.waiting.pop((task.id, task.stripe), ()):
                self.at(LATENCY_S, self.fetch, *each)
        if isinstance(task, Multiply):
            self.stop(worker, [(task.id, task.stripe)])
            self.multiply(worker)

    def plan_report(self, worker, outcome, ended_at):
        if self.is_told(worker, outcome):
            on_tiles = {number for number, task in worker.tasks.items() if not isinstance(task, Multiply)}
            at_once = outcome.status != "done" or (on_tiles and on_tiles <= worker.ended.keys())
            at_once = at_once or passes_a_straggler(self.plan, worker.tasks[outcome.task])
            due = ended_at + (0 if at_once else worker.report_delay_s)
            self.at(max(0, due - self.now), self.report, worker, worker.call)

    def is_told(self, worker, outcome):
        return not (worker.mute and isinstance(worker.tasks[outcome.task], Multiply))

    def report(self, worker, call):
        if call and call == worker.call and self.now < worker.stalled_at:
            worker.call = 0
            self.at(
                LATENCY_S,
                self.hear,
                worker,
                [each for each, _ in worker.ended.values() if self.is_told(worker, each)],
            )

    def is_stalled(self, source):
        return self.workers[self.job.state.slots[source.slot].name].stalled_at <= self.now

    def lent_s(self, worker):
        return max(0, worker.lent_between[1] - self.now) * (self.now >= worker.lent_between[0])

    def slowness(self, worker):
        slowed = worker.slow_between[0] <= self.now < worker.slow_between[1]
        return (worker.slowness if slowed else 1) * self.core_rate * worker.view.cores / worker.view.rate
