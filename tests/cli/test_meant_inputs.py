"""The command line and Python take the same inputs, by the same rules."""

import gzip
import inspect
from importlib import import_module
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import kinmul
from kinmul.cli.display import remark
from kinmul.coordinator.cohorts import labels
from kinmul.protocol import models
from tests import matrices
from tests.client.support import run
from tests.genotypes.writers import study, vcf_text, write

DATA = study(14, 200)
FRAME = pd.DataFrame(DATA.calls, index=DATA.samples, columns=[marker.name for marker in DATA.markers])
WITH_X = DATA.take()
WITH_X.markers[150:] = [marker._replace(chromosome="X") for marker in DATA.markers[150:]]


@pytest.fixture
def client(cluster, tmp_path, monkeypatch):
    """In a folder that holds york.bed and x.bed."""
    monkeypatch.chdir(tmp_path)
    write(DATA, Path("york.bed"))
    write(WITH_X, Path("x.bed"))
    with cluster.connect() as client:
        yield client
        for cohort in client.cohorts():
            if cohort.name:
                cohort.delete()


@pytest.fixture
def command(cluster, client):
    return lambda words, status=0: run(cluster.env, *words.split(), status=status)


@pytest.mark.parametrize(
    "words",
    [
        "multiply york -o t.npy",
        "multiply x.bed york -o t.npy",
        "kinship york -o t",
        "grm york -o t",
        "submit york",
    ],
)
def test_a_word_that_names_a_cohort_and_files_is_refused(client, command, words):
    cohort = client.upload("york.bed", "york", keep=["s1", "s2"])
    refusal = command(words, status=1).stderr
    assert all(part in refusal for part in ("ambiguous", cohort.id, "2 samples", "york.bed", "./york"))


def test_python_refuses_such_a_word_too_and_either_meaning_can_be_spelt_out(client):
    cohort = client.upload("york.bed", "york", keep=["s1", "s2"])
    for function in (kinmul.multiply, kinmul.kinship, kinmul.grm):
        with pytest.raises(kinmul.Refused, match="ambiguous"):
            function("york", client=client)
    for named, samples in ((cohort.id, 2), ("./york", 14), ("york.bed", 14), (Path("york"), 14)):
        assert len(kinmul.multiply(named, client=client)) == samples
    Path("york.bed").unlink()
    assert len(kinmul.multiply("york", client=client)) == 2


def test_a_cohort_may_be_named_like_a_file(client):
    client.upload("york.bed", "york.bed", keep=["s1"])
    with pytest.raises(kinmul.Refused, match="ambiguous"):
        kinmul.multiply("york.bed", client=client)


def test_an_empty_list_to_keep_is_not_ignored_for_a_stored_cohort(client):
    with pytest.raises(kinmul.Refused, match="none of the 0 samples to keep"):
        kinmul.multiply(client.upload("york.bed"), keep=[], client=client)


@pytest.mark.parametrize(("option", "markers"), [("", 150), ("--all-chromosomes", 200)])
def test_python_gives_the_command_lines_pairs_and_matrix(client, command, option, markers):
    options = {"all_chromosomes": True} if option else {}
    command(f"kinship x.bed -o x.kin0 {option}")
    expected = pd.read_csv("x.kin0", sep="\t").rename(columns={"#FID1": "FID1"})
    pairs = kinmul.kinship("x.bed", client=client, **options).to_pandas()
    pd.testing.assert_frame_equal(pairs, expected, check_dtype=False, rtol=1e-5)
    assert set(pairs["NSNP"]) == {markers} and len(pairs) == 14 * 13 // 2

    command(f"grm x.bed -o x --method vanraden {option}")
    matrix = kinmul.grm("x.bed", client=client, method="vanraden", **options)
    frequency = DATA.calls[:, :markers].mean(axis=0) / 2
    centred = DATA.calls[:, :markers] - 2 * frequency
    whole = centred @ centred.T / (2 * frequency * (1 - frequency)).sum()
    for index in (np.s_[:], np.s_[3:9, 1:4], np.s_[2], np.s_[:, 5], np.s_[2, 7], np.s_[[1, 4], [6, 0]]):
        np.testing.assert_allclose(matrix[index], whole[index], atol=1e-12)
    assert matrix.to_pandas().loc["s2", "s7"] == matrix[2, 7]
    matrix.save("ours")
    assert Path("ours.grm.bin").read_bytes() == Path("x.grm.bin").read_bytes()


def test_no_way_to_kinship_counts_x_unasked(client):
    stored, autosomal = client.upload("x.bed"), client.upload("x.bed", autosomes=True)
    with pytest.raises(kinmul.Refused, match=r"50 markers on X.*--all-chromosomes"):
        client.kinship(stored)
    for sides in ((autosomal, "x.bed"), ("x.bed", stored), (stored,)):
        assert set(kinmul.kinship(*sides, client=client).to_pandas()["NSNP"]) == {150}
    assert kinmul.kinship(DATA.calls, min=0.4, client=client).to_pandas().shape == (0, 7)


@pytest.mark.parametrize(("module", "name"), [("tables", "multiply"), ("kinship", "kinship"), ("grm", "grm")])
def test_python_has_each_option_of_the_command_with_its_default_and_documents_it(module, name):
    def defaults(function):
        return {name: each.default for name, each in inspect.signature(function).parameters.items()}

    function = getattr(kinmul, name)
    python, typed = defaults(function), defaults(getattr(import_module(f"kinmul.cli.{module}"), name))
    assert all(f"    {keyword}: " in function.__doc__ for keyword in python)
    for keyword in typed.keys() - {"files", "out", "format", "json", "dry_run", "missing"}:
        assert python[{"minimum": "min"}.get(keyword, keyword)] == typed[keyword]


def test_a_data_frames_labels_reach_the_result_and_the_service(client):
    table = kinmul.multiply(FRAME[:5], FRAME.iloc[5:, ::-1], client=client)
    assert np.array_equal(table, matrices.product(DATA.calls[:5], DATA.calls[5:]))
    assert (table.row_samples, table.column_samples) == (DATA.samples[:5], DATA.samples[5:])
    assert kinmul.kinship(FRAME, client=client).to_pandas().loc[0, "IID2"] == "s1"
    york = client.upload("york.bed")
    client.submit(york, client.upload(FRAME))
    with pytest.raises(kinmul.Refused, match="differ at 200"):
        client.submit(york, client.upload(FRAME.iloc[:, ::-1]))


def test_labels_on_one_side_only_are_paired_by_position_with_a_note(client, command):
    np.save("bare.npy", DATA.calls)
    client.upload(DATA.calls, name="stored-bare")
    client.submit("stored-bare", client.upload(FRAME))
    assert "B has marker labels and A has none" in command("submit stored-bare york.bed").stderr
    for same_kind in ("york.bed", "stored-bare bare.npy"):
        assert "by position" not in command(f"submit {same_kind} --dry-run").stderr
    assert "A has marker labels and B has none" in command("multiply york.bed bare.npy -o t.npy").stderr
    command("verify t.npy york.bed bare.npy")
    assert np.array_equal(np.load("t.npy"), matrices.product(DATA.calls, DATA.calls))


@pytest.mark.parametrize("words", ["upload", "kinship -o t", "grm -o t", "multiply -o t.npy"])
def test_every_command_that_reads_files_takes_the_options_that_allow_them(command, words):
    entries = np.array(["0/0:0.1", "0/1:1.1", "1/1:1.9"])[DATA.calls.T]
    records = [(marker, "GT:DS", row) for marker, row in zip(DATA.markers, entries, strict=True)]
    Path("1.vcf").write_text(vcf_text(DATA.samples, records + records[:1]))
    assert "--hard-calls" in command(f"{words} 1.vcf", status=1).stderr
    command(f"{words} 1.vcf --hard-calls --allow-duplicate-markers")
    if "multiply" in words:
        command("verify t.npy 1.vcf --hard-calls --allow-duplicate-markers")


def test_an_unquoted_pattern_gives_the_quoted_ones_pairs_and_gz_compresses_them(command):
    for chromosome in "123":
        write(
            DATA.take(columns=[m.chromosome == chromosome for m in DATA.markers]),
            Path(f"chr{chromosome}.bed"),
        )
    command("kinship chr*.bed -o quoted.kin0")
    assert "A is the 3 files" in command("kinship chr1.bed chr2.bed chr3.bed -o x.gz").stderr
    assert gzip.decompress(Path("x.gz").read_bytes()) == Path("quoted.kin0").read_bytes()
    command("verify x.gz chr1.bed chr2.bed chr3.bed")


def test_gz_compresses_a_matrix_as_text_and_is_refused_for_gctas_files(command):
    command("grm york.bed --format gemma -o m.gz")
    assert gzip.decompress(Path("m.grm.txt.gz").read_bytes()).count(b"\n") == 14
    assert "match its provenance" in command("verify m.grm.txt.gz york.bed").stderr
    assert "only uncompressed" in command("grm york.bed -o m.gz", status=1).stderr


def test_verify_does_not_take_a_list_of_large_entries_for_kinship(command):
    command("multiply x.bed --above 0 -o large.tsv")
    assert "none is left out" in command("verify large.tsv x.bed").stderr
    Path("large.tsv").write_text("".join(Path("large.tsv").read_text().splitlines(keepends=True)[:-1]))
    assert "left out, although their entry" in command("verify large.tsv x.bed", status=1).stderr


def test_another_users_cohort_neither_stands_in_for_a_file_nor_hides_one(cluster, client):
    with kinmul.connect(cluster.env["KINMUL_URL"], token=client.add_user("namesake")) as stranger:
        theirs = [stranger.upload(DATA.calls[:3], name, shared=True) for name in ("york.bed", "absent.bed")]
        try:
            assert len(kinmul.multiply("york.bed", client=client)) == 14
            with pytest.raises(kinmul.Refused, match="no such file"):
                kinmul.multiply("absent.bed", client=client)
            assert len(kinmul.multiply(theirs[1].id, client=client)) == 3
        finally:
            for cohort in theirs:
                cohort.delete()


def test_labels_forge_no_rows_and_send_nothing_to_the_terminal(client, capsys):
    forged = ["a\nb\tc", *DATA.samples[1:]]
    for given in ({"samples": forged}, {"families": forged}, {"markers": {"names": ["\x1b[2J"] * 200}}):
        with pytest.raises(kinmul.Refused, match="control character"):
            labels.pack(models.Labels(**given), 14, 200)
    for result in (kinmul.kinship(FRAME, client=client), kinmul.grm(FRAME, client)):
        result._noted = result._noted.model_copy(update={"row_samples": forged})  # as once was stored
        with pytest.raises(kinmul.Refused, match="control character"):
            result.save("forged")
    remark("\x1b]0;a title\x07")
    assert capsys.readouterr().err == " ]0;a title \n" and not list(Path().glob("forged*"))


def test_python_is_told_of_pairing_by_position_and_of_a_list_that_is_mostly_absent(client):
    with pytest.warns(UserWarning, match="paired by position"):
        kinmul.multiply("york.bed", DATA.calls, client)
    with pytest.warns(UserWarning, match="lists 5 samples, and only 2 were found"):
        table = kinmul.multiply("york.bed", client=client, keep=["s1", "s2", "t1", "t2", "t3"])
    assert table.row_samples == ["s1", "s2"]
    assert table.provenance["inputs"][0]["steps"][-1]["counts"]["samples_not_found"] == 3
