"""When a running job should end, and why it is behind its forecast if it is."""

from collections import defaultdict, deque
from collections.abc import Iterator, Sequence, Set

from kinmul.protocol.tasks import Usage
from kinmul.scheduling.state import JobState, SlotState

# A job is slow once it has taken this much longer than was forecast for the tiles that it has, and a second
# besides. At first it has none, so the tiles of so many seconds count as being on their way.
SLOW_FACTOR, SLOW_S, START_S = 1.25, 1.0, 3.0
MANY = 0.2  # of a job's workers. Its spares make up for fewer
LOST = 0.25  # of the time of its workers' cores, from which a wait is a cause
EXPLAINED = 1 / 3  # of a job's delay, for which a cause must have held to be named once it has passed
LAGGING_S = 0.5
# The pace is that of the latest third of the run, or of this long if that is more. The forecast counts for as
# much as this share of its own length would, which carries the estimate until the first tiles are checked.
RECENT_S, FORECAST_WEIGHT = 5.0, 0.25

# What workers measure, each as a field of `Usage`.
WAITS = {
    "starved": "its workers' machines have been busy, so that their cores ran other programs {} of the time",
    "inputs": "its workers have had to fetch their genotypes, and their cores waited for that {} of the time",
    "disk": "its workers' disks have been slow, and their cores waited for them {} of the time",
    "tiles": "its tiles have been slow to pass between workers, whose cores waited for them {} of the time",
}


class Outlook:
    def __init__(
        self, state: JobState, forecast_s: float, tiles: int, earlier_s: float, held_s: float = 0
    ) -> None:
        """The forecast is for all of the job's `tiles`.

        It started `earlier_s` ago. It waited `held_s` of those for its turn, and otherwise had other owners.
        """
        self._state = state
        self._forecast_s, self._tiles, self._earlier_s = forecast_s, tiles, earlier_s
        self._began, self._was_begun = state.now, state.tiles_left < tiles
        self._tiles_left = deque([(state.now, state.tiles_left)])  # and when
        self._working_s = 0.0  # the share of its workers' cores that were in use, summed over time
        self._lasted_s: dict[str, float] = defaultdict(float)  # by cause
        self._said: dict[str, str] = {}  # by cause, the last time that it held
        self._cause: str | None = None
        if held_s:
            self._lasted_s["outranked"] = held_s
            self._said["outranked"] = f"its workers have had to do more urgent jobs first, for {held_s:.1f} s"
        if earlier_s - held_s > SLOW_S:
            self._lasted_s["takeover"] = earlier_s - held_s - forecast_s * (1 - state.tiles_left / tiles)
            self._said["takeover"] = "it was interrupted, and a coordinator has had to take it up again"

    @property
    def seconds_left(self) -> float:
        (then, before), now, left = self._tiles_left[0], self._state.now, self._state.tiles_left
        weight = FORECAST_WEIGHT * max(1, left) / self._tiles  # it fades, or it would outweigh a slower pace
        checked = before - left + weight * self._tiles
        return left * (now - then + weight * self._forecast_s) / checked

    @property
    def slow_because(self) -> str | None:
        """What holds it up now, or else what has done so for longest. None if it is on time."""
        due_s = self._forecast_s * (1 - self._state.tiles_left / self._tiles)
        due_s = min(self._forecast_s, due_s + START_S)
        running_s = self._state.now - self._began
        if self._earlier_s + running_s < SLOW_FACTOR * due_s + SLOW_S:
            return None
        if self._state.tiles_left and self._cause:
            return self._said[self._cause]
        longest = max(self._lasted_s, key=self._lasted_s.__getitem__, default=None)
        if longest and self._lasted_s[longest] >= EXPLAINED * (self._earlier_s + running_s - due_s):
            return self._said[longest]
        return (
            "its forecast was too low: no measured wait explains the delay, and its workers have used "
            f"{self._working_s / max(running_s, SLOW_S):.0%} of their cores"
        )

    @property
    def unhindered_s(self) -> float | None:
        """How long it has run, if hardly anything has held it up and no earlier owner has made tiles."""
        running_s = self._state.now - self._began
        is_hindered = sum(self._lasted_s.values()) > LOST * running_s
        return None if is_hindered or self._was_begun else self._earlier_s + running_s

    def look(self, lag_s: float, usages: Sequence[Usage], unwell: Set[str] = frozenset()) -> None:
        """Call it a few times a second, with its workers' last reports. `lag_s` is as in `TimePassed`."""
        now, history = self._state.now, self._tiles_left
        self._cause, sentence = next(self._causes(lag_s, usages, unwell), (None, ""))
        self._working_s += (now - history[-1][0]) * _mean(usages, "working")
        if self._cause:
            self._said[self._cause] = sentence
            self._lasted_s[self._cause] += now - history[-1][0]
        history.append((now, self._state.tiles_left))
        while history[1][0] < now - max(RECENT_S, (now - self._began) / 3):
            history.popleft()

    def _causes(self, lag_s: float, usages: Sequence[Usage], unwell: Set[str]) -> Iterator[tuple[str, str]]:
        """Those that hold now, each with its sentence. One that could explain another comes before it."""
        slots, planned = self._state.slots, self._state.plan.slots
        members = [slot for slot in slots if slot.group]
        of_all = f"of its {len(members)} workers"
        if (down := sum(not slot.up for slot in members)) > MANY * len(members):
            yield "down", f"{down} {of_all} have stopped answering, and the pool has none to replace them"
        if (lent := sum(slot.outranked for slot in members)) > MANY * len(members):
            yield "outranked", f"{lent} {of_all} have had to do more urgent jobs first"
        if len(members) < (1 - MANY) * planned:
            yield "few", f"it has had {len(members)} workers of the {planned} that it was planned for"
        if lag_s > LAGGING_S:
            yield "coordinator", f"its coordinator or Ray's head has been overloaded, by {lag_s:.1f} s a task"
        share, wait = max((_mean(usages, each), each) for each in WAITS)
        if share >= LOST:
            yield wait, WAITS[wait].format(f"{share:.0%}")
        # Lateness alone does not count, since every task is late at first if the forecast was too low.
        late = sum(not slot.up or (slot.state is SlotState.LAGGING and slot.name in unwell) for slot in slots)
        if late > MANY * len(slots):
            yield (
                "late",
                f"{late} of its {len(slots)} workers have been late or lost, and others did their tasks",
            )


def _mean(usages: Sequence[Usage], field: str) -> float:
    return float(sum(getattr(each, field) for each in usages) / max(1, len(usages)))
