"""Routes for jobs."""

import asyncio
import contextlib
import logging
import time
from typing import Annotated

from fastapi import APIRouter, Query

from kinmul import wire
from kinmul.api import admission
from kinmul.api.reports import report, reports
from kinmul.api.service import Caller, Reference, Served, Whose, not_found

RECHECK_S = 2.0  # a long poll looks again this often, in case the news of the end was lost

Limit = Annotated[int, Query(ge=1, le=1000)]

router = APIRouter(prefix="/v1", tags=["jobs"])
log = logging.getLogger(__name__)


@router.post("/plans")
async def dry_run(asked: wire.Submission, user: Caller, service: Served) -> wire.DryRun:
    """What the job would take. Nothing is accepted."""
    async with service.turns.of(user.name):
        return await admission.dry_run(service, user.name, asked)


@router.post("/jobs")
async def submit(asked: wire.Submission, user: Caller, service: Served) -> wire.JobInfo:
    """Answers once the job and its plan are durably stored. With a key it is safe to repeat."""
    async with service.turns.of(user.name):
        return report(service, await admission.submit(service, user.name, asked))


@router.get("/jobs")
async def list_jobs(
    whose: Whose,
    service: Served,
    state: wire.State | None = None,
    before: wire.Name | None = None,
    limit: Limit = 100,
) -> list[wire.JobInfo]:
    """Newest first. For the next page, pass the last ID as `before`."""
    return reports(service, await service.ledger.jobs.newest(whose, state, before, limit))


@router.get("/queue")
async def list_queue(whose: Whose, service: Served, limit: Limit = 100) -> list[wire.JobInfo]:
    """The jobs that are running, and then those that are queued, in the order in which they will start."""
    return reports(service, await service.ledger.jobs.queue(whose, limit))


@router.get("/jobs/{job_id}")
async def get_job(
    job_id: Reference, whose: Whose, service: Served, wait: Annotated[float, Query(ge=0)] = 0
) -> wire.JobInfo:
    """The job's report, as soon as it has ended or after `wait` seconds, 30 at most."""
    deadline = time.monotonic() + min(wait, wire.MAX_WAIT_S)
    with service.endings.watching(job_id) as ended:
        while job := await service.ledger.jobs.get(whose, job_id):
            left = deadline - time.monotonic()
            if left <= 0 or (job.state in wire.ENDED and not job.repairing):
                return report(service, job)
            if job.repairing:  # its other chunks can be read, so hold only long enough to slow a busy loop
                deadline, left = 0, min(left, 0.5)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(ended.wait(), min(left, RECHECK_S))
            ended.clear()
    raise not_found("job", job_id)


@router.get("/jobs/{job_id}/timeline")
async def get_timeline(job_id: Reference, whose: Whose, service: Served) -> list[wire.Span]:
    """What each worker did when."""
    rows = await service.ledger.jobs.timeline(whose, job_id)
    if rows is None:
        raise not_found("job", job_id)
    return [wire.Span(**dict(zip(wire.Span.model_fields, row, strict=True))) for row in rows]


@router.post("/jobs/{job_id}/cancel")
async def cancel_job(job_id: Reference, whose: Whose, service: Served) -> wire.JobInfo:
    """A job that has ended already stays as it is."""
    if job := await service.ledger.jobs.cancel(whose, job_id):
        log.info("asked to cancel; it is %s", job.state, extra={"job": job.id})
        return report(service, job)
    raise not_found("job", job_id)


@router.delete("/jobs/{job_id}", status_code=204)
async def delete_job(job_id: Reference, user: Caller, service: Served) -> None:
    """Cancels the job if need be, and deletes it with its table."""
    if not await service.ledger.jobs.delete(user.name, job_id):
        raise not_found("job", job_id)
    log.info("deleted", extra={"job": job_id})
