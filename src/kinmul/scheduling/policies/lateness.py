"""When a task counts as late. That passes a straggler while others are still busy; see also `covering`."""

from collections import deque
from collections.abc import Mapping

from kinmul.planning.costs import connecting_s
from kinmul.protocol.tasks import Audit, Decode, Multiply
from kinmul.scheduling.health import Health
from kinmul.scheduling.state import JobState, Run, RunState, Slot, SlotState

# Late is half as long again as four in five recent tasks took. The slack covers a report's way back.
QUANTILE, FACTOR, SLACK_S = 0.8, 1.5, 0.03
SPREAD = 1.6  # times the median, at most. Many slow machines would otherwise set the pace
# When more than this share of the workers are late, they have a common cause, such as other jobs or a busy
# store, and repeating their work would add to it. The rest must then be this many times later.
# Each worker that has got through all its tasks speaks against such a cause, and allows one more to be late.
# A crowded pool is such a cause for every worker that is well, since a repeat would queue just as long.
LATE_SHARE, COMMON_CAUSE_FACTOR = 0.15, 8
MOST_PATIENCE = 64  # each further attempt at a task gets twice the time, up to this factor in all
HUNG_S = 120.0  # a worker can go on answering while its disk hangs
STUCK_S = 15.0  # after which a late task puts its worker last in line for what others have failed at


class Pace:
    """How long tasks of one kind take.

    The first to end are the fastest, so a guess holds until enough have. The slowest worker is left out, or
    one that had most tasks of a kind would set the pace by which it is judged.
    """

    def __init__(self, guess_s: float, enough: int) -> None:
        self.usual_s = guess_s
        self._enough = enough
        self._samples: deque[tuple[float, int]] = deque(maxlen=max(32, 2 * enough))
        self._changed = False

    def observe(self, seconds: float, slot: int) -> None:
        self._samples.append((seconds, slot))
        self._changed = True

    def update(self) -> None:
        if self._changed and len(self._samples) >= self._enough:
            slowest = max(self._samples)[1]
            others = sorted(seconds for seconds, slot in self._samples if slot != slowest)
            if others:
                self.usual_s = min(others[int(QUANTILE * len(others))], SPREAD * others[len(others) // 2])
            self._changed = False


class Lateness:
    def __init__(
        self, state: JobState, health: Health, product_s: float, check_s: float, fetch_s: float
    ) -> None:
        self._state, self._health = state, health
        self.is_crowded = False  # as in `TimePassed`
        self._guesses = {"product": product_s, "tile": check_s}
        self._fetch_s = fetch_s
        self._paces: dict[tuple[str, bool], Pace] = {}
        self.hung: set[Slot] = set()  # that answer but never ended a task, since a tile was last verified

    @property
    def product_s(self) -> float:
        """How long a round of products usually takes, or 0 if none has been judged yet."""
        return pace.usual_s if (pace := self._paces.get(("product", False))) else 0

    def observe(self, run: Run, worked_s: float) -> None:
        """Call it before the run is marked as finished. It may have begun long before it was known to."""
        undisturbed = not (run.slot.outranked or run.excused_until or run.in_idle_time)
        if undisturbed and run.since is not None and self._state.now > run.since:
            seconds = max(self._state.now - run.since, worked_s * run.rounds / run.stripe.size)
            self._pace(run).observe(seconds / self._size(run), run.slot.index)
        if run.slot.state is SlotState.LAGGING and run.state is RunState.RUNNING:
            run.slot.state = SlotState.PROMPT

    def allow_for(self, ahead_s: Mapping[str, float]) -> None:
        """Time that a worker has given to more urgent jobs does not count against its tasks."""
        for slot in self._state.slots:
            was_outranked, slot.ahead_s = slot.outranked, ahead_s.get(slot.name, 0)
            if was_outranked and not slot.outranked:
                for run in (*slot.products.values(), *slot.tile_tasks.values()):
                    run.excused_until = self._state.now

    def mark_late_runs(self, report_delay_s: float) -> None:
        state = self._state
        for pace in self._paces.values():
            pace.update()
        runs = [run for slot in state.slots for run in (*slot.products.values(), *slot.tile_tasks.values())]
        runs = [run for run in runs if not run.in_idle_time]
        late = {run.slot for run in runs if run.state is RunState.LATE and run.slot.up}
        waits = self._waits_for_outranked()
        idle = sum(
            [slot.warm and not (slot.queued or slot.reviewing or slot.outranked) for slot in state.slots]
        )
        were_stuck = {slot for slot in state.slots if slot.stuck}
        for slot in were_stuck:
            slot.stuck = False
        for run in runs:
            if run.since is None or state.now - run.since <= report_delay_s * (run.state is RunState.RUNNING):
                continue  # most have not begun, or only just
            if waits and run.slot.outranked:
                continue
            age_s = state.now - max(run.since, run.excused_until)
            run.slot.stuck |= age_s > STUCK_S and run.state is RunState.LATE
            if run.state is RunState.LATE and age_s > HUNG_S and age_s > 10 * self._limit_s(run):
                state.drop(run, "lost")
                state.strike(run)
                if run.slot.up:
                    state.fail(run, hung=True)
                    self.hung.add(run.slot)
                    state.obstacle = (
                        f"{run.slot.name}, whose task took over {HUNG_S:.0f} s; a disk or link may hang"
                    )
            elif run.state is RunState.RUNNING and age_s > self._limit_s(run) + report_delay_s:
                rare = run.slot in late or len(late) < max(2, LATE_SHARE * len(state.slots)) + idle
                rare &= not self.is_crowded or self._health.is_unwell(run.slot.name, state.now)
                if rare or age_s > self._limit_s(run, COMMON_CAUSE_FACTOR):
                    late.add(run.slot)
                    self._give_up_on(run)
        state.unsettled.update(
            (run.stripe, None) for run in runs if run.slot.stuck and run.slot not in were_stuck
        )

    def give_up_on_all(self, slot: Slot) -> None:
        """Silence has no common cause that repeating the work would add to, however many are silent."""
        self._mark_lagging(slot)
        for run in (*slot.products.values(), *slot.tile_tasks.values()):
            if run.state in (RunState.WAITING, RunState.RUNNING):
                self._give_up_on(run)
        for run in list(slot.held.values()):
            self._state.drop(run, "lost")

    def _waits_for_outranked(self) -> bool:
        """A few such workers are stragglers like any other.

        Many are, once a whole group has nothing to do.
        """
        state = self._state
        if sum(slot.outranked for slot in state.slots) < max(2, LATE_SHARE * len(state.slots)):
            return False
        members = (group.present() for group in state.groups if not group.backlog(state.plan.needed))
        return not any(each and not any(slot.outranked or slot.queued for slot in each) for each in members)

    def _give_up_on(self, run: Run) -> None:
        state, slot = self._state, run.slot
        state.mark_late(run)
        self._mark_lagging(slot)
        if isinstance(run.task, Multiply):
            for waiting in [each for each in slot.products.values() if each.state is RunState.WAITING]:
                state.take_back(waiting)

    def _mark_lagging(self, slot: Slot) -> None:
        state = self._state
        if slot.state is SlotState.PROMPT:
            slot.state = SlotState.LAGGING
            state.instructions.send.add(slot.name)  # sending its assignment again shows whether it is alive
            state.underfilled.update(dict.fromkeys(slot.group.present() if slot.group else ()))

    def _limit_s(self, run: Run, factor: float = 1) -> float:
        patience = min(factor * 2.0**run.attempt, MOST_PATIENCE)
        return (FACTOR * self._pace(run).usual_s * self._size(run) + SLACK_S) * patience

    def _size(self, run: Run) -> float:
        """How many ordinary products a task counts as: parity costs more, and a spare also has to check."""
        plan = self._state.plan
        rounds = 1 if run.slot.outranked else run.rounds  # a task that is paused earns no time by being long
        if not isinstance(run.task, Multiply):
            return run.stripe.size if isinstance(run.task, Audit) else rounds
        checking = plan.systematic and 1 < plan.needed <= (run.slot.point or 0)
        price = max(plan.relative_price(run.task.point), self._state.spare_slowness * checking)
        return rounds * price / max(1, run.slot.speed)

    def _pace(self, run: Run) -> Pace:
        kind = "product" if isinstance(run.task, Multiply) else type(run.task).__name__
        if (kind, run.cold) not in self._paces:
            guess_s = self._guesses["product" if kind == "product" else "tile"] + run.cold * self._fetch_s
            guess_s += connecting_s(self._state.plan) * isinstance(run.task, Decode | Audit)
            self._paces[kind, run.cold] = Pace(guess_s, max(1, len(self._state.slots) // 4))
        return self._paces[kind, run.cold]
