"""Files as common tools write them give the calls and labels of a clean one, or a refusal with the cause."""

import gzip
import re
import subprocess

import numpy as np
import pytest
import zstandard

from kinmul import Refused
from kinmul.data.cohorts.sources import open_source
from tests import needs
from tests.genotypes.writers import codes, study, write

DATA = study(9, 30, missing=0.05)
MAIN = {".bim": ".bed", ".fam": ".bed", ".pvar": ".pgen", ".psam": ".pgen"}


def sub(pattern, instead):
    return lambda text: re.sub(pattern, instead, text, flags=re.MULTILINE)


def column(number, instead):
    r"""Replaces that column of each record, to which \2 refers."""
    return sub(rf"^(?!#)((?:\S+[\t ]){{{number}}})(\S+)", rf"\g<1>{instead}")


def calls(keys, instead):
    return lambda text: column(8, keys)(sub(r"(?<=\t)[\d.][/|][\d.]", instead)(text))


def header(line):
    return sub("^#CHROM", f"{line}\n#CHROM")


def with_dosage(call):
    return f"{call[0]}:" + {"0/0": "0", "1|0": "1.000", "1/1": "2e+00", "./.": "NA"}[call[0]]


ANY_TEXT = {
    "Windows' line ends": sub("\n", "\r\n"),
    "a byte order mark": lambda text: "\ufeff" + text,
    "no last line break": str.rstrip,
    "blank lines": sub("\n", "\n\n"),
    "a tab after each line": sub("\n", "\t\n"),
    "a space after each line": sub("\n", " \n"),
    "gzip": lambda text: gzip.compress(text.encode()),
    "zstd": lambda text: zstandard.compress(text.encode()),
}
SOUND = {
    ".vcf": {
        "no ## lines": sub("^##.*\n", ""),
        "free text": header("##written by a pipeline, version 2"),
        "a key with a dash": header("##SAMPLE=<ID=s1,TUBE-ID=7>"),
        "quotes in quotes": header('##CommandLine=<ID=Select,Options="select=[get("s1")]">'),
        "a Latin-1 note": lambda text: header("##note=caf\xe9")(text).encode("latin1"),
        "positions from pandas": column(1, r"\2.0"),
        "QUAL from R": column(5, "NA"),
        "expressions in FILTER": column(6, "QD<2;FS>60,x"),
        "anything in INFO": column(7, 'GERP++=1;a,b=x y;"'),
        "no INFO": column(7, ""),
        "a phase first": lambda text: calls("GT", r"|\g<0>")(text).replace("VCFv4.2", "VCFv4.4"),
        "further fields": calls("GT:DP:FREQ", r"\g<0>:NA:3.5%"),
        "last fields left out": calls("GT:DS:DP", r"\g<0>"),
        "GT second": calls("DP:GT", r"3:\g<0>"),
        "dosages from R": calls("GT:DS", with_dosage),
    },
    ".bim": {
        "positions from pandas": column(3, r"\2.0"),
        "chromosomes from pandas": column(0, r"\2.0"),
        "a heading": sub(r"\A", "# a note\n#CHROM ID CM POS ALT REF\n"),
        "a further column": sub("\n", "\tx\n"),
    },
    ".fam": {"sexes from pandas": column(4, "1.0")},
    ".pvar": {"INFO with spaces": lambda text: column(4, r"\2\ta b")(text).replace("ALT", "ALT\tINFO")},
    ".psam": {"empty phenotypes": column(2, ""), "phenotypes with spaces": column(2, "not known")},
}
DOUBTFUL = [
    (".vcf", sub("\t", " "), "with tabs between them"),
    (".vcf", lambda text: text.encode("utf16"), "UTF-16"),
    (".vcf", lambda text: text + text, "line 38 is a header line"),
    (".vcf", column(1, "1e+05"), "line 8 has the position .*scipen"),
    (".vcf", sub("1/1", "1-Jan"), "'1-Jan' is no call"),
    (".vcf", column(0, " X"), "a space in its chromosome"),
    (".vcf", sub(r"\t(1/1)$", r",\1\t"), "is no call"),
    (".vcf", sub("1/1", "/1"), "'/1' is no call"),
    (".vcf", sub("1/1", "1:1"), "more fields than its FORMAT"),
    (".vcf", sub("s2", "s1"), "--allow-duplicate-ids"),
    (".bim", sub(r"\A", "CHR SNP CM BP A1 A2\n"), "looks like headings"),
    (".bim", sub("^(?=.)", "7\t"), "row numbers"),
    (".bim", lambda text: text.encode("utf16"), "UTF-8"),
    (".pvar", sub("\tALT", ""), "no column ALT"),
    (".pvar", sub(r".*\n\Z", ""), "lists 29 markers, but a.pgen has 30"),
    (".psam", sub(r".*\n\Z", ""), "lists 8 samples, but a.pgen has 9"),
]


def changed(folder, suffix, change):
    path = write(DATA, folder / f"a{MAIN.get(suffix, suffix)}")
    text = change(path.with_suffix(suffix).read_text())
    assert text != path.with_suffix(suffix).read_text()
    path.with_suffix(suffix).write_bytes(text if isinstance(text, bytes) else text.encode())
    return path


def assert_holds(path, data=DATA, **options):
    source = open_source(path, missing="pairwise", **options)
    assert (source.labels.samples, source.labels.markers) == (data.samples, data.markers)
    assert np.array_equal(codes(source), data.calls)


@pytest.mark.parametrize(("suffix", "how"), [(each, how) for each in SOUND for how in ANY_TEXT | SOUND[each]])
def test_it_is_read_as_the_clean_file_is(tmp_path, suffix, how):
    assert_holds(changed(tmp_path, suffix, (ANY_TEXT | SOUND[suffix])[how]))


@pytest.mark.parametrize(("suffix", "change", "cause"), DOUBTFUL)
def test_it_is_refused_with_the_cause(tmp_path, suffix, change, cause):
    with pytest.raises(Refused, match=cause):
        open_source(changed(tmp_path, suffix, change), missing="pairwise")


@needs.program("plink2")
@pytest.mark.parametrize(
    ("options", "name"), [("--make-bpgen", "b.pgen"), ("--make-bpgen vzs", "b"), ("--make-bed vzs", "b.b*")]
)
def test_every_fileset_that_plink2_makes_is_read(tmp_path, options, name):
    write(DATA, tmp_path / "a.bed")
    argv = f"plink2 --bfile a --out b --memory 1000 --threads 1 {options}".split()
    subprocess.run(argv, cwd=tmp_path, check=True, capture_output=True)
    assert_holds(tmp_path / name)


def test_zarr_without_its_chunks_of_zeros_is_read_on_the_users_word(tmp_path):
    data = study(9, 51)
    data.calls[:, 50] = 0
    (write(data, tmp_path / "a.vcz") / "call_genotype" / "1.0.0").unlink()
    with pytest.raises(Refused, match="--allow-absent-chunks"):
        open_source(tmp_path / "a.vcz")
    assert_holds(tmp_path / "a.vcz", data, allow_absent_chunks=True)
