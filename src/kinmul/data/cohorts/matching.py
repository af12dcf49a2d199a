"""Matches the markers of two cohorts under --align. See journal/markers-are-matched-once.md.

A file of variant sites must give what the complete file of the same genotypes gives. So its list is first
completed by the other cohort's markers at which it is 0/0, and the complete lists are then aligned, once.
No genotype is moved here.
"""

from collections import Counter
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from kinmul.data.cohorts import absent, filling
from kinmul.data.cohorts.absent_steps import (
    ADDED_SITES,
    FILLED_SITES,
    NEVER_ALIGNED,
    SORTED,
    UNSHARED_CHROMOSOMES,
)
from kinmul.data.cohorts.alignment import Alignment, align_markers, either_is_few, refuse_alignment
from kinmul.data.cohorts.files import natural
from kinmul.data.cohorts.lines import Lines, Place, lines_of
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.cohorts.view import Numbers
from kinmul.data.labels import PSEUDO_AUTOSOMAL, UNKNOWN_ALLELE, UNNAMED, Marker, Step
from kinmul.data.packing import ZEROS

_SELF_COMPLEMENTARY = ({"A", "T"}, {"C", "G"})
_LAST_CHROMOSOMES = {"X": 1, "Y": 2, "MT": 3}


class Calls(NamedTuple):
    """Where one cohort's calls come from, for each matched marker."""

    columns: list[int]  # a column of its own, or ZEROS
    swapped: list[bool]  # whether that column counts the other allele
    steps: list[Step]  # which record this


class Matching(NamedTuple):
    markers: list[Marker]
    a: Calls
    b: Calls


@dataclass
class _Complete:
    """A cohort's used markers, and after those the other cohort's at which it is 0/0."""

    side: Lines
    other: Lines
    absent: list[int]  # columns of the other cohort
    spelt_otherwise: list[int]  # likewise

    def __post_init__(self) -> None:
        side, other = self.side, self.other
        self.markers = [side.markers[at] for at in side.used] + [other.markers[at] for at in self.absent]
        self.places = [side.places[at] for at in side.used] + [other.places[at] for at in self.absent]
        self.columns = np.concatenate([np.asarray(side.used, np.int64), np.full(len(self.absent), ZEROS)])


def match_markers(a: Source, b: Source, reading: Reading, *, a_is_fixed: bool = False) -> Matching:
    """Returns the markers that two labelled cohorts can be compared at, or refuses.

    They are in A's order, unless A has only variant sites. `a_is_fixed` says that A can gain no markers.
    """
    sides = lines_of(a, b, reading, a_is_fixed=a_is_fixed)
    left, right = (
        _Complete(side, other, *(filling.absent_sites(side, other) if side.is_sparse else ([], [])))
        for side, other in (sides, sides[::-1])
    )
    found = _aligned(left, right)
    of_a, of_b = left.columns[found.a_columns], right.columns[found.b_columns]
    is_shared = (of_a != ZEROS) & (of_b != ZEROS)
    if is_shared.any():
        _require_words(*sides, found, int(is_shared.sum()))
        for own, of_other in (left, of_b), (right, of_a):
            if own.side.is_sparse:
                filling.refuse_filling(
                    own.side,
                    own.other,
                    reading,
                    shared=of_other[is_shared].tolist(),
                    absent=own.absent,
                    spelt_otherwise=own.spelt_otherwise,
                    swapped=sum(found.swapped),
                )
    else:  # all 0/0 calls would rest on nothing
        found = found.without(found.a_columns, "dropped_unshared")
    reports = _report(left, found, 0), _report(right, found, 1)
    refuse_alignment(a, b, reports[0], (len(left.markers), len(right.markers)), reading)

    of_first = _steps(left, of_a, reports[0])
    if left.side.is_sparse and b.labels.names_counted_alleles and not (a_is_fixed or reading.filled_last):
        markers, order = _sorted(*sides, of_a, of_b)
        of_first.insert(-1, Step(SORTED, None, a.samples, len(markers), {}))
    else:
        ours, theirs = a.labels.markers or [], b.labels.markers or []
        pairs = zip(of_a.tolist(), of_b.tolist(), strict=True)
        markers, order = [theirs[j] if i == ZEROS else ours[i] for i, j in pairs], np.arange(len(of_a))
    swapped = np.array(found.swapped)[order].tolist()
    return Matching(
        markers,
        Calls(of_a[order].tolist(), [], of_first),
        Calls(of_b[order].tolist(), swapped, _steps(right, of_b, reports[1])),
    )


def taken(source: Source, calls: Calls, markers: list[Marker]) -> Source:
    """Returns a cohort at the matched markers."""
    own = np.array(calls.columns)
    chosen = source.take(calls.columns, calls.swapped).noting(calls.steps)
    return replace(
        chosen,
        labels=replace(chosen.labels, markers=markers),
        filters_wait=False,
        is_reordered=bool((np.diff(own[own != ZEROS]) < 0).any()),
    )


def _aligned(left: _Complete, right: _Complete) -> Alignment:
    """Aligns the complete lists."""
    places: list[Sequence[Hashable]] = [left.places, right.places]
    if left.side.is_sparse and right.side.is_sparse:  # both name the true reference allele
        places = [
            list(zip(own.places, map(filling.is_deletion, own.markers), strict=True)) for own in (left, right)
        ]
    of_few = either_is_few(left.side.source, right.side.source)
    found = align_markers(*_with_named_alts(left, right), of_few=of_few, at=places)
    for own, theirs in (left, right), (right, left):
        if unfair := _not_to_match(own, theirs):
            pairs = zip(found.a_columns, found.b_columns if own is left else found.a_columns, strict=True)
            found = found.without([first for first, at in pairs if at in unfair], "dropped_ambiguous")
    return found


def _not_to_match(own: _Complete, theirs: _Complete) -> set[int]:
    """Returns the other cohort's markers that are left out even if this one has a line for them.

    A sparse side would have them only for their carriers. A chromosome that was left out stays so, although
    this cohort may have some of its sites under the name PAR1.
    """
    side, markers = own.side, theirs.markers[: len(theirs.side.used)]
    gone = set(map(side.region, side.source.left_out.chromosomes))
    if not (side.is_sparse or gone):
        return set()
    written = {marker.chromosome for marker in markers}
    allowed = filling.covered(side, own.other) if side.is_sparse else written
    allowed = {each for each in allowed if side.region(each) not in gone}
    lacks_symbols = not all(map(filling.is_fillable, own.markers[len(side.used) :]))
    return {
        at
        for at, marker in enumerate(markers)
        if marker.chromosome not in allowed or (lacks_symbols and not filling.is_fillable(marker))
    }


def _with_named_alts(left: _Complete, right: _Complete) -> tuple[list[Marker], list[Marker]]:
    """Lets a marker without an ALT, as PLINK writes it, match a sparse side's only line with its REF.

    It matches where that side is 0/0, so it must do so whatever variant that side has there.
    """
    ours, theirs = left.markers[:], right.markers[:]
    if not (left.side.is_sparse or right.side.is_sparse):
        return ours, theirs
    full = right if left.side.is_sparse else left
    pairs = zip(full.places, full.markers, strict=True)
    unnamed = {place for place, marker in pairs if marker.counted in (UNKNOWN_ALLELE, "0")}
    of_left, of_right = _lone_lines(left, unnamed), _lone_lines(right, unnamed)
    for key in of_left.keys() & of_right.keys():
        i, j = of_left[key], of_right[key]
        copied = [marker for marker, to in ((ours[i], right), (theirs[j], left)) if to.side.is_sparse]
        if all(marker.alleles[0] == UNKNOWN_ALLELE and filling.is_fillable(marker) for marker in copied):
            ours[i], theirs[j] = ours[i]._replace(counted="N"), theirs[j]._replace(counted="N")
    return ours, theirs


def _lone_lines(own: _Complete, places: set[Place]) -> dict[tuple[Place, str], int]:
    """Returns the markers at these places that share their REF with no other, by their place and REF."""
    keys = {at: (place, own.markers[at].alleles[1]) for at, place in enumerate(own.places) if place in places}
    counts = Counter(keys.values())
    return {key: at for at, key in keys.items() if counts[key] == 1}


def _require_words(a: Lines, b: Lines, found: Alignment, shared: int) -> None:
    """Asks for the word of each cohort that has none, and that does not list all of the other's markers."""
    lacking = []
    for side, other, report in (a, b, found.dropped(1)), (b, a, found.dropped(0)):
        is_asked = not side.word and report.keys() & {"dropped_unshared", "dropped_other_alleles"}
        dropped = filling.dropped_places(side) if is_asked else set()
        unlisted = filling.unlisted(side, other) if is_asked else []
        labels = other.source.labels.markers or []
        is_placed = not other.markers[0].counted  # beside a frame, a name will do for a position
        lacking.append(
            [
                labels[at]
                for at in unlisted
                if other.places[at] not in dropped and (is_placed or labels[at].position)
            ]
        )
    if any(lacking):
        raise absent.question(a.source, b.source, lacking, shared)


def _report(own: _Complete, found: Alignment, number: int) -> dict[str, int]:
    """Counts what became of a cohort's own markers."""
    reasons = found.reasons[number][: len(own.side.used)].tolist()
    if own.side.is_sparse and own.other.is_sparse:
        # A merge of the two may be filled again, since no later match would use these markers either.
        chromosomes = filling.covered(own.other, own.side)
        for at, marker in enumerate(own.markers[: len(reasons)]):
            if reasons[at] and marker.chromosome not in chromosomes:
                reasons[at] = UNSHARED_CHROMOSOMES
            elif reasons[at] and (
                not filling.is_fillable(marker) or set(marker.alleles) in _SELF_COMPLEMENTARY
            ):
                reasons[at] = NEVER_ALIGNED
    corrected = found.corrected if number else {}
    return {"matched": len(found.a_columns), **corrected, **Counter(filter(None, reasons))}


def _steps(own: _Complete, columns: Numbers, report: dict[str, int]) -> list[Step]:
    samples, origin, filled = own.side.source.samples, own.other.source.origin, int((columns == ZEROS).sum())
    added = Step(ADDED_SITES, origin, samples, len(own.side.used) + filled, {FILLED_SITES: filled})
    aligned = Step("align", origin, samples, len(columns), report)
    return [*own.side.steps, added, aligned] if filled else [*own.side.steps, aligned]


def _sorted(a: Lines, b: Lines, of_a: Numbers, of_b: Numbers) -> tuple[list[Marker], Numbers]:
    """Returns the labels of the matched markers in their final order, and where each was in `of_a`.

    A is sparse, so its own names and order would differ between the sites with and without a variant.
    """
    ours, theirs = a.source.labels.markers or [], b.source.labels.markers or []
    spelt = {a.region(each): each for each in dict.fromkeys(marker.chromosome for marker in ours)}
    one_is_split = bool(a.regions & PSEUDO_AUTOSOMAL) != bool(b.regions & PSEUDO_AUTOSOMAL)
    on = a.key if b.is_sparse and one_is_split else a.region
    chromosomes = {
        each: spelt.get(on(each), each) for each in {marker.chromosome for marker in ours + theirs}
    }
    markers = []
    for i, j in zip(of_a.tolist(), of_b.tolist(), strict=True):
        own, other = ours[i] if i != ZEROS else theirs[j], theirs[j] if j != ZEROS else ours[i]
        first, second = (own, other) if b.is_sparse else (other, own)
        name = second.name if first.name == UNNAMED else first.name
        markers.append(Marker(name, chromosomes[first.chromosome], *own[2:]))
    order = np.argsort(of_b)
    if b.is_sparse:
        ranks = {
            each: (_LAST_CHROMOSOMES.get(a.key(each), 0), natural(a.key(each)))
            for each in chromosomes.values()
        }
        keys = [(ranks[marker.chromosome], marker.position, marker.alleles[::-1]) for marker in markers]
        order = np.array(sorted(range(len(keys)), key=keys.__getitem__))
    return [markers[at] for at in order.tolist()], order
