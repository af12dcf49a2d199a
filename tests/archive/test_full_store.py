"""A store on a small real disk, with no setting that tells its size."""

import asyncio
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import kinmul
from kinmul.config import MIB
from kinmul.ledger.connect import short_connection
from kinmul.protocol.models import Submission
from kinmul.store.client import Store
from tests import logs, matrices
from tests.archive.support import A, B, Expected, assert_exact, related, upload
from tests.cluster import Cluster, running, wait_until
from tests.store.images import mounted

TABLE = matrices.product(A, B)


@pytest.fixture(scope="module")
def disk(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    with mounted(tmp_path_factory.mktemp("disk"), "ext4", 320 * MIB) as image:
        yield image.point


@pytest.fixture(scope="module")
def cluster(disk: Path) -> Iterator[Cluster]:
    with running(workers=3) as started, logs.watched(disk):
        store = started["store-0"]
        store.stop()
        shutil.copytree(store.dir, disk / "store", ignore=shutil.ignore_patterns("run", "ballast"))
        store.argv[store.argv.index("--dir") + 1] = str(disk / "store")
        store.restart()
        try:
            wait_until(lambda: 0 < measured(started, "capacity_bytes") < 200 * MIB, "the disk to be measured")
            yield started
        finally:
            store.kill()


def measured(cluster: Cluster, column: str) -> int:
    with short_connection(cluster.config) as connection:
        return connection.execute(f"SELECT coalesce(max({column}), 0) FROM store_room").fetchone()[0]


def waits_for_room(job: kinmul.Job) -> bool:
    return "room in the store" in (job.report()["waiting_for"] or "")


def fill(cluster: Cluster, disk: Path) -> None:
    def refuses() -> bool:
        try:
            asyncio.run(Store(cluster.config).put("probes/full", b"?"))
        except kinmul.Refused:
            return True
        return False

    size = shutil.disk_usage(disk).free - 100 * MIB
    subprocess.run(["fallocate", "-l", str(size), disk / "hog"], check=True)
    wait_until(lambda: refuses() and measured(cluster, "free_bytes") == 0, "the store to close")


def make_room(cluster: Cluster, disk: Path) -> None:
    (disk / "hog").unlink()
    wait_until(lambda: measured(cluster, "free_bytes"), "the ledger to hear of the room")


def test_a_table_that_could_never_fit_is_refused(cluster: Cluster):
    client = cluster.connect()
    with pytest.raises(kinmul.Refused, match="the store has room for none over"):
        client.submit(client.upload(matrices.cohort(30_000, 30, 3)))


def test_done_tables_stay_readable_while_another_program_has_filled_the_disk(cluster: Cluster, disk: Path):
    client, cohorts, store = cluster.connect(), upload(cluster), cluster["store-0"]
    a, b = cohorts
    with cluster.holding():
        done = client.submit(*cohorts, reuse=False)
        pairs = client.submit_request(Submission(a=a.id, b=b.id, reducer="kinship", minimum=-0.2213))
        wait_until(lambda: done.report()["state"] == pairs.report()["state"] == "running", "both to start")
        fill(cluster, disk)
        store.freeze()  # so that it is done before the store can refuse a tile
    try:
        done.wait(120)
        pairs.wait(120)
    finally:
        store.thaw()
    wait_until(lambda: waits_for_room(done), "the job to say why it is not archived")
    queued = client.submit(*cohorts, reuse=False)
    assert waits_for_room(queued)
    assert_exact(cluster, [Expected(done, TABLE), Expected(pairs, related(-0.2213))])
    assert done.report()["tiles"]["archived"] == pairs.report()["tiles"]["archived"] == 0
    make_room(cluster, disk)
    for job in (done, queued):
        assert np.array_equal(job.result(120, archived=True)[:], TABLE)


def test_a_job_that_meets_a_full_store_waits_and_does_not_fail(cluster: Cluster, disk: Path):
    client, cohorts = cluster.connect(), upload(cluster)
    with cluster.holding():
        job = client.submit(*cohorts, reuse=False)
        wait_until(lambda: job.report()["state"] == "running", "the job to start")
        fill(cluster, disk)
    wait_until(lambda: waits_for_room(job), "the job to say why")
    make_room(cluster, disk)
    assert np.array_equal(job.result(120, archived=True)[:], TABLE)


def test_a_burst_that_would_overfill_the_store_waits_and_loses_nothing(cluster: Cluster):
    """The store holds about 90 MB, and the tables take 14 MB each.

    It comes last, since its deleted tables would make room while another test wants the disk full.
    """
    client, (a, b) = cluster.connect(), (matrices.cohort(4000, 300, seed) for seed in (1, 2))
    cohorts, expected = (client.upload(a), client.upload(b)), matrices.product(a, b)
    burst = [client.submit(*cohorts, reuse=False) for _ in range(10)]

    def has_come_to_rest() -> bool:
        return all(job.report()["state"] == "done" or waits_for_room(job) for job in burst)

    wait_until(has_come_to_rest, "each job to end or to wait")
    assert waits_for_room(burst[-1])
    small = matrices.cohort(300, 50, 3)
    assert np.array_equal(kinmul.multiply(small, client=client), matrices.product(small, small))
    while burst:
        job = wait_until(lambda: next((j for j in burst if j.report()["state"] == "done"), None), "a table")
        assert np.array_equal(job.result(120, archived=True)[:], expected)
        job.delete()
        burst.remove(job)
