"""A job outlives its workers and its owner."""

import contextlib

import httpx
import pytest

from tests.cluster import Node, wait_until
from tests.coordinator.long_job import exact, uploaded


@pytest.fixture(scope="module")
def service():
    with uploaded(workers=6, coordinators=2) as started:
        yield started


@pytest.fixture
def submit(service):
    cluster, client, a, b = service
    yield lambda **code: client.submit(a, b, reuse=False, **code)
    for node in cluster.nodes:
        node.thaw() if node.alive else node.restart()


@contextlib.contextmanager
def held_job(cluster, submit, kind="check", **code):
    """A job whose tasks of this kind wait until the block ends. It must then give the exact table."""
    with cluster.holding(kind):
        job = submit(**code)
        wait_until(lambda: job.report()["workers"], "the job to start")
        assert job.state == "running"
        yield job
    assert (job.result(timeout=200)[:] == exact()).all()
    assert not job.report()["quarantined"]


@pytest.mark.parametrize("basis", ["grid", "lagrange"])
@pytest.mark.parametrize("fault", ["freeze", "kill"])
@pytest.mark.parametrize("lost", [2, 4])
def test_a_job_ends_without_its_spares_and_moves_points_when_it_loses_more(
    service, submit, fault, lost, basis
):
    with held_job(service[0], submit, p=2, q=2, workers=6, basis=basis):
        for worker in service[0].workers[:lost]:
            getattr(worker, fault)()


def test_a_job_takes_in_other_workers_for_those_it_loses(service, submit):
    with held_job(service[0], submit, "multiply", p=1, q=2, workers=3) as job:
        for name in job.report()["workers"][:3]:
            service[0][name].freeze()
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
    assert (job.result(timeout=200)[:] == exact()).all()


@pytest.mark.parametrize("fault", ["freeze", "kill"])
def test_another_coordinator_takes_over_at_a_higher_epoch(service, submit, fault):
    cluster = service[0]
    with held_job(cluster, submit, p=2, q=2, workers=6) as job:
        before = job.report()
        getattr(cluster[before["owner"]], fault)()
    after = job.report()
    assert after["epoch"] > before["epoch"]
    if fault == "freeze":
        cluster[before["owner"]].thaw()
        assert (submit().result(timeout=200)[:] == exact()).all()
        assert (job.state, job.report()["epoch"], job.report()["owner"]) == (
            "done",
            after["epoch"],
            after["owner"],
        )


def test_restarted_coordinators_resume_their_jobs(service, submit):
    cluster = service[0]
    with held_job(cluster, submit, scheme="uncoded"):
        for coordinator in cluster.role("coordinator"):
            coordinator.kill()
        cluster.role("coordinator")[0].restart()


@pytest.mark.parametrize(
    ("scheme", "places"),
    [
        ("polynomial", (0, 3)),
        ("polynomial", (1, 4)),
        ("polynomial", (4, 5)),
        ("uncoded", (0,)),
        ("uncoded", (0, 1, 2)),
        ("replicated", (0,)),
        ("replicated", (0, 1, 2)),
    ],
    ids=[
        "two of the grid",
        "one of the grid and a spare",
        "both spares",
        "uncoded",
        "uncoded, a whole group",
        "replicated",
        "replicated, a whole group",
    ],
)
def test_a_job_ends_without_workers_that_are_frozen_before_its_first_product(service, submit, scheme, places):
    code = {"p": 2, "q": 2} if scheme == "polynomial" else {"scheme": scheme}
    with held_job(service[0], submit, "multiply", workers=6, **code) as job:
        for place in places:
            service[0][job.report()["workers"][place]].freeze()
    assert job.info.plan.scheme == scheme
    assert scheme == "polynomial" or job.info.tiles.decoded == 0


def test_a_frozen_coordinator_is_missed_and_its_gateway_is_no_longer_offered(service, submit):
    cluster, job = service[0], submit()
    job.wait(200)
    first = f"http://127.0.0.1:{cluster['coordinator-0'].ports[0]}"

    def gateways():
        headers = {"Authorization": f"Bearer {cluster.token}"}
        answer = httpx.post(
            f"{first}/v1/jobs/{job.id}/urls", json={"chunks": [0]}, headers=headers, timeout=60
        )
        return len(answer.json()["urls"][0])

    for change, offered in (Node.thaw, 2), (Node.freeze, 1), (Node.thaw, 2):
        change(cluster["coordinator-1"])
        wait_until(lambda offered=offered: gateways() == offered, f"{offered} gateways")
