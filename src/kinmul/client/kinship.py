"""Pairs as a .kin0 file, with the columns of `plink2 --make-king-table counts`."""

import json
from collections.abc import Iterable, Iterator
from pathlib import Path

from numpy.typing import NDArray

from kinmul.client.export import check_file, sidecar, whole
from kinmul.client.pairs import Pairs, in_order
from kinmul.client.transfer import Progress
from kinmul.genotypes.kinship import six_digits

SORTED_PAIRS = 1 << 22  # more than these are written in sorted runs, to bound the memory
_LINES = 1 << 16


def save(pairs: Pairs, path: Path, progress: Progress | None = None) -> int:
    """Writes the pairs, and their provenance beside them. Returns how many there are."""
    check_file(path)
    manifest, count = pairs.manifest, 0
    with_families = bool(manifest.row_families or manifest.column_families)
    first = _identities(manifest.row_samples, manifest.row_families, pairs.shape[0], with_families)
    second = _identities(manifest.column_samples, manifest.column_families, pairs.shape[1], with_families)
    who = "FID1\tIID1\tFID2\tIID2" if with_families else "IID1\tIID2"
    with whole(path) as draft, whole(sidecar(path)) as notes, draft.open("w", encoding="utf-8") as file:
        file.write(f"#{who}\tNSNP\tHETHET\tIBS0\tKINSHIP\n")
        for run in _sorted_runs(pairs.chunks(progress)):
            count += len(run)
            for start in range(0, len(run), _LINES):
                file.write(_lines(run[start : start + _LINES], first, second))
        notes.write_text(json.dumps({"pairs": count, "provenance": pairs.provenance}, indent=1))
    return count


def _identities(
    samples: list[str] | None, families: list[str] | None, count: int, with_families: bool
) -> list[str]:
    """Samples without IDs go by their row numbers, from 0. PLINK writes 0 for no family."""
    samples = samples or [str(row) for row in range(count)]
    if not with_families:
        return samples
    return [f"{family}\t{sample}" for family, sample in zip(families or ["0"] * count, samples, strict=True)]


def _sorted_runs(chunks: Iterable[NDArray]) -> Iterator[NDArray]:
    held, count = [], 0
    for chunk in chunks:
        held.append(chunk)
        count += len(chunk)
        if count > SORTED_PAIRS:
            yield in_order(held)
            held, count = [], 0
    yield in_order(held)


def _lines(pairs: NDArray, first: list[str], second: list[str]) -> str:
    counts = (pairs[name].tolist() for name in ("row", "column", "nsnp", "hethet", "ibs0"))
    return "".join(
        f"{first[row]}\t{second[column]}\t{nsnp}\t{hethet}\t{ibs0}\t{kinship:.6g}\n"
        for row, column, nsnp, hethet, ibs0, kinship in zip(*counts, six_digits(pairs).tolist(), strict=True)
    )
