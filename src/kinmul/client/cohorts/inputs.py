"""Opens the one or two inputs of a product."""

import os
from collections.abc import Sequence
from contextlib import nullcontext
from dataclasses import replace

from kinmul.client.cohorts.cohort import Cohort
from kinmul.client.transport.service import ServiceConnection, validated
from kinmul.data.cohorts import absent, chromosomes, files
from kinmul.data.cohorts.frequencies import filter_by_calls
from kinmul.data.cohorts.name_lists import read_lists, refuse_borrowed_lines
from kinmul.data.cohorts.pairing import pair
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.data.cohorts.sources import Genotypes, only_autosomes, read_source
from kinmul.data.formats.marker_lists import equal_lists_read_once
from kinmul.data.labels import HOW_TO_MERGE
from kinmul.errors import Refused
from kinmul.protocol import models

Input = Genotypes | Cohort


def read_inputs(a: Input, b: Input | None, reading: Reading) -> list[Source]:
    """Filters and matches files and stored cohorts alike. Those that do not match are refused unsent."""
    sides = [a] if b is None or _same(a, b) else [a, b]
    each = replace(
        read_lists(reading).by_calls(),
        align=reading.align and (len(sides) == 2 or reading.onto_loadings),
        one_of_two=len(sides) == 2,
        autosomes_later=reading.mind is not None and reading.autosomes_if_known and not reading.autosomes,
        filtered_later=reading.drops_missing_calls,
    )

    words = absent.words_for(reading, [not isinstance(side, Cohort) for side in sides])
    readings = [replace(each, absent=word) for word in words]

    # In turn, since each takes all the cores and much memory. A stored cohort often has a file's markers.
    with (
        nullcontext() if sum(not isinstance(side, Cohort) for side in sides) < 2 else equal_lists_read_once()
    ):
        read = [
            side if isinstance(side, Cohort) else read_source(side, own)
            for side, own in zip(sides, readings, strict=True)
        ]
    likely = next((side.labels.markers for side in read if isinstance(side, Source)), None)

    def open_side(side: Input, how: Reading) -> Source:
        if not isinstance(side, Cohort):
            return read_source(side, how)
        stored = side._open(reading.missing, likely)
        absent.refuse_stored_gaps(stored, side.info.missing, reading, how.absent)
        # Only aligning uses the other words, and recording one would make a new cohort of the stored one.
        return read_source(
            stored, how if reading.align or how.absent == "merged" else replace(how, absent=None)
        )

    def drop_samples(sources: Sequence[Source]) -> list[Source]:
        sources = filter_by_calls(sources, reading.by_calls("mind"))
        return list(map(only_autosomes, sources)) if each.autosomes_later else sources

    opened = [
        open_side(side, own) if isinstance(side, Cohort) else side
        for side, own in zip(read, readings, strict=True)
    ]
    if len(opened) == 2:
        chromosomes.refuse_unknown(opened, reading)
        for one, other in opened, opened[::-1]:
            refuse_borrowed_lines(each.keep, one.labels, other.labels, other.name)
    elif opened[0].filters_wait:  # for the loadings
        return list(map(only_autosomes, opened)) if each.autosomes_later else opened
    if each.align and len(opened) == 2:  # then --mind counts over the shared markers
        opened = drop_samples(_paired(opened, each))
    elif len(opened := drop_samples(opened)) == 2:
        opened = _paired(opened, each)
    return filter_by_calls(opened, replace(reading, mind=None))


def _paired(sides: Sequence[Source], reading: Reading) -> list[Source]:
    """A refusal that was put off comes first, since the answer to a later one could switch it off."""
    try:
        return list(pair(sides[0], sides[1], reading))
    except Refused:
        for side in sides:
            side.last_check()
        raise


def _same(a: Input, b: Input) -> bool:
    if isinstance(a, str | os.PathLike) and isinstance(b, str | os.PathLike):
        # `abspath` drops "link/.." as text, which may lead elsewhere. Only the folders are resolved, since a
        # linked .bed may have a .fam of its own.
        one, other = ([path.parent.resolve() for path in files.matching(os.fspath(side))] for side in (a, b))
        return os.path.abspath(a) == os.path.abspath(b) and one == other
    if isinstance(a, Cohort) and isinstance(b, Cohort):
        return a.id == b.id
    return a is b


def resolve(service: ServiceConnection, named: Input) -> Input:
    """A string without a slash may name files or a stored cohort. One that names both is refused."""
    if isinstance(named, list | tuple) and len(named) == 1 and isinstance(named[0], str):
        named = named[0]
    for word in named if isinstance(named, list | tuple) else ():
        if (
            isinstance(word, str)
            and not (files.is_path(word) or files.matching(word))
            and _stored(service, word)
        ):
            raise Refused(
                "bad-input",
                f"{word!r} is a stored cohort; to analyse its samples with others, {HOW_TO_MERGE}",
            )
    if not isinstance(named, str) or "/" in named:
        return named
    cohort, paths = _stored(service, named), files.matching(named)
    if cohort and paths:
        raise Refused(
            "bad-input",
            f"{named!r} is ambiguous: it names both the stored cohort {cohort.id} ({cohort.shape[0]:,} "
            f"samples, {cohort.shape[1]:,} markers) and {paths[0]} in this folder; write {cohort.id} for the "
            f"cohort, or ./{named} for the files",
        )
    if not (cohort or files.is_path(named)):
        raise Refused("not-found", f"{named!r} is neither a file nor a stored cohort; see `kinmul cohorts`")
    return cohort or named


def _stored(service: ServiceConnection, name: str) -> Cohort | None:
    try:
        validated(models.Submission, a=name)
    except Refused:  # no cohort can have this name or ID
        return None
    try:
        return Cohort._find(service, name)
    except Refused as refusal:
        if refusal.reason != "not-found":
            raise
        return None
