"""Jobs that run in a coordinator's further processes are as safe as its own."""

import pytest

from kinmul.errors import JobFailed
from kinmul.ledger.records.ownership import MAX_FAILURES
from tests import matrices
from tests.cluster import command_line, running, wait_until

RAISES, CRASHES = 11, 12  # a cohort's samples
SITE = f"""
import ctypes, os, pathlib, resource, sys
folder = pathlib.Path(__file__).parent
if sys.orig_argv[-1] == "coordinator":
    from kinmul.coordinator.jobs import deputies
    deputies.MOST_DEPUTIES = 1
    ask = deputies.Deputies._ask
    def impatient(self, link, method, *arguments):
        deputies.LOOKS_UNTIL_KILLED = 2000 if method == "begin" else 50
        return ask(self, link, method, *arguments)
    deputies.Deputies._ask = impatient
if sys.orig_argv[-1] == "coordinator" or "kinmul.coordinator.jobs.deputy" in sys.orig_argv:
    from kinmul.scheduling.job import JobScheduler
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    sound = JobScheduler.__init__
    def noting(self, job, epoch, plan, *args, **named):
        (folder / f"{{job}} {{os.getpid()}}").touch()
        if plan.a.samples == {RAISES}:
            raise KeyError("in setting up")
        if plan.a.samples == {CRASHES}:
            ctypes.string_at(0)
        sound(self, job, epoch, plan, *args, **named)
    JobScheduler.__init__ = noting
"""
MATRIX = matrices.cohort(300, 400, 1)
PRODUCT = matrices.product(MATRIX, MATRIX)


class Rig:
    def __init__(self, cluster, client, site):
        self.cluster, self.client, self.site = cluster, client, site
        self.cohort = client.upload(MATRIX)

    def submit(self):
        return self.client.submit(self.cohort, reuse=False)

    def owners(self, job):
        return {int(path.name.split()[1]) for path in self.site.glob(f"{job.id}* *")}

    def deputy_of(self, job):
        wait_until(lambda: self.owners(job), "the job to be set up")
        [node] = self.cluster.role("coordinator")
        found = (each for each in node.processes() if "kinmul.coordinator.jobs.deputy" in command_line(each))
        return next((each for each in found if each.pid in self.owners(job)), None)

    def await_deputy(self):
        def is_used():
            assert_exact(job := self.submit())
            return self.deputy_of(job)

        wait_until(is_used, "a deputy to be given jobs", timeout_s=120)


def assert_exact(job):
    assert (job.result(timeout=120)[:] == PRODUCT).all()


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    site = tmp_path_factory.mktemp("site")
    (site / "sitecustomize.py").write_text(SITE)
    settings = {"policy.deputies_from_workers": 3}
    with running(3, settings=settings, env={"PYTHONPATH": str(site)}) as cluster, cluster.connect() as client:
        yield Rig(cluster, client, site)


@pytest.fixture
def rig(shared):
    shared.await_deputy()
    return shared


@pytest.mark.parametrize("fault", ["kill", "suspend"])
def test_a_job_outlives_its_deputy_and_so_does_the_next(rig, fault):
    with rig.cluster.holding("check"):
        getattr(deputy := rig.deputy_of(job := rig.submit()), fault)()
        following = rig.submit()
    assert_exact(job)
    assert_exact(following)
    assert len(rig.owners(job)) > 1
    assert not deputy.is_running()


def test_a_cancelled_job_leaves_its_deputy_to_the_next(rig):
    with rig.cluster.holding():
        deputy = rig.deputy_of(job := rig.submit())
        job.cancel()
    assert_exact(following := rig.submit())
    assert (job.state, rig.deputy_of(following)) == ("cancelled", deputy)


@pytest.mark.parametrize(("samples", "said"), [(RAISES, "KeyError: 'in setting up'"), (CRASHES, "SIGSEGV")])
def test_a_job_that_breaks_its_deputy_fails_with_its_reason(rig, samples, said):
    job = rig.client.submit(rig.client.upload(MATRIX[:samples]))
    bystander = rig.submit()
    with pytest.raises(JobFailed, match=said):
        job.result(timeout=120)
    assert len(rig.owners(job)) <= MAX_FAILURES  # so the deputy's failure has counted
    assert_exact(bystander)
