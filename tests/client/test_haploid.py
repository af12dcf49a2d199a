"""A species that is declared haploid gets plink2's results, by every road."""

import json
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from numpy.testing import assert_allclose

import kinmul
from tests import needs
from tests.genotypes.test_quality import plink2
from tests.genotypes.writers import study, write
from tests.roads import truth

pytestmark = [needs.program("plink2"), pytest.mark.filterwarnings("ignore::UserWarning")]
PAIRWISE = {"missing": "pairwise"}


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.connect() as connected:
        yield connected


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def strains(missing=0.0, samples=80, markers=600):
    """Writes the same calls as haploid.pgen, diploid.pgen and undeclared.bed. Two strains are clones."""
    data = study(samples, markers, missing=missing)
    calls = np.array([0, 0, 2, 3], np.uint8)[data.calls]
    calls[:30, :200], calls[1] = 2, calls[50]
    write(replace(data, calls=calls), Path("undeclared.bed"))
    plink2("--bfile undeclared --chr-set -14 --make-pgen --out haploid")
    plink2("--bfile undeclared --chr-set 14 --make-pgen --out diploid")
    return calls


def triangle(prefix):
    return np.fromfile(f"{prefix}.grm.bin", "<f4")


@pytest.mark.parametrize("missing", [0, 0.02])
def test_the_matrix_and_the_components_are_plink2s(client, missing):
    calls = strains(missing)
    plink2("--pfile haploid --make-grm-bin --out theirs")
    plink2("--pfile haploid --pca 2 --out theirs")
    for name in ("diploid", "haploid"):  # the second has the same genotypes, and must not reuse the first
        kinmul.grm(f"{name}.pgen", client, method="plink2", **PAIRWISE).save(name)
        kinmul.pca(f"{name}.pgen", client=client, pcs=2, **PAIRWISE).save(name)
    assert_allclose(triangle("haploid"), triangle("theirs"), atol=1e-6)
    assert_allclose(np.loadtxt("haploid.eigenval"), np.loadtxt("theirs.eigenval"), 1e-4)
    for ending in ("grm.bin", "eigenvec"):
        kinmul.verify(f"haploid.{ending}", "haploid.pgen", **PAIRWISE)
        with pytest.raises(kinmul.Corrupt):
            kinmul.verify(f"diploid.{ending}", "haploid.pgen", **PAIRWISE)
    for ending in ("grm.json", "eigenvec.json"):
        assert "haploid" in json.loads(Path(f"haploid.{ending}").read_text())["provenance"]["methods"]
    for method in ("gcta", "vanraden"):
        matrix = kinmul.grm("haploid.pgen", client, method=method, all_chromosomes=True, **PAIRWISE)
        assert_allclose(matrix.to_numpy(), truth.grm(calls, method) / 2, atol=1e-6)


def test_a_sparse_matrix_is_cut_after_halving(client):
    half = truth.grm(strains(0.01, 400, 12_000), "gcta") / 2
    for cutoff, is_screened in ((0.02, False), (0.5, True)):
        matrix = kinmul.grm("haploid.pgen", client, sparse=cutoff, **PAIRWISE)
        matrix.save("ours")
        assert bool(matrix.provenance["rounding"]["screen"]) == is_screened
        rows, columns, values = np.loadtxt("ours.grm.sp").T
        assert len(values) == np.tril(half >= cutoff).sum() > 400
        assert_allclose(values, half[rows.astype(int), columns.astype(int)], atol=1e-6)
        kinmul.verify("ours.grm.sp", "haploid.pgen", **PAIRWISE)


def test_a_stored_cohort_stays_haploid_as_it_grows_and_is_filtered(client):
    calls = strains()
    Path("first").write_text("".join(f"fs{row} s{row}\n" for row in range(60)))
    haploid, undeclared = (client.upload(name, keep="first") for name in ("haploid.pgen", "undeclared.bed"))
    for cohort, batch in ((haploid, "diploid.pgen"), (undeclared, "haploid.pgen")):
        with pytest.raises(kinmul.Refused, match="is declared haploid and the"):
            client.append(cohort.id, batch, remove="first")
    view = client.append(haploid.id, "undeclared.bed", remove="first").filter(chr="1,2", hwe=0.01)
    assert_allclose(kinmul.grm(view, client).to_numpy(), truth.grm(calls[:, :400], "gcta") / 2, atol=1e-6)
    assert set(kinmul.qc(view, client).afreq["OBS_CT"]) == {80}
    for ask in (
        lambda: kinmul.kinship(view, client=client),
        lambda: kinmul.kinship(undeclared, "haploid.pgen", client=client, all_chromosomes=True),
        lambda: kinmul.kinship(view, client=client, method="pc-relate", pcs=1, train=np.ones(80, bool)),
        lambda: client.kinship(haploid),
    ):
        with pytest.raises(kinmul.Refused, match="is declared haploid, and KING and PC-Relate"):
            ask()


@pytest.mark.parametrize("all_chromosomes", [False, True])
def test_the_reports_are_plink2s(all_chromosomes):
    strains(0.02)
    plink2("--pfile haploid --export vcf --out haploid")
    plink2("--vcf haploid.vcf --freq --missing --no-psam-pheno --out theirs")
    kinmul.qc("diploid.pgen").save("ours")
    quality = kinmul.qc("haploid.vcf", hwe=0.01, all_chromosomes=all_chromosomes)
    quality.save("ours")
    endings = {"afreq", "smiss", "vmiss"}
    assert {path.name.removeprefix("ours.") for path in Path().glob("ours.*")} == {*endings, "qc.json"}
    for ending in endings:
        assert Path(f"ours.{ending}").read_text() == Path(f"theirs.{ending}").read_text()
    with pytest.raises(kinmul.Refused, match="declared haploid"):
        _ = quality.het


def test_the_files_of_one_cohort_must_agree():
    strains()
    with pytest.raises(kinmul.Refused, match="declares 14 autosomes, and the files before it 14 haploid"):
        kinmul.qc(["haploid.pgen", "diploid.pgen"])


def test_an_array_that_is_declared_haploid_gets_the_files_matrix_and_no_kinship(client):
    """N2957."""
    calls = strains()
    of_array, of_file = kinmul.grm(calls, client, chr_set=-14), kinmul.grm("haploid.pgen", client)
    assert_allclose(of_array[:], of_file[:], atol=1e-6)
    with pytest.raises(kinmul.Refused, match="haploid"):
        kinmul.kinship(calls, client=client, chr_set=-14)
