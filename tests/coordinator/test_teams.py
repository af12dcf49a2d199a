"""On slow links a large crew is several teams, and the job outlives the loss of a whole one."""

import psutil
import pytest

from tests import matrices
from tests.cluster import running, wait_until

pytestmark = pytest.mark.skipif(psutil.virtual_memory().total < 20 << 30, reason="34 workers need 20 GB")
A, B = matrices.cohort(9000, 3000, 1), matrices.cohort(9100, 3000, 2)


@pytest.fixture(scope="module")
def cluster():
    with running(workers=34, settings={"worker.link_bytes_s": 1e6, "worker.cores": 1}) as started:
        yield started


@pytest.mark.parametrize(
    ("b", "frozen"), [(B, 0), (A[:-1], 17), (None, 0)], ids=["healthy", "a team lost", "self"]
)
def test_teams_make_the_exact_table(cluster, b, frozen):
    wait_until(lambda: "down" not in cluster.states().values(), "all workers to be live")
    client, store = cluster.connect(), cluster.role("store")[0]
    first = client.upload(A[::-1] if b is None else A[frozen:])  # new to every cache
    second = first if b is None else client.upload(b)
    store.freeze()
    job = client.submit(first, second)
    crew = wait_until(lambda: job.report()["workers"], "a crew")
    victims = [cluster[name] for name in crew[::2][:frozen]]
    for victim in victims:
        victim.freeze()
    store.thaw()
    exact = matrices.product(A[::-1], A[::-1]) if b is None else matrices.product(A[frozen:], b)
    assert (job.result(timeout=300)[:] == exact).all()
    assert job.report()["plan"]["teams"] == 2
    for victim in victims:
        victim.thaw()
