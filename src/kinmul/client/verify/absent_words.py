"""Finds the words of --absent with which `verify` reads each file.

A stored cohort and each of its batches may have had a word of its own, so the result's provenance supplies
them. Where it records no word, as in versions that guessed, what was filled in shows it.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

from kinmul.data import history
from kinmul.data.cohorts import absent
from kinmul.data.cohorts.absent_steps import (
    ADDED_SITES,
    FILLED_CALLS,
    FILLED_SITES,
    declared_word,
    has_gaps_by_guess,
    was_filled_by_guess,
)
from kinmul.data.cohorts.reading import Reading
from kinmul.data.labels import ABSENT, APPEND, Step


@dataclass(frozen=True)
class Words:
    on_reading: list[str | None]  # for A, and for B if there is one
    of_batches: list[str | None]
    on_aligning: str | None  # as --absent takes it. It may override the word that a cohort was stored with
    caveats: tuple[str, ...] = ()


def choose(recorded: Sequence[Sequence[Step]], reading: Reading, cohorts: int, batches: int) -> Words:
    """Returns the provenance's words, unless the user has given one that contradicts them."""
    given, found = reading.absent_words, _from_steps(recorded, cohorts, batches)
    if any(recorded) and _agree(given, found, recorded[:cohorts]):
        if "missing" not in given:
            return found
        # An earlier version may not have asked for the word that the user gives now.
        on_reading = [word or "missing" for word in found.on_reading]
        return replace(
            found, on_reading=list(on_reading), on_aligning=found.on_aligning or ",".join(on_reading)
        )
    if cohorts == 1 and batches:  # as in the command that appended them
        first, of_batch = absent.words_for(reading, [False, True])
        return Words([first], [of_batch] * batches, None)
    words = absent.words_for(reading, [True] * cohorts)
    return Words(words, [words[0]] * batches, reading.absent)


def _agree(given: list[str], found: Words, recorded: Sequence[Sequence[Step]]) -> bool:
    """Whether each given word was declared for its cohort, or has the effect that the provenance shows."""
    cohorts, last = len(recorded), (found.on_aligning or "missing,missing").split(",")
    if cohorts == 2 and given == ["missing"]:  # a lone `missing` overrides no cohort's word
        return True
    fitting = [
        {first or "missing", final, *(str(step.value) for step in steps if step.step == ABSENT)}
        for first, final, steps in zip(found.on_reading, last, recorded, strict=False)
    ]
    of_batches = {word or "missing" for word in found.of_batches}
    if cohorts == 1 and of_batches:
        fitting = [fitting[0] | {"missing"}, of_batches]
    if len(given) == 2:
        return len(fitting) == 2 and all(word in own for word, own in zip(given, fitting, strict=True))
    return set(given) <= of_batches.union(*fitting)


def _from_steps(recorded: Sequence[Sequence[Step]], cohorts: int, batches: int) -> Words:
    on_reading, on_aligning, guessed = [], [], False
    for steps, others in list(zip(recorded, reversed(recorded), strict=True))[:cohorts]:
        filled = {what for step in steps if step.step in (ABSENT, ADDED_SITES) for what in step.counts}
        is_aligned = any(step.step == "align" for step in steps)
        # Version 0.2.0 recorded `ref` only with what it had filled in, and aligned without that word.
        declarations = [step for step in steps if not (step.value == "ref" and step.counts)]
        declared = [word for step in declarations if (word := declared_word([step]))]
        inferred = _word(filled, is_needed=is_aligned)
        on_reading.append(declared[0] if declared else inferred)
        unfilled = is_aligned and FILLED_SITES not in filled
        on_aligning.append(declared[-1] if declared else "missing" if unfilled else inferred)
        of_other = next((step.counts for step in reversed(others) if step.step == "align"), {})
        lacked = "dropped_unshared" in of_other
        guessed |= was_filled_by_guess(steps) or (is_aligned and lacked and not declared_word(steps))
    guessed |= any(has_gaps_by_guess(step) for step in recorded[0] if step.step == APPEND)
    words = ",".join(word or "missing" for word in on_aligning) if any(on_aligning) else None
    caveat = (
        "Nobody declared what the sites mean that a file does not list, so they were read as they were for "
        "the result. If a file has only variant sites, or was filtered, compute it again with --absent."
    )
    return Words(on_reading, of_batches(recorded[0], batches), words, (caveat,) if guessed else ())


def of_batches(steps: Sequence[Step], count: int) -> list[str | None]:
    """Returns the words of so many batches. Earlier versions recorded only what was filled in."""
    words = [
        declared_word(history.of_batch(steps, number)) or _word(set(step.counts), is_needed=True)
        for number, step in enumerate((step for step in steps if step.step == APPEND), 2)
    ]
    return [*words, *["missing"] * count][:count]


def _word(counts: set[str], *, is_needed: bool) -> str | None:
    """Returns the word that has the effect which these counts show."""
    if FILLED_CALLS in counts:
        return "merged"
    if FILLED_SITES in counts:
        return "ref"
    return "missing" if is_needed else None
