"""Refuses samples that cannot be told apart, and markers that would count twice."""

from collections import Counter
from collections.abc import Hashable, Iterator, Sequence
from operator import itemgetter
from typing import NamedTuple

from kinmul.data.cohorts.alignment import FEW
from kinmul.data.cohorts.source import Source
from kinmul.data.labels import UNNAMED, Marker, SourceLabels, recorded_autosomes, spelling
from kinmul.data.packing import MISSING
from kinmul.errors import Refused

_OTHER_STRAND = str.maketrans("ACGT", "TGCA")


class Variant(NamedTuple):
    chromosome: str
    position: int
    reference: str
    alternative: str


def variants_of(marker: Marker) -> set[Variant]:
    """Returns a variant for each ALT, without the last bases that it shares with REF.

    A line whose REF is longer, for the sake of a deletion, has those bases in all its alleles.
    """
    found = set()
    for alternative in marker.counted.split(","):
        reference = marker.other
        while reference[1:] and alternative[1:] and reference[-1] == alternative[-1]:
            reference, alternative = reference[:-1], alternative[:-1]
        found.add(Variant(marker.chromosome, marker.position, reference, alternative))
    return found


def refuse_duplicate_ids(name: str, labels: SourceLabels) -> None:
    """As in PLINK, an IID need be unique only within its family."""
    if labels.samples is None or len(set(labels.samples)) == len(labels.samples):
        return
    counts = Counter(zip(labels.families or [""] * len(labels.samples), labels.samples, strict=True))
    if repeated := [(" ".join(ids).strip(), count) for ids, count in counts.items() if count > 1]:
        sids = ""
        if labels.sids:
            sids = "results have no column SID, so use --remove with a list of #IID and SID, or "
        raise Refused(
            "bad-input",
            f"{name} has duplicate sample IDs: {len(repeated):,} of its {len(counts):,} IDs, such as "
            f"{repeated[0][0]!r} ({repeated[0][1]:,} times); {sids}give each sample an ID of its own, or "
            "pass --allow-duplicate-ids",
        )


def refuse_repeated_markers(source: Source) -> None:
    """Two probes for one variant have different names and pass, as they do in PLINK."""
    markers, autosomes = source.labels.markers or [], recorded_autosomes(source.steps)
    if len(set(map(itemgetter(0), markers))) == len(markers):
        return
    known = [marker for marker in markers if marker.position or marker.name != UNNAMED]
    alike = Counter((marker.name, marker.position) for marker in known)  # so that few need be normalised
    variants: dict[Hashable, list[Marker]] = {}
    spelt = spelling(markers, autosomes)
    for marker in known:
        if alike[marker.name, marker.position] > 1:
            # A/AT and AT/A are an insertion and a deletion, to which dbSNP often gives one name.
            alleles = marker.alleles if len(set(map(len, marker.alleles))) > 1 else _either_way(marker)
            key = marker.name, spelt(marker.chromosome), marker.position, *alleles
            variants.setdefault(key, []).append(marker)
    if repeated := [copies[0] for copies in variants.values() if copies[1:]]:
        distinct = len(known) - sum(len(copies) - 1 for copies in variants.values())
        raise Refused(
            "bad-input",
            f"{source.name} has duplicate markers, which would count twice: {len(repeated):,} of its "
            f"{distinct:,}, such as {repeated[0]}; remove the copies (`plink2 --rm-dup force-first`), or "
            "pass --allow-duplicate-markers",
        )
    if variants and source.samples > FEW:
        _refuse_swapped_indels(source, {marker for (marker,) in variants.values()})


def _refuse_swapped_indels(source: Source, namesakes: set[Marker]) -> None:
    """Only the calls tell a swapped copy of A/AT from the deletion AT/A: a copy's are 2 minus the first's.

    Two true variants look so where nobody has the reference allele. That is rare, but for a few people.
    """
    markers = source.labels.markers or []
    columns = {
        (each.name, each.place, each.alleles): at for at, each in enumerate(markers) if each in namesakes
    }
    pairs = [
        (at, other)
        for (name, place, (first, second)), at in columns.items()
        if at < (other := columns.get((name, place, (second, first)), -1))
    ]
    if not pairs:
        return
    counts = source.take([at for pair in pairs for at in pair]).count_codes()[:, :MISSING]
    mirrored = (counts[::2] == counts[1::2, ::-1]).all(axis=1) & (counts[::2].sum(axis=1) > FEW)
    if mirrored.mean() >= 0.5:
        raise Refused(
            "bad-input",
            f"{source.name} has duplicate markers with their alleles swapped, which would count twice: "
            f"{mirrored.sum():,}, such as {markers[pairs[mirrored.argmax()][0]]}; remove the copies, or "
            "pass --allow-duplicate-markers",
        )


def refuse_overlap(files: Sequence[tuple[str, Sequence[Marker]]], autosomes: int | None = None) -> None:
    """`files` are the names and markers of one cohort's files. No variant may be in two of them."""
    homes: dict[Hashable, int] = {}
    repeated: list[tuple[Marker, str, str]] = []
    spelt = spelling((marker for _, markers in files for marker in markers), autosomes)
    for number, (name, markers) in enumerate(files):
        for marker in markers:
            keys = _identities(marker, spelt(marker.chromosome))
            earliest = min([number, *(homes.setdefault(key, number) for key in keys)])
            if earliest != number:
                repeated.append((marker, files[earliest][0], name))
    if repeated:
        marker, first, second = repeated[0]
        raise Refused(
            "bad-input",
            f"{len(repeated):,} markers are in more than one of the {len(files):,} files and would count "
            f"twice, such as {marker}, in {first} and in {second}; name only one file for each part of the "
            "genome, or pass --allow-duplicate-markers",
        )


def _either_way(marker: Marker) -> list[str]:
    """Its alleles in a form that neither a swap nor the other strand changes."""
    return min(sorted(marker.alleles), sorted(each.translate(_OTHER_STRAND) for each in marker.alleles))


def _identities(marker: Marker, chromosome: str) -> Iterator[Hashable]:
    """A copy may have been renamed or moved to another genome build, and its alleles swapped or flipped."""
    alleles = _either_way(marker)
    if marker.position:
        yield (chromosome, marker.position, *alleles)
    if marker.name != UNNAMED:
        yield (chromosome, marker.name, *alleles)
