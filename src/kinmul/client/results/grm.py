"""Reads a relationship matrix from Python, and writes it as GCTA, GEMMA or SAIGE takes it."""

import base64
import json
import os
import re
import warnings
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from copy import copy
from dataclasses import asdict
from functools import cached_property, partial
from itertools import chain, cycle, islice
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, Self, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses import grm, storage, undefined
from kinmul.analyses.kinship import CALLS
from kinmul.analyses.pc_relate import DOUBTED, SCORE
from kinmul.analyses.review import LISTED, ChanceEntries, Sample, describe_doubted
from kinmul.client import facts, undefined_notes
from kinmul.client.export import pcs, saige, sorting
from kinmul.client.export.destinations import check_file, open_text, together
from kinmul.client.export.grm_notes import BY_ALL_MARKERS, is_by_all_markers, method_in, options_in
from kinmul.client.export.lines import Column, of_records
from kinmul.client.tiles import records
from kinmul.client.tiles.stored import StoredResult
from kinmul.client.tiles.tiled import TiledMatrix
from kinmul.client.transport.transfer import Progress
from kinmul.data import chunks
from kinmul.data.labels import SourceLabels, refuse_control_characters
from kinmul.errors import Corrupt, Refused
from kinmul.protocol import models, numbers

if TYPE_CHECKING:
    import pandas

R = TypeVar("R")
Format = Literal["gcta", "gemma", "saige"]

INDEFINITE = (
    "Calls are missing, so this matrix may not be positive semi-definite, which programs for mixed models "
    "such as rrBLUP require. If yours does, use --missing mean, or impute the calls first, or keep the "
    "markers that all samples have with --geno 0."
)
SPARSE = "Without the entries under its cutoff, it may not be positive semi-definite."
AT_MEAN = (
    "A missing call counts as twice its marker's frequency, so a sample's entries shrink with its share of "
    "missing calls."
)

_BLOCK_ENTRIES = 1 << 23  # that are gathered before they are written, so that each write is long
_MOST_BLOCKS = 8  # of that size, for all of a job's matrices together
# GCTA reads two words for each sample, and SAIGE guesses the separator. GEMMA reads no IDs.
_MISREAD = {"gcta": re.compile(r"^$| "), "saige": re.compile(r'^$|^"|[ ,;|]')}
_BUFFER_BYTES = 2 << 20
_OWN_ENDINGS = {".bin", ".mtx", ".sp", ".txt", ".txt.gz"}  # of the files that hold a matrix, after PREFIX.grm
_MAIN_ENDINGS = (*sorted(_OWN_ENDINGS), "", ".gz", ".zst")  # GCTA's and plink2's text goes by the .grm.id too


class _Described(StoredResult):
    """What all relationship matrices have in common."""

    _place = 0  # among the matrices of its job
    _undefined: NDArray[np.int64] | None = (
        None  # each sample's number of undefined entries, once all are seen
    )

    def _repr_html_(self) -> str:
        note = {"note": INDEFINITE} if _may_be_indefinite(self) else {}
        return facts.html(facts.of_result(self.outline, self.shape) | note)

    @property
    def _named(self) -> SourceLabels:
        """The samples that a warning may name."""
        return self.ids[0]

    def _warn_of_nan(self, entries: NDArray[np.float64]) -> NDArray[np.float64]:
        """Gives the warnings for a part of the matrix, without reading the rest."""
        if not _has_missing(self):
            return entries
        found, count = self._warnings_of_inputs(), np.count_nonzero(np.isnan(entries))
        if count:
            found.append(
                f"Some of the entries that you read are NaN ({count:,}), since their two samples share no "
                "called marker. The matrix's `.warnings()` names the samples."
            )
        for text in found:
            warnings.warn(text, stacklevel=4)
        return entries

    def _require_as_asked(self, asked: models.Submission) -> None:
        """One coordinator has hashed the lists, and turned the request into the plan."""
        given, lists = asked.marker_lists or models.MarkerLists(), lists_of(self)
        sent = [text and base64.b64decode(text) for text in (given.frequencies, given.weights)]
        sent.append(
            given.groups and numbers.from_text(given.groups, self.outline.markers).astype("u1").tobytes()
        )
        hashes = [chunks.digest(data) if isinstance(data, bytes) else None for data in sent]
        wanted = [asked.missing == "mean" or None, *hashes, given.leave_out or None, None]
        if (options_in({"provenance": self.provenance}), lists.get("names", [])) != (wanted, given.names):
            raise Corrupt(
                f"job {self.outline.job} has other options, frequencies, weights or groups than were asked "
                "for; submit it again, and tell the operator"
            )

    def _warnings_of_inputs(self) -> list[str]:
        return super()._warnings_of_inputs() + [BY_ALL_MARKERS] * is_by_all_markers(self.provenance)


class _Matrix(_Described):
    """What the matrices of one cohort have in common."""

    @property
    def samples(self) -> list[str] | None:
        """The sample IDs, if the cohort's files had any."""
        return self.row_samples

    @cached_property
    def families(self) -> list[str] | None:
        """The family IDs, if the cohort's files had any."""
        return copy(self.labelled.row_families)


class RelationshipMatrix(_Matrix, TiledMatrix[np.float64]):
    """A whole relationship matrix.

    It is indexed like a numpy array, and fetches only what an index touches.
    """

    dtype = np.dtype(np.float64)

    def __reduce__(self) -> Any:
        return *super().__reduce__(), {"_place": self._place}

    def __repr__(self) -> str:
        note = ", with missing calls, so perhaps not positive semi-definite" * _has_missing(self)
        return f"<kinmul.RelationshipMatrix of job {self.outline.job}: {len(self):,} samples{note}>"

    def describe(self) -> str:
        """Says which matrix this is, since they are easily mistaken for each other."""
        return statement(self)

    def to_numpy(self) -> NDArray[np.float64]:
        """Downloads the whole matrix."""
        matrix = super()._grid(np.arange(len(self)), np.arange(len(self)))  # without its warning
        if _has_missing(self):
            self._undefined = np.array([np.count_nonzero(np.isnan(row)) for row in matrix])
        self._warn()
        return matrix

    def to_pandas(self, *, families: bool = False) -> "pandas.DataFrame":
        """The whole matrix, with the sample IDs on both axes. It needs pandas.

        The labels are the IIDs. If an IID repeats, they are pairs of FID and IID, in a MultiIndex.

        Args:
            families: Labels by FID and IID even if no IID repeats.
        """
        import pandas

        labels = frame_labels(self, 0, families=families)
        return pandas.DataFrame(self.to_numpy(), index=labels, columns=labels)

    def undefined_entries(self) -> NDArray[np.int64]:
        """Returns, for each sample, how many entries of its row are NaN. It may download the matrix."""
        count_undefined([self])
        return np.array(self._undefined)

    def each_block(
        self, use: Callable[[int, int, NDArray[np.float64]], R], progress: Progress | None = None
    ) -> Iterator[R]:
        """Reads the whole matrix block by block, and yields what `use` returns for each.

        Args:
            use: Is called on several threads with a block's first row, its first column and its entries.
                The entries are read-only, so copy them to change them.
            progress: Is called with the number of tiles read, and their total.
        """
        return super().each_block(lambda top, left, block: use(top, left, self._warn_of_nan(block)), progress)

    def save(
        self,
        prefix: str | os.PathLike[str],
        *,
        sparse: float | None = None,
        format: Format = "gcta",
        progress: Progress | None = None,
    ) -> None:
        """Downloads the matrix. The sample IDs go to PREFIX.grm.id, and the provenance to PREFIX.grm.json.

        Args:
            prefix: The matrix goes to PREFIX.grm.bin, and each entry's number of markers to PREFIX.grm.N.bin.
            sparse: Writes PREFIX.grm.sp instead, with the diagonal and the entries of at least this value.
                Giving the cutoff to `kinmul.grm` instead saves storing and downloading the others.
            format: "gemma" writes PREFIX.grm.txt instead: the whole square as text, for `gemma -k`.
                "saige" goes with `sparse`, and writes PREFIX.grm.mtx and .grm.mtx.sampleIDs.txt.
            progress: Is called with the number of tiles read, and their total.
        """
        if sparse is not None and not np.isfinite(sparse := float(sparse)):
            raise Refused("bad-input", f"sparse must be a finite number, and not {sparse}")
        if sparse is None:
            save_whole([self], [Path(prefix)], format, progress)
            self._warn()
            return
        with _drafts(self, files(Path(prefix), sparse=True, format=format), format, sparse) as drafts:
            chance = _write_sparse(self, drafts, format, sparse, self._reaching(sparse, progress))
        left_out = undefined_notes.describe(self.undefined_entries(), self.ids[0], sparse=True)
        for text in filter(None, [*self._warnings_of_inputs(), *left_out, chance.describe(self.ids[0])]):
            warnings.warn(text, stacklevel=2)

    def _notes(self) -> dict[str, object]:
        return _notes(self, None)

    def _warnings_of_entries(self) -> list[str]:
        counts = self.undefined_entries()
        return undefined_notes.describe(counts, self.ids[0], sparse=False) if counts.any() else []

    def _grid(self, rows: NDArray[np.intp], columns: NDArray[np.intp]) -> NDArray[np.float64]:
        return self._warn_of_nan(super()._grid(rows, columns))

    def _points(self, rows: NDArray[np.intp], columns: NDArray[np.intp]) -> NDArray[np.float64]:
        return self._warn_of_nan(super()._points(rows, columns))

    def _expand(self, data: bytes) -> NDArray[np.float64]:
        return np.array(_layers([self], data)[0, 0])  # a copy, so that the job's other matrices are not kept

    def _reaching(self, cutoff: float, progress: Progress | None) -> Iterator[NDArray[np.void]]:
        def select(rows: range, columns: range, layers: NDArray[np.float64]) -> NDArray[np.void]:
            values, *shared = layers[0, :, : len(rows), : len(columns)]
            return grm.select(values, shared[0] if shared else _markers(self), rows, columns, cutoff)

        return _each_by_column([self], select, progress)


# These take some neighbouring matrices of one job. Each of its tiles holds them all, and is read only once.
Matrices = Sequence[RelationshipMatrix]


def save_whole(
    matrices: Matrices, prefixes: Sequence[Path], format: Format, progress: Progress | None
) -> None:
    with ExitStack() as stack:
        drafts = [
            stack.enter_context(_drafts(matrix, files(prefix, sparse=False, format=format), format, None))
            for matrix, prefix in zip(matrices, prefixes, strict=True)
        ]
        (_write_squares if format == "gemma" else _write_triangles)(matrices, drafts, progress)


def count_undefined(matrices: Matrices) -> None:
    if not _has_missing(matrices[0]):
        for matrix in matrices:
            matrix._undefined = np.zeros(len(matrix), np.int64)
    elif any(matrix._undefined is None for matrix in matrices):
        deque(_each_by_column(matrices, lambda *_: None, None), maxlen=0)


def _layers(matrices: Matrices, data: bytes) -> NDArray[np.float64]:
    """Returns, for each matrix, a tile's entries, and then their numbers of markers if those differ."""
    first = matrices[0]
    layers = np.frombuffer(storage.expand(data), "<f8").reshape(
        -1, 1 + _has_missing(first), *first.tile_shape
    )
    return layers[first._place : first._place + len(matrices)]


def _each_by_column(
    matrices: Matrices, use: Callable[[range, range, NDArray[np.float64]], R], progress: Progress | None
) -> Iterator[R]:
    """Yields what `use` makes of each tile's samples and layers. It counts the NaN on its way."""
    first, has_missing = matrices[0], _has_missing(matrices[0])
    side, counts = first.tile_shape[0], np.zeros((len(matrices), len(first)), np.int64)

    def read(number: int, data: bytes) -> tuple[R, list[NDArray[np.void]]]:
        bands, layers = divmod(number, first.outline.grid[1]), _layers(matrices, data)
        rows, columns = (range(band * side, min((band + 1) * side, len(first))) for band in bands)
        are_nan = np.isnan(layers[:, 0, : len(rows) * has_missing, : len(columns)])
        return use(rows, columns, layers), [undefined.in_tile(each, rows, columns) for each in are_nan]

    numbers = _by_column(first.outline)
    for done, (result, of_each) in enumerate(first.each_tile(numbers, read, progress), 1):
        for matrix, own, found in zip(matrices, counts, of_each, strict=True):
            own[found["sample"]] += found["entries"]
            if done == len(numbers):  # a caller that knows their number never asks beyond the last tile
                matrix._undefined = own
        yield result


def _write_triangles(matrices: Matrices, paths: Sequence[Sequence[Path]], progress: Progress | None) -> None:
    """One column of stored tiles, transposed and side by side, gives whole rows of the lower triangle."""
    side, samples = matrices[0].tile_shape[0], len(matrices[0])
    tiles = _each_by_column(matrices, lambda _, __, layers: layers.mT.astype("<f4", "C"), progress)
    step = max(1, _BLOCK_ENTRIES * min(len(matrices), _MOST_BLOCKS) // (len(matrices) * side**2))
    every_marker = [np.full((1, side), _markers(matrix), "<f4") for matrix in matrices]
    with ExitStack() as stack:
        triangles = [[stack.enter_context(_Triangle(path)) for path in own[:2]] for own in paths]
        for band in range(matrices[0].outline.grid[1]):
            rows = range(band * side, min((band + 1) * side, samples))
            for first in range(0, band + 1, step):
                some = list(islice(tiles, min(step, band + 1 - first)))
                for place, (entries, markers) in enumerate(triangles):
                    values, *shared = zip(*(tile[place] for tile in some), strict=True)
                    entries.write(values, rows, first * side)
                    markers.write(
                        shared[0] if shared else [every_marker[place]] * len(some), rows, first * side
                    )


def _write_squares(matrices: Matrices, paths: Sequence[Sequence[Path]], progress: Progress | None) -> None:
    """A band of tiles may not fit in memory, so each row of each tile is a record to be sorted."""
    first = matrices[0]
    side, samples, across = first.tile_shape[0], len(first), first.outline.grid[1]
    piece = np.dtype([("row", "<i4"), ("column", "<i4"), ("values", "<f8", (len(matrices), side))])
    counts = np.zeros((len(matrices), samples), np.int64)

    def pieces_of(band: int, number: int, data: bytes) -> NDArray[np.void]:
        (top, left), entries = divmod(number, across), _layers(matrices, data)[:, 0]
        pieces = np.empty(min(side, samples - band * side), piece)
        pieces["row"], pieces["column"] = np.arange(len(pieces)), left if top == band else top
        pieces["values"] = (entries if top == band else entries.mT).swapaxes(0, 1)[: len(pieces)]
        return pieces

    def fields(some: NDArray[np.float64]) -> list[Column]:
        return [Column(some[:, band, : samples - band * side], digits=10) for band in range(across)]

    with ExitStack() as stack:
        texts, done = [stack.enter_context(open_text(own[0])) for own in paths], 0
        for band in range(across):
            numbers = [first.locate((band, column))[0] for column in range(across)]
            for pieces in sorting.ordered(
                first.each_tile(numbers, partial(pieces_of, band)), paths[0][0].parent
            ):
                rows = pieces["values"].reshape(-1, across, len(matrices), side)
                for place, file in enumerate(texts):
                    file.buffer.writelines(part for _, part in of_records([rows[:, :, place]], fields))
                    are_nan = np.isnan(rows[:, :, place]).reshape(len(rows), -1)[:, :samples]
                    counts[place, done : done + len(rows)] = are_nan.sum(axis=1)
                done += len(rows)
            if progress:
                progress((band + 1) * across, across**2)
    for matrix, own in zip(matrices, counts, strict=True):
        matrix._undefined = own


class SparseRelationshipMatrix(_Matrix):
    """The diagonal of a relationship matrix and its entries that reach a cutoff. No others were stored."""

    _entry_warnings: list[str] | None = None  # once all entries have been seen

    def __repr__(self) -> str:
        return f"<kinmul.SparseRelationshipMatrix of job {self.outline.job}: {self.shape[0]:,} samples>"

    def describe(self) -> str:
        """Says which matrix this is, since they are easily mistaken for each other."""
        return f"{statement(self)} It has the diagonal, and the entries from {self.outline.minimum:g} up."

    def read(self, progress: Progress | None = None) -> NDArray[np.void]:
        """Downloads (row, column, markers, value) records with row ≥ column, ordered by row and column.

        Args:
            progress: Is called with the number of tiles read, and their total.
        """
        entries = self._records(progress)
        for text in (
            *self._warnings_of_inputs(),
            *self._describe_undefined(entries[entries["row"] == entries["column"]]),
            *self._review(),
        ):
            warnings.warn(text, stacklevel=2)
        return entries

    def undefined_entries(self) -> NDArray[np.int64]:
        """Returns, for each sample, with how many samples it shares no called marker.

        It may download the matrix.
        """
        if not self._records_undefined:
            raise Refused(
                "bad-input",
                f"job {self.outline.job} did not record its undefined entries, since it is PC-Relate's or an "
                "earlier version's; save it, and `kinmul verify` counts them",
            )
        if self._undefined is None:
            deque(self._parts(None), maxlen=0)
        return np.array(self._undefined)

    def to_pandas(self) -> "pandas.DataFrame":
        """The same records as a DataFrame, whose rows and columns are numbers from 0. It needs pandas."""
        import pandas

        return pandas.DataFrame(self.read())

    def save(
        self, prefix: str | os.PathLike[str], *, format: Format = "gcta", progress: Progress | None = None
    ) -> None:
        """Downloads the entries, in the sparse format of GCTA's fastGWA or of SAIGE.

        Args:
            prefix: The files are PREFIX.grm.sp and .grm.id, with the provenance in .grm.json.
            format: "saige" writes PREFIX.grm.mtx and .grm.mtx.sampleIDs.txt in place of the first.
            progress: Is called with the number of tiles read, and their total.
        """
        paths = files(Path(prefix), sparse=True, format=format, method=method_of(self))
        with _drafts(self, paths, format, self.outline.minimum) as drafts:
            chance = _write_sparse(self, drafts, format, self.outline.minimum or 0, self._parts(progress))
            if pcs.has_model(self):
                pcs.write(self, drafts[-1])
        self._entry_warnings = self._describe_entries(chance)
        self._warn()

    def _warnings_of_entries(self) -> list[str]:
        if self._entry_warnings is None:
            chance = ChanceEntries(self.shape[0], _markers(self), self.outline.minimum or 0)
            deque(chance.watch(self._parts(None)), maxlen=0)
            self._entry_warnings = self._describe_entries(chance)
        return [*self._review(), *self._entry_warnings]

    def _review(self) -> list[str]:
        """The warnings that PC-Relate's list of pairs would give."""
        found = pcs.warnings_of(self)
        if self._doubted:
            found.append(f"{describe_doubted(self._doubted)} Their entries stay, for a mixed model.")
        if pcs.has_model(self) and "lists_doubted" not in reducer_of(self):
            found.append("An earlier version did not compare these entries with KING's. Compute them again.")
        return found

    @cached_property
    def _doubted(self) -> list[tuple[Sample, Sample]]:
        if "lists_doubted" not in reducer_of(self):
            return []
        pairs = np.empty(0, DOUBTED)
        for *_, more in self._each_part(grm.RELATIONSHIP, CALLS, SCORE, DOUBTED):
            pairs = records.in_order(np.concatenate([pairs, more]))[:LISTED]
        return [(Sample.of(self.ids[0], row), Sample.of(self.ids[0], other)) for row, other in pairs.tolist()]

    def _describe_entries(self, chance: ChanceEntries) -> list[str]:
        return list(filter(None, [*self._describe_undefined(chance.diagonal), chance.describe(self.ids[0])]))

    def _describe_undefined(self, diagonal: NDArray[np.void]) -> list[str]:
        if not _has_missing(self):
            return []
        if self._records_undefined:
            return undefined_notes.describe(self.undefined_entries(), self.ids[0], sparse=True)
        return undefined_notes.describe_doubt(diagonal["markers"], _markers(self), self.ids[0])

    @property
    def _records_undefined(self) -> bool:
        """Whether its tiles' UNDEFINED records are complete."""
        reducer = cast(dict[str, object], self.provenance["plan"]["reducer"])
        return "reviews_missing" in reducer or (self.outline.reducer == "grm" and not _has_missing(self))

    def _records(self, progress: Progress | None = None) -> NDArray[np.void]:
        """Returns what `read` does, without its warnings."""
        return records.in_order(np.concatenate(list(self._parts(progress))))

    def _notes(self) -> dict[str, object]:
        return _notes(self, self.outline.minimum)

    def _parts(self, progress: Progress | None) -> Iterator[NDArray[np.void]]:
        """The records, in no particular order. It counts the undefined entries on its way."""
        counts = np.zeros(self.shape[0], np.int64)

        def entries_of(lists: list[NDArray[np.void]]) -> NDArray[np.void]:
            for found in lists[1:]:
                np.add.at(counts, found["sample"], found["entries"])
            return lists[0]

        kinds = [grm.RELATIONSHIP, *[undefined.UNDEFINED] * self._records_undefined]
        yield from map(entries_of, self._each_part(*kinds, progress=progress))
        self._undefined = counts


def frame_labels(
    result: StoredResult, side: int, *, families: bool = False
) -> "list[str] | pandas.MultiIndex | None":
    """The IIDs of the rows, or of the columns. With `families`, or if one repeats, pairs of FID and IID."""
    import pandas

    samples = (result.labelled.row_samples, result.labelled.column_samples)[side]
    if not (families or (result.ids[side].families and samples and len(set(samples)) < len(samples))):
        return samples
    *fids, iids = result.identities(*([None, []], [[], None])[side])[side].values()
    return pandas.MultiIndex.from_arrays([*(fids or [["0"] * len(iids)]), iids], names=["FID", "IID"])


def prefix_of(prefix: Path, name: str) -> Path:
    """That of the matrix with this name. A .gz stays at the end."""
    files(prefix, sparse=False, format="gemma")  # which refuses a folder
    stem = prefix.name.removesuffix(".gz")
    return prefix.with_name(f"{stem}.{name}{prefix.name.removeprefix(stem)}")


def files(prefix: Path, *, sparse: bool, format: Format = "gcta", method: str = "gcta") -> list[Path]:
    """The paths that `save` writes. The matrix is listed first, and is the last to be renamed into place."""
    if format not in ("gcta", "gemma", "saige"):
        raise Refused("bad-input", f"the format is 'gcta' or 'gemma', or 'saige' if sparse, not {format!r}")
    if format == "saige" and not sparse:
        raise Refused("bad-input", "SAIGE's format holds a sparse matrix; give a cutoff with --sparse")
    if sparse and format == "gemma":
        raise Refused("bad-input", "GEMMA's format holds the whole matrix; leave out --sparse or --format")
    if prefix.name in ("", ".."):
        raise Refused("bad-input", f"{prefix} is a folder; give a prefix, such as {prefix / 'york'}")
    endings = ["txt"] if format == "gemma" else ["sp"] if sparse else ["bin", "N.bin"]
    endings = (saige.ENDINGS if format == "saige" else endings) + ["pcs"] * (method == "pc-relate")
    if prefix.suffix == ".gz":
        if format != "gemma":
            raise Refused("bad-input", f"{prefix}: GCTA reads its files only uncompressed; leave out .gz")
        prefix, endings = prefix.with_suffix(""), ["txt.gz"]
    paths = [prefix.with_name(f"{prefix.name}.grm.{ending}") for ending in (*endings, "id", "json")]
    for path in paths:
        check_file(path)
    return paths


def reducer_of(result: StoredResult) -> dict[str, Any]:
    return cast(dict[str, Any], result.provenance["plan"]["reducer"])


def method_of(result: StoredResult) -> str:
    return cast(str, reducer_of(result)["method"])


def lists_of(result: StoredResult) -> dict[str, Any]:
    """Returns the result's lists of markers, in the form of `marker_lists.Described`."""
    return cast(dict[str, Any], reducer_of(result).get("lists", {}))


def _markers(result: _Described) -> int:
    """How many markers count for a pair of samples that has no missing call."""
    rounding = cast(dict[str, Any], result.provenance.get("rounding") or {})
    own = rounding["divisors"][result._place] if "divisors" in rounding else rounding
    return int(own.get("markers") or result.outline.markers)


def _has_missing(result: StoredResult) -> bool:
    """Whether calls are missing, and each pair was compared over its own markers."""
    plan = cast(dict[str, Any], result.provenance["plan"])
    sides = "ab" if "between" in plan["reducer"] else "a"
    return any(plan[side]["missing"] for side in sides) and "at_mean" not in plan["reducer"]


def _may_be_indefinite(result: StoredResult) -> bool:
    return _has_missing(result) and "between" not in reducer_of(result) and result.outline.minimum is None


def statement(result: _Described, cutoff: float | None = None) -> str:
    """Says which matrix this is. `cutoff` is that with which a whole one is saved, if any."""
    lists, sentences = lists_of(result), [_name_method(result)]
    if names := lists.get("names"):
        unit = "chromosome" if lists.get("by_chromosome") else "group"
        which = (
            f"all markers but those of its {unit}" if lists.get("leave_out") else f"the markers of its {unit}"
        )
        sentences.insert(0, f"The matrix {names[result._place]} has {which}.")
    if "weights" in lists:
        sentences.append(f"The markers have the weights {_origin(lists['weights'])}.")
    if "at_mean" in reducer_of(result):
        sentences.append(AT_MEAN)
    if (cutoff, result.outline.minimum) != (None, None) and "between" not in reducer_of(result):
        return " ".join([*sentences, SPARSE])
    return " ".join([*sentences, *[INDEFINITE] * _may_be_indefinite(result)])


def _origin(listed: dict[str, str | None]) -> str:
    return f"of {listed['file']}" if listed["file"] else "that were given"


def _name_method(result: _Described) -> str:
    method, lists, (rows, columns) = method_of(result), lists_of(result), result.shape
    whose = f"of its own {rows:,} samples"
    if "frequencies" in lists:
        whose = _origin(lists["frequencies"])
    elif "between" in reducer_of(result):
        whose = f"of all {rows + columns:,} samples of both cohorts"
    over = f"over {_markers(result):,} markers, with the allele frequencies {whose}"
    if method == "pc-relate":
        count, _ = pcs.terms_of(result.provenance)
        return (
            f"This is twice the PC-Relate kinship over {_markers(result):,} markers, with {count} components."
        )
    if method == "gcta":
        rounding = cast(dict[str, int], result.provenance.get("rounding") or {})
        left_out = result.outline.markers - (rounding.get("markers") or result.outline.markers)
        why = "they do not have two alleles" + " or have no weight" * ("weights" in lists)
        why += " by those frequencies" * ("frequencies" in lists and "weights" not in lists)
        rest = f" Left out{' of the job' * ('names' in lists)}, since {why}: {left_out:,} markers."
        return f"This is the standardised matrix that GCTA gives by default, {over}.{rest * bool(left_out)}"
    if method == "plink2":
        return (
            f"This is the standardised matrix that plink2 gives by default, {over}. Markers with one allele "
            "count among those, which GCTA would leave out."
        )
    return (
        f"This is VanRaden's (2008) first matrix {over}. GCTA calls it --make-grm-alg 1, but leaves out "
        "markers with one allele. GCTA's default and plink2's --make-rel standardise each marker by itself, "
        "which weights rare alleles more, so their entries differ."
    )


def _notes(result: _Described, cutoff: float | None) -> dict[str, object]:
    name = _name_of(result)
    notes: dict[str, object] = {
        "matrix": statement(result, cutoff),
        "method": method_of(result),
        "cutoff": cutoff,
    }
    if isinstance(result, SparseRelationshipMatrix) and "lists_doubted" in reducer_of(result):
        notes["doubted_by_king"] = [list(map(asdict, pair)) for pair in result._doubted]
    return {**notes, **pcs.notes_of(result), **({"name": name} if name else {})}


def _name_of(result: _Described) -> str | None:
    return cast(str | None, lists_of(result).get("names", [None])[result._place])


def check_prefix(
    paths: Sequence[Path], digest: str, method: str, ids: str, options: object = None
) -> dict[str, object]:
    """All formats share the last two of `files`, so only the same matrix may have several under one prefix.

    `options` are those of `options_in`, if they are known yet. Returns the provenance of the formats that
    will stay, by the endings of their names.
    """
    *_, listed, notes = paths
    others = [main.name.removeprefix(notes.stem) for main in matrices_beside(notes) if main != paths[0]]
    if not others:
        return {}
    with suppress(OSError, ValueError, LookupError, TypeError):
        told = json.loads(notes.read_text())
        made_of = told["provenance"]["inputs"][0]["digest"], method_in(told), listed.read_text("utf-8")
        is_same = made_of == (digest, method, ids) and options in (None, options_in(told))
        if is_same and _OWN_ENDINGS.issuperset(others):
            return {
                ending: told.get("other_formats", {}).get(ending, told["provenance"]) for ending in others
            }
    raise _another_matrix(notes.with_suffix(others[0]))


def matrices_beside(notes: Path) -> list[Path]:
    """The files that hold a matrix, in any format, under the prefix of this .grm.json."""
    return list(filter(Path.is_file, map(notes.with_suffix, _MAIN_ENDINGS)))


def _another_matrix(path: Path) -> Refused:
    return Refused(
        "bad-input",
        f"{path} is another matrix, and would be left under this one's sample IDs "
        "and provenance; choose another prefix, or delete it",
    )


def id_lines(count: int, samples: list[str] | None, families: list[str] | None, format: Format) -> str:
    """The text of a .grm.id file. Refuses IDs that the format's own program would misread."""
    refuse_control_characters(samples, families)
    read = chain(samples or (), families or () if format == "gcta" else ())
    if format in _MISREAD and (bad := next(filter(_MISREAD[format].search, read), None)) is not None:
        raise Refused(
            "bad-input",
            f"{format.upper()} would misread the ID {bad[:60]!r}, which is empty or has a character at which "
            "it splits a line; rename such samples, or take the matrix in Python",
        )
    pairs = zip(families or ["0"] * count, samples or map(str, range(count)), strict=True)
    return "".join(f"{family}\t{name}\n" for family, name in pairs)


@contextmanager
def _drafts(
    result: _Described, paths: Sequence[Path], format: Format, cutoff: float | None
) -> Iterator[list[Path]]:
    """Writes the last two of `files`, and yields temporary paths for the others."""
    lines = id_lines(result.shape[0], result.labelled.row_samples, result.labelled.row_families, format)
    options = options_in({"name": _name_of(result), "provenance": result.provenance})
    matrix = result.provenance["inputs"][0]["digest"], method_of(result), lines, options
    check_prefix(paths, *matrix)

    def describe() -> None:
        others = check_prefix(paths, *matrix)  # again, since another command may have finished meanwhile
        told = _notes(result, cutoff)
        if sparse := sorted(others.keys() & {".sp", ".mtx"}):
            earlier = json.loads(paths[-1].read_text())
            told["cutoff"] = earlier.get("cutoff")
            fitted = [
                cast(Any, each).get("model", {}).get("digest")
                for each in (earlier["provenance"], result.provenance)
            ]
            if cutoff not in (None, told["cutoff"]) or fitted[0] != fitted[1]:
                raise _another_matrix(paths[-1].with_suffix(sparse[0]))
        more = {"other_formats": others} if others else {}
        notes.write_text(json.dumps({**told, "provenance": result.provenance, **more}, indent=1))
        ids.write_text(lines, encoding="utf-8")

    with together(*paths, finish=describe) as (*drafts, ids, notes):
        yield drafts


def _by_column(manifest: models.Outline) -> list[int]:
    """The stored tiles, which lie on and above the diagonal, in the order of the lower triangle's rows."""
    columns, rows = np.tril_indices(manifest.grid[1])
    return list((rows * manifest.grid[1] + columns).tolist())


class _Triangle:
    """A file of the lower triangle. It is written on a thread of its own, so that the download goes on."""

    def __init__(self, path: Path) -> None:
        self._file, self._place = path.open("wb", buffering=_BUFFER_BYTES), 0
        self._thread = ThreadPoolExecutor(1)
        self._writing = self._thread.submit(lambda: None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self._file, self._thread:
            self._writing.result()

    def write(self, tiles: Sequence[NDArray[np.float32]], rows: range, left: int) -> None:
        """Tiles that lie side by side from column `left` on. If they have one row, it stands for all."""
        self._writing.result()
        self._writing = self._thread.submit(self._write, tiles, rows, left)

    def _write(self, tiles: Sequence[NDArray[np.float32]], rows: range, left: int) -> None:
        # No call into the system for each row: after each, this thread would queue for the interpreter.
        for row, values in zip(rows, cycle(np.concatenate(tiles, axis=1))):
            if (place := (row * (row + 1) // 2 + left) * values.itemsize) != self._place:
                self._file.seek(place)
            self._place = place + self._file.write(values[: row + 1 - left].data)


def _write_sparse(
    result: _Described,
    paths: Sequence[Path],
    format: Format,
    cutoff: float,
    parts: Iterable[NDArray[np.void]],
) -> ChanceEntries:
    """Writes the entries in order, and returns what it has seen of them."""
    chance = ChanceEntries(result.shape[0], _markers(result), cutoff)
    bands = sorting.ordered(chance.watch(parts), paths[0].parent)
    if format == "saige":
        saige.write(paths, result.identities()[0]["IID1"], bands)
    else:
        with paths[0].open("wb") as file:
            file.writelines(sparse_text(bands))
    return chance


def sparse_text(bands: Iterable[NDArray[np.void]]) -> Iterator[bytes]:
    """A .grm.sp file in parts, from records that are ordered by row and column."""

    def fields(some: NDArray[np.void]) -> list[Column]:
        return [Column(some["row"]), Column(some["column"]), Column(some["value"], digits=9)]

    return (part for _, part in of_records(bands, fields))
