"""With a faulty worker in the pool, a sampled screen still gives plink2's pairs, and that worker is named."""

import subprocess

import pytest

from benchmarks.releases import Release
from tests import needs
from tests.cli.test_kinship import differences, read_kin0
from tests.cluster import running
from tests.worker.test_drills import left_to_the_culprit, release, restart, unheld

MINIMUM = 0.177
pytestmark = [needs.program("plink2"), pytest.mark.filterwarnings("ignore:Two IDs that are one person")]


@pytest.fixture(scope="module")
def drilled():
    with running(workers=6) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def people(tmp_path_factory):
    """A bed of three ancestries, and plink2's pairs in it."""
    folder = tmp_path_factory.mktemp("people")
    Release("ancestries", 1500, 24_003, seed=1).write(folder / "a.bed")
    words = (
        f"plink2 --bfile a --make-king-table counts --king-table-filter {MINIMUM} --threads 2 --memory 700"
    )
    for options in "--out first", "--king-table-subset first.kin0":  # the first NSNP may be one too high
        subprocess.run(f"{words} {options}".split(), cwd=folder, check=True, capture_output=True)
    return folder / "a.bed", read_kin0(folder / "plink2.kin0", frozenset)


@pytest.mark.parametrize(
    ("drill", "task"),
    [("miscompute", "multiply"), ("misread", "multiply"), ("misreduce", "multiply"), ("misjudge", "check")],
)
def test_the_pairs_are_plink2s_and_the_culprit_is_named(drilled, people, drill, task, tmp_path):
    (bed, theirs), client, culprit = people, drilled.connect(), drilled.workers[0]
    cohort = client.upload(bed, missing="pairwise")
    restart(drilled, culprit, unheld(drill))
    try:
        options = {"min": MINIMUM, "missing": "pairwise", "screen": "sampled", "reuse": False}
        job = left_to_the_culprit(
            drilled, task, lambda: client.kinship(cohort, **options, p=2, q=2, workers=6)
        )
        (pairs := job.result(200)).save(tmp_path / "ours.kin0")
        assert pairs.provenance["plan"]["sampling"]["share"] < 0.8
        assert len(theirs) > 30 and differences(read_kin0(tmp_path / "ours.kin0", frozenset), theirs) == []
        assert job.report()["quarantined"] == [culprit.name]
    finally:
        release(drilled, culprit)
        restart(drilled, culprit, {})
