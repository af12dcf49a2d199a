"""No group waits for so few workers that all of them may have stalled.

A code with N − pq spares promises to pass that many stalled workers. So whenever stalling that many would
stop every task that a group has under way, it does without them at once: it hands out what it would if they
were down. Their own tasks go on, and whichever ends first counts. Some worker that has not stalled therefore
always has a report to make, and no timeout has to run out. While more workers are busy, this costs nothing.
"""

import contextlib
from collections.abc import Callable, Collection, Iterable, Iterator
from itertools import chain

from kinmul.scheduling.blocking import Reliance, blocking
from kinmul.scheduling.policies.products import Products
from kinmul.scheduling.policies.tiles import Tiles
from kinmul.scheduling.state import Group, JobState, Run, RunState, Slot, Stripe

MOST_STALLS = 4  # the spares of the largest grid code
# A wider code passes N − pq stalled makers all the same, but only two stalled decoders or checkers. Each
# further decoder would fetch hundreds of replies.
WIDEST, MOST_STALLS_IF_WIDER = 20, 2
MOST_PASSES = 12  # for one event. Timeouts take care of what so many do not

_BEGUN = RunState.RUNNING, RunState.LATE


class Covering:
    def __init__(self, state: JobState, products: Products, tiles: Tiles) -> None:
        self._state = state
        self._plan = state.plan
        self._most_stalls = MOST_STALLS if state.plan.needed <= WIDEST else MOST_STALLS_IF_WIDER
        self._products = products
        self._tiles = tiles
        self._ways: list[Callable[[Group], None]] = [self._decode_and_check]  # the cheaper first
        if state.plan.scheme != "uncoded":  # which multiplies nothing twice until it is late
            self._ways.append(self._multiply)

    def cover(self, groups: Iterable[Group]) -> None:
        for group in groups:
            self._start_if_at_rest(group)
            for _ in range(MOST_PASSES):
                if not ((few := self._few_that_could_stop(group)) and self._do_without(group, few)):
                    break

    def _start_if_at_rest(self, group: Group) -> None:
        """If each member leaves a batch to the others, it is dealt as a lost one is."""
        if not any(slot.queued for slot in group.present()) and not any(
            run.slot.up for stripe in _under_way(group) for run in _runs(stripe)
        ):
            for point, queue in enumerate(group.queues[: self._plan.needed]):
                stripe = next((each for each in queue if each.tiles), None)
                if stripe and point not in stripe.replies and group.present():
                    stripe.replies[point], self._state.unsettled[stripe] = [], None

    def _few_that_could_stop(self, group: Group) -> list[Slot]:
        members = group.present()
        bearable = min(self._most_stalls, len(members) - self._plan.needed)
        if sum([bool(slot.products) for slot in members]) > bearable:
            return []
        runs = (run for stripe in _under_way(group) for run in _runs(stripe) if run.slot.up)
        return [self._state.slots[at] for at in blocking(frozenset(map(self._reliance, runs)), bearable)]

    def _reliance(self, run: Run) -> Reliance:
        sources = tuple(sorted(each.slot.index for each in run.needs if each.available))
        return Reliance(min(len(run.needs), self._plan.needed), run.slot.index, sources)

    def _do_without(self, group: Group, slots: Collection[Slot]) -> bool:
        """False if that gives no other worker a task."""
        with _taken_for_down(slots):
            for way in self._ways:
                issued = self._state.issued
                way(group)
                if self._state.issued > issued:
                    return True
        return False

    def _decode_and_check(self, group: Group) -> None:
        for stripe in _under_way(group):
            self._tiles.staff(stripe)

    def _multiply(self, group: Group) -> None:
        for stripe in _under_way(group):
            self._products.repeat_lost(stripe, late=False)
        self._state.underfilled.update(dict.fromkeys(group.present()))
        self._products.deal()
        self._decode_and_check(group)


def _under_way(group: Group) -> list[Stripe]:
    group.dealt = {stripe: None for stripe in group.dealt if stripe.tiles}
    return list(group.dealt)


def _runs(stripe: Stripe) -> Iterator[Run]:
    """Those that will end unless a worker stalls."""
    for run in chain(*stripe.replies.values()):
        if run.state is RunState.WAITING or run.state in _BEGUN:
            yield run
    for tile in stripe.tiles.values():
        for candidate in tile.candidates:
            yield from (run for run in (candidate.maker, *candidate.reviews) if run.state in _BEGUN)


@contextlib.contextmanager
def _taken_for_down(slots: Collection[Slot]) -> Iterator[None]:
    for slot in slots:
        slot.cut_off = True
    try:
        yield
    finally:
        for slot in slots:
            slot.cut_off = False
