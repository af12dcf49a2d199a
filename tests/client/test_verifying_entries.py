"""`verify` on what `--above` writes."""

import numpy as np
import pytest

import kinmul
from kinmul.client.verify import pair_verification

RNG = np.random.default_rng(0)
A, B = (np.where(RNG.random((n, 4101)) < 0.02, np.nan, RNG.integers(0, 3, (n, 4101))) for n in (40, 70))
TABLE = (np.nan_to_num(A) @ np.nan_to_num(B).T).astype(int)
LEAST = int(np.quantile(TABLE, 0.9, method="lower"))
LINES = [(row, column, TABLE[row, column]) for row, column in np.argwhere(TABLE >= LEAST)]
SMALL = *np.argwhere(TABLE == LEAST - 1)[-1], LEAST - 1


@pytest.fixture
def verify(tmp_path, monkeypatch):
    monkeypatch.setattr(pair_verification, "SIDE", 32)

    def verify(lines, **options):
        text = "".join("\t".join(map(str, line)) + "\n" for line in [("#IID1", "IID2", "VALUE"), *lines])
        (tmp_path / "large.tsv").write_text(text)
        return kinmul.verify(tmp_path / "large.tsv", A, B, missing="pairwise", **options)

    return verify


def test_a_right_list_passes_with_its_minimum_and_no_list_without(verify):
    assert verify(LINES, min=LEAST).pairs == verify(LINES[::-1], min=LEAST).pairs == len(LINES)
    assert verify([], min=TABLE.max() + 1).pairs == 0
    for lines in ([], LINES, [line for line in LINES if line[2] > LEAST]):
        with pytest.raises(kinmul.Refused, match="--min"):
            verify(lines)


@pytest.mark.parametrize(
    ("lines", "words"),
    [
        (LINES[:-1], "left out"),
        ([line for line in LINES if line[2] > LEAST], "left out"),
        ([*LINES, LINES[-1]], "twice"),
        ([*LINES, SMALL], "not above"),
        ([*LINES[:-1], (*LINES[-1][:2], LINES[-1][2] + 1)], "and not"),
        ([*LINES, (40, 0, LEAST)], "do not have"),
        ([*LINES, (0, 0, "many")], "cannot be read"),
    ],
)
def test_any_wrong_absent_or_extra_line_is_found(verify, lines, words):
    with pytest.raises(kinmul.Corrupt, match=words):
        verify(lines, min=LEAST)
