"""When to have lost tiles computed again. It has no clock and does no I/O.

Each reopening starts the table's job afresh, under a new epoch. But holders say only a few tiles at a time
that they lack them, so after a large loss it pays to wait until the count has stopped growing.
"""

from collections.abc import Mapping
from typing import NamedTuple

QUIET_S = 0.5  # without a further tile being found lost
LONGEST_WAIT_S = 5.0


class _Loss(NamedTuple):
    tiles: int
    first_seen: float
    last_grew: float


class Losses:
    def __init__(self) -> None:
        self._losses: dict[str, _Loss] = {}

    def due(self, lost_tiles: Mapping[str, int], now: float) -> list[str]:
        """Of these tables, each with its number of lost tiles, those that should be reopened now."""
        known, self._losses = self._losses, {}
        due = []
        for table, tiles in lost_tiles.items():
            loss = known.get(table) or _Loss(tiles, now, now)
            loss = _Loss(tiles, loss.first_seen, now if tiles > loss.tiles else loss.last_grew)
            if now - loss.last_grew >= QUIET_S or now - loss.first_seen >= LONGEST_WAIT_S:
                due.append(table)
            else:
                self._losses[table] = loss
        return due
