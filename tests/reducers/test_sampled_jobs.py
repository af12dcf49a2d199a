"""A job with a sampled screen gives the bytes of one with a full screen, whatever happens to it."""

import secrets
import subprocess
from functools import cache

import bed_reader
import numpy as np
import pytest

import kinmul
from kinmul.analyses.kinship import PAIR
from kinmul.protocol.models import Submission
from tests import needs
from tests.cli.test_kinship import read_kin0
from tests.client.support import erase
from tests.cluster import running, wait_until
from tests.matrices import product

SAMPLES, MARKERS, MINIMUM = 3000, 16_003, 0.2
OPTIONS = {"min": MINIMUM, "missing": "pairwise"}


@cache
def calls():
    """Strangers with some duplicates and children, a poorly called sample, and a crowd of 150 copies."""
    random = np.random.default_rng(0)
    limits = random.integers(13, 243, MARKERS, np.uint8)
    first, second = random.integers(256, size=(2, SAMPLES, MARKERS), dtype=np.uint8) < limits
    first[1500::20], second[1500::40] = first[:1500:20], second[:1500:40]
    made = first.view(np.int8) + second
    made[1000:1150] = made[1000]
    made[random.integers(100, size=made.shape, dtype=np.uint8) == 0] = -1
    made[77, ::3] = -1
    return made


@pytest.fixture(scope="module")
def cluster():
    """It has so little memory that a job has many tiles."""
    with running(
        6, coordinators=2, settings={"worker.memory_bytes": 160 << 20, "worker.cores": 1}
    ) as started:
        yield started


@pytest.fixture
def client(cluster):
    with cluster.connect(cluster.connect().add_user(f"user-{secrets.token_hex(4)}")) as connected:
        connected.upload(calls(), "all", missing="pairwise")
        yield connected
    cluster.revive()


def records(job):
    return job.result(200).read().tobytes()


@pytest.fixture(scope="module")
def expected(cluster):
    client = cluster.connect()
    job = client.kinship(client.upload(calls(), missing="pairwise"), screen="full", **OPTIONS)
    assert "screen" not in job.result(200).provenance and len(job.result().read()) > 150 * 149 // 2 + 70
    return records(job)


@needs.program("plink2")
def test_what_all_these_jobs_must_give_is_what_plink2_gives(expected, tmp_path):
    bed_reader.to_bed(
        tmp_path / "a.bed", np.where(calls() < 0, np.int8(-127), calls()), {"chromosome": ["1"] * MARKERS}
    )
    words = (
        f"plink2 --bfile a --make-king-table counts --king-table-filter {MINIMUM} --threads 2 --memory 700"
    )
    for options in "--out first", "--king-table-subset first.kin0":  # the first NSNP may be one too high
        subprocess.run(f"{words} {options}".split(), cwd=tmp_path, check=True, capture_output=True)
    theirs = {pair: row[:3] for pair, row in read_kin0(tmp_path / "plink2.kin0", frozenset).items()}
    ours = np.frombuffer(expected, PAIR).tolist()
    assert {frozenset(f"iid{row + 1}" for row in each[:2]): each[2:5] for each in ours} == theirs


def seeds(job):
    return job.result(200).provenance["plan"]["sampling"]["seeds"]


@pytest.mark.parametrize(
    "code",
    [{}, {"scheme": "uncoded"}, {"p": 2, "q": 2, "workers": 6, "basis": "lagrange"}],
    ids=["grid", "uncoded", "textbook"],
)
def test_within_a_cohort(client, expected, code):
    job = client.kinship("all", screen="sampled", **OPTIONS, **code)
    assert records(job) == expected and job.info.tiles.total > 2
    provenance = job.result().provenance
    assert provenance["plan"]["sampling"]["share"] < 0.5 and len(set(seeds(job))) == 3
    assert provenance["screen"]["loss_bound_log2"] == -90 and "at most 2^-90" in provenance["methods"]


@pytest.mark.parametrize("few", [1, 94, 1200])
def test_between_two_cohorts_each_job_has_a_draw_of_its_own(client, few):
    client.upload(calls()[:few], "few", missing="pairwise")
    for sides in ("few", "all"), ("all", "few"):
        full, one, other = (
            client.kinship(*sides, screen=screen, reuse=False, **OPTIONS)
            for screen in ("full", "sampled", "sampled")
        )
        assert records(one) == records(other) == records(full) != b""
        assert not set(seeds(one)) & set(seeds(other))


@pytest.mark.parametrize("threshold", [24_000, 20_500], ids=["few entries", "crowded"])
def test_large_entries(client, threshold):
    table = product(np.maximum(calls()[:1300], 0), np.maximum(calls(), 0))
    client.upload(calls()[:1300], "few", missing="pairwise")
    large = [(row, column, table[row, column]) for row, column in np.argwhere(table > threshold)]
    job = client.above("few", "all", threshold=threshold, missing="pairwise", screen="sampled")
    assert job.result(200).read().tolist() == large != [] and seeds(job)
    square = client.above("few", threshold=threshold, missing="pairwise", screen="sampled")
    assert square.result(200).read().tolist() == [each for each in large if each[1] < 1300]


def test_a_full_screen_takes_nothing_from_a_sampled_one_but_auto_does(client, expected):
    client.upload(calls()[:2700], "york", missing="pairwise")
    first = client.kinship("york", screen="sampled", **OPTIONS)
    first.result(200)
    assert client.kinship("york", **OPTIONS).info.reused
    assert client.dry_run("york", reducer="kinship", screen="full", **OPTIONS).reused is False
    client.append("york", calls()[2700:], missing="pairwise")
    for screen in "auto", "full":
        job = client.kinship("york", screen=screen, **OPTIONS)
        assert records(job) == expected
        provenance = job.result().provenance
        assert bool(job.info.tiles.adopted) == ("screen" in provenance) == (screen == "auto")
        assert ("2^-90" in provenance["methods"]) == (screen == "auto")


def test_newcomers_meet_a_new_draw_and_lost_tiles_come_back_the_same(cluster, client, expected):
    client.upload(calls()[:2700], "york", missing="pairwise")
    first = client.kinship("york", screen="sampled", **OPTIONS)
    first.wait(200, archived=True)
    client.append("york", calls()[2700:], missing="pairwise")
    grown = client.kinship("york", screen="sampled", **OPTIONS)
    assert records(grown) == expected and grown.info.tiles.adopted
    assert not set(seeds(first)) & set(seeds(grown))
    new = [
        kinmul.kinship("york", client=client, new=True, screen=each, **OPTIONS)
        for each in ("sampled", "full")
    ]
    assert new[0].read().tolist() == new[1].read().tolist() != [] and "screen" in new[0].provenance

    grown.wait(200, archived=True)
    for job in first, grown:
        erase(cluster, f"tables/{job.id}/")

    def is_missed():
        try:
            return not records(client.job(grown.id))
        except kinmul.Corrupt:
            return True

    wait_until(is_missed, "the workers to let go of their copies")
    wait_until(lambda: not grown.report()["repairing"], "the repair")
    assert records(client.job(grown.id)) == expected


def test_another_coordinator_carries_on_with_the_same_plan(cluster, client, expected):
    with cluster.holding("check"):
        job = client.kinship("all", screen="sampled", **OPTIONS)
        before = wait_until(lambda: (report := job.report())["workers"] and report, "the job to start")
        cluster[before["owner"]].kill()
    assert records(job) == expected
    after = job.report()
    assert after["epoch"] > before["epoch"] and after["plan"] == before["plan"] and not after["quarantined"]


def test_a_job_ends_without_two_of_its_workers(cluster, client, expected):
    with cluster.holding("multiply"):
        job = client.kinship("all", screen="sampled", p=2, q=2, workers=6, **OPTIONS)
        for name in wait_until(lambda: job.report()["workers"], "the job to start")[:2]:
            cluster[name].freeze()
    assert records(job) == expected and not job.report()["quarantined"]


def test_the_pilot_passes_frozen_workers(cluster, client, expected):
    for worker in cluster.workers[:2]:
        worker.freeze()
    assert records(client.kinship("all", screen="sampled", **OPTIONS)) == expected


def test_a_small_job_is_not_sampled_and_other_analyses_cannot_be(client):
    assert "sampling" not in client.kinship("all", **OPTIONS).result(200).provenance["plan"]
    for fields in {}, {"reducer": "kinship"}, {"reducer": "kinship", "minimum": 0}, {"reducer": "grm"}:
        with pytest.raises(kinmul.Refused, match="leave out --screen"):
            client.submit_request(Submission(a="all", missing="pairwise", screen="sampled", **fields))
    with pytest.raises(kinmul.Refused, match="PC-Relate has no sampled screen"):
        kinmul.kinship("all", client=client, method="pc-relate", screen="sampled", **OPTIONS)
