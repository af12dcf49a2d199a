"""One job's tasks on this worker, kept in step with its coordinator's assignment."""

import asyncio
import itertools
import logging
import math
import time
from collections.abc import Callable

from kinmul.errors import KinmulError, Unavailable
from kinmul.protocol.tasks import (
    Audit,
    Check,
    JobAssignment,
    Multiply,
    Outcome,
    Probe,
    Task,
    passes_a_straggler,
)
from kinmul.worker.resources.turns import Effort
from kinmul.worker.tasks import auditing, multiplying, tile_tasks
from kinmul.worker.tasks.batches import Overflow
from kinmul.worker.tasks.context import JobContext
from kinmul.worker.tasks.tile_tasks import Ending

log = logging.getLogger(__name__)


class JobTasks:
    def __init__(self, context: JobContext, coordinator: str, finished: Callable[[], None]) -> None:
        self.context = context
        self.coordinator = coordinator
        self.remaining_s = 0.0
        self.outcomes: dict[int, Outcome] = {}  # until the assignment no longer lists their tasks
        self._running: dict[int, asyncio.Task[None]] = {}
        self._finished = finished
        self._ended_at: dict[int, float] = {}
        self._report_delay_s = 0.0
        self._on_tiles: set[int] = set()  # the tasks that are no products
        self._awaited: set[int] = set()

    @property
    def report_at(self) -> float:
        """When the outcomes that the coordinator has not acknowledged are due.

        A failure is due at once, and so is what passes a straggler. So is the last of the tasks on tiles,
        since the job may end with it.
        """
        if self._on_tiles and self._on_tiles <= self.outcomes.keys():
            return 0
        if not self._awaited.isdisjoint(self.outcomes):
            return 0
        delays = (
            (task, self._report_delay_s * (each.status == "done")) for task, each in self.outcomes.items()
        )
        return min((self._ended_at[task] + delay_s for task, delay_s in delays), default=math.inf)

    @property
    def busy(self) -> bool:
        return len(self._running) > len(self.outcomes)

    def apply(self, assignment: JobAssignment) -> None:
        self.remaining_s, self._report_delay_s = assignment.remaining_s, assignment.report_delay_s
        self.context.rank, self.context.key = assignment.rank, assignment.key
        self.context.roster |= assignment.peers
        wanted = {task.id: task for task in assignment.tasks}
        self._on_tiles = {task.id for task in assignment.tasks if not isinstance(task, Multiply)}
        self._awaited = {task.id for task in assignment.tasks if passes_a_straggler(self.context.plan, task)}
        for number in self._running.keys() - wanted.keys():
            self._running.pop(number).cancel()
            self.outcomes.pop(number, None)
            self._ended_at.pop(number, None)
        for number, task in wanted.items():
            if number not in self._running:
                self._running[number] = asyncio.create_task(self._run(task, Effort(_rank(assignment, task))))
        held, job, epoch = self.context.equipment.held, self.context.job, self.context.epoch
        held.keep_only(job, epoch, {*assignment.keep, *wanted})
        for number in assignment.keep:
            held.expect_gone((job, epoch, number))

    def drop(self) -> None:
        self.apply(JobAssignment(self.context.job, self.context.epoch, 0, 0, (), ()))
        self.context.forget_bands()

    async def _run(self, task: Task | Probe, effort: Effort) -> None:
        job = self.context.job
        try:
            result = await self._perform(task, effort)
        except Overflow:
            result = Ending(status="overflow")
        except KinmulError as error:
            result = Ending(
                status="unavailable" if isinstance(error, Unavailable) else "error", detail=str(error)
            )
        except Exception as error:
            log.exception("%s failed", type(task).__name__, extra={"job": job})
            result = Ending(status="error", detail=f"{self.context.equipment.name}: {error!r}")
        self.context.equipment.heap.trim()
        if task.id in self._running:
            self.outcomes[task.id] = Outcome(
                job, self.context.epoch, task.id, cpu_s=effort.cpu_s, wall_s=effort.wall_s, **result
            )
            self._ended_at[task.id] = time.monotonic()
            self._finished()

    async def _perform(self, task: Task | Probe, effort: Effort) -> Ending:
        if isinstance(task, Probe):
            peers = [self.context.roster[slot] for slot in task.slots]
            reached = await self.context.equipment.peers.reach(peers)
            return Ending(status="done", used=tuple(itertools.compress(task.slots, reached)))
        await self.context.equipment.drill.wait_while_held(task)
        if isinstance(task, Multiply):
            await multiplying.multiply(self.context, task, effort)
            return Ending(status="done")
        if isinstance(task, Audit):
            return await auditing.audit(self.context, task, effort)
        if isinstance(task, Check):
            return await tile_tasks.verify(self.context, task, effort)
        return await tile_tasks.decode(self.context, task, effort)


def _rank(assignment: JobAssignment, task: Task | Probe) -> float:
    """Ranks are times. A millisecond orders a job's own tasks, and hardly ever those of two jobs."""
    return assignment.rank + (task.priority if isinstance(task, Multiply) else 2) / 1000
