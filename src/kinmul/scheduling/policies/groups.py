"""A job's coding groups: how they are formed, and how they join and leave while it runs.

Stripes change hands only when a group has run out of its own, because the taker has to fetch their rows. So a
group leaves a job by giving its workers to a more urgent one, and has lost no stripe if it is back soon. It
joins, or joins again, with nothing to do, and takes over the end of the region that would be finished last.
"""

import itertools
import math
from collections import deque
from collections.abc import Collection, Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from kinmul.planning import costs, geometry
from kinmul.planning.pool import WorkerView
from kinmul.scheduling import batching, placement, regions
from kinmul.scheduling.fairness import NOTICEABLE_S
from kinmul.scheduling.policies.products import Products
from kinmul.scheduling.state import LAST_WAVE, Group, JobState, Listing, Slot, SlotState, Stripe, size_of

LAGGARD = 0.25  # of its rate, that a late worker is expected to have
OWNER_LOAD = 0.8  # the share of its core beyond which an owner answers late

Behind = tuple[bool, bool, float]  # a group has work left, it has no worker left, and the seconds it needs


class Groups:
    def __init__(
        self, state: JobState, products: Products, stripe_s: float, fetch_s: float, sizes: batching.Sizes
    ) -> None:
        """A group takes `stripe_s` for a stripe, and `fetch_s` before it can begin with another's region."""
        self._state = state
        self._plan = state.plan
        self._products = products
        self._stripe_s = stripe_s
        self._fetch_s = fetch_s
        self._sizes = sizes

    def form(self, pool: list[WorkerView], done: Collection[int], lost: Sequence[Sequence[int]]) -> None:
        plan, state, live = self._plan, self._state, sum(worker.live for worker in pool)
        listing = batching.open_stripes(plan, {*done, *itertools.chain(*lost)} if lost else done)
        again = batching.as_before(plan, lost)
        count = max(1, min(plan.groups, round(live / plan.workers), len(listing) + len(again)))
        groups = [self._add(members) for members in placement.choose(plan, pool, count)]
        together = placement.neighbourhood(pool, count * plan.workers)
        fresh = self._regions(listing, count, together, list(map(self._share, groups)))
        repeated = self._regions(np.concatenate([listing[:0], *(each.listing[:1] for each in again)]), count)
        for group, region, places in zip(groups, fresh, repeated, strict=True):
            if state.keeps_to_squads:  # halving the longer side saves more rows
                tops, lefts = map(np.unique, geometry.first_bands(plan, listing[region, 0]))
                group.by_rows = len(tops) * plan.tile_shape[0] >= len(lefts) * plan.tile_shape[1]
            batches = [again[at] for at in places]
            batches += batching.cut(plan, listing[region], group.threads, self._sizes)
            state.open(batches)
            self._products.give(group, batches)

    def _share(self, group: Group) -> float:
        """Its rate, in groups of typical workers. Rounding keeps regions, and so caches, as they were."""
        members = group.present()
        share = (
            sum(slot.power for slot in members) / len(members) / self._state.typical.threads if members else 1
        )
        return math.sqrt(2 ** round(2 * math.log2(share)))

    def _rate(self, group: Group) -> float:
        """As `_share`, but as it is now."""
        powers = (each.power * (1 if each.state is SlotState.PROMPT else LAGGARD) for each in group.present())
        return max(sum(powers) / self._state.typical.threads, LAGGARD) / self._plan.workers

    def _regions(
        self, listing: Listing, count: int, together: int = 1, shares: Sequence[float] = ()
    ) -> list[regions.Numbers]:
        """As places in the listing. A stripe's work is its tiles, and at the table's edge it has fewer."""
        if count == 1 and len(listing) < 2:  # a tiny job would spend longer on this than on its tasks
            return [np.arange(len(listing))]
        (height, width), (tops, lefts) = (
            self._plan.tile_shape,
            geometry.first_bands(self._plan, listing[:, 0]),
        )
        corners = np.column_stack([tops * height, lefts * width, np.arange(len(listing))])
        work = (listing[:, 1:] >= 0).sum(axis=1, dtype=float)
        return regions.divide(corners, count, work, together, shares, self._plan.reducer.kind == "table")

    def fill_vacancies(self) -> None:
        """A point moves from a worker that is down to one that has none, as long as its group has work."""
        state = self._state
        working = {stripe.group for stripe in state.stripes}
        unplaced = [slot for slot in state.slots if slot.up and slot.group is None]
        for group in state.groups:
            for point, member in enumerate(group.members):
                if group in working and not (member and member.up) and (unplaced or state.reserve):
                    group.assign(
                        slot := unplaced.pop() if unplaced else state.recruit(state.reserve[0]), point
                    )
                    state.underfilled[slot] = None

    def relieve(self, laggard: Slot) -> None:
        """An idle worker takes its point, without waiting to hear that it is down."""
        group, point = laggard.group, laggard.point or 0
        if group and any(group.queues[: self._plan.needed]) and (other := self._state.idle_outsider()):
            group.assign(other, point)
            self._state.underfilled[other] = None

    def grow(self, pool: Iterable[WorkerView]) -> None:
        """Idle workers form further groups, for as long as there is a region worth dividing.

        A job whose code and workers were named keeps to that number.
        """
        plan, state = self._plan, self._state
        idle = [
            each for each in pool if each.live and each.idle and not each.slow and self._has_no_point(each)
        ]
        known: dict[Group, Behind] = {}
        while len(idle) >= plan.workers and not plan.pinned:
            if self._to_give_away(slowest := self._slowest(known))[1] <= LAST_WAVE * idle[0].threads:
                return
            if self._would_overload_the_owner(slowest):
                return
            [members] = placement.choose(plan, idle, 1)
            idle = [worker for worker in idle if worker not in members]
            state.reserve = [worker for worker in state.reserve if worker not in members]
            self._hand_over(slowest, self._add(members))
            del known[slowest]

    def share(self) -> None:
        """A group that has dealt all its stripes takes over some of the slowest one's, if that saves time.

        Otherwise its workers take the places of laggards, once they are through.
        """
        known: dict[Group, Behind] = {}
        for group in self._state.groups:
            if not group.backlog(self._plan.needed) and group.present() and group.ahead_s <= NOTICEABLE_S:
                if not self._hand_over(slowest := self._slowest(known), group):
                    break
                for changed in {slowest, group}:
                    del known[changed]
        if any(group.is_through and group.present() for group in self._state.groups):
            for slot in [slot for slot in self._state.slots if slot.state is SlotState.LAGGING]:
                self.relieve(slot)

    def _would_overload_the_owner(self, slowest: Group) -> bool:
        """With one more group, which the planner may have left out for this very reason."""
        plan, threads = replace(self._plan, groups=len(self._state.groups) + 1), slowest.threads
        stripes = slowest.backlog(plan.needed) // plan.needed
        last_wave = min(stripes, batching.last_wave_rounds(plan) * threads)
        owner_s = costs.owner_s(plan, stripes, last_wave, threads, self._stripe_s)
        return owner_s / OWNER_LOAD > slowest.ahead_s + stripes * self._stripe_s and bool(slowest.present())

    def _add(self, members: Iterable[WorkerView | None]) -> Group:
        size = self._plan.workers
        self._state.groups.append(group := Group([None] * size, [deque() for _ in range(size)]))
        group.by_rows = self._plan.a.samples >= self._plan.b.samples
        for point, worker in enumerate(members):
            if worker:
                group.assign(self._state.by_name.get(worker.name) or self._state.enlist(worker), point)
        return group

    def _has_no_point(self, worker: WorkerView) -> bool:
        """Whether a worker is in no coding group.

        It may have a slot all the same, if it has checked a tile or lost its point while it was away.
        """
        slot = self._state.by_name.get(worker.name)
        return slot is None or (slot.up and slot.group is None)

    def _slowest(self, known: dict[Group, Behind]) -> Group:
        """`known` keeps each group's figures for the next call. Take a group out when its work changes."""
        for group in self._state.groups:
            if group not in known:
                stripes = group.backlog(self._plan.needed) / self._plan.needed / self._rate(group)
                known[group] = bool(stripes), not group.present(), group.ahead_s + stripes * self._stripe_s
        return max(self._state.groups, key=known.__getitem__)

    def _hand_over(self, giver: Group, taker: Group) -> bool:
        waiting, count = self._to_give_away(giver, self._rate(taker))
        moved: list[Stripe] = []
        while count > 0 and waiting:
            if waiting[-1].size > count and waiting[-1].is_loose:
                waiting += batching.split(self._state, giver, last := waiting.pop(), last.size - count)
            moved.append(waiting.pop())
            count -= self._undealt(moved[-1])
        if gone := set(moved):
            giver.queues = [deque(each for each in queue if each not in gone) for queue in giver.queues]
            batches = batching.cut_again(self._plan, moved[::-1], taker.threads, self._sizes)
            self._state.exchange(moved, batches)
            self._products.give(taker, batches)
        return bool(moved)

    def _undealt(self, batch: Stripe) -> int:
        """In stripes. A group's quicker members run ahead, and leave batches that lack only some points."""
        return max(1, batch.size - batch.size * len(batch.replies) // self._plan.needed)

    def _to_give_away(self, group: Group, takers_rate: float = 1) -> tuple[list[Stripe], int]:
        """The batches that could move, and how many last stripes make giver and taker end together.

        If nobody is left in the group, that is all of them.
        """
        waiting = list(
            dict.fromkeys(itertools.chain(*sorted(group.queues[: self._plan.needed], key=len)[::-1]))
        )
        head_start = (group.ahead_s - self._fetch_s) / self._stripe_s  # of the taker, in stripes
        if not group.present() or head_start >= size_of(waiting):
            return waiting, size_of(waiting)
        undealt = group.backlog(self._plan.needed) / self._plan.needed
        waiting = [stripe for stripe in waiting if not stripe.last_wave]
        waiting = [stripe for stripe in waiting if self._plan.systematic or not stripe.replies]
        in_hand = sum(slot.queued for slot in group.present()) / self._plan.needed / 2
        rate = self._rate(group)
        part = (undealt + in_hand + head_start * rate) * takers_rate / (takers_rate + rate)
        return waiting, min(size_of(waiting), max(0, int(part) - group.threads))
