"""The large entries of the table A·Bᵀ, without the others."""

import math
from collections.abc import Sequence
from typing import Self

import numpy as np
from numpy.typing import NDArray

from kinmul.analyses.interface import ExactTile, Reducer
from kinmul.analyses.sampling import Criterion
from kinmul.analyses.table import UNSCALED, TableReducer
from kinmul.arithmetic.kernel.operand import DOSAGE, GenotypeCoding
from kinmul.errors import Refused

ENTRY = np.dtype([("row", "<i4"), ("column", "<i4"), ("value", "<i4")])


def least_above(threshold: float) -> int:
    """The smallest entry that is greater than `threshold`. Entries are integers from 0 to 2³¹ − 1."""
    if math.isnan(threshold):
        raise Refused("bad-input", "the threshold is not a number")
    return math.floor(min(max(threshold, -1), 2**31 - 1)) + 1


class AboveReducer(Reducer, frozen=True, tag="above"):
    is_pairwise = True
    quantity = TableReducer.quantity

    @classmethod
    def asked(cls, minimum: float | None, *, one_cohort: bool) -> Self:
        if minimum is None:
            raise Refused("bad-input", 'the reducer "above" needs a minimum: the smallest entry to keep')
        return cls(minimum)

    @property
    def least_entry(self) -> int:
        return math.ceil(self.minimum or 0)

    def codings(self, *, has_missing: bool) -> Sequence[tuple[GenotypeCoding, GenotypeCoding]]:
        return [(DOSAGE, DOSAGE)]

    def criterion(self) -> Criterion | None:
        products = np.outer(DOSAGE, DOSAGE)
        return Criterion(DOSAGE, products, products * 1.0, self.least_entry) if self.least_entry > 0 else None

    def reduce(self, tile: ExactTile) -> NDArray[np.void]:
        """ENTRY records, ordered by row and then column."""
        if tile.recounted is not None:
            rows, columns, values = tile.recounted[tile.recounted[:, 2] >= self.least_entry].T
        elif tile.large is None:
            [entries] = tile.unpadded
            reaching = np.flatnonzero(entries.max(axis=1) >= self.least_entry)  # a pass that writes nothing
            nth, columns = np.divmod(np.flatnonzero(entries[reaching] >= self.least_entry), len(tile.columns))
            rows = reaching[nth]
            values = entries[rows, columns]
        else:  # which has none of the padding's zeros
            rows, columns, values = tile.large[np.lexsort((tile.large[:, 1], tile.large[:, 0]))].T
        found = np.empty(len(rows), ENTRY)
        found["row"], found["column"] = rows + tile.rows.start, columns + tile.columns.start
        found["value"] = values
        return found

    def describe_missing_calls(self) -> str:
        return UNSCALED

    def describe_reduction(self) -> str:
        return f"Two workers independently selected the entries of at least {self.minimum:,.0f}, and agreed."
