import bed_reader
import numpy as np
import pytest

from benchmarks import releases
from benchmarks.biobank import planted
from tests import needs


@pytest.mark.parametrize(("kind", "missing"), [("common", 0.01), ("ancestries", 0.01), ("rare", 0.03)])
def test_a_release_has_its_missing_calls_and_its_relatives(kind, missing, tmp_path):
    releases.Release(kind, 201, 20_003, seed=1).write(bed := tmp_path / "a.bed")
    calls, pairs = bed_reader.open_bed(bed).read(), planted(0, 201)
    assert np.isnan(calls).mean() == pytest.approx(missing, rel=0.05)
    found, (a, b) = np.array(releases.recount(bed, 201, pairs)), calls[pairs.T]
    assert np.array_equal(found[:, :3].T, np.sum([a + b >= 0, a * b == 1, abs(a - b) == 2], axis=2))
    assert (found[::5, 3] == 0.5).all() and (found[1::5, 2] == 0).all()  # duplicates, and children


@needs.program("plink2")
def test_plink2s_pairs_pass_the_recount_and_each_kind_of_fault_is_noticed(tmp_path):
    releases.Release("rare", 201, 20_003, seed=1).write(bed := tmp_path / "a.bed")
    words = "plink2 --bfile a --make-king-table counts --king-table-filter 0.1 --threads 1 --memory 700"
    releases.Shell(tmp_path).run(*words.split(), "--out", "theirs")
    head, first, *rest = (line + "\tunknown" for line in (tmp_path / "theirs.kin0").read_text().splitlines())

    def faults(*lines: str) -> set[str]:
        (answer := tmp_path / "a.kin0").write_text("\n".join([head, *lines, *rest]))
        return {name for name, count in releases.faults(bed, 201, answer, 0.1).items() if count}

    fields = first.split("\t")
    assert faults(first) == set()
    assert faults() == {"missed"}
    assert faults(first, first) == {"false"}
    assert faults("\t".join([*fields[:5], "7", *fields[6:]])) == {"miscounted"}


def test_the_command_is_timed_and_its_answer_recounted(capsys):
    releases.main(["rare", "--samples", "300", "--markers", "9000", "--min", "0.15", "--workers", "3"])
    assert "recounted and right" in capsys.readouterr().out
