"""One job under one epoch, as a pure state machine: events in, instructions out, and the time always given.

`state` names the states of workers, tasks and tiles. An event changes those, and marks the stripes and
workers that it touched. `products` and `tiles` then give them whatever tasks they lack.
"""

import math
from collections.abc import Collection, Iterable, Sequence
from functools import cache, partial

from msgspec.structs import replace

from kinmul.planning import costs
from kinmul.planning.layout import has_room
from kinmul.planning.memory import LARGEST_SEGMENT, largest_batch, tiles_that_fit
from kinmul.planning.plan import Plan
from kinmul.planning.pool import WorkerView
from kinmul.planning.topology import Topology
from kinmul.protocol.tasks import Check, Decode, Multiply, Outcome, Probe, Task
from kinmul.scheduling.batching import Sizes
from kinmul.scheduling.events import (
    Event,
    Instructions,
    Outranked,
    PoolSeen,
    TaskEnded,
    TimePassed,
    WorkerDown,
    WorkerReleased,
    WorkerSilent,
    WorkerUp,
)
from kinmul.scheduling.health import Health
from kinmul.scheduling.policies.covering import Covering
from kinmul.scheduling.policies.groups import Groups
from kinmul.scheduling.policies.judging import Judging
from kinmul.scheduling.policies.lateness import Lateness
from kinmul.scheduling.policies.links import Links
from kinmul.scheduling.policies.probing import Probing
from kinmul.scheduling.policies.products import Products
from kinmul.scheduling.policies.tiles import Tiles
from kinmul.scheduling.policies.troubles import Troubles
from kinmul.scheduling.state import DEEPEST_QUEUE, JobState, Run, RunState, Slot, SlotState, Stripe, TileState

# A worker gathers outcomes for this share of the job's remaining time, so a job costs it a few reports.
REPORT_SHARE, LONGEST_REPORT_DELAY_S = 0.12, 1.0
LONGEST_BATCH_S = 2.0  # about what a lost task costs
OWNER_SHARE = 0.1  # of its core, that a long job should leave its owner to need. It has other jobs too
# A job with more time left waits to hear whether a silent worker is down. The second is beside idle workers.
HURRY_S, HURRY_IF_IDLE_S = 1.0, 10.0
LONG_S = 0.25  # of multiplying by the forecast, beside which a last copy to another rack does not matter
NEW_TILES = 4  # with new bands, that a task of a sampled job may have to wait for


class JobScheduler:
    def __init__(
        self,
        job_id: str,
        epoch: int,
        plan: Plan,
        done: Collection[int],
        pool: list[WorkerView],
        now: float,
        *,
        machines: Collection[str] = (),
        health: Health | None = None,
        first_task: int = 0,
        lost: Sequence[Sequence[int]] = (),
        segment_bytes: int = LARGEST_SEGMENT,
    ) -> None:
        """`pool` must have a live worker. `machines` are as in `PoolSeen`.

        Jobs share `health`, and add to it what they find out.
        `lost` has the tiles of each segment that is to be made again. No other takes over `segment_bytes`.
        """
        self.id, self.epoch, self.plan = job_id, epoch, plan
        live = [worker for worker in pool if worker.live]
        typical = sorted(live, key=lambda worker: worker.rate)[(len(live) - 1) // 2]
        self.state = state = JobState(plan, typical, now, first_task)
        self.quarantined: dict[str, str] = {}  # all that it has ever accused, and why
        self.cpu_s: dict[str, float] = {}
        self._outside: list[WorkerView] = []  # the pool's live workers that had no slot when it was last seen
        self._stalled: dict[Stripe, None] = {}  # they lack a worker, and are tried again as time passes
        timing = costs.timing(plan, live)
        self._product_s, state.spare_slowness = timing.product_s, costs.spare_slowness(plan, timing)
        self._rounds_for_bands = (
            NEW_TILES * costs.new_bands_s(plan, costs.Capacity.of(live)) / timing.product_s
        )
        fetches_rows = len({worker.machine for worker in live}) > 1  # one machine's workers share a cache
        state.keeps_to_squads = bool(plan.sampling) and plan.systematic and fetches_rows
        state.all_check = costs.outruns_spares(plan, timing)
        state.with_parity = plan.systematic and costs.parity_pays(plan, timing, typical.threads)
        health = health or Health()
        self._lateness = Lateness(
            state, health, 2 * timing.product_s, 2 * timing.check_s, 2 * timing.first_fetch_s
        )
        longest_s = max(LONGEST_BATCH_S, costs.shortest_batch_s(plan) / OWNER_SHARE)
        most = min(largest_batch(plan, typical), typical.threads * max(1, int(longest_s / timing.product_s)))
        if plan.reducer.minimum is None:
            most = min(most, tiles_that_fit(plan, segment_bytes))
        self._products = Products(state, most, segment_bytes)
        stripe_s = timing.product_s / typical.threads
        sizes = Sizes(least=int(costs.shortest_batch_s(plan) / stripe_s), most=most)
        self._groups = Groups(state, self._products, stripe_s, 2 * timing.first_fetch_s, sizes)
        self._tiles = Tiles(state)
        self._covering = Covering(state, self._products, self._tiles)
        self._links = Links(state)
        self._probing = Probing(state)
        self._judging = Judging(state, self._tiles, self._links, health)
        self._troubles = Troubles(state, health, self._lateness.hung)
        self._has_room = cache(partial(has_room, plan))
        roomy = [worker for worker in pool if self._has_room(worker.memory_bytes)]
        self._groups.form(roomy if any(worker.live for worker in roomy) else pool, done, lost)
        self._see(pool, machines)
        state.is_long = bool(plan.sampling) or self.remaining_s > LONG_S

    def handle(self, events: Iterable[Event], now: float) -> Instructions:
        state = self.state
        state.now = now
        reporters = set()
        for event in events:
            match event:
                case TaskEnded(name, outcome):
                    reporters.add(slot := state.by_name[name])
                    self._task_ended(slot, outcome)
                case TimePassed(lag_s, is_crowded):
                    self._lateness.is_crowded = is_crowded
                    self._time_passed(lag_s)
                case PoolSeen(workers, machines):
                    self._see(workers, machines)
                case Outranked(ahead_s):
                    self._lateness.allow_for(ahead_s)
                case WorkerSilent(name) if self.remaining_s < HURRY_IF_IDLE_S:
                    # It may only be busy. Repeats would then make its colleagues silent too. But a textbook
                    # code that waits never ends on a pool of short-lived workers.
                    if self.remaining_s < HURRY_S or state.idle_outsider() or not self.plan.systematic:
                        self._lateness.give_up_on_all(state.by_name[name])
                        self._groups.relieve(state.by_name[name])
                case WorkerDown(name, for_good):
                    self._worker_down(state.by_name[name], for_good)
                case WorkerUp(name) if state.by_name[name].state is SlotState.DOWN:
                    self._worker_up(state.by_name[name])
                case WorkerReleased(name) if state.by_name[name].state is SlotState.QUARANTINED:
                    self._worker_up(state.by_name[name])
        if self._links.changed:
            self._avoid_cut_off()
            self._groups.fill_vacancies()
        self._hand_out_tasks()
        self._abandon_dropped()
        if self.finished and state.instructions.commit:
            self._troubles.job_ended()
        state.instructions.send.update(slot.name for slot in reporters if slot.newest > slot.sent_up_to)
        instructions, state.instructions = state.instructions, Instructions()
        for slot in map(state.by_name.__getitem__, instructions.send):
            slot.sent_up_to = slot.newest
        return instructions

    def tasks_of(self, name: str) -> tuple[Task | Probe, ...]:
        slot = self.state.by_name[name]
        tasks = tuple(run.task for runs in (slot.products, slot.tile_tasks) for run in runs.values())
        return (*tasks, slot.probe) if slot.probe else tasks

    def report_delay_s(self, name: str | None = None) -> float:
        """How long a worker may collect outcomes before it reports them.

        It gets new products only after a report, so it must not run out of them meanwhile. One that has only
        its last products left may wait longer, since their checkers report them too.
        """
        delay_s = min(LONGEST_REPORT_DELAY_S, REPORT_SHARE * self.remaining_s)
        slot = self.state.by_name.get(name or "")
        in_hand_s = self._products.rounds_in_hand(slot.group if slot else None) * self._product_s
        delay_s = min(delay_s, max(in_hand_s, costs.shortest_batch_s(self.plan)))
        if (
            slot
            and self.plan.systematic
            and slot.queued
            and not slot.tile_tasks
            and slot.group
            and not slot.group.backlog(self.plan.needed)
        ):
            return max(delay_s, costs.ROUND_TRIP_S)
        return delay_s

    @property
    def finished(self) -> bool:
        return not self.state.stripes

    @property
    def failure(self) -> str | None:
        return self._troubles.failure

    @property
    def stripes_done(self) -> int:
        return max(0, self.plan.stripe_count - self.state.stripes_left)

    @property
    def remaining_s(self) -> float:
        """Roughly how long each of its workers still has to multiply."""
        products = (
            self.state.tiles_left if self.plan.systematic else len(self.state.stripes) * self.plan.needed
        )
        slots = self.state.slots
        return products * self._product_s / (len(slots) * self.state.typical.threads)

    @property
    def waiting_for(self) -> str | None:
        slots = self.state.slots
        up = sum(slot.up for slot in slots)
        if self.finished:
            return None
        if not up:
            return f"workers: none of its {len(slots)} is answering, and the pool has no others"
        if not self._troubles.latest and all(map(self.state.has_room_for_tile_task, slots)):
            for tile in (tile for stripe in self._stalled for tile in stripe.tiles.values()):
                if tile.state is TileState.DISPUTED:
                    return f"a worker on another machine, to settle why tile {tile.index} failed its check"
                made = (each for each in tile.candidates if each.maker.available)
                if any(not any(run.slot.up for run in each.reviews) for each in made):
                    return "a worker on another machine, to check what has been computed"
        if sum(slot.answers for slot in slots) < self.plan.needed and not self.state.obstacle:
            return f"workers: a stripe takes {self.plan.needed}; the {up} that answer share its points"
        return self.state.obstacle or self._troubles.latest

    def _see(self, pool: Iterable[WorkerView], remembered: Collection[str]) -> None:
        state = self.state
        # A worker with too little memory for this job is called last, as a slow one is.
        pool = [each if self._has_room(each.memory_bytes) else replace(each, slow=True) for each in pool]
        # A slot keeps its place for ever, but its machine stops counting when an administrator forgets it.
        slots = (slot for slot in state.slots if slot.answers or not remembered)
        workers = (worker for worker in pool if worker.live or not remembered)  # as for a restored quarantine
        machines = {*remembered, *(worker.machine for worker in workers), *(slot.machine for slot in slots)}
        was_one, state.topology = state.topology.on_one_machine, Topology(frozenset(machines))
        racks = {each.rack for each in pool if each.live} | {slot.rack for slot in state.slots if slot.up}
        state.several_racks = len(racks) > 1
        if was_one != state.topology.on_one_machine:  # who counts as independent has changed
            for tile in (tile for stripe in state.stripes for tile in stripe.tiles.values()):
                for candidate in list(tile.candidates):
                    self._tiles.discard(tile, candidate)
            state.unsettled.update((stripe, None) for stripe in state.stripes if stripe.replies)
        for worker in pool:
            if slot := state.by_name.get(worker.name):
                slot.side = worker.side
        free = (worker for worker in pool if worker.live and worker.name not in state.by_name)
        self._outside = sorted(free, key=lambda worker: (worker.slow, worker.backlog_s))
        avoided = self._avoid_cut_off()
        pool = [worker for worker in pool if worker.name not in avoided]
        self._groups.fill_vacancies()
        self._groups.grow(pool)

    def _avoid_cut_off(self) -> set[str]:
        """Workers that are cut off from others, in either direction, count as down. Returns their names."""
        state = self.state
        outside = [worker for worker in self._outside if worker.name not in state.by_name]
        answering = (slot for slot in state.slots if slot.answers)
        avoided = self._links.cut_off([*answering, *outside], self._probing.left_out)
        state.reserve = [worker for worker in outside if worker.name not in avoided]
        for slot in state.slots:
            if slot.cut_off != (slot.name in avoided):
                slot.cut_off = not slot.cut_off
                if slot.cut_off:
                    self._do_without(slot, for_good=False)
                else:
                    self._count_on(slot)
            if slot.cut_off:
                self._troubles.suspect(slot)
        return avoided

    def _time_passed(self, lag_s: float) -> None:
        state = self.state
        # Workers still go by the delay of their last assignment, when the job had longer to go.
        delay_s = self.report_delay_s() * (1 + 2 * REPORT_SHARE) + lag_s
        # A task may have new bands to fetch and prepare, but so would its substitute. That is waited for
        # while the job has time to make up for it. A round counts at its measured pace, with its fetching.
        rounds = min(self._rounds_for_bands, self.remaining_s / self._product_s / costs.BATCH_SHARE)
        self._lateness.mark_late_runs(delay_s + rounds * max(self._product_s, self._lateness.product_s))
        self._links.expire()
        self._links.changed |= self._probing.look(self._links.failing)
        if not self._probing.in_use:
            self._links.retry()
        self._groups.share()
        state.unsettled.update(self._stalled)
        state.underfilled.update((slot, None) for slot in state.slots if slot.queued < slot.threads)

    def _worker_up(self, slot: Slot) -> None:
        slot.state = SlotState.LAGGING  # until it has finished something in time
        slot.back_at = self.state.now
        self._count_on(slot)

    def _count_on(self, slot: Slot) -> None:
        self.state.underfilled[slot] = None
        self.state.unsettled.update((run.stripe, None) for run in slot.held.values())

    def _worker_down(self, slot: Slot, for_good: bool) -> None:
        if slot.state is not SlotState.QUARANTINED:
            slot.state = SlotState.DOWN
        self._links.explained_by(slot)
        self._do_without(slot, for_good)

    def _do_without(self, slot: Slot, for_good: bool) -> None:
        state = self.state
        state.underfilled.update(dict.fromkeys(slot.group.present() if slot.group else ()))
        for run in [*slot.products.values(), *slot.tile_tasks.values(), *slot.held.values()]:
            state.unsettled[run.stripe] = None
            if for_good or run.state is RunState.WAITING:
                state.drop(run, "lost")
            elif run.state is RunState.RUNNING:
                state.mark_late(run)
        if for_good:  # it may come back repaired and end a dispute, but without the tiles that it had synced
            for stripe in state.stripes:
                for tile in stripe.tiles.values():
                    for candidate in list(tile.candidates):
                        candidate.verdicts.withdraw(slot)
                        state.unsettled[stripe] = None
                        if candidate.failed_by is slot:
                            self._tiles.discard(tile, candidate)

    def _task_ended(self, slot: Slot, outcome: Outcome) -> None:
        run = slot.products.get(outcome.task) or slot.tile_tasks.get(outcome.task)
        if (outcome.job, outcome.epoch) != (self.id, self.epoch):
            return
        if slot.probe and slot.probe.id == outcome.task and not self._links.retried(slot, outcome):
            self._probing.ended(slot, outcome)
        if run is None:
            return  # a repeated report, or a task that was cancelled
        self._count(run, outcome.cpu_s)
        if outcome.status in ("unavailable", "error"):
            self._troubles.note(slot, outcome)
            self.state.fail(run)
        elif outcome.status == "done":
            self._lateness.observe(run, outcome.wall_s)
        if isinstance(run.task, Multiply):
            self._product_ended(run, outcome)
            return
        if isinstance(run.task, Check) and outcome.status in ("done", "wrong"):
            self._evidently_finished(run.needs[0], outcome.source_cpu_s)
        self._judging.judge(run, run.task, outcome)
        self._quarantine_accused()

    def _product_ended(self, run: Run, outcome: Outcome) -> None:
        if outcome.status == "overflow" and isinstance(run.task, Multiply) and run.task.most_bytes:
            self.state.drop(run, "split")
            for tile in run.stripe.tiles.values():
                for candidate in list(tile.candidates):
                    self._tiles.discard(tile, candidate)
            self._products.take_apart(run.stripe)
            return
        if outcome.status != "done":
            self.state.drop(run, "failed")
            self.state.strike(run)
            for tile in run.stripe.tiles.values():
                tile.failures[run.slot] += 1
            return
        self.state.finish(run)
        if run.point < self.plan.needed and outcome.wall_s and run.slot.state is SlotState.PROMPT:
            self._product_s += (outcome.wall_s * run.slot.speed / run.stripe.size - self._product_s) * min(
                0.5, run.stripe.size / 16
            )

    def _evidently_finished(self, run: Run, cpu_s: float) -> None:
        """Marks a run as finished because a checker has fetched its result.

        Its own report is then not waited for, and neither are those of the replies that it decoded.
        """
        for each in (*(run.needs if len(run.needs) == self.plan.needed else ()), run):
            if each.state not in (RunState.FINISHED, RunState.DROPPED):
                self._count(each, cpu_s if each is run else 0)
                self._lateness.observe(each, cpu_s if each is run else 0)
                self.state.finish(each)

    def _count(self, run: Run, cpu_s: float) -> None:
        kind = type(run.task).__name__.lower()
        self.cpu_s[kind] = self.cpu_s.get(kind, 0) + cpu_s

    def _quarantine_accused(self) -> None:
        for slot, reason in self._judging.accused:
            if slot.state is not SlotState.QUARANTINED:
                slot.state, self.quarantined[slot.name] = SlotState.QUARANTINED, reason
                self._worker_down(slot, for_good=True)
                self._troubles.quarantined(slot)
                self.state.instructions.quarantine.append((slot.name, reason))
        self._judging.accused.clear()

    def _hand_out_tasks(self) -> None:
        state = self.state
        if state.instructions.commit:
            self._troubles.verified(
                {state.by_name[n] for each in state.instructions.commit for n in each.holders}
            )
            state.obstacle = None
            self._lateness.hung.clear()
            for each in state.instructions.commit:
                self._products.note_size(each)
        ahead_s = self.report_delay_s() + costs.ROUND_TRIP_S
        self._products.depth = min(DEEPEST_QUEUE, 1 + math.ceil(ahead_s / self._product_s))
        while state.underfilled or state.unsettled:
            touched = [slot.group for slot in state.underfilled] + [each.group for each in state.unsettled]
            self._products.deal()
            for stripe in list(state.unsettled):
                self._settle(stripe)
                del state.unsettled[stripe]
            self._covering.cover(filter(None, dict.fromkeys(touched)))

    def _abandon_dropped(self) -> None:
        """Only once the stripes are settled: until then, a check could still accept a dropped run's tile."""
        state, plan = self.state, self.plan
        for run in state.dropped:
            raw_tile = isinstance(run.task, Multiply) and plan.systematic and run.point < plan.needed
            if (raw_tile or isinstance(run.task, Decode | Check)) and not run.copy_counts:
                state.instructions.abandon.append((run.slot.name, run.task.id))
                self._troubles.went_unused(run)
        state.dropped.clear()

    def _settle(self, stripe: Stripe) -> None:
        self._stalled.pop(stripe, None)
        for tile in stripe.tiles.values():
            self._tiles.forget_lost(tile)
        if stripe.tiles and not all([self._products.repeat_lost(stripe), self._tiles.staff(stripe)]):
            self._stalled[stripe] = None
