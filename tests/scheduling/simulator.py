"""The real job machine and reply filter, in a world with a fake clock where everything else goes wrong.

    python -m tests.scheduling.simulator 0 100000     # these seeds, on all cores
    python -m tests.scheduling.simulator 4711         # replays one, and prints what happens

Workers, the network and the ledger are models, so Freivalds' test and fencing are assumed here and held by
other tests. A reply's bytes only say whether it is right. tests/test_safeguards.py makes each check fail.
"""

import heapq
import itertools
import multiprocessing
import random
import sys
from collections import Counter
from dataclasses import dataclass, field

import msgspec

from kinmul.kernel.operand import DOSAGE
from kinmul.scheduling.job import Job
from kinmul.scheduling.messages import Audit, Check, Fault, Multiply, Outcome
from kinmul.scheduling.plan import Plan, Product, Reducer
from kinmul.scheduling.pool import WorkerView
from kinmul.scheduling.replies import Pieces, Tag, seal
from tests.scheduling.examples import cohort

TICK_S = 0.25
STORM_S = 15  # after this no new fault strikes, and the passing ones end
OUTAGE_S = 40  # of the store: longer than a job bears errors
LIMIT_S = 900
VICES = ("stale-epoch", "wrong-point", "duplicate", "miscompute", "misdecode", "misstore", "misjudge")


class Broken(AssertionError):
    """A promise was not kept."""


def promise(number, kept, what):
    if not kept:
        raise Broken(f"promise {number}: {what}")


@dataclass(eq=False)
class Worker:
    view: WorkerView
    slowness: float
    vice: str = ""
    state: str = "up"  # or paused, cut (from its peers only), dead
    life: int = 0
    epoch: int = 0
    sequence: int = -1
    tasks: dict = field(default_factory=dict)
    outcomes: dict = field(default_factory=dict)
    held: set = field(default_factory=set)

    def forget(self):
        self.tasks, self.outcomes, self.held, self.sequence = {}, {}, set(), -1


@dataclass(eq=False)
class Owner:
    job: Job
    lives: dict
    frozen_until: float = 0
    uncommitted: list = field(default_factory=list)


def random_plan(draw):
    p, q = draw.choice([(1, 1), (1, 2), (1, 4), (3, 1), (2, 2), (2, 3)])
    down = draw.randint(1, 4)
    symmetric = p == q and draw.random() < 0.3
    return Plan(
        a=cohort(down * p * 100),
        b=cohort((down if symmetric else draw.randint(1, 3)) * q * 100),
        products=(Product(DOSAGE, DOSAGE, 0, 9),),
        reducer=Reducer(draw.choice(["table", "table", "kinship"])),
        scheme="uncoded" if p * q == 1 and draw.random() < 0.7 else "polynomial",
        basis=draw.choice(["monomial", "lagrange"]),
        p=p,
        q=q,
        workers=max(2, p * q + draw.randint(0, 3)),
        primes=(65521,),
        grain=(100, 100),
        stripe_bands=(draw.randint(1, 2), draw.randint(1, 2)),
        symmetric=symmetric,
        teams=1 if p * q == 1 else draw.choice([1, 1, 2, 3]),
    )


class World:
    def __init__(self, seed, verbose=False):
        self.draw = draw = random.Random(seed)
        self.verbose = verbose
        self.now = 0.0
        self.events, self.count = [], itertools.count()
        self.plan = random_plan(draw)
        self.loss, self.echo = draw.choice([0, 0.05, 0.3]), draw.choice([0, 0.2])
        self.seen = Counter()
        self.workers = self._hire(draw)
        self.epoch, self.committed, self.done = 0, {}, False  # the ledger
        self.quarantined = set()
        self.stored, self.passed_by = {}, {}  # by digest: who made it, and who vouched for it in an epoch
        self.makers = []  # a stored chunk's size is its place in here, which tells equal chunks apart
        self.store_back_at = draw.choice([0, 0, 0, 0, OUTAGE_S])
        self.owners = []

    def _hire(self, draw):
        count = self.plan.seats + draw.choice([0, 0, 2])
        machines = draw.choice([1, count, count, count - 1])
        workers = [
            Worker(
                WorkerView(
                    name=f"w{n}",
                    machine=f"m{n % machines}",
                    rate=6e9,
                    memory_bytes=1 << 30 * (count % 2),
                    cores=draw.choice([1, 2]),
                ),
                draw.choice([1, 1, 1, 3, 30]),
            )
            for n in range(count)
        ]
        # As many as the code is said to tolerate never come back. It takes two machines to decode and check.
        most = min(self.plan.workers - self.plan.needed, (count if machines == 1 else machines) - 2)
        doomed = draw.sample(workers, draw.randint(0, most))
        for worker in doomed:
            self.at(draw.uniform(0, 3), self.strike, worker, draw.choice(["paused", "dead"]), None)
        sound = [worker for worker in workers if worker not in doomed]
        if len(sound) > 3 and draw.random() < 0.6:
            draw.choice(sound).vice = draw.choice(VICES)
        for _ in range(draw.choice([0, 2, 8])):
            start = draw.uniform(0, STORM_S) * draw.random()
            fault = draw.choice(["paused", "dead", "cut"])
            self.at(start, self.strike, draw.choice(sound), fault, draw.expovariate(0.3))
        return {worker.view.name: worker for worker in workers}

    def at(self, delay, action, *arguments):
        heapq.heappush(self.events, (self.now + delay, next(self.count), action, arguments))

    def send(self, action, *arguments):
        """Perhaps not at all, perhaps twice, and in no order."""
        for _ in range((self.draw.random() >= self.loss) + (self.draw.random() < self.echo)):
            self.at(self.draw.expovariate(50 if self.draw.random() < 0.9 else 0.7), action, *arguments)

    def run(self):
        self.take_over()
        for _ in range(self.draw.choice([0, 0, 1, 3])):
            self.at(self.draw.uniform(0, STORM_S) * self.draw.random(), self.take_over)
        for _ in range(self.draw.choice([0, 0, 4])):
            self.at(self.draw.uniform(0, 3), self.evict, self.draw.choice(list(self.workers.values())))
        self.at(TICK_S, self.tick)
        while not self.done:
            self.now, _, action, arguments = heapq.heappop(self.events)
            if self.verbose and action != self.tick:
                shown = [each.view.name if isinstance(each, Worker) else each for each in arguments]
                print(
                    f"{self.now:8.3f} {action.__name__}",
                    *(each for each in shown if not isinstance(each, Owner)),
                )
            action(*arguments)
            job = self.owners[-1].job
            promise(1, not job.failure, f"the job failed for no good reason: {job.failure}")
            promise(3, self.now < LIMIT_S, f"the job never ended; it says it waits for {job.waiting_for}")
        promise(1, set(self.committed) == set(self.plan.chunks), "the job is done with chunks missing")
        return self.seen

    # Faults

    def strike(self, worker, state, seconds):
        if worker.state == "up" or seconds is None:
            worker.state = state
            self.seen[state if seconds else "lost for good"] += 1
            if state == "dead":
                worker.forget()
            if seconds is not None:
                self.at(seconds, self.recover, worker)

    def evict(self, worker):
        """It drops its replies for want of memory, and tells nobody."""
        self.seen["evicted"] += bool(worker.held)
        worker.held = set()

    def recover(self, worker):
        worker.life += worker.state == "dead"
        worker.state = "up"

    def take_over(self):
        """The old owner has crashed, or is only frozen and will carry on as if nothing had happened."""
        if self.owners:
            self.owners[-1].frozen_until = self.now + self.draw.choice([0, 2, LIMIT_S])
            self.seen["takeover"] += 1
        self.epoch += 1
        views = [w.view for name, w in self.workers.items() if name not in self.quarantined]
        job = Job("job", self.epoch, self.plan, set(self.committed), views[: self.plan.seats], self.now)
        self.owners.append(Owner(job, {name: worker.life for name, worker in self.workers.items()}))

    # Coordinators

    def tick(self):
        for owner in self.owners:
            if owner.frozen_until <= self.now:
                self.watch_workers(owner)
                owner.job.tick(self.now)
                self.decide(owner, everyone=self.draw.random() < 0.5)
                self.commit(owner)
        self.at(TICK_S, self.tick)

    def watch_workers(self, owner):
        """Failures are noticed late, and in the storm also imagined."""
        job = owner.job
        for name, worker in self.workers.items():
            live = worker.state in ("up", "cut") and name not in self.quarantined
            if self.now < STORM_S and self.draw.random() < 0.02:
                live = False
            if (seat := job.crew.by_name.get(name)) is None:
                if live and job.vacancies > 0:
                    owner.lives[name] = worker.life
                    job.recruit([worker.view], self.now)
            elif owner.lives[name] != worker.life and self.draw.random() < 0.5:
                owner.lives[name] = worker.life
                job.worker_down(name, self.now, for_good=True)
            elif seat.up != live and self.draw.random() < 0.4:
                job.worker_up(name, self.now) if live else job.worker_down(name, self.now)

    def decide(self, owner, everyone=False):
        job = owner.job
        instructions = job.decide(self.now)
        owner.uncommitted += instructions.verified
        for name, reason in instructions.quarantine:
            promise(6, self.workers[name].vice, f"{name} is sound, but was quarantined: it {reason}")
            self.quarantined.add(name)
            self.seen["caught " + self.workers[name].vice] += 1
        up = sum(seat.up for seat in job.crew.seats)
        promise(5, up or job.finished or job.waiting_for, "nobody works on the job and it does not say so")
        roster = [seat.name for seat in job.crew.seats]
        for name in roster if everyone else sorted(instructions.changed):
            tasks = job.tasks_of(name)
            promise(6, len(tasks) <= 8, f"{name} has {len(tasks)} tasks, and queues are to be bounded")
            self.send(
                self.obey, self.workers[name], job.epoch, next(self.count), tasks, job.open_stripes, roster
            )

    def commit(self, owner):
        if owner.job.epoch != self.epoch:  # fenced
            if self.draw.random() < 0.1:
                owner.frozen_until = LIMIT_S
            return
        for each in owner.uncommitted:
            promise(2, each.digest == f"right {each.chunk}", f"'{each.digest}' went into the table")
            maker, judges = self.makers[each.size], self.passed_by.get((self.epoch, each.digest), ())
            promise(2, any(may_judge(*judge, maker) for judge in judges), "no other machine checked a chunk")
            promise(6, each.chunk not in self.committed, "a committed chunk was made again")
            self.committed[each.chunk] = each.digest
        owner.uncommitted.clear()
        self.done = owner.job.finished

    def hear(self, worker, outcome):
        """Every owner hears every report, as if addresses too were mixed up."""
        for owner in self.owners:
            if owner.frozen_until <= self.now:
                job, name = owner.job, worker.view.name
                stale = outcome.epoch != job.epoch and name in job.crew.by_name
                before = stale and job.tasks_of(name)
                job.reported(name, outcome, self.now)
                promise(4, not stale or job.tasks_of(name) == before, "another epoch's report was believed")
                self.decide(owner)

    # Workers

    def obey(self, worker, epoch, sequence, tasks, keep, roster):
        if worker.state in ("paused", "dead") or (epoch, sequence) <= (worker.epoch, worker.sequence):
            return
        if epoch > worker.epoch:
            worker.forget()
        worker.epoch, worker.sequence = epoch, sequence
        worker.held = {reply for reply in worker.held if reply[0] in keep}
        for task in tasks:
            if task.id in worker.outcomes:
                self.send(self.hear, worker, worker.outcomes[task.id])
            elif task.id not in worker.tasks:
                self.at(
                    self.draw.uniform(0.05, 0.4) * worker.slowness, self.perform, worker, epoch, task, roster
                )
        worker.tasks = {task.id: task for task in tasks}

    def perform(self, worker, epoch, task, roster):
        if epoch != worker.epoch or task.id not in worker.tasks or task.id in worker.outcomes:
            return
        if worker.state == "paused":
            self.at(1, self.perform, worker, epoch, task, roster)
            return
        outage = self.now < self.store_back_at and not isinstance(task, Multiply)
        if outage or (self.now < STORM_S and self.draw.random() < 0.02):
            result = {"status": "unavailable", "detail": "the store"}
        elif isinstance(task, Multiply):
            worker.held.add((task.stripe, task.point))
            result = {"status": "done"}
        elif type(task) is Check:
            result = self.check(worker, task, roster)
        else:
            result = self.decode(worker, task, roster)
        worker.outcomes[task.id] = Outcome("job", epoch, task.id, **result)
        self.send(self.hear, worker, worker.outcomes[task.id])

    def gather(self, worker, task, roster):
        points = [point for point, _ in task.holders]
        promise(4, len(set(points)) == len(points) >= self.plan.needed, f"a decode was ordered from {points}")
        pieces, used, faults = Pieces(2), [], []
        for point, seat in task.holders:
            holder, tag = (
                self.workers[roster[seat]],
                Tag("job", "", worker.epoch, task.stripe, task.chunk, point),
            )
            if holder is not worker and (holder.state, worker.state) != ("up", "up"):
                faults.append(Fault(point, seat, "silent"))
            elif holder.epoch != worker.epoch or (task.stripe, point) not in holder.held:
                faults.append(Fault(point, seat, "gone"))
            elif flaw := pieces.offer(tag, answer(holder, tag)):
                faults.append(Fault(point, seat, "spoiled", flaw))
            elif len(used) < self.plan.needed:
                promise(4, holder.vice not in VICES[:3], f"a decode took a reply spoiled by {holder.vice}")
                used.append((point, seat))
        wrong = tuple(
            Fault(n, seat, "spoiled", "miscomputed") for n, seat in used if pieces.by_point[n] != b"ok"
        )
        return tuple(used), tuple(faults), wrong

    def decode(self, worker, task, roster):
        used, faults, wrong = self.gather(worker, task, roster)
        if len(used) < self.plan.needed:
            return {"status": "short", "faults": faults}
        if isinstance(task, Audit):
            right = task.digest == f"right {task.chunk}"
            return {"status": "short", "faults": wrong} if wrong else {"status": "done" if right else "wrong"}
        digest = f"{'wrong' if wrong or worker.vice == 'misdecode' else 'right'} {task.chunk}"
        self.stored.setdefault(digest, []).append(worker)
        self.makers.append(worker)
        size = len(self.makers) - 1
        return {"status": "done", "digest": digest, "size": size, "used": used, "faults": faults}

    def check(self, worker, task, roster):
        makers = self.stored[task.digest]
        if all(maker.vice == "misstore" for maker in makers):
            return {"status": "garbled"}
        if task.holders:
            used, faults, _ = self.gather(worker, task, roster)
            if len(used) < self.plan.needed:
                return {"status": "short", "faults": faults}
        if task.digest != f"right {task.chunk}" or worker.vice == "misjudge":
            return {"status": "wrong"}
        machines = {self.workers[name].view.machine for name in roster}
        self.passed_by.setdefault((worker.epoch, task.digest), []).append((worker, len(machines)))
        return {"status": "done"}


def may_judge(judge, machines, maker):
    return judge is not maker and (judge.view.machine != maker.view.machine or machines == 1)


def answer(holder, tag):
    spoiled = {"stale-epoch": {"epoch": tag.epoch - 1}, "wrong-point": {"point": tag.point ^ 1}}
    piece = seal(
        msgspec.structs.replace(tag, **spoiled.get(holder.vice, {})),
        b"no" if holder.vice == "miscompute" else b"ok",
    )
    return [piece, piece] if holder.vice == "duplicate" else [piece]


def simulate(seed):
    try:
        return World(seed).run()
    except Exception as error:
        raise Broken(f"{error!r}; replay with: python -m tests.scheduling.simulator {seed}") from error


if __name__ == "__main__":
    if len(sys.argv) == 2:
        World(int(sys.argv[1]), verbose=True).run()
    else:
        seeds = range(int(sys.argv[1]), int(sys.argv[2]))
        with multiprocessing.Pool() as processes:
            print(
                len(seeds),
                "schedules passed:",
                dict(sum(processes.imap_unordered(simulate, seeds, 50), Counter())),
            )
