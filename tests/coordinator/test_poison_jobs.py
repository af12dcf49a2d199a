"""A job that breaks its owner fails with its reason and harms no other. One whose owners are killed does not.

The coordinator runs with bugs that strike the jobs whose cohorts have a certain number of samples.
"""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

import kinmul
from kinmul.errors import JobFailed
from kinmul.ledger.records.ownership import MAX_FAILURES
from tests import matrices
from tests.cluster import Cluster, command_line, running, wait_until

# The method that is broken, what it does instead, and what the user is told.
BUGS = {
    11: ("__init__", "raise KeyError('in setting up')", "KeyError: 'in setting up'"),
    12: ("_task_ended", "raise KeyError('in a report')", "in a report"),
    13: ("tasks_of", "raise KeyError('in the assignment')", "in the assignment"),
    14: ("handle", "raise KeyError('in deciding')", "in deciding"),
    15: ("__init__", "while True: pass", "of CPU time"),
    16: ("__init__", "[bytes([1]) * 100_000 for _ in range(30_000)]", "bytes of memory"),
    17: ("__init__", "ctypes.string_at(0)", "crashed with SIGSEGV"),
    18: ("__init__", "while (folder / 'hold').exists(): (folder / 'held').touch(); time.sleep(0.05)", ""),
}
SITE = """
import ctypes, pathlib, resource, sys, time
if sys.orig_argv[-2:] == ["kinmul.ops.nodes.programs", "coordinator"]:
    from kinmul.coordinator.jobs import watchdog
    from kinmul.scheduling.job import JobScheduler
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    watchdog.STEP_CPU_S, watchdog.STEP_BYTES = 1, 20 << 20
    folder = pathlib.Path(__file__).parent

    def spoil(samples, name, code):
        sound = getattr(JobScheduler, name)
        def method(self, *args, **named):
            if (args[2] if name == "__init__" else self.plan).a.samples == samples:
                exec(code, globals())
            return sound(self, *args, **named)
        setattr(JobScheduler, name, method)

    for samples, (method, code, _) in BUGS.items():
        spoil(samples, method, code)
"""


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("site")
    (folder / "sitecustomize.py").write_text(f"BUGS = {BUGS!r}{SITE}")
    return folder


@pytest.fixture(scope="module")
def cluster(site: Path) -> Iterator[Cluster]:
    with running(workers=3, env={"PYTHONPATH": str(site)}) as started:
        yield started


@pytest.mark.parametrize("sizes", [(11, 12, 13, 14), (15, 16), (17,)], ids=["raises", "runs away", "crashes"])
def test_a_job_that_breaks_every_owner_fails_with_its_reason(
    cluster: Cluster, sizes: tuple[int, ...]
) -> None:
    matrix = matrices.cohort(20, 30, 1)
    with cluster.connect() as client:
        *poisoned, sound = [client.upload(matrix[:samples]) for samples in (*sizes, 20)]
        *failing, bystander = [client.submit(cohort, reuse=False) for cohort in (*poisoned, sound)]
        for samples, job in zip(sizes, failing, strict=True):
            with pytest.raises(JobFailed, match=BUGS[samples][2]):
                job.result(timeout=120)
        assert (bystander.result(timeout=120)[:] == matrices.product(matrix, matrix)).all()
    assert cluster.role("coordinator")[0].alive


def test_a_job_never_fails_because_its_owners_are_killed_in_the_middle_of_it(
    cluster: Cluster, site: Path
) -> None:
    """Only the API's process is killed, so that its supervisor sees which job it was running."""
    [node], matrix = cluster.role("coordinator"), matrices.cohort(18, 30, 2)
    with (
        kinmul.connect(cluster.url, token=cluster.token, timeout=600) as client,
        ThreadPoolExecutor(1) as beside,
    ):
        cohort = client.upload(matrix)
        (site / "hold").touch()
        submitted = beside.submit(
            client.submit, cohort
        )  # the job may hold its owner before that has answered
        for _ in range(MAX_FAILURES):
            wait_until((site / "held").exists, "the job to be set up")
            api: psutil.Process = next(
                each for each in node.processes() if command_line(each)[-1:] == ["coordinator"]
            )
            api.kill()
            wait_until(lambda: not node.alive, "the coordinator to end")
            (site / "held").unlink()
            node.restart()
        (site / "hold").unlink()
        assert (submitted.result(120).result(timeout=120)[:] == matrices.product(matrix, matrix)).all()
