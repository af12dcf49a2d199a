"""`verify --sample` passes right files, finds widespread faults, and claims no more than it has checked."""

import numpy as np
import pytest

import kinmul
from benchmarks.biobank import Biobank, ids_of, planted
from kinmul.client.verify.pair_verification import verify_pairs
from kinmul.client.verify.sampling import Sample
from kinmul.data.packing import unpack
from tests.client.support import run

BANK, SAMPLES = Biobank(2048), 4000
SOURCE = BANK.source(0, SAMPLES)
CALLS = unpack(SOURCE.packed(0, 900), BANK.markers).astype("i1")


def write_pairs(path, pairs, spoilt=slice(0)):
    counts = BANK.recount(*pairs.T)
    counts["hethet"][spoilt] += 1
    lines = zip(ids_of(pairs[:, 0]), ids_of(pairs[:, 1]), counts.tolist(), strict=True)
    text = "".join("\t".join(map(str, (a, b, *rest))) + "\n" for a, b, rest in lines if rest[3] >= 0.2)
    path.write_text("#IID1\tIID2\tNSNP\tHETHET\tIBS0\tKINSHIP\n" + text)
    return path


def test_a_list_of_pairs(tmp_path):
    related, path = planted(0, SAMPLES), tmp_path / "a.kin0"
    sampled = kinmul.verify(write_pairs(path, related), SOURCE, min=0.2, sample=90).sampled
    assert (sampled.draws, round(sampled.wrong_share, 3)) == (90, 0.05) and sampled.pairs <= 270 * 269 // 2
    with pytest.raises(kinmul.Corrupt, match="have HETHET"):
        kinmul.verify(write_pairs(path, related, slice(None, None, 2)), SOURCE, min=0.2, sample=90)
    with pytest.raises(kinmul.Corrupt, match="left out"):
        kinmul.verify(write_pairs(path, related[:1]), SOURCE, min=0.2, sample=3000)
    with pytest.raises(kinmul.Refused, match="from 1 to 10,000"):
        kinmul.verify(path, SOURCE, sample=0)


def test_a_list_of_only_the_newcomers_pairs(tmp_path):
    path = write_pairs(tmp_path / "new.kin0", planted(3000, SAMPLES))
    assert verify_pairs(path, SOURCE, SOURCE, 0.2, Sample(900), None, new_from=(3000, 3000)) > 20


def test_a_table_and_its_large_entries(tmp_path):
    table = (CALLS[:300].astype("f4") @ CALLS[300:].T).astype("i4")
    sides = [tmp_path / name for name in ("table.npy", "a.npy", "b.npy")]
    for path, array in zip(sides, (table, CALLS[:300], CALLS[300:]), strict=True):
        np.save(path, array)
    told = run({}, "verify", *sides, "--sample", "90").stderr
    assert "over 5% of its entries" in told and "exact" not in told
    least = int(np.quantile(table, 0.99))

    def verify_both():
        np.save(sides[0], table)
        lines = (f"{row}\t{column}\t{table[row, column]}\n" for row, column in np.argwhere(table >= least))
        (listed := tmp_path / "large.tsv").write_text("#IID1\tIID2\tVALUE\n" + "".join(lines))
        yield lambda: kinmul.verify(*sides, sample=90)
        yield lambda: kinmul.verify(listed, *sides[1:], min=least, sample=90)

    assert all(verify().sampled.draws == 90 for verify in verify_both())
    table[200:] += 1
    for verify in verify_both():
        with pytest.raises(kinmul.Corrupt, match=r"(row|wrong:) 2\d\d and"):
            verify()


@pytest.mark.parametrize("ending", ["bin", "sp", "txt"])
def test_a_relationship_matrix(tmp_path, ending):
    mean, path = CALLS.mean(axis=0), tmp_path / f"a.grm.{ending}"
    standard = (CALLS - mean) / np.sqrt(mean * (1 - mean / 2))
    matrix, lower = standard @ standard.T / BANK.markers, np.tril_indices(len(CALLS))

    def verify():
        if ending == "bin":
            matrix[lower].astype("<f4").tofile(path)
        elif ending == "sp":
            np.savetxt(path, np.column_stack([*lower, matrix[lower]])[matrix[lower] >= 0.06], "%d %d %.9g")
        else:
            np.savetxt(path, matrix, "%.9g")
        return kinmul.verify(path, CALLS, min=0.06 if ending == "sp" else None, sample=90)

    assert verify().sampled.draws == 90
    matrix[700:, 700:] += 1e-4
    with pytest.raises(kinmul.Corrupt, match=r"row [78]\d\d and column [78]\d\d"):
        verify()
