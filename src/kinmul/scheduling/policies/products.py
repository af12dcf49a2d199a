"""Who multiplies which stripe at which point.

Each coding group has a region of the table, and each of its first pq members answers the region's stripes at
its own point. The others are spares, which hold every block of the region. A spare begins with the parity of
the group's last wave, so that the parity is ready before it is needed. It then takes ordinary work from
whichever member is behind.
"""

from collections import deque
from collections.abc import Iterable, Iterator
from itertools import accumulate, chain

from kinmul.planning.memory import OVERSIZE, tiles_that_fit
from kinmul.planning.pool import WorkerView
from kinmul.protocol.tasks import Multiply
from kinmul.protocol.tiles import VerifiedTile
from kinmul.scheduling.batching import dissolve, last_wave_rounds, split
from kinmul.scheduling.state import Group, JobState, Run, RunState, Slot, SlotState, Stripe, size_of

MOST_ATTEMPTS = 3  # at one point of one stripe at once, not counting workers that are down
URGENT, PARITY, ORDINARY = -1, 0, 1


class Products:
    def __init__(self, state: JobState, window: int, most: int, segment_bytes: int) -> None:
        """A worker may hold `window` unverified replies."""
        self._state = state
        self._plan = state.plan
        self._window = window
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
        # In a systematic code one parity passes one straggler, so the spares share the last wave
        # between them.
        shares = min(2, len(last_wave), len(spare_points)) if plan.systematic else 1
        given = [0] * shares
        for stripe in last_wave if shares else ():
            given[share := given.index(min(given))] += stripe.size
            for point in spare_points[share::shares]:
                group.queues[point].append(stripe)
        state.underfilled.update(dict.fromkeys(group.present()))

    def deal(self) -> None:
        """Hands out products in rounds, one to each worker that has room, beginning with the grid."""
        state = self._state
        underfilled = sorted(
            (slot for slot in state.underfilled if slot.group), key=lambda slot: slot.point or 0
        )
        for slot in state.underfilled:
            self._start_next(slot)
        state.underfilled.clear()
        while underfilled := [slot for slot in underfilled if self._has_room(slot) and self._deal_one(slot)]:
            pass

    def repeat_lost(self, stripe: Stripe) -> bool:
        """Gives another worker each point that was handed out and is now late or lost.

        Returns False if no worker can be found for one of them.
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
                tile.repeated |= tile.point in (point, None)
            self._issue(slot, stripe, point, URGENT)
        return True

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
        """Parity makes up for one reply only together with all the others, even those that are no tile."""
        if self._plan.systematic and not (stripe.last_wave and self._plan.scheme == "polynomial"):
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
        present = next((run.stripe.size for run in slot.products.values()), 0)
        queued = slot.queued - max(0, present - slot.threads)
        return queued < self.depth * slot.threads and slot.takes_work(self._state.now)

    def _deal_one(self, slot: Slot) -> bool:
        if slot.group is None or slot.point is None:
            return False
        for point in self._points_for(slot, slot.group, slot.point):
            queue = slot.group.queues[point]
            while queue and (not queue[0].tiles or point in queue[0].replies):
                queue.popleft()
            if queue and (stripe := self._next_for(slot, slot.group, point)) and self._may_hold(slot, stripe):
                queue.remove(stripe)
                self._issue(slot, stripe, point, PARITY if point >= self._plan.needed else ORDINARY)
                return True
        return False

    def _next_for(self, slot: Slot, group: Group, point: int) -> Stripe | None:
        """A laggard gets one round. That shows whether it has recovered, and costs little if it has not."""
        queue = group.queues[point]

        def is_sound(worker: Slot) -> bool:
            return worker.is_prompt(self._state.now) and not worker.failing

        if is_sound(slot) or not any(map(is_sound, group.present())):
            too_large = queue[0].is_loose and queue[0].size > self._most
            return split(self._state, group, queue[0], self._most)[0] if too_large else queue[0]
        for stripe in queue:
            if stripe.size <= slot.threads and point not in stripe.replies and stripe.tiles:
                return stripe
            if stripe.is_loose:
                return split(self._state, group, stripe, slot.threads)[0]
        return None

    def _may_hold(self, slot: Slot, stripe: Stripe) -> bool:
        """Parity for the last wave is held until the end, so it must not fill the window."""
        held = [run.stripe for run in slot.held.values()]
        if size_of(held) < self._window:
            return True
        if stripe.replies and (stripe.last_wave or not self._plan.systematic):
            return True  # others hold replies that may be of no use without this one
        return size_of(each for each in held if not each.last_wave) < self._window

    def _points_for(self, slot: Slot, group: Group, own: int) -> Iterator[int]:
        """Its own point, and then those of the members that are furthest behind."""
        yield own
        now, spares = self._state.now, self._state.spares(group)
        is_spare = slot in spares
        if not is_spare and any(spare.is_prompt(now) for spare in spares):
            return  # it would have blocks to fetch, and they do not

        # Fetching and checking can put its parity off for most of a job, and work behind that would be late.
        owes_parity = any(run.point >= self._plan.needed for run in slot.products.values())

        def near_the_end(queue: deque[Stripe]) -> bool:
            return queue[min(len(queue) - 1, -(-slot.threads // queue[0].size))].last_wave

        def behind(point: int) -> float:
            owner, queue = group.members[point], group.queues[point]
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
            if queue[0].last_wave or not is_spare or owes_parity:
                return 0
            return size_of(queue) + owner.queued - self._state.spare_slowness * (slot.queued + queue[0].size)

        scores = {point: behind(point) for point in range(self._plan.needed) if group.queues[point]}
        yield from (point for point in sorted(scores, key=lambda point: -scores[point]) if scores[point] > 0)

    def _attempts(self, stripe: Stripe, point: int) -> int:
        return sum(run.slot.up and run.state is not RunState.DROPPED for run in stripe.replies[point])

    def _substitute(self, stripe: Stripe, point: int) -> Slot | None:
        """Best is a prompt worker that has the blocks already."""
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

        for tier in warm, members:
            free = (slot for slot in able(tier) if not (slot.outranked or slot in failed))
            if prompt := [slot for slot in free if slot.is_prompt(state.now)]:
                return min(prompt, key=lambda slot: slot.queued)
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
        self._start_next(slot)

    def _start_next(self, slot: Slot) -> None:
        """Marks as running the products that the worker has threads for, the most urgent first."""
        waiting = [run for run in slot.products.values() if run.state is RunState.WAITING]
        begun = slot.queued - size_of(run.stripe for run in waiting)
        for run in sorted(waiting, key=lambda run: getattr(run.task, "priority", 0)):
            if begun >= slot.threads:
                return
            self._state.start(run, begun := begun + run.stripe.size)
