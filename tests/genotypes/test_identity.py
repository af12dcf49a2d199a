"""Whatever is given per sample means the same people in every form, or is refused."""

import pickle
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import kinmul
from kinmul.client import pca
from kinmul.client.export import kin0
from kinmul.client.export.pcs import GivenComponents
from kinmul.client.results.pairs import _rows_of
from kinmul.data.cohorts.identity import RowNumbers
from kinmul.data.cohorts.name_lists import find_samples, listed_in
from kinmul.data.cohorts.sources import open_source
from kinmul.data.formats import pgen_records
from kinmul.data.labels import SourceLabels
from kinmul.errors import Refused
from kinmul.protocol import models
from tests.genotypes.storing import Stored
from tests.genotypes.writers import codes, study, write

IIDS, FIDS = ["12", "3", "40", "7"], ["a", "a", "b", "c"]
SCORES = np.array([[0.5, 1.5], [0.25, 2.5], [0.125, 3.5], [0.75, 4.5]])
TABLE = pd.DataFrame({"FID": FIDS, "IID": map(int, IIDS), "PC1": SCORES[:, 0], "PC2": SCORES[:, 1]})
SORTED = TABLE.sort_values("IID", ignore_index=True)


def components(given):
    return GivenComponents.of_array(given).of_cohort(4, IIDS, FIDS)


def found(folder, text, labels):
    (folder / "list").write_text(text)
    return find_samples(listed_in(folder / "list"), labels, "remove", "york")


@pytest.mark.parametrize(
    "given",
    [
        SORTED,
        SORTED.set_index("IID"),
        SORTED.set_index(["FID", "IID"]),
        SORTED.set_index(["IID", "FID"]),
        SORTED.drop(columns="FID").rename(columns={"IID": "#IID"}),
        SORTED.rename(columns={"IID": "sample_id", "PC1": "pc1", "PC2": "PC2_AVG"}),
        SORTED.astype({"IID": str}).set_index("IID").drop(columns="FID").assign(age=50),
        SORTED.rename(columns={"PC1": "EV1", "PC2": "EV2"}),
        SORTED.rename(columns={"PC1": "AFR", "PC2": "EUR"}),
        SORTED.assign(FID=0),
        SORTED.assign(FID=SORTED["IID"]),
        xr.DataArray(SORTED[["PC1", "PC2"]].values.T, {"sample": SORTED["IID"].values}, ("pc", "sample")),
        pd.DataFrame(SCORES),
        SCORES.tolist(),
    ],
)
def test_components_go_by_their_ids_in_every_form(given):
    assert np.array_equal(components(given), SCORES)


@pytest.mark.parametrize(
    ("given", "why"),
    [
        (SORTED[["FID", "IID"]].assign(age=50), "has no components"),
        (SORTED.rename(columns={"IID": "eid"}), "'eid', which may hold its IDs"),
        (SORTED.drop(columns="FID").set_axis(range(3), axis=1), "look like IDs"),
        (SORTED.assign(FID="z"), "such as '12' of the family 'a'"),
        (pd.concat([SORTED, SORTED[:1]]), "occurs twice"),
        (TABLE[["PC1"]].sort_values("PC1"), "nor row numbers in order"),
    ],
)
def test_components_whose_samples_or_columns_are_in_doubt_are_refused(given, why):
    with pytest.raises(Refused, match=why):
        components(given)


def test_only_a_sample_without_calls_may_have_no_components():
    given = GivenComponents.of_array([[1.0], [np.nan], [2.0], [np.nan]])
    assert given.of_cohort(4, IIDS, FIDS, lambda rows: []).tolist() == [[1], [0], [2], [0]]
    with pytest.raises(Refused, match="NaN for the components of 1 samples that have calls, such as '7'"):
        given.of_cohort(4, IIDS, FIDS, lambda rows: rows[1:])


def test_samples_with_calls_are_told_from_those_without():
    stored = Stored(open_source(np.array([[0, 1], [-1, -1], [-1, 2]]), missing="pairwise"))
    assert pca.with_calls(SimpleNamespace(shape=(3, 2), _open=stored._open), [1, 2]) == [2]


@pytest.mark.parametrize(
    "train",
    [
        [True, False, True, False],
        pd.Series([True, False, True, False]),
        pd.Series([False, False, True, True], [3, 7, 12, 40]),
        pd.Series([False, False, True, True], ["3", "7", "12", "40"], "boolean"),
        xr.DataArray([False, False, True, True], {"sample": [3, 7, 12, 40]}, "sample"),
    ],
)
def test_true_and_false_go_by_their_ids(train):
    cohort = SimpleNamespace(shape=(4, 9), labels=lambda: models.Labels(samples=IIDS, families=FIDS))
    assert pca._is_mask(train)
    assert pca._training_rows(cohort, train, None).tolist() == [0, 2]


def test_the_rows_of_an_unrelated_set_are_not_taken_for_ids():
    labels = SourceLabels(["1", "2", "3", "4"])
    rows = pickle.loads(pickle.dumps(RowNumbers([1, 3], labels)))
    assert find_samples(listed_in(rows), labels, "keep", "york") == (rows, 0) == ([1, 3], 0)
    with pytest.raises(Refused, match="not row numbers"):
        find_samples(listed_in(np.array([0, 1, 3])), labels, "keep", "york")


@pytest.mark.parametrize("ending", [".vcf", ".bed"])
def test_lines_cut_from_a_report_of_heterozygosity_name_their_own_samples(tmp_path, ending):
    data = replace(study(200, 150), samples=[str(1 + row) for row in range(200)])
    path = write(data, tmp_path / f"york{ending}")
    kinmul.qc(path).save(tmp_path / "york")
    lines = (tmp_path / "york.het").read_text().splitlines()[1:]
    assert found(tmp_path, "\n".join(lines[::2]), open_source(path).labels) == (list(range(0, 200, 2)), 0)


def test_a_line_that_could_mean_either_of_two_samples_needs_a_heading(tmp_path):
    with pytest.raises(Refused, match="could mean the sample '12' or '40'"):
        found(tmp_path, "12 40 1000 0.04\n", SourceLabels(IIDS))
    for heading, row in ("#IID N", 0), ("IID N", 0), ("#FID IID", 2), ("FID IID", 2):
        assert found(tmp_path, f"{heading}\n12 40\n", SourceLabels(IIDS)) == ([row], 0)


def test_samples_without_families_keep_their_identity_when_others_join_them(tmp_path):
    data = study(6, 30)
    first, second = write(data.take(slice(3)), tmp_path / "a.vcf"), write(data, tmp_path / "b.bed")
    grown = Stored(open_source(first)).append(open_source(second, keep=data.samples[3:]))
    (withdrawn := tmp_path / "list").write_text("s1 s1\n")
    assert open_source(grown._open("refuse"), remove=withdrawn).labels.samples == ["s0", *data.samples[2:]]
    with pytest.raises(Refused, match="duplicate sample IDs"):
        grown.append(open_source(second, keep=["s1"]))


def test_a_fams_own_fid_0_fits_no_other(tmp_path):
    assert found(tmp_path, "YORK 12\n", SourceLabels(IIDS, ["0"] * 4)) == ([], 1)


def test_numbered_families_are_told_from_a_report(tmp_path):
    assert found(tmp_path, "3 12\n3 40\n", SourceLabels(IIDS)) == ([0, 2], 0)


def test_components_may_have_spare_rows_in_numbered_pedigrees():
    given = GivenComponents("pcs", SCORES, list("1212"), list("1122"))
    assert np.array_equal(given.of_cohort(3, list("112"), list("122")), SCORES[[0, 2, 3]])


@pytest.mark.parametrize("samples", [None, list("abcd")])
def test_row_numbers_from_before_a_filter_or_a_sort_are_no_ids(samples):
    filtered, shuffled = (
        GivenComponents.of_array(pd.DataFrame(SCORES, each)) for each in ([0, 2, 5, 6], [2, 0, 3, 1])
    )
    assert np.array_equal(filtered.of_cohort(4, samples, None), SCORES)
    with pytest.raises(Refused, match="to_numpy"):
        shuffled.of_cohort(4, samples, None)


def test_a_list_with_sids_names_one_of_a_persons_samples(tmp_path):
    path = write(study(3, 30), tmp_path / "a.pgen")
    (tmp_path / "a.psam").write_text("#IID\tSID\nann\tblood\nann\tsaliva\nbob\tblood\n")
    with pytest.raises(Refused, match="no column SID"):
        open_source(path)
    labels = open_source(path, allow_duplicate_ids=True).labels
    listed = "#IID\tSID\nann\tsaliva\nbob\tsaliva\n"
    assert found(tmp_path, listed, labels) == ([1], 1)
    assert open_source(path, remove=tmp_path / "list").labels.samples == ["ann", "bob"]
    stored = Stored(open_source(path, remove=tmp_path / "list"))
    with pytest.raises(Refused, match="does not record"):
        open_source(stored._open("refuse"), remove=tmp_path / "list")
    with pytest.raises(Refused, match="by its SID"):
        found(tmp_path, listed, replace(labels, sids=None))


def with_sids(data, path, *, families=False):
    """Each numbered person has the samples 1 and 2."""
    lines = [f"{'york ' * families}{int(iid[1:]) // 2 + 1} {int(iid[1:]) % 2 + 1}\n" for iid in data.samples]
    write(data, path).with_suffix(".psam").write_text(f"#{'FID ' * families}IID SID\n{''.join(lines)}")
    return path


def test_sids_count_also_if_pgenlib_reads_the_file(tmp_path, monkeypatch):
    monkeypatch.setattr(pgen_records, "decodable", lambda *_: None)
    path = with_sids(data := study(4, 30), tmp_path / "a.pgen")
    (listed := tmp_path / "list").write_text("#IID SID\n1 2\n2 1\n")
    assert np.array_equal(codes(open_source(path, keep=listed)), data.calls[1:3])


def test_the_files_of_a_pattern_must_have_their_sids_in_one_order(tmp_path):
    data = study(4, 30)
    with_sids(data.take(columns=slice(15)), tmp_path / "chr1.pgen")
    with_sids(data.take([1, 0, 2, 3], slice(15, None)), tmp_path / "chr2.pgen")
    (listed := tmp_path / "list").write_text("#IID SID\n1 2\n2 1\n")
    with pytest.raises(Refused, match="SIDs of the files before it"):
        open_source(tmp_path / "chr*.pgen", keep=listed)


@pytest.mark.parametrize("families", [False, True])
def test_a_report_tells_a_persons_samples_apart_and_so_do_lines_cut_from_it(tmp_path, families):
    path = with_sids(study(60, 150), tmp_path / "york.pgen", families=families)
    kinmul.qc(path, allow_duplicate_ids=True).save(tmp_path / "york")
    heading, *lines = (tmp_path / "york.het").read_text().splitlines()
    assert "IID\tSID\tO(HOM)" in heading
    labels = open_source(path, allow_duplicate_ids=True).labels
    for rows in [23], [22, 23]:
        assert found(tmp_path, "\n".join(lines[row] for row in rows), labels) == (rows, 0)


def test_an_unrelated_set_is_not_listed_if_one_id_is_both_in_it_and_left_out(tmp_path):
    pairs = SimpleNamespace(ids=[SourceLabels(["ann", "ann", "bob"])], shape=(3, 3))
    with pytest.raises(Refused, match="cannot be listed by ID"):
        kin0.save_samples(pairs, [0, 2], tmp_path / "keep.txt")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("copy", [sorted, set, np.array, pd.Series, lambda rows: rows[:2]])
def test_a_copy_of_an_unrelated_set_is_not_taken_for_ids(copy):
    labels = SourceLabels(["1", "2", "3", "4"])
    with pytest.raises(Refused, match="could be either"):
        find_samples(listed_in(copy(RowNumbers([1, 3], labels))), labels, "keep", "york")


def test_nor_is_it_in_a_cohort_that_a_filter_has_made_smaller():
    steps = [{"step": "read", "value": None, "samples": 6, "markers": 9, "counts": {}}]
    cohort = SimpleNamespace(shape=(3, 9), labels=lambda: models.Labels(samples=["4", "5", "6"], steps=steps))
    cohort.info = SimpleNamespace(source="york.bed")
    with pytest.raises(Refused, match="could be either"):
        pca._training_rows(cohort, listed_in([4, 5]), None)


@pytest.mark.parametrize(
    ("first", "given"),
    [(0, [1, 3]), (1, [2, 4]), (1000, [1001, 1003]), (-1, ["0", "2"]), (-1, pd.Series([0, 2], name="IID"))],
)
def test_numbers_that_can_only_mean_ids_are_ids(first, given):
    labels = SourceLabels([str(first + row) for row in range(4)])
    assert find_samples(listed_in(given), labels, "keep", "york") == ([1, 3], 0)


def test_an_unrelated_set_chooses_nobody_by_a_shared_or_made_up_id():
    twice = SourceLabels(["ann", "ann", "bob"])
    with pytest.raises(Refused, match="'ann' means one of them and another"):
        find_samples(listed_in(RowNumbers([0, 2], twice)), twice, "keep", "york")
    with pytest.raises(Refused, match="not row numbers"):
        find_samples(
            listed_in(RowNumbers([1, 2], SourceLabels())), SourceLabels(["1", "2", "3"]), "keep", "york"
        )


def test_a_line_of_a_report_may_have_a_space_in_its_id(tmp_path):
    data = replace(study(3, 150), samples=["Smith J", "Smith K", "Jones"])
    kinmul.qc(path := write(data, tmp_path / "york.vcf")).save(tmp_path / "york")
    line = (tmp_path / "york.het").read_text().splitlines()[2]
    assert found(tmp_path, line, open_source(path).labels) == ([1], 0)


@pytest.mark.parametrize("name", ["P7 saliva", "#7"])
def test_a_line_of_a_report_means_its_own_sample_and_no_namesake_in_another_cohort(tmp_path, name):
    data = replace(study(3, 150), samples=["a", name, "b"])
    kinmul.qc(path := write(data, tmp_path / "york.vcf")).save(tmp_path / "york")
    line = (tmp_path / "york.het").read_text().splitlines()[2]
    assert found(tmp_path, line, open_source(path).labels) == ([1], 0)
    assert found(tmp_path, line, SourceLabels(["P7", "7", "saliva"])) == ([], 1)


def test_prefer_finds_the_people_of_an_appended_vcf(tmp_path):
    step = {"step": "append", "value": "b.vcf", "samples": 2, "markers": 9, "counts": {}}
    pairs = SimpleNamespace(
        ids=[SourceLabels(["ann", "bob"], ["a", "0"])], provenance={"inputs": [{"steps": [step]}]}
    )
    (tmp_path / "list").write_text("a ann\nb bob\n")
    assert _rows_of(pairs, listed_in(tmp_path / "list"), print) == {0, 1}


def test_an_accent_may_be_one_character_or_two(tmp_path):
    one, two = "Ren\u00e9", "Rene\u0301"
    for own, listed in ((one, two), (two, one)):
        assert found(tmp_path, f"{listed}\n", SourceLabels(["a", own])) == ([1], 0)
        assert found(tmp_path, f"{listed} a\n", SourceLabels(["a", "a"], ["f", own])) == ([1], 0)
        assert found(tmp_path, f"{listed}\n", SourceLabels([listed, own])) == ([0], 0)
