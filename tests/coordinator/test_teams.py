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


@pytest.mark.parametrize("frozen", [0, 17], ids=["healthy", "a team lost"])
def test_teams_make_the_exact_table(cluster, frozen):
    client, store = cluster.connect(), cluster.role("store")[0]
    a, b = matrices.cohort(9000, 3000, frozen), matrices.cohort(9100, 3000, frozen + 1)  # new to every cache
    stored = client.upload(a), client.upload(b)
    store.freeze()
    job = client.submit(*stored)
    crew = wait_until(lambda: job.report()["workers"], "a crew")
    for name in crew[::2][:frozen]:
        cluster[name].freeze()
    store.thaw()
    assert (job.result(timeout=300)[:] == matrices.product(a, b)).all()
    assert job.report()["plan"]["teams"] == 2
