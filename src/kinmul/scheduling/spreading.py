"""Whom a worker asks for a chunk of a cohort, so that the store sends about one copy.

The workers that are sure to need a chunk form a tree, in the order of a hash of their name and the chunk's.
Anyone else who needs it after all asks one of them, so nobody fetches a chunk only to pass it on.
"""

import zlib
from collections.abc import Sequence

import numpy as np

from kinmul.genotypes.chunks import chunk_rows
from kinmul.scheduling import costs
from kinmul.scheduling.messages import Address
from kinmul.scheduling.plan import Plan

FAN_OUT = 12
DEPUTIES = 3  # asked in turn when a worker's ancestors are silent, before the store is

Route = tuple[tuple[int, Address], ...]  # places in the tree, in the order to try them


class Trees:
    """For one job's crew, whose first seats began at the teams' first points, and so on."""

    def __init__(self, plan: Plan, roster: Sequence[Address], me: str) -> None:
        self._plan = plan
        self._roster = roster[: plan.seats]  # latecomers are outsiders, so the trees never change
        self._keys = np.array([zlib.crc32(each.name.encode()) for each in self._roster], np.uint64)
        self._seat = next(seat for seat, each in enumerate(roster) if each.name == me)

    def route(self, digest: str, side: int, index: int | None) -> Route:
        """To chunk `index` of A (side 0) or of B. None is the list of chunks, which everyone needs."""
        seats = self._readers(side, index)
        mixed = (self._keys[seats] ^ np.uint64(int(digest[:16], 16))) * np.uint64(0x9E3779B97F4A7C15)
        order = seats[np.argsort((mixed ^ (mixed >> np.uint64(29))) * np.uint64(0xBF58476D1CE4E5B9))]
        if self._plan.needed == 1:
            order = order[:DEPUTIES]  # nobody is sure to need it, so a few keep it for all
        if self._seat in order:
            before = int(np.flatnonzero(order == self._seat)[0])
            places = _ancestors(before)
        else:
            before = len(order)
            first = self._seat % len(order) if len(order) and self._plan.needed > 1 else 0
            places = [first, *_ancestors(first)][: len(order)]
        places += [deputy for deputy in range(min(DEPUTIES, before)) if deputy not in places]
        return tuple((place, self._roster[order[place]]) for place in places)

    def _readers(self, side: int, index: int | None) -> np.ndarray:
        """This worker's team for a cohort that is read whole, and otherwise the points that own the rows."""
        plan, everybody = self._plan, np.arange(len(self._roster))
        blocks = (plan.p, plan.q)[side]
        if index is None or plan.needed == 1 or (plan.a.digest == plan.b.digest and plan.teams == 1):
            return everybody
        if costs.reads_whole(plan, side):
            return everybody[self._seat % plan.teams :: plan.teams]
        step, grain, each = chunk_rows(plan.markers), plan.grain[side], plan.needed // blocks
        touched = np.arange(index * step // grain, ((index + 1) * step - 1) // grain + 1) % blocks
        return everybody[np.isin(everybody // plan.teams // each, touched)]


def onward(route: Route, place: int) -> Route:
    """The route of the worker at `place`, when it is asked for a chunk that it lacks too."""
    return tuple(step for step in route if step[0] < place)


def _ancestors(place: int) -> list[int]:
    parent = (place - 1) // FAN_OUT
    return [parent, *_ancestors(parent)] if place else []
