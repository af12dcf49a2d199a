"""Times the command from two beds to a table's file, while one of the machines that hold every role is lost.

It needs root. The lost machine has a gateway, a disk of Ceph and its share of the workers, and either the
ledger's primary or the coordinator that the client asks first. With --stacked it has both, and also a monitor
of Ceph and a member of etcd. It stays away until the command has ended. Each command sends new chunks, and
its table is checked. It prints a line of JSON for each command.
"""

import argparse
import contextlib
import itertools
import json
import os
import secrets
import shutil
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks import service
from benchmarks.commands import Shell
from benchmarks.cut_off import INSIDE
from benchmarks.inputs import STEP, write_bed
from benchmarks.many_machines import say
from benchmarks.shared_machines import FAULTS, Host, Machines

LOOK_S = 0.1
IDLE_SHARE = 0.1  # of the client's link. While less than this is used, a transfer stands still
# The client would otherwise shuffle the coordinators.
UNSHUFFLED = "import random; random.SystemRandom.shuffle = lambda *_: None; import kinmul.__main__"
PHASES = "upload", "job", "read"


class Cohorts:
    """Two beds. Their markers can be rotated, which gives new chunks and the same table."""

    def __init__(self, folder: Path, samples: int, markers: int) -> None:
        self._folder, self._rows = folder, {}
        for name in "ab":
            write_bed(bed := folder / f"{name}.bed", samples, markers)
            self._rows[name] = np.fromfile(bed, np.uint8, offset=3).reshape(markers, -1)
        self._probe = np.random.default_rng().integers(1, 100, samples).astype(np.float64)
        self._expected = sum(
            self._calls("b", first, samples) @ self._probe @ self._calls("a", first, samples)
            for first in range(0, markers, STEP)
        )

    def write_new(self, folder: Path) -> None:
        shift = secrets.randbelow(len(self._rows["a"]))
        for name, rows in self._rows.items():
            with (folder / f"{name}.bed").open("wb") as bed:
                bed.writelines([b"\x6c\x1b\x01", rows[shift:], rows[:shift]])
            for ending in "bim", "fam":
                shutil.copy(self._folder / f"{name}.{ending}", folder)

    def is_product(self, file: Path) -> bool:
        """Freivalds' test. All its sums are exact in doubles."""
        table = np.load(file, "r")
        found = [table[at : at + STEP] @ self._probe for at in range(0, len(table), STEP)]
        return np.array_equal(np.concatenate(found), self._expected)

    def _calls(self, name: str, first: int, samples: int) -> np.ndarray:
        of_byte = np.array([2.0, 0, 1, 0])[np.arange(256)[:, None] >> np.arange(0, 8, 2) & 3]
        some = self._rows[name][first : first + STEP]
        return of_byte[some].reshape(len(some), -1)[:, :samples]


class Researcher:
    """One with a machine and a link of their own."""

    def __init__(self, cluster: Machines, cohorts: Cohorts, number: int, bytes_s: float) -> None:
        self._cluster, self._cohorts, self._bytes_s = cluster, cohorts, bytes_s
        self._host, self._folder = Host(100 + number, bytes_s), cluster.folder / f"researcher-{number}"
        self._folder.mkdir()

    def prepare(self) -> None:
        self._cohorts.write_new(self._folder)

    def multiply(self, first: str, after_s: float) -> dict[str, object]:
        """Begins so much later, and asks the coordinator on the machine `first` before the others."""
        time.sleep(after_s)
        shell = Shell(self._folder, self._cluster.variables(first))
        command = "multiply", "a.bed", "b.bed", "--out", "ours.npy", "--json"
        with self._watching() as carried:
            run = shell.run(*self._host.enter, self._cluster.kinmul[0], "-c", UNSHUFFLED, *command)
        self._job = json.loads(run.output)
        return {
            "seconds": run.seconds,
            "phases": [round(each, 1) for each in service.stages(run, self._job)],
            "stood_still": list(self._standstills(carried)),
            "megabytes": [
                (last - start) // 10**6 for start, last in zip(carried[0][1], carried[-1][1], strict=True)
            ],
            "job": self._job["id"],
        }

    def check(self) -> None:
        if not self._cohorts.is_product(self._folder / "ours.npy"):
            raise SystemExit(f"the table of job {self._job['id']} is wrong")
        (self._folder / "ours.npy").unlink()

    def delete(self) -> None:
        with self._cluster.connect() as client:
            client.job(self._job["id"]).delete()
            for side in "ab":
                client.cohort(self._job[side]).delete()

    @contextlib.contextmanager
    def _watching(self) -> Iterator[list[tuple[float, tuple[int, int]]]]:
        carried, over, began = [], threading.Event(), time.monotonic()

        def watch() -> None:
            while not over.wait(LOOK_S):
                carried.append((time.monotonic() - began, self._host.carried()))

        (watcher := threading.Thread(target=watch)).start()
        try:
            yield carried
        finally:
            over.set()
            watcher.join()

    def _standstills(self, carried: list[tuple[float, tuple[int, int]]]) -> Iterator[str]:
        """The spells of half a second or more in which the link was idle."""
        steps = [
            (start, end, sum(after) - sum(before) < IDLE_SHARE * self._bytes_s * (end - start))
            for (start, before), (end, after) in itertools.pairwise(carried)
        ]
        for is_idle, group in itertools.groupby(steps, lambda step: step[2]):
            spell = list(group)
            if is_idle and spell[-1][1] - spell[0][0] >= 0.5:
                yield f"{spell[0][0]:.1f}-{spell[-1][1]:.1f}"


def trial(cluster: Machines, researchers: list[Researcher], fault: str, moments: list[float]) -> list[dict]:
    """One fault strikes each researcher's command at its own moment, in seconds from that command's start."""
    (fault, _, role), strike_s = fault.partition(":"), max(moments)
    victim = min(node.host for node in cluster.config.nodes_of(role)) if role else cluster.primary()
    for researcher in researchers:
        researcher.prepare()
    with ThreadPoolExecutor(len(moments)) as threads:
        pairs = zip(researchers, moments, strict=True)
        commands = [threads.submit(each.multiply, victim, strike_s - moment) for each, moment in pairs]
        time.sleep(strike_s)
        clock = time.strftime("%H:%M:%S") + f"{time.time() % 1:.2f}"[1:]
        with cluster.struck(victim, fault) if fault in FAULTS else contextlib.nullcontext():
            rows = [command.result() for command in commands]
    for moment, row in zip(moments, rows, strict=True):
        say(fault=fault, at=moment, **row, machine=victim, clock=clock, load=round(os.getloadavg()[0]))
    for researcher in researchers:
        researcher.check()
    return rows


def moment_of(word: str, healthy_s: list[float]) -> float:
    """Returns the seconds for a number, or a word such as job:0.5, which is the middle of a healthy job."""
    phase, _, share = word.partition(":")
    if not share:
        return float(word)
    return sum(healthy_s[: PHASES.index(phase)]) + float(share) * healthy_s[PHASES.index(phase)]


def measure(asked: argparse.Namespace, folder: Path) -> None:
    cluster = Machines(folder, asked.machines, asked.python)
    three = ",".join(list(cluster.hosts)[:3])
    options = [f"--{role}={three}" for role in ("ledger", "coordinator") if asked.stacked]
    settings = "worker.cores=1", "worker.memory_bytes=1e9", f"store.capacity_bytes={asked.store_bytes}"
    with cluster.running(asked.workers, [*options, *(f"--set={each}" for each in settings)]):
        cohorts = Cohorts(folder, asked.samples, asked.markers)
        researchers, rows, healthy_s = [], [], [0.0] * len(PHASES)
        for line in asked.trials:
            cluster.await_whole()
            for researcher in researchers[: len(rows)]:
                researcher.delete()
            fault, _, words = line.partition("@")
            moments = [moment_of(word, healthy_s) for word in (words or "upload:0").split(",")]
            for number in range(len(researchers), len(moments)):
                researchers.append(Researcher(cluster, cohorts, number, asked.link_bytes_s))
            rows = trial(cluster, researchers[: len(moments)], fault, moments)
            healthy_s = healthy_s if words else rows[0]["phases"]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.lost_machine", description=__doc__)
    add = parser.add_argument
    add(
        "trials",
        nargs="+",
        help="`healthy` first, and then such as frozen@job:0.5, or frozen@20 in seconds. The faults are "
        "killed, frozen and cut, and the phases upload, job and read. Several moments, separated by commas, "
        "run as many commands at once. A fault such as cut:coordinator strikes that role's machine in place "
        "of the primary's",
    )
    add("--stacked", action="store_true", help="put ledgers and coordinators on the monitors' machines")
    add("--machines", type=int, default=8)
    add("--workers", type=int, default=1, help="on each machine, of one core each")
    add("--samples", type=int, default=16_000, help="in each cohort")
    add("--markers", type=int, default=60_000)
    add("--link-bytes-s", type=float, default=30e6, help="of the client")
    add("--store-bytes", type=float, default=1.5e9, help="on each machine")
    add("--python", default=sys.executable, help="the one that has the kinmul to measure")
    add("--scratch", help="where the cluster keeps its folder")
    add("--keep", action="store_true", help="keep that folder, for its logs")
    asked = parser.parse_args()
    if INSIDE not in os.environ:
        again = [sys.executable, "-m", "benchmarks.lost_machine", *sys.argv[1:]]
        os.execvpe("unshare", ["unshare", "--net", *again], {**os.environ, INSIDE: "1", "no_proxy": "*"})
    with service.folder(asked.scratch, keep=asked.keep) as folder:
        measure(asked, folder)


if __name__ == "__main__":
    main()
