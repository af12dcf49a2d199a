"""Draws the faults of a run on separate machines, as the lines of a record whose times count from 0.

    python -m tests.history.schedule --seed 1 --seconds 500 > schedule.jsonl

A machine is named after its node: coordinator-0, head-1, ledger-2 (which also runs etcd-2), store-3, or
worker-07 (with the workers worker-07-0, worker-07-1, ...). `tests.history.machine` carries out all faults but
those of the kinds in OUTSIDE. Those are for whoever controls the machines to carry out and write down.
"""

import argparse
import itertools
import json
import random
from collections.abc import Iterator, Sequence
from dataclasses import asdict, dataclass

from tests.history.record import Fault

OUTSIDE = ("power cut", "partition", "one-way partition", "lossy link", "slow disk")
OF_MACHINES = ("kill", "freeze", "empty disk", "old disk", "full disk", "wrong clock", *OUTSIDE)
OF_PROCESSES = ("kill process", "freeze process")  # of one worker, which Ray starts again
DRILLS = (
    *("stale-epoch", "wrong-point", "duplicate", "truncate", "miscompute", "misdecode", "misstore"),
    *("misreduce", "misjudge", "misread", "mishear"),
)
CLOCK_ERRORS_S = (-7200, -600, -45, 45, 600, 7200)  # S3 signatures and signed URLs last 900 s

LONG_S = 75  # a fault must outlast the limit of a stall to show that the service waits for its end
LONG_SHARE = 0.12
START_S = 40  # a schedule may begin with the start of all machines
# A replica may lose its disk only once the last one has caught up, and a new head restarts every worker.
GAP_S = {"coordinator": 15, "head": 70, "ledger": 20, "store": 25, "worker": 8}
REFILL_S = {"ledger": 20, "store": 60}
# The stores are away for long enough that tables pile up on the workers. Then a rack loses its disks.
STORES_AWAY_S, RACK_AFTER_S, RACK_RECOVERY_S = 40, 25, 40


@dataclass(frozen=True)
class Machines:
    coordinators: int = 2
    heads: int = 2
    stores: int = 4
    worker_machines: int = 22
    workers: int = 15  # on each

    def of(self, role: str) -> list[str]:
        if role == "worker":
            return [f"worker-{index:02}" for index in range(self.worker_machines)]
        count = {"coordinator": self.coordinators, "head": self.heads, "ledger": 3, "store": self.stores}
        return [f"{role}-{index}" for index in range(count[role])]

    def nodes(self, *machines: str) -> dict[str, str]:
        return {name: role for machine in machines for name, role in hosted(machine, self.workers).items()}


def hosted(machine: str, workers: int) -> dict[str, str]:
    """The role of each node or worker that a fault of the whole machine strikes."""
    role, index = machine.split("-")
    if role == "worker":
        return {f"{machine}-{slot}": role for slot in range(workers)}
    return {machine: role} | ({f"etcd-{index}": "etcd"} if role == "ledger" else {})


def machines_of(fault: Fault) -> set[str]:
    return {"-".join(name.replace("etcd", "ledger").split("-")[:2]) for name in fault.nodes}


class Schedule:
    def __init__(
        self,
        machines: Machines,
        seconds: float,
        seed: int,
        kinds: Sequence[str],
        long_share: float = LONG_SHARE,
    ) -> None:
        self.machines, self.seconds, self.random = machines, seconds, random.Random(seed)
        self.faults: list[Fault] = []
        self._long_share = long_share
        self._wipe_a_rack(at=seconds * self.random.uniform(0.4, 0.7))
        for role in ("head", "store", "ledger", "coordinator", "worker"):
            self._fill(role, kinds)
        inside = [kind for kind in kinds if kind not in OUTSIDE]
        self._fill("worker", inside)
        self._fill("worker", [f"drill {name}" for name in DRILLS], gap_s=20)
        self._strike_processes()
        self.faults.sort(key=lambda fault: fault.start)

    def _wipe_a_rack(self, at: float) -> None:
        workers = self.machines.of("worker")
        rack = self.machines.nodes(*self.random.sample(workers, len(workers) // 2))
        stores = self.machines.nodes(*self.machines.of("store"))
        self.faults += [
            Fault("freeze", stores, at, at + STORES_AWAY_S),
            Fault("empty disk", rack, at + RACK_AFTER_S, at + RACK_AFTER_S + 5),
        ]
        self._taken = (at - 10, at + STORES_AWAY_S + RACK_RECOVERY_S)

    def _fill(self, role: str, kinds: Sequence[str], gap_s: float | None = None) -> None:
        """One fault after another on machines of this role. Every kind has its turn before any has two."""
        at = START_S + self.random.uniform(0, 15)
        for kind in self._in_turn(kinds):
            length = self.random.uniform(
                *((0, 10) if kind in ("kill", "empty disk", "old disk") else (8, 25))
            )
            stops_all = kind == "full disk" and role == "store"  # which would only excuse stalls
            length += LONG_S * (self.random.random() < self._long_share and not stops_all)
            refill = REFILL_S.get(role, 0) * (kind in ("empty disk", "old disk"))
            detail = f" by {self.random.choice(CLOCK_ERRORS_S):+} s" if kind == "wrong clock" else ""
            while True:
                if at + length > self.seconds:
                    return
                nodes = self.machines.nodes(self.random.choice(self.machines.of(role)))
                if role == "ledger" and kind not in OUTSIDE and not detail and self.random.random() < 0.25:
                    nodes = dict([self.random.choice(sorted(nodes.items()))])  # the ledger or etcd alone
                fault = Fault(kind + detail, nodes, round(at, 1), round(at + length, 1))
                if self._fits(fault, refill):
                    break
                at += 1
            self.faults.append(fault)
            at = fault.end + refill + (gap_s or GAP_S[role])

    def _in_turn(self, kinds: Sequence[str]) -> Iterator[str]:
        return itertools.cycle(self.random.sample(kinds, len(kinds)))

    def _fits(self, fault: Fault, refill_s: float = 0) -> bool:
        """A machine bears one fault at a time, and the network one partition."""
        if fault.start < self._taken[1] and self._taken[0] < fault.end + refill_s:
            return False
        near = (one for one in self.faults if one.start < fault.end + 5 and fault.start < one.end + 5)
        return not any(
            machines_of(one) & machines_of(fault) or ("partition" in one.kind and "partition" in fault.kind)
            for one in near
        )

    def _strike_processes(self) -> None:
        workers = sorted(self.machines.nodes(*self.machines.of("worker")))
        for _ in range(round(self.seconds * len(workers) / 300)):
            kind, at = self.random.choice(OF_PROCESSES), self.random.uniform(START_S, self.seconds - 10)
            length = self.random.uniform(1, 10) if kind == "freeze process" else 3
            fault = Fault(kind, {self.random.choice(workers): "worker"}, round(at, 1), round(at + length, 1))
            if self._fits(fault):
                self.faults.append(fault)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=500)
    parser.add_argument("--long-share", type=float, default=LONG_SHARE, help="of the faults")
    parser.add_argument("--without", nargs="+", choices=OF_MACHINES, default=(), help="these kinds")
    for name, default in asdict(Machines()).items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=int, default=default)
    options = vars(parser.parse_args())
    seconds, seed, long_share, without = map(options.pop, ("seconds", "seed", "long_share", "without"))
    kinds = [kind for kind in OF_MACHINES if kind not in without]
    for fault in Schedule(Machines(**options), seconds, seed, kinds, long_share).faults:
        print(json.dumps(asdict(fault)))


if __name__ == "__main__":
    main()
