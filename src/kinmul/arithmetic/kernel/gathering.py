"""Copies some of the markers side by side, so that a product over them costs nothing for the others."""

import numpy as np
from numpy.typing import NDArray

from kinmul.arithmetic.kernel.bits import REORDERED
from kinmul.arithmetic.kernel.chosen import reorder
from kinmul.arithmetic.kernel.operand import Rows, Terms, height

_WINDOW = 1 << 16  # markers that the kernel reorders at a time


class Gathering:
    """The markers at these ascending places, or by default all. Missing calls fill up each window's copy."""

    def __init__(self, markers: int, places: NDArray[np.intp] | None = None) -> None:
        self.markers = markers  # of the copy
        self._windows: list[tuple[int, int, NDArray[np.int32]]] = []  # as `reorder` takes them
        if places is None or len(places) == markers:
            return
        for some in np.split(places, np.flatnonzero(np.diff(places // _WINDOW)) + 1):
            start, end = (int(some[0]) // REORDERED * REORDERED, int(some[-1]) + 1) if len(some) else (0, 1)
            order = np.full(max(1, -(-len(some) // REORDERED)) * REORDERED, -1, np.int32)
            order[: len(some)] = some - start
            self._windows.append((start, end, order))
        self.markers = sum(len(order) for *_, order in self._windows)

    def rows(self, rows: Rows) -> Rows:
        """Any rows of padding must come last."""
        if not self._windows:
            return rows
        copy = np.hstack([reorder(rows, *window) for window in self._windows])
        return [copy, height(rows) - len(copy)]

    def terms(self, terms: Terms) -> Terms:
        if not self._windows:
            return terms
        return np.concatenate(
            [terms[start + order.clip(0)] * (order >= 0)[:, None, None] for start, _, order in self._windows]
        )
