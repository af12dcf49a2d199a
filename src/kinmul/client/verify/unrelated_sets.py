"""Rechecks a set of unrelated samples: no two are related, and nobody is left out without a reason."""

from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from kinmul.client.verify import pair_verification, recount
from kinmul.client.verify.pair_notes import poorly_called
from kinmul.client.verify.pair_verification import SIDE
from kinmul.data.cohorts.source import Source
from kinmul.data.text import read_text
from kinmul.errors import Corrupt, Refused

Flags = NDArray[np.bool_]
Ends = NDArray[np.integer]  # (pairs, 2)

_THRESHOLD = 0.0442  # of a list without a minimum
_IDENTICAL_MARKERS = 1000  # over which a kinship of NaN means two copies of an inbred line


def compare_list(path: Path, pairs: Path, source: Source, minimum: float | None) -> None:
    """Raises `Corrupt` unless `path` lists an unrelated set for a .kin0 file, which has been verified."""
    if not path.is_file():
        raise Refused("bad-input", f"there is no file {path}")
    families = bool(source.labels.families) and pair_verification.has_families(pairs)
    numbers, kept = pair_verification.row_numbers(source, families), np.zeros(source.samples, bool)
    for line, text in read_text(path):
        ids = tuple(text.rstrip("\r\n").split("\t"))
        if (row := numbers.get(ids if families else ids[1:])) is None or kept[row]:
            raise Corrupt(f"line {line:,} of {path} repeats a sample, or names none of {source.name}")
        kept[row] = True
    lines, threshold = pair_verification.read_pairs(pairs, source), _THRESHOLD if minimum is None else minimum
    ends, above = np.column_stack([lines["row"], lines["column"]]), lines["KINSHIP"] - threshold
    rounding = 5e-6 * abs(threshold)  # to six digits
    identical = (
        np.isnan(above) & (lines["NSNP"] >= _IDENTICAL_MARKERS) & (lines["HETHET"] + lines["IBS0"] == 0)
    )
    poor = _poorly_called(source, threshold)
    fault = (
        _first(source, kept & poor, "is in it, and is poorly called")
        or _related(source, kept, ends[(above > rounding) | identical])
        or _left_out(source, kept, ends[(above >= -rounding) | identical], poor)
    )
    if fault:
        raise Corrupt(f"{path} is no unrelated set for a kinship of {threshold:g}: {fault}; fetch it again")


def fault_of_training(source: Source, trains: Flags, threshold: float, *, among_all: bool) -> str:
    """Of a training set that KING has chosen. Empty if it has none."""
    possible, firm = [], []
    for top in range(0, source.samples, SIDE):
        for left in range(top, source.samples, SIDE):
            sides = source.packed(top, top + SIDE), source.packed(left, left + SIDE)
            kinships = (counts := recount.count(*sides, source.markers)).kinship()
            identical = np.isnan(kinships) & (counts.markers >= _IDENTICAL_MARKERS)
            at = np.nonzero(np.triu((kinships > threshold) | identical, top - left + 1))
            own = recount.Counts(*(each[at] for each in counts))
            by_chance = (2 * own.markers <= source.markers) & (own.degree() == "unknown")
            possible.append(np.column_stack([top + at[0], left + at[1]]))
            firm.append(possible[-1][~by_chance | identical[at]])
    if (fault := _related(source, trains, np.vstack(firm))) or not among_all:
        return fault
    return _left_out(source, trains, np.vstack(possible), _poorly_called(source, threshold))


def _poorly_called(source: Source, threshold: float) -> Flags:
    return np.isin(np.arange(source.samples), [row for row, _ in poorly_called(source, threshold)])


def _related(source: Source, kept: Flags, ends: Ends) -> str:
    both = ends[kept[ends].all(axis=1)][:1].tolist()
    return "".join(f"{' and '.join(map(source.labels.iid, pair))} are in it, and related" for pair in both)


def _left_out(source: Source, kept: Flags, ends: Ends, poor: Flags) -> str:
    explained = kept | poor
    explained[ends[kept[ends].any(axis=1)]] = True
    return _first(source, ~explained, "is left out, and related to nobody in it")


def _first(source: Source, faulty: Flags, fault: str) -> str:
    return f"{source.labels.iid(int(faulty.argmax()))} {fault}" if faulty.any() else ""
