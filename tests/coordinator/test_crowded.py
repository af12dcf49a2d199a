"""Jobs that wait for their turn outlive the faults of those before them, and of their owner."""

from kinmul.coordinator.jobs.owned import HELD
from kinmul.scheduling.starting import JOBS_AHEAD
from tests.cluster import running, wait_until
from tests.coordinator.long_job import cohorts, exact


def test_a_held_job_says_why_it_waits_and_all_end_rightly_after_a_fault():
    """The workers have so small a share of a core that waiting alone keeps them busy, on any machine."""

    def submit():
        return client.submit(a, b, reuse=False, p=1, q=2, workers=4)

    def one_more_if_held():
        job = submit()
        wait_until(lambda: (report := job.report())["workers"] or report["waiting_for"], "it to be taken up")
        if job.report()["waiting_for"] == HELD:
            return job
        job.delete()  # the workers have yet to report that they are busy
        return None

    def crowd_survives(fault):
        with cluster.holding("multiply"):
            jobs = [submit() for _ in range(JOBS_AHEAD)]
            jobs.append(wait_until(one_more_if_held, "a job to be held"))
            fault(jobs[-1].report()["owner"])
        for job in jobs:
            assert (job.result(timeout=200)[:] == exact()).all()
            assert not job.report()["quarantined"]

    exact()
    with running(workers=4, coordinators=2, settings={"worker.cores": 0.01}) as cluster:
        client = cluster.connect()
        a, b = map(client.upload, cohorts())
        crowd_survives(lambda _: cluster.workers[0].freeze())
        cluster.workers[0].thaw()
        for coordinator in 0, 1:
            cluster.wait_for_state("live", coordinator=coordinator)
        crowd_survives(lambda owner: cluster[owner].kill())
        crowd_survives(lambda _: cluster.workers[0].kill())
