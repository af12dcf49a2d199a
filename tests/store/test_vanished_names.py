"""Rows vanish from the single store's names and leave them sound. The ledger tells that from a deletion."""

import contextlib
import os
import sqlite3
from collections.abc import Iterator
from pathlib import Path

import pytest

from kinmul.bundled.seaweed import names, volumes
from kinmul.store import durability, keys
from tests import matrices
from tests.api.caller import in_store
from tests.cluster import Cluster, running, wait_until
from tests.ops.test_wrong_disks import copy_disk, swap_disk
from tests.store.rig import chunk

Needle = tuple[int, int]


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with running(workers=2) as started:
        yield started


class Node:
    def __init__(self, cluster: Cluster) -> None:
        [self._node], self._config = cluster.role("store"), cluster.config
        self._data = self._node.dir / "data"

    def sql(self, statement: str, *values: object) -> list[tuple]:
        with contextlib.closing(sqlite3.connect(self._data / "names.sqlite", 60)) as database, database:
            return database.execute(statement, values).fetchall()

    def restart(self) -> None:
        """What is younger than the node would be spared in any case."""
        self._node.restart()
        wait_until(self._node.ready.exists, "the store")

    def needle_of(self, key: str) -> Needle:
        named = names.read(self._data / "names.sqlite", "kinmul").needles
        [needle] = (each for each in named if named[each] == f"/{key}")
        return needle

    def lose_name(self, key: str) -> tuple:
        place = "FROM kinmul WHERE directory = ? AND name = ?", *os.path.split(f"/{key}")
        [row] = self.sql(f"DELETE {place[0]} RETURNING *", *place[1:])
        return row

    def holds(self, needle: Needle) -> bool:
        return needle[1] in volumes.indexed(volumes.of(self._data / "volumes")[needle[0]])

    def erase(self) -> str:
        """What `kinmul doctor` then says about erasing."""
        os.utime(note := self._node.dir / "erased", (1, 1))
        wait_until(lambda: note.stat().st_mtime > 1, "an erasure")
        return " ".join(each for each in durability.problems(self._config) if "put off erasing" in each)


def test_bytes_are_erased_only_if_the_ledger_misses_nothing(cluster: Cluster):
    node, calls, (orphan, data) = Node(cluster), matrices.cohort(60, 500, 1), chunk("deleted")
    with cluster.connect() as client:
        cohort = client.upload(calls)
        (job := client.submit(cohort)).wait(120, archived=True)
    in_store(cluster, lambda store: store.put(orphan, data))
    of_cohort = in_store(cluster, lambda store: store.keys(keys.chunks_of(cohort.id)))
    of_table = in_store(cluster, lambda store: store.keys(f"tables/{job.id}/"))
    assert len(of_cohort) == 2  # its index and its chunk
    node.restart()
    for key in *of_cohort, of_table[0]:
        needle, row = node.needle_of(key), node.lose_name(key)
        said = node.erase()
        assert node.holds(needle) and key in said
        node.sql("INSERT OR REPLACE INTO kinmul VALUES (?, ?, ?, ?)", *row)

    needle, [ledger] = node.needle_of(orphan), cluster.role("ledger")
    node.lose_name(orphan)  # as a crash in the middle of a deletion does
    ledger.stop()
    assert "the ledger did not answer" in node.erase() and node.holds(needle)
    ledger.restart()
    wait_until(ledger.ready.exists, "the ledger")
    assert node.erase() == "" and not node.holds(needle)
    with cluster.connect() as client:
        assert (client.job(job.id).result(120)[:] == matrices.product(calls, calls)).all()


def test_no_bytes_are_erased_on_the_word_of_an_old_ledger(cluster: Cluster, tmp_path: Path):
    node, [ledger] = Node(cluster), cluster.role("ledger")
    disk = copy_disk(ledger, tmp_path / "disk")
    with cluster.connect() as client:
        cohort = client.upload(matrices.cohort(60, 500, 2))
    key, _ = in_store(cluster, lambda store: store.keys(keys.chunks_of(cohort.id)))
    node.restart()
    swap_disk(ledger, disk)
    ledger.restart()
    wait_until(ledger.ready.exists, "the ledger")
    needle, row = node.needle_of(key), node.lose_name(key)
    said = node.erase()
    swap_disk(ledger, disk)
    ledger.restart()
    node.sql("INSERT OR REPLACE INTO kinmul VALUES (?, ?, ?, ?)", *row)
    cluster.await_healthy()
    assert node.holds(needle) and "the ledger has gone back" in said
