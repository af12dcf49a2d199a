"""Every recorded step has its sentence, and the story of a cohort stays true and short however it grows."""

import ast
import importlib
from pathlib import Path

import pytest

import kinmul
from kinmul.analyses.pc_relate import PcRelate
from kinmul.analyses.steps.pca import Pca, Projection
from kinmul.coordinator.results import preparation, provenance
from kinmul.coordinator.results.preparation import clients, describe
from kinmul.data import history
from kinmul.data.cohorts import selection
from kinmul.data.cohorts.reading import BY_CALLS
from kinmul.data.cohorts.sources import open_source
from kinmul.data.labels import APPEND, MOST_NOTES, Step
from kinmul.planning.plan import CohortFacts
from tests.genotypes.writers import study, write

READ = Step("read", "first.bed", 100, 500, {})
CLIENT = Step("client", "0.3.0+a", 100, 500, {})
# Where a step's name is a variable, these are the names that it takes.
VARIABLES = {
    ("selection.py", "option"): selection._STEPS,
    ("lines.py", "option"): ["extract", "exclude"],
    ("selection.py", "each"): ["variant-sites", "uncalled-blocks"],
    ("frequencies.py", "option"): BY_CALLS,
    ("pc_relate.py", "fitted.outline.reducer"): ["ancestry", "regression"],
    ("pc_relate.py", "step"): [],  # it passes on what `_record` was given
    ("source.py", "step"): [],  # and this what `after` was
    ("history.py", "_NUMBERS"): [],  # the heading of batches
}


def recorded_names():
    """The name of each step that the source makes, by `Step`, `Source.after` or PC-Relate's `_record`."""
    root = Path(kinmul.__file__).parent
    for path in (*root.glob("data/**/*.py"), *root.glob("client/**/*.py")):
        for call in ast.walk(ast.parse(path.read_text())):
            maker = isinstance(call, ast.Call) and call.args and ast.unparse(call.func).rpartition(".")[2]
            if maker not in ("Step", "after") and (path.name, maker) != ("pc_relate.py", "_record"):
                continue
            name = call.args[0]
            for each in (name.body, name.orelse) if isinstance(name, ast.IfExp) else [name]:
                if (path.name, text := ast.unparse(each)) in VARIABLES:
                    yield from VARIABLES[path.name, text]
                else:
                    module = ".".join(path.relative_to(root.parent).with_suffix("").parts)
                    yield eval(text, vars(importlib.import_module(module)))


def test_every_step_that_kinmul_records_has_a_sentence_or_is_known_to_change_nothing():
    names = set(recorded_names())
    assert {"read", "mind", "align", "unrelated", "pooled"} <= names
    assert names - preparation.SENTENCES.keys() - preparation.WITHOUT_EFFECT == set()


def test_an_option_that_changes_how_a_file_is_read_is_told(tmp_path):
    data = study(9, 51)
    folder, other = (write(data, tmp_path / name) for name in ("a.vcz", "a.bed"))
    assert "(--allow-absent-chunks)" in describe(open_source(folder, allow_absent_chunks=True).steps)
    assert "chunk" not in describe(open_source(folder).steps)
    assert "chunk" not in describe(open_source(other, allow_absent_chunks=True).steps)
    assert "(--minus-one genotype)" in describe(open_source([[-1, 0, 1]], minus_one="genotype").steps)


@pytest.mark.parametrize("word", ["ref", "merged"])
def test_the_paragraph_does_not_claim_that_a_chromosome_which_the_files_lack_was_filled(word):
    assert "chromosomes that the files have" in describe([READ, Step("absent", word, 100, 500, {})])


def test_one_component_is_told_in_the_singular_and_a_projection_says_where_its_loadings_are_told():
    cohort = CohortFacts(id="a", digest="", samples=9, markers=9, max_square_norm=9)
    model = [Step(name, None, 9, 9, {"components": 1}) for name in ("pca", "pcs")]
    told = [preparation.describe_model(model), PcRelate(components=1).describe_reduction()]
    told += [provenance._of_steps(kind(components=1), cohort)[0] for kind in (Pca, Projection)]
    assert all("component" in text and "components" not in text for text in told), told
    assert "separate PCA, whose own methods paragraph" in told[-1]


def grown(steps, thresholds, build="0.3.0+a"):
    """Appends a batch of ten for each threshold of --mind, which leaves out one. None is no filter."""
    for threshold in thresholds:
        own = [Step("read", "week.bed", 10, 500, {})]
        own += [Step("mind", threshold, 9, 500, {"samples_often_missing": 1})] if threshold else []
        own.append(Step("client", build, added := own[-1].samples, 500, {}))
        append = Step(APPEND, "week.bed", steps[-1].samples + added, 500, {})
        steps = history.with_batch(steps, own, append, added)
    return steps


def test_a_filter_is_told_only_of_the_batch_that_had_it():
    first = [READ, Step("mind", 0.05, 100, 500, {}), CLIENT]
    assert describe(grown(first, [None])) == (
        "It grew in batches, each of which was prepared by itself. Batch 1: The genotypes of 100 samples at "
        "500 markers were read. Samples with a missing call rate above 0.05 were left out (--mind 0.05; 100 "
        "samples remained). Batch 2: The genotypes of 10 samples at 500 markers were read. No filter was "
        "applied. That added 10 samples."
    )


def test_thousands_of_batches_that_were_prepared_alike_are_told_together():
    steps = grown([READ, CLIENT], [0.05] * 1000 + [None] + [0.05] * 1000)
    story = describe(steps)
    assert len(steps) < MOST_NOTES + 20 and len(story) < 700 and "Batch 1002: " in story
    assert "2,000 batches 2-1001,1003-2002" in story and "2,000 poorly called samples left out" in story
    assert clients(grown(steps, [0.05], "0.3.1+b")) == ["0.3.0+a", "0.3.1+b"]


def test_batches_that_all_differ_fill_neither_the_record_nor_the_paragraph():
    steps = grown([READ, CLIENT], [number / 1000 for number in range(1, 700)])
    story = describe(steps)
    assert len(steps) < 900 and len(story) < preparation.MOST_CHARACTERS + 500
    assert "left out here" in story and "Batch 700: " in story and "--mind 0.699" in story
    assert [step.step for step in steps].count(history.UNRECORDED) == 1


def test_a_filter_of_the_whole_cohort_outlives_later_batches_and_divides_them():
    steps = grown([READ, CLIENT], [0.05] * 600)
    steps += [Step(name, value, steps[-1].samples, 500, {}) for name, value in [("maf", 0.1), CLIENT[:2]]]
    before, _, after = describe(grown(steps, [0.05] * 2)).partition("The whole cohort: Markers with a minor")
    assert "600 batches 2-601" in before and "2 batches 602-603" in after


@pytest.mark.parametrize("is_amid", [False, True])
def test_a_batch_that_an_earlier_version_appended_is_not_taken_for_one_of_the_others(is_amid):
    steps = grown([READ, CLIENT], [0.05] * is_amid)
    steps.append(Step(APPEND, "old.bed", steps[-1].samples + 7, 500, {"samples_often_missing": 3}))
    story = describe(steps := grown(steps, [0.05]))
    assert "(3 poorly called samples left out). An earlier version did that, and did not record" in story
    assert f"Batch {3 + is_amid}: " in story and "Each of" not in story and None in clients(steps)


def test_what_earlier_versions_did_not_record_is_said_to_be_unknown():
    assert "was not recorded (4 with swapped alleles)" in describe([], {"swapped": 4})
    assert "not recorded whether" in describe([READ, Step("hwe", 1e-6, 100, 490, {})])
    cut_short = [READ, *(Step(APPEND, None, 101 + at, 500, {}) for at in range(MOST_NOTES))]
    assert "too short to have them all" in describe(cut_short) and clients(cut_short) == [None]


@pytest.mark.parametrize("value", [None, 0.5, "{x}" * 1000])
def test_any_steps_that_a_program_sends_can_be_told(value):
    names = [*preparation.SENTENCES, "my own", history.OF_BATCH + "numbers", history.OF_BATCH + "mind"]
    for name in names:
        steps = [Step(name, value, -1, 0, {"my_count": 1})]
        assert 0 < len(describe(steps)) < 1000 and len(describe(grown(steps, [0.1]))) < 2000
    assert preparation.OF_ANOTHER_PROGRAM in describe([Step("my own", value, 1, 1, {})])
