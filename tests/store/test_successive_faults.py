"""Faults in succession under a whole replicated cluster. SeaweedFS's cluster lost data to most of them.

test_late_requests.py has the deletion that takes effect late.
"""

import asyncio
import json
import random
import time
from collections.abc import Iterator

import numpy as np
import pytest

import kinmul
from kinmul.store.client import Store
from tests import matrices
from tests.api.caller import in_store
from tests.client.support import run
from tests.cluster import Cluster, Node, running, wait_until
from tests.history.faults import copy_disk, take_down
from tests.history.short import forget_caches


class Study:
    """What a researcher has been told is saved, and what they have deleted."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.client = cluster, cluster.connect()
        self.saved: list[tuple[np.ndarray, kinmul.Cohort, kinmul.Job, dict[str, bytes]]] = []
        self.deleted: list[tuple[kinmul.Cohort, kinmul.Job, dict[str, bytes]]] = []

    def add(self, count: int = 4) -> None:
        for _ in range(count):
            calls = matrices.cohort(300, 2000, random.getrandbits(48))
            job = self.client.submit(cohort := self.client.upload(calls))
            job.result(120, archived=True)
            self.saved.append((calls, cohort, job, objects := self._objects(cohort, job)))
            assert {key.partition("/")[0] for key in objects} == {"cohorts", "tables"}

    def delete(self, count: int = 2) -> None:
        for _ in range(count):
            _, cohort, job, objects = self.saved.pop(random.randrange(len(self.saved)))
            job.delete(), cohort.delete()
            self.deleted.append((cohort, job, objects))
        wait_until(lambda: not any(self._objects(*each[:2]) for each in self.deleted), "the deletions")

    def check(self) -> None:
        """The store itself is asked first, since the service would compute a lost tile again."""
        for _, cohort, job, objects in self.saved:
            assert self._objects(cohort, job) == objects
        for cohort, job, objects in self.deleted:
            assert self._objects(cohort, job) == {}
            for key in objects:
                with pytest.raises(kinmul.Corrupt, match="does not hold"):
                    in_store(self.cluster, lambda store, key=key: store.get(key))
        forget_caches(self.cluster)
        for calls, cohort, job, _ in self.saved:
            product = matrices.product(calls, calls)
            assert np.array_equal(self.client.job(job.id).result(120)[:], product)
            assert np.array_equal(self.client.submit(cohort, reuse=False).result(120)[:], product)

    def _objects(self, cohort: kinmul.Cohort, job: kinmul.Job) -> dict[str, bytes]:
        async def read(store: Store) -> dict[str, bytes]:
            keys = await store.keys(f"cohorts/{cohort.id}/") + await store.keys(f"tables/{job.id}/")
            got = await asyncio.gather(*map(store.get, keys), return_exceptions=True)
            return dict(zip(keys, got, strict=True))

        return in_store(self.cluster, read)


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with running(workers=3, replicated=True, settings={"store.repair_after_s": 5}) as started:
        yield started


@pytest.fixture
def study(cluster: Cluster) -> Iterator[Study]:
    with (study := Study(cluster)).client:
        study.add()
        yield study


@pytest.fixture
def stores(cluster: Cluster) -> list[Node]:
    """In any order, since one of them leads the monitors and another made the bucket."""
    return random.sample(cluster.role("store"), 3)


def bring_back(*nodes: Node) -> None:
    for node in nodes:
        node.restart()
    for node in nodes:
        wait_until(node.ready.exists, f"{node.name} to be ready")


def replace_disk(node: Node) -> None:
    node.wipe()
    bring_back(node)


def test_an_old_disk_and_then_each_other_disk_emptied(study: Study, stores: list[Node]) -> None:
    old, *others = stores
    copy_disk(old)
    study.add(), study.delete()
    take_down(old, "old disk")
    bring_back(old)
    for node in others:
        replace_disk(node)
    study.check()


def test_a_long_absence_and_then_another_disk_emptied(study: Study, stores: list[Node]) -> None:
    absent, emptied, third = stores
    absent.kill()
    study.add(), study.delete(3)
    gave_up = f"Marking osd.{absent.name[-1]} out"
    logs = [node.dir / "logs" / "monitor.log" for node in (emptied, third)]
    before = time.strftime("%FT%T", time.localtime(absent.process.create_time()))
    wait_until(
        lambda: any(
            gave_up in line and line > before for log in logs for line in log.read_text().splitlines()
        ),
        "Ceph to give the node up",
    )
    study.add()
    bring_back(absent)
    replace_disk(emptied)
    third.kill()  # so that all is read from the other two
    study.check()
    bring_back(third)


def test_one_node_stale_one_down_and_one_emptied(study: Study, stores: list[Node], cluster: Cluster) -> None:
    """The stale and the emptied node would be a majority that has never heard of the new objects."""
    stale, down, emptied = stores
    stale.kill()
    study.add(), study.delete()
    down.kill(), emptied.wipe()
    stale.restart(), emptied.restart()

    def findings() -> str:
        doctor = run({}, "doctor", "--config", cluster.dir / "cluster.toml", "--json", status=1)
        return "\n".join(json.loads(doctor.stdout)["copies"])

    wait_until(lambda: f"{emptied.name} waits for the other nodes to serve" in findings(), "it to say so")
    with pytest.raises(kinmul.Unavailable):
        asyncio.run(Store(cluster.config, deadline_s=15).get(next(iter(study.saved[-1][-1]))))
    assert not (emptied.dir / "data" / "monitor").exists()
    bring_back(down)
    study.check()


def test_one_node_on_an_old_disk_one_down_and_one_emptied(study: Study, stores: list[Node]) -> None:
    old, down, emptied = stores
    copy_disk(old)
    study.add(), study.delete()
    down.kill(), take_down(old, "old disk"), emptied.wipe()
    old.restart(), emptied.restart()
    time.sleep(15)  # in which the two would have formed a quorum
    bring_back(down)
    study.check()


def test_two_restarts_with_deletions_in_between(study: Study, stores: list[Node]) -> None:
    restarted, other, _ = stores
    for _ in range(2):
        restarted.kill()
        study.delete(1)
        bring_back(restarted)
        study.add(2), study.delete(1)
    study.check()
    other.kill()
    study.check()
    bring_back(other)
