"""Whom a worker asks for a chunk of a cohort, so that the store sends about one copy.

Each chunk puts all workers in an order of its own, by a hash of the two names, and a job's crew forms a tree
in that order. A worker only ever asks those before it, so requests cannot go in a circle, even between jobs.
"""

import zlib
from collections.abc import Sequence

import numpy as np

from kinmul.scheduling.messages import Address

FAN_OUT = 12
DEPUTIES = 3  # asked in turn when a worker's ancestors are silent, before the store is

Route = tuple[tuple[int, Address], ...]  # places in the tree, in the order to try them


class Trees:
    def __init__(self, roster: Sequence[Address], me: str) -> None:
        self._roster = roster
        self._keys = np.array([zlib.crc32(each.name.encode()) for each in roster], np.uint64)
        self._seat = next(seat for seat, each in enumerate(roster) if each.name == me)

    def route(self, digest: str) -> Route:
        mixed = (self._keys ^ np.uint64(int(digest[:16], 16))) * np.uint64(0x9E3779B97F4A7C15)
        order = np.argsort((mixed ^ (mixed >> np.uint64(29))) * np.uint64(0xBF58476D1CE4E5B9))
        place = mine = int(np.flatnonzero(order == self._seat)[0])
        places = []
        while place:
            place = (place - 1) // FAN_OUT
            places.append(place)
        places += [deputy for deputy in range(min(DEPUTIES, mine)) if deputy not in places]
        return tuple((place, self._roster[order[place]]) for place in places)


def onward(route: Route, place: int) -> Route:
    """The route of the worker at `place`, when it is asked for a chunk that it lacks too."""
    return tuple(step for step in route if step[0] < place)
