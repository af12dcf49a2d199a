"""The simulator's world, with workers that stay half alive for the whole job. All go on answering its owner.

    python -m tests.scheduling.lasting 0 100000 6     # these seeds, on six cores
    python -m tests.scheduling.lasting 4711           # replays one, and prints what happens

The passing faults and the vices of `simulator` strike as well, and all of its promises must hold.
"""

import multiprocessing
import sys
from collections import Counter

from msgspec.structs import replace

from kinmul.protocol.tasks import COMING_S, PROBE_S, Audit, Fault, Multiply, Probe
from kinmul.worker.peers import LONGEST_PIECE_S, TRICKLE_TIMEOUTS
from tests.scheduling.simulator import TICK_S, Broken, Result, World, any_plan, random_plan

CUTS = "cut off", "cannot fetch", "cannot be fetched from", "partly cut off", "on an island"
DISKS = "disk hangs", "all tasks hang", "disk full"
LIES = "says gone", "says coming"  # of every piece that another worker asks it for
AILMENTS = (*CUTS, *DISKS, *LIES)
# Errors on more workers than the code spares may be the job's own. Blame for damage assumes a single culprit.
RAISES, FLAKY = "tasks raise", "damages some replies"


def with_many_spares(draw):
    """A textbook code that tolerates the loss of nearly all its workers. The grid code has at most four."""
    while (plan := random_plan(draw)).systematic:
        pass
    return replace(plan, workers=plan.needed + draw.randint(4, 24), groups=1)


def lasting_plan(draw):
    return with_many_spares(draw) if draw.random() < 0.1 else any_plan(draw)


class Lasting(World):
    ailments = AILMENTS
    limit_s = 3600  # a task that hangs is given up after two minutes, and a dozen workers may hang in turn

    timeouts = 1  # after which a fetch over a cut fails

    def __init__(self, seed, verbose=False, choose_plan=lasting_plan):
        self.cuts, self.sick, self.began = set(), {}, {}
        self.doomed, self.flaky = [], []
        super().__init__(seed, verbose, choose_plan)
        if len({self.domains[each] for each in self.domains if not (each.vice or each in self.doomed)}) < 2:
            for worker in self.workers.values():  # or its quarantine would leave a single machine
                worker.vice = ""
        for worker in self.workers.values() if self.flaky else ():
            worker.vice = FLAKY * (worker in self.flaky)

    def doom(self, draw, workers, machines):
        """Whole machines or single workers, even more than the code tolerates. Two machines keep one."""
        parts = [[worker] for worker in workers]
        if machines > 1 and draw.random() < 0.6:
            parts = [workers[first::machines] for first in range(machines)]
        draw.shuffle(parts)
        doomed, common = [], draw.choice([None, draw.choice(self.ailments)])
        count = draw.choice([1, 1, 2, draw.randint(1, len(parts))])
        if draw.random() < 0.16:
            common, count = draw.choice([RAISES, FLAKY]), 1
            spares = draw.choice([0, self.plan.workers - self.plan.needed]) * (common == RAISES)
            while count < len(parts) and sum(map(len, parts[: count + 1])) <= spares:
                count += 1
        if len(workers) % 2:  # its cuts let a trickle through
            self.timeouts = TRICKLE_TIMEOUTS
        for part in parts[:count]:
            if len({self.domains[each] for each in workers if each not in doomed + part}) > 1:
                doomed += part
                self.flaky += part * (common == FLAKY)
                start = draw.choice([0, draw.uniform(0, 3)])
                self.at(start, self.afflict, part, common or draw.choice(self.ailments))
        self.doomed = doomed
        return doomed

    def afflict(self, part, ailment):
        self.seen[ailment] += 1
        self.sick |= dict.fromkeys(part, ailment)
        others = [each for each in self.workers.values() if each not in part]
        outward = {(one, other) for one in part for other in others}
        inward = {(other, one) for one, other in outward}
        if ailment == "partly cut off":
            for cuts, far_end in (outward, 1), (inward, 0):
                far = {self.domains[each] for each in others if self.draw.random() < 0.4}
                self.cuts |= {link for link in cuts if self.domains[link[far_end]] in far}
        elif ailment in CUTS:
            self.cuts |= outward if ailment != "cannot be fetched from" else set()
            self.cuts |= inward if ailment != "cannot fetch" else set()
        if ailment == "on an island":
            island = [each for each in self.sick if self.sick[each] == ailment]
            self.cuts -= {(one, other) for one in island for other in island}

    def attempt(self, worker, task, roster):
        ailment = self.sick.get(worker)
        self.age_s = self.now - self.began.setdefault((worker, worker.epoch, task.id), self.now)
        self.timeout_s = getattr(task, "timeout_s", 0)
        if isinstance(task, Probe):  # which needs neither a disk nor a thread, and so shows only cuts
            return None if self.age_s < PROBE_S else self.probe(worker, task, roster)
        syncs = not isinstance(task, Audit) and (
            not isinstance(task, Multiply) or (self.plan.systematic and task.point < self.plan.needed)
        )
        if ailment == "all tasks hang" or (ailment == "disk hangs" and syncs):
            return None
        if ailment == RAISES:
            return {"status": "error", "detail": "can't start new thread"}
        if ailment == "disk full" and syncs:
            return {"status": "unavailable", "detail": "no space left on device"}
        return super().attempt(worker, task, roster)

    def reaches(self, worker, other):
        return (worker, other) not in self.cuts and super().reaches(worker, other)

    def tick_s(self):
        """Long waits are played in coarser steps."""
        return max(TICK_S, self.now / 100)

    def poll_s(self):
        return 0.1 + self.age_s / 8

    def fetch(self, worker, source, roster):
        if (worker, self.workers[roster[source.slot]]) in self.cuts:
            return (
                Fault(source.task, "silent")
                if self.age_s >= min(self.timeouts * self.timeout_s, LONGEST_PIECE_S)
                else None
            )
        fetched, holder = super().fetch(worker, source, roster), self.workers[roster[source.slot]]
        ailment = self.sick.get(holder) if holder is not worker else None
        if ailment == "says gone":
            return Fault(source.task, "gone")
        if ailment == "says coming" or (fetched is None and holder is not worker):
            return Fault(source.task, "coming") if self.age_s >= COMING_S else None
        if holder.vice == FLAKY and holder is not worker and isinstance(fetched, Result):
            damaged = Fault(source.task, "spoiled", "sent a reply that fails its checksum")
            return damaged if self.draw.random() < 0.3 else fetched
        return fetched


def simulate(seed):
    try:
        return Lasting(seed).run()
    except Exception as error:
        raise Broken(f"{error!r}; replay with: python -m tests.scheduling.lasting {seed}") from error


if __name__ == "__main__":
    if len(sys.argv) == 2:
        Lasting(int(sys.argv[1]), verbose=True).run()
    else:
        first, last, *cores = map(int, sys.argv[1:])
        with multiprocessing.Pool(*cores) as processes:
            seen = sum(processes.imap_unordered(simulate, range(first, last), 50), Counter())
        print(last - first, "schedules passed:", dict(seen))
