"""Makes two cohorts count the same alleles at the same markers, and drops the markers that are ambiguous."""

from collections import Counter, defaultdict
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache
from itertools import chain, count, product
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source, describe
from kinmul.data.labels import (
    UNKNOWN_ALLELE,
    UNNAMED,
    Marker,
    comparable,
    count_orders,
    counts_first,
    marker_differences,
    places,
    recorded_autosomes,
    same_alleles,
)
from kinmul.data.panel import unusable
from kinmul.errors import Refused

Relation = Literal["same", "swapped", "flipped", "flipped_and_swapped", "ambiguous"]
Reasons = NDArray[np.object_]

FEW = 20  # samples. What a file of so few says of a marker depends much on each one's genotype
_ODD_RECORDS = 10  # fewer of a kind do not show that PLINK 1 wrote the file, and move no kinship
_COMPLEMENT = {"A": "T", "C": "G", "G": "C", "T": "A", UNKNOWN_ALLELE: UNKNOWN_ALLELE}
_MOST_IN_OTHER_ORDER = 0.25  # of the markers that a frame shares with a file
_MOST_OF_FEW = 0.002  # the same for a few samples. It is about 1% of one person's variants
_MOST_AT_ONE_POSITION = 32  # more have no real position, and comparing them all would take quadratic time


@dataclass(frozen=True)
class Alignment:
    """The shared markers, in A's order, and what became of the others."""

    a_columns: list[int]
    b_columns: list[int]
    relations: list[Relation]
    reasons: tuple[Reasons, Reasons]  # for each marker of A and of B, why it was dropped, or None

    @cached_property
    def swapped(self) -> list[bool]:
        """Whether B counts the other allele."""
        return [how in ("swapped", "flipped_and_swapped") for how in self.relations]

    @cached_property
    def corrected(self) -> dict[str, int]:
        return {how: count for how, count in Counter(self.relations).items() if how != "same"}

    def dropped(self, side: int) -> Counter[str]:
        return Counter(filter(None, self.reasons[side].tolist()))

    def without(self, a_columns: Sequence[int], reason: str) -> "Alignment":
        """Drops the pairs of these markers of A."""
        if not a_columns:
            return self
        gone, reasons = np.isin(self.a_columns, a_columns), (self.reasons[0].copy(), self.reasons[1].copy())
        a, b, relations = map(np.array, (self.a_columns, self.b_columns, self.relations))
        reasons[0][a[gone]] = reasons[1][b[gone]] = reason
        return Alignment(a[~gone].tolist(), b[~gone].tolist(), relations[~gone].tolist(), reasons)


def same_markers(a: Source, b: Source) -> Source:
    """Returns B if it has A's markers, reorders it if they are bare names in another order, or refuses."""
    if a.labels.markers is None or b.labels.markers is None:
        _refuse_other_count(a, b, "both need the same markers in the same order")
        _refuse_shuffled_numbers(a if a.labels.markers else b)
        return b
    return _in_order(a, b, *comparable_markers(a, b))


def refuse_unalignable(a: Source, b: Source) -> None:
    if a.labels.markers is None or b.labels.markers is None:
        bare = a if a.labels.markers is None else b
        raise Refused("bad-input", f"--align needs marker labels, and {bare.name} has none")
    _refuse_other_orders(a.labels.markers, b.labels.markers, _order_is_known(a, b))


def comparable_markers(a: Source, b: Source) -> tuple[list[Marker], list[Marker]]:
    return comparable(a.labels.markers or [], b.labels.markers or [], order_is_known=_order_is_known(a, b))


def _order_is_known(a: Source, b: Source) -> bool:
    return any(counts_first(side.labels.markers or [], side.steps) for side in (a, b))


def either_is_few(a: Source, b: Source) -> bool:
    """Whether either came from a file of a few samples, whatever was filtered or appended since."""
    return any(side.files and side.steps and side.steps[0].samples <= FEW for side in (a, b))


def align_markers(
    a: Sequence[Marker],
    b: Sequence[Marker],
    *,
    same_set: bool = False,
    autosomes: int | None = None,
    of_few: bool = False,
    at: Sequence[Sequence[Hashable]] = (),
) -> Alignment:
    """`same_set` is for lists that must match in full. There a position does for a marker without a name.

    `of_few` says that one list is of a few samples, whose indels are therefore kept all or none. `at` has
    the places of both lists' markers, if the caller knows them.
    """
    firsts: dict[Hashable, int] = {}  # a place is numbered by its first marker, of A and then B
    numbers = map(firsts.setdefault, chain(*at or places(a, b, autosomes=autosomes)), count())
    of_a, of_b = np.split(np.fromiter(numbers, np.int64), [len(a)])
    in_a, in_b = (np.bincount(each, minlength=len(a) + len(b)) for each in (of_a, of_b))
    dropped = np.full(len(a), None, object), np.full(len(b), None, object)
    dropped[0][in_b[of_a] == 0] = dropped[1][in_a[of_b] == 0] = "dropped_unshared"
    # Nearly all places have one marker on each side, and those two fit.
    partners, unsettled = np.full(len(a), -1), in_a * in_b > 0
    alone = np.flatnonzero((in_a * in_b)[of_b] == 1)
    pairs = zip(of_b[alone].tolist(), alone.tolist(), strict=True)
    relations = np.full(len(a), None, object)
    relations[of_b[alone]] = found = [_relate(a[i], b[j], same_set) for i, j in pairs]
    fitting = alone[[how not in (None, "ambiguous") for how in found]]
    partners[of_b[fitting]], unsettled[of_b[fitting]] = fitting, False
    lines: defaultdict[int, tuple[dict[int, Marker], dict[int, Marker]]] = defaultdict(lambda: ({}, {}))
    for side, (markers, numbered) in enumerate(((a, of_a), (b, of_b))):
        for column in np.flatnonzero(unsettled[numbered]).tolist():
            lines[numbered[column]][side][column] = markers[column]
    alike = [number for number, place in lines.items() if of_few and _has_one_allele(*place)]
    for number in alike if len(alike) >= _ODD_RECORDS else ():
        (i,), (j,) = lines.pop(number)
        partners[i], relations[i] = j, "same"
    for left, right in lines.values():
        for i, j, how in _pair_off(left, right, dropped, same_set):
            partners[i], relations[i] = j, how
    shared = np.flatnonzero(partners >= 0)
    aligned = Alignment(shared.tolist(), partners[shared].tolist(), relations[shared].tolist(), dropped)
    unfair = _matched_by_genotype(a, aligned.a_columns, list(lines.values())) if of_few else []
    return aligned.without(unfair, "dropped_ambiguous")


def could_be_same(a: Marker, b: Marker) -> bool:
    """Whether two markers at one place may be one variant, perhaps swapped or on the other strand."""
    return _relate_written(a.counted, a.other, b.counted, b.other) is not None


def _has_one_allele(a: dict[int, Marker], b: dict[int, Marker]) -> bool:
    """Whether PLINK 1 has found everybody in both files homozygous for the same base at one position."""
    if len(a) != 1 or len(b) != 1:
        return False
    (x,), (y,) = a.values(), b.values()
    return x.counted == y.counted == "0" and x.position > 0 and x.other == y.other in ("A", "C", "G", "T")


def _matched_by_genotype(
    a: Sequence[Marker], matched: list[int], unsettled: list[tuple[dict[int, Marker], dict[int, Marker]]]
) -> list[int]:
    """Those of A's matched columns that are of a kind which PLINK 1's file loses for homozygous people."""
    loses_indels = sum(_is_doubtful_indel(*place) for place in unsettled) >= _ODD_RECORDS
    # A lone reference allele fits every line of a multi-allelic site that has been split.
    split = [(left, right) for left, right in unsettled if len(left) + len(right) > 2]
    lone = sum(any(UNKNOWN_ALLELE in x.alleles for side in place for x in side.values()) for place in split)
    at_split = {i for left, _ in split for i in left} if lone >= _ODD_RECORDS else set()
    return [i for i in matched if i in at_split or (loses_indels and _is_indel(a[i]))]


def _is_doubtful_indel(a: dict[int, Marker], b: dict[int, Marker]) -> bool:
    """Whether an indel at one position is lost because an allele is unnamed, or the two are swapped.

    PLINK 1 names only the alleles that it has seen, the rarer first. So one person's homozygous indels are
    lost in these ways, and the rest would make her look like anybody's relative.
    """
    if max(len(a), len(b)) > _MOST_AT_ONE_POSITION:
        return False
    return any(
        UNKNOWN_ALLELE in (*x.alleles, *y.alleles) or x.alleles == y.alleles[::-1]
        for x, y in product(a.values(), b.values())
        if _is_indel(x) or _is_indel(y)
    )


def _is_indel(marker: Marker) -> bool:
    counted, other = marker.alleles
    return len(counted) != len(other)


def _pair_off(
    a: dict[int, Marker], b: dict[int, Marker], dropped: tuple[Reasons, Reasons], same_set: bool
) -> list[tuple[int, int, Relation]]:
    """Pairs the markers at one position that match exactly one of the other cohort. Drops the rest."""
    crowded = max(len(a), len(b)) > _MOST_AT_ONE_POSITION
    fits = [] if crowded else [(i, j, how) for i in a for j in b if (how := _relate(a[i], b[j], same_set))]
    partners = Counter(i for i, _, _ in fits), Counter(j for _, j, _ in fits)
    unique = [fit for fit in fits if partners[0][fit[0]] == partners[1][fit[1]] == 1]
    for side, columns in enumerate((a, b)):
        relations = {fit[side]: fit[2] for fit in unique}
        for column in columns:
            if column not in relations:
                duplicate = crowded or partners[side][column]
                dropped[side][column] = "dropped_duplicate" if duplicate else "dropped_other_alleles"
            elif relations[column] == "ambiguous":
                dropped[side][column] = "dropped_ambiguous"
    return [fit for fit in unique if fit[2] != "ambiguous"]


def _relate(a: Marker, b: Marker, same_set: bool) -> Relation | None:
    """Without alleles, only the name tells a variant from another that begins at the same base."""
    if not (a.counted or b.counted):  # the labels of a DataFrame or DataArray
        if not same_alleles(a.alleles, b.alleles):  # they do not say which is counted, so none is swapped
            return None
        if UNNAMED in (a.name, b.name):
            return "same" if same_set else "ambiguous"
        return "same" if a.name == b.name else None
    if a.name == UNNAMED and not a.position:  # nothing says where it is
        return "ambiguous"
    return _relate_written(a.counted, a.other, b.counted, b.other)


@lru_cache(maxsize=4096)
def _relate_written(*alleles: str) -> Relation | None:
    """Of A's counted and other allele, and B's, as their files spell them. Few spellings are in use."""
    return _relate_alleles(*(Marker(UNNAMED, "", 0, *two).alleles for two in (alleles[:2], alleles[2:])))


def _relate_alleles(a: tuple[str, str], b: tuple[str, str]) -> Relation | None:
    """What was done to A's alleles to give B's, or None if they are another variant's."""
    readings: dict[Relation, tuple[str, str]] = {"same": b, "swapped": (b[1], b[0])}
    if all(allele in _COMPLEMENT for allele in (*a, *b)):
        counted, other = _COMPLEMENT[b[0]], _COMPLEMENT[b[1]]
        readings |= {"flipped": (counted, other), "flipped_and_swapped": (other, counted)}
    fitting = [how for how, alleles in readings.items() if same_alleles(a, alleles)]
    if not fitting:
        return _relate_lone_alleles(a, b)
    # A/T and C/G fit in two ways. A marker whose other allele neither side knows may be one of those.
    if len(fitting) > 1 or (UNKNOWN_ALLELE in a and UNKNOWN_ALLELE in b):
        return "ambiguous"
    # A/AT against AT/A may be one variant swapped, or an insertion against a deletion.
    # Either side may be the one that shows it, since the other may know only one of its alleles.
    if fitting[0] == "swapped" and any(len(counted) != len(other) for counted, other in (a, b)):
        return "ambiguous"
    # The only allele that one side knows may be the reference, and yet be spelt as the other's indel is.
    # In a .bim, either column may hold the reference.
    if UNKNOWN_ALLELE in (*a, *b) and any(UNKNOWN_ALLELE not in x and len(x[0]) != len(x[1]) for x in (a, b)):
        return "ambiguous"
    return fitting[0]


def _relate_lone_alleles(a: tuple[str, str], b: tuple[str, str]) -> Relation | None:
    """PLINK 1 names only the alleles that it has seen, so opposite homozygotes are 0/A and 0/G.

    They differ on either strand. Such markers are the very ones that tell strangers from relatives.
    """
    if not all(side.count(UNKNOWN_ALLELE) == 1 and len("".join(side)) == 2 for side in (a, b)):
        return None
    return "swapped" if a.index(UNKNOWN_ALLELE) == b.index(UNKNOWN_ALLELE) else "same"


def _in_order(a: Source, b: Source, left: list[Marker], right: list[Marker]) -> Source:
    autosomes = recorded_autosomes(a.steps + b.steps)
    why = (
        marker_differences(left, right, autosomes=autosomes)
        if a.markers == b.markers
        else "their numbers differ"
    )
    if why is None:
        return b
    columns = align_markers(left, right, same_set=a.markers == b.markers, autosomes=autosomes).b_columns
    _refuse_other_count(a, b, f"pass --align to use the {len(columns):,} that can be matched")
    by_name = not left[0].counted
    if by_name and len(columns) == a.markers and not marker_differences(left, (right[j] for j in columns)):
        moved = sum(i != j for i, j in enumerate(columns))
        return replace(b.take(columns), is_reordered=True).after("reorder", a.origin, {"reordered": moved})
    hint = "; if its columns are samples, pass its transpose" if by_name and not columns else ""
    raise Refused("bad-input", f"{a.name} and {b.name}: {why}{hint}")


def _refuse_other_orders(a: list[Marker], b: list[Marker], order_is_known: bool) -> None:
    """A frame's genotypes are never swapped, and only a clear majority tells which allele it counts."""
    of_frame, of_file = sorted((a, b), key=lambda side: bool(side[0].counted))
    if of_frame[0].counted or not (of_frame[0].other and of_file[0].counted):
        return
    first, second = count_orders(of_file, of_frame)
    if order_is_known and second > first:
        raise Refused(
            "bad-input",
            f"the array counts another allele than the file at {second:,} of {first + second:,} markers; "
            "take 2 minus its genotypes there, and exchange COUNTED and ALT",
        )
    if not order_is_known and min(first, second) > _MOST_IN_OTHER_ORDER * (first + second):
        raise Refused(
            "bad-input",
            f"the array lists the file's counted allele first at {first:,} markers and second at {second:,}, "
            "so nothing shows which it counts; call the counted allele's labels COUNTED, and the other's ALT",
        )


def _refuse_order_by_calls(a: Source, b: Source, report: dict[str, int]) -> None:
    """Beside a frame, swapped markers are dropped. PLINK 1 swaps just those at which a few people are 1/1."""
    dropped = report.get("dropped_other_alleles", 0)
    has_frame = not all(side.labels.names_counted_alleles for side in (a, b))
    is_few = any((side.steps[0] if side.steps else side).samples <= FEW for side in (a, b))
    if has_frame and is_few and dropped >= max(_ODD_RECORDS, _MOST_OF_FEW * report["matched"]):
        raise Refused(
            "bad-input",
            f"{a.name} and {b.name} count different alleles at {dropped:,} markers, and for so few samples "
            "the rest may be no fair choice; give both as files, or make them count the same alleles "
            "(`plink --keep-allele-order`)",
        )


def _refuse_shuffled_numbers(source: Source) -> None:
    """pandas' default column numbers count as no labels only while they are in order."""
    names = [marker.name for marker in source.labels.markers or () if not marker.counted]
    numbers = [str(number) for number in range(len(names))]
    if names != numbers and set(names) == set(numbers):
        raise Refused(
            "bad-input",
            f"{source.name} has the columns 0 to {len(names) - 1:,} in another order, and the other input "
            "has no marker labels; sort the columns, or name the markers of both",
        )


def _refuse_other_count(a: Source, b: Source, remedy: str) -> None:
    if a.markers != b.markers:
        raise Refused(
            "bad-input", f"{a.name} has {a.markers:,} markers and {b.name} has {b.markers:,}; {remedy}"
        )


def refuse_alignment(
    a: Source, b: Source, report: dict[str, int], sizes: tuple[int, int], reading: Reading
) -> None:
    """Refuses if too few markers have matched. `report` is A's, and `sizes` count the markers that took part.

    It compares with the cohort that has fewer markers, since a SNP array matches little of a sequenced one.
    Markers that were dropped as unusable count as lost too, so that two losses cannot each stay under half.
    """
    _refuse_order_by_calls(a, b, report)
    remedy = "check that both are on the same genome build"
    if not all(side.labels.names_counted_alleles for side in (a, b)):
        remedy += ", and that they give their markers the same names, since one has no alleles to go by"
    elif all(UNKNOWN_ALLELE in marker.alleles for side in (a, b) for marker in side.labels.markers or ()):
        raise Refused(
            "bad-input",
            f"{a.name} and {b.name} share no marker that can be aligned; one of them must name both alleles, "
            "or a swap cannot be told from another strand",
        )
    if not report["matched"]:
        raise Refused(
            "bad-input",
            f"{a.name} and {b.name} share no marker that can be aligned ({describe(report)}); {remedy}",
        )
    possible = min(size + unusable(side.report) for side, size in zip((a, b), sizes, strict=True))
    what = f"{a.name} ({describe(a.report | report)}) and {b.name}: --align matches"
    reading.refuse_loss(report["matched"], possible, what, remedy)
