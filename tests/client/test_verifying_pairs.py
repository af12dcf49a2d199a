"""`kinmul verify` on .kin0 files that the reducer's own arithmetic has made, and that are then spoiled."""

import gzip

import pytest

import kinmul
from kinmul.client.export import kin0
from kinmul.client.export.lines import Column, Names, text
from kinmul.client.verify import pair_verification
from tests.reducers.families import related_cohort
from tests.reducers.test_kinship_counts import reduce

MINIMUM = 0.0884
CALLS = related_cohort("large families", markers=4099).calls[:150].astype("i1")
CALLS[:20, :300:7] = 3
CALLS[[30, 31]] = CALLS[30] & 2  # no heterozygous calls, so this pair's kinship is not a number
GENOTYPES = CALLS - 4 * (CALLS == 3)
HEADER = "#IID1\tIID2\tNSNP\tHETHET\tIBS0\tKINSHIP\tDEGREE\n"


def lines_of(minimum):
    ids = [str(row) for row in range(len(CALLS))]
    pairs = reduce(CALLS, CALLS, has_missing=True, within=True, minimum=minimum)
    who = [Column(pairs[side], Names(ids)) for side in ("row", "column")]
    return text([*who, *kin0._columns(pairs)]).decode().splitlines(keepends=True)


RELATED, EVERYONE = lines_of(MINIMUM), lines_of(None)


@pytest.fixture
def verify(tmp_path, monkeypatch):
    monkeypatch.setattr(pair_verification, "SIDE", 64)

    def verify(lines, minimum=MINIMUM, name="a.kin0"):
        text = "".join([HEADER, *lines]).encode()
        (tmp_path / name).write_bytes(gzip.compress(text) if name.endswith(".gz") else text)
        return kinmul.verify(tmp_path / name, GENOTYPES, min=minimum, missing="pairwise")

    return verify


def changed(column, change):
    """The last related pair, with one field changed."""
    fields = RELATED[-1].split()
    fields[column] = str(change(fields[column]))
    return [*RELATED[:-1], "\t".join(fields) + "\n"]


def test_a_right_file_passes_in_any_order(verify):
    assert "\tnan\t" in "".join(RELATED) and "\t-inf\t" in "".join(EVERYONE)
    assert verify(RELATED[::-1], name="a.kin0.gz").pairs == len(RELATED) > 50
    assert verify(EVERYONE, None).pairs == 150 * 149 // 2


SPOILED = {
    "left out": RELATED[:-1],
    "left out, although their kinship is nan": [line for line in RELATED if "\tnan\t" not in line],
    "listed twice": [*RELATED, RELATED[3]],
    "below the minimum": [*RELATED, min(set(EVERYONE) - set(RELATED))],
    "have NSNP": changed(2, lambda count: int(count) + 1),
    "have HETHET": changed(3, lambda count: int(count) - 1),
    "have IBS0": changed(4, lambda count: int(count) + 1),
    "have KINSHIP": changed(5, lambda value: float(value) + 1.1e-6),
    "have DEGREE": changed(6, lambda _: "third"),
    "do not have: 150": changed(1, lambda _: 150),
    "are one sample": changed(1, lambda _: RELATED[-1].split()[0]),
    "cannot be read": [*RELATED[:-1], RELATED[-1][:12]],
}


@pytest.mark.parametrize("complaint", SPOILED)
def test_any_one_wrong_line_is_named(verify, complaint):
    with pytest.raises(kinmul.Corrupt, match=complaint):
        verify(SPOILED[complaint])
