"""Reads the files of --read-freq, --weights and --partition, and gives each of a cohort's markers its value.

A file may list more markers than are used, since filters leave some out. Every marker that is used must have
exactly one line, and a valid value there.
"""

import base64
import os
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any, Literal, NamedTuple, TypeAlias, cast

import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from kinmul.analyses import marker_lists
from kinmul.analyses.marker_lists import GROUP_NAME, MOST_NUMBERS, Lists
from kinmul.data import history
from kinmul.data.cohorts.absent_steps import ADDED_SITES
from kinmul.data.cohorts.chromosomes import emptied, whole_names
from kinmul.data.cohorts.source import Source
from kinmul.data.formats import frames
from kinmul.data.labels import (
    COLUMN_NUMBERS,
    UNNAMED,
    Marker,
    counts_first,
    has_step,
    label_text,
    same_alleles,
)
from kinmul.data.packing import MISSING
from kinmul.data.panel import bad_file, check_name
from kinmul.data.text import read_text, split
from kinmul.errors import Refused
from kinmul.protocol import models, numbers

# A file, the values by the markers' IDs, or a value for each marker that is used, in their order.
ByMarker: TypeAlias = str | os.PathLike[str] | Mapping[str, float | str] | Collection[float | str]
Kind = Literal["frequencies", "weights", "groups"]

OPTIONS: dict[Kind, str] = {"frequencies": "--read-freq", "weights": "--weights", "groups": "--partition"}
_WANTED = {
    "frequencies": "a frequency from 0 to 1",
    "weights": "a weight of 0 or more",
    "groups": "a group's name of up to 64 letters, digits and the signs _.+-",
}
_AFREQ = ("ID",), ("ALT_FREQS", "ALT1_FREQ"), ("ALT", "ALT1"), ("REF",)  # each column's possible headings
_NO_GROUP = ("NA", "nan", "NaN", "None")  # as R and pandas write a gap


class _Line(NamedTuple):
    number: int  # in its file, or else the value's place, from 1
    fields: Sequence[str]  # the value, and in an .afreq file ALT and REF


class _Given:
    """One option's values, before the cohort is known. So a file that cannot be read is refused unsent."""

    def __init__(self, kind: Kind, given: ByMarker) -> None:
        self.kind, self.name, self.file = kind, OPTIONS[kind], cast(models.MarkerFile | None, None)
        self._by_id = defaultdict[str, list[_Line]](list)
        self._by_place: list[_Line] | None = None
        self._unit, self._may_be_rows = "value", False
        if isinstance(given, str | os.PathLike):
            self._read(Path(given))
            return
        values: Any = given
        ids: list[str] = []
        if frames.is_of(values, "xarray", "DataArray") and values.ndim == 1:
            ids = frames.marker_names(values) or []
            index = values.indexes.get(values.dims[0])
            self._may_be_rows = (
                index is not None and index.dtype.kind in "iu" and ids == list(map(str, index))
            )
            values = np.asarray(values)
        elif frames.is_of(values, "pandas", "Series"):
            ids = list(map(label_text, values.index))
            self._may_be_rows = values.index.name is None and values.index.dtype.kind in "iu"
        elif isinstance(values, Mapping):
            ids, values = list(map(label_text, values)), list(values.values())
        elif np.ndim(values) != 1:
            raise bad_file(self.name, "takes a file, a mapping from the markers' IDs, or a flat array")
        lines = [_Line(number, [_text(value)]) for number, value in enumerate(values, 1)]
        if not ids or (self._may_be_rows and ids == list(map(str, range(len(ids))))):
            self._by_place = lines
        for name, line in zip(ids, lines, strict=False):
            self._by_id[name].append(line)

    def _read(self, path: Path) -> None:
        check_name(path)
        self.name, self._unit, lines = str(path), "line", read_text(path)
        width, columns, layout = 2, [0, 1], f"a marker's ID and {_WANTED[self.kind]}"
        if self.kind == "frequencies":
            headings = [each.strip('"#').upper() for each in split(next(lines, (0, ""))[1])]
            columns = [
                next((headings.index(each) for each in names if each in headings), -1) for names in _AFREQ
            ]
            if -1 in columns:
                raise bad_file(
                    path, "its first line lacks the headings ID, REF, ALT and ALT_FREQS of `plink2 --freq`"
                )
            width, layout = len(headings), f"the {len(headings)} fields of the heading"
        for number, text in lines:
            if len(fields := split(text)) != width:
                raise bad_file(
                    path, f"line {number:,} is {text[:60]!r}, and needs {layout}, between tabs or spaces"
                )
            name, *rest = (fields[column].strip('"') for column in columns)  # as R quotes them
            self._by_id[name].append(_Line(number, rest))
        if path.is_file():  # a pipe gives its bytes only once
            digest = blake3(path.read_bytes()).hexdigest()
            try:
                self.file = models.MarkerFile(name=path.name, digest=digest)
            except ValueError:
                raise bad_file(
                    path, "its name has a control character or over 200 characters; rename it"
                ) from None

    def lines(self, source: Source, sides: Sequence[Source]) -> list[_Line]:
        """One for each of the source's markers. `sides` are the one or two cohorts that have those."""
        names = [marker.name for marker in source.labels.markers or ()] or [UNNAMED]
        by_place = self._by_place
        if self._may_be_rows and self._has_ids(names, source):
            by_place = None
        elif self._may_be_rows and by_place is None:
            by_place = [line for lines in self._by_id.values() for line in lines]  # as a filter leaves them
            if any(map(str.isdecimal, names)) or list(self._by_id) != sorted(self._by_id, key=int):
                raise bad_file(
                    self.name,
                    "its index has numbers that may be the markers' IDs or row numbers; if they are IDs, "
                    "make them strings, and if the values are in the markers' order, pass .to_numpy()",
                )
        if by_place is not None:
            if len(by_place) != source.markers:
                raise bad_file(
                    self.name,
                    f"has {len(by_place):,} values, and {source.markers:,} markers are used; leave out the "
                    "others, or label the values by the markers' IDs",
                )
            if moved := next(filter(_has_another_order, sides), None):
                raise bad_file(
                    self.name,
                    f"has no marker IDs, and the markers of {moved.name} were put in another order when they "
                    "were matched; give the values by ID, as a dict or a Series",
                )
            return by_place
        for name, count in Counter(names).items():
            if name == UNNAMED or count > 1:
                has = (
                    "markers without an ID" if name == UNNAMED else f"{count:,} markers with the ID {name!r}"
                )
                raise bad_file(
                    self.name,
                    f"cannot be matched with {source.name}, which has {has}; give each marker an ID of "
                    "its own, as with `plink2 --set-all-var-ids`, or in Python pass an array",
                )
        if lacking := [name for name in names if name not in self._by_id]:
            example = f" (its first ID is {next(iter(self._by_id))[:60]!r})" if self._by_id else ""
            raise bad_file(
                self.name,
                f"lacks {len(lacking):,} of the {len(names):,} markers of {source.name}, such as "
                f"{lacking[0]!r}{example * (len(lacking) == len(names))}; list them, or leave them out with "
                "--extract or --exclude",
            )
        for name in names:
            if (found := self._by_id[name])[1:]:
                where = f"{self._unit}s {found[0].number:,} and {found[1].number:,}"
                raise bad_file(self.name, f"lists the marker {name!r} twice, in {where}; keep one")
        return [self._by_id[name][0] for name in names]

    def _has_ids(self, names: list[str], source: Source) -> bool:
        """Whether an index of bare numbers has the markers' names, and cannot be a table's row numbers."""
        if not self._by_id.keys() >= set(names):
            return False
        has_column_numbers = has_step(source.steps, COLUMN_NUMBERS) or (
            "0" in names and not source.labels.names_counted_alleles
        )
        return has_column_numbers or "0" not in self._by_id or list(self._by_id) == names

    def numbers(
        self, lines: list[_Line], are_valid: Callable[[NDArray[np.float64]], NDArray[np.bool_]]
    ) -> NDArray[np.float64]:
        if len(lines) > MOST_NUMBERS:
            raise bad_file(
                self.name, f"is for {len(lines):,} markers, and may be for {MOST_NUMBERS:,}; use fewer"
            )
        values = np.array([_number(line.fields[0]) for line in lines])
        self.require(lines, are_valid(values))
        return np.asarray(np.abs(values))  # so that −0 has the hash of 0

    def require(self, lines: list[_Line], are_valid: ArrayLike) -> None:
        faults = np.flatnonzero(np.logical_not(are_valid))
        for at in faults[:1]:
            number, (value, *_) = lines[at]
            more = f", and so do {len(faults) - 1:,} more" if len(faults) > 1 else ""
            raise bad_file(
                self.name,
                f"{self._unit} {number:,} has {value[:70]!r} where it needs {_WANTED[self.kind]}{more}; "
                "correct it, or leave that marker out with --exclude",
            )


def _has_another_order(source: Source) -> bool:
    """Whether its markers are not in its files' order. Before 0.3.1, a merge put filled sites last."""
    parts = history.parts(source.steps)
    if source.is_reordered or not parts or not any(step.step.endswith(ADDED_SITES) for step in parts[0]):
        return source.is_reordered
    markers = source.labels.markers or []
    runs = 1 + sum(
        one.chromosome != other.chromosome or one.position > other.position
        for one, other in pairwise(markers)
    )
    return runs > len({marker.chromosome for marker in markers})


def _text(value: Any) -> str:
    return repr(float(value)) if isinstance(value, np.floating | np.bool_ | bool) else str(value)


def _number(text: str) -> float:
    try:
        return float(text.replace("_", "?"))  # Python alone reads 1_000
    except ValueError:
        return np.nan


@dataclass(frozen=True)
class Matched:
    lists: Lists
    names: list[str]  # of the matrices, if there are groups


class MarkerOptions:
    """What the user has said of the markers' frequencies, weights and groups."""

    def __init__(
        self,
        read_freq: ByMarker | None = None,
        weights: ByMarker | None = None,
        partition: ByMarker | None = None,
        *,
        by_chr: bool = False,
        loco: bool = False,
    ) -> None:
        if by_chr and (loco or partition is not None):
            raise Refused("bad-input", "--by-chr goes with neither --loco nor --partition; choose one")
        self.by_chromosome, self.leave_out = (by_chr or loco) and partition is None, loco
        given = zip(OPTIONS, (read_freq, weights, partition), strict=True)
        self.given = {kind: _Given(kind, each) for kind, each in given if each is not None}

    def __bool__(self) -> bool:
        return bool(self.given) or self.by_chromosome

    @property
    def has_groups(self) -> bool:
        return self.by_chromosome or "groups" in self.given

    def match(self, sources: Sequence[Source]) -> Matched:
        """Two cohorts must have been paired. Their markers then count the same alleles."""
        source = max(sources, key=lambda each: (each.labels.names_counted_alleles, bool(each.labels.markers)))
        lists, names = Lists(), list[str]()
        if given := self.given.get("frequencies"):
            lines, is_turned = _of_counted_alleles(given.name, given.lines(source, sources), source)
            values = given.numbers(_with_uncalled(lines, sources), marker_lists.are_frequencies)
            lists = lists._replace(frequencies=np.where(is_turned, 1 - values, values))
        if given := self.given.get("weights"):
            lists = lists._replace(
                weights=given.numbers(given.lines(source, sources), marker_lists.are_weights)
            )
        if self.has_groups:
            groups = self._groups(source, sources)
            places = {name: place for place, name in enumerate(dict.fromkeys(groups))}
            start = "not" if self.leave_out else "chr" * self.by_chromosome
            marker_lists.require_names(names := [start + name for name in places])
            if self.leave_out and not names[1:]:
                raise Refused(
                    "bad-input", f"--loco would leave out all markers, since all are in {groups[0]!r}"
                )
            lists = lists._replace(groups=np.array([places[name] for name in groups], np.uint8))
        return Matched(lists, names)

    def _groups(self, source: Source, sides: Sequence[Source]) -> list[str]:
        if given := self.given.get("groups"):
            lines = given.lines(source, sides)
            groups = [line.fields[0] for line in lines]
            is_name = {
                name: bool(GROUP_NAME.fullmatch(name)) and name not in _NO_GROUP for name in set(groups)
            }
            given.require(lines, [is_name[name] for name in groups])
            return groups
        if not any(marker.chromosome for marker in source.labels.markers or ()):
            raise Refused(
                "bad-input", f"{source.name} names no chromosomes; give the groups with --partition"
            )
        names = whole_names(source)
        return [names[marker.chromosome].removeprefix("chr") for marker in source.labels.markers or ()]

    def unused_groups(self, matched: Matched, source: Source) -> list[str]:
        """Returns the chromosomes, or the groups that the user has named, of which no marker is used."""
        if self.by_chromosome:
            return emptied(source)
        lines = (each for lines in self.given["groups"]._by_id.values() for each in lines if each.number > 1)
        start = "not" * self.leave_out
        return sorted(
            {line.fields[0] for line in lines} - {name.removeprefix(start) for name in matched.names}
        )

    def request(self, matched: Matched) -> models.MarkerLists:
        frequencies, weights = (
            None if values is None else base64.b64encode(values.astype("<f8").tobytes()).decode()
            for values in matched.lists[:2]
        )
        return models.MarkerLists(
            frequencies=frequencies,
            weights=weights,
            groups=None
            if matched.lists.groups is None
            else numbers.to_text(matched.lists.groups.astype(int)),
            names=matched.names,
            leave_out=self.leave_out,
            by_chromosome=self.by_chromosome,
            files={kind: given.file for kind, given in self.given.items() if given.file},
        )


def _with_uncalled(lines: list[_Line], sides: Sequence[Source]) -> list[_Line]:
    """plink2 writes nan for a marker without any call. If it has none here either, 0 leaves it out."""
    unknown = [at for at, line in enumerate(lines) if line.fields[0].lower() in ("nan", "na")]
    if not unknown:
        return lines
    calls = np.sum([side.take(unknown).count_codes()[:, :MISSING].sum(axis=1) for side in sides], axis=0)
    uncalled = set(np.array(unknown)[calls == 0].tolist())
    return [_Line(line.number, ["0"]) if at in uncalled else line for at, line in enumerate(lines)]


def _of_counted_alleles(name: str, lines: list[_Line], source: Source) -> tuple[list[_Line], list[bool]]:
    """Returns each marker's line with only its own ALT, and whether the cohort counts that line's REF.

    A bare value is of the counted allele.
    """
    markers = source.labels.markers or []
    if not lines[0].fields[1:]:
        return lines, [False] * len(lines)
    if not (source.labels.names_counted_alleles or counts_first(markers, source.steps)):
        raise bad_file(
            name, f"{source.name} does not say which allele it counts; pass its frequencies as an array"
        )
    own, is_turned = [], []
    for marker, (number, (values, alt, ref)) in zip(markers, lines, strict=True):
        alts = alt.split(",")
        parts = values.split(",") if alts[1:] else [values]
        fits = [
            (value, turned)
            for value, each in zip(parts, alts, strict=False)
            for turned, listed in ((False, (each, ref)), (True, (ref, each)))
            if same_alleles(marker.alleles, Marker("", "", 0, *listed).alleles)
        ]
        if len(fits) != 1 or len(parts) != len(alts):
            raise bad_file(
                name,
                f"line {number:,} has the alleles {ref[:30]} and {alt[:30]}, and {source.name} has {marker}; "
                "make the file from genotypes on the same strand, or leave that marker out with --exclude",
            )
        own.append(_Line(number, [fits[0][0]]))
        is_turned.append(fits[0][1])
    return own, is_turned
