"""What a list of pairs says of a study: its degrees, likely swaps, and the estimates that are doubtful."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from operator import itemgetter
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.kinship import (
    DUPLICATE,
    THIRD_DEGREE,
    are_one_person,
    coefficients,
    degree_numbers,
    doubted,
)
from kinmul.data import id_blocks
from kinmul.data.labels import SourceLabels

LISTED = 10_000  # entries of each list. Identical samples could make millions
_NAMED = 10  # in a sentence
# A sample is named from this number of relatives on, if that is also this many times the median of those who
# have any. journal/quality-control.md has the figures.
_MANY, _TIMES_USUAL = 20, 10
# Between strangers, a kinship or an entry of a matrix scatters by up to 1 / √markers, and seldom by so many
# times that.
SCATTERS = 4
SMALL_GROUP = 50  # training samples. It decides only which groups are named, and no number of a result
_CALLS_TO_PROJECT = 1000  # with fewer, chance moves a sample further than an Fst of 0.001 does
_DEGREES = ("duplicate", "parent-child", "siblings", "second", "third", "unrelated", "unknown")


class Placed(Protocol):
    @property
    def cohort(self) -> int: ...

    @property
    def row(self) -> int: ...


@dataclass(frozen=True)
class Sample:
    cohort: int  # 1 or 2
    row: int
    fid: str | None
    iid: str

    @classmethod
    def of(cls, ids: SourceLabels, row: int, cohort: int = 1) -> "Sample":
        return cls(cohort, row, ids.families[row] if ids.families else None, ids.iid(row))


@dataclass(frozen=True)
class Review:
    """What stands out among a job's pairs. Printing it gives a few sentences. A list has at most 10,000."""

    degrees: dict[str, int]  # the number of pairs of each
    many_relatives: list[tuple[Sample, int]]  # with their numbers, most first
    one_person_two_ids: list[tuple[Sample, Sample]]  # or identical twins
    one_id_two_people: list[tuple[Sample, Sample]]
    shared_ids: int  # the pairs of samples that have the same ID and enough calls to be compared
    doubted_by_king: list[tuple[Sample, Sample]] = field(default_factory=list)  # among PC-Relate's pairs

    def __str__(self) -> str:
        return "\n".join(filter(None, [self.describe_degrees(), *self.warnings()]))

    def describe_degrees(self) -> str:
        """Counts the pairs by degree, in a sentence. It is empty if there is no pair."""
        counts = ", ".join(f"{degree} {count:,}" for degree, count in self.degrees.items())
        return counts and f"Pairs by degree: {counts}."

    def warnings(self) -> list[str]:
        """Has a few sentences for each of the lists that is not empty."""
        lines = []
        if many := [f"{each.iid} ({count:,})" for each, count in self.many_relatives]:
            lines.append(
                f"Samples with far more relatives than the others ({_count(many)}): {some_of(many)}. That is "
                "to be expected of a parent of many offspring, such as a sire. Otherwise the cause may be "
                "mixed ancestry, or contamination, which `kinmul qc` looks for."
            )
        if same := [" = ".join(_names(*pair)) for pair in self.one_person_two_ids]:
            lines.append(
                f"Two IDs that are one person, or identical twins ({_count(same)}): {some_of(same)}."
            )
        if swapped := [one.iid for one, _ in self.one_id_two_people]:
            lines.append(
                f"IDs that are two people ({_count(swapped)} of the {self.shared_ids:,} that occur twice): "
                f"{some_of(swapped)}. Their samples may have been swapped."
            )
        if self.doubted_by_king:
            lines.append(f"{describe_doubted(self.doubted_by_king)} Their degree is given as unknown.")
        return lines


class Reviewer:
    """Looks at PAIR records as they pass, in memory that follows the samples and not the pairs."""

    def __init__(
        self,
        sides: Sequence[SourceLabels],
        shape: tuple[int, int],
        minimum: float | None,
        new_from: Sequence[int] = (0, 0),
        *,
        by_rows: bool = False,
    ) -> None:
        """`sides` has one cohort if the pairs lie within it. Pairs before `new_from` were not computed.

        `by_rows` says that a cohort's IDs are only row numbers, so that equal ones mean nothing.
        """
        self._by_rows, namesakes = by_rows, () if by_rows else _namesakes(sides)
        self._sides, self._degrees = sides, Counter[str]()
        self._relatives = [np.zeros(count, np.int64) for count in shape[: len(sides)]]
        self._namesakes = {(a, b) for a, b in namesakes if a >= new_from[0] or b >= new_from[1]}
        # The list tells that two samples are not one person only if it would have had them otherwise.
        self._lists_duplicates = minimum is None or minimum <= DUPLICATE
        self._confirmed: set[tuple[int, int]] = set()
        self._duplicates: list[tuple[int, int]] = []
        self._doubted: list[tuple[int, int]] = []

    def watch(self, parts: Iterable[NDArray[np.void]]) -> Iterator[NDArray[np.void]]:
        for pairs in parts:
            self.add(pairs)
            yield pairs

    def add(self, pairs: NDArray[np.void]) -> None:
        (names, numbers), values = degree_numbers(pairs), coefficients(pairs)
        self._degrees.update(dict(zip(names, np.bincount(numbers).tolist(), strict=False)))
        related = pairs[(values >= THIRD_DEGREE) & (numbers != names.index("unknown"))]
        np.add.at(self._relatives[0], related["row"], 1)
        np.add.at(self._relatives[-1], related["column"], 1)
        self._doubted += pairs[doubted(pairs)][["row", "column"]][: LISTED - len(self._doubted)].tolist()
        alike = pairs[~(values < DUPLICATE)]
        for side, axis in (self._sides[0], "row"), (self._sides[-1], "column"):
            id_blocks.prefetch(side.samples, pairs[axis])
        for pair, same in zip(alike[["row", "column"]].tolist(), are_one_person(alike), strict=True):
            if pair in self._namesakes:
                self._confirmed.add(pair)
            elif same and len(self._duplicates) < LISTED and self._ids_differ(*pair):
                self._duplicates.append(pair)

    def review(self, poorly_called: Iterable[Placed]) -> Review:
        """A sample that is poorly called is not compared with its namesake."""
        poor = {(each.cohort, each.row) for each in poorly_called}
        judged = [
            (row, column)
            for row, column in (self._namesakes if self._lists_duplicates else ())
            if (1, row) not in poor and (len(self._sides), column) not in poor
        ]
        many = [
            (self._sample(side, row), int(counts[row]))
            for side, counts in enumerate(self._relatives)
            for row in _outstanding(counts)
        ]
        return Review(
            {degree: self._degrees[degree] for degree in _DEGREES if self._degrees[degree]},
            sorted(many, key=lambda each: -each[1])[:LISTED],
            self._pairs(self._duplicates),
            self._pairs(pair for pair in judged if pair not in self._confirmed),
            len(judged),
            self._pairs(self._doubted),
        )

    def _ids_differ(self, row: int, column: int) -> bool:
        one, other = self._sample(0, row), self._sample(len(self._sides) - 1, column)
        named = self._sides[0].samples and self._sides[-1].samples
        return self._by_rows or not named or (one.fid, one.iid) != (other.fid, other.iid)

    def _pairs(self, pairs: Iterable[tuple[int, int]]) -> list[tuple[Sample, Sample]]:
        last = len(self._sides) - 1
        return [(self._sample(0, row), self._sample(last, column)) for row, column in sorted(pairs)[:LISTED]]

    def _sample(self, side: int, row: int) -> Sample:
        return Sample.of(self._sides[side], row, side + 1)


class ChanceEntries:
    """Watches the records of a sparse relationship matrix for those with too few calls behind them."""

    def __init__(self, samples: int, markers: int, cutoff: float) -> None:
        self._markers, self._cutoff = markers, cutoff
        self._diagonals: list[NDArray[np.void]] = []
        self._by_chance = np.zeros(samples, np.int64)  # each sample's number of such entries

    def watch(self, parts: Iterable[NDArray[np.void]]) -> Iterator[NDArray[np.void]]:
        for entries in parts:
            self._diagonals.append(entries[entries["row"] == entries["column"]])
            few = entries[(entries["row"] != entries["column"]) & (2 * entries["markers"] <= self._markers)]
            chance = few[few["markers"] * few["value"] ** 2 < SCATTERS**2]
            np.add.at(self._by_chance, np.concatenate([chance["row"], chance["column"]]), 1)
            yield entries

    @property
    def diagonal(self) -> NDArray[np.void]:
        """Returns each sample's own record, in order, once all have been watched."""
        found = np.concatenate(self._diagonals)
        return found[np.argsort(found["row"])]

    def describe(self, ids: SourceLabels) -> str:
        """Names the samples that lack calls, and then others that share too few. Empty if there are none."""
        diagonal, sentences = self.diagonal, []
        calls = diagonal["markers"]
        lacking = (calls * self._cutoff**2 < SCATTERS**2) & (calls < np.median(calls) / 2)
        if len(poor := diagonal[lacking | np.isnan(diagonal["value"])]):
            named = ", ".join(f"{ids.iid(each['row'])} ({each['markers']:,} calls)" for each in poor[:_NAMED])
            more = f", and {len(poor) - _NAMED:,} more" if len(poor) > _NAMED else ""
            sentences.append(
                f"These samples have too few calls at markers that vary: {named}{more}. Their entries are "
                "nan or largely chance, which spoils an association test. Leave them out with --mind or "
                "--remove."
            )
        if (total := int(self._by_chance.sum()) // 2) > self._by_chance[poor["row"]].sum():
            most = np.argsort(-self._by_chance, kind="stable")[: _NAMED + 1].tolist()
            named = some_of(
                [f"{ids.iid(row)} ({self._by_chance[row]:,})" for row in most if self._by_chance[row]]
            )
            sentences.append(
                f"Entries that may be chance, since their two samples share too few markers ({total:,}). "
                f"Most belong to {named}. Keep the markers that nearly all samples have, with --geno."
            )
        return " ".join(sentences)


def describe_doubted(pairs: Sequence[tuple[Sample, Sample]]) -> str:
    named = [" and ".join(_names(*pair)) for pair in pairs]
    return (
        f"Pairs on which KING disagrees by over half a degree ({_count(named)}): {some_of(named)}. PC-Relate "
        "may be wrong if few training samples share their ancestry. KING may be wrong if they are inbred or "
        "differ in ancestry."
    )


def small_groups(used: NDArray[np.float32]) -> list[list[int]]:
    """Returns the rows of each group of up to `SMALL_GROUP` training samples that has its own frequencies.

    `used` has, for each sample, 1 if it trained and then its orthogonal components. The regression predicts a
    sample from each training sample with a weight. In a group of k that is 1/k for each member, and else 0.
    """
    rows = np.flatnonzero(used[:, 0])
    designs = used[rows].astype(float) / np.sqrt(len(rows))
    own, groups = np.square(designs).sum(axis=1), []
    is_open = own * (SMALL_GROUP + 0.5) > 1
    while used.shape[1] > 1 and is_open.any():
        leader = np.argmax(own * is_open)
        members = designs @ designs[leader] >= own[leader] / 2
        if members.sum() <= SMALL_GROUP and 2 * is_open[members].sum() > members.sum():
            groups.append(rows[members].tolist())
        is_open &= ~members
    return groups


def describe_small_groups(groups: Sequence[Sequence[Sample]]) -> str:
    named = "; ".join(f"{some_of([each.iid for each in group])} ({len(group)} samples)" for group in groups)
    return (
        f"Small groups that were each taken for an ancestry: {named}. What a group's members share is not "
        "counted as kinship, and an inbred family looks the same. If a group is a family, give --train a "
        "list that has only one of its members. The result's .json file lists them all."
    )


def too_few_to_place(calls: NDArray[np.number], markers: int) -> NDArray[np.bool_]:
    """Whether each sample lacks so many calls that its components are largely chance."""
    return (2 * calls <= markers) & (calls < _CALLS_TO_PROJECT)


def describe_few_calls(ids: SourceLabels, calls: NDArray[np.int64], markers: int) -> str:
    """Names the samples whose components rest on too few calls. Empty if there are none."""
    rows = np.flatnonzero(too_few_to_place(calls, markers)).tolist()
    named = some_of([f"{ids.iid(row)} ({calls[row]:,} calls)" for row in rows[: _NAMED + 1]])
    return named and (
        f"Samples whose components are nan or largely chance, for lack of calls ({len(rows):,}): {named}. "
        "Leave them out with --mind or --remove."
    )


def _outstanding(relatives: NDArray[np.int64]) -> list[int]:
    if relatives.max() < _MANY:
        return []
    least = max(_MANY, _TIMES_USUAL * float(np.median(relatives[relatives > 0])))
    rows = np.flatnonzero(relatives >= least)
    return list(map(int, rows[np.argsort(-relatives[rows], kind="stable")][:LISTED]))


def _namesakes(sides: Sequence[SourceLabels]) -> set[tuple[int, int]]:
    """The pairs that have the same ID. The FID is part of it only where an IID repeats within a cohort.

    A sample is paired only with the first that has its ID, so that the pairs stay as few as the samples.
    """
    short, long = sorted((sides[0].samples or [], sides[-1].samples or []), key=len)
    wanted = set(short) if sides[1:] else id_blocks.repeated(long)
    if not (
        shared := {long[row] for row in id_blocks.find(long, wanted)}
    ):  # a lookup reads few of a panel's IDs
        return set()
    lists = [side.samples or [] for side in sides]
    found = [[(row, iids[row]) for row in id_blocks.find(iids, shared)] for iids in lists]
    repeated = {iid for own in found for iid, count in Counter(map(itemgetter(1), own)).items() if count > 1}

    def key(side: SourceLabels, row: int, iid: str) -> tuple[str, str]:
        return side.families[row] if side.families and iid in repeated else "0", iid

    firsts = {key(sides[0], row, iid): row for row, iid in reversed(found[0])}
    pairs = ((firsts.get(key(sides[-1], column, iid)), column) for column, iid in found[-1])
    return {(row, column) for row, column in pairs if row is not None and (sides[1:] or row != column)}


def _names(one: Sample, other: Sample) -> list[str]:
    return [
        f"{each.fid} {each.iid}" if one.iid == other.iid and each.fid else each.iid for each in (one, other)
    ]


def _count(listed: Sequence[str]) -> str:
    return f"{len(listed):,}" + " or more" * (len(listed) == LISTED)


def some_of(listed: Sequence[str]) -> str:
    return ", ".join(listed[:_NAMED]) + ", …" * (len(listed) > _NAMED)
