"""Workers with little memory or no disk, and a store that fills up under them."""

import asyncio
import subprocess
from pathlib import Path

import httpx
import pytest

import kinmul
from kinmul.config import MIB
from kinmul.store import keys
from kinmul.store.client import Store
from tests import logs, matrices
from tests.cluster import of_those_left, running, thread_heaps, wait_until
from tests.store.images import mounted

MEMORY = 256 * MIB


@pytest.fixture(scope="module")
def cluster():
    settings = {"worker.memory_bytes": MEMORY, "worker.cores": 1, "worker.cache_bytes": 100 * MIB}
    with running(workers=4, settings=settings) as started:
        yield started


class Repeated:
    """Many samples, each unlike its neighbours, made from a few."""

    def __init__(self, samples, markers):
        self.shape = samples, markers
        self.few = matrices.cohort(1009, markers, 1)

    def __getitem__(self, rows):
        return self.few.take(range(rows.start, rows.stop), axis=0, mode="wrap")


@pytest.fixture(scope="module")
def idle(cluster):
    """Kilobytes of a worker that has all its libraries in use, and next to no data."""
    kinmul.multiply(matrices.cohort(300, 100, 3), client=cluster.connect())
    return max(kilobytes(worker.actor(), "VmRSS") for worker in cluster.workers)


def kilobytes(process, field):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field))


def cached_bytes(worker):
    """A file that several workers of a machine hold by hard links counts with this one's share."""
    files = of_those_left(Path.stat, worker.cache.iterdir())
    return sum(each.st_size // max(1, each.st_nlink) for each in files)


def take_peak(actors):
    """The most kilobytes that any held since the last call, so that an overrun fails only one test."""
    peak = max(kilobytes(actor, "VmHWM") for actor in actors)
    for actor in actors:
        Path(f"/proc/{actor.pid}/clear_refs").write_text("5")
    return peak


@pytest.mark.parametrize(
    ("samples", "others", "markers", "jobs"),
    [(160_000, 200, 20_000, 1), (18_000, 18_000, 100, 1), (4000, 4000, 100, 12)],
    ids=["large inputs", "a large table", "many jobs"],
)
def test_a_worker_keeps_to_its_memory_on_work_several_times_larger(
    cluster, idle, samples, others, markers, jobs
):
    client = cluster.connect()
    actors = [worker.actor() for worker in cluster.workers]
    a, b = Repeated(samples, markers), matrices.cohort(others, markers, 2)
    cohorts = client.upload(a), client.upload(b)
    for job in [client.submit(*cohorts, reuse=False) for _ in range(jobs)]:
        assert (job.result(timeout=200)[:1009] == matrices.product(a.few, b)).all()
        job.delete()
    assert take_peak(actors) - idle < MEMORY // 1024
    # A worker learns only at its next count that a neighbour has dropped a file, and left it a larger share.
    wait_until(lambda: max(map(cached_bytes, cluster.workers)) <= 100 * MIB, "each cache to be in its bound")


def test_all_of_a_workers_threads_share_one_heap(cluster, idle):
    assert [worker.actor().num_threads() > 8 for worker in cluster.workers] == 4 * [True]
    assert [thread_heaps(worker.actor()) for worker in cluster.workers] == 4 * [0]


def test_a_researcher_cannot_fill_a_workers_memory_through_an_upload_url(cluster, idle):
    headers = {"Authorization": f"Bearer {cluster.token}"}
    with httpx.Client(base_url=f"{cluster.url}/v1/uploads", headers=headers, timeout=100) as api:
        upload = api.post(
            f"{cluster.url}/v1/uploads", json={"key": "k", "samples": 3 * 4096, "markers": 4}
        ).json()
        for [url] in api.post(f"{upload['id']}/urls", json={"chunks": [0, 1, 2]}).json()["urls"]:
            assert httpx.put(url, content=bytes(150 * MIB), timeout=100).status_code == 403
        too_large = keys.cohort_chunk(upload["id"], "0" * 64)  # as a gateway would that ignores the length
        asyncio.run(Store(cluster.config).put(too_large, bytes(150 * MIB)))
        answer = api.post(f"{upload['id']}/complete", json={"digests": ["0" * 64] * 3})
    assert answer.json()["reason"] == "bad-input"
    assert take_peak([worker.actor() for worker in cluster.workers]) - idle < MEMORY // 1024


@pytest.mark.parametrize("basis", ["grid", "lagrange"])
def test_two_workers_can_hold_all_four_points_of_large_replies(cluster, basis):
    client = cluster.connect()
    a, b = matrices.cohort(8500, 100, 1), matrices.cohort(8500, 100, 2)
    cluster.wait_for_state("live")
    cohorts = client.upload(a), client.upload(b)
    with cluster.holding():
        job = client.submit(*cohorts, p=2, q=2, workers=4, basis=basis, reuse=False)
        wait_until(lambda: job.report()["workers"], "the job to start")
        for worker in cluster.workers[:2]:
            worker.freeze()
    try:
        assert (job.result(timeout=100)[:] == matrices.product(a, b)).all()
    finally:
        for worker in cluster.workers[:2]:
            worker.thaw()


def test_a_worker_whose_disk_is_full_holds_up_no_job_and_gives_up_its_cache_for_tiles(cluster, tmp_path):
    worker, client = cluster.workers[0], cluster.connect()
    a, b = matrices.cohort(3000, 20_000, 4), matrices.cohort(500, 20_000, 5)
    with mounted(tmp_path, "ext4", 32 * MIB) as image, logs.watched(image.point):
        worker.stop()
        worker.argv[worker.argv.index("--dir") + 1] = str(image.point / "worker")
        worker.restart()
        try:
            cluster.wait_for_state("live")
            cohorts = client.upload(a), client.upload(b)

            def does_its_part(*, full):
                wait_until(lambda: not any(image.point.glob("worker/*/tiles/*")), "earlier tiles to go")
                if full:
                    subprocess.run(["fallocate", "-l", "1G", image.point / "hog"], capture_output=True)
                job = client.submit(*cohorts, p=2, q=2, workers=4, reuse=False)
                assert (job.result(timeout=200)[:] == matrices.product(a, b)).all()
                return any(span.worker == worker.name and span.outcome == "done" for span in job.timeline())

            assert does_its_part(full=False) and does_its_part(full=True)
            for path in image.point.glob("worker/*/cache/*"):
                path.unlink(missing_ok=True)
            does_its_part(full=True)  # it can keep no tile now, so the others do its work
        finally:
            worker.kill()
            worker.argv[worker.argv.index("--dir") + 1] = str(worker.dir)
            worker.restart()
