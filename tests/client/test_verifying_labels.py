"""`verify` finds a wrong family and a missing entry. The files are written here, without a service."""

import json
from pathlib import Path

import numpy as np
import pytest

import kinmul
from tests import matrices
from tests.genotypes.writers import study, write

DATA = study(9, 40)
FAMILIES = [f"f{sample}" for sample in DATA.samples]
MATRIX, MARKERS = matrices.relationships(DATA.calls, DATA.calls, DATA.calls)


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write(DATA, Path("a.bed"))


def save_table(families, source="a.bed"):
    np.save("t.npy", DATA.calls.astype("i4") @ DATA.calls.T)
    Path("t.npy.json").unlink(missing_ok=True)
    side = {"digest": kinmul.verify("t.npy", "a.bed").digests[0], "sources": [source]}
    labels = {f"{axis}_samples": DATA.samples for axis in ("row", "column")}
    labels |= {"row_families": FAMILIES, "column_families": families}
    Path("t.npy.json").write_text(json.dumps({**labels, "provenance": {"inputs": [side, side]}}))
    return "t.npy"


def save_matrix(families):
    MATRIX[np.tril_indices(9)].astype("<f4").tofile("m.grm.bin")
    lines = zip(families or "0" * 9, DATA.samples, strict=True)
    Path("m.grm.id").write_text("".join(f"{family}\t{sample}\n" for family, sample in lines))
    return "m.grm.bin"


@pytest.mark.parametrize("save", [save_table, save_matrix])
@pytest.mark.parametrize("wrong", [FAMILIES[::-1], None], ids=["reversed", "lost"])
def test_wrong_families_are_found(save, wrong):
    kinmul.verify(save(FAMILIES), "a.bed")
    with pytest.raises(kinmul.Refused, match="family IDs"):
        kinmul.verify(save(wrong), "a.bed")


def test_a_table_that_was_made_from_a_vcf_needs_no_families():
    assert kinmul.verify(save_table(None, "a.vcf"), "a.bed").provenance_compared


def test_a_sparse_matrix_without_provenance_is_held_to_the_cutoff_that_is_given():
    def save(cutoff):
        kept = np.argwhere(np.tril(cutoff <= MATRIX) | np.eye(9, dtype=bool))
        Path("m.grm.sp").write_text("".join(f"{i}\t{j}\t{MATRIX[i, j]:.9g}\n" for i, j in kept))
        return "m.grm.sp"

    kinmul.verify(save(-0.1), "a.bed", min=-0.1)
    with pytest.raises(kinmul.Corrupt, match="not listed"):
        kinmul.verify(save(9), "a.bed", min=-0.1)
    with pytest.raises(kinmul.Refused, match="--min"):
        kinmul.verify(save(9), "a.bed")


@pytest.mark.parametrize("lost", ["m.grm.id", "m.grm.N.bin"])
def test_a_matrix_that_has_lost_a_part_does_not_pass(lost):
    side = {"digest": kinmul.verify(save_matrix(FAMILIES), "a.bed").digests[0], "sources": ["a.bed"]}
    Path("m.grm.json").write_text(json.dumps({"method": "gcta", "provenance": {"inputs": [side]}}))
    MARKERS[np.tril_indices(9)].astype("<f4").tofile("m.grm.N.bin")
    assert kinmul.verify("m.grm.bin", "a.bed").provenance_compared
    Path(lost).unlink()
    with pytest.raises(kinmul.Refused, match=lost.removeprefix("m.")):
        kinmul.verify("m.grm.bin", "a.bed")
