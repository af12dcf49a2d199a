"""Who decodes, checks and audits each tile.

These tasks are handed out together with the products that they follow, and fetch what they need as soon as it
exists. So a tile goes from step to step among the workers, and the coordinator hears only of the check.

A tile that has no reply of its own is decoded as soon as pq others are there. Whichever way is first verified
counts.
"""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import chain, islice

from kinmul.planning.costs import connecting_s
from kinmul.planning.pool import WorkerView
from kinmul.protocol.tasks import Audit, Check, Decode, Source
from kinmul.scheduling.state import (
    Candidate,
    JobState,
    Run,
    RunState,
    Slot,
    Stripe,
    Tile,
    TileState,
    places_taken,
)
from kinmul.scheduling.verdicts import Verdicts

MOST_AT_ONCE = 4  # decoders of a tile, or checkers of one attempt at it, not counting workers that are down
OTHER_BLOCK = 8  # tiles more that a spare must have, before the other spare fetches a block in its place
OTHER_SQUAD = 1 << 20  # in a job that keeps to its squads: more tiles than any worker has
MOST_COMPARED = 24  # workers, for one task. A job may have a thousand
SILENCE_S = 3.0  # after which a task gives up on a worker that it fetches from


class Tiles:
    def __init__(self, state: JobState) -> None:
        self._state = state
        self._plan = state.plan

    def staff(self, stripe: Stripe) -> bool:
        """Gives a stripe's tiles the tasks that they lack. False if no worker can take one of them yet."""
        answered = self._answers(stripe)
        staffed = True
        for tile in stripe.tiles.values():
            if tile.state is TileState.OPEN:
                self._add_raw_replies(stripe, tile)
                staffed &= self._add_decoders(stripe, tile, answered)
            for candidate in tile.candidates:
                staffed &= self._add_reviewers(stripe, tile, candidate)
                self._start_ready(candidate)
        return staffed

    def discard(self, tile: Tile, candidate: Candidate) -> None:
        """A raw reply outlives this, since other tiles may be decoded from it."""
        tile.candidates.remove(candidate)
        for run in candidate.reviews:
            self._state.drop(run)
        if isinstance(candidate.maker.task, Decode):
            self._state.drop(candidate.maker)
        if candidate.failed_by:
            tile.state = TileState.OPEN

    def verdicts_on(self, maker: Run, *others: Slot) -> Verdicts:
        suspects = [maker.slot, *(run.slot for run in maker.needs), *others]
        return Verdicts(suspects, self._state.topology)

    def _answers(self, stripe: Stripe) -> list[Run]:
        """A finished reply for each point that has one, if those are enough to decode."""
        if len(stripe.replies) < self._plan.needed or (self._plan.systematic and not stripe.last_wave):
            return []
        found = [
            run for point in sorted(stripe.replies) if (run := stripe.best_reply(point)) and run.available
        ]
        return found if len(found) >= self._plan.needed else []

    def forget_lost(self, tile: Tile) -> None:
        for candidate in list(tile.candidates):
            maker = candidate.maker
            # A decoder needs its replies until it has finished, and an auditor needs them again.
            needs = maker.needs if maker.state is not RunState.FINISHED or candidate.failed_by else ()
            lost = sum(run.state is RunState.DROPPED for run in needs)
            unreachable = candidate.failed_by and not all(run.available for run in (maker, *needs))
            if (
                maker.state is RunState.DROPPED
                or (lost and len(needs) - lost < self._plan.needed)
                or unreachable
            ):
                self.discard(tile, candidate)
            else:
                candidate.reviews = [run for run in candidate.reviews if run.state is not RunState.DROPPED]

    def _add_raw_replies(self, stripe: Stripe, tile: Tile) -> None:
        known = {candidate.maker for candidate in tile.candidates}
        for run in stripe.replies.get(tile.point, ()) if tile.point is not None else ():
            if run not in known and run.state is not RunState.DROPPED:
                tile.candidates.append(Candidate(run, self.verdicts_on(run)))

    def _add_decoders(self, stripe: Stripe, tile: Tile, answered: list[Run]) -> bool:
        if self._plan.systematic and not stripe.last_wave:
            return True
        makers = [candidate.maker for candidate in tile.candidates]
        decoders = [run for run in makers if sum(each.dependable for each in run.needs) >= self._plan.needed]
        more = stripe.hangs[Decode] * (not self._plan.systematic)
        places = MOST_AT_ONCE + more - places_taken(decoders)
        if any(run.available for run in makers) or places <= 0:
            return True
        wanted = 1 + more - sum(run.dependable for run in decoders)
        for _ in range(wanted if answered else 0):
            if (slot := self._decoder(stripe, tile, answered, decoders)) is None:
                return self._plan.systematic or any(run.dependable for run in decoders)
            replies = answered + self._expected(stripe, tile) if stripe.last_wave else answered
            decoders.append(self._decode(slot, stripe, tile, replies, len(decoders)))
        return True

    def _expected(self, stripe: Stripe, tile: Tile) -> list[Run]:
        """Replies that are still being made. A decoder takes them if a worker stalls after it has replied."""
        replies = map(stripe.best_reply, sorted(stripe.replies.keys() - {tile.point}))
        return [run for run in replies if run and not run.available]

    def _decoder(self, stripe: Stripe, tile: Tile, answered: list[Run], decoders: list[Run]) -> Slot | None:
        """A worker that has replied is a suspect anyway, so choosing one leaves more machines to check."""
        state, busy = self._state, {run.slot for run in decoders}
        in_turn = state.in_turn(stripe, Decode, decoders, self._free(busy))

        def able(slots: list[Slot]) -> Iterator[Slot]:
            return (slot for slot in slots if slot not in busy and in_turn(slot))

        repliers = [run.slot for run in answered[: self._plan.needed]]
        turn = tile.index % len(repliers)
        # A reducer may need the tile's blocks, which a grid's spares have.
        warm = [run.slot for run in answered if self._plan.systematic and run.point >= self._plan.needed]
        for tier in warm[:1], warm, repliers[turn:] + repliers[:turn], state.slots:
            if slot := self._least_busy(tile, able(tier), prompt=True):
                return slot
        if slot := self._least_busy(tile, able(state.slots), prompt=False):
            return slot
        # The reserve has no part in it while the job's own workers are merely busy.
        passed_over = any(slot not in busy and self._can_take(slot) for slot in state.slots)
        worker = next(filter(in_turn, state.reserve), None) if passed_over else None
        return state.recruit(worker) if worker else None

    def _can_take(self, slot: Slot) -> bool:
        return slot.takes_work(self._state.now) and self._state.has_room_for_tile_task(slot)

    def _free(self, busy: set[Slot]) -> Iterator[Slot | WorkerView]:
        slots = (slot for slot in self._state.slots if slot not in busy and self._can_take(slot))
        return chain(slots, self._state.reserve)

    def _reviewers_in_turn(self, candidate: Candidate) -> Callable[[Slot | WorkerView], bool]:
        """Of those whose verdict would add something."""
        verdicts, reviews = candidate.verdicts, candidate.reviews
        heard = verdicts.domains_heard(run.slot for run in reviews if run.dependable)
        useful = (
            worker
            for worker in self._free({run.slot for run in reviews})
            if verdicts.is_independent(worker) or verdicts.domain(worker) not in heard
        )
        return self._state.in_turn(
            candidate.maker.stripe, Audit if candidate.failed_by else Check, reviews, useful
        )

    def _decode(self, slot: Slot, stripe: Stripe, tile: Tile, replies: list[Run], attempt: int) -> Run:
        timeout_s = _timeout_s(tile) + connecting_s(self._plan)
        task = Decode(
            self._state.next_id(),
            stripe.index,
            tile.index,
            _sources(replies),
            timeout_s,
            following=stripe.following,
        )
        run = self._state.issue(Run(task, slot, stripe, attempt, needs=tuple(replies)))
        tile.candidates.append(Candidate(run, self.verdicts_on(run)))
        for reply in chain(*stripe.replies.values()) if self._plan.systematic else ():
            if reply.state is not RunState.FINISHED and not reply.in_idle_time:
                tile.failures[reply.slot] += 1  # parity has overtaken it, so it is asked last to check
        return run

    def _add_reviewers(self, stripe: Stripe, tile: Tile, candidate: Candidate) -> bool:
        maker, verdicts = candidate.maker, candidate.verdicts
        # Until a decoder has said which replies it used, it may be unknown who the suspects are.
        if not (maker.available if isinstance(maker.task, Decode) else maker.dependable):
            return True
        more = stripe.hangs[Audit if candidate.failed_by else Check] * maker.available
        if not (more or candidate.failed_by) and _is_covered(candidate):
            return True
        while places_taken(candidate.reviews) < MOST_AT_ONCE + more:
            on_time = [run.slot for run in candidate.reviews if run.dependable]
            if not verdicts.could_be_settled_by(on_time):
                slot = self._near(stripe, tile, candidate) or self._far(stripe, tile, candidate)
                if slot is None:
                    return False
            elif len(on_time) <= more and more:
                if (slot := self._far(stripe, tile, candidate)) is None:
                    return True
            else:
                return True
            candidate.reviews.append(self._review(slot, stripe, tile, candidate))
        return True

    def _near(self, stripe: Stripe, tile: Tile, candidate: Candidate) -> Slot | None:
        """A prompt, independent member of the group that has the tile's blocks already."""
        members = self._state.spares(stripe.group)
        if stripe.group and self._state.all_check and not stripe.last_wave:
            members = stripe.group.present()
        elif stripe.group and tile.point is not None and (owner := stripe.group.members[tile.point]):
            members = [*members, owner]
        return self._independent(members, tile, candidate)

    def _independent(self, slots: list[Slot], tile: Tile, candidate: Candidate) -> Slot | None:
        asked = {run.slot for run in candidate.reviews}
        eligible = (slot for slot in slots if slot not in asked and self._suits(tile, candidate, slot))
        prompt = [slot for slot in eligible if slot.is_prompt(self._state.now)]
        in_turn = filter(self._reviewers_in_turn(candidate), prompt) if prompt else ()
        return self._least_busy(tile, in_turn, prompt=True)

    def _far(self, stripe: Stripe, tile: Tile, candidate: Candidate) -> Slot | None:
        """Suspects are asked only when the whole pool has nobody else who is prompt."""
        state, verdicts, maker = self._state, candidate.verdicts, candidate.maker
        asked = {run.slot for run in candidate.reviews}
        if not state.reserve and not any(s.takes_work(state.now) and s not in asked for s in state.slots):
            return None
        heard = verdicts.domains_heard(run.slot for run in candidate.reviews if run.dependable)
        neighbours = sorted(
            stripe.group.present() if stripe.group else [], key=lambda s: not self._shares_block(s, tile)
        )
        outsiders = [slot for slot in state.slots if slot.group is None]
        # The groups that follow the maker's are on the same machines, which have most of its blocks.
        others = state.slots[candidate.maker.slot.index :] + state.slots[: candidate.maker.slot.index]
        in_turn = self._reviewers_in_turn(candidate)

        def unheard(worker: Slot | WorkerView) -> bool:
            return verdicts.domain(worker) not in heard

        rules: list[tuple[Callable[[Slot | WorkerView], bool], bool]]
        rules = [
            (partial(self._suits, tile, candidate), True),
            (partial(self._suits, tile, candidate), False),
            (partial(_may_check, tile, candidate), True),
            (verdicts.is_independent, False),
            (unheard, True),
            (unheard, False),
        ]
        raw = (each.maker for each in tile.candidates if not each.maker.needs)
        is_decoded_for_two_racks = maker.needs and state.wants_other_rack(maker)
        if is_decoded_for_two_racks and any(run.dependable for run in raw):
            del rules[2:]  # the raw tile is on time, and needs no copy
        elif is_decoded_for_two_racks:
            # Two suspects, of whom one is in another rack, are better than a stranger in the maker's.
            has_copy = any(run.dependable and state.outlasts(run.slot, maker) for run in candidate.reviews)

            def gives_a_copy(worker: Slot | WorkerView) -> bool:
                helps = has_copy or verdicts.begun or state.outlasts(worker, maker)
                return helps and unheard(worker) and not verdicts.is_independent(worker)

            rules.insert(2, (gives_a_copy, True))
        for eligible, prompt in rules:
            for tier in neighbours[:2] if self._plan.systematic else [], neighbours, outsiders, others:
                if slot := self._least_busy(
                    tile, (s for s in tier if s not in asked and eligible(s) and in_turn(s)), prompt=prompt
                ):
                    return slot
            if prompt and (worker := next(filter(eligible, filter(in_turn, state.reserve)), None)):
                return state.recruit(worker)
        return None

    def _suits(self, tile: Tile, candidate: Candidate, worker: Slot | WorkerView) -> bool:
        """A checker holds the second copy. If that is in the maker's rack, the owner has a third made."""
        return _may_check(tile, candidate, worker) and self._state.outlasts(worker, candidate.maker)

    def _shares_block(self, slot: Slot, tile: Tile) -> bool:
        """Whether this grid worker has one of the tile's two blocks, and did not make it."""
        if slot.point is None or tile.point in (None, slot.point):
            return False
        mine, tiles = divmod(slot.point, self._plan.q), divmod(tile.point or 0, self._plan.q)
        return mine[0] == tiles[0] or mine[1] == tiles[1]

    def _least_busy(self, tile: Tile, slots: Iterable[Slot], *, prompt: bool) -> Slot | None:
        now = self._state.now
        able: Iterator[Slot] = (
            s
            for s in slots
            if (s.is_prompt(now) and not (s.failing or s in tile.failures) if prompt else s.takes_work(now))
        )
        able = (slot for slot in able if self._state.has_room_for_tile_task(slot))
        able = islice(able, MOST_COMPARED)
        return min(able, key=lambda s: (tile.failures[s], self._burden(s, tile), s.reviewed), default=None)

    def _burden(self, slot: Slot, tile: Tile) -> int:
        """Returns the tiles that a worker has to check, and more if this one belongs to another squad."""
        state, group = self._state, slot.group
        if tile.point is None or slot.point is None or group is None:
            return slot.reviewing
        if state.squad(group, slot.point) == state.squad(group, tile.point):
            return slot.reviewing
        if state.keeps_to_squads:
            return slot.reviewing + OTHER_SQUAD
        return slot.reviewing + (OTHER_BLOCK + 2 * (tile.size - 1)) * (slot.point >= self._plan.needed)

    def _review(self, slot: Slot, stripe: Stripe, tile: Tile, candidate: Candidate) -> Run:
        maker, where = candidate.maker, (self._state.next_id(), stripe.index, tile.index)
        task: Check | Audit
        if candidate.failed_by:
            task = Audit(
                *where,
                _sources(maker.needs or [maker]),
                _timeout_s(tile),
                maker.source,
                following=stripe.following,
            )
        else:
            task = Check(*where, maker.source, _timeout_s(tile), following=stripe.following)
        attempt = sum(not run.dependable for run in candidate.reviews)
        can_wait = maker.state is RunState.WAITING and not stripe.last_wave
        return self._state.issue(Run(task, slot, stripe, attempt, needs=(maker,)), can_wait=can_wait)

    def _start_ready(self, candidate: Candidate) -> None:
        """A task's clock starts once what it fetches is known to exist."""
        maker, needed = candidate.maker, self._plan.needed
        for run in candidate.reviews if maker.available else [maker] * bool(maker.needs):
            if run.state is RunState.WAITING and (
                run is not maker or sum([each.available for each in run.needs]) >= min(len(run.needs), needed)
            ):
                # One that was there from the start has done most of its tiles while they were being made.
                kept_up = any(run.issued_at < each.finished_at for each in run.needs)
                self._state.start(run, 1 if kept_up else run.stripe.size)


def _is_covered(candidate: Candidate) -> bool:
    """The usual case, told quickly: a dependable maker has an independent checker that is not late."""
    for run in candidate.reviews:
        if run.state is not RunState.LATE and run.slot.up and candidate.verdicts.is_independent(run.slot):
            return True
    return False


def _may_check(tile: Tile, candidate: Candidate, worker: Slot | WorkerView) -> bool:
    """Independent, and able to reach the maker. Sides are only hints, so they count until a task fails."""
    reaches = worker.side == candidate.maker.slot.side or tile.setbacks > 0
    return reaches and candidate.verdicts.is_independent(worker)


def _sources(runs: Iterable[Run]) -> tuple[Source, ...]:
    return tuple(run.source for run in runs)


def _timeout_s(tile: Tile) -> float:
    return SILENCE_S * 2.0 ** min(tile.setbacks, 3)
