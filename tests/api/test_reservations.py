"""N2952: what each kind of job reserves in the store covers what it really takes, and so does a quota."""

import msgspec
import numpy as np
import pytest

import kinmul
from kinmul.ledger.connect import short_connection
from kinmul.planning.plan import Plan
from kinmul.planning.reservations import room_for
from kinmul.protocol import models
from tests.api.caller import in_store
from tests.cluster import running

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

QUOTA = 60_000_000
SHAPES = [(7, 3, 900), (500, 450, 2000), (1100, 1, 3000), (150, 70, 70_000)]  # A's and B's samples, markers


@pytest.fixture(scope="module")
def cluster():
    with running(workers=4, settings={"policy.quota_bytes": QUOTA}) as started:
        yield started


def calls(rng, samples, frequencies, missing):
    made = rng.binomial(2, frequencies, (samples, len(frequencies))).astype(np.int8)
    made[rng.random(made.shape) < missing] = -1
    return made


def jobs_of_every_kind(client, a, b, rng, **options):
    """Those with a minimum are left out, since their size cannot be known beforehand."""
    markers, missing = a.shape[1], options.get("missing", "refuse")
    options |= {"client": client, "detach": True}
    for other in None, b:
        yield client.submit(a, other, missing=missing)
        yield kinmul.kinship(a, other, **options)
        for method in "gcta", "vanraden":
            yield kinmul.grm(a, other, method=method, **options)
    lists = {"read_freq": rng.uniform(0.1, 0.9, markers), "weights": rng.uniform(0.1, 9, markers)}
    yield kinmul.grm(a, **lists, **options)
    yield kinmul.grm(a, partition=rng.integers(0, 3, markers), **options)
    yield kinmul.grm(a, **options | {"method": "vanraden", "missing": "mean"})
    yield client.submit_request(models.Submission(a=a.id, reducer="pca", pcs=2, missing=missing))


@pytest.mark.parametrize("missing", [0, 0.03])
@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_no_job_takes_more_than_it_has_reserved(cluster, shape, missing):
    rng = np.random.default_rng(shape)
    frequencies, options = rng.uniform(0.05, 0.95, shape[2]), {"missing": "pairwise"} if missing else {}
    with cluster.connect() as client:
        a, b = (client.upload(calls(rng, samples, frequencies, missing), **options) for samples in shape[:2])
        for job in jobs_of_every_kind(client, a, b, rng, **options):
            job.wait(120)
            with short_connection(cluster.config) as ledger:
                [(text,)] = ledger.execute("SELECT plan::text FROM jobs WHERE id = %s", [job.id])
            plan = msgspec.json.decode(text, type=Plan)
            assert 0 < job.report()["table_bytes"] <= room_for(plan), plan.reducer
            job.delete()
        a.delete(), b.delete()


def test_a_matrixs_counts_are_charged_once_to_their_cohort_and_are_not_stored_beyond_the_quota(cluster):
    """N2953."""
    rng = np.random.default_rng(0)
    genotypes = calls(rng, 40, rng.uniform(0.1, 0.9, 100_000), 0)
    with cluster.connect() as admin, cluster.connect(admin.add_user("ann")) as ann:
        first, second = ann.upload(genotypes), ann.upload(genotypes[1:])

        def objects(cohort):
            return set(in_store(cluster, lambda store: store.keys(f"cohorts/{cohort.id}/")))

        def grows_by(cohort, **options):
            before, held = ann.me().stored_bytes, objects(cohort)
            (job := kinmul.grm(cohort, client=ann, detach=True, **options)).wait(120)
            job.delete()
            return ann.me().stored_bytes - before, len(objects(cohort) - held)

        size, count = grows_by(first)
        assert size > 100_000 and count == 1
        assert grows_by(first, method="vanraden") == (0, 0)
        left = QUOTA - ann.me().stored_bytes - size // 2
        filling = models.NewUpload(key="rest", samples=left // 1000, markers=4000)
        ann._service.call(models.Upload, "POST", "/uploads", filling)
        assert grows_by(second) == (0, 0)
