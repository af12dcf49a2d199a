"""The headline's people are related as planted, and its judge sees every kind of fault."""

import numpy as np
import pytest

from benchmarks.biobank import Biobank, ids_of, planted
from benchmarks.related_pairs import judge
from kinmul.client.verify import recount
from kinmul.data.packing import unpack

BANK, PEOPLE = Biobank(30_001, seed=2, missing=0.01), range(300)


@pytest.fixture(scope="module")
def counts():
    rows = np.concatenate([BANK.source(0, 77).packed(0, 77), BANK.source(70, 300).packed(7, 230)])
    return recount.count(rows, rows, BANK.markers)


def test_only_the_planted_pairs_are_related(counts):
    pairs = planted(0, len(PEOPLE))
    assert np.argwhere(np.triu(counts.kinship() > 0.03, 1)).tolist() == sorted(pairs.tolist())
    by_degree = counts.kinship()[*pairs.T].reshape(-1, 5).mean(axis=0)
    assert by_degree == pytest.approx([0.5, 0.25, 0.25, 0.125, 0.0625], abs=0.025)
    assert counts.markers.diagonal().mean() == pytest.approx(0.99 * BANK.markers, rel=0.001)


def test_each_batch_lacks_its_own_markers():
    calls = unpack(Biobank(30_001, missing=0.01, batch=4).packed(range(40)), 30_001)
    missing = (calls == 3).reshape(10, 4, -1)
    assert missing.mean(axis=(1, 2)) == pytest.approx([0.01, 0.02, 0.03, 0.04, 0.05] * 2, abs=0.004)
    lacked = missing.all(axis=1)
    assert lacked[4].mean() > 0.035 and (lacked[4] & lacked[9]).mean() < 0.004


@pytest.mark.parametrize("fault", [None, "missed", "false", "miscounted"])
def test_the_judge(counts, tmp_path, fault):
    pairs = planted(0, len(PEOPLE)).tolist()[fault == "missed" :] + [[1, 2]] * (fault == "false")
    lines = []
    for pair in pairs:
        (one, other), numbers = ids_of(np.array(pair)), [each[*pair] for each in counts[:3]]
        numbers[2] += fault == "miscounted" and not lines
        lines.append("\t".join(map(str, (one, one, other, other, *numbers, counts.kinship()[*pair], "any"))))
    (path := tmp_path / "a.kin0").write_text("\n".join(["#", *lines]))
    verdict = judge(BANK, path, 0.03, PEOPLE, PEOPLE)
    assert verdict["right"] == (fault is None) and (fault is None or verdict[fault] == 1)
