"""Jobs that are done while the store is down, so that their tiles certainly lie only on workers."""

import contextlib
import signal
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import psutil

import kinmul
from kinmul.ledger.connect import short_connection
from kinmul.protocol.models import Submission
from tests import matrices
from tests.cluster import Cluster, Node, command_line, of_those_left, signal_all, wait_until

A, B = matrices.cohort(2500, 300, 1), matrices.cohort(2100, 300, 2)


class Expected(NamedTuple):
    job: kinmul.Job
    entries: Any


def upload(cluster: Cluster) -> tuple[kinmul.Cohort, kinmul.Cohort]:
    """A first job fills the cache that the workers of `kinmul up` share, so later ones need no store."""
    client = cluster.connect()
    a, b = client.upload(A), client.upload(B)
    client.submit(a, b).wait(120, archived=True)
    return a, b


@contextlib.contextmanager
def store_down(cluster: Cluster) -> Iterator[None]:
    [store] = cluster.role("store")
    store.kill()
    try:
        yield
    finally:
        store.restart()
        wait_until(store.ready.exists, "the store")


def done_but_unarchived(cluster: Cluster, a: kinmul.Cohort, b: kinmul.Cohort) -> kinmul.Job:
    job = cluster.connect().submit(a, b, reuse=False)
    job.wait(120)
    assert job.report()["tiles"]["archived"] == 0
    return job


def one_of_each_kind(cluster: Cluster, a: kinmul.Cohort, b: kinmul.Cohort) -> list[Expected]:
    """A table, one that reuses its transpose, a symmetric one, and related pairs. All are done."""
    client, table = cluster.connect(), matrices.product(A, B)
    pairs = client.submit_request(Submission(a=a.id, b=b.id, reducer="kinship", minimum=-0.2213, reuse=False))
    expected = [
        Expected(client.submit(a, b, reuse=False), table),
        Expected(client.submit(a, a, reuse=False), matrices.product(A, A)),
        Expected(pairs, related(-0.2213)),
    ]
    for each in expected:
        each.job.wait(120)
    expected.append(Expected(client.submit(b, a), table.T))
    assert [each.job.report()["tiles"]["archived"] for each in expected[:3]] == [0, 0, 0]
    return expected


def assert_exact(cluster: Cluster, expected: list[Expected]) -> None:
    for job, entries in expected:
        result = cluster.connect().job(job.id).result(120)
        if isinstance(result, kinmul.Table):
            assert np.array_equal(result[:], entries)
        else:
            found = result.to_pandas()
            assert sorted(found["HETHET"]) == entries and len(found)


def related(minimum: float) -> list[int]:
    """HETHET of each pair whose KING-robust kinship reaches `minimum`."""
    hethet = matrices.product(A == 1, B == 1).astype(float)
    ibs0 = matrices.product(A == 0, B == 2) + matrices.product(A == 2, B == 0)
    first, second = (A == 1).sum(1)[:, None], (B == 1).sum(1)[None, :]
    kinship = 0.5 - (4 * ibs0 + first + second - 2 * hethet) / (4 * np.minimum(first, second))
    return sorted(hethet[kinship >= minimum].astype(int))


def tile_files(*workers: Node, job: kinmul.Job | None = None) -> list[Path]:
    return [path for node in workers for path in node.dir.glob(f"*/tiles/{job.id if job else ''}*")]


def segments(cluster: Cluster, job: kinmul.Job) -> set[str]:
    """The digests of the segments that together have all of a dense table's tiles."""
    with short_connection(cluster.config) as ledger:
        rows = ledger.execute(
            "SELECT digest, tile || following FROM segments WHERE job_id = %s", [job.id]
        ).fetchall()
    assert sorted(tile for _, tiles in rows for tile in tiles) == sorted(job.result().manifest.chunks)
    return {digest for digest, _ in rows}


def spoil_tiles(cluster: Cluster, job: kinmul.Job, spoil: Callable[[Path], object]) -> None:
    """Does this to every copy of a dense table's segments, and requires that there were two of each.

    A worker may meanwhile delete a tile that it made in vain, which no segment needs.
    """

    def spoilt(path: Path) -> str:
        spoil(path)
        return path.name

    needed = segments(cluster, job)
    names = of_those_left(spoilt, tile_files(*cluster.workers, job=job))
    assert all(names.count(f"{job.id}.{digest}") >= 2 for digest in needed)


def gateways_of(node: Node) -> list[psutil.Process]:
    found = [each for each in node.processes() if command_line(each)[-1] == "gateway"]
    assert found
    return found


def kill_gateways(cluster: Cluster) -> None:
    for node in cluster.role("coordinator"):
        signal_all(gateways_of(node), signal.SIGKILL)


def restart(cluster: Cluster, *workers: Node) -> None:
    for node in workers:
        node.restart()
    cluster.wait_for_state("live")
