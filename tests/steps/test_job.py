"""PCA as a job on a real cluster. Whatever befalls it, it has the bits that one process gives."""

import contextlib
import itertools

import numpy as np
import pytest

import kinmul
from kinmul.analyses.steps.pca import Projection
from kinmul.protocol import models, numbers
from tests.client.support import object_of, overwrite
from tests.cluster import running
from tests.gateway.test_reading import tile_files
from tests.steps.local import Pca, populations, run
from tests.waiting import wait_until
from tests.worker.test_drills import restart

SEEDS = itertools.count(1)
MIDWAY = 9  # a step that every job here reaches and passes


@pytest.fixture(scope="module")
def cluster():
    with running(workers=6, coordinators=2, settings={"worker.cores": 2}) as started:
        yield started


@pytest.fixture
def client(cluster):
    with cluster.connect() as connected:
        yield connected


def cohort(missing=0.01):
    """Large enough that thin matrices are fetched, and not sent with the requests."""
    return populations(1500, 6000, groups=5, missing=missing, seed=next(SEEDS))


def as_array(calls):
    return np.where(calls == 3, np.int8(-1), calls.astype(np.int8))


def submit(client, calls, **fields):
    stored = client.upload(as_array(calls), missing="pairwise")
    return client.submit_request(models.Submission(a=stored.id, reducer="pca", missing="pairwise", **fields))


def assert_same_bits(result, answer):
    assert result.scores.tobytes() == answer.by_sample[:, 1:].tobytes()
    assert result.loadings.tobytes() == answer.by_marker[:, 1:].tobytes()
    assert np.array_equal([result.eigenvalues, result.residuals], answer.summary[:, 1:])


@contextlib.contextmanager
def midway(cluster, client, calls, **fields):
    """A job that waits at one of its steps for as long as the block lasts."""
    with cluster.holding(f"step-{MIDWAY}"):
        job = submit(client, calls, workers=6, **fields)
        wait_until(lambda: job.report()["steps_done"] == MIDWAY, "the job's middle")
        yield job


@pytest.mark.parametrize(("missing", "scheme"), [(0, "polynomial"), (0.01, "uncoded"), (0.07, "polynomial")])
def test_a_job_gives_the_bits_of_one_process(client, missing, scheme):
    calls, trains = cohort(missing), np.arange(1500) % 5 > 0
    found = kinmul.pca(as_array(calls), 6, client, train=trains, missing="pairwise", scheme=scheme)
    planned = Pca.func.of(6, trains, 500).as_planned(has_missing=bool(missing))
    assert_same_bits(found, answer := run(planned, calls))
    assert np.array_equal(found.trained, trains) and found.passes == answer.summary[1, 0]
    others = kinmul.project(as_array(calls[:77]), found, client, missing="pairwise", scheme=scheme)
    expected = run(Projection(components=6), calls[:77], answer.by_marker.T).by_sample
    assert np.array_equal(others.scores, expected[:, 1:]) and np.array_equal(
        others.call_rates, expected[:, 0]
    )
    handed_out = found.scores, found.loadings, found.eigenvalues, found.residuals, others.call_rates
    assert not any(each.flags.writeable for each in handed_out)  # N3001
    loadings = (job := client.job(others.outline.job)).info.b
    job.delete()
    wait_until(lambda: loadings not in [each.id for each in client.cohorts()], "the stored loadings to go")


def test_an_answer_of_several_tiles_is_archived_reused_private_and_deleted(cluster, client):
    calls = populations(90, 140_000, groups=9)
    job = submit(client, calls, pcs=8)
    assert_same_bits(job.result(archived=True), answer := run(Pca(components=8), calls))
    assert job.report()["tiles"]["archived"] == 2
    again = submit(client, calls, pcs=8)
    assert again.info.reused and not submit(client, calls, pcs=2).info.reused
    with cluster.connect(client.add_user("stranger")) as stranger:
        with pytest.raises(kinmul.Refused, match="you have no job"):
            stranger.job(job.id)
        job.share_with("stranger")
        assert_same_bits(stranger.job(job.id).result(), answer)
    job.delete()
    assert_same_bits(again.result(), answer)


def test_several_coding_groups_give_the_same_bits(client):
    job = submit(
        client,
        calls := np.tile(populations(7001, 1000, groups=13, missing=0.01), (15, 1)),
        workers=2,
        approx=True,
    )
    assert_same_bits(job.result(), run(Pca(), calls))
    assert job.report()["plan"]["teams"] > 1


def test_a_tile_that_rots_in_the_store_is_computed_again(cluster, client):
    job = submit(client, calls := cohort(), pcs=4)
    job.wait(archived=True)
    wait_until(lambda: not tile_files(*cluster.workers, job=job), "all three leaders' copies to go")
    overwrite(cluster, object_of(cluster, job.id, 0), b"rotten")
    with pytest.raises(kinmul.Corrupt, match="tile 0 of job"):
        client.job(job.id).result().tile(0)
    assert_same_bits(job.result(), run(Pca(components=4), calls))


def test_a_plan_that_differs_from_the_request_is_not_believed(client):
    job = submit(client, cohort(), pcs=2)
    job._asked = job._asked.model_copy(update={"train": numbers.to_text(np.arange(1499))})
    with pytest.raises(kinmul.Corrupt, match="other components or training samples"):
        job.result()


def test_a_job_that_has_not_converged_fails_and_says_so(client):
    with pytest.raises(kinmul.JobFailed, match="have not converged in 3 passes"):
        submit(client, cohort(), max_passes=3).result()


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"pcs": 20}, "20 components were asked for, and 20 training samples at 50 markers have at most 19"),
        ({"train": "no frame"}, "not in base64"),
        ({"minimum": 0.1, "p": 2}, "does not take minimum or p"),
        ({"reducer": "table", "pcs": 2}, '"table" does not take pcs'),
        ({"reducer": "projection"}, "must hold the frequencies and the loadings"),
        ({"workers": 13}, "from 2 to 12 workers"),
        ({"workers": 7}, "needs 7 workers and the pool has 6"),
        ({"scheme": "replicated"}, "has the schemes"),
        ({"missing": "refuse"}, "missing calls"),
    ],
)
def test_a_request_that_makes_no_sense_is_refused(client, fields, message):
    stored = client.upload(as_array(populations(20, 50, missing=0.05)), missing="pairwise")
    with pytest.raises(kinmul.Refused, match=message):
        client.submit_request(
            models.Submission(a=stored.id, **{"reducer": "pca", "missing": "pairwise"} | fields)
        )


def test_a_cancelled_job_stays_cancelled(cluster, client):
    with midway(cluster, client, cohort()) as job:
        job.cancel()
    submit(client, cohort(), pcs=2).result()
    assert job.state == "cancelled"


def test_frozen_workers_up_to_the_spares_are_passed_by_the_code(cluster, client):
    with midway(cluster, client, calls := cohort()) as job:
        report = job.report()
        leaders, others = report["workers"][:3], report["workers"][3:]
        assert (report["plan"]["p"], report["plan"]["workers"]) == (4, 6)
        for name in (leaders[0], others[0]):
            cluster[name].freeze()
    assert_same_bits(job.result(), run(Pca(), calls))
    assert job.report()["tiles"]["decoded"] == 1
    spans = job.timeline()
    assert {each.kind for each in spans} == {"sketch", "lead", "multiply", "check"}
    checked = [each.stripe for each in spans if (each.worker, each.kind) == (leaders[1], "check")]
    assert sorted(checked) == list(range(job.report()["steps_done"]))
    cluster.revive()


@pytest.mark.parametrize("scheme", ["polynomial", "uncoded"])
def test_a_job_outlives_all_its_leaders_and_more_holders_than_it_can_spare(cluster, client, scheme):
    with midway(cluster, client, calls := cohort(), scheme=scheme) as job:
        first, *others = job.report()["workers"][:3]
        cluster[first].freeze()
        for name in others:
            cluster[name].kill()
    assert_same_bits(job.result(), run(Pca(), calls))
    assert job.report()["tiles"]["repeated"] == 1
    cluster.revive()


def test_a_job_survives_its_coordinator(cluster, client):
    with midway(cluster, client, calls := cohort()) as job:
        cluster[job.report()["owner"]].kill()
    assert_same_bits(job.result(), run(Pca(), calls))
    assert job.report()["epoch"] == 2
    cluster.revive()


@pytest.mark.parametrize("owner_too", [False, True])
def test_a_kept_matrix_outlives_a_keeper_and_two_leaders(cluster, client, owner_too):
    """A new owner's leaders get live keepers, so they may need no stand-in."""
    calls = populations(5200, 700, groups=5, missing=0.02, seed=next(SEEDS))
    with midway(cluster, client, calls, pcs=4) as job:
        report = job.report()
        cluster[report["workers"][0]].freeze()
        for name in (report["workers"][1], report["workers"][3], *[report["owner"]] * owner_too):
            cluster[name].kill()
    assert_same_bits(job.result(), run(Pca(components=4, keeps_matrix=True), calls))
    assert job.report()["epoch"] == 2 if owner_too else job.report()["tiles"]["repeated"] == 1
    cluster.revive()


@pytest.mark.parametrize("drill", ["miscompute", "misread"])
def test_a_holder_that_sends_wrong_products_is_caught_and_nobody_else(cluster, client, drill):
    stored = client.upload(as_array(calls := cohort()), missing="pairwise")
    restart(cluster, culprit := cluster.workers[0], {"KINMUL_DRILL": drill})
    cluster.wait_for_state("live", coordinator=1)
    every_reply_counts = {"scheme": "uncoded", "workers": 6}
    asked = models.Submission(a=stored.id, reducer="pca", missing="pairwise", **every_reply_counts)
    job = client.submit_request(asked)
    assert_same_bits(job.result(), run(Pca(), calls))
    assert job.report()["quarantined"] == [culprit.name]
    assert [each.name for each in client.workers() if each.quarantined] == [culprit.name]
    cluster.revive()
