"""`kinmul verify` with a sampled screen of its own, on lists that plain numpy has made."""

import numpy as np
import pytest

import kinmul
from kinmul.client.verify import pair_verification, recount, rescreen
from kinmul.data.packing import pack
from tests.matrices import product

SAMPLES, MARKERS, MINIMUM = 300, 20_003, 0.2


def _calls() -> np.ndarray:
    """Children, copies, two inbred twins, a sample without calls, and one block of nothing but copies."""
    rng = np.random.default_rng(0)
    first, second = rng.random((2, SAMPLES, MARKERS), np.float32) < rng.uniform(0.02, 0.98, MARKERS)
    first[150::10], second[150::30] = first[:150:10], second[:150:30]
    calls = first.view(np.int8) + second
    calls[[5, 201]], calls[285:] = 2 * first[5], calls[284]
    calls[rng.random(calls.shape, np.float32) < 0.02] = calls[77] = 3
    return calls


CALLS = _calls()
GENOTYPES, TABLE = CALLS - 4 * (CALLS == 3), product(CALLS % 3, CALLS % 3)
COUNTS = recount.count(*[pack(CALLS.astype(np.uint8))] * 2, MARKERS)
LEAST_ENTRY = int(np.median(TABLE)) + 2500


def related(*, first_of_b: int = 0) -> list[str]:
    kinships = COUNTS.kinship()
    wanted = np.triu(~(kinships < MINIMUM), 1)
    if first_of_b:
        wanted[first_of_b:], wanted[:, :first_of_b] = False, False
    return ["#IID1\tIID2\tNSNP\tHETHET\tIBS0\tKINSHIP"] + [
        "\t".join(
            map(str, (i, j - first_of_b, *(each[i, j] for each in COUNTS[:3]), f"{kinships[i, j]:.6g}"))
        )
        for i, j in np.argwhere(wanted)
    ]


LISTS = {
    "within": (related(), [GENOTYPES], MINIMUM),
    "between": (related(first_of_b=140), [GENOTYPES[:140], GENOTYPES[140:]], MINIMUM),
    "entries": (
        ["#IID1\tIID2\tVALUE"] + [f"{i}\t{j}\t{TABLE[i, j]}" for i, j in np.argwhere(TABLE >= LEAST_ENTRY)],
        [GENOTYPES],
        LEAST_ENTRY,
    ),
}


@pytest.fixture(params=LISTS)
def kind(request):
    return request.param


@pytest.fixture
def verify(kind, tmp_path, monkeypatch):
    monkeypatch.setattr(pair_verification, "SIDE", 140)
    monkeypatch.setattr(pair_verification, "PILOT", 16)
    monkeypatch.setattr(rescreen, "_RECOUNT", 30)

    def verify(lines, **options):
        (path := tmp_path / "list.txt").write_text("\n".join(lines) + "\n")
        return kinmul.verify(path, *LISTS[kind][1], min=LISTS[kind][2], missing="pairwise", **options)

    return verify


def test_a_right_list_passes_and_says_with_what_bound(kind, verify, monkeypatch):
    lines, recounted, sound = LISTS[kind][0], [], recount._by_genotype
    monkeypatch.setattr(recount, "_by_genotype", lambda *each: recounted.append(each) or sound(*each))
    assert verify(lines, screen="full").error_bound_log2 is None and not recounted
    verified = verify(lines)
    assert (verified.pairs, verified.error_bound_log2) == (len(lines) - 1, -90) and recounted
    with pytest.raises(kinmul.Refused, match='"auto" or "full"'):
        verify(lines, screen="sampled")


def test_each_fault_is_found(kind, verify):
    head, *lines = LISTS[kind][0]
    undefined = [at for at, line in enumerate(lines) if line.endswith("nan")][:2]
    for at in 0, len(lines) // 2, len(lines) - 1, *undefined:
        with pytest.raises(kinmul.Corrupt, match="left out"):
            verify([head, *lines[:at], *lines[at + 1 :]])
    row, column, count, *rest = lines[0].split("\t")
    with pytest.raises(kinmul.Corrupt, match="and not"):
        verify([head, "\t".join([row, column, str(int(count) + 1), *rest]), *lines[1:]])
    column = 3 + 140 * (kind == "between")
    counts = [*(each[1, column] for each in COUNTS[:3]), f"{COUNTS.kinship()[1, column]:.6g}"]
    stranger = [1, 3, *([TABLE[1, 3]] if kind == "entries" else counts)]
    with pytest.raises(kinmul.Corrupt, match="are listed, although"):
        verify([head, "\t".join(map(str, stranger)), *lines])


def test_the_draw_that_counts_is_never_one_that_the_pilot_has_seen(monkeypatch):
    rows, seen, sound = pack(CALLS[:64].astype(np.uint8)), [], rescreen.Draw.survivors
    monkeypatch.setattr(rescreen.Draw, "survivors", lambda *each: seen.append(each[0]) or sound(*each))
    draw = rescreen.choose(rescreen.Goal.of_kinship(MINIMUM), rows[:32], rows[32:], MARKERS)
    assert draw and seen and not any(np.array_equal(draw._markers, each._markers) for each in seen)
