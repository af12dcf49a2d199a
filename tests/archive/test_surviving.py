"""What "done" promises: the table reads back exactly, whatever then happens to the workers."""

import shutil
import socket
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import kinmul
from kinmul.config import MIB
from kinmul.store.permits import FOLDER
from tests import logs, matrices
from tests.archive.support import (
    A,
    B,
    assert_exact,
    done_but_unarchived,
    kill_gateways,
    one_of_each_kind,
    restart,
    segments,
    store_down,
    tile_files,
    upload,
)
from tests.cluster import Cluster, Node, of_those_left, running, wait_until
from tests.store.images import mounted

TABLE = matrices.product(A, B)


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with running(workers=6, coordinators=2) as started:
        yield started


def test_every_workers_disk_is_wiped_and_the_cohorts_are_deleted(cluster: Cluster):
    cohorts = upload(cluster)
    with store_down(cluster):
        expected = one_of_each_kind(cluster, *cohorts)
        manifests = [each.job.result().manifest for each in expected]
        for node in cluster.workers:
            node.wipe()
        kill_gateways(cluster)  # one may have the sparse answer in its memory, on the way to the store
        for node in cluster.workers:
            node.restart()
        for cohort in cohorts:
            cohort.delete()
    assert_exact(cluster, expected)
    assert [each.job.result(120, archived=True).manifest for each in expected] == manifests
    assert all(each.job.report()["epoch"] > 1 for each in expected[:3])


def test_the_power_of_all_machines_is_cut(tmp_path: Path):
    with mounted(tmp_path, "ext4", 4096 * MIB) as image:
        for folder in (tmp_path, *tmp_path.parents[:2]):
            folder.chmod(folder.stat().st_mode | 0o011)  # PostgreSQL does not run as root
        cluster = Cluster(image.point / "cluster")
        cluster.dir.mkdir()
        try:
            with logs.watched(cluster.dir):
                cluster.start("--workers", "4")
                cohorts = upload(cluster)
                cluster.role("store")[0].freeze()
                expected = one_of_each_kind(cluster, *cohorts)
                image.cut_power()
                cluster.kill()
                image.remount()
                cluster.start()
                assert_exact(cluster, expected)
                epochs = [cluster.connect().job(each.job.id).report()["epoch"] for each in expected[:3]]
                assert epochs == [1, 1, 1], "the tiles were synced, so none was computed again"
        finally:
            cluster.stop()
            cluster.kill()


@pytest.mark.parametrize("fault", ["wiped", "paused"])
def test_any_one_machine_can_be_lost_without_computing_again(cluster: Cluster, fault: str):
    cohorts = upload(cluster)
    with store_down(cluster):
        job = done_but_unarchived(cluster, *cohorts)
        names = [path.name for path in tile_files(*cluster.workers, job=job)]
        assert all(names.count(f"{job.id}.{digest}") >= 2 for digest in segments(cluster, job))
        victim = max(cluster.workers, key=lambda node: len(tile_files(node, job=job)))
        victim.wipe() if fault == "wiped" else victim.freeze()
    try:
        assert np.array_equal(job.result()[:], TABLE)
        job.wait(120, archived=True)
        assert job.report()["epoch"] == 1
    finally:
        victim.thaw() if fault == "paused" else restart(cluster, victim)
    wait_until(lambda: not tile_files(*cluster.workers), "the archived tiles to leave every disk")


def test_tiles_that_were_never_accepted_leave_their_maker_before_the_table_is_archived(cluster: Cluster):
    cohorts = upload(cluster)
    with store_down(cluster):
        with cluster.holding("check"):
            # Without parity, since a decoder would fetch the tiles and could hand them to a check.
            job = cluster.connect().submit(*cohorts, scheme="uncoded", reuse=False)
            [maker, *_] = wait_until(lambda: [w for w in cluster.workers if tile_files(w, job=job)], "a tile")
            maker.freeze()
        try:
            job.wait(120)
        finally:
            maker.thaw()
        wait_until(lambda: not tile_files(maker, job=job), "the tiles that nobody checked to go")
        names = [path.name for path in tile_files(*cluster.workers, job=job)]
        assert all(names.count(f"{job.id}.{digest}") >= 2 for digest in segments(cluster, job))
    assert np.array_equal(job.result()[:], TABLE)
    cluster.wait_for_state("live")


def test_rotten_tiles_are_computed_again_unasked_and_by_the_other_coordinator(cluster: Cluster):
    cohorts = upload(cluster)
    with store_down(cluster):
        job = done_but_unarchived(cluster, *cohorts)
        owner = cluster[job.report()["owner"]]
        owner.kill()
        files = tile_files(*cluster.workers, job=job)  # one that was made in vain may go meanwhile
        assert of_those_left(lambda path: path.write_bytes(path.read_bytes()[:-1] + b"rot"), files)
        for node in cluster.workers:  # an attempt that is under way has the sound bytes in its memory
            node.actor().kill()
    try:
        job.wait(120, archived=True)
        assert job.report()["owner"] != owner.name
        assert np.array_equal(job.result()[:], TABLE)
    finally:
        owner.restart()


def has_started(node: Node) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", node.ports[0])) == 0


def has_a_permit(tile_file: Path) -> bool:
    """A worker asks for it beside its work. Without one, the tile stays on its disk while no gateway runs."""
    return not tile_file.exists() or (tile_file.parents[1] / FOLDER / f"tables.{tile_file.name}").exists()


def test_workers_that_are_stopped_archive_their_tiles_first(tmp_path):
    """Also if kinmul has been upgraded under them (R31)."""
    installed = shutil.copytree(
        Path(kinmul.__file__).parent, tmp_path / "kinmul", ignore=shutil.ignore_patterns("*.pyc.*")
    )
    with running(workers=3) as cluster:
        cohorts = upload(cluster)
        [coordinator] = cluster.role("coordinator")
        with store_down(cluster):
            job = done_but_unarchived(cluster, *cohorts)
            wait_until(lambda: all(map(has_a_permit, tile_files(*cluster.workers, job=job))), "the permits")
            coordinator.kill()
            for node in cluster.workers:  # so that no attempt is left that could archive them
                node.restart({"PYTHONPATH": str(tmp_path)})
            wait_until(lambda: all(map(has_started, cluster.workers)), "the workers")
        for name, line in ("errors", "NEW = 1"), ("ops/nodes/last_tiles", "from kinmul.errors import NEW"):
            with (installed / f"{name}.py").open("a") as module:
                print(line, file=module)
        for node in cluster.workers:
            node.stop()
            shutil.rmtree(node.dir / node.name / "tiles")
        said = "".join((node.dir / "logs/node.jsonl").read_text() for node in cluster.workers)
        assert "tiles on this node's disk, the store has" in said
        coordinator.restart()
        restart(cluster, *cluster.workers)
        assert np.array_equal(job.result(120, archived=True)[:], TABLE)
        assert job.report()["epoch"] == 1
