"""When the number of workers changes, nothing is left for ever in the folders of the former ones."""

import os
from pathlib import Path
from types import SimpleNamespace

import pytest

from kinmul.config import Node
from kinmul.ops import configure, up
from kinmul.ops.nodes import programs
from kinmul.ops.nodes.node import try_lock
from kinmul.protocol.tiles import Release
from kinmul.worker.segments.leftovers import FormerTiles
from tests import matrices
from tests.cluster import running, wait_until

DIGEST = "ab" * 32


def leave(folder: Path, name: str) -> Path:
    (path := folder / name).parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(b"genotypes")
    return path


def test_former_workers_caches_go_at_once_and_their_tiles_when_nobody_needs_them():
    calls = matrices.cohort(60, 500, 1)
    with running(workers=2) as cluster:
        with cluster.connect() as client:
            (job := client.submit(client.upload(calls))).wait(120, archived=True)
        cluster.stop()
        for node in cluster.workers:
            assert any(node.cache.iterdir())
            leave(node.dir / node.name, f"tiles/{job.id}.{DIGEST}")  # as if its release had not come in time
        stranger = leave(cluster.workers[0].cache, "notes.txt")
        cluster.start("--workers", "2", "--worker-nodes", "1")  # one is renamed, and the other's node is gone
        assert list(cluster.dir.glob("worker-*/worker-00?/cache/*")) == [stranger]
        wait_until(lambda: not list(cluster.dir.glob("worker-*/worker-00?/tiles/*")), "the tiles to go")
        with cluster.connect() as client:
            assert (client.job(job.id).result(120)[:] == matrices.product(calls, calls)).all()


def test_a_former_workers_tile_stays_until_its_whole_table_is_released(tmp_path: Path):
    tile = leave(tmp_path, f"tiles/job.{DIGEST}")
    former = FormerTiles([tmp_path])
    for other in (
        Release("job", (DIGEST,)),
        Release("job", up_to=9),
        Release("job", epoch=1),
        Release("other"),
    ):
        former.release(other)
    [holding] = former.holdings()
    assert tile.exists()
    former.release(Release("job", up_to=holding.newest))
    assert not tile.exists() and not former.holdings()


def test_a_node_that_returns_finds_its_tiles(tmp_path: Path):
    nodes = [Node(name=f"worker-00{n}", role="worker", host="127.0.0.1", port=0) for n in range(2)]
    tile = leave(tmp_path, f"worker-001/worker-001/tiles/job.{DIGEST}")
    for count in 0, 1, 2:
        up._hand_over_former_workers(configure.fresh(nodes[:count]), tmp_path)
        assert tile.exists() == (count != 1)


def test_on_an_operators_ray_only_the_caches_that_no_worker_has_are_emptied(tmp_path: Path, monkeypatch):
    machine, pauses = tmp_path / "host", iter([None])
    used, vacant = (leave(machine, f"host-{n}/cache/{DIGEST}.stored") for n in range(2))
    lock = try_lock(machine / "host-0" / "worker.lock")
    monkeypatch.setattr(programs, "time", SimpleNamespace(sleep=lambda _: next(pauses)))
    looked_after = []
    with pytest.raises(StopIteration):
        programs._empty_vacant_caches(machine, 1, looked_after.extend)
    os.close(lock)
    assert (used.exists(), vacant.exists()) == (True, False)
    assert looked_after == [machine / "host-1"]
