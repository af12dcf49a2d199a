"""Recognises files that list only where their samples differ from the reference, and applies --absent.

Variant callers write no line for a site at which everybody is 0/0, and `bcftools merge` writes ./. for a
person whose own file lacked the site. Such a site may just as well not have been sequenced. If it is left
out, the sites that remain depend on the person's genotypes, and relatives look like strangers.
journal/absent-sites.md has the measurements behind the thresholds.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from kinmul.data.cohorts.alignment import Alignment, align_markers, could_be_same
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.endings import READERS
from kinmul.data.labels import ABSENT, Marker, SourceLabels, naming, places, recorded_autosomes
from kinmul.data.packing import MISSING, ZEROS, count_by_sample, missing_as_zero
from kinmul.errors import Refused

FEW = 20  # samples. More than these carry nearly every variant that matters to kinship
_EVIDENCE = 20  # calls or sites, below which a lack of 0/0 may be chance
_EVIDENCE_OF_ONE = 100  # the same for one sample, which is among many that could be unlucky
_PREDICTORS = 2048  # of a panel's samples. So many say well enough how often people are 0/0
_STRAY = 0.05  # 0/0 calls for each 0/1 call. Splitting multi-allelic sites makes a few
_SOME = "samples_without_ref_calls"  # in a report, if other samples have them
_FROM_CALLERS = tuple(ending for ending, reader in READERS.items() if reader in ("vcf", "vcz"))

Counts = NDArray[np.int64]  # (anything, 4): of calls with 0, 1 and 2 copies, and of missing calls


def settle_calls(source: Source, reading: Reading) -> Source:
    """Refuses a cohort with samples that have no 0/0 calls, or reads it as --absent says."""
    if not _names_alleles(source) or _recorded(source):
        return source
    # For other formats a pass over all samples would cost as much as reading them.
    if not (_is_from_caller(source) or _lacking(_count_samples(source, [next(source.spans())])).any()):
        return source
    counts = _count_samples(source, list(source.spans()))
    merged = source.steps[0].samples > 1  # in one person's own file, ./. is a call that failed
    lacking = _lacking(counts, 1 if reading.absent else _EVIDENCE)
    gaps = lacking & (counts[:, MISSING] > 0) & merged
    if not (gaps.any() or (lacking.all() and _is_from_caller(source))):
        return source
    if reading.absent is None:
        who = ""
        if not lacking.all() and source.labels.samples:
            who = f" for {gaps.sum():,} of its samples, such as {source.labels.samples[int(gaps.argmax())]}"
        raise _ambiguous(f"{source.name} has next to no 0/0 calls{who}", with_gaps=bool(gaps.any()))
    report = {} if lacking.all() else {_SOME: int(gaps.sum())}
    if reading.absent == "missing" or not gaps.any():
        return source.after(ABSENT, reading.absent, report)
    filled = replace(
        source, read=lambda lo, hi: missing_as_zero(source.read(lo, hi), source.markers, gaps[lo:hi])
    )
    report["absent_calls_taken_for_ref"] = int(counts[gaps, MISSING].sum())
    return filled.after(ABSENT, "ref", report)


def refuse_stored_gaps(source: Source, missing_calls: int, reading: Reading) -> None:
    """Refuses a merged file that was stored unasked, over HTTP or by an earlier version."""
    if reading.absent == "missing" or _recorded(source) or source.samples == 1 or not _names_alleles(source):
        return
    worth_counting = 10 * missing_calls > source.samples * source.markers
    if worth_counting and _lacking(source.count_codes().sum(axis=0, keepdims=True))[0]:
        raise Refused(
            "bad-input",
            f"{source.name} has next to no 0/0 calls, so its missing calls may stand for them; upload its "
            "files again with --absent ref, or pass --absent missing if those calls are unknown",
        )


def settle_sites(a: Source, b: Source, reading: Reading) -> tuple[Source, Source, Alignment | None]:
    """Before two cohorts are aligned, refuses one that lacks its 0/0 sites, or does as --absent says.

    Also returns their alignment, if it has found that on the way.
    """
    doubtful = [side.samples <= FEW or _meaning(side, reading) == "ref" for side in (a, b)]
    if not (any(doubtful) and _names_alleles(a) and _names_alleles(b)):
        return a, b, None
    found = align_markers(_markers(a), _markers(b), autosomes=recorded_autosomes(a.steps + b.steps))
    if not found.a_columns:  # aligning refuses that
        return a, b, found
    turned = replace(found, a_columns=found.b_columns, b_columns=found.a_columns)
    left = _settle_side(a, b, found, reading) if doubtful[0] else a
    right = _settle_side(b, a, turned, reading) if doubtful[1] else b
    return left, right, found if left is a and right is b else None


def _settle_side(side: Source, other: Source, found: Alignment, reading: Reading) -> Source:
    meaning = _meaning(side, reading)
    if meaning == "missing" or len(found.b_columns) == other.markers:
        return side
    # A file in which only some samples lack their 0/0 calls has the sites of the others.
    known = _recorded(side) and _SOME not in side.report
    if not (
        (known or _lacks_sites(side, other, found, reading)) and (absent := _absent_markers(side, other))
    ):
        return side
    if meaning is None:
        raise _ambiguous(
            f"{side.name} lacks {len(absent):,} markers of {other.name}, and has next to none at which all "
            "its samples are 0/0",
            with_gaps=False,
        )
    _refuse_unknown_reference(side, other, found)
    # An exome, or a file of another genome build, lacks most sites for another reason than being 0/0.
    expected = round(float((1 - _share_of_zeros(other.count_codes()) ** side.samples).sum()))
    expected = min(expected, len(found.a_columns) + len(absent))
    if 3 * len(found.a_columns) < expected:
        what = f"for --absent ref, {side.name} is expected to list more sites of {other.name}: it has"
        remedy = "check the genome build, and use --extract to keep to the regions that were sequenced"
        reading.refuse_loss(len(found.a_columns), expected, what, remedy)
    wider = side.take([*range(side.markers), *[ZEROS] * len(absent)])
    wider = replace(wider, labels=replace(side.labels, markers=_markers(side) + absent))
    return wider.after(ABSENT, "ref", {"absent_sites_taken_for_ref": len(absent)})


def _lacks_sites(side: Source, other: Source, found: Alignment, reading: Reading) -> bool:
    """Whether, of the shared markers, far fewer have no carrier in `side` than the other cohort predicts."""
    own = side.count_codes()[found.a_columns]
    if _lacking(own.sum(axis=0, keepdims=True), 1 if reading.absent else _EVIDENCE)[0]:
        return True
    without_carrier = int((own[:, 1] + own[:, 2] == 0).sum())
    if reading.absent and _is_from_caller(side) and not without_carrier:
        return side.samples <= FEW or (side.samples <= other.samples and not _recorded(other))
    if side.samples > min(FEW, other.samples) or 4 * without_carrier >= len(own):
        return False
    if other.samples > _PREDICTORS:
        other = replace(other, labels=SourceLabels()).take_samples(range(_PREDICTORS))
    theirs = other.count_codes()[found.b_columns]
    # The chance that as many of the other cohort's samples, drawn without replacement, are all 0/0.
    zeros, called = np.where(found.swapped, theirs[:, 2], theirs[:, 0]), theirs[:, :MISSING].sum(axis=1)
    chances = [np.maximum(zeros - drawn, 0) / np.maximum(called - drawn, 1) for drawn in range(side.samples)]
    expected = float(np.prod(chances, axis=0).sum())
    return expected >= _EVIDENCE and 4 * without_carrier < expected


def _absent_markers(side: Source, other: Source) -> list[Marker]:
    """The other cohort's markers that the files of `side` do not list, on the chromosomes that they do."""
    ours, theirs = _markers(side), _markers(other)
    autosomes = recorded_autosomes(side.steps + other.steps)
    own_places, their_places = places(ours, theirs, autosomes=autosomes)
    listed = defaultdict(list)
    for place, marker in zip(own_places, ours, strict=True):
        listed[place].append(marker)
    name = naming((ours, theirs), autosomes)
    left_out = {(name(chromosome), at) for chromosome, positions in side.left_out.items() for at in positions}
    chromosomes = {chromosome for chromosome, _ in listed}
    return [
        marker
        for place, marker in zip(their_places, theirs, strict=True)
        if place[0] in chromosomes and marker.position and place not in left_out
        if not any(could_be_same(marker, each) for each in listed.get(place, ()))
    ]


def _refuse_unknown_reference(side: Source, other: Source, found: Alignment) -> None:
    if swapped := sum(found.swapped):
        raise Refused(
            "bad-input",
            f"--absent ref needs the reference allele of each site that {side.name} lacks, but {other.name} "
            f"has REF and ALT the other way round at {swapped:,} of the {len(found.swapped):,} sites that "
            "they share; set its reference alleles (`plink2 --ref-from-fa force --fa GENOME`)",
        )
    dropped = sum(count for what, count in side.report.items() if what.startswith("dropped"))
    if dropped > side.report.get("dropped_not_autosomal", 0) + sum(map(len, side.left_out.values())):
        raise Refused(
            "bad-input",
            f"markers were dropped when {side.name} was stored, and --absent ref would take them for 0/0; "
            "name its files instead",
        )


def _lacking(counts: Counts, evidence: int = _EVIDENCE) -> NDArray[np.bool_]:
    """Which samples have next to no 0/0 calls. `evidence` is how many other calls show that of them all."""
    zeros, others = counts[:, 0], counts[:, 1] + counts[:, 2]
    stray = _STRAY * counts[:, 1]  # and not of 1/1, which most calls are if the common allele is counted
    if others.sum() >= evidence and zeros.sum() <= stray.sum():
        return np.ones(len(counts), bool)
    return np.asarray((others >= _EVIDENCE_OF_ONE) & (zeros <= stray))


def _ambiguous(finding: str, *, with_gaps: bool) -> Refused:
    absent = "./. and the sites that it does not list" if with_gaps else "the sites that it does not list"
    return Refused(
        "bad-input",
        f"{finding}, so it seems to hold only variant sites, as callers write them, and relatives would be "
        f"missed; pass --absent ref if {absent} mean 0/0, or --absent missing if they are unknown",
    )


def _count_samples(source: Source, spans: Sequence[tuple[int, int]]) -> Counts:
    return np.concatenate(list(source.each_chunk(count_by_sample, spans)))


def _share_of_zeros(counts: Counts) -> NDArray[np.float64]:
    called = counts[:, :MISSING].sum(axis=1)
    return np.where(called, counts[:, 0] / np.maximum(called, 1), 1.0)


def _meaning(source: Source, reading: Reading) -> object:
    return reading.absent or _recorded(source)


def _recorded(source: Source) -> object:
    """What --absent said when the files were read, if they were found to need it."""
    return next((step.value for step in source.steps if step.step == ABSENT), None)


def _markers(source: Source) -> list[Marker]:
    return source.labels.markers or []


def _names_alleles(source: Source) -> bool:
    return bool(source.labels.markers and source.labels.markers[0].counted)


def _is_from_caller(source: Source) -> bool:
    return any(name.endswith(_FROM_CALLERS) for name in source.files)
