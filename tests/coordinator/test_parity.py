"""The code alone carries a job past a frozen worker: here no task is ever late, and no worker ever missed."""

import contextlib
import importlib
from collections.abc import Iterator

import numpy as np
import psutil
import pytest

from kinmul.arithmetic.coding import grid
from tests import matrices, needs
from tests.client.support import MISSING, write_bed
from tests.cluster import Cluster, running

# Each is set beyond reach in the coordinator.
LIMITS = [
    ("kinmul.scheduling.policies.lateness", "SLACK_S"),
    ("kinmul.scheduling.policies.tiles", "SILENCE_S"),
    ("kinmul.pool.sessions", "GRACE_S"),
    ("kinmul.pool.sessions", "SILENT_S"),
    ("kinmul.scheduling.health", "SLOW_FACTOR"),
    ("kinmul.scheduling.health", "PASSED_BY"),
]
SITE = f"""
import importlib, sys
if sys.orig_argv[-2:] == ["kinmul.ops.nodes.programs", "coordinator"]:
    for module, name in {LIMITS!r}:
        setattr(importlib.import_module(module), name, 1e6)
    importlib.import_module("kinmul.scheduling.health").SLOW_S = 0  # for which a missed worker is avoided
"""
MARKERS = 701
A, B = matrices.cohort(203, MARKERS, 1), matrices.cohort(157, MARKERS, 2)  # neither fills its last block
SIZES = [(p, q) for p in grid.NODES for q in grid.NODES if grid.spare_weights(p, q)]


@contextlib.contextmanager
def without_timeouts(folders: pytest.TempPathFactory, workers: int) -> Iterator[Cluster]:
    assert all(hasattr(importlib.import_module(module), name) for module, name in LIMITS)
    site = folders.mktemp("site")
    (site / "sitecustomize.py").write_text(SITE)
    with running(workers, settings={"worker.cores": 2}, env={"PYTHONPATH": str(site)}) as cluster:
        cluster.wait_for_state("live")
        yield cluster


@pytest.fixture(scope="module")
def six(tmp_path_factory):
    with without_timeouts(tmp_path_factory, 6) as cluster:
        yield cluster


def run_without(worker, submit):
    worker.freeze()
    try:
        job = submit()
        job.wait(60)
    finally:
        worker.thaw()
    assert (job.state, job.report()["quarantined"], job.info.tiles.repeated) == ("done", [], 0)
    return job


def run_without_each(cluster, submit, *, symmetric):
    """Gives one job for each point of the default code, whose worker was frozen throughout."""
    points = set()
    for worker in cluster.workers:
        job = run_without(worker, submit)
        plan, point = job.info.plan, job.report()["workers"].index(worker.name)
        assert (plan.basis, plan.p, plan.q, plan.workers) == ("grid", 2, 2, 6)
        if point < 4 and not (symmetric and point == 2):  # that one's tile may lie below the diagonal
            assert job.info.tiles.decoded > 0
        points.add(point)
        yield job
    assert points == set(range(6))


@pytest.mark.parametrize(
    ("a", "b"),
    [(A, B), (A, A), (A[:128], B[:64]), (A[:17], B[:9])],
    ids=["ragged edges", "a cohort with itself", "whole blocks", "a block of one sample"],
)
def test_the_table_is_exact_whichever_worker_is_frozen(six, a, b):
    client = six.connect()
    cohorts = client.upload(a), client.upload(b)
    for job in run_without_each(six, lambda: client.submit(*cohorts, reuse=False), symmetric=a is b):
        assert np.array_equal(job.result()[:], matrices.product(a, b))


def counts(a, b):
    """What kinship is computed from, for every pair, over the markers at which both samples are called."""
    a, b = a[:, None], b[None]
    called = (a != MISSING) & (b != MISSING)
    kinds = {
        "nsnp": True,
        "hethet": (a == 1) & (b == 1),
        "ibs0": (a + b == 2) & (a != 1),
        "het1": a == 1,
        "het2": b == 1,
    }
    return {name: (called & kind).sum(axis=2) for name, kind in kinds.items()}


@pytest.mark.parametrize("within", [False, True], ids=["between cohorts", "within one"])
@pytest.mark.parametrize("missing", [0, 0.05], ids=["all called", "missing calls"])
def test_kinship_is_exact_whichever_worker_is_frozen(six, tmp_path, missing, within):
    client, random = six.connect(), np.random.default_rng(3)
    calls = [np.where(random.random(m.shape) < missing, MISSING, m) for m in [A[:83], B[:61]][: 2 - within]]
    beds = [write_bed(tmp_path / f"{number}.bed", each.astype(np.int8)) for number, each in enumerate(calls)]
    cohorts, expected = [client.upload(bed, missing="pairwise") for bed in beds], counts(calls[0], calls[-1])

    def submit():
        return client.kinship(*cohorts, missing="pairwise", reuse=False)

    for job in run_without_each(six, submit, symmetric=within):
        assert len(pairs := job.result().read()) == (83 * 82 // 2 if within else 83 * 61)
        for name, each in expected.items():
            assert np.array_equal(pairs[name], each[pairs["row"], pairs["column"]]), name


@pytest.fixture(scope="module")
def many(tmp_path_factory):
    if psutil.virtual_memory().total < 16 << 30:
        pytest.skip(needs.room("16 GB of memory"))
    with without_timeouts(tmp_path_factory, 24) as cluster:
        yield cluster


@pytest.mark.parametrize(("p", "q"), SIZES)
def test_every_grid_code_decodes_the_tile_of_a_frozen_worker(many, p, q):
    client, workers = many.connect(), p * q + len(grid.spare_weights(p, q))
    cohorts = client.upload(A), client.upload(B)

    def submit():
        return client.submit(*cohorts, p=p, q=q, workers=workers, reuse=False)

    healthy = submit()
    assert np.array_equal(healthy.result(timeout=60)[:], matrices.product(A, B))
    job = run_without(many[healthy.report()["workers"][0]], submit)
    assert (job.info.plan.basis, job.info.tiles.decoded > 0) == ("grid", True)
    assert np.array_equal(job.result()[:], matrices.product(A, B))
