"""A relationship matrix as GCTA's files: .grm.id, with .grm.bin and .grm.N.bin or with .grm.sp."""

import json
from collections.abc import Iterable, Iterator
from contextlib import ExitStack
from itertools import groupby
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from kinmul.client.export import check_file, whole
from kinmul.client.table import Table
from kinmul.client.transfer import Progress
from kinmul.genotypes.relationship import Centring

_FLOAT = np.dtype("<f4")
_BLOCK_ENTRIES = 1 << 23
_LINES = 1 << 16

Block = tuple[int, int, NDArray[np.float64]]  # top, left and the entries


def files(prefix: Path, *, sparse: bool) -> list[Path]:
    """What `save` writes. The matrix comes first, and is the last to get its name."""
    endings = ("sp", "id", "json") if sparse else ("bin", "id", "json", "N.bin")
    paths = [prefix.with_name(f"{prefix.name}.grm.{ending}") for ending in endings]
    for path in paths:
        check_file(path)
    return paths


def statement(samples: int, markers: int) -> str:
    return (
        f"This is VanRaden's (2008) first matrix over {markers:,} markers, centred and scaled by the allele "
        f"frequencies of its own {samples:,} samples. GCTA calls it --make-grm-alg 1. GCTA's default and "
        "plink2's --make-rel standardise each marker by itself, which weights rare alleles more, so their "
        "entries differ."
    )


def save(
    table: Table,
    centring: Centring,
    prefix: Path,
    *,
    cutoff: float | None = None,
    progress: Progress | None = None,
) -> None:
    """`table` is a cohort's with itself. With a `cutoff`, only the diagonal and entries of at least that."""
    manifest, samples = table.manifest, len(table)
    with ExitStack() as stack:
        paths = files(prefix, sparse=cutoff is not None)
        matrix, ids, notes, *counts = [stack.enter_context(whole(path)) for path in paths]
        blocks = _lower_blocks(table, centring, progress)
        if cutoff is None:
            _write_dense(matrix, blocks)
            _write_counts(counts[0], samples, manifest.markers)
        else:
            _write_sparse(matrix, blocks, cutoff)
        names = manifest.row_samples or [str(row) for row in range(samples)]
        pairs = zip(manifest.row_families or ["0"] * samples, names, strict=True)
        ids.write_text("".join(f"{family}\t{name}\n" for family, name in pairs), encoding="utf-8")
        told = {"matrix": statement(samples, manifest.markers), "cutoff": cutoff}
        notes.write_text(json.dumps({**told, "provenance": table.provenance}, indent=1))


def _lower_blocks(table: Table, centring: Centring, progress: Progress | None) -> Iterator[Block]:
    """Blocks that cover the lower triangle, band by band and from left to right."""
    height, width = table.chunk_shape
    width *= max(1, _BLOCK_ENTRIES // (height * width))
    samples = len(table)
    corners = [(top, left) for top in range(0, samples, height) for left in range(0, top + height, width)]
    corners = [(top, left) for top, left in corners if left < samples]
    for done, (top, left) in enumerate(corners, start=1):
        entries = table[top : top + height, left : min(left + width, top + height)]
        yield top, left, centring.relate(entries, top, left)
        if progress:
            progress(done, len(corners))


def _write_dense(path: Path, blocks: Iterable[Block]) -> None:
    with path.open("wb") as file:
        for top, left, entries in blocks:
            for row, values in enumerate(entries.astype(_FLOAT, order="C"), start=top):
                if row >= left:
                    file.seek((row * (row + 1) // 2 + left) * _FLOAT.itemsize)
                    file.write(values[: row + 1 - left])


def _write_counts(path: Path, samples: int, markers: int) -> None:
    longest = np.full(samples, markers, _FLOAT)
    with path.open("wb") as file:
        for row in range(samples):
            file.write(longest[: row + 1].data)


def _write_sparse(path: Path, blocks: Iterable[Block], cutoff: float) -> None:
    with path.open("w") as file:
        for _, band in groupby(blocks, key=lambda block: block[0]):
            found = zip(*(_select(block, cutoff) for block in band), strict=True)
            rows, columns, values = map(np.concatenate, found)
            order = np.lexsort((columns, rows))
            for some in np.array_split(order, 1 + len(order) // _LINES):
                lines = zip(rows[some].tolist(), columns[some].tolist(), values[some].tolist(), strict=True)
                file.writelines(f"{row}\t{column}\t{value:.8g}\n" for row, column, value in lines)


def _select(block: Block, cutoff: float) -> tuple[NDArray, NDArray, NDArray]:
    top, left, entries = block
    wanted = np.tril(entries >= cutoff, top - left) | np.eye(len(entries), entries.shape[1], top - left, bool)
    rows, columns = np.nonzero(wanted)
    return rows + top, columns + left, entries[rows, columns]
