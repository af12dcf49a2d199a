"""Rechecks a saved table against the researcher's own files, with no service."""

import json
import os
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import product
from pathlib import Path
from typing import Any, Literal, Unpack

import numpy as np
import zarr
from numpy.typing import NDArray

from kinmul.client import facts
from kinmul.client.cohorts.cohort import Cohort
from kinmul.client.export import pcs
from kinmul.client.export.destinations import sidecar
from kinmul.client.export.grm_notes import method_in
from kinmul.client.marker_files import ByMarker
from kinmul.client.transport.transfer import Progress, in_parallel
from kinmul.client.verify import (
    ancestry,
    grm_verification,
    model_choices,
    pair_notes,
    pca_verification,
    preparing,
    recheck,
    recount,
    rescreen,
    unrelated_sets,
)
from kinmul.client.verify.grm_formula import GivenFiles
from kinmul.client.verify.pair_verification import (
    listed_in,
    unchecked_families,
    verify_adjusted,
    verify_entries,
    verify_pairs,
)
from kinmul.client.verify.sampling import Numbers, Sample, Sampled, only
from kinmul.data import chunks
from kinmul.data.cohorts.reading import Missing, Reading, ReadingOptions, with_options
from kinmul.data.cohorts.source import Source
from kinmul.data.cohorts.sources import Genotypes
from kinmul.errors import Corrupt, Refused

BLOCK_ENTRIES = 1 << 22


_UNHASHED = object()


@dataclass(frozen=True)
class Verified:
    """What `verify` returns for a table that is right."""

    shape: tuple[int, int]
    digests: tuple[str, str]  # of the two inputs, as computed from the files
    provenance_compared: bool  # False for a table that came without one
    error_bound_log2: int | None  # a wrong table passes with at most this probability; None if it cannot
    pairs: int | None = None  # that were checked in a .kin0 file, or in a list of large entries
    tolerance: float | None = None  # of a matrix's entries beyond their rounding to float32, or of components
    sampled: Sampled | None = None  # if only a sample was checked
    scope: str | None = None  # which matrix it is, or which pairs belong in a list if not all do
    caveats: tuple[str, ...] = ()  # a sentence on each thing that was taken on trust
    options: tuple[str, ...] = ()  # those that the provenance supplied, for each command in turn


@dataclass(frozen=True)
class _Sketch:
    weights: NDArray[np.uint8]  # (samples, trials)
    sums: NDArray[np.int64]  # (markers, trials)


@dataclass(frozen=True)
class _Saved:
    shape: tuple[int, ...]
    dtype: np.dtype
    step: tuple[int, int]
    read: Callable[[slice, slice], Any]
    attributes: dict[str, Any]


@with_options
def verify(
    path: str | os.PathLike[str],
    a: Genotypes,
    b: Genotypes | None = None,
    *,
    progress: Progress | None = None,
    min: float | None = None,
    sample: int | None = None,
    screen: Literal["auto", "full"] = "auto",
    batches: Sequence[Genotypes] = (),
    onto: str | os.PathLike[str] | None = None,
    unrelated: str | os.PathLike[str] | None = None,
    read_freq: ByMarker | None = None,
    weights: ByMarker | None = None,
    partition: ByMarker | None = None,
    missing: Missing | None = None,
    align: bool = False,
    autosomes: bool = False,
    all_chromosomes: bool = False,
    **options: Unpack[ReadingOptions],
) -> Verified:
    """Checks every entry of a saved table against your own genotypes, without the service.

    Give it the inputs that the result was made from. It takes their options from the result's provenance,
    and an option that you give replaces the recorded one. It raises `Refused` if the result was made from
    other inputs, and `Corrupt` if an entry is wrong. The table and the inputs need not fit in memory.

    For a .kin0 file, every pair of samples is examined, to show that none is left out. So the time grows with
    the square of their number, as it does for a list of large entries and for a relationship matrix.

    Args:
        path: The .zarr or .npy table, a list of its large entries, a .kin0 file, or a matrix's .grm.bin,
            .grm.sp, .grm.mtx or .grm.txt file, or the .eigenvec file of `kinmul.pca` or `kinmul.project`.
        a: Samples by markers: a path, a pattern or a list of paths, an array, a DataFrame or DataArray.
        b: The second cohort, or the second part of a merged cohort.
        progress: Is called with the number of the table's blocks that are checked, and their total.
        min: For a list or a sparse matrix, the least kinship or entry that belongs in it. By default its
            provenance says.
        sample: Checks only so many random entries, and in a list or matrix all pairs among their samples and
            as many others. The inputs are still read whole. Printing `.sampled` says what that proves.
        screen: With "auto", a random part of the markers may rule out most pairs of a large list. A pair that
            was left out then goes unseen with a probability of at most 2^-90. "full" counts every pair.
        batches: What was appended to A or merged with it, in that order, and then likewise for B.
        onto: For a projection, the prefix of the components that it was made on.
        unrelated: For a .kin0 file, the list of unrelated samples that was written with it.
        read_freq: For a matrix, the frequencies that it was made with. By default a file of the recorded name
            is looked for here, beside the result and beside the inputs.
        weights: Likewise, its weights.
        partition: Likewise, its groups of markers.
        all_chromosomes: For kinship or a matrix, counts X, Y and MT too, which are otherwise left out.
    """
    reading = Reading(missing=missing or Reading.missing, align=align, autosomes=autosomes, **options)
    if screen not in ("auto", "full"):
        raise Refused("bad-input", f'screen is "auto" or "full", not {screen!r}')
    part = Sample(sample, may_screen=screen == "auto")
    if isinstance(batches, str | os.PathLike) or hasattr(batches, "shape"):
        raise Refused("bad-input", "batches is a list, with a path or an array for each batch")
    if any(isinstance(each, Cohort) for each in (a, b, *batches)):
        raise Refused("bad-input", "a table is verified against your own files, not against stored cohorts")
    path, record, is_between = Path(path), preparing.Record(), False
    with suppress(Corrupt, Refused):  # the check of each kind of result says what is wrong with its record
        record, is_between = _record_of(path), _is_between(_notes_of(path))
    lists = GivenFiles(
        (read_freq, weights, partition), missing == "mean", preparing.folders_of(path, a, b), []
    )
    prepared = preparing.prepare(
        record, a, b, batches, replace(reading, onto_loadings=onto is not None), path
    )
    listed = (
        None
        if path.suffix == ".eigenvec" or path.name.endswith(grm_verification.ENDINGS)
        else listed_in(path)
    )
    if unrelated and (prepared.b is not None or listed != "kinship"):
        raise Refused("bad-input", "--unrelated goes with a .kin0 file of the pairs within one cohort")

    def own_files(*, autosomal: bool) -> tuple[Source, Source]:
        nonlocal prepared
        if autosomal and all_chromosomes and not autosomes:  # a given option replaces the recorded one
            prepared = replace(prepared, reading=replace(prepared.reading, autosomes_if_known=False))
        prepared, sources = preparing.read(prepared, record, autosomal=autosomal and not all_chromosomes)
        return sources[0], sources[-1]

    if path.suffix == ".eigenvec":
        if part.size:
            raise Refused("bad-input", "components can only be checked as a whole; leave out --sample")
        if prepared.b is not None:
            raise Refused("bad-input", "components are those of one cohort; leave out B")
        checked = _verify_components(path, own_files(autosomal=True)[0], onto, prepared.reading, progress)
    elif path.name.endswith(grm_verification.ENDINGS):
        if prepared.b is not None:
            raise Refused("bad-input", "a relationship matrix is of one cohort with itself; leave out B")
        checked = _verify_matrix(path, own_files(autosomal=True)[0], min, part, progress, lists)
    elif is_between:
        checked = _verify_between(path, *own_files(autosomal=True), min, part, progress, lists)
    elif listed == "entries":
        checked = _verify_list(path, *own_files(autosomal=False), min, part, progress, verify_entries)
    elif listed == "kinship":
        checked = _verify_list(path, *own_files(autosomal=True), min, part, progress, verify_pairs, unrelated)
    elif part.size:
        checked = _verify_some(path, _open(path), *own_files(autosomal=False), part, progress)
    else:
        checked = _verify(path, _open(path), *own_files(autosomal=False), progress)
    return replace(
        checked, caveats=checked.caveats + prepared.caveats, options=(*prepared.options, *lists.taken)
    )


def _record_of(path: Path) -> preparing.Record:
    """Returns how the result's provenance says that its cohorts were made. Empty if it has none."""
    try:
        notes = _notes_of(path)
        return preparing.Record.of(notes["provenance"]) if notes else preparing.Record()
    except (ValueError, LookupError, TypeError, AttributeError) as error:
        raise Corrupt(f"the provenance of {path} is damaged ({error!r})") from None


def _notes_of(path: Path) -> Any:
    if path.is_dir():
        return _open(path).attributes
    if path.name.endswith(grm_verification.ENDINGS):
        return grm_verification.notes_of(path)
    return json.loads(sidecar(path).read_text()) if sidecar(path).exists() else {}


def _verify_list(
    path: Path,
    a: Source,
    b: Source,
    minimum: float | None,
    sample: Sample,
    progress: Progress | None,
    verify_lines: Callable[[Path, Source, Source, float | None, Sample, Progress | None], int],
    unrelated: str | os.PathLike[str] | None = None,
) -> Verified:
    if a.markers != b.markers:
        raise Refused("bad-input", f"the inputs have {a.markers:,} and {b.markers:,} markers; pass --align")
    a_digest = _digest(a)
    b_digest = a_digest if b is a else _digest(b)
    if compared := sidecar(path).exists():
        try:
            provenance = (notes := json.loads(sidecar(path).read_text()))["provenance"]
            recorded = list(map(_recorded_digest, provenance["inputs"]))
            minimum = provenance["plan"]["reducer"]["minimum"] if minimum is None else minimum
            _compare_digests(recorded[0], a, a_digest)
            _compare_digests(recorded[1], b, b_digest)
        except (ValueError, LookupError, TypeError) as error:
            raise Corrupt(f"the provenance in {sidecar(path)} is damaged ({error!r})") from None
    shape, digests, tolerance = (a.samples, b.samples), (a_digest, b_digest), None
    limits = [] if minimum is None else [f"only values of at least {minimum:.10g}"]
    if compared and any(new_from := provenance["plan"]["reducer"].get("new_from", ())):
        if unrelated:
            raise Refused("bad-input", f"{path} has only the new pairs, and an unrelated set needs all")
        verify_lines = partial(verify_pairs, new_from=new_from)
        limits.insert(0, facts.new_pairs(new_from, shape, within=a is b))
    caveats: tuple[str, ...] = ()
    if compared and "model" in provenance:
        model = ancestry.Model(a, pcs.beside(path), provenance, model_choices.left_out)
        pairs, tolerance = verify_adjusted(path, a, model, minimum, sample, progress)
        trusted = model_choices.compare(pcs.beside(path), a, provenance, sampled=bool(sample.taken))
        caveats = *trusted, model.caveat()
    else:
        pairs = verify_lines(path, a, b, minimum, sample, progress)
    if compared and verify_lines is not verify_entries:
        caveats += pair_notes.compare(path, notes, a, b)
    if unrelated:
        unrelated_sets.compare_list(Path(unrelated), path, a, minimum)
    caveats += unchecked_families(path, a, b)
    scope = ", and ".join(limits) or None
    bound = -rescreen.BITS if sample.screened else None
    return Verified(shape, digests, compared, bound, pairs, tolerance, sample.taken, scope, caveats)


def _verify_matrix(
    path: Path,
    source: Source,
    cutoff: float | None,
    sample: Sample,
    progress: Progress | None,
    given: GivenFiles,
) -> Verified:
    notes, digest = grm_verification.notes_of(path), _digest(source)
    try:
        if recorded := notes and notes["provenance"]["inputs"][0]:
            _compare_digests(recorded["digest"], source, digest)
    except (LookupError, TypeError) as error:
        raise Corrupt(f"the provenance of {path} is damaged ({error!r})") from None
    if ids := grm_verification.ids_of(path, source.samples):
        _compare_ids(f"the IDs beside {path}", *ids, source, recorded)
    elif notes and source.labels.samples:
        raise Refused("bad-input", f"the .grm.id that was written with {path} is absent; fetch it again")
    tolerance, scope, caveats = grm_verification.compare(path, notes, source, cutoff, sample, progress, given)
    shape = source.samples, source.samples
    return Verified(shape, (digest, digest), bool(notes), None, None, tolerance, sample.taken, scope, caveats)


def _verify_between(
    path: Path,
    a: Source,
    b: Source,
    cutoff: float | None,
    sample: Sample,
    progress: Progress | None,
    given: GivenFiles,
) -> Verified:
    notes, digests, read = _notes_of(path), (_digest(a), _digest(b)), None
    if notes["cutoff"] is None:
        _require_shape(path, saved := _open(path), a, b)
        read = partial(_entries_at, saved)
    elif cutoff is not None:
        notes["cutoff"] = cutoff
    for side, source in enumerate((a, b)):
        if read:
            _compare(notes, side, source, digests[side])
        else:
            _compare_digests(notes["provenance"]["inputs"][side]["digest"], source, digests[side])
    caveats = grm_verification.compare_between(path, notes, (a, b), read, sample, progress, given)
    shape, tolerance = (a.samples, b.samples), grm_verification.TOLERANCE
    scope = grm_verification.scope_of(method_in(notes), notes["cutoff"], None)
    return Verified(shape, digests, True, None, None, tolerance, sample.taken, scope, caveats)


def _entries_at(saved: _Saved, rows: Numbers, columns: Numbers) -> NDArray[np.float64]:
    """Reads the entries in these ascending rows and columns.

    A sample's rows lie far apart, so they are read one by one.
    """
    across = slice(columns[0], columns[-1] + 1)
    runs = np.split(rows, np.flatnonzero(np.diff(rows) > 1) + 1)
    parts = (_entries(saved, slice(run[0], run[-1] + 1), across)[:, columns - columns[0]] for run in runs)
    return np.concatenate(list(parts), dtype=np.float64)


def _is_between(notes: dict[str, Any]) -> bool:
    """Whether these notes are of a relationship matrix between two cohorts."""
    with suppress(LookupError, TypeError):
        return "between" in notes["provenance"]["plan"]["reducer"] and "cutoff" in notes
    return False


def _verify_components(
    path: Path,
    source: Source,
    onto: str | os.PathLike[str] | None,
    reading: Reading,
    progress: Progress | None,
) -> Verified:
    saved, source = pca_verification.read(path, source, None if onto is None else Path(onto), reading)
    digest = _digest(source)
    if saved.recorded:
        _compare_digests(saved.recorded.get("digest"), source, digest)
    _compare_ids(f"the IDs in {path}", saved.samples, saved.families, source, saved.recorded)
    pca_verification.compare(path, saved, source, progress)
    shape, tolerance = (source.samples, saved.scores.shape[1]), pca_verification.TOLERANCE
    return Verified(shape, (digest, digest), bool(saved.recorded), None, tolerance=tolerance)


def _digest(source: Source) -> str:
    """The content hash that an upload would have."""
    digests = in_parallel(lambda span: chunks.digest(source.packed(*span).tobytes()), list(source.spans()))
    return chunks.cohort_digest(source.samples, source.markers, list(digests))


def _require_shape(path: Path, saved: _Saved, a: Source, b: Source) -> None:
    if saved.shape != (a.samples, b.samples) or a.markers != b.markers:
        inputs = " and ".join(f"{side.samples:,} x {side.markers:,}" for side in (a, b))
        raise Refused("bad-input", f"{path} has the shape {saved.shape}, and the inputs are {inputs}")


def _verify_some(
    path: Path, saved: _Saved, a: Source, b: Source, sample: Sample, progress: Progress | None
) -> Verified:
    _require_shape(path, saved, a, b)
    a_digest = _digest(a)
    b_digest = a_digest if b is a else _digest(b)
    if saved.attributes:
        _compare(saved.attributes, 0, a, a_digest)
        _compare(saved.attributes, 1, b, b_digest)
    places = sample.entries(shape := (a.samples, b.samples))
    (rows, down), (columns, across) = (np.unique(side, return_inverse=True) for side in places.T)
    left, right = only(a, rows).packed(0, len(rows)), only(b, columns).packed(0, len(columns))

    def check(draw: int) -> None:
        row, column = places[draw].tolist()
        found = _entries(saved, slice(row, row + 1), slice(column, column + 1)).item()
        if found != (
            exact := recount.products(left[down[draw], None], right[across[draw], None], a.markers).item()
        ):
            raise Corrupt(
                f"{path} is not the product of {a.name} and {b.name}: the entry in row {row:,} and column "
                f"{column:,} is {found}, and should be {exact}; fetch it again"
            )

    list(in_parallel(check, range(len(places)), progress))
    return Verified(shape, (a_digest, b_digest), bool(saved.attributes), None, sampled=sample.taken)


def _verify(path: Path, saved: _Saved, a: Source, b: Source, progress: Progress | None) -> Verified:
    _require_shape(path, saved, a, b)
    (left, a_digest), (right, b_digest) = _sketch(a), _sketch(b)
    if saved.attributes:
        _compare(saved.attributes, 0, a, a_digest)
        _compare(saved.attributes, 1, b, b_digest)
    if _observe(saved, left, right, progress) != recheck.inner_products(left.sums, right.sums):
        raise Corrupt(
            f"{path} is not the product of {a.name} and {b.name}: some entry is wrong; fetch it again"
        )
    return Verified(
        (a.samples, b.samples), (a_digest, b_digest), bool(saved.attributes), recheck.ERROR_BOUND_LOG2
    )


def _sketch(source: Source) -> tuple[_Sketch, str]:
    """Computes the random sums for Freivalds' test, and the content hash that an upload would have."""
    weights = recheck.draw_weights(source.samples)

    def part(span: tuple[int, int]) -> tuple[NDArray[np.int64], str]:
        rows = source.packed(*span)
        return recheck.weigh_genotypes(rows, weights[slice(*span)], source.markers), chunks.digest(
            rows.tobytes()
        )

    sums, digests = np.zeros((source.markers, recheck.TRIALS), np.int64), []
    for some, digest in in_parallel(part, list(source.spans())):
        sums += some
        digests.append(digest)
    return _Sketch(weights, sums), chunks.cohort_digest(source.samples, source.markers, digests)


def _compare(attributes: dict[str, Any], side: int, source: Source, digest: str) -> None:
    try:
        recorded = attributes["provenance"]["inputs"][side]
        axis, hashed = ("row", "column")[side], _recorded_digest(recorded)
        samples, families = attributes[f"{axis}_samples"], attributes.get(f"{axis}_families")
    except (LookupError, TypeError) as error:
        raise Corrupt(f"the table's provenance is damaged: it lacks {error}") from None
    _compare_digests(hashed, source, digest)
    _compare_ids("the table's labels", samples, families, source, recorded)


def _compare_ids(
    where: str,
    samples: list[str] | None,
    families: list[str] | None,
    source: Source,
    recorded: dict[str, Any],
) -> None:
    """A result may lack IDs or families only if it was made from other files, such as a VCF of this .bed."""
    converted = bool(recorded) and recorded.get("sources") != list(source.files)
    no_family = ["0"] * source.samples  # as PLINK writes it
    for what, saved, own, absent in (
        ("sample", samples, source.labels.samples, None),
        ("family", families or no_family, source.labels.families, no_family),
    ):
        if own and saved != own and not (converted and saved == absent):
            raise Refused("bad-input", f"{where} are wrong: the {what} IDs are not those of {source.name}")


def _recorded_digest(recorded: dict[str, Any]) -> object:
    """Of an input at the markers that were compared. Nobody has hashed a lookup's panel at those."""
    return recorded["compared_digest"] or _UNHASHED if "compared_digest" in recorded else recorded["digest"]


def _compare_digests(recorded: object, source: Source, digest: str) -> None:
    if recorded not in (digest, _UNHASHED):
        raise Refused(
            "bad-input",
            f"the table was not made from {source.name}: its genotypes hash to {digest[:16]}, and the "
            f"provenance has {str(recorded)[:16]}; give the same files, in the same order, and the same "
            "lists of samples and markers",
        )


def _entries(saved: _Saved, rows: slice, columns: slice) -> NDArray[np.integer]:
    try:
        return np.asarray(saved.read(rows, columns))
    except (RuntimeError, ValueError) as error:  # what Zarr's codecs raise
        where = f"row {rows.start:,}, column {columns.start:,}"
        raise Corrupt(f"the table's block at {where} cannot be read ({error}); fetch it again") from None


def _observe(saved: _Saved, left: _Sketch, right: _Sketch, progress: Progress | None) -> list[int]:
    def part(block: tuple[slice, ...]) -> list[int]:
        rows, columns = block
        return recheck.weigh_entries(
            _entries(saved, rows, columns), left.weights[rows], right.weights[columns]
        )

    axes = zip(saved.shape, saved.step, strict=True)
    blocks = list(product(*([slice(at, at + step) for at in range(0, size, step)] for size, step in axes)))
    return [sum(trial) for trial in zip(*in_parallel(part, blocks, progress), strict=True)]


def _open(path: Path) -> _Saved:
    if not path.exists():
        raise Refused("bad-input", f"{path} does not exist; give the path of the result that you saved")
    try:
        saved = _open_npy(path) if path.suffix == ".npy" else _open_zarr(path)
    except (OSError, ValueError, EOFError, LookupError, TypeError) as error:
        raise Refused("bad-input", f"{path} is not a readable .npy or .zarr table: {error}") from None
    if (saved.dtype.kind not in "iu" or saved.dtype.itemsize > 4) and not _is_between(saved.attributes):
        raise Refused("bad-input", f"{path} holds {saved.dtype}, and kinmul's tables hold int32")
    return saved


def _open_npy(path: Path) -> _Saved:
    array, notes = np.load(path, mmap_mode="r"), sidecar(path)
    order: Literal["C", "F"] = "C" if array.flags.c_contiguous else "F"
    return _Saved(
        array.shape,
        array.dtype,
        (max(1, BLOCK_ENTRIES // max(1, array.shape[1])), array.shape[1]),
        # Map each block separately, so that pages do not stay in this process's memory.
        lambda rows, columns: np.memmap(path, array.dtype, "r", array.offset, array.shape, order)[
            rows, columns
        ],
        json.loads(notes.read_text()) if notes.exists() else {},
    )


def _open_zarr(path: Path) -> _Saved:
    array = zarr.open_array(path, mode="r")
    height, width = array.chunks
    return _Saved(
        array.shape,
        array.dtype,
        (height, width),
        lambda rows, columns: array[rows, columns],
        dict(array.attrs),
    )
