"""What a coordinator tells users of a job's time, and how it learns from the jobs that it has accepted."""

import asyncio
from collections import deque

from kinmul.ledger.records.jobs import Jobs
from kinmul.planning.calibration import Calibration
from kinmul.planning.costs import Forecast
from kinmul.planning.plan import Plan

LEAST_S = 0.2  # by the model. A shorter job is not worth a call to the ledger
MOST_AWAITED = 1000  # jobs. The oldest are forgotten, as is one whose ending was missed
RECENT_JOBS = 16  # whose cohorts the workers are taken to have still


class Forecasts:
    def __init__(self) -> None:
        self.calibration = Calibration()
        self._recent: deque[tuple[str, set[str]]] = deque(maxlen=RECENT_JOBS)  # users and their cohorts
        self._awaited: dict[str, tuple[Forecast, bool]] = {}  # by job: the model's, and whether it is cold
        self._done = asyncio.Queue[tuple[str, Forecast, bool]]()

    def seconds(self, user: str, plan: Plan, model: Forecast) -> float:
        """How long the job should run on idle workers.

        Only the user's own jobs count as having warmed the caches, or this would show what others have.
        """
        corrected = self.calibration.corrected(plan, model)
        return corrected.cold_seconds if self._is_cold(plan, user) else corrected.seconds

    def accepted(self, user: str, job_id: str, plan: Plan, model: Forecast) -> None:
        if model.seconds >= LEAST_S:
            self._awaited.setdefault(job_id, (model, self._is_cold(plan)))
            if len(self._awaited) > MOST_AWAITED:
                del self._awaited[next(iter(self._awaited))]
            self._recent.append((user, {plan.a.digest, plan.b.digest}))

    def ended(self, job_id: str) -> None:
        if awaited := self._awaited.pop(job_id, None):
            self._done.put_nowait((job_id, *awaited))

    async def learn(self, jobs: Jobs) -> None:
        """Waits for one job to end, and notes its time if nothing held it up."""
        job_id, model, is_cold = await self._done.get()
        job = await jobs.get(None, job_id)
        if job and job.state == "done" and job.progress and job.progress.unhindered_s:
            self.calibration.note(job.plan, model, job.progress.unhindered_s, is_cold=is_cold)

    def _is_cold(self, plan: Plan, user: str | None = None) -> bool:
        recent = (digests for whose, digests in self._recent if user in (None, whose))
        return not {plan.a.digest, plan.b.digest} <= set().union(*recent)
