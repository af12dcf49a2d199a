"""Rechecks a saved table against the researcher's own files, with no service."""

import json
import os
from collections.abc import Callable
from dataclasses import dataclass
from itertools import product
from pathlib import Path
from typing import Any, Literal

import numpy as np
import zarr
from numpy.typing import NDArray

from kinmul import kernel
from kinmul.client.export import sidecar
from kinmul.client.inputs import open_inputs
from kinmul.client.transfer import Progress, in_parallel
from kinmul.coding import check
from kinmul.errors import Corrupt, Refused
from kinmul.genotypes import chunks
from kinmul.genotypes.sources import Source
from kinmul.kernel.operand import DOSAGE

BLOCK_ENTRIES = 1 << 22


@dataclass(frozen=True)
class Verified:
    shape: tuple[int, int]
    digests: tuple[str, str]  # of the two inputs, as computed from the files
    provenance_compared: bool  # False for a table that came without one
    error_bound_log2: int  # a wrong table passes with at most this probability


@dataclass(frozen=True)
class _Saved:
    shape: tuple[int, ...]
    dtype: np.dtype
    step: tuple[int, int]
    read: Callable[[slice, slice], Any]
    attributes: dict[str, Any]


def verify(
    path: str | os.PathLike, a: Any, b: Any = None, *, progress: Progress | None = None, **reading: Any
) -> Verified:
    """Raises `Refused` if the table at `path` was made from other inputs, and `Corrupt` if an entry is wrong.

    `a`, `b` and `reading` are what `multiply` was given. Freivalds' test is linear, so the table and the
    inputs are read a piece at a time.
    """
    saved = _open(Path(path))
    sources = open_inputs(a, b, **reading)
    if not (isinstance(a := sources[0], Source) and isinstance(b := sources[-1], Source)):
        raise Refused("bad-input", "a table is verified against your own files, not against stored cohorts")
    if saved.shape != (a.samples, b.samples) or a.markers != b.markers:
        inputs = " and ".join(f"{side.samples:,} x {side.markers:,}" for side in (a, b))
        raise Refused("bad-input", f"{path} has the shape {saved.shape}, and the inputs are {inputs}")
    (left, a_digest), (right, b_digest) = _sketch(a), _sketch(b)
    if saved.attributes:
        _compare(saved.attributes, 0, a, a_digest)
        _compare(saved.attributes, 1, b, b_digest)
    if _observe(saved, left, right, progress) != check.expected(left, right):
        raise Corrupt(
            f"{path} is not the product of {a.name} and {b.name}: some entry is wrong; fetch it again"
        )
    return Verified(
        (a.samples, b.samples), (a_digest, b_digest), bool(saved.attributes), check.ERROR_BOUND_LOG2
    )


def _sketch(source: Source) -> tuple[check.Sketch, str]:
    """Also gives the content hash that an upload of it would have."""
    weights = check.fresh_weights(source.samples)

    def part(span: tuple[int, int]) -> tuple[NDArray, str]:
        rows, some = source.packed(*span), np.ascontiguousarray(weights[:, slice(*span)])
        return kernel.sketch([rows], DOSAGE, some, source.markers), chunks.digest(rows.tobytes())

    sums, digests = np.zeros((check.TRIALS, source.markers), np.int64), []
    for some, digest in in_parallel(part, list(source.spans())):
        sums += some
        digests.append(digest)
    return check.Sketch(weights, sums), chunks.cohort_digest(source.samples, source.markers, digests)


def _compare(attributes: dict[str, Any], side: int, source: Source, digest: str) -> None:
    try:
        recorded = attributes["provenance"]["inputs"][side]["digest"]
        samples = attributes[("row_samples", "column_samples")[side]]
    except (LookupError, TypeError) as error:
        raise Corrupt(f"the table's provenance is damaged: it lacks {error}") from None
    if recorded != digest:
        raise Refused(
            "bad-input",
            f"the table was not made from {source.name}: its genotypes hash to {digest[:16]}, and the "
            f"provenance has {str(recorded)[:16]}; give the same files, in the same order, with the same "
            "--keep, --extract and --align",
        )
    if samples and source.labels.samples and samples != source.labels.samples:
        raise Refused("bad-input", f"the table's sample IDs are not those of {source.name}")


def _observe(saved: _Saved, left: check.Sketch, right: check.Sketch, progress: Progress | None) -> list[int]:
    def part(block: tuple[slice, ...]) -> list[int]:
        rows, columns = block
        try:
            entries = saved.read(rows, columns)
        except (RuntimeError, ValueError) as error:  # what Zarr's codecs raise
            where = f"row {rows.start:,}, column {columns.start:,}"
            raise Corrupt(f"the table's chunk at {where} cannot be read ({error}); fetch it again") from None
        return check.observed(entries, left.weights[:, rows], right.weights[:, columns])

    axes = zip(saved.shape, saved.step, strict=True)
    blocks = list(product(*([slice(at, at + step) for at in range(0, size, step)] for size, step in axes)))
    return [sum(trial) for trial in zip(*in_parallel(part, blocks, progress), strict=True)]


def _open(path: Path) -> _Saved:
    try:
        saved = _open_npy(path) if path.suffix == ".npy" else _open_zarr(path)
    except (OSError, ValueError, EOFError, LookupError, TypeError) as error:
        raise Refused("bad-input", f"{path} is no readable .npy or .zarr table: {error}") from None
    if saved.dtype.kind not in "iu" or saved.dtype.itemsize > 4:
        raise Refused("bad-input", f"{path} holds {saved.dtype}, and kinmul's tables hold int32")
    return saved


def _open_npy(path: Path) -> _Saved:
    array, notes = np.load(path, mmap_mode="r"), sidecar(path)
    order: Literal["C", "F"] = "C" if array.flags.c_contiguous else "F"
    return _Saved(
        array.shape,
        array.dtype,
        (max(1, BLOCK_ENTRIES // max(1, array.shape[1])), array.shape[1]),
        # A map for each block, so that the pages read do not add up in this process.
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
