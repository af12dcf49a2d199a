"""The folder, the bucket and the backup of commit 9484253 open whole, and their jobs finish.

The archive beside this file is what that version wrote, as `make.py` describes. Never make it anew with a
later version. Of the five jobs that it lists as running, four are partly committed, and "dense" had ended.
"""

import contextlib
import json
import tarfile
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pytest

import kinmul
from kinmul.ledger.connect import short_connection
from kinmul.store.client import connect
from tests import logs, matrices
from tests.backup.test_backup import run
from tests.buckets import minio
from tests.client.support import erase, object_of
from tests.cluster import Cluster, running
from tests.upgrade.answers import COHORTS, QUESTIONS, fingerprint

NO_SCRUB = "--set=policy.scrub_every_s=0"  # or it might mend a lost tile before the test's reader misses it


class Upgraded(NamedTuple):
    cluster: Cluster
    ada: kinmul.Client
    facts: dict

    def jobs(self, stage):
        return {name: self.ada.job(job) for name, job in self.facts["jobs"][stage].items()}

    def assert_as_before(self, name, job, **waiting):
        assert fingerprint(job.result(120, **waiting)) == self.facts["answers"][name], name


@contextlib.contextmanager
def in_place(folder, *options):
    cluster = Cluster(folder / "cluster")
    with logs.watched(cluster.dir), contextlib.ExitStack() as stack:
        stack.callback(cluster.kill)
        stack.callback(cluster.stop)
        cluster.start(NO_SCRUB, *options)
        yield cluster


@contextlib.contextmanager
def on_an_operators_bucket(folder):
    (folder / "minio").mkdir()
    with minio.running(folder / "minio") as server:
        settings = server.bucket()
        server.mc("mirror", "--quiet", folder / "bucket", f"own/{settings['bucket']}")
        with in_place(folder, *(f"--set={name}={value}" for name, value in settings.items())) as cluster:
            yield cluster


@contextlib.contextmanager
def restored(folder):
    with running(workers=5, options=[NO_SCRUB]) as cluster:
        assert not run(cluster, "restore", folder / "backup", "--keep-access")["lost"]
        yield cluster


@pytest.fixture(scope="module", params=[in_place, on_an_operators_bucket, restored])
def upgraded(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("old")
    with tarfile.open(Path(__file__).with_name("9484253.tar.xz")) as archive:
        archive.extractall(folder)
    facts = json.loads((folder / "facts.json").read_text())
    with request.param(folder) as cluster, cluster.connect(facts["token"]) as ada:
        yield Upgraded(cluster, ada, facts)


@pytest.mark.parametrize("stage", ["archived", "unarchived", "running", "queued"])
def test_every_job_gives_the_bits_that_the_earlier_version_gave_and_is_archived(upgraded, stage):
    jobs = upgraded.jobs(stage)
    assert len(jobs) == (5 if stage == "running" else len(QUESTIONS))
    for archived in False, True:
        for name, job in jobs.items():
            upgraded.assert_as_before(name, job, archived=archived)


def test_those_are_the_right_answers(upgraded):
    results = {name: job.result(120) for name, job in upgraded.jobs("archived").items()}
    leeds, york, hull = (COHORTS[name] for name in ("leeds", "york", "hull"))
    assert np.array_equal(results["dense"][:], matrices.product(leeds, york))
    assert np.array_equal(results["symmetric"][:], matrices.product(leeds, leeds))
    transposed = upgraded.ada.job(upgraded.facts["transposed"]).result(120)
    assert transposed.manifest.transposed and np.array_equal(transposed[:], matrices.product(york, leeds))
    twins = [(0, 1999), (3, 7), (10, 900), (1100, 1500)]
    for name in "sparse", "close kinship", "close kinship over gaps", "sparse grm":
        pairs = results[name].read()[["row", "column"]].tolist()
        assert sorted({(min(each), max(each)) for each in pairs if each[0] != each[1]}) == twins, name
        assert results[name].manifest.empty_chunks > 0, name
    formula, _ = matrices.relationships(hull, hull, hull, "plink2")  # which that version called gcta
    np.testing.assert_allclose(results["grm"][:], formula, rtol=0, atol=1e-7)


@pytest.mark.parametrize("lost", ["one tile", "all tiles"])
def test_what_is_lost_of_its_tables_is_computed_again_to_the_same_bits(upgraded, lost):
    cluster, jobs = upgraded.cluster, upgraded.jobs("archived")
    for job in jobs.values():
        result = job.result(120, archived=True)
        if lost == "one tile":
            connect(cluster.config, cluster.config.store_urls[0]).delete(object_of(cluster, job.id, 0))
        else:
            erase(cluster, f"tables/{job.id}/")
        with pytest.raises(kinmul.Corrupt, match="being recomputed"):
            fingerprint(result)
    for name, job in jobs.items():
        upgraded.assert_as_before(name, job, archived=True)
    with short_connection(cluster.config) as ledger:
        assert not ledger.execute("SELECT id, error FROM jobs WHERE error IS NOT NULL").fetchall()
