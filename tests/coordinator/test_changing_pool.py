"""Workers that differ, and that come and go while a job runs."""

import contextlib
import itertools
import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import kinmul
from kinmul.ops import doctor
from kinmul.supervision import ports
from tests.cluster import wait_until
from tests.coordinator.long_job import cohorts, exact, uploaded
from tests.links import link


@pytest.fixture(scope="module")
def service():
    with uploaded(workers=4, coordinators=2) as started:
        yield started


@pytest.fixture
def cluster(service):
    return service[0]


@contextlib.contextmanager
def held_job(service, kind="check", **code):
    """A job that has its workers, and cannot end before the block does."""
    cluster, client, a, b = service
    with cluster.holding(kind):
        job = client.submit(a, b, reuse=False, **code)
        wait_until(lambda: job.report()["workers"], "the job to start")
        yield job
    assert (job.result(timeout=100)[:] == exact()).all()


def leave(cluster, worker):
    worker.stop()
    wait_until(lambda: all(worker.name not in cluster.states(at) for at in (0, 1)), "it to leave")


def restart_politely(cluster, worker, *options, env=None):
    leave(cluster, worker)
    worker.argv += options
    worker.restart(env)
    for coordinator in (0, 1):
        cluster.wait_for_state("live", worker, coordinator=coordinator)


def worked(job):
    return {span.worker for span in job.timeline() if span.kind == "multiply" and span.outcome == "done"}


def test_a_job_outlives_a_rolling_restart_of_all_its_workers(service, cluster):
    with held_job(service, p=1, q=3, workers=4):
        for worker in cluster.workers:
            restart_politely(cluster, worker)


def test_workers_that_join_take_over_from_those_that_drain(service, cluster):
    client, early, late = service[1], cluster.workers[:2], cluster.workers[2:]
    for worker in late:
        leave(cluster, worker)
    with contextlib.ExitStack() as draining, held_job(service, "multiply", p=1, q=2, workers=2) as job:
        assert set(job.report()["workers"]) == {worker.name for worker in early}
        for worker in late:
            worker.restart()
        for coordinator in (0, 1):  # an owner that has not met them yet would let the job go to the other
            cluster.wait_for_state("live", coordinator=coordinator)
        epoch = job.report()["epoch"]
        for worker in early:
            client.drain_worker(worker.name)
            draining.callback(client.release_worker, worker.name)

        def placed():
            report = job.report()
            assert report["epoch"] == epoch, report
            return len(report["workers"]) == 4

        wait_until(placed, "the newcomers to be placed")
    assert worked(job) >= {worker.name for worker in late}


DETOURS = """
import json, os, sys
if sys.orig_argv[-2:] == ["kinmul.ops.nodes.programs", "coordinator"]:
    from kinmul.net import calls
    def init(self, client, key, endpoint, *rest, real=calls.Line.__init__):
        real(self, client, key, json.loads(os.environ["DETOURS"])[endpoint], *rest)
    calls.Line.__init__ = init
"""


@contextlib.contextmanager
def links_to_the_workers(cluster, folder):
    """Restarts each coordinator with links of its own to the workers. Gives what cuts each one's links."""
    (folder / "sitecustomize.py").write_text(DETOURS)
    served = [port for node in cluster.workers for port in node.ports[: len(node.workers)]]
    with contextlib.ExitStack() as stack:
        cuts = {}
        for node in cluster.role("coordinator"):
            moved = dict(zip(served, itertools.count(next(ports.free_blocks(len(served)))), strict=False))
            cuts[node.name] = [stack.enter_context(link(moved[port], port)) for port in served]
            detours = {f"127.0.0.1:{port}": f"127.0.0.1:{moved[port]}" for port in served}
            stack.callback(node.restart)
            node.restart({"PYTHONPATH": str(folder), "DETOURS": json.dumps(detours)})
        for coordinator in (0, 1):
            cluster.wait_for_state("live", coordinator=coordinator)
        yield cuts


def test_a_coordinator_that_reaches_no_worker_leaves_its_job_to_another(service, cluster, tmp_path):
    with links_to_the_workers(cluster, tmp_path) as cuts, held_job(service) as job:
        before = job.report()
        for cut in cuts[before["owner"]]:
            cut.set()
        wait_until(lambda: job.report()["owner"] != before["owner"], "a takeover")
        assert job.report()["epoch"] == before["epoch"] + 1


def test_a_worker_of_another_protocol_gets_no_work_and_the_reason_is_shown(service, cluster, tmp_path):
    (_, client, a, b), worker = service, cluster.workers[0]
    other = shutil.copytree(Path(kinmul.__file__).parent, tmp_path / "kinmul")
    with (other / "protocol" / "tasks.py").open("a") as source:
        source.write("PROTOCOL = 0\n")
    worker.stop()
    worker.restart({"PYTHONPATH": str(tmp_path)})
    try:
        cluster.wait_for_state("incompatible", worker)
        [shown] = [each for each in client.workers() if each.name == worker.name]
        assert "protocol 0" in shown.note and "upgrade" in shown.note
        assert "protocol 0" in "".join(doctor._workers(cluster.config))
        job = client.submit(a, b, reuse=False)
        assert (job.result(timeout=100)[:] == exact()).all()
        assert worker.name not in job.report()["workers"]
    finally:
        restart_politely(cluster, worker)


def test_a_small_job_passes_a_large_one_and_a_batch_starves_nobody(service, cluster):
    _, client, a, b = service
    other = cluster.connect(client.add_user("other"))
    theirs, small = tuple(map(other.upload, cohorts())), client.upload(cohorts()[0][:50])
    with held_job(service), ThreadPoolExecutor(4) as threads:
        batch = list(threads.map(lambda _: client.submit(a, b, reuse=False), range(30)))
        passers = [other.submit(*theirs), client.submit(small)]
    for job in batch + passers:
        job.wait(200)
    for job in passers:
        assert sum(each.info.ended_at < job.info.ended_at for each in batch) < 10


def test_workers_of_unequal_size_and_kernel_share_a_job(service, cluster):
    _, client, a, b = service
    restart_politely(cluster, cluster.workers[0], env={"KINMUL_KERNEL": "numpy"})
    restart_politely(
        cluster, cluster.workers[1], "--set", "worker.cores=3", "--set", "worker.memory_bytes=1e9"
    )
    assert {worker.cores for worker in client.workers()} == {1, 3}
    assert "numpy" in {worker.kernel for worker in client.workers()}
    for code in ({"p": 2, "q": 2}, {"p": 1, "q": 3}, {"p": 2, "q": 2, "basis": "monomial"}):
        job = client.submit(a, b, workers=4, reuse=False, **code)
        assert (job.result(timeout=200)[:] == exact()).all()
        assert not job.report()["quarantined"]
    few = client.upload(
        cohorts()[0][:300]
    )  # two machines must come to the same bytes, whatever their kernels
    for _ in range(8):
        job = client.kinship(few, p=2, q=2, reuse=False)
        assert len(job.result(timeout=200).read()) == 300 * 299 // 2
        assert not job.report()["quarantined"]
