"""Rechecks what the .json beside a .kin0 file says of its pairs and samples."""

from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from kinmul.client.export.destinations import sidecar
from kinmul.client.transport.transfer import in_parallel
from kinmul.client.verify.pair_verification import count_degrees
from kinmul.client.verify.recheck_pca import calls, codes_of
from kinmul.data.cohorts.source import Source
from kinmul.errors import Corrupt


def compare(path: Path, notes: dict[str, Any], a: Source, b: Source) -> tuple[str, ...]:
    """Raises `Corrupt` if the notes are wrong. Returns a sentence on any part that was not checked."""

    def require(holds: bool, what: str) -> None:
        if not holds:
            raise Corrupt(f"{sidecar(path)} does not have the right {what}; compute it again")

    try:
        reducer = notes["provenance"]["plan"]["reducer"]
        if "lists_calls" in reducer:  # an earlier version's job did not record each sample's calls
            sides = zip((1, 2), [a] if a is b else [a, b], reducer.get("new_from", (0, 0)), strict=False)
            is_new = {
                (cohort, row, called): row >= first
                for cohort, source, first in sides
                for row, called in poorly_called(source, reducer["minimum"])
            }
            # A list of new pairs names an earlier sample only if it passes for a new one's duplicate.
            listed = {(each["cohort"], each["row"], each["calls"]) for each in notes["poorly_called"]}
            require(set(filter(is_new.get, is_new)) <= listed <= set(is_new), "poorly called samples")
        if "review" not in notes:
            return ()
        degrees = count_degrees(path)
        require(
            notes["review"]["degrees"] == degrees and notes["pairs"] == degrees.total(), "numbers of pairs"
        )
    except (LookupError, TypeError) as error:
        raise Corrupt(f"{sidecar(path)} is damaged ({error!r}); fetch it again") from None
    return (f"The samples that the review names in {sidecar(path).name} were not checked.",)


def poorly_called(source: Source, minimum: float | None) -> list[tuple[int, int]]:
    """Their rows and numbers of calls, as docs/kinship.md defines them."""

    def count(span: tuple[int, int]) -> NDArray[np.int64]:
        codes = codes_of(source.packed(*span), source.markers)
        return np.stack([calls(codes), np.count_nonzero(codes == 1, axis=1)])

    called, heterozygous = np.hstack(list(in_parallel(count, list(source.spans()))))
    kinship = min(max(minimum or 0, 0.0442), 0.354)
    rows = np.flatnonzero((2 * called <= source.markers) & (heterozygous * kinship**2 < 4))
    return list(zip(rows.tolist(), called[rows].tolist(), strict=True))
