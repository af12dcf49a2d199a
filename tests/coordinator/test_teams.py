"""On slow links a large crew is several teams, and the job outlives the loss of a whole one."""

import psutil
import pytest

from tests import matrices
from tests.cluster import running, wait_until

pytestmark = pytest.mark.skipif(psutil.virtual_memory().total < 20 << 30, reason="34 workers need 20 GB")


@pytest.fixture(scope="module")
def cluster():
    with running(workers=34, settings={"worker.link_bytes_s": 1e6, "worker.cores": 1}) as started:
        yield started


def submit_to_teams(client, *cohorts):
    """The planner makes one team while a few workers are late, or until it hears what they have cached."""

    def attempt():
        job = client.submit(*cohorts, reuse=False)
        return job if job.report()["plan"]["teams"] == 2 else job.cancel()

    wait_until(lambda: client.dry_run(*cohorts, reuse=False).plan.teams == 2, "a plan with two teams")
    return wait_until(attempt, "a job with two teams")


def test_teams_make_the_exact_table_of_two_cohorts_and_of_one_with_itself(cluster):
    client = cluster.connect()
    a, b = matrices.cohort(9000, 3000, 0), matrices.cohort(9100, 3000, 1)
    stored = client.upload(a), client.upload(b)
    assert (submit_to_teams(client, *stored).result(timeout=300)[:] == matrices.product(a, b)).all()
    table = submit_to_teams(client, stored[0]).result(timeout=300)  # each team now holds its part of A
    assert table.manifest.symmetric
    assert (table[:] == matrices.product(a, a)).all()


def test_a_job_outlives_the_loss_of_a_team(cluster):
    client, store = cluster.connect(), cluster.role("store")[0]
    a, b = matrices.cohort(9000, 3000, 17), matrices.cohort(9100, 3000, 18)  # new to every cache
    stored = client.upload(a), client.upload(b)
    store.freeze()
    job = submit_to_teams(client, *stored)
    crew = wait_until(lambda: job.report()["workers"], "a crew")
    for name in crew[::2]:
        cluster[name].freeze()
    store.thaw()
    assert (job.result(timeout=300)[:] == matrices.product(a, b)).all()
