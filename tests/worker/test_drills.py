"""A faulty worker's work never reaches a table, and it is named."""

import contextlib

import pytest

from kinmul.worker.drills import DRILLS
from tests import matrices
from tests.cluster import running, wait_until

A, B = matrices.cohort(1300, 2000, 1), matrices.cohort(2100, 2000, 2)


@pytest.fixture(scope="module")
def drilled():
    """As many workers as the default code has points, so that every job uses them all."""
    with running(workers=6) as cluster:
        yield cluster


@pytest.fixture(scope="module", params=[each for each in DRILLS if each != "misreduce"])  # see tests/reducers
def culprit(drilled, request):
    worker = drilled.workers[DRILLS.index(request.param) % len(drilled.workers)]
    restart(drilled, worker, {"KINMUL_DRILL": request.param})
    yield worker
    release(drilled, worker)
    restart(drilled, worker, {})


def release(cluster, worker):
    cluster.connect().release_worker(worker.name)
    cluster.wait_for_state("live")


def restart(cluster, worker, env):
    worker.kill()
    wait_until(lambda: cluster.states().get(worker.name, "live") != "live", "the worker to be missed")
    worker.restart(env)
    wait_until(lambda: cluster.states().get(worker.name) == "live", "the worker to be back")


def unheld(drill):
    """The environment of a faulty worker that goes on while `Cluster.holding` stops the others."""
    return {"KINMUL_DRILL": drill, "KINMUL_HOLD": ""}


def left_to_the_culprit(cluster, task, submit):
    """A job in which no other worker does this kind of task, until somebody is quarantined.

    A small job may otherwise give the culprit nothing to do, and then rightly names nobody.
    """
    with cluster.holding(task):
        job = submit()
        wait_until(lambda: "quarantined" in cluster.states().values(), "a quarantine")
    return job


def pairs():
    """The same cohorts place workers alike, so the culprit might never get to decode or check their tiles."""
    yield A, B
    for seed in range(30):
        yield matrices.cohort(4200, 50, seed), matrices.cohort(12_500, 50, 100 + seed)


def test_damaged_cache_files_cost_only_a_fetch(drilled):
    client = drilled.connect()
    a, b = client.upload(A), client.upload(B)
    client.submit(a, b, p=2, q=3, workers=len(drilled.workers)).result(timeout=200)
    damaged = [path for worker in drilled.workers[:3] for path in worker.cache.iterdir()]
    assert damaged
    for path in damaged:
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:  # a draft may have gone
            file.write(bytes(len(path.read_bytes())))
    for worker in drilled.workers[:3]:
        restart(drilled, worker, {})  # so that nothing is left in memory
    job = client.submit(a, b, p=1, q=len(drilled.workers), workers=len(drilled.workers), reuse=False)
    assert (job.result(timeout=200)[:] == matrices.product(A, B)).all()
    assert not job.report()["quarantined"]


def catch(cluster, culprit, **code):
    """Runs jobs until one names somebody, and returns its plan."""
    release(cluster, culprit)
    client = cluster.connect()
    for a, b in pairs():
        job = client.submit(client.upload(a), client.upload(b), reuse=False, **code)
        assert (job.result(timeout=200)[:] == matrices.product(a, b)).all()
        if named := job.report()["quarantined"]:
            break
    assert named == [culprit.name]
    cluster.wait_for_state("quarantined", culprit)
    states = wait_until(cluster.states, "an answer")
    assert [name for name, state in states.items() if state == "quarantined"] == [culprit.name]
    return job.info.plan


def test_the_culprit_is_quarantined_and_the_table_is_exact(drilled, culprit):
    plan = catch(drilled, culprit)
    assert (plan.basis, plan.p, plan.q, plan.workers) == ("grid", 2, 2, 6)


def test_so_it_is_when_every_machine_has_a_part_in_every_tile_of_a_textbook_code(drilled, culprit):
    assert catch(drilled, culprit, p=2, q=3, workers=6, basis="lagrange").basis == "lagrange"
