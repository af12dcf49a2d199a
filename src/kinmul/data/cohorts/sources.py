"""Opens files and arrays as validated, packed rows of genotypes."""

import os
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any, cast

from kinmul.data import species
from kinmul.data.cohorts import absent, duplicates, files
from kinmul.data.cohorts.absent_steps import declared_word
from kinmul.data.cohorts.chromosomes import refuse_single_copies
from kinmul.data.cohorts.frequencies import filter_by_calls
from kinmul.data.cohorts.name_lists import read_lists, refuse_unstored_sids
from kinmul.data.cohorts.reading import Location, Reading
from kinmul.data.cohorts.selection import FileView, Selection, read_panels, short_name
from kinmul.data.cohorts.source import LeftOut, Source
from kinmul.data.cohorts.view import View
from kinmul.data.formats import frames, npy
from kinmul.data.formats.arrays import CENTRED, ArrayRows, Matrix, in_memory, may_be_centred
from kinmul.data.labels import (
    COUNTS_FIRST,
    SourceLabels,
    Step,
    is_autosome,
    recorded_autosomes,
    refuse_control_characters,
)
from kinmul.data.rows.transposed import Transposed
from kinmul.data.versions import Contents, Versions
from kinmul.errors import Refused

Genotypes = Location | Sequence[Location] | Matrix | Sequence[Sequence[float]] | Source


def open_source(source: Genotypes, **options: Any) -> Source:
    """`read_source` with the fields of `Reading` as keywords, for tests and benchmarks."""
    return read_source(source, Reading(**options))


def read_source(genotypes: Genotypes, reading: Reading) -> Source:
    """Opens a path, a pattern or a list of paths, or anything with .shape and row slices.

    Several files hold the same samples at successive markers. A file that is stored marker by marker is read
    to its end here, into a scratch file. A Source was checked when it was opened, and is not checked again.
    """
    if isinstance(genotypes, Source):
        [word] = absent.words_for(reading, [True])
        return _filtered(absent.declare(_select(genotypes, reading, word), word), reading)
    given = genotypes if isinstance(genotypes, list | tuple) else [genotypes]
    locations = [location for location in given if isinstance(location, str | os.PathLike)]
    reading, paths = replace(reading, absent=absent.words_for(reading, [True])[0]), []
    if locations and len(locations) == len(given):
        source = _read_files(paths := files.find(locations), reading)
    else:
        source = _select(_read_array(_as_array(genotypes), reading), reading)
    # Aligning leaves out the markers that are listed twice, and counts them.
    if source.labels.markers and not (reading.allow_duplicate_markers or reading.align):
        duplicates.refuse_repeated_markers(only_autosomes(source) if reading.autosomes_later else source)
    if not reading.only_counted:
        source = absent.settle_calls(source, reading, paths)
    return _filtered(source, reading)


def _filtered(source: Source, reading: Reading) -> Source:
    if reading.makes_filters_wait(declared_word(source.steps)):
        return replace(source, filters_wait=True)
    return filter_by_calls([source], reading)[0]


def only_autosomes(source: Source) -> Source:
    """Leaves out what `Reading.autosomes_later` has let stay."""
    markers, declared = source.labels.markers or [], recorded_autosomes(source.steps)
    others = {each for each in {marker.chromosome for marker in markers} if not is_autosome(each, declared)}
    if not others:
        return source
    columns = [at for at, marker in enumerate(markers) if marker.chromosome not in others]
    counts = {"dropped_not_autosomal": len(markers) - len(columns)}
    source = replace(
        source, left_out=source.left_out._replace(chromosomes=source.left_out.chromosomes | others)
    )
    return source.noting([Step("autosomes", None, source.samples, len(columns), counts)]).take(columns)


def _read_files(paths: list[Path], reading: Reading) -> Source:
    name = str(paths[0]) + (f" with {len(paths) - 1} more files" if paths[1:] else "")
    arrays = paths[0].suffix == ".npy"
    parts = [each for path in paths for each in files.parts_of(path)]
    versions, contents = Versions(parts), Contents(parts)
    in_doubt = arrays and reading.minus_one is None and may_be_centred(name, map(npy.as_stored, paths))
    rows, labels, steps, left_out, columns = (
        (npy.read(paths, name, centred=reading.minus_one == "genotype"), SourceLabels(), [], LeftOut(), None)
        if arrays
        else read_panels(paths, name, reading)
    )
    is_read = isinstance(rows, Transposed)  # or else its rows are read from the files as they are wanted
    (contents if is_read else versions).refuse_change()
    if quoted := next((each.chromosome for each in labels.markers or () if '"' in each.chromosome), None):
        raise Refused(
            "bad-input",
            f"{name} has the chromosome {quoted} in quotes, where X could pass for an autosome; "
            "write the file without them (in R, with `quote = FALSE`)",
        )
    described: dict[str, Any] = {
        "name": name,
        "missing": reading.missing,
        "labels": labels,
        "files": tuple(path.name for path in paths),
        "report": {what: count for step in steps for what, count in step.counts.items()},
        "steps": tuple(steps),
        "left_out": left_out,
        "last_checks": () if is_read else (contents.refuse_change,),
    }
    if isinstance(rows, FileView):
        source: Source = View.of(rows.whole, rows.rows, **described)
    else:
        source = Source(
            samples=rows.samples, markers=rows.markers, read=rows.packed, may_be_centred=in_doubt, **described
        )
    if columns is not None:
        source = source.take(columns)
    return _select(_after_reading(source, short_name(paths), reading), reading) if arrays else source


def _read_array(array: Matrix, reading: Reading) -> Source:
    frame = frames.read(array)
    if not reading.allow_duplicate_ids:
        duplicates.refuse_duplicate_ids(frame.name, frame.labels)
    names = (marker.name for marker in frame.labels.markers or ())
    refuse_control_characters(frame.labels.samples, frame.labels.families, names)
    rows = ArrayRows(
        frame.rows, frame.name, transposed=frame.transposed, centred=reading.minus_one == "genotype"
    )
    source = Source(
        name=frame.name,
        samples=rows.samples,
        markers=rows.markers,
        read=rows.packed,
        missing=reading.missing,
        labels=frame.labels,
        axes=frame.axes,
    )
    in_doubt = reading.minus_one is None and may_be_centred(frame.name, [rows])
    source = _after_reading(replace(source, may_be_centred=in_doubt), frame.name, reading)
    if frame.unnamed_contigs:
        source = source.after(species.UNNAMED_CONTIGS, "variant_contig", {})
    return source.after(COUNTS_FIRST, "COUNTED", {}) if frame.counts_first else source


def _after_reading(array: Source, name: str, reading: Reading) -> Source:
    """Records that an array was read, and how its genotypes were coded."""
    array = array.after("read", name, {})
    return array.after(CENTRED, "genotype", {}) if reading.minus_one == "genotype" else array


def _select(source: Source, reading: Reading, word: str | None = None) -> Source:
    """Applies to any other source what `read_panels` applies to files, or refuses. No option is ignored."""
    samples, markers = source.labels.samples, source.labels.markers or []
    for option, asked, possible, needed in (
        ("--keep", reading.keep is not None, samples, "sample IDs"),
        ("--remove", reading.remove is not None, samples, "sample IDs"),
        ("--extract", reading.extract is not None, markers, "marker names"),
        ("--exclude", reading.exclude is not None, markers, "marker names"),
        ("--chr", reading.chr is not None, markers and markers[0].chromosome, "chromosomes"),
        ("--not-chr", reading.not_chr is not None, markers and markers[0].chromosome, "chromosomes"),
        ("--autosomes", reading.autosomes, markers and markers[0].chromosome, "chromosomes"),
    ):
        if asked and not possible:
            raise Refused("bad-input", f"{option} needs {needed}, and {source.name} names none; slice it")
    if reading.autosomes_if_known:
        species.refuse_unnamed_contigs(source.name, source.steps)
    if not reading.filters:
        return source
    refuse_unstored_sids(source, reading := read_lists(reading))
    recorded = species.recorded(source.steps)
    declared = species.agreed(source.name, recorded, reading.chr_set, may_differ=reading.chr_set_is_recorded)
    if declared and not recorded:
        source = source.noting(declared.steps(source.samples, source.markers))
        if declared.haploid and not source.labels.names_counted_alleles:
            refuse_single_copies(source)
    labels = source.labels.with_history(source.steps)
    selection = Selection(reading, recorded_autosomes(source.steps), word or declared_word(source.steps))
    rows = selection.choose_samples(labels, source.name) if samples else None
    columns = selection.choose_markers(markers, {}, source.name)
    selection.refuse_unknown(source.name)
    source = source.noting(selection.steps(source.samples, source.markers))
    if rows is not None and len(rows) < source.samples:
        source = source.take_samples(rows)
    if len(columns) < len(markers):
        source = replace(source.take(columns), left_out=selection.with_left_out(source.left_out))
    if markers:
        selection.refuse_losses(source.name)
    return source


def _as_array(rows: object) -> Matrix:
    if hasattr(rows, "shape") and not hasattr(rows, "__getitem__"):
        raise Refused(
            "bad-input", f"this {type(rows).__name__} cannot be sliced; pass its file's path, or an array"
        )
    try:
        return cast(Matrix, rows) if hasattr(rows, "shape") else in_memory(rows)
    except (ValueError, TypeError) as error:
        raise Refused(
            "bad-input", f"a cohort is a path or a matrix of samples by markers: {error}"
        ) from error
