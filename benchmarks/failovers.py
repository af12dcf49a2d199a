"""Each small job's start and wait, until its table is read and checked, while nodes are killed or frozen.

With --strike it starts a replicated cluster and strikes each named role in turn. Otherwise it uses KINMUL_URL
and an administrator's KINMUL_TOKEN for --seconds, while you strike the nodes, and lists the slow spells.
"""

import argparse
import contextlib
import json
import os
import random
import secrets
import signal
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import psutil

import kinmul
from benchmarks import nodes
from benchmarks.nodes import Node
from benchmarks.service import folder, say

ROLES = "coordinator", "gateway", "head", "ledger", "store", "worker"
SAMPLES, MARKERS, NEWCOMERS = (1000, 500), 20_000, 200
JOB_S = 120

Row = dict[str, Any]


class Traffic:
    """Jobs that arrive at random, whether or not the earlier ones have ended. A few users send most."""

    def __init__(self, url: str, token: str, asked: argparse.Namespace) -> None:
        self.rows: list[Row] = []
        self._asked, self._admin = asked, kinmul.connect(url, token)
        a, self._b = (np.random.default_rng().integers(0, 3, (n, MARKERS), dtype=np.int8) for n in SAMPLES)
        self._table = (a.astype(np.float32) @ self._b.astype(np.float32).T).astype(np.int32)
        self._stored = [self._admin.upload(each, shared=True) for each in (a, self._b)]
        self._names = [f"failovers-{secrets.token_hex(4)}" for _ in range(asked.users)]
        self._users = [kinmul.connect(url, self._admin.add_user(name)) for name in self._names]

    @contextlib.contextmanager
    def flowing(self) -> Iterator[None]:
        over = threading.Event()

        def arrive() -> None:
            while not over.wait(random.expovariate(self._asked.rate)):
                self.rows.append(row := {"start": time.time()})
                threads.submit(self._play, row)

        self._play({"start": time.time()})  # warms the workers
        with ThreadPoolExecutor(512) as threads:
            threads.submit(arrive)
            try:
                yield
            finally:
                over.set()
        for name in self._names:
            self._admin.revoke_user(name)
            self._admin.erase_user(name)
        for cohort in self._stored:
            cohort.delete()

    def _play(self, row: Row) -> None:
        def note(step: str) -> None:
            row.setdefault(step, round(time.time() - row["start"], 3))

        [user] = random.choices(self._users, [1 / (1 + rank) for rank in range(len(self._users))])
        (a, b), expected, made = self._stored, self._table, []
        try:
            if random.random() < self._asked.uploads:
                chosen = random.sample(range(len(self._b)), NEWCOMERS)
                made.append(b := user.upload(self._b[chosen]))
                expected = expected[:, chosen]
                note("uploaded")
            made.append(job := user.submit(a.id, b.id, reuse=False))
            note("accepted")
            table = job.result(JOB_S)
            note("done")
            is_right = np.array_equal(table[:, :], expected)
            note("wait")
            row |= {"job": job.id, "epoch": job.info.epoch} | ({} if is_right else {"error": "WRONG"})
            for each in reversed(made):
                each.delete()
        except Exception as error:
            note("wait")
            row["error"] = f"{type(error).__name__}: {error}"


def describe(what: str, rows: Sequence[Row]) -> None:
    while not all("wait" in row for row in rows):
        time.sleep(0.1)
    if not rows:
        return
    waits, slowest = [row["wait"] for row in rows], max(rows, key=lambda row: row["wait"])
    steps = {step: slowest[step] for step in ("uploaded", "accepted", "done", "epoch") if step in slowest}
    errors = [row["error"] for row in rows if "error" in row]
    print(
        f"{what}: {len(rows)} jobs, median {np.median(waits):.2f} s, longest {max(waits):.2f} {steps}, "
        f"{sum(row.get('epoch', 1) > 1 for row in rows)} taken over, {len(errors)} failed {errors[:1] or ''}",
        flush=True,
    )


def slow_spells(rows: Sequence[Row]) -> list[list[Row]]:
    """The jobs that took over three times the median, grouped where their waits nearly overlap."""
    limit_s, spells, end = 3 * np.median([row["wait"] for row in rows]), [], 0.0
    for row in (row for row in rows if row["wait"] > limit_s):
        if row["start"] > end + 2:
            spells.append([])
        spells[-1].append(row)
        end = max(end, row["start"] + row["wait"])
    return spells


def _running(node: Node, word: str) -> list[psutil.Process]:
    found = []
    for process in nodes.processes([node]):
        with contextlib.suppress(psutil.Error):
            found += [process] * (word in " ".join(process.cmdline()))
    return found


@contextlib.contextmanager
def struck(local: Sequence[Node], role: str, fault: str, turn: int) -> Iterator[None]:
    """A gateway is struck without its coordinator, and of the ledger's nodes the primary."""
    able = [node for node in local if node.role == ("coordinator" if role == "gateway" else role)]
    able = [node for node in able if role != "ledger" or _running(node, "walsender")]
    node = able[turn % len(able)]
    victims = _running(node, "programs gateway") if role == "gateway" else nodes.processes([node])
    nodes.send(victims, signal.SIGSTOP)
    if fault == "killed":
        nodes.send(victims, signal.SIGKILL) if role == "gateway" else node.kill()
    yield
    nodes.send(victims, signal.SIGCONT)
    if not node.alive:
        node.restart()


@contextlib.contextmanager
def replicated_cluster(asked: argparse.Namespace) -> Iterator[tuple[str, str, list[Node]]]:
    with folder(asked.scratch, keep=asked.keep) as directory:
        argv = [sys.executable, "-m", "kinmul", "up", "--dir", str(directory), "--replicated"]
        argv += ["--workers=8", "--worker-nodes=4", "--set=worker.cores=1", "--set=store.capacity_bytes=3e9"]
        up, local, listing = Node("up", argv, directory / "up.log"), [], directory / "cluster.json"
        try:
            while up.alive and not listing.exists():
                time.sleep(0.1)
            cluster, log = json.loads(listing.read_text()), directory / "restarted.log"
            local += [Node(each["role"], each["argv"], log, pid=each["pid"]) for each in cluster["nodes"]]
            yield cluster["url"], cluster["token"], local
        finally:
            nodes.stop([up, *local])


def strike_in_turn(asked: argparse.Namespace) -> list[Row]:
    def watch(what: str, seconds: float) -> None:
        """It includes the jobs that were under way."""
        began = time.time()
        time.sleep(seconds)
        describe(what, [row for row in traffic.rows if row["start"] + row.get("wait", JOB_S) > began])

    with replicated_cluster(asked) as (url, token, local), (traffic := Traffic(url, token, asked)).flowing():
        watch("healthy", asked.seconds)
        for role in asked.strike:
            for turn, fault in enumerate(["killed", "frozen"] * asked.rounds):
                with struck(local, role, fault, turn):
                    watch(f"{role} {fault}", asked.seconds)
                watch("    its return", asked.seconds * (3 if role in ("store", "head") else 1))
    return traffic.rows


def main(argv: Sequence[str] | None = None) -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.failovers", description=__doc__)
    add = parser.add_argument
    add("--strike", nargs="*", choices=ROLES)
    add("--rounds", type=int, default=1, help="of one kill and one freeze for each role")
    add("--seconds", type=float, default=10, help="of each fault, or of the whole run on a running cluster")
    add("--rate", type=float, default=5, help="jobs a second")
    add("--users", type=int, default=10)
    add("--uploads", type=float, default=0.2, help="the share of jobs that first upload a cohort")
    add("--out", type=Path, help="gets a line of JSON for each job; `start` is a Unix time")
    add("--scratch", help="where a local cluster keeps its folder")
    add("--keep", action="store_true", help="keep that folder, for its logs")
    asked = parser.parse_args(argv)
    if asked.strike is not None:
        rows = strike_in_turn(asked)
    else:
        traffic = Traffic(os.environ["KINMUL_URL"], os.environ["KINMUL_TOKEN"], asked)
        with traffic.flowing():
            say(f"jobs flow from {time.time():.1f}")
            time.sleep(asked.seconds)
        for spell in slow_spells(rows := traffic.rows):
            describe(f"slow from {spell[0]['start']:.1f}", spell)
    describe("all", rows)
    if asked.out:
        asked.out.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return int(any("error" in row for row in rows))


if __name__ == "__main__":
    sys.exit(main())
