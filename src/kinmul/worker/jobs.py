"""One job's tasks on this worker, kept in step with its coordinator's orders."""

import asyncio
import logging
from collections.abc import Callable

from kinmul.errors import KinmulError, Unavailable
from kinmul.scheduling.messages import Audit, Check, JobOrders, Multiply, Outcome, Task
from kinmul.worker import auditing, chores, multiplying
from kinmul.worker.chores import Result
from kinmul.worker.context import JobContext
from kinmul.worker.turns import Effort

log = logging.getLogger(__name__)


class JobTasks:
    def __init__(self, context: JobContext, coordinator: str, finished: Callable[[], None]) -> None:
        self.context = context
        self.coordinator = coordinator
        self.remaining_s = 0.0
        self.outcomes: dict[int, Outcome] = {}  # until the orders no longer list their tasks
        self._running: dict[int, asyncio.Task[None]] = {}
        self._finished = finished

    @property
    def busy(self) -> bool:
        return len(self._running) > len(self.outcomes)

    def obey(self, orders: JobOrders) -> None:
        self.remaining_s = orders.remaining_s
        for seat in orders.absent:
            for peer in self.context.roster[seat : seat + 1]:  # it may have joined since our brief
                self.context.equipment.lanes.shun((peer.host, peer.port))
        wanted = {task.id: task for task in orders.tasks}
        for number in self._running.keys() - wanted.keys():
            self._running.pop(number).cancel()
            self.outcomes.pop(number, None)
        for number, task in wanted.items():
            if number not in self._running:
                self._running[number] = asyncio.create_task(self._run(task, Effort(orders.rank)))
        self.context.equipment.held.keep_only(self.context.job, orders.keep)

    def drop(self) -> None:
        self.obey(JobOrders(self.context.job, self.context.epoch, 0, 0, (), ()))

    async def _run(self, task: Task, effort: Effort) -> None:
        job = self.context.job
        try:
            result = await self._perform(task, effort)
        except KinmulError as error:
            result = Result(
                status="unavailable" if isinstance(error, Unavailable) else "error", detail=str(error)
            )
        except Exception as error:
            log.exception("%s failed", type(task).__name__, extra={"job": job})
            result = Result(status="error", detail=f"{self.context.equipment.name}: {error!r}")
        self.context.equipment.heap.trim()
        if task.id in self._running:
            self.outcomes[task.id] = Outcome(
                job, self.context.epoch, task.id, cpu_s=effort.cpu_s, wall_s=effort.wall_s, **result
            )
            self._finished()

    async def _perform(self, task: Task, effort: Effort) -> Result:
        if isinstance(task, Multiply):
            await multiplying.multiply(self.context, task, effort)
            return Result(status="done")
        if isinstance(task, Audit):
            return await auditing.audit(self.context, task, effort)
        if isinstance(task, Check):
            return await chores.verify(self.context, task, effort)
        return await chores.decode(self.context, task, effort)
