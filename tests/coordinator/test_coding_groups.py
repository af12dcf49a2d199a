"""On slow links a large job has several coding groups, and the job outlives the loss of a whole one."""

import psutil
import pytest

from tests import matrices, needs
from tests.cluster import running, wait_until

pytestmark = pytest.mark.skipif(
    psutil.virtual_memory().total < 20 << 30, reason=needs.room("20 GB of memory")
)


@pytest.fixture(scope="module")
def cluster():
    with running(workers=34, settings={"worker.link_bytes_s": 1e6, "worker.cores": 1}) as started:
        yield started


def submit_to_groups(cluster, *cohorts):
    """The planner counts only workers that answer, and on a busy machine an upload makes some late."""
    client = cluster.connect()
    cluster.wait_for_state("live")
    job = client.submit(*cohorts)
    assert job.info.plan.teams > 1
    return job


def test_groups_make_the_exact_table_of_two_cohorts_and_of_one_with_itself(cluster):
    client = cluster.connect()
    a, b = matrices.cohort(9000, 3000, 0), matrices.cohort(9100, 3000, 1)
    stored = client.upload(a), client.upload(b)
    assert (submit_to_groups(cluster, *stored).result(timeout=300)[:] == matrices.product(a, b)).all()
    # For A with itself groups pay only because each now holds its part of A, which takes a report to learn.
    wait_until(lambda: client.dry_run(stored[0]).plan.teams > 1, "the workers to report what they hold")
    table = submit_to_groups(cluster, stored[0]).result(timeout=300)
    assert table.manifest.symmetric
    assert (table[:] == matrices.product(a, a)).all()


def test_a_job_outlives_the_loss_of_a_group(cluster):
    client = cluster.connect()
    a, b = matrices.cohort(9000, 3000, 17), matrices.cohort(9100, 3000, 18)  # new to every cache
    stored = client.upload(a), client.upload(b)
    with cluster.holding():
        job = submit_to_groups(cluster, *stored)
        names = wait_until(lambda: job.report()["workers"], "the job to start")
        for name in names[: job.info.plan.workers]:
            cluster[name].freeze()
    assert (job.result(timeout=300)[:] == matrices.product(a, b)).all()
    for name in names:
        cluster[name].thaw()
