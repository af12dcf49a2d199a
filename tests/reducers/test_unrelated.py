import itertools
import subprocess

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from kinmul.analyses import kinship, unrelated
from tests import needs
from tests.genotypes.writers import write
from tests.reducers.families import Pedigree, related_cohort
from tests.reducers.test_kinship_counts import reduce

PAIRS = st.lists(st.tuples(st.integers(0, 14), st.integers(0, 14)).filter(lambda pair: pair[0] != pair[1]))


@given(PAIRS)
def test_no_two_are_related_and_nobody_could_be_added(related):
    kept = set(unrelated.choose(16, related))
    assert not any(set(pair) <= kept for pair in related)
    assert kept.union(*(pair for pair in related if kept & set(pair))) == set(range(16))


def test_of_two_parents_and_their_children_the_parents_are_kept():
    children = range(5)
    related = [*itertools.combinations(children, 2), *itertools.product(children, (5, 6))]
    assert unrelated.choose(7, related) == [5, 6]


@needs.program("plink2")
@pytest.mark.parametrize("kind", ["large families", "sibships", "village"])
def test_the_set_is_at_least_as_large_as_plink2s_because_one_of_its_rules_is_plink2s(kind, tmp_path):
    data = related_cohort(kind)
    bed = write(data, tmp_path / "a.bed")
    pairs = reduce(data.calls, data.calls, has_missing=False, within=True, minimum=0.04)
    for cutoff in (0.0442, 0.0884, 0.177):
        options = f"--king-cutoff {cutoff} --memory 2000 --threads 2 --bfile {bed.stem} --out theirs"
        subprocess.run(["plink2", *options.split()], cwd=tmp_path, check=True, capture_output=True)
        lines = (tmp_path / "theirs.king.cutoff.in.id").read_text().splitlines()[1:]
        theirs = {data.samples.index(line.split()[-1]) for line in lines}
        related = pairs[kinship.coefficients(pairs) > cutoff][["row", "column"]].tolist()
        graph = {sample: set() for sample in range(len(data.samples))}
        for first, second in related:
            graph[first].add(second)
            graph[second].add(first)
        assert len(theirs) < len(graph) * 0.75, "this cohort has too few relatives to show anything"
        assert unrelated.drop_most_related(graph) == theirs
        assert len(unrelated.choose(len(graph), related)) >= len(theirs)


@pytest.mark.parametrize("rare", [False, True])
def test_each_relative_gets_its_degree_in_spite_of_errors_and_missing_calls(rare):
    tree = Pedigree(40_000, rare=rare)
    mother, father, in_law, stranger = (tree.founder() for _ in range(4))
    me, sister = tree.child(mother, father), tree.child(mother, father)
    niece = tree.child(sister, in_law)
    expected = {
        tree.add(tree.people[me]): "duplicate",
        mother: "parent-child",
        sister: "siblings",
        niece: "second",
        tree.child(niece, stranger): "third",
        stranger: "unrelated",
        tree.add(np.zeros_like(tree.people[me])): "unknown",
    }
    calls = tree.study().calls
    wrong = (tree.draw.random(calls[:-1].shape) < 0.002) & (calls[:-1] == 1)
    calls[:-1][wrong] = tree.draw.choice([0, 2], wrong.sum())
    calls[tree.draw.random(calls.shape) < 0.05] = 3
    pairs = reduce(calls[[me]], calls[list(expected)], has_missing=True)
    assert kinship.degrees(pairs) == list(expected.values())
