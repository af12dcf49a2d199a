"""The last machine of a pool checks its own work only once an administrator has given up the others."""

import psycopg
import pytest

from kinmul.errors import Refused
from kinmul.ledger import connect
from kinmul.ledger.records import members
from kinmul.ops import doctor
from tests import matrices
from tests.cluster import running, wait_until

A = matrices.cohort(50, 200, 1)


def waits(job):
    report = job.report()
    assert report["state"] != "done", "one machine has checked its own work"
    return "another machine" in (report["waiting_for"] or "")


def test_a_machine_that_stops_cleanly_counts_until_it_is_forgotten():
    with running(workers=4, worker_nodes=2) as cluster, cluster.connect() as client:
        cohort, (staying, leaving) = client.upload(A), cluster.workers
        leaving.stop()
        wait_until(lambda: set(cluster.states()) == set(staying.workers), "its workers to leave the list")
        job = client.submit(cohort)
        wait_until(lambda: waits(job), "the job to wait for a second machine")
        assert any(leaving.name in each for each in doctor._workers(cluster.config))
        client.forget_worker(leaving.workers[0])
        assert members.machines_that_left(cluster.config) == [leaving.name]
        client.forget_worker(leaving.name)
        assert (job.result(100)[:] == matrices.product(A, A)).all()
        with pytest.raises(Refused):
            client.forget_worker(leaving.name)

        leaving.restart()
        cluster.wait_for_state("live")
        leaving.stop()
        wait_until(lambda: members.machines_that_left(cluster.config), "it to leave again")
        cluster.stop()
        cluster.start("--workers", "2", "--worker-nodes", "1")  # which gives it up too
        with cluster.connect() as again:
            job = again.submit(again.cohort(cohort.id), reuse=False)
            assert (job.result(100)[:] == matrices.product(A, A)).all()


def test_the_first_machine_to_start_after_an_upgrade_waits_for_a_second():
    with running(workers=4, worker_nodes=2) as cluster, cluster.connect() as client:
        cohort, (first, second) = client.upload(A), cluster.workers
        [coordinator] = (node for node in cluster.nodes if node.role == "coordinator")
        first.stop()
        second.stop()
        wait_until(lambda: not members.registered(cluster.config), "all workers to leave the list")
        coordinator.stop()
        with psycopg.connect(connect.dsn(cluster.config)) as ledger:  # as an earlier version leaves it
            ledger.execute("DROP TABLE machines; DELETE FROM migrations WHERE name = '097_machines.sql'")
        coordinator.restart()
        first.restart()
        cluster.wait_for_state("live", first)
        job = client.submit(cohort)
        wait_until(lambda: waits(job), "the job to wait for a second machine")
        second.restart()
        assert (job.result(100)[:] == matrices.product(A, A)).all()


def test_a_job_stays_queued_while_one_of_two_machines_is_lost_and_does_not_claim_to_tolerate_that():
    with running(workers=3, worker_nodes=2) as cluster, cluster.connect() as client:
        cohort, [lost] = client.upload(A), [node for node in cluster.workers if len(node.workers) == 1]
        lost.kill()
        cluster.wait_for_state("down", lost)
        job = client.submit(cohort, p=1, q=2, workers=3)
        wait_until(lambda: waits(job), "the job to wait for a second machine")
        report = job.report()
        assert (report["state"], report["plan"]["tolerates"]) == ("queued", 0)
        assert not job.timeline()
        lost.restart()
        assert (job.result(100)[:] == matrices.product(A, A)).all()
