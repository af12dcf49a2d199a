"""Whose fault it is that tasks come to nothing: a worker's, which other jobs should know, or the job's own.

A lost input or a poisoned plan makes sound workers fail. So the pool's `Health` hears of a worker's trouble
only once others have got tiles of the same job done.
"""

from collections import Counter
from collections.abc import Collection

from kinmul.protocol.tasks import Decode, Outcome
from kinmul.scheduling.health import Health
from kinmul.scheduling.state import JobState, Run, RunState, Slot, SlotState

# A job fails once it has met nothing but errors, this many for this long, on several machines.
FATAL_ERRORS, FATAL_AFTER_S = 10, 15.0


class Troubles:
    def __init__(self, state: JobState, health: Health, hung: Collection[Slot]) -> None:
        """`hung` is `Lateness.hung`."""
        self._state, self._health, self._hung = state, health, hung
        self.latest: str | None = None  # since a tile was last verified, as are the next two
        self._errors: Counter[Slot] = Counter()
        self._troubled: set[Slot] = set()
        self._first_error = 0.0
        self._passed: set[Slot] = set()
        self._holders: set[Slot] = set()
        self.failure: str | None = None

    def note(self, slot: Slot, outcome: Outcome) -> None:
        """A task has ended in an error, or without something that it needed."""
        now = self._state.now
        slot.resting_until = now + self._health.rest_s(slot.name)
        self.suspect(slot)
        self.latest, self._state.obstacle = outcome.detail, None  # the report gives the later of the two
        if outcome.status == "error":
            if not self._errors:
                self._first_error = now
            self._errors[slot] += 1
            lasting = self._errors.total() >= FATAL_ERRORS and now - self._first_error > FATAL_AFTER_S
            if lasting and self._is_the_jobs_fault():
                self.failure = outcome.detail

    def suspect(self, slot: Slot) -> None:
        self._troubled.add(slot)

    def went_unused(self, run: Run) -> None:
        """This run would have held a tile, and does not. A short job may see no other sign of sickness."""
        if (
            run.since is not None
            and run.slot.group
            and not (run.attempt or run.slot.outranked or isinstance(run.task, Decode))
        ):
            self._passed.add(run.slot)

    def verified(self, holders: Collection[Slot]) -> None:
        self._errors.clear()
        self.latest = None
        self._holders.update(holders)
        for slot in holders:
            self._health.succeeded(slot.name)
        for slot in self._troubled.difference(holders):
            self._health.failed(slot.name, self._state.now)
        self._troubled.clear()

    def job_ended(self) -> None:
        for slot in self._passed - self._holders:
            self._health.passed(slot.name, self._state.now)

    def quarantined(self, slot: Slot) -> None:
        if self._errors.pop(slot, 0):  # what it reported says nothing about the job
            self.latest = None

    def _is_the_jobs_fault(self) -> bool:
        """Not if one machine would explain the errors, or as many as the code can spare while two remain.

        Nor while another worker is at a task, which may take long or wait behind other jobs.
        """
        state, plan, erring = self._state, self._state.plan, self._errors
        spared = min(plan.workers - plan.needed, len(state.slots) - 1)
        several = len(erring) >= min(3, plan.workers - 1) and len(erring) > spared
        usable = len(state.reserve) + sum(slot.state is not SlotState.QUARANTINED for slot in state.slots)
        # Then no second worker can meet a check's error.
        only_checker = state.topology.on_one_machine and usable <= 2
        if not several or (len(set(map(state.domain, erring))) < 2 and not only_checker):
            return False
        others = [s for s in state.slots if s.up and s not in erring and s not in self._hung]
        sick = set(map(state.domain, erring))
        if (
            len(sick) <= spared
            and len({*map(state.domain, others), *map(state.domain, state.reserve)} - sick) > 1
        ):
            return False
        runs = (run for slot in others for run in (*slot.products.values(), *slot.tile_tasks.values()))
        return all(run.state is RunState.WAITING for run in runs)
