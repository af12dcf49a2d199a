"""When every worker has the same bug, nobody is to blame. There must be no table, and no endless wait."""

import pytest

import kinmul
from tests import matrices
from tests.check.mutants import MUTANTS, Mutant
from tests.cluster import running, wait_until

# They lie outside the kernel, so the start-up test lets these workers join. A single small block is spared.
BUGS = {
    "a raw tile is wrong": (MUTANTS["every raw block is the first"], "grid"),
    "a decoded tile is wrong": (MUTANTS["blocks overlap"], "lagrange"),
    "a raw tile cannot be read": (
        Mutant(
            "worker/tasks/multiplying.py",
            "drill.product(entries)",
            "drill.product(entries[: 1 if plan.p > 1 else None])",
            "",
        ),
        "grid",
    ),
}


@pytest.mark.parametrize("name", BUGS)
def test_the_job_fails_with_the_reason_and_the_pool_goes_on(tmp_path, name):
    (bug, basis), a, b = BUGS[name], matrices.cohort(60, 2000, 1), matrices.cohort(80, 2000, 2)
    workers = 6 if basis == "grid" else 4
    with running(workers=workers, env=bug.install(tmp_path)) as cluster:
        client = cluster.connect()
        cohorts = client.upload(a), client.upload(b)
        with pytest.raises(kinmul.JobFailed, match=r"computes it again.*bug in kinmul"):
            client.submit(*cohorts, p=2, q=2, workers=workers, basis=basis).result(timeout=120)
        assert set(wait_until(cluster.states, "an answer").values()) == {"live"}
        table = client.submit(*cohorts, p=1, q=1, workers=2, basis=basis).result(timeout=120)
        assert (table[:] == matrices.product(a, b)).all()
