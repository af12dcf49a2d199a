"""`kinmul qc` writes plink2's reports, and the filters keep what plink2 keeps."""

import json
import subprocess
import sys
import tarfile
from fractions import Fraction
from itertools import product
from math import comb, factorial
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import kinmul
from kinmul.data import hardy, report_lines, tallies
from kinmul.data.cohorts import file_counts
from kinmul.data.cohorts.sources import open_source
from kinmul.data.packing import pack
from tests import needs
from tests.client.support import run
from tests.genotypes import families
from tests.genotypes.writers import study, write

REAL = Path("/usr/share/doc/bolt-lmm/examples/examples.tar.xz")
ENDINGS = ("smiss", "vmiss", "het", "afreq", "hardy", "hardy.x")
REPORTS = "--missing --het --freq --hardy --no-psam-pheno --out theirs"
NO_SERVICE = {"KINMUL_URL": "", "KINMUL_TOKEN": ""}
pytestmark = pytest.mark.filterwarnings("ignore:.*plink2")


def plink2(words):
    subprocess.run(
        ["plink2", "--threads", "1", "--memory", "1000", *words.split()], check=True, capture_output=True
    )


def as_words(options):
    return " ".join(f"--{name} {'' if value is True else value}" for name, value in options.items())


def assert_same_reports():
    for ending in ENDINGS:
        ours, theirs = Path(f"ours.{ending}"), Path(f"theirs.{ending}")
        assert ours.exists() == theirs.exists(), ending
        assert not ours.exists() or ours.read_text().splitlines() == theirs.read_text().splitlines()


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("KINMUL_URL", raising=False)
    families.write(tmp_path / "a.bed")
    Path("some").write_text("".join(f"f{row // 4} s{row}\n" for row in range(0, 301, 3)))
    Path("few").write_text("".join(f"f{row // 4} s{row}\n" for row in range(0, 301, 5)))
    Path("names").write_text("".join(f"rs{column}\n" for column in range(0, 900, 4)))


OPTIONS = [
    {},
    {"nonfounders": True},
    {"keep": "some", "remove": "few", "exclude": "names"},
    {"chr": "1-2,x,MT", "mind": 0.02, "geno": 0.03, "hwe": 0.01},
    {"mind": 0.03, "hwe": 0.2, "extract": "names"},
    {"chr": "chr1,22", "nonfounders": True, "geno": 0.05, "hwe": 1e-6, "maf": 0.05},
]


@needs.program("plink2")
@pytest.mark.parametrize("options", OPTIONS)
def test_the_reports_and_the_choice_are_plink2s(options, either, monkeypatch):
    monkeypatch.setattr(file_counts, "_STRIPE", 128)
    monkeypatch.setattr(file_counts, "_RUN", 300)
    plink2(f"--bfile a {REPORTS} --write-snplist --write-samples {as_words(options)}")
    kinmul.qc("a.bed", **options).save("ours")
    assert_same_reports()
    source = open_source("a.bed", missing="pairwise", **options)
    assert [marker.name for marker in source.labels.markers] == Path("theirs.snplist").read_text().split()
    assert source.labels.samples == Path("theirs.id").read_text().split()[3::2]


@needs.program("plink2")
@pytest.mark.parametrize(
    ("making", "reading", "name"),
    [("--make-pgen", "--pfile b", "b.pgen"), ("--export vcf id-paste=iid", "--vcf b.vcf", "b.vcf")],
)
def test_other_formats(making, reading, name):
    plink2(f"--bfile a {making} --output-chr chrM --out b")
    plink2(f"{reading} {REPORTS} --mind 0.04 --hwe 0.001")
    Path("ours.hardy.x").write_text("of an earlier run")
    kinmul.qc(name, mind=0.04, hwe=0.001).save("ours")
    assert_same_reports()


@needs.program("plink2")
@pytest.mark.parametrize("sexes", [(1,), (2,), (0, 1)])
def test_one_sex(sexes):
    families.write(Path("a.bed"), sexes=sexes)
    plink2(f"--bfile a {REPORTS} --hwe 0.01")
    kinmul.qc("a", hwe=0.01).save("ours")
    assert_same_reports()


@needs.program("plink2")
def test_files_by_chromosome_through_the_command_without_a_service():
    for chromosome in (1, 2, 22):
        plink2(f"--bfile a --chr {chromosome} --make-bed --out chr{chromosome}")
    plink2(f"--bfile a --chr 1-22 --remove few --mind 0.03 {REPORTS}")
    done = run(NO_SERVICE, "qc", "chr*.bed", "-o", "ours", "--remove", "few", "--mind", "0.03", "--json")
    assert_same_reports()
    steps = json.loads(Path("ours.qc.json").read_text())["provenance"]["inputs"][0]["steps"]
    assert [(step["step"], step["value"]) for step in steps[1:]] == [("remove", "few"), ("mind", 0.03)]
    assert steps[-1]["samples"] == len(pd.read_table("ours.smiss"))
    assert json.loads(done.stdout)["out"][0] == "ours.smiss"
    assert "is no file" in run(NO_SERVICE, "qc", "york", "-o", "ours", status=1).stderr
    assert "is an input" in run(NO_SERVICE, "qc", "a", "-o", "ours", "--remove", "ours.het", status=1).stderr


@needs.program("plink2")
@pytest.mark.skipif(not REAL.exists(), reason=needs.packages("bolt-lmm-example"))
def test_real_people():
    with tarfile.open(REAL) as archive:
        for member in archive:
            if Path(member.name).name in ("EUR_subset.bed", "EUR_subset.bim", "EUR_subset.fam"):
                Path(Path(member.name).name).write_bytes(archive.extractfile(member).read())
    plink2(f"--bfile EUR_subset {REPORTS} --hwe 0.001 --maf 0.05")
    quality = kinmul.qc("EUR_subset", hwe=0.001, maf=0.05)
    quality.save("ours")
    assert_same_reports()
    assert "heterozygous" not in quality.summary()


def test_the_command_imports_no_client_of_the_service():
    script = "import sys, kinmul.cli.qc; assert not {'httpx', 'pydantic'} & sys.modules.keys()"
    subprocess.run([sys.executable, "-c", script], check=True)


def test_an_array_and_the_summary():
    calls = study(200, 3000).calls.astype(np.int8)
    calls[17, (calls[17] != calls[18])] = 1
    calls[30, :400] = -1
    quality = kinmul.qc(calls)
    assert list(quality.smiss.loc[30]) == ["30", 400, 3000, 400 / 3000]
    assert np.allclose(quality.afreq["ALT_FREQS"], np.ma.masked_less(calls, 0).mean(axis=0) / 2)
    assert quality.hardy_x is None and len(quality.hardy) == len(quality.vmiss) == 3000
    assert "Samples that lack over 5% of their calls: 1." in quality.summary()
    assert list(quality.het_outliers["IID"]) == ["17"]
    assert f"explain (1): 17 (F {quality.het_outliers['F'][0]:.2f})." in quality.summary()


@pytest.mark.parametrize(
    ("options", "said"),
    [
        ({"mind": 1.5}, "--mind is a share from 0 to 1"),
        ({"hwe": float("nan")}, "--hwe is a share"),
        ({"chr": "1,chrr2"}, "which a.bed does not have"),
        ({"chr": "5-1"}, "runs backwards"),
        ({"chr": ""}, "lists no chromosome"),
        ({"chr": 1.5}, "takes chromosomes"),
        ({"chr": 7}, "dropped on other chromosomes 900"),
        ({"keep": ["s5"], "mind": 0.5}, "samples often missing 1"),
        ({"keep": "some", "remove": "some"}, "leaves none of its 101 samples"),
    ],
)
def test_bad_filters_are_refused(options, said):
    with pytest.raises(kinmul.Refused, match=said):
        kinmul.qc("a.bed", **options)


def test_lists_that_leave_nothing_out_are_noted():
    with pytest.warns(UserWarning) as notes:
        kinmul.qc("a.bed", remove=["x", "y", "s1"], exclude=["1:100"])
    assert "--remove lists 3 samples, and only 1" in str(notes[0].message)
    assert "--exclude left no marker out" in str(notes[1].message)


def test_an_empty_list_removes_nobody():
    Path("none").touch()
    assert len(kinmul.qc("a.bed", remove="none").smiss) == 301


def test_a_cohort_without_founders_needs_the_option():
    Path("a.fam").write_text("".join(f"f s{row} sire dam 1 -9\n" for row in range(301)))
    with pytest.raises(kinmul.Refused, match="pass --nonfounders"):
        kinmul.qc("a.bed")
    assert kinmul.qc("a.bed", nonfounders=True).afreq["OBS_CT"].max() == 602


def test_the_23rd_chromosome_of_sheep_is_not_taken_for_x():
    data = study(60, 280)
    data.markers[:] = [
        each._replace(chromosome=str(1 + n // 10), position=10**6 + n) for n, each in enumerate(data.markers)
    ]
    path = write(data, Path("sheep.bed"))
    with pytest.raises(kinmul.Refused, match="declares no species"):
        kinmul.qc(path, chr=23)
    assert list(kinmul.qc(path, chr=23, all_chromosomes=True).hardy["CHROM"]) == ["23"] * 10
    assert (
        open_source(path, chr=23, hwe=0.9).markers
        == (hardy.autosomal(counted(data.calls[:, 220:230])) >= 0.9).sum()
    )


def counted(calls):
    return np.stack([(calls == code).sum(axis=0) for code in range(4)], axis=1)


def exact_p(females, males):
    """By the definition, in fractions."""
    women, men, copies = sum(females), sum(males), females[1] + 2 * females[2] + males[1]

    def ways(twos, in_males):
        hets = copies - in_males - 2 * twos
        if hets < 0 or hets + twos > women:
            return 0
        orders = factorial(women) // (factorial(twos) * factorial(hets) * factorial(women - twos - hets))
        return comb(men, in_males) * orders * 2**hets

    every = [ways(*each) for each in product(range(women + 1), range(men + 1))]
    return float(Fraction(sum(each for each in every if each <= ways(females[2], males[1])), sum(every)))


def test_the_exact_tests_by_their_definition_with_all_ties(either):
    females = np.array([*product(range(9), repeat=3), (300, 100, 40), (100, 340, 0), (1, 0, 400)])
    assert np.allclose(
        hardy.autosomal(females), [exact_p(each, (0, 0)) for each in females.tolist()], 1e-9, 0
    )
    males = np.random.default_rng(0).integers(7, size=females.shape)
    expected = [exact_p(one, other[::2]) for one, other in zip(females.tolist(), males.tolist(), strict=True)]
    assert np.allclose(hardy.on_x(females, males), expected, 1e-9, 0)


def test_numbers_are_written_as_printf_writes_them(either):
    rng = np.random.default_rng(0)
    floats = [0, 1, -1, 0.5, 1e-4, 9.999996e-5, 999999.6, 1e5, 1e6, 1e-310, 5e-324, np.nan]
    floats = np.array(
        [*floats, *(rng.normal(size=20_000) * 10.0 ** rng.integers(-300, 12, 20_000)), *rng.normal(size=999)]
    )
    names, counts = (
        [f"é{row}" for row in range(len(floats))],
        rng.integers(2**63, size=len(floats)) >> rng.integers(64, size=len(floats)),
    )
    lines = b"".join(report_lines.text({"ID": names, "N": counts, "X": floats})).decode().splitlines()
    assert lines == [
        "#ID\tN\tX",
        *(f"{name}\t{n}\t{x:.6g}" for name, n, x in zip(names, counts, floats, strict=True)),
    ]
    with pytest.raises(kinmul.Refused, match="has a tab"):
        list(report_lines.text({"ID": ["a\tb"], "N": counts[:1]}))


@pytest.mark.parametrize("shape", [(1, 1), (3, 33), (64, 600), (2049, 257), (4100, 5)])
def test_tallies_both_ways_round(shape, either):
    rng = np.random.default_rng(0)
    calls, weights = rng.integers(4, size=shape), rng.integers(2**30 + 1, size=shape[1])
    calls[0], weights[::2] = 3, 2**30
    expected = np.stack([(calls == 1).sum(axis=1), (calls == 3).sum(axis=1), (calls == 3) @ weights], axis=1)
    assert np.array_equal(tallies.RowTallier(weights[None])(pack(calls))[0], expected)
    tallies.add_columns(pack(calls.T), weights, found := np.zeros_like(expected))
    assert np.array_equal(found, expected)
