"""Finds workers that reach each other, when so many links fail that a job stands still.

`links` learns of one link at a time, and the links grow as the square of the workers. So such a job has every
worker probe a few *landmarks* at once, and be probed by them. It keeps landmarks that reach each other,
and the workers that reach all of those. Like all that `links` knows, that is a hint: it decides who gets
tasks, and never which tile is accepted.
"""

import math
from collections.abc import Collection, Sequence

from xxhash import xxh3_64_intdigest

from kinmul.protocol.tasks import PROBE_S, PROBES_AT_ONCE, Outcome, Probe
from kinmul.scheduling.state import JobState, Slot

FEWEST_FAILED_LINKS = 3  # fewer are tried sooner one by one
LANDMARKS = 32  # drawn afresh for each round
# A round follows after this long, and then after twice as long each time, so that even slow tasks get to end.
FIRST_PAUSE_S, LONGEST_PAUSE_S = 30.0, 480.0


class Probing:
    def __init__(self, state: JobState) -> None:
        self._state = state
        self._asked: list[Slot] = []  # in the round under way
        self._landmarks: set[Slot] = set()
        self._reached: dict[Slot, set[int]] = {}  # by each that has reported: the others' slots
        self._pause_s, self._ends_at = FIRST_PAUSE_S, math.inf
        self._since, self._tiles_left = state.now, state.tiles_left  # at the last round, or verified tile
        self.left_out: set[str] = set()

    @property
    def in_use(self) -> bool:
        return bool(self._asked or self.left_out)

    def look(self, failed_links: int) -> bool:
        """Begins or ends a round if it is time. True if `left_out` has been decided afresh.

        Rounds go on for as long as anybody is left out, so that mended links are used again.
        """
        state = self._state
        if self._asked:
            if state.now < self._ends_at and any(slot.probe and slot.answers for slot in self._asked):
                return False
            self._end()
            return True
        if not self.left_out and state.tiles_left < self._tiles_left:
            self._since, self._tiles_left = state.now, state.tiles_left
        wanted = self.left_out or failed_links >= FEWEST_FAILED_LINKS
        if wanted and state.now >= self._since + self._pause_s:
            self._begin()
        return False

    def ended(self, slot: Slot, outcome: Outcome) -> None:
        slot.probe, self._reached[slot] = None, set(outcome.used)

    def _begin(self) -> None:
        state = self._state
        for worker in list(state.reserve):
            state.recruit(worker)
        slots = [slot for slot in state.slots if slot.answers and state.has_room_for_tile_task(slot)]
        self._landmarks = set(sorted(slots, key=self._lot)[:LANDMARKS])
        landmarks = [slot for slot in slots if slot in self._landmarks]
        for at, slot in enumerate(slots):
            targets = slots if slot in self._landmarks else landmarks
            turn = at % len(targets)  # so that not all ask the same one first
            others = (each for each in (*targets[turn:], *targets[:turn]) if each is not slot)
            slot.probe = Probe(state.next_id(), tuple(other.index for other in others))
            state.instructions.send.add(slot.name)
        self._asked = slots
        self._ends_at = state.now + PROBE_S * math.ceil(len(slots) / PROBES_AT_ONCE) + self._pause_s

    def _end(self) -> None:
        """A worker that has not reported is not left out: it may only be slow."""
        for slot in self._asked:
            slot.probe = None
        state, reached, self._reached, self._asked = self._state, self._reached, {}, []
        slots = [slot for slot in reached if slot.answers]
        by_index = {slot.index: slot for slot in slots}
        linked = {
            one: {other for other in map(by_index.get, reached[one]) if other and one.index in reached[other]}
            for one in slots
        }
        if state.tiles_left == self._tiles_left and self.left_out:  # the last choice has not helped
            slots.sort(key=self._lot)
            slots.sort(key=lambda slot: (slot.failing, slot.name not in self.left_out))
        else:
            slots.sort(key=lambda slot: (slot.failing, -len(linked[slot])))
        kept = self._clique(slots, linked)
        self.left_out = {slot.name for slot in slots if kept and slot not in kept}
        self._since, self._tiles_left = state.now, state.tiles_left
        self._pause_s = min(2 * self._pause_s, LONGEST_PAUSE_S)

    def _lot(self, slot: Slot) -> int:
        return xxh3_64_intdigest(f"{self._state.now} {slot.name}".encode())

    def _clique(self, slots: Sequence[Slot], linked: dict[Slot, set[Slot]]) -> Collection[Slot]:
        """Workers on two machines or more between which no probe has failed, early ones of `slots` first."""
        domain = self._state.domain
        for first in filter(linked.get, slots):
            if second := next((s for s in slots if s in linked[first] and domain(s) != domain(first)), None):
                kept = {first, second}
                for slot in sorted(slots, key=lambda each: each not in self._landmarks):
                    if (kept if slot in self._landmarks else self._landmarks & kept) <= linked[slot]:
                        kept.add(slot)
                return kept
        return ()
