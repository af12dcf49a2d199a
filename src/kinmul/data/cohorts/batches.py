"""Gives a batch of new samples the markers of the cohort that it is to join, and joins their rows."""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import replace
from functools import cache
from itertools import accumulate, takewhile
from typing import Any

import numpy as np

from kinmul.arithmetic.kernel import Packed
from kinmul.data.cohorts import absent
from kinmul.data.cohorts.absent_steps import UNKNOWN_SITES, WITHOUT_CALLS
from kinmul.data.cohorts.pairing import pair
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source, describe
from kinmul.data.cohorts.sources import Genotypes, read_source
from kinmul.data.cohorts.view import Numbers, View
from kinmul.data.labels import APPEND, SourceLabels, Step, pedigree_of
from kinmul.data.packing import MISSING, ZEROS, pack
from kinmul.data.tallies import Weights
from kinmul.errors import Refused

# The filters that do something else to a part than to the whole cohort, each with the count of what it drops.
_DROPS = {
    "keep": "samples_not_kept",
    "remove": "samples_removed",
    "mind": "samples_often_missing",
    "geno": "dropped_often_missing",
    "hwe": "dropped_out_of_equilibrium",
    "maf": "dropped_rare",
}


def read_batch(genotypes: Genotypes, reading: Reading) -> Source:
    """Opens a batch. Of two words in --absent, the first is the cohort's and the second is the batch's."""
    return read_source(genotypes, replace(reading, absent=absent.words_for(reading, [False, True])[1]))


def fit(cohort: View, batch: Source, reading: Reading) -> Source:
    """A batch that differs is aligned if `reading` says so, and else refused.

    The cohort's markers cannot change, so the batch gets missing calls at those that cannot be matched.
    """
    try:
        return pair(cohort, batch, replace(reading, align=False))[1]
    except Refused:
        if not reading.align:
            raise
    cohort = absent.declare(cohort, absent.words_for(reading, [False, True])[0])
    matched, batch = pair(cohort, batch, reading, a_is_fixed=True)
    if not (isinstance(matched, View) and (lacking := cohort.markers - matched.markers)):
        return batch
    what = f"{batch.name} and {cohort.name} ({describe(matched.steps[-1].counts)}): --align matches"
    reading.refuse_loss(matched.markers, cohort.markers, what, "check that both are on the same genome build")
    if batch.missing == "refuse":
        raise Refused(
            "bad-input",
            f"{what} {matched.markers:,} of the cohort's {cohort.markers:,} markers; pass --missing pairwise "
            f"to give the new samples missing calls at the other {lacking:,}",
        )
    columns = np.full(cohort.markers, ZEROS)
    columns[matched.columns] = np.arange(matched.markers)
    spread, gaps = batch.take(columns.tolist()), pack(MISSING * (columns == ZEROS)[None])
    whole = replace(
        spread,
        read=lambda lo, hi: spread.read(lo, hi) | gaps,
        labels=replace(batch.labels, markers=cohort.labels.markers),
    )
    unlisted = matched.steps[-1].counts.get("dropped_unshared", 0)
    return whole.after(APPEND, cohort.origin, {WITHOUT_CALLS: lacking, UNKNOWN_SITES: unlisted})


def stacked(parts: Sequence[Source]) -> Source:
    """Their rows one below the other, without labels. Each part still refuses its own missing calls."""
    *starts, end = accumulate((part.samples for part in parts), initial=0)

    def read(lo: int, hi: int) -> Packed:
        rows = [
            part.packed(max(0, lo - start), hi - start)
            for part, start in zip(parts, starts, strict=True)
            if lo <= start + part.samples and start <= hi
        ]
        return np.concatenate(rows) if rows[1:] else rows[0]

    return replace(parts[0], samples=end, read=read, missing="pairwise", labels=SourceLabels())


def read_grown(
    first: Genotypes,
    batches: Sequence[Genotypes],
    reading: Reading,
    recorded: Sequence[Step] = (),
    only_batches: Collection[str] = (),
    words: Sequence[str | None] = (),
) -> Source:
    """What uploading and appending these has made. Its samples and calls are yet to be filtered.

    But a part gets those filters that the cohort's `recorded` steps show it to have had by itself.
    `words` are those of --absent for the first upload and for each batch.
    """
    words = words or [reading.absent] * (1 + len(batches))
    appends = [at for at, each in enumerate(recorded) if each.step == APPEND]
    for count in reversed(range(1, len(appends))):
        since = appends[count - 1] + 1
        if _DROPS.keys() & {each.step for each in recorded[since : appends[count]]}:  # it was filtered midway
            early = recorded[: appends[count]]
            first = read_grown(first, batches[:count], reading, early, only_batches, words)
            batches, recorded, words = batches[count:], recorded[since:], [None, *words[1 + count :]]
            break
    own = _own_filters(recorded) + [set()] * (1 + len(batches))
    of_first, *of_batches = (_without(reading, _DROPS.keys() - each) for each in own)
    old = read_source(first, replace(_without(of_first, only_batches), align=False, absent=words[0]))
    described: dict[str, Any] = {name: getattr(old, name) for name in ("name", "labels", "report", "steps")}
    cohort = View.of(_AllSamples(old), np.arange(old.samples), **described)
    # The appends were accepted, so the cohort kept to its own markers whatever its word is.
    cohort = absent.declare(cohort, "missing")
    parts = [old]
    for batch, each, word in zip(batches, of_batches, words[1:], strict=False):
        own_reading = replace(each, absent=word)
        parts.append(fit(cohort, read_source(batch, own_reading), own_reading))
    ids = [part.labels for part in parts]
    labels = SourceLabels(
        [iid for own in ids for iid in own.samples or ()] if all(own.samples for own in ids) else None,
        [fid for part in parts for fid in part.labels.families or ["0"] * part.samples]
        if any(own.families for own in ids)
        else None,
        old.labels.markers,
        pedigree_of(part.labels.pedigree or "U" * part.samples for part in parts),
    )
    sizes = list(accumulate(part.samples for part in parts))
    steps = [
        Step(APPEND, part.origin, size, old.markers, part.report)
        for part, size in zip(parts, sizes, strict=True)
    ]
    return replace(stacked(parts), labels=labels, steps=(*old.steps, *steps[1:]))


def left_to_filter(reading: Reading, recorded: Sequence[Step], only_batches: Collection[str] = ()) -> Reading:
    """Without the options that `read_grown` gives to parts, unless the whole cohort has had them too."""
    of_whole = {step.step for step in takewhile(lambda step: step.step != APPEND, reversed(recorded))}
    if _own_filters(recorded) and "align" not in of_whole:
        reading = replace(reading, align=False)
    earlier = (_DROPS.keys() & {step.step for step in recorded}).union(*_own_filters(recorded))
    return _without(reading, earlier - of_whole | set(only_batches))


def filters_apart(sides: Sequence[Sequence[Step]]) -> tuple[list[set[str]], set[str]]:
    """By two cohorts' steps: the filters that each has had by itself, and those that they had together."""

    def since(steps: Sequence[Step], *ends: str) -> set[str]:
        return _DROPS.keys() & {
            step.step for step in takewhile(lambda s: s.step not in ends, reversed(steps))
        }

    together = set.intersection(*(since(steps, APPEND, "stored") for steps in sides))
    own = []
    for steps in sides:
        opened = max((at for at, step in enumerate(steps) if step.step in (APPEND, "stored")), default=-1)
        own.append(since(steps[: opened + 1], APPEND) | since(steps, APPEND) - together)
    return own, together


def only_filters(reading: Reading, options: Collection[str]) -> Reading:
    """Without its other filters of samples and calls."""
    return _without(reading, _DROPS.keys() - options)


def lists_of_batches(steps: Sequence[Step]) -> set[str]:
    """The choices of markers that a grown cohort has never had, so that only its batches can have."""
    names = {step.step for step in steps}
    return {"chr", "extract", "exclude"} - names if APPEND in names else set()


def _own_filters(steps: Sequence[Step]) -> list[set[str]]:
    """Of a grown cohort's first upload, and of each batch. A batch's step has only what they dropped."""
    appends = [step for step in steps if step.step == APPEND]
    of_first = _DROPS.keys() & {step.step for step in takewhile(lambda step: step.step != APPEND, steps)}
    of_batches = [{option for option, count in _DROPS.items() if step.counts.get(count)} for step in appends]
    return [of_first, *of_batches] if appends else []


def _without(reading: Reading, options: Iterable[str]) -> Reading:
    unset: dict[str, Any] = dict.fromkeys(options)
    return replace(reading, **unset)


class _AllSamples:
    """A source as a `Countable`, for a view that has all its samples."""

    def __init__(self, source: Source) -> None:
        self._source, self.markers = source, source.markers
        self._counts = cache(source.count_codes)

    def count_codes(self, rows: Numbers, columns: Numbers) -> Numbers:
        return self._counts()[columns]

    def tally(self, rows: Numbers, weights: Weights) -> Numbers:
        return self._source.tally(weights)
