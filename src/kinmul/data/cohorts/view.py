"""Some samples and markers of a cohort that is counted where it lies, and never read sample by sample."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any, Protocol, Self

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel import Packed
from kinmul.data.cohorts.source import Source
from kinmul.data.packing import MISSING, ZEROS
from kinmul.data.tallies import SKIPPED, Weights
from kinmul.errors import Refused

Numbers = NDArray[np.int64]


class Countable(Protocol):
    """A whole cohort. `rows` are in ascending order."""

    @property
    def markers(self) -> int: ...

    def count_codes(self, rows: Numbers, columns: Numbers) -> Numbers:
        """As `Source.count_codes`, over these samples and of these markers. Asking again costs nothing."""

    def tally(self, rows: Numbers, weights: Weights) -> Numbers:
        """As `Source.tally`, of these samples."""


def _unreadable(lo: int, hi: int) -> Packed:
    raise Refused("bad-input", "a stored cohort's genotypes stay in the service; name its files instead")


@dataclass(frozen=True, kw_only=True)
class View(Source):
    """It can be filtered, aligned and counted, but not read."""

    whole: Countable
    rows: Numbers
    columns: Numbers
    swapped: Numbers  # 1 for each of `columns` that counts its other allele
    read: Callable[[int, int], Packed] = _unreadable

    @classmethod
    def of(cls, whole: Countable, rows: Numbers, **fields: Any) -> Self:
        """These samples at all markers. `fields` are the others of `Source`."""
        columns = np.arange(whole.markers)
        fields |= {"samples": len(rows), "markers": len(columns)}
        return cls(whole=whole, rows=rows, columns=columns, swapped=np.zeros_like(columns), **fields)

    def take(self, columns: Sequence[int], swapped: Sequence[bool] = ()) -> Self:
        order = np.array(columns, np.int64)
        turned = np.where(order < 0, 0, self.swapped[order.clip(0)])
        turned[np.flatnonzero(swapped)] ^= 1
        chosen = np.where(order < 0, order, self.columns[order.clip(0)])
        return replace(super().take(columns), columns=chosen, swapped=turned)

    def take_samples(self, rows: Sequence[int]) -> Self:
        return replace(super().take_samples(rows), rows=self.rows[np.array(rows, np.int64)])

    def count_codes(self) -> Numbers:
        counts, real = np.empty((self.markers, 4), np.int64), self.columns != ZEROS
        counts[real], counts[~real] = (
            self.whole.count_codes(self.rows, self.columns[real]),
            (self.samples, 0, 0, 0),
        )
        return np.where(self.swapped[:, None], counts[:, [2, 1, 0, MISSING]], counts)

    def tally(self, weights: Weights) -> Numbers:
        spread, real = np.full((len(weights), self.whole.markers), SKIPPED), self.columns != ZEROS
        spread[:, self.columns[real]] = weights[:, real]
        return self.whole.tally(self.rows, spread)
