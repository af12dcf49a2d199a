"""Other tests rely on this to strike a job in mid-run."""

import pytest

from tests import matrices
from tests.cluster import wait_until


@pytest.mark.parametrize("kind", ["multiply", "check"])
def test_a_held_job_verifies_nothing_while_its_workers_go_on_answering(cluster, kind):
    client, a = cluster.connect(), matrices.cohort(300, 500, len(kind))
    with cluster.holding(kind):
        job = client.submit(client.upload(a))
        wait_until(lambda: job.report()["workers"], "the job to start")
        with pytest.raises(TimeoutError):
            job.wait(3)
        assert (job.state, job.report()["stripes_done"]) == ("running", 0)
        assert set(wait_until(cluster.states, "an answer").values()) == {"live"}
    assert (job.result(timeout=100)[:] == matrices.product(a, a)).all()
