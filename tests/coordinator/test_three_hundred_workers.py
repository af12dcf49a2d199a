"""The code that the users asked for, at its full size: 16 x 16 blocks on 300 workers, 30 to a node."""

import os
import random

import psutil
import pytest

from tests import matrices, needs
from tests.cluster import running, wait_until

MEMORY = 80 << 30
pytestmark = [
    pytest.mark.whole_machine,
    pytest.mark.timeout(900),
    pytest.mark.skipif(
        psutil.virtual_memory().total < MEMORY or len(os.sched_getaffinity(0)) < 16,
        reason=needs.room(f"{MEMORY >> 30} GB of memory and 16 cores"),
    ),
]


@pytest.fixture(scope="module", params=[False, True], ids=["plain pieces", "tls"])
def service(request):
    a, b = matrices.cohort(9000, 4000, 1), matrices.cohort(9100, 4000, 2)
    # So little memory that the job has many stripes, however fast the machine.
    settings = {"worker.memory_bytes": 120 << 20}
    with running(
        workers=300, worker_nodes=10, tls=request.param, settings=settings, timeout_s=600
    ) as cluster:
        client = cluster.connect()
        yield cluster, client, client.upload(a), client.upload(b), matrices.product(a, b)


@pytest.mark.parametrize(("count", "held"), [(44, "multiply"), (45, "check")])
def test_the_table_is_exact_with_workers_frozen_in_mid_job_and_left_so(service, count, held):
    cluster, client, a, b, exact = service
    wait_until(lambda: "down" not in cluster.states().values(), "all workers to be live")
    processes = {worker.name: psutil.Process(worker.pid) for worker in client.workers()}
    assert len(set(processes.values())) == 300
    node = cluster.workers[count % 10]  # one whole node, and the rest at random
    singles = random.Random(count).sample(sorted(processes.keys() - set(node.workers)), count - 30)
    victims = [processes[name] for name in singles]
    with cluster.holding(held):  # freezing 45 processes takes a while, and the job must not end meanwhile
        job = client.submit(a, b, p=16, q=16, workers=300, reuse=False)
        wait_until(lambda: len(job.report()["workers"]) == 300, "the job to be on all workers")
        node.freeze()
        for victim in victims:
            victim.suspend()
        report = job.report()
    assert report["stripes_done"] < report["stripes"] / 2
    table = job.result(timeout=600)  # with 45 frozen, one point has to move
    assert (table[:] == exact).all()
    assert not job.report()["quarantined"]
    node.thaw()
    for victim in victims:
        victim.resume()
