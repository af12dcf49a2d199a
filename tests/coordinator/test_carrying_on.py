"""A job outlives its workers and its owner."""

import pytest

from tests import matrices
from tests.cluster import running, wait_until

A, B = matrices.cohort(2500, 20_000, 1), matrices.cohort(3100, 20_000, 2)
EXACT = matrices.product(A, B)


@pytest.fixture(scope="module")
def service():
    # So little memory that a job has many stripes, however fast the machine.
    settings = {"worker.memory_bytes": 96 << 20, "worker.cores": 1}
    with running(workers=6, coordinators=2, settings=settings) as cluster:
        client = cluster.connect()
        yield cluster, client, client.upload(A), client.upload(B)


@pytest.fixture
def submit(service):
    cluster, client, a, b = service
    for coordinator in (0, 1):
        wait_until(
            lambda at=coordinator: list(cluster.states(at).values()).count("live") == 6, "a healthy pool"
        )
    yield lambda **code: client.submit(a, b, reuse=False, **code)
    for node in cluster.nodes:
        node.thaw() if node.alive else node.restart()


def held_job(cluster, submit, **code):
    """A job that runs, and the frozen store that keeps it from ending before the fault under test strikes."""
    store = cluster.role("store")[0]
    store.freeze()
    job = submit(**code)
    wait_until(lambda: job.report()["workers"], "the job to start")
    assert job.state == "running"
    return job, store


@pytest.mark.parametrize("fault", ["freeze", "kill"])
@pytest.mark.parametrize("lost", [2, 4])
def test_a_job_ends_without_its_spares_and_moves_points_when_it_loses_more(service, submit, fault, lost):
    job, store = held_job(service[0], submit, p=2, q=2, workers=6)
    for worker in service[0].workers[:lost]:
        getattr(worker, fault)()
    store.thaw()
    assert (job.result(timeout=200)[:] == EXACT).all()


def test_a_job_takes_in_other_workers_for_those_it_loses(service, submit):
    job, store = held_job(service[0], submit, p=1, q=2, workers=3)
    for name in job.report()["workers"][:3]:
        service[0][name].freeze()
    store.thaw()
    assert (job.result(timeout=200)[:] == EXACT).all()
    assert len(job.report()["workers"]) > 3


def test_too_few_live_workers_means_queued_with_the_reason(service, submit):
    cluster = service[0]
    for worker in cluster.workers[:3]:
        worker.freeze()
    for coordinator in (0, 1):
        wait_until(
            lambda at=coordinator: list(cluster.states(at).values()).count("down") == 3, "them to be missed"
        )
    job = submit(p=2, q=2, workers=6)
    assert "worker" in wait_until(lambda: job.report()["waiting_for"], "a reason")
    assert (job.state, job.report()["stripes_done"]) == ("queued", 0)
    cluster.workers[0].thaw()
    assert (job.result(timeout=200)[:] == EXACT).all()


@pytest.mark.parametrize("fault", ["freeze", "kill"])
def test_another_coordinator_takes_over_at_a_higher_epoch(service, submit, fault):
    cluster = service[0]
    job, store = held_job(cluster, submit, p=2, q=2, workers=6)
    before = job.report()
    getattr(cluster[before["owner"]], fault)()
    store.thaw()
    table = job.result(timeout=200)
    after = job.report()
    assert after["epoch"] > before["epoch"]
    assert (table[:] == EXACT).all()
    if fault == "freeze":
        cluster[before["owner"]].thaw()
        assert (submit().result(timeout=200)[:] == EXACT).all()
        assert (job.state, job.report()["epoch"], job.report()["owner"]) == (
            "done",
            after["epoch"],
            after["owner"],
        )


def test_restarted_coordinators_resume_their_jobs(service, submit):
    cluster = service[0]
    job, store = held_job(cluster, submit, scheme="uncoded")
    for coordinator in cluster.role("coordinator"):
        coordinator.kill()
    store.thaw()
    cluster.role("coordinator")[0].restart()
    assert (job.result(timeout=200)[:] == EXACT).all()
