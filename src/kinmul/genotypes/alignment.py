"""Makes two cohorts count the same alleles at the same markers, and leaves out what cannot be told."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Literal

import numpy as np

from kinmul.errors import Refused
from kinmul.genotypes.labels import UNKNOWN_ALLELE, Marker, marker_differences, same_alleles
from kinmul.genotypes.packing import count_other_allele, transpose
from kinmul.genotypes.sources import Source, describe
from kinmul.kernel import Packed

Relation = Literal["same", "swapped", "flipped", "flipped_and_swapped", "ambiguous"]

_COMPLEMENT = {"A": "T", "C": "G", "G": "C", "T": "A", UNKNOWN_ALLELE: UNKNOWN_ALLELE}
_CROWD = 32  # so many markers in one place have no real position, and comparing them all would be quadratic


@dataclass(frozen=True)
class Alignment:
    """The shared markers, in A's order. Each report accounts for every marker of its cohort."""

    a_columns: list[int]
    b_columns: list[int]
    swapped: list[bool]  # B counts the other allele
    a_report: dict[str, int]
    b_report: dict[str, int]


def match(a: Source, b: Source, *, align: bool) -> tuple[Source, Source]:
    """The two with the same columns: aligned on request, and otherwise refused if they differ."""
    if not align:
        _refuse_differences(a, b)
        return a, b
    if a.labels.markers is None or b.labels.markers is None:
        bare = a if a.labels.markers is None else b
        raise Refused("bad-input", f"--align needs positions and alleles, and {bare.name} has none")
    found = align_markers(a.labels.markers, b.labels.markers)
    if not found.a_columns:
        raise Refused(
            "bad-input",
            f"{a.name} and {b.name} share no marker that can be aligned ({describe(found.a_report)}); "
            "check that both are on the same genome build",
        )
    markers = [a.labels.markers[column] for column in found.a_columns]
    return (
        _take(a, found.a_columns, [False] * len(markers), markers, found.a_report),
        _take(b, found.b_columns, found.swapped, markers, found.b_report),
    )


def align_markers(a: Sequence[Marker], b: Sequence[Marker]) -> Alignment:
    places: defaultdict[tuple, tuple[list[int], list[int]]] = defaultdict(lambda: ([], []))
    for side, markers in enumerate((a, b)):
        for column, marker in enumerate(markers):
            places[marker.place][side].append(column)
    shared: list[tuple[int, int, Relation]] = []
    dropped: tuple[Counter[str], Counter[str]] = (Counter(), Counter())
    for left, right in places.values():
        shared += _pair_off({i: a[i].alleles for i in left}, {j: b[j].alleles for j in right}, dropped)
    shared.sort()
    corrected = Counter(relation for _, _, relation in shared if relation != "same")
    return Alignment(
        [i for i, _, _ in shared],
        [j for _, j, _ in shared],
        [relation.endswith("swapped") for _, _, relation in shared],
        {"matched": len(shared), **dropped[0]},
        {"matched": len(shared), **{str(how): count for how, count in corrected.items()}, **dropped[1]},
    )


def _pair_off(
    a: dict[int, tuple[str, str]], b: dict[int, tuple[str, str]], dropped: tuple[Counter[str], Counter[str]]
) -> list[tuple[int, int, Relation]]:
    """The markers in one place that each fit exactly one on the other side. `dropped` counts the rest."""
    crowded = max(len(a), len(b)) > _CROWD
    fits = [] if crowded else [(i, j, how) for i in a for j in b if (how := _relate(a[i], b[j]))]
    if len(a) == len(b) == len(fits) == 1 and fits[0][2] != "ambiguous":
        return fits
    partners = Counter(i for i, _, _ in fits), Counter(j for _, j, _ in fits)
    unique = [fit for fit in fits if partners[0][fit[0]] == partners[1][fit[1]] == 1]
    for side, columns in enumerate((a, b)):
        relations = {fit[side]: fit[2] for fit in unique}
        for column in columns:
            if not (a and b):
                dropped[side]["dropped_unshared"] += 1
            elif column not in relations:
                duplicate = crowded or partners[side][column]
                dropped[side]["dropped_duplicate" if duplicate else "dropped_other_alleles"] += 1
            elif relations[column] == "ambiguous":
                dropped[side]["dropped_ambiguous"] += 1
    return [fit for fit in unique if fit[2] != "ambiguous"]


def _relate(a: tuple[str, str], b: tuple[str, str]) -> Relation | None:
    """What was done to A's alleles to give B's, or None if they are another variant's."""
    readings: dict[Relation, tuple[str, str]] = {"same": b, "swapped": (b[1], b[0])}
    if b[0] in _COMPLEMENT and b[1] in _COMPLEMENT:
        counted, other = _COMPLEMENT[b[0]], _COMPLEMENT[b[1]]
        readings |= {"flipped": (counted, other), "flipped_and_swapped": (other, counted)}
    fitting = [how for how, alleles in readings.items() if same_alleles(a, alleles)]
    if not fitting:
        return None
    # A/T and C/G fit in two ways. A marker whose other allele neither side knows may be one of those.
    if len(fitting) > 1 or (UNKNOWN_ALLELE in a and UNKNOWN_ALLELE in b):
        return "ambiguous"
    # A/AT against AT/A may be one variant swapped, or an insertion against a deletion.
    if fitting[0] == "swapped" and len(a[0]) != len(a[1]):
        return "ambiguous"
    return fitting[0]


def _refuse_differences(a: Source, b: Source) -> None:
    if a.markers != b.markers:
        remedy = "both need the same markers in the same order"
        if a.labels.markers and b.labels.markers:
            shared = len(align_markers(a.labels.markers, b.labels.markers).a_columns)
            remedy = f"pass --align to use the {shared:,} that can be matched"
        raise Refused(
            "bad-input", f"{a.name} has {a.markers:,} markers and {b.name} has {b.markers:,}; {remedy}"
        )
    if why := marker_differences(a.labels.markers, b.labels.markers):
        raise Refused("bad-input", f"{a.name} and {b.name}: {why}")


def _take(
    source: Source, columns: list[int], swapped: list[bool], markers: list[Marker], report: dict[str, int]
) -> Source:
    order, turned = np.array(columns), np.flatnonzero(swapped)

    def read(lo: int, hi: int) -> Packed:
        by_marker = transpose(source.read(lo, hi), source.markers).take(order, axis=0)
        by_marker[turned] = count_other_allele(by_marker[turned])
        return transpose(by_marker, hi - lo)

    labels = replace(source.labels, markers=markers)
    return replace(source, markers=len(markers), read=read, labels=labels, report=source.report | report)
