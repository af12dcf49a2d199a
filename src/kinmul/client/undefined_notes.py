"""The warnings of a relationship matrix's undefined entries, which its readers and `verify` both give."""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from kinmul.data.labels import SourceLabels

_NAMED = 10  # samples in a sentence


def describe(counts: NDArray[np.int64], ids: SourceLabels, *, sparse: bool) -> list[str]:
    """The warning for a matrix whose samples have so many undefined entries, if they have any."""
    if not counts.any():
        return []
    empty = np.flatnonzero(counts == len(counts))  # only such a sample's own entry is undefined
    others = np.where(counts == len(counts), 0, counts - len(empty))
    pairs = (int(counts.sum()) - len(empty)) // 2
    sentences = [_of_pairs(pairs, sparse)]
    if len(empty):
        sentences.append(
            f"Samples without any call that counts, whose own entry is NaN too ({len(empty):,}): "
            f"{named(empty, ids)}. Leave them out with --mind."
        )
    if others.any():
        rows = np.argsort(-others, kind="stable")[: np.count_nonzero(others)]
        sentences.append(
            f"Samples with calls that share none with some other sample ({len(rows):,}): {named(rows, ids)}. "
            "Leave out failed samples with --mind, or compute a matrix for each panel with --keep."
        )
    return [" ".join(sentences)]


def describe_between(counts: NDArray[np.int64], ids: SourceLabels, *, sparse: bool) -> list[str]:
    """Describes the undefined entries between two cohorts whose samples are `stacked`."""
    rows = np.argsort(-counts, kind="stable")[: np.count_nonzero(counts)]
    who = f"The samples with most such pairs: {named(rows, ids)}. Leave out failed samples with --mind."
    return [f"{_of_pairs(int(counts.sum()) // 2, sparse)} {who}"] if len(rows) else []


def stacked(sides: Sequence[SourceLabels], shape: tuple[int, int]) -> SourceLabels:
    """The IDs of A's samples, and then of B's."""
    everyone = [(side, row) for side, samples in zip(sides, shape, strict=True) for row in range(samples)]
    return SourceLabels([side.iid(row) for side, row in everyone], [side.fid(row) for side, row in everyone])


def _of_pairs(pairs: int, sparse: bool) -> str:
    fate = (
        "A sparse matrix leaves them out as if they were unrelated, though they may even be duplicates."
        if sparse
        else "Their entries are NaN, which programs such as GEMMA cannot use."
    )
    return f"Pairs of samples that share no called marker, and have no relationship: {pairs:,}. {fate}"


def describe_doubt(calls: NDArray[np.integer], markers: int, ids: SourceLabels) -> list[str]:
    """The warning for a sparse matrix without `UNDEFINED` records, from each sample's number of calls.

    Two samples share a marker if their calls add up to more than all markers. Of others nothing is known.
    """
    rows = np.flatnonzero(calls)
    rows = rows[np.argsort(calls[rows], kind="stable")]
    doubtful = rows[calls[rows] + calls[rows[:1]] <= markers]
    empty, found = np.flatnonzero(calls == 0), []
    if len(empty):
        found.append(
            f"Samples without any call that counts, whose entries are all undefined ({len(empty):,}): "
            f"{named(empty, ids)}. Leave them out with --mind."
        )
    if len(doubtful) > 1:
        found.append(
            f"Samples with so few calls that two of them may share no marker ({len(doubtful):,}): "
            f"{named(doubtful, ids)}. Such a pair has no relationship, and this sparse matrix would leave it "
            "out as if it were unrelated. `kinmul verify` counts such pairs."
        )
    return found


def named(rows: Iterable[int], ids: SourceLabels) -> str:
    """The first few of these samples. A sample's FID is given unless it has none, or it repeats the IID."""
    rows, names = list(rows), []
    for row in map(int, rows[:_NAMED]):
        family = ids.families[row] if ids.families else "0"
        names.append(ids.iid(row) if family in ("0", ids.iid(row)) else f"{family} {ids.iid(row)}")
    return ", ".join(names) + ", …" * (len(rows) > _NAMED)
