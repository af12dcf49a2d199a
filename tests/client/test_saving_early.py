"""Saving a table while its job runs, on a cluster whose workers hold back all segments but the first."""

import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import zarr

import kinmul
from kinmul.client.transport.transfer import Transfer
from tests import matrices
from tests.api.caller import Caller
from tests.client.relay import relay
from tests.client.support import run
from tests.cluster import KINMUL, running, wait_until

A, B = matrices.cohort(6301, 203, seed=1), matrices.cohort(4507, 203, seed=2)
EXACT = matrices.product(A, B)


@pytest.fixture(scope="module")
def cluster():
    with running(workers=4, coordinators=2) as started:
        yield started


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.connect() as client:
        yield client


@pytest.fixture(scope="module")
def submit(client):
    cohorts = client.upload(A), client.upload(B)
    return lambda: client.submit(*cohorts, reuse=False)


@pytest.fixture
def beside():
    with ThreadPoolExecutor(1) as thread:
        yield thread


@pytest.fixture
def out(tmp_path):
    return tmp_path / "table.zarr"


def await_first_chunk(out):
    """A chunk counts once it is sealed. One that was only written is fetched again."""
    seals = "*/draft.zarr.seals"
    wait_until(lambda: any("\n0 0 " in each.read_text() for each in out.parent.glob(seals)), "a first chunk")
    assert not out.exists()


def is_alone_and_exact(out):
    return list(out.parent.iterdir()) == [out] and np.array_equal(zarr.open_array(out)[:], EXACT)


def start(cluster, *words):
    return subprocess.Popen(
        [*KINMUL, *map(str, words)],
        env=os.environ | cluster.env,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )


@pytest.mark.parametrize("name", ["table.npy", "table.zarr"])
def test_a_job_that_runs_freely_is_saved_exactly(submit, tmp_path, name):
    table = submit().save(tmp_path / name)
    saved = np.load(tmp_path / name) if name.endswith(".npy") else zarr.open_array(tmp_path / name)[:]
    assert np.array_equal(saved, EXACT) and table.shape == EXACT.shape


def test_a_cancelled_job_leaves_no_file(cluster, submit, out):
    with cluster.holding("later-checks"):
        command = start(cluster, "fetch", (job := submit()).id, "--out", out)
        await_first_chunk(out)
        job.cancel()
        assert command.wait(120) == 1
    assert not list(out.parent.iterdir())


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGINT])
def test_an_interrupted_command_is_resumed(cluster, client, submit, out, monkeypatch, how):
    with cluster.holding("later-checks"):
        command = start(cluster, "fetch", (job := submit()).id, "--out", out)
        await_first_chunk(out)
        command.send_signal(how)
        assert command.wait(120) == (130 if how == signal.SIGINT else -how)
    asked, bundle = [], Transfer.bundle
    monkeypatch.setattr(Transfer, "bundle", lambda self, urls: asked.append(urls[0]) or bundle(self, urls))
    client.job(job.id).save(out)
    assert asked and not any("/bundle/0.0" in url for url in asked)
    assert is_alone_and_exact(out)


def test_a_timeout_keeps_the_draft_for_the_command(cluster, submit, out):
    with cluster.holding("later-checks"):
        job, caller = submit(), Caller(cluster)
        wait_until(lambda: "committed" in caller.ask("GET", f"/jobs/{job.id}?committed_from=1"), "a commit")
        with pytest.raises(TimeoutError, match="still running"):
            job.save(out, timeout=3)
    assert not out.exists() and list(out.parent.glob("*/draft.zarr"))
    run(cluster.env, "fetch", job.id, "--out", out)
    assert is_alone_and_exact(out)


def test_early_reads_need_a_share_are_logged_and_end_with_it(cluster, client, submit, out, beside):
    reader = Caller.new_user(cluster)

    def statuses():
        report = reader.send("GET", f"/jobs/{job.id}?committed_from=0")
        listing = reader.send("POST", f"/jobs/{job.id}/bundle-urls", chunks=[0], early=True)
        return report.status_code, listing.status_code

    with cluster.holding("later-checks"):
        job = submit()
        assert statuses() == (404, 404)
        job.share_with(reader.name)
        saving = beside.submit(cluster.connect(reader.token).job(job.id).save, out)
        await_first_chunk(out)
        assert statuses() == (200, 200)
        assert (reader.name, "read") in [
            (each.actor, each.action) for each in client.audit_log(subject=job.id)
        ]
        for route in "bundle-urls", "urls":  # whoever does not ask for early tiles gets none
            assert reader.send("POST", f"/jobs/{job.id}/{route}", chunks=[0]).status_code == 400
        assert reader.send("GET", f"/jobs/{job.id}/manifest").status_code == 400
        job.stop_sharing_with(reader.name)
        assert statuses() == (404, 404)
        with pytest.raises(kinmul.Refused, match=job.id):
            saving.result(120)
    assert not list(out.parent.iterdir())


def test_the_crash_of_the_jobs_coordinator_only_costs_time(cluster, client, submit, out, beside):
    with cluster.holding("later-checks"):
        saving = beside.submit((job := submit()).save, out)
        await_first_chunk(out)
        cluster[client.job(job.id).info.owner.partition("/")[0]].kill()
    try:
        saving.result(180)
    finally:
        cluster.revive()
    assert job.info.epoch > 1 and is_alone_and_exact(out)


def test_a_small_table_takes_no_further_call(cluster, client, tmp_path):
    cohort, calls = client.upload(A[:300]), []
    with relay(cluster.url.split(",")[0], lambda _, path, answer: calls.append(path) or answer) as url:
        job = kinmul.connect(url, cluster.token).submit(cohort, reuse=False)
        calls.clear()
        job.save(tmp_path / "table.npy")
    further = [call for call in calls if "/jobs/" in call and "result=true" not in call]
    assert further == [f"/v1/jobs/{job.id}/bundle-urls"]
    assert np.array_equal(np.load(tmp_path / "table.npy"), matrices.product(A[:300], A[:300]))
