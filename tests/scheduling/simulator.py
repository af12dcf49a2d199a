"""The real job machine and reply filter, in a world with a fake clock where everything else goes wrong.

    python -m tests.scheduling.simulator 0 100000     # these seeds, on all cores
    python -m tests.scheduling.simulator 4711         # replays one, and prints what happens

Workers, the network and the ledger are models, so Freivalds' test and fencing are assumed here and held by
other tests. A reply's bytes only say whether it is right. tests/test_safeguards.py makes each check fail.
"""

import heapq
import itertools
import math
import multiprocessing
import random
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from msgspec.structs import replace

from kinmul.analyses.kinship import KinshipReducer
from kinmul.analyses.table import TableReducer
from kinmul.arithmetic.kernel.operand import DOSAGE
from kinmul.planning import planner
from kinmul.planning.plan import Plan, Product, Request
from kinmul.planning.pool import WorkerView
from kinmul.protocol.replies import Tag, flaw, seal
from kinmul.protocol.tasks import Fault, Multiply, Outcome, Probe
from kinmul.scheduling.events import Outranked, PoolSeen, TaskEnded, TimePassed, WorkerDown, WorkerUp
from kinmul.scheduling.job import JobScheduler
from tests.scheduling.examples import cohort, pool

TICK_S = 0.25
STORM_S = 15  # after this no new fault strikes, and the passing ones end
OUTAGE_S = 40  # of the store: longer than a job bears errors
LIMIT_S = 900
VICES = (
    "stale-epoch",
    "wrong-point",
    "duplicate",
    "miscompute",
    "misdecode",
    "misstore",
    "misjudge",
    "mishear",
)
MISREAD = "misread"  # the vice of a whole machine, which is wrong in the same way in products and checks
MISREDUCE = "misreduce"  # and of one whose products are right, but not what it reduces them to


class Broken(AssertionError):
    """A promise was not kept."""


def promise(number, kept, what):
    if not kept:
        raise Broken(f"promise {number}: {what}")


def promise_bounded(plan, view, tasks):
    """Whatever the size of the job and of the pool. scheduling/state.py derives these figures."""
    products = sorted(1 + len(task.following) for task in tasks if isinstance(task, Multiply))
    others = sorted(
        1 + len(getattr(task, "following", ())) for task in tasks if not isinstance(task, Multiply)
    )
    most_others = 16 * (max(2, plan.needed) if plan.systematic else 2)
    promise(6, max([0, *products, *others]) <= 8 * max(2, view.threads), "a task is too large")
    # In stripes. One batch may reach over a limit, and the one under way counts for at most one round.
    bounded = sum(products[:-2]) + len(products[-2:]) <= 24 * view.threads
    bounded &= sum(others[:-1]) + len(others[-1:]) <= most_others * view.threads
    promise(6, bounded, f"{view.name} has {len(tasks)} tasks, and queues are to be bounded")


@dataclass(frozen=True)
class Result:
    reply: str  # "right", "wrong" or "misread"
    makers: set  # the failure domains that had a part in it
    number: int
    reduced: str  # "", or MISREDUCE
    stripes: tuple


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
    held: dict = field(default_factory=dict)  # by task: what its result says, and the domains that made it
    keep: tuple = ()

    def forget(self):
        self.tasks, self.outcomes, self.held, self.sequence = {}, {}, {}, -1


@dataclass(eq=False)
class Owner:
    job: JobScheduler
    lives: dict
    frozen_until: float = 0
    uncommitted: list = field(default_factory=list)
    roster: list = field(default_factory=list)
    unheard: list = field(default_factory=list)  # reports that are handled together with what comes next


def random_plan(draw):
    p, q = draw.choice([(1, 1), (1, 2), (1, 4), (3, 1), (2, 2), (2, 2), (2, 2), (2, 3)])
    scheme = draw.choice(["uncoded", "replicated", "polynomial"]) if p * q == 1 else "polynomial"
    basis = "grid" if scheme != "polynomial" else draw.choice(["grid", "grid", "lagrange"])
    down, symmetric = draw.randint(1, 4), p == q and draw.random() < 0.3
    return Plan(
        a=cohort(down * p * 100 - (ragged := draw.choice([0, 0, 100 * (p > 1)]))),
        b=cohort(down * q * 100 - ragged if symmetric else draw.randint(1, 3) * q * 100),
        products=(Product(DOSAGE, DOSAGE, 0, 9),),
        reducer=draw.choice([TableReducer(), TableReducer(), KinshipReducer()]),
        scheme=scheme,
        basis=basis,
        p=p,
        q=q,
        workers=max(2, p * q + draw.choice([0, 1, 2, 2, 3])),
        primes=(65521,),
        block_shape=(100, 100),
        stripe_bands=(p, q) if basis == "grid" else (draw.randint(1, 2), draw.randint(1, 2)),
        symmetric=symmetric,
        groups=draw.choice([1, 1, 2, 3]),
    )


def planned(draw, workers):
    """What the planner makes of a job that gives so many workers a few tiles each."""
    samples = [int(draw.uniform(20, 500) * workers**0.5) for _ in "ab"]
    a = cohort(samples[0])
    b = draw.choice([a, cohort(samples[1], name="b"), cohort(draw.randint(1, 100), name="b")])
    reducer = draw.choice([TableReducer(), TableReducer(), KinshipReducer(within=a is b)])
    side = math.isqrt(workers * 7 // 8)
    named = {"p": side, "q": side, "workers": workers, "basis": draw.choice([None, "lagrange"])}
    code = draw.choice(
        [{}, {}, {}, {"scheme": "uncoded"}, {"scheme": "replicated"}, *[named] * (workers <= 300)]
    )
    return planner.plan(Request(a=a, b=b, reducer=reducer, **code), pool(workers))


def as_first_released(plan):
    """Ledgers still hold uncoded plans of kinmul 0.1, which had one group and stripes of several tiles."""
    return replace(plan, basis="lagrange", stripe_bands=(2, 2), workers=plan.slots, groups=1)


def any_plan(draw):
    plan = planned(draw, draw.randint(2, 14)) if draw.random() < 0.15 else random_plan(draw)
    if plan.systematic and draw.random() < 0.05:  # long enough for further groups to join
        plan = replace(plan, a=cohort(8 * plan.a.samples), symmetric=False, groups=1)
    return as_first_released(plan) if plan.scheme == "uncoded" and draw.random() < 0.5 else plan


class World:
    limit_s = LIMIT_S
    health = None  # what an owner remembers from earlier jobs

    def __init__(self, seed, verbose=False, choose_plan=any_plan):
        self.draw = draw = random.Random(seed)
        self.verbose = verbose
        self.odd = seed % 2 == 1
        self.now = 0.0
        self.events, self.count = [], itertools.count()
        self.plan = choose_plan(draw)
        self.loss, self.echo = draw.choice([0, 0.05, 0.3]), draw.choice([0, 0.2])
        self.batching = draw.choice([0, 0.5, 0.9])
        self.lent = draw.choice(
            [0, 0, 0.2, 0.7]
        )  # the share of workers that more urgent jobs are said to have
        self.seen = Counter()
        self.workers = self._hire(draw)
        self.epoch, self.committed, self.done = 0, {}, False  # the ledger
        if draw.random() < 0.1:  # a repair
            lost = draw.choices(self.plan.tiles, k=3)
            self.committed = {tile: "" for tile in self.plan.tiles if tile not in lost}
        self.segments, self.tiles_checked = {}, {}  # by each tile that was ever committed, and by attempt
        self.losing = random.Random(seed)  # apart, so that losses change no other draw
        self.quarantined = set()
        # Who made each tile that passed a check. Its size is its place in here, which tells equal ones apart.
        self.makers, self.passed_by = [], {}
        # The tasks that have synced each of them, by worker, and those whose tiles workers may remove.
        self.synced, self.copies, self.abandoned = defaultdict(set), [], set()
        self.store_back_at = draw.choice([0, 0, 0, 0, OUTAGE_S])
        self.owners = []

    def _hire(self, draw):
        count = max(2, self.plan.slots) + draw.choice([0, 0, 2, min(12, self.plan.workers + 1)])
        machines = draw.choice([1, count, count, count - 1, min(count, draw.randint(2, 4))])
        workers = [
            Worker(
                WorkerView(
                    name=f"w{n}",
                    machine=f"m{n % machines}",
                    rate=10 * math.prod(self.plan.block_shape) * self.plan.markers,
                    memory_bytes=1 << 30 * (count % 2),
                    cores=draw.choice([1, 2]),
                ),
                draw.choice([1, 1, 1, 3, 30]),
            )
            for n in range(count)
        ]
        self.domains = {each: each.view.machine if machines > 1 else each.view.name for each in workers}
        doomed = self.doom(draw, workers, machines)
        sound = [worker for worker in workers if worker not in doomed]
        # It takes two sound machines to outvote one that misreads or mishears.
        can_outvote = len({self.domains[each] for each in sound}) > 2
        if can_outvote and draw.random() < 0.3:
            faulty = self.domains[draw.choice(sound)]
            vice = MISREAD if self.plan.reducer.stores_product else draw.choice([MISREAD, MISREDUCE])
            for worker in workers:
                worker.vice = vice * (self.domains[worker] == faulty)
        elif len(sound) > 3 and draw.random() < 0.6:
            draw.choice(sound).vice = draw.choice(VICES if can_outvote else VICES[:-1])
        for _ in range(draw.choice([0, 2, 8])):
            start = draw.uniform(0, STORM_S) * draw.random()
            fault = draw.choice(["paused", "dead", "cut"])
            self.at(start, self.strike, draw.choice(sound), fault, draw.expovariate(0.3))
        return {worker.view.name: worker for worker in workers}

    def doom(self, draw, workers, machines):
        """As many as the code is said to tolerate never come back. It takes two machines to check a tile."""
        most = min(self.plan.workers - self.plan.needed, (len(workers) if machines == 1 else machines) - 2)
        doomed = draw.sample(workers, draw.randint(0, most))
        for worker in doomed:
            self.at(draw.uniform(0, 3), self.strike, worker, draw.choice(["paused", "dead"]), None)
        return doomed

    def at(self, delay, action, *arguments):
        heapq.heappush(self.events, (self.now + delay, next(self.count), action, arguments))

    def send(self, action, *arguments):
        """Perhaps not at all, perhaps twice, and in no order."""
        for _ in range((self.draw.random() >= self.loss) + (self.draw.random() < self.echo)):
            self.at(self.draw.expovariate(50 if self.draw.random() < 0.9 else 0.7), action, *arguments)

    def stir(self):
        for _ in range(self.draw.choice([0, 0, 1, 3])):
            self.at(self.draw.uniform(0, STORM_S) * self.draw.random(), self.take_over)
        for _ in range(self.draw.choice([0, 0, 4])):
            self.at(self.draw.uniform(0, 3), self.evict, self.draw.choice(list(self.workers.values())))

    def is_stormy(self):
        return self.now < STORM_S

    def run(self):
        self.take_over()
        self.stir()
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
            if self.now >= self.limit_s:
                promise(3, False, f"the job never ended; it says it waits for {job.waiting_for}")
        promise(1, set(self.committed) == set(self.plan.tiles), "the job is done with tiles missing")
        promise(
            6, all(tasks - self.abandoned for tasks in self.copies), "a holder was told to remove its tile"
        )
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
        worker.held = {}

    def recover(self, worker):
        worker.life += worker.state == "dead"
        worker.state = "up"

    def take_over(self):
        """The old owner has crashed, or is only frozen and will carry on as if nothing had happened."""
        if self.owners:
            self.owners[-1].frozen_until = self.now + self.draw.choice([0, 2, self.limit_s])
            self.seen["takeover"] += 1
            self.lose_segments()
        self.epoch += 1
        views = [replace(w.view, live=name not in self.quarantined) for name, w in self.workers.items()]
        job = JobScheduler(
            "job",
            self.epoch,
            self.plan,
            set(self.committed),
            views,
            self.now,
            health=self.health,
            lost=sorted({each for tile, each in self.segments.items() if tile not in self.committed}),
        )
        if self.odd and self.plan.systematic and self.plan.scheme == "polynomial":
            job.state.with_parity = self.plan.workers > self.plan.needed  # as if its code had been named
        self.owners.append(Owner(job, {name: worker.life for name, worker in self.workers.items()}))

    def lose_segments(self):
        """As if their holders had gone before they were archived, which also ends the job's epoch."""
        for tiles in sorted(set(self.segments.values())):
            if tiles[0] in self.committed and self.losing.random() < 0.1:
                self.seen["segment lost"] += len(tiles) > 1
                for tile in tiles:
                    del self.committed[tile]

    # Coordinators

    def tick(self):
        for owner in self.owners:
            if owner.frozen_until <= self.now:
                self.handle(
                    owner, [*self.watch_workers(owner), TimePassed()], everyone=self.draw.random() < 0.5
                )
                self.commit(owner)
        self.at(self.tick_s(), self.tick)

    def tick_s(self):
        return TICK_S

    def is_live(self, worker):
        return worker.state in ("up", "cut") and worker.view.name not in self.quarantined

    def watch_workers(self, owner):
        """Failures are noticed late, and in the storm also imagined."""
        yield PoolSeen([replace(w.view, live=self.is_live(w)) for w in self.workers.values()])
        if self.lent and self.draw.random() < 0.2:
            ahead_s = self.draw.choice([0.5, 30]) * self.is_stormy()
            yield Outranked({name: ahead_s for name in self.workers if self.draw.random() < self.lent})
        for slot in owner.job.state.slots:
            worker = self.workers[slot.name]
            live = self.is_live(worker) and not (self.is_stormy() and self.draw.random() < 0.02)
            if owner.lives[slot.name] != worker.life and self.draw.random() < 0.5:
                owner.lives[slot.name] = worker.life
                yield WorkerDown(slot.name, for_good=True)
            elif slot.answers != live and self.draw.random() < 0.4:
                yield WorkerUp(slot.name) if live else WorkerDown(slot.name)

    def handle(self, owner, events, everyone=False):
        job = owner.job
        events, owner.unheard = [*events, *owner.unheard][:: self.draw.choice([1, 1, -1])], []
        instructions = job.handle(events, self.now)
        owner.uncommitted += instructions.commit
        self.abandoned.update((job.epoch, task) for _, task in instructions.abandon)
        for name, reason in instructions.quarantine:
            promise(6, self.workers[name].vice, f"{name} is sound, but was quarantined: it {reason}")
            self.quarantined.add(name)
            self.seen["caught " + self.workers[name].vice] += 1
        slots = job.state.slots
        self.seen["checker from outside"] += any(
            job.state.by_name[n].group is None for n in instructions.enlist
        )
        self.seen["a group joined"] += bool(instructions.enlist) and len(job.state.groups) > self.plan.groups
        up = any(slot.up for slot in slots)
        promise(5, up or job.finished or job.waiting_for, "nobody works on the job and it does not say so")
        roster = owner.roster
        roster += instructions.enlist
        for name in roster if everyone else sorted(instructions.send):
            tasks, keep = job.tasks_of(name), tuple(job.state.by_name[name].held)
            promise_bounded(self.plan, self.workers[name].view, tasks)
            self.send(self.apply, self.workers[name], job.epoch, next(self.count), tasks, keep, roster)

    def commit(self, owner):
        if owner.job.epoch != self.epoch:  # fenced
            if self.draw.random() < 0.1:
                owner.frozen_until = self.limit_s
            return
        for each in owner.uncommitted:
            promise(2, each.digest == f"right {each.tile}", f"'{each.digest}' went into the table")
            makers, judges = self.makers[each.size], self.passed_by[each.size]
            domains = {self.domains[self.workers[name]] for name in each.holders}
            promise(6, len(domains) > 1, f"tile {each.tile} is only on {each.holders}")
            self.seen["decoded"] += each.decoded and self.plan.systematic
            promise(2, judges - makers or len(judges) > 1, "no other machine checked a tile")
            self.seen["two checkers"] += judges <= makers
            tiles = (each.tile, *each.following)
            promise(2, tiles == self.tiles_checked[each.size], "a segment has tiles that were not checked")
            promise(6, self.committed.keys().isdisjoint(tiles), "a committed tile was made again")
            as_before = all(self.segments.setdefault(tile, tiles) == tiles for tile in tiles)
            promise(6, as_before, "a lost segment was made again with other tiles")
            self.seen["segment of several tiles"] += bool(each.following)
            self.committed |= dict.fromkeys(tiles, each.digest)
            self.copies += (self.synced[each.size, name] for name in each.holders)
        owner.uncommitted.clear()
        self.done = owner.job.finished

    def hear(self, worker, outcome):
        """Every owner hears every report, as if addresses too were mixed up."""
        for owner in self.owners:
            if owner.frozen_until <= self.now:
                job, name = owner.job, worker.view.name
                if (
                    name in job.state.by_name
                    and outcome.epoch == job.epoch
                    and self.draw.random() < self.batching
                ):
                    owner.unheard.append(TaskEnded(name, outcome))
                elif name in job.state.by_name:
                    self.handle(owner, [])
                    before = job.tasks_of(name)
                    self.handle(owner, [TaskEnded(name, outcome)])
                    ignored = job.tasks_of(name) == before
                    promise(4, outcome.epoch == job.epoch or ignored, "another epoch's report was believed")

    # Workers

    def apply(self, worker, epoch, sequence, tasks, keep, roster):
        if worker.state in ("paused", "dead") or (epoch, sequence) <= (worker.epoch, worker.sequence):
            return
        if epoch > worker.epoch:
            worker.forget()
        worker.epoch, worker.sequence = epoch, sequence
        worker.keep, wanted = keep, {*keep, *(task.id for task in tasks)}
        worker.held = {task: result for task, result in worker.held.items() if task in wanted}
        for task in tasks:
            if task.id in worker.outcomes:
                self.send(self.hear, worker, worker.outcomes[task.id])
            elif task.id not in worker.tasks:
                rounds = -(-(1 + len(getattr(task, "following", ()))) // worker.view.threads)
                self.at(
                    self.draw.uniform(0.05, 0.4) * worker.slowness * rounds,
                    self.perform,
                    worker,
                    epoch,
                    task,
                    roster,
                )
        worker.tasks = {task.id: task for task in tasks}

    def perform(self, worker, epoch, task, roster):
        if epoch != worker.epoch or task.id not in worker.tasks or task.id in worker.outcomes:
            return
        if worker.state == "paused":
            self.at(1, self.perform, worker, epoch, task, roster)
            return
        if (result := self.attempt(worker, task, roster)) is None:  # what it needs is still coming
            self.at(self.poll_s(), self.perform, worker, epoch, task, roster)
            return
        worker.outcomes[task.id] = Outcome("job", epoch, task.id, **result)
        self.send(self.hear, worker, worker.outcomes[task.id])

    def attempt(self, worker, task, roster):
        if isinstance(task, Probe):
            return self.probe(worker, task, roster)
        outage = self.now < self.store_back_at and not isinstance(task, Multiply)
        if outage or (self.is_stormy() and self.draw.random() < 0.02):
            return {"status": "unavailable", "detail": "the store"}
        return getattr(self, type(task).__name__.lower())(worker, task, roster)

    def poll_s(self):
        return 0.1

    def probe(self, worker, task, roster):
        used = tuple(slot for slot in task.slots if self.reaches(worker, self.workers[roster[slot]]))
        return {"status": "done", "used": used}

    def reaches(self, worker, other):
        return worker.state == other.state == "up"

    def fetch(self, worker, source, roster):
        """The source's result, a fault, or None while it is coming."""
        holder, tag = (
            self.workers[roster[source.slot]],
            Tag("job", "", worker.epoch, 0, 0, source.point, source.task),
        )
        if holder is not worker and (holder.state, worker.state) != ("up", "up"):
            return Fault(source.task, "silent") if self.draw.random() < 0.1 else None
        if holder.epoch != worker.epoch or source.task not in holder.held:
            known = holder.epoch == worker.epoch and (
                source.task in holder.keep or source.task in holder.outcomes
            )
            return Fault(source.task, "gone") if known else None
        if spoiled := flaw(tag, answer(holder, tag), None):
            return Fault(source.task, "spoiled", spoiled)
        if worker.vice == "mishear":
            return Fault(source.task, "spoiled", "sent a reply that fails its checksum")
        promise(4, holder.vice not in VICES[:3], f"a reply spoiled by {holder.vice} was used")
        return holder.held[source.task]

    def gather(self, worker, task, roster, needed):
        points = [source.point for source in task.replies]
        promise(4, len(set(points)) == len(points) >= needed, f"a decode was ordered from {points}")
        fetched = {source.task: self.fetch(worker, source, roster) for source in task.replies}
        faults = tuple(each for each in fetched.values() if isinstance(each, Fault))
        replies = dict(
            itertools.islice(((n, r) for n, r in fetched.items() if isinstance(r, Result)), needed)
        )
        if len(replies) == needed:
            return replies, None
        return None, {"status": "short", "faults": faults} if len(points) - len(faults) < needed else None

    def multiply(self, worker, task, _):
        if task.most_bytes and task.stripe % 3:
            self.seen["a batch was split"] += 1
            return {"status": "overflow"}
        reply = "wrong" if worker.vice == "miscompute" else reading(worker)
        self.hold(
            worker,
            task,
            reply,
            {self.domains[worker]},
            self.plan.systematic and task.point < self.plan.needed,
        )
        return {"status": "done"}

    def decode(self, worker, task, roster):
        replies, short = self.gather(worker, task, roster, self.plan.needed)
        if replies is None:
            return short
        makers = {self.domains[worker]}.union(*(each.makers for each in replies.values()))
        self.hold(worker, task, mixture(each.reply for each in replies.values()), makers, True)
        return {"status": "done", "used": tuple(replies)}

    def hold(self, worker, task, reply, makers, is_tile):
        tile = "wrong" if worker.vice in ("misdecode", "misstore") else reply
        if worker.vice == MISREAD and not self.plan.reducer.stores_product:
            tile = mixture([tile, MISREAD])
        self.synced[len(self.makers), worker.view.name].add((worker.epoch, task.id))
        self.makers.append(makers)
        worker.held[task.id] = Result(
            tile if is_tile else reply,
            makers,
            len(self.makers) - 1,
            reducing(worker),
            (task.stripe, *task.following),
        )

    def check(self, worker, task, roster):
        if not isinstance(made := self.fetch(worker, task.source, roster), Result):
            if made and made.kind == "spoiled":
                return {"status": "wrong", "faults": (made,)}
            return made and {"status": "short", "faults": (made,)}
        if not agrees(worker, made) or worker.vice == "misjudge":
            return {"status": "wrong"}
        self.synced[made.number, worker.view.name].add((worker.epoch, task.id))
        parts = task.one_by_one(self.plan)
        self.tiles_checked[made.number] = tuple(each.tile for each in parts)
        promise(
            2, made.stripes == (task.stripe, *task.following), "a check is for other stripes than were made"
        )
        self.passed_by.setdefault(made.number, set()).add(self.domains[worker])
        return {"status": "done", "digest": f"{made.reply}{made.reduced} {task.tile}", "size": made.number}

    def audit(self, worker, task, roster):
        replies, short = self.gather(worker, task, roster, len(task.replies))
        if replies is None:
            return short
        if not isinstance(made := self.fetch(worker, task.source, roster), Result):
            return made and {"status": "short", "faults": (made,)}
        if wrong := [
            Fault(n, "wrong", "miscomputed") for n, each in replies.items() if each.reply != reading(worker)
        ]:
            return {"status": "short", "faults": tuple(wrong)}
        return {"status": "done" if agrees(worker, made) else "wrong"}


def reading(worker):
    """The reply that follows from the inputs as this worker reads them."""
    return MISREAD if worker.vice == MISREAD else "right"


def reducing(worker):
    return MISREDUCE * (worker.vice == MISREDUCE)


def agrees(worker, made):
    return (made.reply, made.reduced) == (reading(worker), reducing(worker))


def mixture(replies):
    """Misread rows may all lie in one reply, so at worst the machine that misreads likes any mixture."""
    return min(replies, key=["wrong", MISREAD, "right"].index)


def answer(holder, tag):
    spoiled = {"stale-epoch": {"epoch": tag.epoch - 1}, "wrong-point": {"point": tag.point ^ 1}}
    piece = seal(replace(tag, **spoiled.get(holder.vice, {})), b"")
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
