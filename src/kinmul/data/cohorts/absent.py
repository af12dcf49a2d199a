"""Applies --absent to files that list only where their samples differ from the reference, or refuses them.

Variant callers write no line for a site at which everybody is 0/0, and `bcftools merge` writes ./. for a
person whose own file lacked the site. Such a site may just as well not have been sequenced. If it is left
out, the sites that remain depend on the person's genotypes, and relatives look like strangers.
`variant_sites.py` recognises such files.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace
from itertools import compress
from operator import or_

import numpy as np
from numpy.typing import NDArray

from kinmul.data.cohorts import merged_groups, variant_sites
from kinmul.data.cohorts.alignment import FEW, Alignment, alignment_of, could_be_same
from kinmul.data.cohorts.name_lists import marker_names
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.cohorts.spellings import respelt
from kinmul.data.cohorts.variant_sites import (
    EVIDENCE,
    MOST_LOST,
    SMALL_STUDY,
    UNCALLED_BLOCKS,
    VARIANT_SITES,
    Counts,
    gaps_replace_zeros,
    is_from_caller,
    samples_without_zeros,
)
from kinmul.data.labels import ABSENT, APPEND, MOST_NOTES, Marker, naming, places, recorded_autosomes
from kinmul.data.packing import MISSING, ZEROS, count_by_sample, missing_as_zero
from kinmul.errors import Refused

_SOME = "samples_without_ref_calls"  # in a report, if other samples have them
_FILLED = "absent_calls_taken_for_ref"
_JUDGED_SINGLY = 3  # samples with many gaps. So few hardly predict each other's 0/0 calls

Side = tuple[Source, Source, Alignment]  # a cohort, the other, and the columns that they share


def settle_calls(source: Source, reading: Reading) -> Source:
    """Refuses a cohort with samples that have no 0/0 calls, or reads it as --absent says."""
    if not _needs_counting(source, reading):
        return source
    counts = _count_samples(source, list(source.spans()))
    merged = source.steps[0].samples > 1  # in one person's own file, ./. is a call that failed
    lacking = samples_without_zeros(counts, 1 if reading.absent else EVIDENCE)
    if merged and not lacking.all():
        lacking |= _merged_with_rejected_sites(source, counts, reading)
        lacking |= merged_groups.with_gaps_for_zeros(source, counts)
    gaps = lacking & (counts[:, MISSING] > 0) & merged
    if not source.labels.names_counted_alleles and (gaps.any() or lacking.all()):
        raise Refused(
            "bad-input",
            f"--absent ref needs to know the reference allele, and {source.name} does not name it; fill in "
            "its 0/0 calls and sites yourself, or give its VCF",
        )
    if not (gaps.any() or (lacking.all() and is_from_caller(source))):
        return source
    if reading.absent is None:
        who = ""
        if not lacking.all() and source.labels.samples:
            who = f" for {gaps.sum():,} of its samples, such as {source.labels.samples[int(gaps.argmax())]}"
        raise _ambiguous(f"{source.name} has next to no 0/0 calls{who}", with_gaps=bool(gaps.any()))
    report = {} if lacking.all() else {_SOME: int(gaps.sum())}
    if reading.absent == "missing" or not gaps.any():
        return source.after(ABSENT, reading.absent, report)
    if _has_step(source, UNCALLED_BLOCKS):
        raise _uncalled_blocks(source)
    filled = replace(
        source, read=lambda lo, hi: missing_as_zero(source.read(lo, hi), source.markers, gaps[lo:hi])
    )
    return filled.after(ABSENT, "ref", report | {_FILLED: int(counts[gaps, MISSING].sum())})


def _needs_counting(source: Source, reading: Reading) -> bool:
    """A pass over all samples costs as much as reading them, so it is made only where it can matter."""
    if not source.labels.names_counted_alleles:
        return reading.absent == "ref"
    may_pass = reading.missing != "refuse" or reading.absent or reading.drops_missing_calls
    if may_pass or is_from_caller(source):
        return True
    # Any gap will be refused as a missing call. The first chunk may give that refusal a better reason.
    return bool(samples_without_zeros(_count_samples(source, [next(source.spans())])).any())


def _merged_with_rejected_sites(source: Source, counts: Counts, reading: Reading) -> NDArray[np.bool_]:
    """Which samples have ./. for 0/0, although their caller wrote its rejected candidates as 0/0."""
    suspects = np.asarray(counts[:, 0] < np.minimum(counts[:, MISSING], counts[:, 1] + counts[:, 2]))
    if not suspects.any():
        return suspects
    zeros, ones, twos, _ = counts.sum(axis=0)
    if (
        reading.absent
        and is_from_caller(source)
        and suspects.all()
        and 2 * zeros < min(2 * ones, ones + twos)
    ):
        return suspects
    if len(rows := np.flatnonzero(suspects).tolist()) > _JUDGED_SINGLY:
        return np.asarray(suspects & gaps_replace_zeros(source.take_samples(rows).count_codes()))
    everybody = source.count_codes()
    for row in rows:
        own = source.take_samples([row]).count_codes()
        suspects[row] = variant_sites.is_never_zero_beside_carriers(own, everybody - own)
    suspects[rows] |= gaps_replace_zeros(source.take_samples(rows).count_codes())
    return suspects


def refuse_stored_gaps(source: Source, missing_calls: int, reading: Reading) -> None:
    """Refuses a merged file that was stored unasked, or with another --absent than is now given."""
    if (
        (reading.absent, _recorded(source)) == ("ref", "missing")
        and missing_calls
        and source.steps[0].samples > 1
    ):
        raise Refused(
            "bad-input",
            f"{source.name} was stored with --absent missing, so --absent ref cannot make its ./. calls 0/0; "
            "upload its files again with --absent ref, or if that is meant for another cohort, upload that "
            "one with it and leave it out here",
        )
    if (
        reading.absent == "missing"
        or _recorded(source)
        or source.samples == 1
        or not source.labels.names_counted_alleles
    ):
        return
    gaps_were_dropped = is_from_caller(source) and any(
        "dropped_often_missing" in step.counts for step in source.steps
    )
    if 10 * missing_calls <= source.samples * source.markers and not gaps_were_dropped:
        return
    counts = source.count_codes()
    is_merged = samples_without_zeros(counts.sum(axis=0, keepdims=True))[0] or gaps_replace_zeros(counts)
    if not is_merged and source.samples <= FEW:
        by_sample = [source.take_samples([row]).count_codes().sum(axis=0) for row in range(source.samples)]
        is_merged = _merged_with_rejected_sites(source, np.array(by_sample), reading).any()
    if is_merged:
        raise Refused(
            "bad-input",
            f"{source.name} has next to no 0/0 calls, so its missing calls may stand for them; upload its "
            "files again with --absent ref, or pass --absent missing if those calls are unknown",
        )


def settle_sites(
    a: Source, b: Source, reading: Reading, *, a_is_fixed: bool
) -> tuple[Source, Source, Alignment | None]:
    """Before two cohorts are aligned, refuses one that lacks its 0/0 sites, or does as --absent says.

    Also returns their alignment, if it has found that on the way.
    """
    if not (a.labels.markers and b.labels.markers):
        return a, b, None
    found = alignment_of(a, b)
    if not found.a_columns:  # aligning refuses that
        return a, b, found
    turned = replace(found, a_columns=found.b_columns, b_columns=found.a_columns)
    sides = (a, b, found), (b, a, turned)
    lacking = [_lacks_sites(*each, reading) and not _is_typed_herd(*each, reading) for each in sides]
    doubtful = _in_doubt(sides, lacking, reading)
    if not (a.labels.names_counted_alleles and b.labels.names_counted_alleles):
        for each in compress(sides, map(or_, lacking, doubtful)):
            _refuse_without_reference(*each)
        return a, b, found
    if reading.absent == "ref" and not any(lacking) and not all(doubtful):
        lacking = [
            doubtful[0] or (not a_is_fixed and _could_be_meant(*sides[0], reading)),
            doubtful[1] or _could_be_meant(*sides[1], reading),
        ]
    elif any(doubtful):
        raise _may_be_cut_out(*sides[doubtful.index(True)][:2], reading)
    if lacking[0] and a_is_fixed:
        _refuse_too_few_sites(a, b, reading)
    elif a_is_fixed and not a.stands_in and _lacks_foreigners_sites(*sides[0], reading):
        raise Refused(
            "bad-input",
            f"{a.name} has only variant sites, and lacks many of those of {b.name}, as for another ancestry; "
            "compare the two as cohorts of their own with --align --absent ref, or pass --absent missing to "
            "leave those sites out, which distorts kinships",
        )
    lacking[0] = not a_is_fixed and (lacking[0] or _lacks_foreigners_sites(*sides[0], reading))
    lacking[1] = lacking[1] or _lacks_foreigners_sites(*sides[1], reading)
    left = _with_absent_sites(a, b, found, reading) if lacking[0] else a
    right = _with_absent_sites(b, a, turned, reading) if lacking[1] else b
    return left, right, found if left is a and right is b else None


def _lacks_sites(side: Source, other: Source, found: Alignment, reading: Reading) -> bool:
    if _meaning(side, reading) == "missing":
        return False
    if _is_known_to_lack_sites(side):
        return True
    if len(found.b_columns) == other.markers or side.stands_in:
        return False
    # Those who remain are 0/0 wherever only the others had a variant, as if they had been typed.
    return variant_sites.lacks_sites(side, other, found) or (
        _has_lost_samples(side, other, found) and _lacks_rare_sites(side, other, found, reading)
    )


def _in_doubt(sides: Sequence[Side], lacking: list[bool], reading: Reading) -> list[bool]:
    """Which look like parts of joint files. So do typed foreigners who were filtered by frequency."""
    absent = [
        _lost_rare_sites(*sides[at], reading) if _is_small(sides[at][0]) and not lacking[at] else []
        for at in (0, 1)
    ]
    if all(absent) and all(side.samples <= FEW for side, _, _ in sides):  # each hides the other's excess
        return [True, True]
    return [
        bool(absent[at]) and _is_better_filled(*sides[at], absent[at], other_lacks_sites=lacking[1 - at])
        for at in (0, 1)
    ]


def _is_small(side: Source) -> bool:
    most = SMALL_STUDY if is_from_caller(side) else FEW
    return bool(side.steps) and side.samples <= side.steps[0].samples <= most and not side.stands_in


def _lacks_foreigners_sites(side: Source, other: Source, found: Alignment, reading: Reading) -> bool:
    """A large joint file has nearly all variants of its own ancestry, but not those of another."""
    if side.samples <= FEW or not _lost_rare_sites(side, other, found, reading):
        return False
    return variant_sites.has_only_variant_sites(side)


def _lost_rare_sites(side: Source, other: Source, found: Alignment, reading: Reading) -> list[int]:
    """The columns of the other cohort that `side` lacks, if those are its rarer variants above all."""
    if reading.absent == "missing" or _recorded(side) or len(found.b_columns) == other.markers:
        return []
    absent = _absent_markers(side, other, reading)[0]
    return absent if absent and variant_sites.loses_rare_variants(_predicted(other), absent) else []


def _is_better_filled(
    side: Source, other: Source, found: Alignment, absent: list[int], *, other_lacks_sites: bool
) -> bool:
    own, theirs = side.count_codes(), _predicted(other)
    shared = variant_sites.counting_other(own[found.a_columns], found.swapped), theirs[found.b_columns]
    if other_lacks_sites:  # then its people are 0/0 at the sites that only these list
        alone = np.delete(own, found.a_columns, axis=0)
        zeros = np.tile([theirs[0].sum(), 0, 0, 0], (len(alone), 1))
        shared = np.vstack([shared[0], alone]), np.vstack([shared[1], zeros])
    return variant_sites.is_better_filled(*shared, theirs[absent])


def _is_typed_herd(side: Source, other: Source, found: Alignment, reading: Reading) -> bool:
    """Crossbreds and half-sibs have a family's excess of 0/1 calls, but their chips lack sites at random."""
    least = SMALL_STUDY if side.labels.names_counted_alleles else FEW
    if is_from_caller(side) or side.samples <= least or _recorded(side):
        return False
    absent = np.delete(np.arange(other.markers), found.b_columns).tolist()
    if absent and side.labels.names_counted_alleles and other.labels.names_counted_alleles:
        absent = _absent_markers(side, other, reading)[0]  # without those that aligning finds ambiguous
    return bool(absent) and variant_sites.lacks_sites_at_random(_predicted(other), absent)


def _predicted(other: Source) -> Counts:
    return variant_sites.predictors(other).count_codes()


def _has_lost_samples(side: Source, other: Source, found: Alignment) -> bool:
    """Whether it is part of a few people's joint file, by a filter here or by `bcftools view -s`."""
    if not is_from_caller(side) or side.steps[0].samples > FEW:
        return False
    if side.samples != side.steps[0].samples:
        return side.samples < side.steps[0].samples
    theirs = variant_sites.predictors(other).take(found.b_columns, found.swapped).count_codes()
    return variant_sites.has_too_many_rare_variants(side.count_codes()[found.a_columns], theirs)


def _lacks_rare_sites(side: Source, other: Source, found: Alignment, reading: Reading) -> bool:
    """Weak evidence, since a typed cohort that was filtered by frequency looks the same."""
    if not is_from_caller(side) or (samples := side.steps[0].samples) > SMALL_STUDY:
        return False
    counts = _predicted(other)
    absent = _absent_markers(side, other, reading)[0]
    return variant_sites.lacks_rare_sites(samples, counts[found.b_columns], counts[absent])


def _is_known_to_lack_sites(side: Source) -> bool:
    """A file in which only some samples lack their 0/0 calls has the sites of the others."""
    return _has_step(side, VARIANT_SITES) or bool(_recorded(side) and _SOME not in side.report)


def _could_be_meant(side: Source, other: Source, found: Alignment, reading: Reading) -> bool:
    """If neither cohort shows that it lacks sites, --absent ref goes to any that could."""
    if _lacks_rare_sites(side, other, found, reading):
        return True
    if not is_from_caller(side) or side.samples > max(FEW, other.samples):
        return False
    return bool(variant_sites.copies(side.count_codes()).all())


def _with_absent_sites(side: Source, other: Source, found: Alignment, reading: Reading) -> Source:
    if len(found.b_columns) == other.markers:
        return side
    counts = side.count_codes()
    absent, lost = _absent_markers(side, other, reading, np.flatnonzero(counts[:, MISSING]).tolist())
    if not absent:
        return side
    if _meaning(side, reading) is None:
        if side.samples > SMALL_STUDY and not _would_be_missed(side, other, absent):
            return side
        raise _ambiguous(
            f"{side.name} lacks {len(absent):,} markers of {other.name}, and has next to none at which all "
            "its samples are 0/0",
            with_gaps=False,
        )
    if _has_batches_of_unknown_sites(side):
        if not (_began_with_few_founders(side) and _would_be_missed(side, other, absent)):
            return side
        raise _grown_from_few(side)
    absent = _without_respelt(side, other, absent, len(found.a_columns))
    removed, never_seen = variant_sites.causes_of_absence(side, counts, other, found, absent)
    if removed and never_seen <= MOST_LOST and side.samples > FEW:  # as good as typed
        return side
    if _has_step(side, UNCALLED_BLOCKS) or counts[variant_sites.blocks(_markers(side)), MISSING].any():
        raise _uncalled_blocks(side)
    _refuse_unknown_reference(side, other, found)
    _refuse_lost_variants(side, other, lost, len(found.a_columns))
    _refuse_part_of_genome(side, other, found.b_columns, absent, reading)
    if 2 * removed > MOST_LOST and not reading.allow_marker_loss:  # a false 0/0 does more harm than a loss
        raise _sites_were_removed(side, other, removed)
    markers = [*_markers(side), *map(_markers(other).__getitem__, absent)]
    wider = side.take([*range(side.markers), *[ZEROS] * len(absent)])
    wider = replace(wider, labels=replace(side.labels, markers=markers))
    return wider.after(ABSENT, "ref", {"absent_sites_taken_for_ref": len(absent)})


def _absent_markers(
    side: Source, other: Source, reading: Reading, uncalled: Sequence[int] = ()
) -> tuple[list[int], int]:
    """The other cohort's columns that the files of `side` do not list, on the chromosomes that they do.

    Also counts those that they do list, and that a filter has dropped. Nothing is absent under the reference
    allele of an `uncalled` marker, which for a deletion spans several bases.
    """
    ours, theirs = _markers(side), _markers(other)
    autosomes = recorded_autosomes(side.steps + other.steps)
    own_places, their_places = places(ours, theirs, autosomes=autosomes)
    listed = defaultdict(list)
    for place, marker in zip(own_places, ours, strict=True):
        listed[place].append(marker)
    name = naming((ours, theirs), autosomes)
    left_out = {(name(chromosome), at) for chromosome, positions in side.left_out.items() for at in positions}
    unknown = {
        (own_places[at][0], ours[at].position + base)
        for at in uncalled
        for base in range(len(ours[at].other))
    }
    chromosomes = {chromosome for chromosome, _ in listed}
    by_alleles = side.labels.names_counted_alleles and other.labels.names_counted_alleles
    # Loadings, and a cohort that is appended to, have not been through these lists.
    extract, exclude = marker_names(reading.extract), marker_names(reading.exclude) or ()
    unlisted = [
        at
        for at, (place, marker) in enumerate(zip(their_places, theirs, strict=True))
        if place[0] in chromosomes and marker.position and place not in unknown
        if (extract is None or marker.name in extract) and marker.name not in exclude
        if not any(not by_alleles or could_be_same(marker, each) for each in listed.get(place, ()))
    ]
    absent = [at for at in unlisted if their_places[at] not in left_out]
    return absent, len(unlisted) - len(absent)


def _without_respelt(side: Source, other: Source, absent: list[int], shared: int) -> list[int]:
    """Leaves out the columns whose variants `side` has in another spelling. Refuses if they are many."""
    ours, theirs = _markers(side), _markers(other)
    own_places, their_places = places(ours, theirs, autosomes=recorded_autosomes(side.steps + other.steps))
    found = respelt(zip(own_places, ours, strict=True), [(their_places[at], theirs[at]) for at in absent])
    if sum(found) > MOST_LOST * shared:
        raise Refused(
            "bad-input",
            f"{side.name} spells {sum(found):,} variants of {other.name} otherwise, such as "
            f"{theirs[absent[found.index(True)]]}, and --absent ref would take them for 0/0; split and trim "
            "the alleles of both (`bcftools norm --atomize -f GENOME`)",
        )
    return [at for at, is_respelt in zip(absent, found, strict=True) if not is_respelt]


def _has_batches_of_unknown_sites(side: Source) -> bool:
    """A batch is known to be 0/0 beyond the cohort's markers only if it was a merged file, and lost none."""
    return len(side.steps) > MOST_NOTES or any(
        _FILLED not in step.counts or _SOME in step.counts or _dropped(step.counts)
        for step in side.steps
        if step.step == APPEND
    )


def _refuse_too_few_sites(fixed: Source, other: Source, reading: Reading) -> None:
    """A few people's variant sites are no fair choice of markers for anybody who joins them."""
    absent = _began_with_few_founders(fixed) and _absent_markers(fixed, other, reading)[0]
    if absent and _would_be_missed(fixed, other, absent):
        raise _grown_from_few(fixed)


def _began_with_few_founders(side: Source) -> bool:
    """For a cohort of variant sites: whether others may well have many variants that it lacks."""
    if side.steps[0].samples <= FEW or _has_step(side, VARIANT_SITES):
        return True
    return not side.stands_in and variant_sites.has_few_founders(side)


def _would_be_missed(side: Source, other: Source, absent: list[int]) -> bool:
    """Whether leaving out these columns of the other cohort, which `side` lacks, could move a kinship."""
    if min(side.samples, side.steps[0].samples) <= FEW:
        return True
    return variant_sites.shares_of_variants(_predicted(other), absent)[0] > MOST_LOST


def _refuse_without_reference(side: Source, other: Source, found: Alignment) -> None:
    """For a cohort that lacks sites, which cannot be filled in because it or the other is a frame."""
    absent = np.delete(np.arange(other.markers), found.b_columns).tolist()
    is_small = side.samples <= FEW or _began_with_few_founders(side)
    if absent and is_small and _would_be_missed(side, other, absent):
        frame = side if other.labels.names_counted_alleles else other
        raise Refused(
            "bad-input",
            f"{side.name} holds only variant sites, and {frame.name} does not say which allele of the others "
            "is the reference; give that cohort as a file, or pass --absent missing to leave them out",
        )


def _refuse_part_of_genome(
    side: Source, other: Source, shared: list[int], absent: list[int], reading: Reading
) -> None:
    """An exome, an array or another genome build lacks many sites for another reason than being 0/0."""
    counts = other.count_codes()
    remedy = "check the genome build, and use --extract to keep to the regions that were sequenced"
    expected = round(float((1 - variant_sites.share_of_zeros(counts[shared + absent]) ** side.samples).sum()))
    if 3 * len(shared) < expected:
        what = f"for --absent ref, {side.name} is expected to list more sites of {other.name}: it has"
        reading.refuse_loss(len(shared), expected, what, remedy)
    if not reading.allow_marker_loss and variant_sites.lacks_common_sites(
        side.samples, counts[shared], counts[absent]
    ):
        raise Refused(
            "bad-input",
            f"{side.name} lacks even the commonest variants of {other.name}, so --absent ref would take "
            f"untyped sites for 0/0; {remedy} or typed, or pass --allow-marker-loss",
        )


def _refuse_lost_variants(side: Source, other: Source, lost: int, kept: int) -> None:
    by_name = side.report.keys() & {"dropped_not_extracted", "dropped_excluded"}
    if by_name and lost > MOST_LOST * kept:
        raise Refused(
            "bad-input",
            f"--extract or --exclude drops {lost:,} variants of {side.name} that it keeps in {other.name}, "
            "so --absent ref would leave too many 0/0; give both the same IDs (`bcftools annotate -c ID`)",
        )
    if _dropped(side.report) > sum(map(len, side.left_out.values())):
        raise Refused(
            "bad-input",
            f"markers were dropped when {side.name} was stored or filtered, and --absent ref would take them "
            "for 0/0; name its files instead, without --geno, --hwe and --maf",
        )


def _refuse_unknown_reference(side: Source, other: Source, found: Alignment) -> None:
    if swapped := sum(found.swapped):
        raise Refused(
            "bad-input",
            f"--absent ref needs the reference allele of each site that {side.name} lacks, but {other.name} "
            f"has REF and ALT the other way round at {swapped:,} of the {len(found.swapped):,} sites that "
            "they share; set its reference alleles (`plink2 --ref-from-fa force --fa GENOME`)",
        )


def _dropped(report: dict[str, int]) -> int:
    """How many markers were left out, other than with their whole chromosome as no autosome."""
    dropped = sum(count for what, count in report.items() if what.startswith("dropped"))
    return dropped - report.get("dropped_not_autosomal", 0)


def _grown_from_few(cohort: Source) -> Refused:
    return Refused(
        "bad-input",
        f"{cohort.name} has only the variant sites of its first few samples, and no calls of later ones "
        "elsewhere, so relatives would be missed; merge everybody's files (`bcftools merge`) and use that "
        "with --absent ref, or pass --absent missing to keep to those sites",
    )


def _sites_were_removed(side: Source, other: Source, share: float) -> Refused:
    return Refused(
        "bad-input",
        f"{side.name} lacks sites where {other.name} has 1/1 calls, as if a filter had removed {share:.1%} "
        f"of them, and --absent ref would take those for 0/0; --extract the sites that {side.name} lists or "
        "that passed the filter, or pass --allow-marker-loss if none was removed",
    )


def _uncalled_blocks(source: Source) -> Refused:
    return Refused(
        "bad-input",
        f"{source.name} has a gVCF's blocks without a call, and --absent ref would take the sites in them "
        "for 0/0; give each site its own line (`bcftools convert --gvcf2vcf`, or joint genotyping)",
    )


def _ambiguous(finding: str, *, with_gaps: bool) -> Refused:
    absent = "./. and the sites that it does not list" if with_gaps else "the sites that it does not list"
    return Refused(
        "bad-input",
        f"{finding}, so it seems to hold only variant sites, as callers write them, and relatives would be "
        f"missed; pass --absent ref if {absent} mean 0/0, or --absent missing if they are unknown",
    )


def _may_be_cut_out(side: Source, other: Source, reading: Reading) -> Refused:
    finding = f"{side.name} lacks the rarer variants of {other.name} above all"
    if reading.absent is None:
        return _ambiguous(finding, with_gaps=False)
    return Refused(
        "bad-input",
        f"{finding}, so --absent ref may mean either cohort or both; if it is part of a joint file, drop its "
        "0/0 lines (`bcftools view -c1`), and if it was filtered by frequency, --extract its sites",
    )


def _count_samples(source: Source, spans: Sequence[tuple[int, int]]) -> Counts:
    return np.concatenate(list(source.each_chunk(count_by_sample, spans)))


def _meaning(source: Source, reading: Reading) -> object:
    return reading.absent or _recorded(source)


def _recorded(source: Source) -> object:
    """What --absent said when the files were read, if they were found to need it."""
    return next((step.value for step in source.steps if step.step == ABSENT), None)


def _has_step(source: Source, name: str) -> bool:
    return any(step.step == name for step in source.steps)


def _markers(source: Source) -> list[Marker]:
    return source.labels.markers or []
