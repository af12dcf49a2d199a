import numpy as np
import pytest

from kinmul.data.cohorts.alignment import align_markers
from kinmul.data.cohorts.sources import open_source
from kinmul.data.labels import Marker, marker_differences
from kinmul.errors import Refused
from tests.genotypes.opening import match
from tests.genotypes.writers import Study, codes, study, write

FLIP = str.maketrans("ACGT", "TGCA")


def in_one_place(alleles):
    return [Marker(".", "1", 100, *pair.split("/")) for pair in alleles.split()]


def opened(data, path, missing="pairwise"):
    return open_source(write(data, path), missing=missing)


def test_shuffled_swapped_and_flipped_markers_come_back_as_they_were(tmp_path):
    data, rng = study(301, 403, missing=0.05), np.random.default_rng(1)
    calls, markers = data.calls.copy(), []
    for column, marker in enumerate(data.markers):
        counted, other = (allele.translate(FLIP) if column % 4 >= 2 else allele for allele in marker[3:])
        if column % 2:
            counted, other, calls[:, column] = other, counted, np.array([2, 1, 0, 3])[calls[:, column]]
        markers.append(Marker(".", f"chr{marker.chromosome}", marker.position, counted.lower(), other))
    other = Study(calls, data.samples, markers).take(columns=rng.permutation(400))
    a = opened(data.take(columns=slice(4, None)), tmp_path / "a.bed")
    a, b = match(a, opened(other, tmp_path / "b.vcf"), align=True)
    assert np.array_equal(codes(a), data.calls[:, 4:400]) and np.array_equal(codes(b), codes(a))
    assert a.labels.markers == b.labels.markers == data.markers[4:400]
    assert a.report == {"matched": 396, "dropped_unshared": 3}
    corrected = {"swapped": 99, "flipped": 99, "flipped_and_swapped": 99}
    assert b.report == {"matched": 396, "dropped_unshared": 4, **corrected}


@pytest.mark.parametrize(
    ("a", "b", "matches", "dropped"),
    [
        ("A/T", "A/T", [], {"ambiguous": 1}),
        ("C/G", "G/C", [], {"ambiguous": 1}),
        ("A/G", "A/C", [], {"other_alleles": 1}),
        ("A/G A/G", "A/G", [], {"duplicate": 1}),
        ("A/G", "A/G T/C", [], {"duplicate": 2}),
        ("C/A G/A T/A", "T/A A/G C/A", [(0, 2, False), (1, 1, True)], {"ambiguous": 1}),
        ("AT/A", "AT/A", [(0, 0, False)], {}),
        ("AT/A", "A/AT", [], {"ambiguous": 1}),
        ("./A", "A/AT", [], {"ambiguous": 1}),
        ("A/AT", "./A", [], {"ambiguous": 1}),
        ("A/0", "AT/A", [], {"ambiguous": 1}),
        ("./A", "AT/A", [], {"ambiguous": 1}),
        ("AT/A", "0/A", [], {"ambiguous": 1}),
        ("AT/A", "TA/T", [], {"other_alleles": 1}),
        ("I/D", "D/I", [(0, 0, True)], {}),
        ("A/G", "0/G", [(0, 0, False)], {}),
        ("A/G", "./T", [(0, 0, True)], {}),
        ("C/G", "0/G", [], {"ambiguous": 1}),
        ("0/G", "0/C", [], {"ambiguous": 1}),
        ("A/G", "0/0", [], {"other_alleles": 1}),
        ("A/G " * 5000, "A/G " * 5000, [], {"duplicate": 5000}),
    ],
    ids=lambda value: str(value)[:12],
)
def test_only_what_can_be_told_is_matched(a, b, matches, dropped):
    found = align_markers(in_one_place(a), in_one_place(b))
    assert list(zip(found.a_columns, found.b_columns, found.swapped, strict=True)) == matches
    assert {k.removeprefix("dropped_"): n for k, n in found.dropped(1).items()} == dropped
    assert len(found.a_columns) + found.dropped(0).total() == len(a.split())


def test_a_missing_call_in_a_marker_that_is_dropped_does_no_harm(tmp_path):
    data = study(5, 10)
    data.calls[0, 9] = 3
    a = opened(data, tmp_path / "a.bed", "refuse")
    a, _ = match(a, opened(data.take(columns=slice(9)), tmp_path / "b.bed"), align=True)
    assert np.array_equal(codes(a), data.calls[:, :9])


def test_without_align_a_mismatch_is_refused_with_the_first_few(tmp_path):
    data = study(5, 10)
    a = opened(data, tmp_path / "a.bed")
    swapped = opened(data.relabel(5, counted="G", other="A").relabel(7, position=5), tmp_path / "b.bed")
    with pytest.raises(
        Refused, match=r"differ at 2 .*rs5 .*counting A over G.*counting G over A.*rs7.*--align"
    ):
        match(a, swapped, align=False)
    with pytest.raises(Refused, match=r"10 markers .* has 8; pass --align to use the 8"):
        match(a, opened(data.take(columns=slice(8)), tmp_path / "c.bed"), align=False)


def test_another_spelling_is_no_mismatch():
    a = [Marker("rs1", "23", 5, "A", "G"), Marker("rs2", "1", 6, "0", "C")]
    assert marker_differences(a, [Marker(".", "chrX", 5, "a", "g"), Marker(".", "1", 6, "T", "C")]) is None


def test_cohorts_that_cannot_be_aligned_are_refused(tmp_path):
    data = study(5, 1)
    a = opened(data, tmp_path / "a.bed")
    with pytest.raises(Refused, match="genome build"):
        match(a, opened(data.relabel(0, position=7), tmp_path / "b.bed"), align=True)
    with pytest.raises(Refused, match="the array has none"):
        match(a, open_source(data.calls), align=True)
