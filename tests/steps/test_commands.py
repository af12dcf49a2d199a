"""`kinmul pca`, `project` and `verify`, and the page, on a real cluster."""

import json
import shutil
import subprocess
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from playwright.sync_api import expect

import kinmul
from kinmul.analyses.steps.pca import Pca
from tests import needs
from tests.api.test_page import browser, page, press, sign_in, submit  # noqa: F401
from tests.cli.test_kinship import europeans, run  # noqa: F401
from tests.genotypes.writers import study, write
from tests.steps import local
from tests.steps.local import populations, sine
from tests.steps.test_arrays import two_populations

# ruff: noqa: F811

OPTIONS = "--missing pairwise"


def table(path):
    headings, *lines = (line.split("\t") for line in Path(path).read_text().splitlines())
    first = headings.index("PC1")
    return headings, [line[:first] for line in lines], np.array([line[first:] for line in lines], np.float32)


@pytest.fixture(scope="module")
def people():
    data = replace(study(150, 800), calls=populations(150, 800, groups=4, missing=0.02))
    return data.relabel(799, chromosome="X")


@pytest.fixture(scope="module")
def saved(cluster, people, tmp_path_factory):
    """A folder with the people, and the components of the first hundred."""
    write(people, (folder := tmp_path_factory.mktemp("pca")) / "a.bed")
    with cluster.connect() as client:
        kinmul.pca(folder / "a.bed", 3, client, train=people.samples[:100], missing="pairwise").save(
            folder / "a"
        )
    return folder


@pytest.fixture
def here(run, saved, tmp_path):
    shutil.copytree(saved, tmp_path, dirs_exist_ok=True)


def test_real_people_get_plink2s_files(run, europeans):
    said = run(f"pca {europeans} -o ours").stderr
    subprocess.run(["plink2", "--bfile", europeans.with_suffix(""), "--pca", "--out", "theirs"], check=True)
    ours, theirs = table("ours.eigenvec"), table("theirs.eigenvec")
    assert ours[:2] == theirs[:2] and sine(ours[2], theirs[2]) < 1e-4
    assert np.allclose(np.loadtxt("ours.eigenval"), np.loadtxt("theirs.eigenval"), rtol=1e-5)
    assert "379 samples trained" in said and "relative residual" in said


def test_the_command_writes_what_python_does_and_a_projection_agrees_with_it(run, here, people):
    Path("train.txt").write_text("\n".join(people.samples[:100]))
    job = json.loads(run(f"pca a.bed --pcs 3 --train train.txt {OPTIONS} -o b --json").stdout)
    run(f"fetch {job['id']} -o c")
    for ending in ("eigenvec", "eigenval", "loadings"):
        assert len({Path(f"{prefix}.{ending}").read_bytes() for prefix in "abc"}) == 1
    assert job["reused"] and len(table("a.loadings")[1]) == 799
    assert "block Lanczos" in json.loads(Path("b.eigenvec.json").read_text())["provenance"]["methods"]
    write(people.take(rows=slice(100, None)), Path("new.vcf.gz"))
    run(f"project new.vcf.gz --onto a {OPTIONS} -o new")
    assert np.array_equal(table("new.eigenvec")[2], table("a.eigenvec")[2][100:])
    assert "is right" in run(f"verify a.eigenvec a.bed {OPTIONS}").stderr
    assert "is right" in run(f"verify new.eigenvec new.vcf.gz --onto a {OPTIONS}").stderr


def test_other_markers_and_alleles_are_refused_unless_they_are_aligned(cluster, run, here, people):
    counted, other = people.markers[5].counted, people.markers[5].other
    swapped = people.relabel(5, counted=other, other=counted)
    calls = swapped.calls.copy()
    calls[:, 5] = np.array([2, 1, 0, 3])[calls[:, 5]]
    write(replace(swapped, calls=calls), Path("swapped.bed"))
    write(people.take(columns=slice(700)), Path("fewer.bed"))
    with cluster.connect() as client:
        before = len(client.cohorts())
        for name in ("swapped.bed", "fewer.bed"):
            with pytest.raises(kinmul.Refused, match=r"a.loadings.*--align"):
                kinmul.project(name, "a", client, missing="pairwise")
        assert len(client.cohorts()) == before
        aligned = kinmul.project("swapped.bed", "a", client, missing="pairwise", align=True)
        assert np.array_equal(aligned.scores[100:], table("a.eigenvec")[2][100:])
        kinmul.project("fewer.bed", "a", client, missing="pairwise", align=True, absent="missing").save(
            "fewer"
        )
    kinmul.verify("fewer.eigenvec", "fewer.bed", onto="a", missing="pairwise", align=True)


@pytest.mark.parametrize(
    ("words", "message"),
    [
        (f"pca a.bed --pcs 150 {OPTIONS} -o x", "150 training samples at 799 markers have at most 149"),
        (f"pca a.bed --train a.bim {OPTIONS} -o x", "train"),
        ("pca a.bed -o x", "missing calls"),
        (f"project a.bed --onto nothing {OPTIONS} -o x", "nothing.loadings does not exist"),
        (f"project a.bed --onto a {OPTIONS} -o a", "belongs to the components"),
    ],
)
def test_bad_input_is_refused_and_writes_nothing(run, here, words, message):
    assert message in run(words, succeeds=False).stderr and not list(Path().glob("x.*"))


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda text: text[: text.rindex("\n", 0, -1) + 1], "has 798 markers.*should have 799"),
        (lambda text: text[: text.rindex("\t")], "line 800 of .* is damaged"),
        (lambda text: text[: text.rindex("\t")] + "\tnan\n", "no number"),
        (lambda text: text.replace("\t", ","), "tab-separated headings"),
        (lambda text: "", "tab-separated headings"),
    ],
)
def test_damaged_loadings_are_refused(cluster, here, change, message):
    Path("a.loadings").write_text(change(Path("a.loadings").read_text()))
    with cluster.connect() as client, pytest.raises(kinmul.Refused, match=message):
        kinmul.project("a.bed", "a", client, missing="pairwise")


@pytest.mark.parametrize(
    ("ending", "line", "column"),
    [("eigenvec", 3, 4), ("eigenvec", 120, 2), ("eigenval", 1, 0), ("loadings", 9, 5), ("loadings", 9, 7)],
)
def test_verify_finds_one_wrong_number(here, ending, line, column):
    lines = [each.split("\t") for each in Path(f"a.{ending}").read_text().splitlines()]
    lines[line][column] = str(float(lines[line][column]) + 0.01)
    Path(f"a.{ending}").write_text("".join("\t".join(each) + "\n" for each in lines))
    with pytest.raises(kinmul.Corrupt, match="does not follow"):
        kinmul.verify("a.eigenvec", "a.bed", missing="pairwise")


def test_verify_holds_a_result_of_the_first_version_to_that_versions_matrix(here, people):
    trains = np.packbits(np.arange(150) < 100, bitorder="little").tobytes()
    first = local.run(Pca(components=3, training=trains, version=1), people.calls[:, :799])
    for name, numbers in (("a.eigenvec", first.by_sample), ("a.loadings", first.by_marker)):
        headings, labels, _ = table(name)
        lines = [headings, *([*own, *map(str, row[1:])] for own, row in zip(labels, numbers, strict=True))]
        Path(name).write_text("".join("\t".join(each) + "\n" for each in lines))
    np.savetxt("a.eigenval", first.summary[0, 1:])
    with pytest.raises(kinmul.Corrupt, match="is no eigenvector"):
        kinmul.verify("a.eigenvec", "a.bed", missing="pairwise")
    notes = json.loads(Path("a.eigenvec.json").read_text())
    del notes["provenance"]["plan"]["reducer"]["version"]
    Path("a.eigenvec.json").write_text(json.dumps(notes))
    kinmul.verify("a.eigenvec", "a.bed", missing="pairwise")


def test_verify_passes_the_components_of_a_cohort_with_a_nearly_empty_sample(cluster, tmp_path):
    calls = populations(60, 40_000).astype(np.int8)
    calls[7, 2:] = -1
    with cluster.connect() as client:
        for train in None, np.arange(60) != 7:
            kinmul.pca(calls, 4, client, train=train, missing="pairwise").save(tmp_path / "a")
            assert kinmul.verify(tmp_path / "a.eigenvec", calls, missing="pairwise").shape == (60, 4)
        with pytest.warns(UserWarning, match=r"for lack of calls \(1\): 7 \(2 calls\)"):
            kinmul.project(calls, tmp_path / "a", client, missing="pairwise").save(tmp_path / "b")


@pytest.mark.parametrize("shared", [2000, 5800], ids=["fitted", "summed"])
def test_verify_passes_the_loadings_of_arrays_that_differ_by_ancestry(cluster, tmp_path, shared):
    calls, trains = two_populations([100, 120], 6000, 0.1).astype(np.int8), np.arange(220) < 200
    calls[100:200, shared:] = -1
    with cluster.connect() as client:
        given = {"client": client, "missing": "pairwise"}
        (found := kinmul.pca(calls, 2, train=trains, **given)).save(tmp_path / "a")
        (placed := kinmul.project(calls[200:], tmp_path / "a", client=client)).save(tmp_path / "b")
        kinmul.kinship(calls, min=0.1, method="pc-relate", pcs=1, train=trains, **given).save(tmp_path / "c")
    assert placed.scores[:, 0].mean() == pytest.approx(found.scores[100:200, 0].mean(), rel=0.05)
    kinmul.verify(tmp_path / "a.eigenvec", calls, missing="pairwise")
    kinmul.verify(tmp_path / "b.eigenvec", calls[200:], onto=tmp_path / "a")
    kinmul.verify(tmp_path / "c", calls, missing="pairwise")
    heading, first, *others = (tmp_path / "a.loadings").read_text().splitlines()
    *fields, frequency, one, two = first.split("\t")
    first = "\t".join([*fields, str(float(frequency) + 0.001), one, two])
    (tmp_path / "a.loadings").write_text("\n".join([heading, first, *others, ""]))
    with pytest.raises(kinmul.Corrupt):
        kinmul.verify(tmp_path / "a.eigenvec", calls, missing="pairwise")


def test_over_5000_samples_have_plink2s_matrix_unless_an_approximation_is_asked_for(run):
    calls = populations(5001, 200, missing=0.02)
    calls[:2500, :10] = 3
    write(replace(study(*calls.shape), calls=calls), Path("many.bed"))
    assert "call rates" not in run(f"pca many.bed --pcs 4 {OPTIONS} -o exact").stderr
    z, called, vectors = local.standardised(calls), (calls < 3).astype(np.float32), table("exact.eigenvec")[2]
    images = z @ z.T / (called @ called.T) @ vectors / np.loadtxt("exact.eigenval")
    assert np.linalg.norm(images - vectors, axis=0).max() < 1e-5
    kinmul.verify("exact.eigenvec", "many.bed", missing="pairwise")

    assert (
        "missing by batch" in run(f"pca many.bed --pcs 2 --approx {OPTIONS} -o many", succeeds=False).stderr
    )
    Path("all.txt").write_text(Path("many.fam").read_text())
    run(f"kinship many.bed --method pc-relate --pcs 4 --train all.txt --min 0.4 {OPTIONS} -o many.kin0")
    [_, components, _] = json.loads(Path("many.kin0.json").read_text())["provenance"]["model"]["steps"]
    run(f"fetch {components['value']} -o used")
    assert Path("used.eigenvec").read_text() == Path("exact.eigenvec").read_text()

    write(replace(study(*calls.shape), calls=populations(5001, 200, missing=0.06)), Path("many.bed"))
    run(f"pca many.bed --pcs 4 {OPTIONS} -o exact")
    assert "taken from the two call rates" in run(f"pca many.bed --pcs 2 --approx {OPTIONS} -o many").stderr
    assert (
        "two samples' call rates"
        in json.loads(Path("many.eigenvec.json").read_text())["provenance"]["methods"]
    )
    kinmul.verify("many.eigenvec", "many.bed", missing="pairwise")
    shutil.copy("exact.eigenvec.json", "many.eigenvec.json")
    with pytest.raises(kinmul.Corrupt, match="is no eigenvector"):
        kinmul.verify("many.eigenvec", "many.bed", missing="pairwise")


def test_verify_finds_a_component_that_is_left_out(here):
    for ending, second in (("eigenvec", -2), ("loadings", -2)):
        lines = [each.split("\t") for each in Path(f"a.{ending}").read_text().splitlines()]
        kept = [lines[0][:-1], *([*each[:second], each[-1]] for each in lines[1:])]
        Path(f"a.{ending}").write_text("".join("\t".join(each) + "\n" for each in kept))
    np.savetxt("a.eigenval", np.loadtxt("a.eigenval")[::2])
    with pytest.raises(kinmul.Corrupt, match="is left out"):
        kinmul.verify("a.eigenvec", "a.bed", missing="pairwise")


@needs.program("chromium")
def test_the_page_starts_a_job_and_plots_its_components(cluster, page, saved, people):
    with cluster.connect() as client:
        stored = client.upload(saved / "a.bed", missing="pairwise", autosomes=True)
        sign_in(page, cluster.token)
        submit(page, "Principal components", stored.id)
        page.locator("[name=pcs]").fill("4")
        press(page, "Submit", "#submit")
        expect(page.locator("#table")).to_contain_text("150 trained")
        scores = client.job(page.url.partition("#")[2]).result().scores
    page.get_by_label("Up", exact=True).select_option("3")
    points = page.get_by_role("img", name="PC3 against PC1").locator("circle")
    drawn = points.evaluate_all(
        "all => all.map(c => [c.textContent, c.cx.baseVal.value, c.cy.baseVal.value])"
    )
    names = [f"f{sample} {sample}" for sample in people.samples]
    rows = [names.index(name) for name, _, _ in drawn]
    assert len(rows) > 100 and np.corrcoef(scores[rows, 0], [x for _, x, _ in drawn])[0, 1] > 0.9999
    assert np.corrcoef(scores[rows, 2], [y for _, _, y in drawn])[0, 1] < -0.9999
