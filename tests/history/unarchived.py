"""Faults aimed at tables that are done and lie only on workers.

In each round the store goes away, one more researcher has jobs done without reading them, and nodes are
struck. That researcher also reuses tables, and deletes tables and cohorts, before the store returns.
"""

import contextlib
import random
import secrets
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from kinmul.ledger.connect import short_connection
from tests.cluster import Cluster, Node, wait_until
from tests.history import faults
from tests.history.load import MINIMUM, TIMEOUT_S
from tests.history.record import Fault, History
from tests.history.recorder import Recorder
from tests.history.truth import Recipe
from tests.history.user import User

HELD = "held"  # in the record: a job was done, and none of its tiles was archived, when the faults began


@dataclass(frozen=True)
class Round:
    store: str  # "freeze" or "kill"
    workers: int  # how many are struck, beginning with those that hold the most tiles
    kind: str
    others: tuple[str, ...] = ()  # roles that are killed with them
    again: bool = False  # they are struck once more, as soon as a table is being repaired
    read_at_once: bool = False  # the tables are read while those workers and the store are still away


class Hoarder:
    """A researcher who leaves finished tables unread, since reading would archive them."""

    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int) -> None:
        name = f"history-{secrets.token_hex(3)}"
        with cluster.connect() as admin:
            self.user = User(name, cluster.url, admin.add_user(name), recorder, TIMEOUT_S)
        recorder.call("begin", "admin", {}, lambda: {"users": [name]})
        self._config, self._random = cluster.config, random.Random(seed)

    def upload(self) -> list[str]:
        """Three cohorts, which the workers then have in their caches."""
        recipes = [Recipe(self._random.getrandbits(48), self._random.randint(600, 2400), 96) for _ in "abc"]
        cohorts = [wait_until(lambda one=one: self._upload(one), "an upload") for one in recipes]
        for cohort in cohorts:
            self._finish(self._submit(cohort, None, reuse=False))
        return cohorts

    def hoard(self, a: str, b: str, c: str) -> list[str]:
        """Returns the jobs whose tables can still be read. Two of their cohorts are deleted."""
        jobs = [
            self._submit(a, b, reuse=False),
            self._submit(a, c, reuse=False, p=2, q=1, workers=3),
            self._submit(c, b, reuse=False, scheme="uncoded"),
            self._submit(b, None, reuse=False),
            self._submit(a, c, "kinship", reuse=False, min=MINIMUM),
        ]
        for job in jobs:
            report = self._finish(job)
            assert report["tiles"]["archived"] == self._needing_no_archive(job) < report["tiles"]["total"], (
                report
            )
            self.user.recorder.call(HELD, self.user.name, {"job": job}, lambda report=report: report["epoch"])
        reusing = self._submit(b, a, reuse=True)
        assert self._finish(reusing)["reused"]
        with ThreadPoolExecutor() as pool:
            pool.map(self.user.delete, [jobs.pop(0), jobs.pop()][: self._random.randint(1, 2)])
            pool.map(self.user.delete_cohort, self._random.sample([a, b, c], 2))
        return [reusing, *jobs]

    def _needing_no_archive(self, job: str) -> int:
        """The tiles of segments that are wholly empty. A segment is archived as one."""
        full = self.user.client.job(job).result().manifest.chunks.keys()
        with short_connection(self._config) as ledger:
            segments = ledger.execute("SELECT tile || following FROM segments WHERE job_id = %s", [job])
            return sum(len(tiles) for [tiles] in segments if full.isdisjoint(tiles))

    def _upload(self, recipe: Recipe) -> str | None:
        return call.got["id"] if (call := self.user.upload(recipe)).ok else None

    def _submit(self, a: str, b: str | None, reducer: str = "table", **options: Any) -> str:
        sent = {"a": a, "b": b, "key": secrets.token_hex(8), "reducer": reducer, "options": options}
        return wait_until(lambda: (call := self.user.submit(sent)).ok and call.got["id"], "an acceptance")

    def _finish(self, job: str) -> dict[str, Any]:
        def done() -> dict[str, Any] | None:
            return call.got if (call := self.user.status(job)).ok and call.got["state"] == "done" else None

        return wait_until(done, f"{job} to be done")

    def sees_a_repair(self, jobs: list[str]) -> bool:
        """Or that it has come too late for one."""
        reports = [call.got for call in map(self.user.status, jobs) if call.ok]
        return any(one["repairing"] or one["epoch"] > 1 for one in reports)


@contextlib.contextmanager
def struck(recorder: Recorder, kind: str, nodes: Sequence[Node]) -> Iterator[None]:
    """All at once, and for as long as the block lasts."""
    start = time.time()
    for node in nodes:
        node.freeze()
    for node in nodes if kind != "freeze" else ():
        faults.take_down(node, kind)
    try:
        yield
    finally:
        for node in nodes:
            node.thaw() if kind == "freeze" else node.restart()
        wait_until(lambda: all(map(faults.caught_up, nodes)), "the nodes to catch up", 180)
        recorder.write(Fault(kind, {node.name: node.role for node in nodes}, start, time.time()))


def bounce(recorder: Recorder, kind: str, nodes: Sequence[Node]) -> None:
    with struck(recorder, kind, nodes):
        pass


def strike(cluster: Cluster, recorder: Recorder, absent: Node, rounds: Sequence[Round], seed: int) -> None:
    """The worker `absent` is frozen at the start, and left so."""
    hoarder, workers = Hoarder(cluster, recorder, seed), [one for one in cluster.workers if one is not absent]
    for node in workers:
        faults.copy_disk(node)
    absent.freeze()
    with hoarder.user.client:
        for each in rounds:
            cluster.wait_for_state("live", *workers)
            cohorts = hoarder.upload()
            with struck(recorder, each.store, cluster.role("store")):
                jobs = hoarder.hoard(*cohorts)
                victims = sorted(workers, key=lambda node: -len(list(node.dir.glob("*/tiles/*"))))
                others = [node for role in each.others if role != "ledger" for node in cluster.role(role)]
                with (
                    struck(recorder, "kill", others) if others else contextlib.nullcontext(),
                    struck(recorder, each.kind, victims[: each.workers]),
                ):
                    for job in jobs if each.read_at_once else ():
                        assert hoarder.user.read(job, timeout_s=120).ok
                cluster.wait_for_state("live", *workers)  # by now a new coordinator has collected garbage
                if (
                    "ledger" in each.others
                ):  # last, since nothing is answered from then until the store is back
                    with struck(recorder, "kill", [*others, *cluster.role("ledger")]):
                        bounce(recorder, each.kind, victims[: each.workers])
            if each.again:
                wait_until(lambda jobs=jobs: hoarder.sees_a_repair(jobs), "a repair")
                bounce(recorder, each.kind, victims[: each.workers])
            for job in jobs[::2]:  # the others must be archived unasked
                hoarder.user.read(job, timeout_s=120)


def recomputed(history: History) -> int:
    """How many of the tables that were held had to be computed again."""
    return sum(history.jobs[call.sent["job"]].last["epoch"] > call.got for call in history.of(HELD))
