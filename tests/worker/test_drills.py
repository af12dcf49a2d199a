"""A faulty worker's work never reaches a table, and it is named."""

import pytest

from kinmul.worker.drills import DRILLS
from tests import matrices
from tests.cluster import running, wait_until

A, B = matrices.cohort(1300, 2000, 1), matrices.cohort(2100, 2000, 2)


@pytest.fixture(scope="module")
def drilled():
    """One worker for each drill, and three sound ones."""
    with running(workers=len(DRILLS) + 3) as cluster:
        yield cluster


def restart(cluster, worker, env):
    worker.kill()
    wait_until(lambda: cluster.states()[worker.name] != "live", "the worker to be missed")
    worker.restart(env)
    wait_until(lambda: cluster.states()[worker.name] == "live", "the worker to be back")


def pairs():
    """The same cohorts seat workers alike, so the culprit might never get to decode or check their chunks."""
    yield A, B
    for seed in range(30):
        yield matrices.cohort(4200, 50, seed), matrices.cohort(12_500, 50, 100 + seed)


def test_damaged_cache_files_cost_only_a_fetch(drilled):
    client = drilled.connect()
    a, b = client.upload(A), client.upload(B)
    client.submit(a, b, p=2, q=3, workers=len(drilled.workers)).result(timeout=200)
    damaged = [path for worker in drilled.workers[:3] for path in (worker.dir / "cache").iterdir()]
    assert damaged
    for path in damaged:
        path.write_bytes(bytes(path.stat().st_size))
    for worker in drilled.workers[:3]:
        restart(drilled, worker, {})  # so that nothing is left in memory
    job = client.submit(a, b, p=1, q=len(drilled.workers), workers=len(drilled.workers), reuse=False)
    assert (job.result(timeout=200)[:] == matrices.product(A, B)).all()
    assert not job.report()["quarantined"]


@pytest.mark.parametrize("drill", DRILLS)
def test_the_culprit_is_quarantined_and_the_table_is_exact(drilled, drill):
    culprit = drilled.workers[DRILLS.index(drill)]
    restart(drilled, culprit, {"KINMUL_DRILL": drill})
    client = drilled.connect()
    before = {name for name, state in drilled.states().items() if state == "quarantined"}
    sound = len(drilled.workers) - len(before)
    # With no spare the culprit's replies are needed. It may be some jobs before it has to decode or check.
    for a, b in pairs():
        job = client.submit(client.upload(a), client.upload(b), p=1, q=sound, workers=sound, reuse=False)
        assert (job.result(timeout=200)[:] == matrices.product(a, b)).all()
        if named := job.report()["quarantined"]:
            break
    assert named == [culprit.name]
    wait_until(lambda: drilled.states()[culprit.name] == "quarantined", "the pool to show it")
    assert {name for name, state in drilled.states().items() if state == "quarantined"} == before | {
        culprit.name
    }
