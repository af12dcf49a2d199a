"""A filter or a second cohort never changes what a row, a column or a chromosome stands for."""

from dataclasses import replace

import numpy as np
import pytest

from kinmul import Refused
from kinmul.analyses.review import Reviewer
from kinmul.data.cohorts.merging import merged
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.sources import open_source
from tests.genotypes.opening import open_inputs
from tests.genotypes.storing import Stored
from tests.genotypes.test_joint_files import frame_of
from tests.genotypes.test_matching import on
from tests.genotypes.writers import codes, study, write

ALL = study(40, 300)


def with_gaps(rows, columns):
    calls = ALL.calls.astype(float)
    calls[rows, columns] = np.nan
    return calls


def test_mind_leaves_samples_without_ids_their_row_numbers():
    """N2817."""
    array = with_gaps(3, slice(100))
    for given in array, Stored(open_source(array, missing="pairwise")):
        [source] = open_inputs(given, mind=0.1)
        assert source.labels.samples == [str(row) for row in range(40) if row != 3]
    assert open_source(array, mind=0.5).labels.samples is None


def test_two_arrays_that_were_filtered_apart_are_not_paired_by_shifted_columns():
    """N2818."""
    first, same, other = (Stored(open_source(with_gaps(0, column), geno=0)) for column in (5, 5, 200))
    assert np.array_equal(codes(open_inputs(first, same)[1]), np.delete(ALL.calls, 5, axis=1))
    with pytest.raises(Refused, match="differ at 195"):
        open_inputs(first, other)
    sides = open_inputs(first, other, align=True, absent="missing")
    assert all(np.array_equal(codes(side), np.delete(ALL.calls, [5, 200], axis=1)) for side in sides)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(("last", "chr_set"), [("X", None), ("30", 29)])
def test_a_frame_without_chromosomes_does_not_hide_a_files_x(tmp_path, order, last, chr_set):
    """N2815."""
    data = on(ALL, "1", "23" if chr_set else "2", last)
    frame, path = frame_of(data.take(slice(20)), 1), write(data.take(slice(20, None)), tmp_path / "b.bed")
    sides = [frame, Stored(open_source(path, chr_set=chr_set))][::order]
    found = open_inputs(*sides, align=True, absent="missing", mind=0.1, autosomes_if_known=True)
    assert [side.markers for side in found] == [200, 200]


@pytest.mark.parametrize("order", [1, -1])
def test_hwe_does_not_test_a_files_x_as_an_autosome_beside_an_array(tmp_path, order):
    """N2815."""
    data = on(replace(ALL, calls=ALL.calls.copy()), "1", "2", "X")
    data.calls[:, 200:] = 2 * (np.arange(40) % 2)[:, None]
    sides = [data.calls[:20], write(data.take(slice(20, None)), tmp_path / "b.bed")][::order]
    assert open_inputs(*sides, hwe=1e-6)[0].markers == 300


def herd(path, *chromosomes, sexes="12"):
    """Its cows have no calls on the last chromosome."""
    data = on(replace(ALL, calls=ALL.calls.copy()), *chromosomes)
    data.calls[1::2, [marker.chromosome == "31" for marker in data.markers]] = 3
    write(replace(data, markers=[m._replace(name=f"{m.chromosome}-{m.name}") for m in data.markers]), path)
    path.with_suffix(".fam").write_text("".join(f"0 s{row} 0 0 {sexes[row % 2]} -9\n" for row in range(40)))
    return path


def test_a_cohort_of_an_undeclared_species_keeps_its_sexes(tmp_path):
    """N2819."""
    stored = Stored(open_source(herd(tmp_path / "herd.bed", "1", "30", "31"), missing="pairwise"))
    assert open_inputs(stored, chr_set=29)[0].labels.pedigree == "MF" * 20
    people = Stored(open_source(herd(tmp_path / "people.bed", "1", "22")))
    assert open_inputs(people)[0].labels.pedigree is None


def test_the_sexes_may_be_in_any_of_a_cohorts_files(tmp_path):
    """N2819."""
    paths = [herd(tmp_path / "1.bed", "1", sexes="00"), herd(tmp_path / "x.bed", "X")]
    assert open_source(paths, remove=["s0"]).labels.pedigree == ("MF" * 20)[1:]


@pytest.mark.parametrize("chr_set", [None, -16])
def test_a_roman_ten_is_not_left_out_as_x(tmp_path, chr_set):
    """N2820."""
    path = write(on(ALL, "chrIX", "chrX", "chrM"), tmp_path / "yeast.bed")
    with pytest.raises(Refused, match="Roman numerals"):
        open_source(path, chr_set=chr_set, autosomes_if_known=True)
    assert open_source(path, chr_set=chr_set, not_chr="M").markers == 200


def test_a_haploid_array_of_0_and_1_is_refused():
    """N2821."""
    calls = ALL.calls // 2
    cohort = Stored(open_source(2 * calls, chr_set=-14))
    for given in calls, frame_of(replace(ALL, calls=calls), 1), Stored(open_source(calls)):
        with pytest.raises(Refused, match="write 2 for each 1"):
            open_inputs(given, chr_set=-14)
    with pytest.raises(Refused, match="write 2 for each 1"):
        cohort.append(open_source(calls))


def test_row_numbers_do_not_pass_for_ids_beside_another_cohort():
    """N2823."""
    array, options = with_gaps(3, slice(100)), {"mind": 0.1, "missing": "pairwise"}
    sides = open_inputs(array, array.copy(), **options)
    assert merged(*sides, Reading()).labels.samples is None
    assert not Reviewer([side.labels for side in sides], (39, 39), None, by_rows=True).review([]).shared_ids
    bare, numbered = Stored(open_source(ALL.calls)), Stored(open_source(array, **options))
    assert bare.append(open_source(array, **options))._open("pairwise").labels.samples is None
    for batch, rows in (array, [row for row in range(40) if row != 3]), (ALL.calls, range(40)):
        ids = numbered.append(open_source(batch, **options))._open("pairwise").labels.samples
        assert len(set(ids)) == len(ids) and [each[9:] for each in ids[39:]] == list(map(str, rows))


def test_mind_takes_two_cohorts_of_which_only_one_has_x(tmp_path):
    """N2825."""
    data = on(ALL, "1", "2", "X")
    paths = write(data, tmp_path / "a.bed"), write(data.take(columns=slice(200)), tmp_path / "b.bed")
    assert [side.markers for side in open_inputs(*paths, mind=0.1, autosomes_if_known=True)] == [200, 200]
