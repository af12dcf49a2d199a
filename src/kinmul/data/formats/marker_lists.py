"""The .bim and .pvar files of PLINK. As in plink2, either may have the form of the other."""

import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from itertools import chain
from operator import itemgetter
from pathlib import Path

from kinmul.data.formats.sample_lists import is_value
from kinmul.data.labels import Marker, is_utf8
from kinmul.data.panel import bad_file, markers_from
from kinmul.data.text import (
    NOT_UTF8,
    Uneven,
    are_counts,
    even_columns,
    naming_damage,
    position_of,
    read_text,
    split,
)

_USED = ("ID", "#CHROM", "POS", "ALT", "REF")  # in the order of a Marker's fields
_BIM = ["#CHROM", "ID", "CM", "POS", "ALT", "REF"]
_FLOAT = re.compile(r"[0-9]{1,2}\.0")  # a chromosome, as pandas writes a column that had a gap
_REMEMBERED_BYTES = 24 << 20  # of lists, whose markers may mostly be left out and then only take memory
_parsed: ContextVar[dict[bytes, list[Marker]]] = ContextVar("parsed")

Lines = Iterable[tuple[int, str]]


def read_markers(plain: Path) -> tuple[Path, list[Marker]]:
    """Reads this file, or the one with .zst after its name. Returns which it was, and the markers."""
    paths = [each for each in (plain, plain.with_name(plain.name + ".zst")) if each.is_file()] or [plain]
    markers = _read(paths[0])
    if paths[1:] and markers != _read(paths[1]):
        raise bad_file(plain, f"has other markers than {paths[1].name}; remove the one that is out of date")
    return paths[0], markers


@contextmanager
def equal_lists_read_once() -> Iterator[None]:
    """Within this, a list is not parsed if an earlier one had the same bytes, as two cohorts' often have."""
    before = _parsed.set({})
    try:
        yield
    finally:
        _parsed.reset(before)


def _read(path: Path) -> list[Marker]:
    if (parsed := _parsed.get(None)) is None:
        return _parse(path)
    with naming_damage(path), path.open("rb") as file:
        text = file.read(_REMEMBERED_BYTES + 1)
    markers = parsed.get(text) or _parse(path)
    if len(text) + sum(map(len, parsed)) <= _REMEMBERED_BYTES:
        parsed[text] = markers
    return markers


def _parse(path: Path) -> list[Marker]:
    lines, heading = read_text(path, "surrogateescape"), None  # comments and INFO may be in any encoding
    while (first := next(lines, None)) and first[1].lstrip().startswith("#"):
        heading = fields if (fields := split(first[1]))[0] == "#CHROM" else heading
    if not first:
        raise bad_file(path, "lists no markers" if heading else "is empty")
    if "\0" in first[1]:
        raise bad_file(path, NOT_UTF8)
    with suppress(Uneven):
        return _read_evenly(path, first[0], heading or _BIM)
    rest = chain([first], lines)
    rows = _headed(path, heading, rest) if heading else _unheaded(path, len(split(first[1])), rest)
    names, chromosomes, positions, counted, others = zip(*rows.values(), strict=True)
    if not is_utf8("".join(names + chromosomes + counted + others)):
        raise bad_file(path, NOT_UTF8)
    if any(map(_FLOAT.fullmatch, set(chromosomes))):
        chromosomes = tuple(each[:-2] if _FLOAT.fullmatch(each) else each for each in chromosomes)
    if not are_counts(positions):
        positions = tuple(_position(path, *each) for each in zip(rows, positions, strict=True))
    return markers_from(names, chromosomes, map(int, positions), counted, others)


def _read_evenly(path: Path, first_line: int, heading: list[str]) -> list[Marker]:
    if not set(_USED) <= set(heading):
        raise Uneven
    markers, used = list[Marker](), [heading.index(name) for name in _USED]
    for names, chromosomes, positions, *alleles in even_columns(path, first_line, len(heading), used):
        if not are_counts(positions) or any(map(_FLOAT.fullmatch, set(chromosomes))):
            raise Uneven
        markers += markers_from(names, chromosomes, map(int, positions), *alleles)
    return markers


def _headed(path: Path, heading: list[str], lines: Lines) -> dict[int, tuple[str, ...]]:
    """The used fields of each line, by its number. INFO may have spaces, so later ones are not counted."""
    if lacking := [name for name in _USED if name not in heading]:
        raise bad_file(path, f"has no column {lacking[0]} in its #CHROM line")
    places = [heading.index(name) for name in _USED]
    used, least, rows = itemgetter(*places), max(places) + 1, {}
    for number, line in lines:
        if len(fields := split(line, least)) < least:
            raise bad_file(path, f"line {number:,} has {len(fields)} columns where {len(heading)} belong")
        rows[number] = used(fields)
    return rows


def _unheaded(path: Path, width: int, lines: Lines) -> dict[int, tuple[str, ...]]:
    """Every line must have as many as the first, or two that had run together would pass for one."""
    heading = [name for name in _BIM if name != "CM" or width != len(_USED)]
    used, width, rows = itemgetter(*map(heading.index, _USED)), max(width, len(heading)), {}
    for number, line in lines:
        if len(fields := split(line)) != width:
            raise bad_file(path, f"line {number:,} has {len(fields)} columns where {width} belong")
        # Further columns must be the last ones, and not the row numbers that pandas and R put first.
        if width > len(_BIM) and (not is_value(fields[2]) or fields[4][1:].isdigit()):
            raise bad_file(path, f"line {number:,} has {width} columns where 6 belong; leave out row numbers")
        rows[number] = used(fields)
    return rows


def _position(path: Path, line: int, text: str) -> int:
    try:
        return position_of(text)
    except ValueError as error:
        why = "looks like headings; remove it" if line == 1 and text.lower() in ("bp", "pos") else error
        raise bad_file(path, f"line {line:,} {why}") from None
