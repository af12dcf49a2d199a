"""Who multiplies which stripe at which point.

Each coding group has a region of the table, and each of its first pq members answers the region's stripes at
its own point. The others are spares, which hold every block of the region. A spare takes ordinary work from
whichever member is behind. Once all of that is dealt, it gets the parity of the group's last wave, unless a
repeat would end sooner (`costs.parity_pays`). In a textbook code all points are alike, and parity goes first.
"""

import heapq
import math
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from itertools import accumulate, chain

from kinmul.planning.memory import OVERSIZE, tiles_that_fit
from kinmul.planning.pool import WorkerView
from kinmul.protocol.tasks import IDLE_TIME, Multiply
from kinmul.protocol.tiles import VerifiedTile
from kinmul.scheduling.batching import dissolve, last_wave_rounds, split
from kinmul.scheduling.state import (
    DEEPEST_QUEUE,
    Group,
    JobState,
    Run,
    RunState,
    Slot,
    SlotState,
    Stripe,
    places_taken,
    size_of,
)

MOST_ATTEMPTS = 3  # at one point of one stripe at once, not counting workers that are down
URGENT, AHEAD, ORDINARY = -1, 0, 1
BLOCK_FETCH = 0.75  # of a product's time, for each of its two blocks that a worker lacks
OTHER_SQUAD = 2  # times as far behind as its own squad, from which a worker helps another
STRONGER = 1.5  # times the rate of a member, from which another helps it although it has blocks to fetch


class Products:
    def __init__(self, state: JobState, most: int, segment_bytes: int) -> None:
        self._state = state
        self._plan = state.plan
        self._two_batches = 2 * most  # a worker may always hold one while it makes the next
        self._most = most  # stripes in a batch
        self._segment_bytes = segment_bytes
        self._sure = tiles_that_fit(state.plan, OVERSIZE * segment_bytes)  # so many never overflow
        self.depth = 2  # products that each thread has in hand

    def give(self, group: Group, stripes: list[Stripe]) -> None:
        """Adds to a group's region. The last of these stripes are now its last wave."""
        plan, state = self._plan, self._state
        spare_points = range(plan.needed, plan.workers) if plan.scheme == "polynomial" else range(0)
        after = accumulate((each.size for each in reversed(stripes)), initial=0)
        last_wave = stripes[-sum(size < group.threads * last_wave_rounds(plan) for size in after) :]
        for stripe in last_wave:
            stripe.last_wave = True
        for stripe in stripes:
            stripe.group = group
            for point in self._points_wanted(stripe):
                group.queues[point].append(stripe)
        for point in () if plan.systematic else spare_points:
            group.queues[point] += last_wave
        state.underfilled.update(dict.fromkeys(group.present()))

    def deal(self) -> None:
        """Hands out products one by one, each to the worker that would run out first, and then parity."""
        state = self._state
        slots = [slot for slot in state.underfilled if slot.group]
        for slot in state.underfilled:
            self._start_next(slot)
        state.underfilled.clear()
        heapq.heapify(turns := [(slot.queued / slot.power, slot.point, slot.index) for slot in slots])
        may_open = cache(self._may_open)
        while turns:
            slot = state.slots[heapq.heappop(turns)[-1]]
            if self._has_room(slot) and self._deal_one(slot, may_open):
                heapq.heappush(turns, (slot.queued / slot.power, slot.point, slot.index))
        for group in dict.fromkeys(slot.group for slot in slots):
            if group and state.with_parity and not any(group.queues[: self._plan.needed]):
                self._deal_parity(group)

    def repeat_lost(self, stripe: Stripe, *, late: bool = True) -> bool:
        """Gives another worker each point that was handed out and is now late or lost.

        Returns False if no worker can be found for one of them. Unless they are `late`, it is a precaution.
        """
        more = stripe.hangs[Multiply]
        lost = [
            point
            for point in self._points_missed(stripe)
            if self._attempts(stripe, point) < MOST_ATTEMPTS + more
        ]
        further = [
            point
            for point in dict.fromkeys(lost)
            for _ in range(min(more, MOST_ATTEMPTS + more - self._attempts(stripe, point) - 1))
        ]
        for point in lost + further:
            if (slot := self._substitute(stripe, point)) is None:
                return False
            for tile in stripe.tiles.values():
                tile.repeated |= late and tile.point in (point, None)
            self._issue(slot, stripe, point, URGENT if late else AHEAD)
        return True

    def rounds_in_hand(self, group: Group | None) -> float:
        """For so long the group's quickest member can go on without news, with as much on its way."""
        typical, members = self._state.typical, filter(None, group.members) if group else ()
        rooms = [(each.window, each.threads, each.speed) for each in members]
        return min(
            min(DEEPEST_QUEUE, max(window, self._two_batches) / threads) / speed / 2
            for window, threads, speed in rooms or [(self._state.slots[0].window, typical.threads, 1)]
        )

    def note_size(self, segment: VerifiedTile) -> None:
        """Later batches shrink if a sparse answer turns out full."""
        if segment.size > self._segment_bytes:
            fitting = (1 + len(segment.following)) * self._segment_bytes // segment.size
            self._most = max(1, min(self._most, fitting))

    def take_apart(self, batch: Stripe) -> None:
        """Deals a batch again, in parts whose segments are sure to fit."""
        state, group = self._state, batch.group
        assert group
        self._most = min(self._most, self._sure)
        for run in chain(*batch.replies.values()):
            state.drop(run)
        for part in reversed(dissolve(state, batch, self._sure)):
            for point in self._points_wanted(part):
                group.queues[point].appendleft(part)
        state.underfilled.update(dict.fromkeys(group.present()))

    def _points_wanted(self, stripe: Stripe) -> Iterable[int]:
        if self._plan.systematic:
            return [tile.point for tile in stripe.tiles.values() if tile.point is not None]
        return range(self._plan.needed)

    def _points_missed(self, stripe: Stripe) -> Iterator[int]:
        plan = self._plan
        if plan.systematic:
            copies = 2 if stripe.last_wave and plan.scheme == "replicated" else 1
            for tile in stripe.tiles.values():
                if tile.point in stripe.replies and not any(each.maker.available for each in tile.candidates):
                    yield from [tile.point] * (
                        copies - sum(run.dependable for run in stripe.replies[tile.point])
                    )
        elif any(not any(each.maker.available for each in tile.candidates) for tile in stripe.tiles.values()):
            best = {point: stripe.best_reply(point) for point in stripe.replies}
            lost = [point for point, run in sorted(best.items()) if run is None and point < plan.needed]
            parity = sum(bool(run and run.available) for point, run in best.items() if point >= plan.needed)
            yield from lost[parity:]

    def _has_room(self, slot: Slot) -> bool:
        """However long its present task is, the next must be in its hands before that ends."""
        present = next((run.stripe.size for run in slot.products.values() if not run.in_idle_time), 0)
        queued = slot.queued - max(0, present - slot.threads)
        depth = min(DEEPEST_QUEUE, 1 + (self.depth - 1) * slot.speed)
        return queued < depth * slot.threads and slot.takes_work(self._state.now)

    def _deal_parity(self, group: Group) -> None:
        """Parity makes up for one reply only together with all the others, even those that are no tile."""
        last_wave = [each for each in reversed(group.dealt) if each.last_wave and each.group is group]
        for point, slot in enumerate(group.members):
            queue = deque(each for each in last_wave if each.tiles and point not in each.replies)
            queue.rotate(self._plan.needed - point)  # spares begin apart: one straggler is likelier than two
            for turn, stripe in enumerate(queue):
                if slot and slot.takes_work(self._state.now) and self._state.has_room_to_repeat(slot):
                    self._issue(slot, stripe, point, IDLE_TIME + turn)

    def _may_open(self, group: Group) -> bool:
        """A textbook code begins no stripe while a lost reply waits for a thread.

        Each worker that is lost costs a reply of every open stripe. If those grew in number, none would end.
        """
        return self._plan.systematic or not any(
            run.state is RunState.WAITING and getattr(run.task, "priority", 0) <= URGENT
            for slot in group.present()
            if slot.is_prompt(self._state.now) and not slot.outranked
            for run in slot.products.values()
        )

    def _deal_one(self, slot: Slot, may_open: Callable[[Group], bool]) -> bool:
        if slot.group is None or slot.point is None:
            return False
        for point in self._points_for(slot, slot.group, slot.point):
            queue = slot.group.queues[point]
            while queue and (not queue[0].tiles or point in queue[0].replies):
                queue.popleft()
            if (
                queue
                and (stripe := self._next_for(slot, slot.group, point))
                and self._may_hold(slot, stripe, slot.group.members[point])
                and (stripe.replies or may_open(slot.group))
            ):
                queue.remove(stripe)
                self._issue(slot, stripe, point, AHEAD if point >= self._plan.needed else ORDINARY)
                return True
        return False

    def _next_for(self, slot: Slot, group: Group, point: int) -> Stripe | None:
        """A laggard gets one round. That shows whether it has recovered, and costs little if it has not."""
        queue = group.queues[point]

        def is_sound(worker: Slot) -> bool:
            return worker.is_prompt(self._state.now) and not worker.failing

        if (is_sound(slot) and slot.power * STRONGER > group.pace) or not any(map(is_sound, group.present())):
            too_large = queue[0].is_loose and queue[0].size > self._most
            return split(self._state, group, queue[0], self._most)[0] if too_large else queue[0]
        for stripe in queue:
            if stripe.size <= slot.threads and point not in stripe.replies and stripe.tiles:
                return stripe
            if stripe.is_loose:
                return split(self._state, group, stripe, slot.threads)[0]
        return None

    def _may_hold(self, slot: Slot, stripe: Stripe, owner: Slot | None) -> bool:
        """Parity for the last wave is held until the end, so it must not fill the window."""
        held, window = [run.stripe for run in slot.held.values()], max(slot.window, self._two_batches)
        if size_of(held) < window:
            return True
        only_helps = owner and owner is not slot and owner.is_prompt(self._state.now)
        if stripe.replies and (stripe.last_wave or not (self._plan.systematic or only_helps)):
            return True  # others hold replies that may be of no use without this one
        return size_of(each for each in held if not each.last_wave) < window

    def _points_for(self, slot: Slot, group: Group, own: int) -> Iterator[int]:
        """Its own point, and then those of the members that are furthest behind."""
        yield own
        if not any(group.queues[: self._plan.needed]):
            return
        now, spares = self._state.now, self._state.spares(group)
        spares += [
            each for each in group.present() if each not in spares and each.power > STRONGER * group.pace
        ]
        is_spare = slot in spares
        in_reserve = not is_spare and any(spare.is_prompt(now) for spare in spares)  # it has blocks to fetch

        def near_the_end(queue: deque[Stripe]) -> bool:
            return queue[min(len(queue) - 1, -(-slot.threads // queue[0].size))].last_wave

        def behind(point: int) -> float:
            owner, queue = group.members[point], group.queues[point]
            if in_reserve and (near_the_end(queue) or not self._plan.systematic):
                return 0
            if not (owner and owner.takes_work(now)):
                return size_of(queue)
            # A laggard is tried where the job can afford it, or it could never show that it has recovered.
            if slot.state is not SlotState.PROMPT and near_the_end(queue):
                return 0
            if (
                self._plan.needed == 1
                or owner.state is not SlotState.PROMPT
                or owner.outranked > slot.outranked
            ):
                return size_of(queue)
            if not is_spare and near_the_end(queue):
                return 0
            its_end = (size_of(queue) + owner.queued) / owner.power
            if queue[0].last_wave:
                return its_end * self._saves_a_round(slot, group, spares, point)
            slowness = 1 + (self._state.spare_slowness - 1) * min(1, group.pace / slot.power)
            slowness = slowness if is_spare else 1 + 2 * BLOCK_FETCH
            return its_end - slowness * (slot.queued + queue[0].size) / slot.power

        scores = {point: behind(point) for point in range(self._plan.needed) if group.queues[point]}
        for point in scores if self._state.keeps_to_squads else ():
            if self._state.squad(group, point) != self._state.squad(group, own):
                scores[point] /= OTHER_SQUAD
        yield from (point for point in sorted(scores, key=lambda point: -scores[point]) if scores[point] > 0)

    def _saves_a_round(self, slot: Slot, group: Group, spares: list[Slot], point: int) -> bool:
        """Whether the spares can take the grid's whole last round, and this one the point's next batch.

        If not, the job would end no sooner, and perhaps a round later, since a spare also has to check.
        """
        grid = zip(group.members, group.queues[: self._plan.needed], strict=False)
        loads = {owner: size_of(queue) + owner.queued for owner, queue in grid if owner}
        sooner = max((math.ceil(load / owner.threads) - 1) / owner.speed for owner, load in loads.items())

        def room(worker: Slot) -> int:
            return int(sooner * worker.speed + 0.01) * worker.threads - loads.get(worker, worker.queued)

        owner, excess = group.members[point], sum(max(0, -room(each)) for each in loads)
        helps = owner is not None and room(owner) < 0 and room(slot) >= group.queues[point][0].size
        return helps and excess <= sum(max(0, room(each)) for each in spares) and self._plan.systematic

    def _attempts(self, stripe: Stripe, point: int) -> int:
        return places_taken(stripe.replies[point])

    def _substitute(self, stripe: Stripe, point: int) -> Slot | None:
        """Best is the prompt worker that would have it soonest, and so one that has the blocks already."""
        state, group = self._state, stripe.group
        busy = {run.slot for run in stripe.replies[point] if run.state is not RunState.DROPPED}
        failed = {slot for tile in stripe.tiles.values() for slot in tile.failures}
        members = group.present() if group else []
        warm = state.spares(group) + [slot for slot in members if slot.point == point]

        def is_free(slot: Slot) -> bool:
            return slot not in busy and state.has_room_to_repeat(slot) and slot.takes_work(state.now)

        anyone: Iterator[Slot | WorkerView] = chain((s for s in state.slots if is_free(s)), state.reserve)
        in_turn = state.in_turn(stripe, Multiply, stripe.replies[point], anyone)

        def able(slots: list[Slot]) -> Iterator[Slot]:
            return (slot for slot in slots if is_free(slot) and in_turn(slot))

        def drawbacks(slot: Slot) -> tuple[int, ...]:
            blocked = sum(run.state is RunState.LATE for run in slot.products.values()) >= slot.threads
            lagging, cold = not slot.is_prompt(state.now), slot.outranked and slot not in warm
            return blocked, slot in failed, lagging, slot.outranked, cold, slot.queued

        def rounds(slot: Slot) -> float:
            """What it has in hand counts only at the end. Until then, others make up for the delay."""
            own = math.ceil(stripe.size / slot.threads) * (1 + BLOCK_FETCH * (slot not in warm))
            # A parity that began with the lost product may be the quicker way by now.
            parity = [run.issued_at for run in slot.products.values() if run.in_idle_time]
            at_parity = bool(parity) + any(
                at <= run.issued_at for at in parity for run in stripe.replies[point]
            )
            return (own + ending * (slot.queued // slot.threads) + at_parity) / slot.speed

        # A textbook code's other replies wait for this one, and may be lost too if that takes long.
        ending = not (self._plan.systematic and group and any(group.queues[: self._plan.needed]))
        free = (slot for slot in able(members) if not (slot.outranked or slot in failed))
        if prompt := [slot for slot in free if slot.is_prompt(state.now)]:
            best = min(prompt, key=lambda slot: (rounds(slot), slot.queued))
            if rounds(best) > math.ceil(stripe.size / best.threads) * (1 + 2 * BLOCK_FETCH):
                return state.idle_outsider(in_turn) or best
            return best
        others = list(able(state.slots))
        if not others and (worker := next(filter(in_turn, state.reserve), None)):
            return state.recruit(worker)
        return min(others, key=drawbacks, default=None)

    def _issue(self, slot: Slot, stripe: Stripe, point: int, priority: int) -> None:
        state, runs = self._state, stripe.replies.setdefault(point, [])
        runs[:] = [run for run in runs if run.state is not RunState.DROPPED]
        most_bytes = OVERSIZE * self._segment_bytes * (stripe.size > self._sure and not stripe.repairs)
        task = Multiply(
            state.next_id(), stripe.index, point, priority, most_bytes, following=stripe.following
        )
        attempt = sum(not run.dependable for run in runs)
        runs.append(state.issue(Run(task, slot, stripe, attempt), can_wait=priority == ORDINARY))
        if runs[-1].in_idle_time:
            state.start(runs[-1])
        self._start_next(slot)

    def _start_next(self, slot: Slot) -> None:
        """Marks as running the products that the worker has threads for, the most urgent first."""
        waiting = [run for run in slot.products.values() if run.state is RunState.WAITING]
        begun = slot.queued - size_of(run.stripe for run in waiting)
        for run in sorted(waiting, key=lambda run: getattr(run.task, "priority", 0)):
            if begun >= slot.threads:
                return
            self._state.start(run, begun := begun + run.stripe.size)
