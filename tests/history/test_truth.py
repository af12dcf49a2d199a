"""The oracle is independent, and its comparisons that are not plain equality notice a small mistake."""

import ast
import sys
from pathlib import Path

import numpy as np
import pytest

from tests.history import truth
from tests.history.truth import Matrix, Question, Recipe

TESTS = Path(__file__).parents[1]
COHORT = Recipe(1, 40, 96, missing=True)
RECORD = [("row", "i4"), ("column", "i4"), ("markers", "i4"), ("value", "f8")]


def packages_behind(file: Path, seen: set[Path]) -> set[str]:
    """What a file of the tests imports, also inside functions and through other such files."""
    seen.add(file)
    names, packages = [], set()
    for node in ast.walk(ast.parse(file.read_text())):
        if isinstance(node, ast.Import):
            names += [each.name for each in node.names]
        elif isinstance(node, ast.ImportFrom):
            names += [node.module, *(f"{node.module}.{each.name}" for each in node.names)]
    for name in names:
        top = name.partition(".")[0]
        local = TESTS.parent / f"{name.replace('.', '/')}.py" if top == "tests" else file.with_stem(top)
        if not local.exists():
            packages.add(top)
        elif local not in seen:
            packages |= packages_behind(local, seen)
    return packages - {"tests", *sys.stdlib_module_names}


@pytest.mark.parametrize("oracle", ["blackbox/check.py", "history/promises.py"])
def test_the_oracle_imports_nothing_of_kinmuls(oracle: str) -> None:
    assert packages_behind(TESTS / oracle, set()) - {"threadpoolctl"} == {"numpy"}


def test_an_import_of_kinmul_through_another_file_is_found() -> None:
    assert "kinmul" in packages_behind(TESTS / "history/lending.py", set())


@pytest.mark.parametrize("minimum", [None, 0.05])
@pytest.mark.parametrize("within", [False, True])
def test_pairs_do_not_depend_on_the_bands(monkeypatch: pytest.MonkeyPatch, within: bool, minimum) -> None:
    monkeypatch.setattr(truth, "BAND", 16)
    question, calls = Question(COHORT, COHORT, True, within, minimum), truth.genotypes(COHORT)
    whole = np.stack(truth.pairs_of(calls, calls, within, minimum), axis=1)
    assert len(whole) and truth.answers([question]) == {question: truth.fingerprint(whole)}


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
