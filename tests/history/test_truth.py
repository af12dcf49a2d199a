"""The comparisons that are not plain equality notice a small mistake."""

import numpy as np
import pytest

from tests.history import truth
from tests.history.truth import Matrix, Question, Recipe

COHORT = Recipe(1, 40, 96, missing=True)
RECORD = [("row", "i4"), ("column", "i4"), ("markers", "i4"), ("value", "f8")]


def test_one_wrong_entry_changes_the_projection_of_a_table(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(truth, "REAL_SIZE", 0)
    question = Question(Recipe(1, 30, 9_000), Recipe(2, 20, 9_000))
    table = truth.product(truth.genotypes(question.a), truth.genotypes(question.b))
    assert truth.projected(table) == truth.answers([question])[question]
    table[-1, 3] += 1
    assert truth.projected(table) != truth.answers([question])[question]


def test_one_wrong_entry_of_a_matrix_is_its_error() -> None:
    matrix = Matrix(COHORT, "gcta", None)
    entries, _ = matrix.formula()
    entries[3, 5] += 2e-7
    assert matrix.error(entries) == pytest.approx(2e-7)


def test_a_sparse_matrix_may_neither_lack_an_entry_nor_have_one_too_many() -> None:
    matrix = Matrix(COHORT, "vanraden", 0.05)
    entries, markers = matrix.formula()

    def above(cutoff: float) -> np.ndarray:
        at = np.nonzero(np.tril(entries >= cutoff) | np.eye(len(entries), dtype=bool))
        return np.rec.fromarrays([*at, markers[at], entries[at]], dtype=RECORD)

    assert matrix.error(above(0.05)) == 0
    assert min(matrix.error(got) for got in (above(0.04), above(0.06), above(0.05)[1:])) > 1e-3
