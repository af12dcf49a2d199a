"""Jobs that wait for their turn outlive the faults of those before them, and of their owner."""

from functools import partial

import pytest

from kinmul.coordinator.jobs.owned import HELD
from kinmul.scheduling.starting import JOBS_AHEAD
from tests.cluster import running, wait_until
from tests.coordinator.long_job import cohorts, exact


@pytest.fixture(scope="module")
def service():
    """Its workers have so small a share of a core that waiting alone keeps them busy, on any machine."""
    exact()
    with running(workers=4, coordinators=2, settings={"worker.cores": 0.01}) as cluster:
        client = cluster.connect()
        yield cluster, client, *map(client.upload, cohorts())


@pytest.mark.parametrize(("victim", "fault"), [("worker", "freeze"), ("worker", "kill"), ("owner", "kill")])
def test_a_held_job_says_why_it_waits_and_all_end_rightly_after_a_fault(service, victim, fault):
    cluster, client, a, b = service
    submit = partial(client.submit, a, b, reuse=False, p=1, q=2, workers=4)

    def one_more_if_held():
        job = submit()
        wait_until(lambda: (report := job.report())["workers"] or report["waiting_for"], "it to be taken up")
        if job.report()["waiting_for"] == HELD:
            return job
        job.delete()  # the workers have yet to report that they are busy
        return None

    with cluster.holding("multiply"):
        jobs = [submit() for _ in range(JOBS_AHEAD)]
        jobs.append(wait_until(one_more_if_held, "a job to be held"))
        node = cluster[jobs[-1].report()["owner"]] if victim == "owner" else cluster.workers[0]
        getattr(node, fault)()
    for job in jobs:
        assert (job.result(timeout=200)[:] == exact()).all()
        assert not job.report()["quarantined"]
    node.thaw() if node.alive else node.restart()
    cluster.await_healthy()
