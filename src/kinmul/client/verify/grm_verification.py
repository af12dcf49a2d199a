"""Compares every entry of a saved relationship matrix with what the researcher's own files give."""

import json
import threading
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinmul.client import undefined_notes
from kinmul.client.export.grm_notes import method_in
from kinmul.client.transport.transfer import Progress, in_parallel
from kinmul.client.verify import ancestry, model_choices, pair_verification, recheck_grm
from kinmul.client.verify.grm_formula import Formula, GivenFiles
from kinmul.client.verify.sampling import Numbers, Sample, only
from kinmul.data.cohorts.source import Source
from kinmul.errors import Corrupt, Refused

ENDINGS = ".grm.bin", ".grm.sp", ".grm.mtx", ".grm.txt", ".grm.txt.gz"
TOLERANCE = 1e-7  # the most that kinmul declares
FILE_ROUNDING = 2.0**-24  # relative: that of float32, which is coarser than the text formats'
SIDE = 1024  # samples in a block
_MATRIX_MARKET = "matrix", "coordinate", "real", "symmetric"
_LINE = np.dtype([("row", "i8"), ("column", "i8"), ("NSNP", "i8"), ("RELATIONSHIP", "f8")])

Floats = NDArray[np.float64]


@dataclass(frozen=True)
class _Block:
    """What the files say of some rows and columns."""

    entries: Floats
    listed: NDArray[np.bool_] | None = None  # in a sparse file
    markers: Floats | None = None  # in a .grm.N.bin


Reader = Callable[[range, range], _Block]


def notes_of(path: Path) -> dict[str, Any]:
    """The .grm.json beside a matrix, or nothing if there is none."""
    notes = _beside(path, ".json")
    try:
        return dict(json.loads(notes.read_text())) if notes.exists() else {}
    except (ValueError, TypeError) as error:
        raise Corrupt(f"{notes} is damaged: {error}") from None


def ids_of(path: Path, samples: int) -> tuple[list[str], list[str]] | None:
    """The sample IDs and family IDs in the .grm.id beside a matrix, if there is one."""
    if not (listed := _beside(path, ".id")).exists():
        return None
    rows = [line.split("\t") for line in listed.read_text("utf-8", "replace").splitlines()]
    rows = rows[1:] if rows and rows[0][0] in ("#FID", "#IID") else rows
    if len(rows) != samples:
        raise Refused(
            "bad-input", f"{listed} has {len(rows):,} sample IDs, and the input {samples:,} samples"
        )
    return [row[-1] for row in rows], ["\t".join(row[:-1]) or "0" for row in rows]


def compare(
    path: Path,
    notes: dict[str, Any],
    source: Source,
    asked: float | None,
    sample: Sample,
    progress: Progress | None,
    given: GivenFiles,
) -> tuple[float, str, tuple[str, ...]]:
    """Raises `Corrupt` at the first wrong entry. Otherwise returns the tolerance, `scope_of` and any caveats.

    A matrix without notes may be GCTA's or plink2's.
    """
    if not path.is_file():
        raise Refused("bad-input", f"there is no file {path}")
    if notes and path.suffix == ".bin" and not (counts := path.with_suffix(".N.bin")).exists():
        raise Refused("bad-input", f"{path} has lost its {counts.name}; fetch it again")
    if path.suffix == ".mtx":
        _compare_saige_ids(path, source)
    asked = notes.get("cutoff") if asked is None else asked
    sparse_from = asked if path.suffix in (".sp", ".mtx") else None
    if path.suffix in (".sp", ".mtx") and asked is None:
        raise Refused("bad-input", f"nothing says which entries belong in {path}; give its cutoff as --min")
    try:
        (read, chosen), cutoff = _open(path, source.samples, sample), -np.inf if asked is None else asked
    except (OSError, EOFError, ValueError, zlib.error) as error:
        raise Corrupt(f"{path} is not a relationship matrix of {source.samples:,} samples: {error}") from None
    bands = [range(top, min(top + SIDE, len(chosen))) for top in range(0, len(chosen), SIDE)]
    blocks, failures = [(rows, each) for at, rows in enumerate(bands) for each in bands[: at + 1]], []

    genotypes = only(source, chosen)

    def require(problem: str) -> None:
        if problem:
            raise Corrupt(
                f"{path} is not the relationship matrix of {source.name}: {problem}; "
                "fetch or compute it again"
            )

    without_markers = np.zeros(len(chosen), np.int64)  # each sample's number of undefined entries
    counting = threading.Lock()

    def count_undefined(entries: Floats, block: tuple[range, range]) -> None:
        is_nan, (rows, columns) = np.isnan(entries), block
        with counting:
            without_markers[rows] += is_nan.sum(axis=1)
            if rows != columns:
                without_markers[columns] += is_nan.sum(axis=0)

    def describe_undefined() -> list[str]:
        found = undefined_notes.describe(
            without_markers, genotypes.labels, sparse=path.suffix in (".sp", ".mtx")
        )
        return (
            ["This counts only the samples that were checked.", *found] if found and sample.taken else found
        )

    def check_adjusted(model: ancestry.Model, block: tuple[range, range]) -> float:
        (kinships, bounds), saved = model.kinships(*block), read(*block)
        require(_problem(saved, 2 * kinships, kinships, [chosen[span] for span in block], cutoff, 2 * bounds))
        count_undefined(kinships, block)
        return float(np.nan_to_num(np.abs(saved.entries - 2 * kinships))[saved.listed].max(initial=0))

    if notes and method_in(notes) == "pc-relate":
        model = ancestry.Model(
            source, used := _beside(path, ".pcs"), notes["provenance"], model_choices.left_out
        )
        model.restrict(chosen)
        worst = max(in_parallel(partial(check_adjusted, model), blocks, progress))
        trusted = model_choices.compare(used, source, notes["provenance"], sampled=bool(sample.taken))
        caveats = *trusted, model.caveat(), *describe_undefined()
        return ancestry.rounded_up(worst), scope_of("pc-relate", sparse_from, None), caveats
    formula = Formula(notes, [source], given, path)

    def check(scaling: Floats, block: tuple[range, range]) -> None:
        rows, columns = (genotypes.packed(span.start, span.stop) for span in block)
        numbers = [chosen[span] for span in block]
        entries, markers = recheck_grm.relationships(rows, columns, scaling, at_mean=formula.at_mean)
        require(_problem(read(*block), entries, markers, numbers, cutoff))
        count_undefined(entries, block)

    for method in [method_in(notes)] if notes else ["gcta", "plink2"]:
        scaling = formula.standardisation(method)
        try:
            list(in_parallel(partial(check, scaling), blocks, progress))
        except Corrupt as failure:
            failures.append(failure)
            without_markers[:] = 0
        else:
            return (
                TOLERANCE,
                scope_of(method, sparse_from, formula.group),
                (*formula.caveats, *describe_undefined()),
            )
    raise failures[0]


def scope_of(method: str, cutoff: float | None, group: str | None) -> str:
    """Says which matrix was checked, since the notes that name it may have been edited or mixed up."""
    entries = "all entries" if cutoff is None else f"the entries from {cutoff:.10g} up"
    return f"{entries} of the matrix {f'{group} ' if group else ''}by --method {method}"


def compare_between(
    path: Path,
    notes: dict[str, Any],
    sides: tuple[Source, Source],
    saved: Callable[[Numbers, Numbers], Floats] | None,
    sample: Sample,
    progress: Progress | None,
    given: GivenFiles,
) -> tuple[str, ...]:
    """Checks the matrix between two cohorts, and returns any caveats. `saved` reads a whole matrix."""
    formula, shape = Formula(notes, sides, given, path), (sides[0].samples, sides[1].samples)
    lines = np.empty(0, _LINE) if saved else pair_verification._read(path, *sides, _LINE)
    if np.any(np.diff(lines["row"] * shape[1] + lines["column"]) <= 0):
        raise Corrupt(f"{path} does not list its pairs each once and in order; fetch it again")
    lines, *chosen = sample.of_list(lines, shape, within=False)
    genotypes, scaling = list(map(only, sides, chosen)), formula.standardisation(method_in(notes))

    def check(corner: tuple[int, ...]) -> NDArray[np.bool_]:
        spans = [slice(first, first + SIDE) for first in corner]
        rows, columns = numbers = [own[span] for own, span in zip(chosen, spans, strict=True)]
        packed = [own.packed(span.start, span.stop) for own, span in zip(genotypes, spans, strict=True)]
        entries, markers = recheck_grm.relationships(packed[0], packed[1], scaling, at_mean=formula.at_mean)
        if saved:
            block = _Block(np.asarray(saved(rows, columns)))
        else:
            some = lines[slice(*lines["row"].searchsorted([spans[0].start, spans[0].stop]))]
            some = some[some["column"] // SIDE == corner[1] // SIDE]
            at, found, counts = (
                (some["row"] % SIDE, some["column"] % SIDE),
                np.zeros(entries.shape),
                markers.copy(),
            )
            listed = np.zeros(entries.shape, bool)
            found[at], listed[at], counts[at] = some["RELATIONSHIP"], True, some["NSNP"]
            block = _Block(found, listed, counts)
        cutoff = -np.inf if saved else notes["cutoff"]
        if problem := _problem(block, entries, markers, numbers, cutoff, between=True):
            names = f"{sides[0].name} and {sides[1].name}"
            raise Corrupt(
                f"{path} is not the relationship matrix of {names}: {problem}; fetch or compute it again"
            )
        return np.isnan(entries)

    corners = list(product(*(range(0, len(own), SIDE) for own in chosen)))
    counts = np.zeros(len(chosen[0]) + len(chosen[1]), np.int64)
    for (top, left), is_nan in zip(corners, in_parallel(check, corners, progress), strict=True):
        counts[top:][: len(is_nan)] += is_nan.sum(axis=1)
        counts[len(chosen[0]) + left :][: is_nan.shape[1]] += is_nan.sum(axis=0)
    ids = undefined_notes.stacked([each.labels for each in genotypes], (len(chosen[0]), len(chosen[1])))
    return *formula.caveats, *undefined_notes.describe_between(counts, ids, sparse=not saved)


def _compare_saige_ids(path: Path, source: Source) -> None:
    """SAIGE reads no other list of the samples. The .grm.id has been compared with the input already."""
    if not (listed := path.with_name(f"{path.name}.sampleIDs.txt")).is_file():
        raise Refused("bad-input", f"{path} has lost its {listed.name}; fetch it again")
    ids = ids_of(path, source.samples)
    samples = ids[0] if ids else source.labels.samples or map(str, range(source.samples))
    if listed.read_text("utf-8", "replace").removesuffix("\n").split("\n") != list(samples):
        raise Corrupt(f"{listed} does not have the IDs of {source.name}, in their order; fetch it again")


def _beside(path: Path, suffix: str) -> Path:
    return path.with_name(path.name.removesuffix(".gz")).with_suffix(suffix)


def _problem(
    saved: _Block,
    entries: Floats,
    markers: Floats,
    block: list[Numbers],
    cutoff: float,
    tolerance: float | Floats = TOLERANCE,
    *,
    between: bool = False,
) -> str:
    rows, columns = np.array(block[0])[:, None], np.array(block[1])
    on_diagonal = (rows == columns) & (not between)
    allowed = tolerance + FILE_ROUNDING * np.abs(entries)
    close = (np.abs(saved.entries - entries) <= allowed) | (np.isnan(saved.entries) & np.isnan(entries))
    problems = {"is {saved:.9g}, and should be {right:.9g}": ~close}
    if saved.listed is not None:  # an entry within the tolerance of the cutoff may be listed or not
        problems = {
            "is {saved:.9g}, and should be {right:.9g}": saved.listed & ~close,
            "is not listed, and should be {right:.9g}": ~saved.listed
            & ((entries >= cutoff + allowed) | on_diagonal),
            "is listed, but {right:.9g} is under the cutoff": saved.listed
            & ~on_diagonal
            & ~(entries >= cutoff - allowed),
        }
    if saved.markers is not None:
        words = "does not have its {markers:.0f} markers" + " in the .N.bin file" * (not between)
        problems[words] = saved.markers != (markers if between else markers.astype("f4"))
    for words, wrong in problems.items():
        for at in map(tuple, np.argwhere(wrong & ((rows >= columns) | between))[:1]):
            what = words.format(saved=saved.entries[at], right=entries[at], markers=markers[at])
            return f"the entry in row {block[0][at[0]]:,} and column {block[1][at[1]]:,} {what}"
    return ""


def _open(path: Path, samples: int, sample: Sample) -> tuple[Reader, Numbers]:
    """Also the samples that are to be checked. The reader numbers them by their places among those."""
    if path.suffix in (".sp", ".mtx"):
        return _open_sparse(path, samples, sample)
    chosen = sample.of_square(samples)
    return (_open_triangles if path.suffix == ".bin" else _open_square)(path, samples, chosen), chosen


def _open_triangles(path: Path, samples: int, chosen: Numbers) -> Reader:
    paths = [path, *filter(Path.exists, [path.with_suffix(".N.bin")])]
    for each in paths:
        if (size := each.stat().st_size) != (wanted := 2 * samples * (samples + 1)):
            raise ValueError(f"{each.name} has {size:,} bytes instead of {wanted:,}")

    def read(rows: range, columns: range) -> _Block:
        row = chosen[rows][:, None]
        places = row * (row + 1) // 2 + np.minimum(row, chosen[columns])
        entries, *markers = (np.memmap(each, "<f4", "r")[places].astype(np.float64) for each in paths)
        return _Block(entries, markers=markers[0] if markers else None)

    return read


def _open_square(path: Path, samples: int, chosen: Numbers) -> Reader:
    square = np.loadtxt(path, ndmin=2)
    if square.shape != (samples, samples) or not np.array_equal(square, square.T, equal_nan=True):
        raise ValueError(f"it has the shape {square.shape}, or is not symmetric")
    return lambda rows, columns: _Block(square[np.ix_(chosen[rows], chosen[columns])])


def _open_sparse(path: Path, samples: int, sample: Sample) -> tuple[Reader, Numbers]:
    row, column, value = np.loadtxt(
        path, "i8,i8,f8", "%" if path.suffix == ".mtx" else "#", ndmin=1, unpack=True
    )
    if path.suffix == ".mtx":
        with path.open() as file:
            kind = file.readline().split()[1:]
        if [*kind, *row[:1], *column[:1], *value[:1]] != [*_MATRIX_MARKET, samples, samples, len(row) - 1]:
            raise ValueError("its heading does not describe its entries")
        row, column, value = row[1:] - 1, column[1:] - 1, value[1:]
    if np.any((column < 0) | (column > row) | (row >= samples)) or np.any(
        np.diff(row * samples + column) <= 0
    ):
        raise ValueError("its entries are not those of the lower triangle, each once and in order")
    lines = np.rec.fromarrays([row, column, value], formats="i8,i8,f8", names="row,column,value")
    among, chosen, _ = sample.of_list(lines, (samples, samples), within=True)
    row, column, value = (among[name].copy() for name in ("row", "column", "value"))

    def read(rows: range, columns: range) -> _Block:
        some = np.arange(*np.searchsorted(row, [rows.start, rows.stop]))
        some = some[(column[some] >= columns.start) & (column[some] < columns.stop)]
        entries, listed = np.zeros((len(rows), len(columns))), np.zeros((len(rows), len(columns)), bool)
        at = row[some] - rows.start, column[some] - columns.start
        entries[at], listed[at] = value[some], True
        return _Block(entries, listed)

    return read, chosen
