"""Rechecks a .kin0 file, or a table's large entries: each pair is right, and none is left out."""

import gzip
import json
import zlib
from collections import Counter
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import islice
from pathlib import Path
from typing import Literal, NamedTuple, Self, TextIO

import numpy as np
from numpy.typing import NDArray

from kinmul.client.export.destinations import sidecar
from kinmul.client.transport.transfer import Progress
from kinmul.client.verify import ancestry, recount, rescreen
from kinmul.client.verify.sampling import Numbers, Sample, only
from kinmul.data.cohorts.source import Source
from kinmul.data.threads import in_order, threads_for
from kinmul.errors import Corrupt, Refused

SIDE = 2048  # samples of each cohort that are compared at a time
PILOT = 256  # samples of each cohort, on which a sampled screen is tried first
_MOST_THREADS = 8  # for PC-Relate, whose blocks take 300 MB each
_LINES = 1 << 16
_LONGEST_HEADINGS = 1000  # characters
_COUNTS = ("NSNP", "HETHET", "IBS0")
_LINE = np.dtype(
    [*((name, "i4") for name in ("row", "column", *_COUNTS)), ("KINSHIP", "f8"), ("DEGREE", "S13")]
)
_ENTRY = np.dtype([("row", "i4"), ("column", "i4"), ("VALUE", "i8")])
_UNREADABLE = (OSError, EOFError, ValueError, OverflowError, zlib.error)


class _Side(NamedTuple):
    """The columns that name one cohort's sample in a line, and the row that each name means."""

    headings: list[str]
    numbers: dict[tuple[str, ...], int]

    @classmethod
    def of(cls, source: Source, number: int, headings: list[str]) -> Self:
        """FIDs count if the file and the input both have them. A VCF of the same people has none."""
        families = f"FID{number}" in headings and bool(source.labels.families)
        return cls([*[f"FID{number}"] * families, f"IID{number}"], row_numbers(source, families))


class _Screen:
    """Finds the pairs of a block that must be counted again, if a sampled screen pays."""

    def __init__(
        self, goal: rescreen.Goal | None, a: Source, b: Source, sample: Sample, *, within: bool
    ) -> None:
        self._draw, self._within = None, within
        self._own: dict[tuple[bool, int], NDArray[np.int64]] = {}
        if goal and sample.may_screen and min(a.samples, b.samples) >= 4 * PILOT:
            run = PILOT // 4  # four runs from all over each cohort, and not the same four
            first, second = (
                np.vstack([each.packed(at := nth * each.samples // 8, at + run) for nth in range(side, 8, 2)])
                for side, each in enumerate((a, b))
            )
            self._draw = rescreen.choose(goal, first, second, a.markers)
        sample.screened = self._draw is not None

    def places(
        self, top: int, left: int, rows: Sequence[rescreen.Packed], listed: NDArray[np.void]
    ) -> recount.Places | None:
        """Returns the pairs that survive or are listed, or None if the whole block is to be counted."""
        if not self._draw:
            return None
        keys = (False, top), (not self._within, left)
        for key, packed in zip(keys, rows, strict=True):
            if key not in self._own:
                self._own[key] = self._draw.own_scores(packed)
        wanted = self._draw.survivors(rows[0], rows[1], (self._own[keys[0]], self._own[keys[1]]))
        wanted = np.triu(wanted, 1) if keys[0] == keys[1] else wanted
        wanted[listed["row"] - top, listed["column"] - left] = True
        return np.nonzero(wanted) if np.count_nonzero(wanted) <= self._draw.most_left * wanted.size else None


def listed_in(path: Path) -> Literal["kinship", "entries"] | None:
    """What a file with a line for each pair holds. Like a .kin0 file, one from --above may have any name."""
    try:
        with _open(path) as file:
            headings = file.readline(_LONGEST_HEADINGS).split()
    except _UNREADABLE:
        return None
    if headings[:1] not in (["#FID1"], ["#IID1"]):
        return None
    return "entries" if headings[-1] == "VALUE" else "kinship"


def has_families(path: Path) -> bool:
    with _open(path) as file:
        return file.readline().startswith("#FID")


def unchecked_families(path: Path, a: Source, b: Source) -> tuple[str, ...]:
    """A sentence for each input that has no FIDs, if the file has any."""
    if not has_families(path):
        return ()
    names = dict.fromkeys(each.name for each in (a, b) if not each.labels.families)
    return tuple(f"{name} has no FIDs, so its samples were matched by their IIDs alone." for name in names)


def count_degrees(path: Path) -> Counter[str]:
    """Of a .kin0 file that has been verified."""
    with _open(path) as file:
        return Counter(line.rstrip("\n").rpartition("\t")[2] for line in islice(file, 1, None))


def read_pairs(path: Path, source: Source) -> NDArray[np.void]:
    """The lines of a .kin0 file within one cohort."""
    return _read(path, source, source, _LINE)


def verify_pairs(
    path: Path,
    a: Source,
    b: Source,
    minimum: float | None,
    sample: Sample,
    progress: Progress | None,
    new_from: Sequence[int] = (0, 0),
) -> int:
    """Returns the number of pairs.

    If `b` is `a`, each pair within it must be listed once, either way round. A pair is not to be listed if
    its samples both come before those of `new_from`.
    """
    lines = _read(path, a, b, _LINE)
    # Earlier versions, whose notes lack this list, named degrees by the cut-offs alone. Such a degree passes
    # unless the pair lacks half of the markers, since only then did the file mislead about some samples.
    earlier = sidecar(path).exists() and "poorly_called" not in json.loads(sidecar(path).read_text())
    excused_above = a.markers // 2 if earlier else a.markers
    if a is b:
        lines["row"], lines["column"] = np.sort([lines["row"], lines["column"]], axis=0)
        if len(own := lines["row"][lines["row"] == lines["column"]]):
            raise _wrong(path, a, b, own[0], own[0], "are one sample")
    lines, a, b, chosen = _sampled(lines, a, b, sample, within=a is b)
    new_from = [int(side.searchsorted(first)) for side, first in zip(chosen, new_from, strict=True)]
    goal = rescreen.Goal.of_kinship(minimum) if minimum is not None and minimum > 0 else None
    screen, rows_of_a = _Screen(goal, a, b, sample, within=a is b), lru_cache(1)(a.packed)
    for top, left, listed in _by_block(lines, a, b, progress, triangle=a is b):
        old = max(0, new_from[0] - top), max(0, new_from[1] - left)
        if min(old) >= SIDE and not len(listed):
            continue
        rows = rows_of_a(top, top + SIDE), b.packed(left, left + SIDE)
        some = screen.places(top, left, rows, listed)
        counts = recount.count_some(*rows, a.markers, some) if some else recount.count(*rows, a.markers)
        wanted = ~(counts.kinship() < (-np.inf if minimum is None else minimum))
        wanted[: old[0], : old[1]] = False
        wanted = np.triu(wanted, top - left + 1) if a is b else wanted
        for row, column, fault in _faults(listed, counts, wanted, top, left, excused_above):
            raise _wrong(path, a, b, top + row, left + column, fault)
    return len(lines)


def verify_adjusted(
    path: Path,
    a: Source,
    model: ancestry.Model,
    minimum: float | None,
    sample: Sample,
    progress: Progress | None,
) -> tuple[int, float]:
    """For PC-Relate. Returns the number of pairs, and within how much their kinships agree.

    A pair that lies within the stated bound of the minimum may be listed or not.
    """
    lines = _read(path, a, a, _LINE)
    lines["row"], lines["column"] = np.sort([lines["row"], lines["column"]], axis=0)
    lines, rows, _ = sample.of_list(lines, (a.samples, a.samples), within=True)
    a = model.restrict(rows)
    blocks = _by_block(lines, a, a, progress, triangle=True)
    threads = min(_MOST_THREADS, threads_for(1))
    worst = max(in_order(lambda block: _adjusted_block(path, a, model, minimum, *block), blocks, threads))
    return len(lines), ancestry.rounded_up(worst)


def _adjusted_block(
    path: Path,
    a: Source,
    model: ancestry.Model,
    minimum: float | None,
    top: int,
    left: int,
    listed: NDArray[np.void],
) -> float:
    """Raises at the block's first fault, and otherwise returns the largest difference in a kinship."""
    least = -np.inf if minimum is None else minimum
    exact, bound = model.kinships(range(top, top + SIDE), range(left, left + SIDE))
    at, times = (listed["row"] - top, listed["column"] - left), np.zeros(exact.shape, int)
    np.add.at(times, at, 1)
    apart = np.triu(np.ones(exact.shape, bool), top - left + 1)
    faults = {
        "are listed twice, or are one sample": times > apart,
        "are left out, although their kinship is {:.6g}": (times < apart)
        & ((exact - bound >= least) | (minimum is None)),
        "are listed, although their kinship of {:.6g} is below the minimum": (times > 0)
        & (minimum is not None)
        & ~(exact + bound >= least),
    }
    gaps = np.abs(listed["KINSHIP"] - exact[at])
    right = (gaps <= bound[at] + 5e-6 * np.abs(exact[at])) | (
        np.isnan(listed["KINSHIP"]) & np.isnan(exact[at])
    )
    for name, agrees in {"KINSHIP": right, **_adjusted_columns(a, listed, top, left)}.items():
        faults[f"have a wrong {name}, with a kinship of {{:.6g}}"] = wrong = np.zeros(exact.shape, bool)
        wrong[at] = ~agrees
    for fault, where in faults.items():
        for row, column in np.argwhere(where):
            raise _wrong(path, a, a, top + row, left + column, fault.format(exact[row, column]))
    return float(np.nan_to_num(gaps).max(initial=0))


def _adjusted_columns(
    a: Source, listed: NDArray[np.void], top: int, left: int
) -> dict[str, NDArray[np.bool_]]:
    """Whether each line of one block has the right counts, and the degree that goes with its kinship."""
    if not len(listed):
        return {}
    (rows, first), (columns, second) = (
        np.unique(listed[side], return_inverse=True) for side in ("row", "column")
    )
    packed = a.packed(top, top + SIDE)[rows - top], a.packed(left, left + SIDE)[columns - left]
    counts = recount.Counts(*(each[first, second] for each in recount.count(*packed, a.markers)))
    either = [
        np.where(counts.contradict(kinship), "unknown", counts.degree(kinship)).astype("S")
        for kinship in (listed["KINSHIP"] * (1 - 5e-6), listed["KINSHIP"] * (1 + 5e-6))
    ]
    right = {name: listed[name] == each for name, each in zip(_COUNTS, counts, strict=False)}
    return right | {"DEGREE": (listed["DEGREE"] == either[0]) | (listed["DEGREE"] == either[1])}


def verify_entries(
    path: Path, a: Source, b: Source, minimum: float | None, sample: Sample, progress: Progress | None
) -> int:
    """Returns the number of entries. The list cannot vouch for its own minimum: it may have been cut."""
    if minimum is None:
        raise Refused(
            "bad-input", f"{path} has no provenance; give the least entry that belongs in it as --min"
        )
    lines, a, b, _ = _sampled(_read(path, a, b, _ENTRY), a, b, sample, within=False)
    goal = rescreen.Goal.of_entries(minimum) if minimum > 0 else None
    screen, rows_of_a = _Screen(goal, a, b, sample, within=False), lru_cache(1)(a.packed)
    for top, left, listed in _by_block(lines, a, b, progress, triangle=False):
        rows = rows_of_a(top, top + SIDE), b.packed(left, left + SIDE)
        some = screen.places(top, left, rows, listed)
        exact = recount.some_products(*rows, a.markers, some) if some else recount.products(*rows, a.markers)
        at, times, wanted = (
            (listed["row"] - top, listed["column"] - left),
            np.zeros_like(exact),
            exact >= minimum,
        )
        np.add.at(times, at, 1)
        values = exact.copy()
        values[at] = listed["VALUE"]
        for fault, where in {
            "are listed twice": times > 1,
            "have the entry {listed}, and not {exact}": values != exact,
            "are left out, although their entry is {exact}": times < wanted,
            "are listed, although their entry of {exact} is not above the threshold": times > wanted,
        }.items():
            for row, column in np.argwhere(where):
                words = fault.format(listed=values[row, column], exact=exact[row, column])
                raise _wrong(path, a, b, top + row, left + column, words)
    return len(lines)


def _sampled(
    lines: NDArray[np.void], a: Source, b: Source, sample: Sample, *, within: bool
) -> tuple[NDArray[np.void], Source, Source, tuple[Numbers, Numbers]]:
    lines, rows, columns = sample.of_list(lines, (a.samples, b.samples), within=within)
    first = only(a, rows)
    return lines, first, first if within else only(b, columns), (rows, columns)


def _by_block(
    lines: NDArray[np.void], a: Source, b: Source, progress: Progress | None, *, triangle: bool
) -> Iterator[tuple[int, int, NDArray[np.void]]]:
    """The first row and column of every block, with the lines that lie in it."""
    across = -(-b.samples // SIDE)
    blocks = lines["row"].astype(np.int64) // SIDE * across + lines["column"] // SIDE
    order = np.argsort(blocks)
    lines, blocks = lines[order], blocks[order]
    corners = [
        (top, left) for top in range(0, a.samples, SIDE) for left in range(top * triangle, b.samples, SIDE)
    ]
    for done, (top, left) in enumerate(corners, start=1):
        block = top // SIDE * across + left // SIDE
        yield top, left, lines[slice(*np.searchsorted(blocks, [block, block + 1]))]
        if progress:
            progress(done, len(corners))


def _faults(
    listed: NDArray[np.void],
    counts: recount.Counts,
    wanted: NDArray[np.bool_],
    top: int,
    left: int,
    excused_above: int,
) -> Iterator[tuple[int, int, str]]:
    """What is wrong with the lines of one block, and at which of its rows and columns."""
    rows, columns = listed["row"] - top, listed["column"] - left
    exact = recount.Counts(*(each[rows, columns] for each in counts))
    for name, values in zip(
        (*_COUNTS, "KINSHIP", "DEGREE"), (*exact[:3], exact.kinship(), exact.degree()), strict=True
    ):
        if name == "KINSHIP":
            right = recount.agrees_to_six_digits(listed[name], values.astype(np.float64))
        elif name == "DEGREE":  # which plink2 does not write
            right = (listed[name] == values.astype("S")) | (listed[name] == b"")
            right |= (listed[name] == exact.degree_by_cutoffs().astype("S")) & (exact.markers > excused_above)
        else:
            right = listed[name] == values
        for line in np.flatnonzero(~right):
            yield (
                rows[line],
                columns[line],
                f"have {name} {listed[name][line].astype(str)}, and not {values[line]}",
            )
    times = np.bincount(rows * wanted.shape[1] + columns, minlength=wanted.size).reshape(wanted.shape)
    for row, column in np.argwhere(times != wanted):
        kinship = f"{counts.kinship()[row, column]:.6g}"
        if not times[row, column]:
            yield row, column, f"are left out, although their kinship is {kinship}"
        elif not wanted[row, column]:
            yield row, column, f"are listed, although their kinship of {kinship} is below the minimum"
        else:
            yield row, column, "are listed twice"


def _wrong(path: Path, a: Source, b: Source, row: int, column: int, fault: str) -> Corrupt:
    first, second = _sample_ids(a)[row], _sample_ids(b)[column]
    return Corrupt(f"{path} is wrong: {first} and {second} {fault}; fetch or compute it again")


def _read(path: Path, a: Source, b: Source, line: np.dtype[np.void]) -> NDArray[np.void]:
    """The samples' numbers as `row` and `column`, and the other fields of `line` by their headings."""
    try:
        with _open(path) as file:
            headings = file.readline().removeprefix("#").rstrip("\n").split("\t")
            needed = {"IID1", "IID2", *(line.names or ())} - {"row", "column", "DEGREE"}
            if lacking := needed - set(headings):
                raise Refused(
                    "bad-input", f"{path} is not a .kin0 file: it lacks {', '.join(sorted(lacking))}"
                )
            sides = [_Side.of(source, number, headings) for number, source in enumerate((a, b), start=1)]
            parts = [np.empty(0, line)]
            while some := [text.rstrip("\n").split("\t") for text in islice(file, _LINES)]:
                parts.append(_parse(dict(zip(headings, zip(*some, strict=True), strict=True)), sides, line))
    except KeyError as error:
        raise Corrupt(
            f"{path} names a sample that the inputs do not have: {' '.join(error.args[0])}"
        ) from None
    except _UNREADABLE as error:
        raise Corrupt(f"{path} has a line that cannot be read ({error}); fetch it again") from None
    return np.concatenate(parts)


def _parse(
    columns: dict[str, tuple[str, ...]], sides: list[_Side], line: np.dtype[np.void]
) -> NDArray[np.void]:
    lines = np.zeros(len(columns["IID1"]), line)
    for field, side in zip(("row", "column"), sides, strict=True):
        ids = zip(*(columns[name] for name in side.headings), strict=True)
        lines[field] = [side.numbers[sample] for sample in ids]
    for name in columns.keys() & set(line.names or ()):
        if name == "DEGREE":
            lines[name] = [degree or "nothing" for degree in columns[name]]
        else:
            lines[name] = list(map(float if line[name].kind == "f" else int, columns[name]))
    return lines


def row_numbers(source: Source, with_families: bool) -> dict[tuple[str, ...], int]:
    families = source.labels.families or ["0"] * source.samples
    ids = zip(*[families] * with_families, _sample_ids(source), strict=True)
    numbers = {sample: row for row, sample in enumerate(ids)}
    if len(numbers) < source.samples:
        raise Refused("bad-input", f"samples of {source.name} share IDs, so their pairs cannot be told apart")
    return numbers


def _sample_ids(source: Source) -> list[str]:
    return list(source.labels.samples or map(str, range(source.samples)))


def _open(path: Path) -> TextIO:
    return gzip.open(path, "rt", encoding="utf-8") if path.suffix == ".gz" else path.open(encoding="utf-8")
