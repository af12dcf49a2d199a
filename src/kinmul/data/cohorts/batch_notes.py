"""Tells the user what happened to a batch: what aligning lost, or that a later filter dropped all of it."""

from collections.abc import Iterator, Sequence
from itertools import pairwise

import numpy as np

from kinmul.data.cohorts.absent_steps import (
    NEVER_ALIGNED,
    UNSHARED_CHROMOSOMES,
    WITHOUT_CALLS,
    has_gaps_by_guess,
)
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.cohorts.view import View
from kinmul.data.history import UNRECORDED
from kinmul.data.labels import APPEND, MERGE, Step

_DROP_SAMPLES = {"keep": "samples_not_kept", "remove": "samples_removed", "mind": "samples_often_missing"}
WHY_DROPPED = {
    "dropped_unshared": "that the cohort lacks",
    "dropped_other_alleles": "with other alleles",
    "dropped_ambiguous": "whose strand or alleles are ambiguous",
    NEVER_ALIGNED: "whose strand is ambiguous or whose alleles are no bases",
    UNSHARED_CHROMOSOMES: "on chromosomes that only one cohort has",
    "dropped_duplicate": "that are listed twice",
}


def of_alignment(batch: Source) -> str | None:
    """Returns what a batch has lost by being given its cohort's markers, if anything."""
    aligned = next((step.counts for step in reversed(batch.steps) if step.step == "align"), {})
    sentences = []
    if lacking := batch.report.get(WITHOUT_CALLS):
        sentences.append(
            f"The new samples have missing calls at {lacking:,} of the cohort's {batch.markers:,} markers "
            f"({lacking / batch.markers:.1%}), which could not be matched in {batch.name}. --mind counts "
            "those calls, so use --geno first if you filter the cohort by both."
        )
    if dropped := {why: aligned[what] for what, why in WHY_DROPPED.items() if aligned.get(what)}:
        reasons = ", ".join(f"{count:,} {why}" for why, count in dropped.items())
        sentences.append(
            f"Of the markers of {batch.name}, {sum(dropped.values()):,} were left out: {reasons}."
        )
    return " ".join(sentences) or None


def of_grown(source: Source, reading: Reading) -> Iterator[str]:
    """Yields notes on the batches of a stored cohort that a command has just opened and filtered."""
    opened = max((at for at, step in enumerate(source.steps) if step.step == "stored"), default=None)
    if opened is None or not isinstance(source, View):
        return
    history, filters = source.steps[:opened], source.steps[opened:]
    guessed = [step for step in history if step.step == APPEND and has_gaps_by_guess(step)]
    if guessed and reading.absent is None:
        yield (
            f"An earlier version of kinmul appended {guessed[0].value} to {source.name} without asking what "
            f"it means that it lacked {guessed[0].counts[WITHOUT_CALLS]:,} markers, and gave it missing "
            "calls there. That is right for an array, and --absent missing confirms it. If the file had only "
            "variant sites, its kinships are wrong: build the cohort again, and append it with --absent ref."
        )
    options = [f"--{step.step}" for step in filters if _drops_samples(step)]
    for name, rows in _parts(history):
        if options and not np.diff(source.rows.searchsorted([rows.start, rows.stop])).any():
            advice = (
                " A part has missing calls at the markers that only other parts have. To keep it, first "
                "store the cohort with --geno alone (`kinmul cohorts filter`), and then use --mind on that."
            )
            yield (
                f"{' and '.join(options)} left out ALL {len(rows):,} samples {name}, a whole part of "
                f"{source.name}.{advice if '--mind' in options else ''}"
            )


def _drops_samples(step: Step) -> bool:
    return bool(step.counts.get(_DROP_SAMPLES.get(step.step, "")))


def _parts(history: Sequence[Step]) -> list[tuple[str, range]]:
    """Returns the rows of a grown cohort's first upload and of each batch, each with words that name it.

    A filter of samples hides where the parts before it end, so those count as one.
    """
    ends: list[tuple[str, int]] = []
    for step in history:
        if step.step == APPEND:
            ends.append((f"that were appended from {step.value or 'an array'}", step.samples))
        elif step.step in ("read", MERGE, UNRECORDED) or _drops_samples(step):
            ends = [("that were there before the appends", step.samples)]
    spans = pairwise([0, *(end for _, end in ends)])
    return [(name, range(*span)) for (name, _), span in zip(ends, spans, strict=True)] if ends[1:] else []
