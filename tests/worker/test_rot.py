"""Bits that flip where no drill reaches: in a worker's memory, on the store's disk, in a cohort's record."""

import contextlib
import re
from pathlib import Path

import numpy as np
import pytest

import kinmul
from kinmul.data import chunks
from kinmul.data.cohorts.sources import open_source
from kinmul.ledger.connect import short_connection
from tests import matrices
from tests.client.support import MISSING, write_bed
from tests.cluster import running, wait_until
from tests.store.rig import flip_on_disk


def flip_in_memory(pid, data):
    """Turns a genotype 0 into 1 in every copy of these bytes. False if the process has none."""
    at = next(at for at, byte in enumerate(data) if not byte & 3)
    found = False
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, mode, *_ = line.split()
            start, stop = (int(each, 16) for each in span.split("-"))
            if mode != "rw-p":
                continue
            with contextlib.suppress(OSError):  # the process runs on, and may have unmapped it
                memory.seek(start)
                for copy in re.finditer(re.escape(data), memory.read(stop - start)):
                    memory.seek(start + copy.start() + at)
                    memory.write(bytes([data[at] | 1]))
                    found = True
    return found


def first_row(genotypes):
    return open_source(genotypes).packed(0, 1).tobytes()


def test_a_worker_whose_copy_of_an_input_rots_cannot_approve_its_own_reply():
    """In a systematic code one worker alone multiplies a block, so its reply fits its own rotten copy."""
    a, b = matrices.cohort(40, 4000, 1), matrices.cohort(60, 4000, 2)
    with running(workers=3) as cluster:
        client = cluster.connect()
        cohorts = client.upload(a), client.upload(b)
        job = client.submit(*cohorts, p=1, q=2, workers=2)
        job.wait(100)
        culprit = next(span.worker for span in job.timeline() if span.kind == "multiply")
        block = job.report()["workers"].index(culprit)
        assert flip_in_memory(cluster[culprit].actor().pid, first_row(b[job.info.plan.grain[1] * block :]))
        for _ in range(5):
            # One that seems slow, as it may after that search, would be left out or given the other block.
            wait_until(lambda: "slow" not in [each.state for each in client.workers()], "nobody to be slow")
            with cluster.holding("check"):  # a check would find the rot, and might mend it before the product
                job = client.submit(*cohorts, p=1, q=2, workers=2, reuse=False)
                wait_until(lambda job=job: len(job.timeline()) >= 2, "both products")
            assert (job.result(timeout=100)[:] == matrices.product(a, b)).all()
        assert [name for name, state in cluster.states().items() if state == "quarantined"] == [culprit]


def test_a_wrong_count_of_missing_calls_fails_the_job(cluster, tmp_path):
    calls = np.where(np.eye(30, 50), MISSING, matrices.cohort(30, 50, 3)).astype(np.int8)
    client = cluster.connect()
    cohort = client.upload(write_bed(tmp_path / "holes.bed", calls), missing="pairwise")
    with short_connection(cluster.config) as ledger:  # as if the worker that confirmed it had miscounted
        change = """UPDATE cohorts SET facts = (facts::jsonb || '{"missing": 0}')::json WHERE id = %s"""
        ledger.execute(change, [cohort.id])
    for job in (client.kinship(cohort, missing="pairwise"), client.submit(cohort)):
        with pytest.raises(kinmul.JobFailed, match="missing calls"):
            job.result(timeout=200)


def test_an_input_that_rots_in_the_store_fails_the_job_with_the_reason(cluster):
    a, client = matrices.cohort(40, 4000, 4), cluster.connect()
    cohort = client.upload(a)
    for worker in cluster.workers:
        worker.wipe()
    cluster.wait_for_state("down")
    stored = chunks.compress(open_source(a).packed(0, len(a)).tobytes(), 4000, chunks.WORTHWHILE_SAVING)
    assert flip_on_disk(cluster.role("store")[0].dir, stored[:1000])
    for worker in cluster.workers:
        worker.restart()
    cluster.wait_for_state("live")
    with pytest.raises(kinmul.JobFailed, match="upload"):
        client.submit(cohort).result(timeout=150)
