"""Joins two cohorts that have been brought to the same markers. See journal/merging-two-cohorts.md."""

from collections import Counter
from dataclasses import replace

from kinmul.data import history, species
from kinmul.data.cohorts.absent_steps import (
    FILLED_SITES,
    LOST_PAR,
    MEAN_ZEROS,
    NEVER_ALIGNED,
    UNSHARED_CHROMOSOMES,
    declared_word,
)
from kinmul.data.cohorts.batch_notes import WHY_DROPPED
from kinmul.data.cohorts.batches import joined, without_row_numbers
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.labels import (
    ABSENT,
    COUNTS_FIRST,
    MERGE,
    MOST_NOTES,
    NO_FAMILY,
    is_haploid,
    with_chromosomes,
)
from kinmul.errors import Refused

_WHY_DROPPED = WHY_DROPPED | {"dropped_unshared": "that the other cohort lacks"}


def merged(a: Source, b: Source, reading: Reading) -> Source:
    """Returns A's samples and then B's, with A's marker labels and the record of both."""
    a, b = without_row_numbers(a), without_row_numbers(b)
    _refuse_unlike(a, b)
    whole = joined([a, b])
    if a.labels.markers and b.labels.markers:
        markers = with_chromosomes(a.labels.markers, b.labels.markers)
        whole = replace(whole, labels=replace(whole.labels, markers=markers))
    if not reading.allow_duplicate_ids:
        _refuse_shared_ids(a, b)
    counts = {"samples_of_first": a.samples, "samples_of_second": b.samples}
    whole = whole.after(MERGE, f"{a.origin} and {b.origin}", counts)
    # What later commands need to know of the parts becomes the merged cohort's own steps.
    if declared := species.recorded(a.steps + b.steps):
        whole = whole.noting(declared.steps(whole.samples, whole.markers))
    words = {declared_word(a.steps), declared_word(b.steps)}
    if "missing" in words or words <= set(MEAN_ZEROS):
        whole = whole.after(ABSENT, "missing" if "missing" in words else "ref", {})
    labelled = a if a.labels.markers else b
    kept = (step for step in labelled.steps if step.step in (COUNTS_FIRST, species.UNNAMED_CONTIGS))
    report = Counter(a.report) + Counter(b.report)
    # Other dropped markers forbid filling in absent sites. A chromosome that has gone wholly is never filled.
    del report["dropped_on_other_chromosomes"], report["dropped_on_excluded_chromosomes"]
    del report[UNSHARED_CHROMOSOMES], report[NEVER_ALIGNED]
    return replace(
        whole,
        name=f"the merge of {a.name} and {b.name}",
        files=(a.files + b.files)[:MOST_NOTES],
        report={
            what: count for what, count in report.items() if what.startswith(("dropped", "samples", LOST_PAR))
        },
        steps=(*whole.steps, *kept, *history.of_parts(a.steps, b.steps)),
    )


def losses(part: Source) -> str | None:
    """Says what a cohort has lost, and what was corrected in it, since the merging command opened it."""
    opened = max(at for at, step in enumerate(part.steps) if step.step in ("read", "stored"))
    first, counts = part.steps[opened], sum((Counter(step.counts) for step in part.steps[opened:]), Counter())
    added = counts[FILLED_SITES]
    sentences = [
        f"Of {part.name}, {part.samples:,} of {first.samples:,} samples and {part.markers - added:,} of "
        f"{first.markers:,} markers were kept."
    ]
    if reasons := [f"{counts[what]:,} {why}" for what, why in _WHY_DROPPED.items() if counts[what]]:
        sentences.append(f"Aligning left out {', '.join(reasons)}.")
    if turned := counts["swapped"] + counts["flipped"] + counts["flipped_and_swapped"]:
        sentences.append(f"The alleles or the strand of {turned:,} differed between the two.")
    if added:
        sentences.append(f"It was given 0/0 at {added:,} sites that it does not list.")
    is_whole = (part.samples, part.markers) == (first.samples, first.markers)
    return None if is_whole and not sentences[1:] else " ".join(sentences)


def _refuse_unlike(a: Source, b: Source) -> None:
    if bool(a.labels.samples) != bool(b.labels.samples):
        named, bare = (a, b) if a.labels.samples else (b, a)
        raise Refused(
            "bad-input", f"{named.name} has sample IDs and {bare.name} has none; give both IDs, or neither"
        )
    one, other = species.recorded(a.steps), species.recorded(b.steps)
    if (one and other and one != other) or is_haploid(a.steps) != is_haploid(b.steps):
        raise Refused(
            "bad-input",
            f"{a.name} declares {one or 'no species'} and {b.name} {other or 'no species'}; if they are of "
            "one species, give its number of autosomes with --chr-set",
        )


def _refuse_shared_ids(a: Source, b: Source) -> None:
    """Refuses a sample ID that both cohorts have.

    Each cohort's own duplicates were allowed before. A sample without a family fits any FID.
    """
    families: dict[str, set[str]] = {}
    for row, iid in enumerate(a.labels.samples or ()):
        families.setdefault(iid, set()).add(a.labels.fid(row))
    shared = [
        iid
        for row, iid in enumerate(b.labels.samples or ())
        if iid in families
        and (b.labels.fid(row) == NO_FAMILY or families[iid] & {b.labels.fid(row), NO_FAMILY})
    ]
    if shared:
        raise Refused(
            "bad-input",
            f"{a.name} and {b.name} both have {len(shared):,} sample IDs, such as {shared[0]!r}; give each "
            "sample an ID of its own, leave them out of one cohort first, or pass --allow-duplicate-ids",
        )
