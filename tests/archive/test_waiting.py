"""What waits for the archive, and what leaves the workers' disks."""

import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import numpy as np
import pytest

from kinmul.data.chunks import digest
from kinmul.ledger.records.archive import unarchived_tiles
from tests import matrices
from tests.api.caller import Caller
from tests.archive.support import A, B, done_but_unarchived, segments, store_down, tile_files, upload
from tests.cluster import KINMUL, Cluster, running, wait_until

TABLE = matrices.product(A, B)


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with running(workers=3, settings={"policy.archive_backlog_bytes": 1000}) as started:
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
        for _ in range(50):
            user.ask("GET", f"/jobs/{job.id}/manifest")
        waited = not any(reader.done() for reader in readers)
        for node in cluster.workers:
            node.thaw()
        assert waited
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


def test_a_table_larger_than_the_workers_room_flows_through_to_the_store():
    a = matrices.cohort(12_000, 200, 3)
    with running(workers=3, settings={"worker.tile_bytes": 30_000_000}) as cluster:
        client = cluster.connect()
        job = client.submit(client.upload(a), client.upload(a[::-1]))
        assert np.array_equal(job.result(200)[:500], matrices.product(a[:500], a[::-1]))
        assert job.report()["table_bytes"] > 3 * 30_000_000
