"""What users may do to a result while it is computed again only because its holders were late."""

import contextlib
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.archive.support import done_but_unarchived, store_down, tile_files, upload
from tests.archive.test_late_holders import TABLE, busiest_holders, frozen
from tests.cluster import KINMUL, running, wait_until


@pytest.fixture(scope="module")
def cluster():
    with running(workers=5, coordinators=2) as started:
        yield started


@pytest.fixture
def cohorts(cluster):
    return upload(cluster)


def raise_false_alarm(cluster, job):
    """Call it while the workers are held. The holders are back afterwards, and the repair cannot end."""
    table = job.result()
    with ThreadPoolExecutor(1) as thread:
        with frozen(cluster, busiest_holders(cluster, job)):
            reading = thread.submit(lambda: table[:])
            wait_until(lambda: job.report()["repairing"] and job.info.epoch >= 3, "the repair to begin")
        assert np.array_equal(reading.result(), TABLE)


def test_a_repair_that_cannot_end_spoils_nothing_once_the_holders_are_back(cluster, cohorts, tmp_path):
    for earlier in cluster.connect().jobs():  # so that there is only one table to reuse
        earlier.delete()
    with contextlib.ExitStack() as held:
        with store_down(cluster):
            job = done_but_unarchived(cluster, *cohorts)
            held.enter_context(cluster.holding())
            raise_false_alarm(cluster, job)
            again = cluster.connect().submit(*cohorts)
            assert again.report()["reused"] and again.info.repairing
            assert np.array_equal(again.result(60)[:], TABLE)
            fetch = [*KINMUL, "fetch", job.id, "--out", tmp_path / "table.npy"]
            subprocess.run(fetch, env=os.environ | cluster.env, check=True, timeout=120)
            assert np.array_equal(np.load(tmp_path / "table.npy"), TABLE)
        job.wait(60, archived=True)
        assert job.report()["error"] is None and np.array_equal(job.result()[:], TABLE)
        wait_until(lambda: not tile_files(*cluster.workers, job=job), "the copies to leave the disks")
