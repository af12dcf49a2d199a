"""What waits for the archive, and what leaves the workers' disks."""

import asyncio
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import numpy as np
import pytest

from kinmul.data.chunks import digest
from kinmul.ledger.connect import short_connection
from kinmul.ledger.records.archive import unarchived_tiles
from kinmul.protocol.models import Submission
from kinmul.store.client import Store
from tests import matrices
from tests.api.caller import Caller
from tests.archive.support import (
    A,
    B,
    Expected,
    assert_exact,
    done_but_unarchived,
    related,
    segments,
    store_down,
    tile_files,
    upload,
)
from tests.cluster import KINMUL, Cluster, running, wait_until

TABLE = matrices.product(A, B)


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """Of four witnesses, three can confirm a change while the store is down."""
    with running(workers=4, settings={"policy.archive_backlog_bytes": 1000}) as started:
        yield started


@pytest.mark.parametrize(
    "options",
    [{"worker_nodes": 1}, {"settings": {"policy.wait_for_archive": True}}],
    ids=["one machine", "wait_for_archive"],
)
def test_a_job_is_done_only_when_it_is_archived(options: dict):
    with running(workers=3, **options) as cluster:
        cohorts = upload(cluster)
        with store_down(cluster):
            job = cluster.connect().submit(*cohorts, reuse=False)
            wait_until(lambda: "the archive" in (job.report()["waiting_for"] or ""), "the job to be computed")
            assert job.state == "running"
        job.wait(120)
        assert job.info.tiles.archived == job.info.tiles.total
        for node in cluster.workers:
            node.kill()
        assert np.array_equal(job.result()[:], TABLE)


def test_nothing_is_called_archived_before_it_is_and_new_work_waits_with_the_reason(cluster: Cluster):
    cohorts = upload(cluster)
    with store_down(cluster):
        first = done_but_unarchived(cluster, *cohorts)
        with pytest.raises(TimeoutError, match=r"is done, with 0 of \d+ tiles archived"):
            first.result(1, archived=True)
        status = subprocess.run(
            [*KINMUL, "status", first.id], env=cluster.env, capture_output=True, text=True
        )
        assert "needs a running pool" in status.stdout and "stored" not in status.stdout
        second = cluster.connect().submit(*cohorts, reuse=False)
        with pytest.raises(
            TimeoutError, match=r"still queued .* the archive: it is .* behind, and the limit is 1,000"
        ):
            second.result(2)
    assert np.array_equal(second.result(120)[:], TABLE)


def test_a_job_that_has_started_again_is_read_stored_and_deleted_under_its_new_name(cluster: Cluster):
    """ledger/test_growing_answers.py shows how a job comes by such a name."""
    client, (a, b) = cluster.connect(), upload(cluster)

    def stored(job) -> set[str]:
        keys = asyncio.run(Store(cluster.config).keys("tables/"))
        return {key.split("/")[1] for key in keys if job.id in key}

    with store_down(cluster):
        done_but_unarchived(cluster, a, b)  # so that the next ones stay queued
        pairs = Submission(a=a.id, b=b.id, reducer="kinship", minimum=-0.2213, reuse=False)
        jobs = [client.submit(a, b, reuse=False), client.submit_request(pairs)]
        with short_connection(cluster.config) as connection:
            connection.execute("UPDATE jobs SET attempt = '_2' WHERE state = 'queued'")
            connection.execute("UPDATE jobs SET state = 'running', started_at = now() WHERE attempt = '_2'")
        for job in jobs:
            job.wait(120)
        assert_exact(cluster, expected := [*map(Expected, jobs, (TABLE, related(-0.2213)))])
    for job in jobs:
        job.wait(120, archived=True)
    wait_until(lambda: not tile_files(*cluster.workers), "the holders to delete their copies")
    assert_exact(cluster, expected)
    for job in jobs:
        assert stored(job) == {f"{job.id}_2"}
        job.delete()
    wait_until(lambda: not any(map(stored, jobs)), "the tables to leave the store")


def test_readers_that_wait_for_the_workers_hold_up_none_of_their_users_other_requests(cluster: Cluster):
    cohorts, user = upload(cluster), Caller(cluster)

    def read() -> bytes:
        [[url]] = user.ask("POST", f"/jobs/{job.id}/urls", chunks=[0])["urls"]
        return httpx.get(url, trust_env=False, timeout=120).content

    with ThreadPoolExecutor(8) as threads, store_down(cluster):
        job = done_but_unarchived(cluster, *cohorts)
        for node in cluster.workers:
            node.freeze()
        readers = [threads.submit(read) for _ in range(8)]
        try:
            for _ in range(50):
                user.ask("GET", f"/jobs/{job.id}/manifest")
            assert not any(reader.done() for reader in readers)
        finally:
            for node in cluster.workers:
                node.thaw()
    assert {digest(reader.result()) for reader in readers} == {job.result().manifest.chunks[0]}


def test_a_deleted_table_leaves_the_workers_also_one_that_was_away(cluster: Cluster):
    cohorts = upload(cluster)
    with store_down(cluster):
        job = done_but_unarchived(cluster, *cohorts)
        away = next(node for node in cluster.workers if tile_files(node, job=job))
        away.kill()
        job.delete()
        present = [node for node in cluster.workers if node is not away]
        wait_until(lambda: not tile_files(*present), "the workers that are there to delete it")
        assert tile_files(away, job=job)
        away.restart()
        wait_until(lambda: not tile_files(away), "the worker that was away to delete it")


def test_a_backup_has_every_table_that_was_done_before_it(cluster: Cluster, tmp_path: Path):
    cohorts = upload(cluster)
    with store_down(cluster):
        job = done_but_unarchived(cluster, *cohorts)
        digests = segments(cluster, job)
        for node in cluster.workers:
            node.freeze()
    backup = subprocess.Popen([*KINMUL, "backup", tmp_path, "--config", cluster.dir / "cluster.toml"])
    with pytest.raises(subprocess.TimeoutExpired):
        backup.wait(6)
    for node in cluster.workers:
        node.thaw()
    assert backup.wait(120) == 0
    assert {path.name for path in (tmp_path / "objects" / "tables" / job.id).iterdir()} == digests


def test_a_planned_shutdown_drains_the_archive():
    with running(workers=3) as cluster:
        cohorts, [store] = upload(cluster), cluster.role("store")
        store.freeze()
        job = done_but_unarchived(cluster, *cohorts)
        stopping = threading.Thread(target=cluster.stop)
        stopping.start()
        wait_until(
            lambda: "Archiving" in (cluster.dir / "up.log").read_text(), "`up` to wait for the archive"
        )
        store.thaw()
        stopping.join()
        (cluster["ledger-0"].dir / "ready").unlink(missing_ok=True)
        cluster["ledger-0"].restart()
        wait_until((cluster["ledger-0"].dir / "ready").exists, "the ledger")
        assert job.id not in unarchived_tiles(cluster.config)


@pytest.fixture(scope="module")
def cramped() -> Iterator[Cluster]:
    with running(workers=3, settings={"worker.tile_bytes": 30_000_000}) as started:
        yield started


def test_a_table_larger_than_the_workers_room_flows_through_to_the_store(cramped: Cluster):
    a, client = matrices.cohort(12_000, 200, 3), cramped.connect()
    job = client.submit(client.upload(a), client.upload(a[::-1]))
    assert np.array_equal(job.result(200)[:500], matrices.product(a[:500], a[::-1]))
    assert job.report()["table_bytes"] > 3 * 30_000_000


def test_later_jobs_wait_with_the_reason_when_a_frozen_store_has_filled_the_workers_disks(cramped: Cluster):
    client, cohorts, [store] = cramped.connect(), upload(cramped), cramped.role("store")
    wait_until(lambda: not unarchived_tiles(cramped.config), "earlier tables to be archived")
    jobs = []

    def the_next_waits() -> bool:
        if not jobs or jobs[-1].report()["state"] == "done":
            jobs.append(client.submit(*cohorts, reuse=False))
        return "the workers' disks" in (jobs[-1].report()["waiting_for"] or "")

    store.freeze()
    try:
        wait_until(the_next_waits, "a job to wait for the archive")
        assert len(jobs) > 2 and jobs[-1].state == "queued"
        assert np.array_equal(jobs[0].result(120)[:], TABLE)
    finally:
        store.thaw()
    for job in jobs:
        assert np.array_equal(job.result(120, archived=True)[:], TABLE)
