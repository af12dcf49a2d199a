"""Decides at which of another cohort's markers a file of variant sites is 0/0, and refuses a false `ref`.

A site is filled only if its alleles are bases, and the file has no line that could be that variant.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import lru_cache

import numpy as np

from kinmul.data import history
from kinmul.data.cohorts import gvcf_blocks
from kinmul.data.cohorts.absent_steps import LOST_PAR
from kinmul.data.cohorts.alignment import could_be_same
from kinmul.data.cohorts.lines import MOST_LOST, Lines, Place, refuse_other_names
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.cohorts.spellings import respelt
from kinmul.data.labels import PSEUDO_AUTOSOMAL, UNKNOWN_ALLELE, Marker
from kinmul.data.packing import MISSING
from kinmul.errors import Refused

_BASES = re.compile(r"[ACGT]+/[ACGT]+|\./[ACGT]")
_SPELT_OUT = re.compile(r"([ACGTN]+|\.|\*|<\*>|<NON_REF>)/([ACGTN]+|\.)")


def is_fillable(marker: Marker) -> bool:
    """Whether a caller would write this variant just so. PLINK leaves an ALT unnamed if nobody has it."""
    return marker.position > 0 and _are(_BASES, marker.counted, marker.other)


def is_deletion(marker: Marker) -> bool:
    return len(marker.other) > len(marker.counted)


@lru_cache(maxsize=4096)
def _are(kind: re.Pattern[str], counted: str, other: str) -> bool:
    return bool(kind.fullmatch("/".join(Marker("", "", 0, counted, other).alleles)))


def covered(side: Lines, other: Lines) -> set[str]:
    """Returns the other cohort's chromosomes, as it writes them, on which `side` lists all its variants.

    A file has its pseudo-autosomal sites on X, unless plink2 has split them off.
    """
    regions = set(side.regions)
    if LOST_PAR not in side.source.report and regions & {"X", *PSEUDO_AUTOSOMAL}:
        regions |= PSEUDO_AUTOSOMAL
    return {each for each in {marker.chromosome for marker in other.markers} if side.region(each) in regions}


def unlisted(side: Lines, other: Lines) -> list[int]:
    """Returns the other cohort's used columns for which `side` has no marker, on the chromosomes it has."""
    lines, chromosomes = _by_place(side, range(len(side.markers))), covered(side, other)
    return [
        at
        for at in other.used
        if other.markers[at].chromosome in chromosomes and not _has(lines, other, at, side.is_sparse)
    ]


def _by_place(side: Lines, columns: Sequence[int]) -> dict[Place, list[Marker]]:
    lines = defaultdict(list)
    for at in columns:
        lines[side.places[at]].append(side.markers[at])
    return lines


def _has(lines: dict[Place, list[Marker]], other: Lines, at: int, name_reference: bool) -> bool:
    """Whether one of these lines could be the other cohort's marker, perhaps swapped or flipped."""
    marker = other.markers[at]
    # If both name the true reference allele, AT>A is no swapped A>AT.
    knows_reference = name_reference and (other.is_sparse or marker.alleles[0] == UNKNOWN_ALLELE)
    for line in lines.get(other.places[at], ()):
        if not (line.counted and _are(_SPELT_OUT, line.counted, line.other)):
            return True  # a frame's marker, or one such as I/D or <DEL>
        if could_be_same(marker, line) and not (knows_reference and is_deletion(line) != is_deletion(marker)):
            return True
    return False


def dropped_places(side: Lines) -> set[Place]:
    """Returns the places at which its files have a line that was not read."""
    positions = side.source.left_out.positions
    return {(key, at) for each in positions for key in [side.key(each)] for at in positions[each]}


def absent_sites(side: Lines, other: Lines) -> tuple[list[int], list[int]]:
    """Returns the other cohort's columns at which a sparse side is 0/0, and those that it spells otherwise.

    Nothing is absent under the reference allele of an uncalled marker, which may span several bases.
    """
    source, dropped = side.source, dropped_places(side)
    absent = [at for at in unlisted(side, other) if other.places[at] not in dropped]
    if not absent:
        return [], []
    if not other.source.labels.names_counted_alleles:
        raise Refused(
            "bad-input",
            f"{source.name} is 0/0 at the sites that it does not list, but {other.source.name} does not say "
            "which allele is the reference; give that cohort as a file, or pass --absent missing,missing to "
            "leave those sites out, which distorts kinships",
        )
    uncalled = np.flatnonzero(source.count_codes()[:, MISSING]).tolist()
    gvcf_blocks.refuse_uncalled(source, uncalled)
    unknown = {
        (side.places[at][0], side.markers[at].position + base)
        for at in uncalled
        for base in range(len(side.markers[at].other))
    }
    absent = [at for at in absent if other.places[at] not in unknown]
    split = [
        ((side.key(line.chromosome), line.position), line._replace(counted=allele))
        for line in source.left_out.unusable
        for allele in line.counted.split(",")
    ]
    lines = [*zip(side.places, side.markers, strict=True), *split]
    unlisted_lines = [(other.places[at], other.markers[at]) for at in absent]
    found = respelt(lines, unlisted_lines, zip(other.places, other.markers, strict=True))
    return (
        [at for at, is_respelt in zip(absent, found, strict=True) if not is_respelt],
        [at for at, is_respelt in zip(absent, found, strict=True) if is_respelt],
    )


def refuse_filling(
    side: Lines,
    other: Lines,
    reading: Reading,
    *,
    shared: list[int],
    absent: list[int],
    spelt_otherwise: list[int],
    swapped: int,
) -> None:
    """Refuses if the 0/0 calls would be invented. The lists have columns of the other cohort."""
    source, name = side.source, other.source.name
    if len(side.used) < len(side.markers):
        unused = _by_place(side, sorted(set(range(len(side.markers))).difference(side.used)))
        lost = sum(_has(unused, other, at, True) for at in set(other.used).difference(shared))
        refuse_other_names(side, other, lost, len(shared))
    if not (absent or spelt_otherwise):
        return
    if side.is_fixed or history.may_have_grown(source.steps):
        raise _cannot_gain_sites(side, other, len(absent))
    if len(spelt_otherwise) > MOST_LOST * len(shared):
        raise Refused(
            "bad-input",
            f"{source.name} spells {len(spelt_otherwise):,} variants of {name} otherwise, such as "
            f"{other.markers[spelt_otherwise[0]]}, and --absent ref would take them for 0/0; split and trim "
            "the alleles of both, and left-align their indels (`bcftools norm --atomize -f GENOME`)",
        )
    if swapped:
        raise Refused(
            "bad-input",
            f"--absent ref needs the reference allele of each site that {source.name} lacks, but {name} "
            f"has REF and ALT the other way round at {swapped:,} of the {len(shared):,} sites that "
            "they share; set its reference alleles (`plink2 --ref-from-fa force --fa GENOME`)",
        )
    _refuse_forgotten_lines(side, other, len(shared))
    _refuse_part_of_genome(
        source, other.source, shared, [at for at in absent if is_fillable(other.markers[at])], reading
    )


def _refuse_forgotten_lines(side: Lines, other: Lines, shared: int) -> None:
    """Refuses a side that has lost markers which cannot be told from absent sites."""
    source = side.source
    if _dropped(source) > sum(map(len, source.left_out.positions.values())):
        raise Refused(
            "bad-input",
            f"markers were dropped when {source.name} was stored, filtered or merged, and --absent ref would "
            "take them for 0/0; name its files instead (joined by `bcftools merge`, if it is a merge), and "
            "filter in this command. The word missing in --absent would compare at its own markers, which "
            "distorts kinships",
        )
    if source.report.keys() & {"dropped_not_extracted", "dropped_excluded"} and not source.filters_wait:
        dropped = dropped_places(side)
        lost = sum(other.places[at] in dropped for at in unlisted(side, other))
        refuse_other_names(side, other, lost, shared)
    is_split = other.regions & PSEUDO_AUTOSOMAL or LOST_PAR in other.source.report
    if LOST_PAR in source.report and "X" in side.regions & other.regions and not is_split:
        raise Refused(
            "bad-input",
            f"the pseudo-autosomal markers of {source.name} were left out, and {other.source.name} has "
            "them on X, so --absent ref would take them for 0/0; keep them, as by --chr 1-22,X,XY,PAR1,PAR2",
        )


def _dropped(side: Source) -> int:
    """Counts the markers that were left out, and that `side.left_out` must have if it is to be filled.

    A chromosome that has gone wholly is never filled. But those that this command's --chr has dropped count,
    because `left_out` has their markers.
    """
    opened = max((at for at, step in enumerate(side.steps) if step.step == "stored"), default=0)
    earlier = [step for step in side.steps[:opened] if step.step in ("chr", "not-chr")]
    counts = Counter(side.report)
    for step in earlier:
        counts.subtract(step.counts)
    del counts["dropped_not_autosomal"]
    return sum(count for what, count in counts.items() if what.startswith("dropped"))


def _refuse_part_of_genome(
    side: Source, other: Source, shared: list[int], absent: list[int], reading: Reading
) -> None:
    """Refuses `ref` for a file with under a third of the variants that so many whole genomes would have.

    It is then an exome or an array, or on another genome build, or the two words are in the wrong order.
    """
    counts = other.count_codes()[shared + absent]
    called = counts[:, :MISSING].sum(axis=1)
    zeros = np.where(called, counts[:, 0] / np.maximum(called, 1), 1.0)
    expected = round(float((1 - zeros**side.samples).sum()))
    # By Chernoff's bound, chance alone passes the second test less than once in a million times.
    if 3 * len(shared) < expected and (expected - len(shared)) ** 2 > 28 * expected:
        what = f"for --absent ref, {side.name} is expected to list more sites of {other.name}: it has"
        remedy = (
            "check the order of the words and the genome build, and use --extract to keep to the regions "
            "that were sequenced"
        )
        reading.refuse_loss(len(shared), expected, what, remedy)


def _cannot_gain_sites(cohort: Lines, other: Lines, absent: int) -> Refused:
    """A stored cohort's markers never change, and what its batches had at other sites was not kept."""
    why, words = "its batches' calls there were not kept", "the word missing in --absent"
    if cohort.is_fixed:
        why, words = (
            "a cohort cannot gain markers by an append",
            f"--absent missing,{other.word or 'missing'}",
        )
    return Refused(
        "bad-input",
        f"{cohort.source.name} has only the variant sites of its first samples and lacks {absent:,} markers "
        f"of {other.source.name}, and {why}; merge everybody's files (`bcftools merge`) and upload the "
        f"result with --absent merged, or use {words} to keep to the cohort's sites, which distorts kinships "
        "if it began with few samples or another ancestry",
    )
