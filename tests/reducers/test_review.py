"""The review of a list of pairs raises no false alarm, and stays small."""

import numpy as np
import pytest

from kinmul.analyses import review
from kinmul.analyses.kinship import PAIR
from kinmul.analyses.pc_relate import ADJUSTED_PAIR
from kinmul.data.labels import SourceLabels

# nsnp, hethet, ibs0, het1 and het2
SAME, CHILD, FEW_CALLS = (9000, 3000, 0, 3000, 3000), (9000, 1500, 0, 3000, 3000), (9, 3, 0, 3, 3)


def reviewed(sides, pairs, minimum=0.0442, poor=()):
    shape = [len(side.samples) if side.samples else 100 for side in (sides[0], sides[-1])]
    reviewer = review.Reviewer(sides, shape, minimum)
    reviewer.add(np.array([(row, column, *counts) for row, column, counts in pairs], PAIR))
    return reviewer.review(poor)


def rows(pairs):
    return [(one.row, other.row) for one, other in pairs]


AB = SourceLabels(["a", "b"])


@pytest.mark.parametrize(
    ("pairs", "options", "expected"),
    [
        ([(0, 0, SAME), (1, 1, CHILD)], {}, [(1, 1)]),
        ([(0, 0, SAME), (1, 1, FEW_CALLS)], {}, []),
        ([(0, 0, SAME)], {"poor": [review.Sample(2, 1, None, "b")]}, []),
        ([], {"minimum": 0.49}, []),
    ],
)
def test_an_id_is_two_people_only_if_the_list_shows_it(pairs, options, expected):
    found = reviewed([AB, AB], pairs, **options)
    assert rows(found.one_id_two_people) == expected and not found.one_person_two_ids


def test_families_tell_repeated_iids_apart_and_row_numbers_are_no_ids():
    numbered = SourceLabels(["1", "1", "1"], ["f", "g", "f"])
    found = reviewed([numbered], [(0, 1, SAME)])
    assert (rows(found.one_id_two_people), rows(found.one_person_two_ids)) == ([(0, 2)], [(0, 1)])
    assert "f 1 = g 1" in str(found)
    assert not reviewed([SourceLabels(), SourceLabels()], []).one_id_two_people


def test_three_samples_of_one_person_under_one_id_raise_no_alarm():
    found = reviewed([SourceLabels(["a"] * 3)], [(0, 1, SAME), (0, 2, SAME), (1, 2, SAME)])
    assert (found.one_id_two_people, found.one_person_two_ids, found.shared_ids) == ([], [], 2)


def test_in_a_herd_many_relatives_are_usual_and_lists_are_cut(monkeypatch):
    monkeypatch.setattr(review, "LISTED", 30)
    found = reviewed(
        [SourceLabels()], [(row, column, SAME) for column in range(100) for row in range(column)]
    )
    assert (found.degrees, found.many_relatives) == ({"duplicate": 4950}, [])
    assert len(found.one_person_two_ids) == 30 and "(30 or more)" in str(found)


def test_a_sire_is_not_called_contaminated():
    found = reviewed([SourceLabels()], [(0, calf, CHILD) for calf in range(1, 41)])
    assert [(each.row, count) for each, count in found.many_relatives] == [(0, 40)]
    assert "to be expected of a parent of many offspring" in str(found)


@pytest.mark.parametrize(
    ("counts", "kinship", "named"),
    [
        (CHILD, 0.25, False),
        (CHILD, 0.18, False),
        (CHILD, 0.17, True),
        (CHILD, 0.36, True),
        ((9000, 1700, 0, 3000, 3000), 0.36, True),
        ((9000, 1200, 600, 3000, 3000), 0.06, True),
        ((9000, 300, 0, 600, 3000), 0.25, False),
    ],
    ids=["equal", "within", "too low", "too high", "no duplicate", "strangers", "an inbred parent"],
)
def test_pc_relates_pairs_are_named_if_king_is_half_a_degree_away(counts, kinship, named):
    reviewer = review.Reviewer([AB], (2, 2), 0.0442)
    reviewer.add(np.array([(0, 1, *counts, kinship)], ADJUSTED_PAIR))
    assert rows(reviewer.review([]).doubted_by_king) == [(0, 1)] * named
    assert ("unknown" in reviewer.review([]).degrees) == named


@pytest.mark.parametrize(
    ("counts", "kinship", "one_person"),
    [(SAME, 0.5, True), (SAME, 2.3, True), (CHILD, 2.3, False), ((9000, 1200, 600, 3000, 3000), 0.4, False)],
    ids=["duplicates", "duplicates from abroad", "a child from abroad", "strangers from abroad"],
)
def test_pc_relates_pair_is_called_one_person_only_if_king_agrees(counts, kinship, one_person):
    reviewer = review.Reviewer([AB], (2, 2), 0.0442)
    reviewer.add(np.array([(0, 1, *counts, kinship)], ADJUSTED_PAIR))
    found = reviewer.review([])
    assert rows(found.one_person_two_ids) == [(0, 1)] * one_person
    assert rows(found.doubted_by_king) == [(0, 1)] * (kinship != 0.5)
