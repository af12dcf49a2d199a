"""Routes for jobs."""

import asyncio
import logging
import time
from typing import Annotated

import msgspec
from fastapi import APIRouter, Header, Query, Request, Response

from kinmul.coordinator import admission
from kinmul.coordinator.api.tables import committed_so_far, first_reading, prepare_for_manifest
from kinmul.coordinator.reports import report, reports
from kinmul.coordinator.service import (
    Caller,
    Reference,
    Served,
    Service,
    Whose,
    caller_of,
    not_found,
    service_of,
    whose_jobs,
)
from kinmul.errors import Refused
from kinmul.ledger.records.jobs import JobRecord
from kinmul.protocol import models
from kinmul.protocol.outcomes import Outcome

RECHECK_S = 2.0  # a long poll looks again this often, in case a notification was lost
UNASKED_S = 0.25  # for which a job that runs here is waited for before the ledger is asked about it

Limit = Annotated[int, Query(ge=1, le=1000)]
Attempt = Annotated[
    models.Key | None, Header(alias=models.ATTEMPT_HEADER)
]  # all copies of a request share it

router = APIRouter(prefix="/v1", tags=["jobs"])
log = logging.getLogger(__name__)


@router.post("/plans")
async def dry_run(asked: models.Submission, user: Caller, service: Served) -> models.DryRun:
    """Returns the plan and the expected cost of a job, without accepting it."""
    async with service.turns.of(user.name):
        return await admission.dry_run(service, user.name, asked)


@router.post("/jobs")
async def submit(
    asked: models.Submission,
    request: Request,
    attempt: Attempt = None,
    withdraw: bool = False,
) -> models.JobInfo:
    """Answers once the job and its plan are durably stored. With a key it is safe to repeat.

    Give all copies of one request the same `Kinmul-Attempt`. If one is refused while another has gone
    unanswered, send it once more with `withdraw`. That returns the job if a copy has made it, and otherwise
    none will.
    """
    service, user = service_of(request), caller_of(request)
    async with service.turns.of(user.name):
        if attempt and withdraw:
            await service.ledger.jobs.withdraw(user.name, attempt)
        job = await report(service, await _submit(service, user.name, asked, attempt))
    prepare_for_manifest(service, job.tiles.total)
    return job


async def _submit(service: Service, user: str, asked: models.Submission, attempt: str | None) -> JobRecord:
    """A refusal withdraws the attempt, since a proxy may have made copies that the sender does not know."""
    try:
        return await admission.submit(service, user, asked, attempt)
    except Refused:
        if attempt:
            await service.ledger.jobs.withdraw(user, attempt)
            if await service.ledger.jobs.with_key(user, asked.key):  # a copy may just have made it
                return await admission.submit(service, user, asked, attempt)
        raise


@router.get("/jobs")
async def list_jobs(
    whose: Whose,
    service: Served,
    state: models.State | None = None,
    before: models.Name | None = None,
    limit: Limit = 100,
    search: Annotated[str, Query(max_length=200, pattern=r"^[^\x00]*$")] = "",
) -> list[models.JobInfo]:
    """Lists jobs, newest first. For the next page, pass the last ID as `before`.

    `search` is the ID of a job or a cohort, a key, a user, or words that are all in the names of the job's
    cohorts. It looks at the newest 50,000 jobs before `before`.
    """
    return await reports(service, await service.ledger.jobs.newest(whose, state, before, limit, search))


@router.get("/shared-jobs")
async def list_shared_jobs(
    user: Caller, service: Served, before: models.Name | None = None, limit: Limit = 100
) -> list[models.JobInfo]:
    """Lists the jobs that are shared with you or your groups, newest first."""
    return await reports(service, await service.ledger.jobs.shared_with(user.name, before, limit))


@router.get("/queue")
async def list_queue(whose: Whose, service: Served, limit: Limit = 100) -> list[models.JobInfo]:
    """Lists the running jobs, and then the queued ones in the order in which they will start."""
    return await reports(service, await service.ledger.jobs.queue(whose, limit))


@router.get("/jobs/{job_id}", response_model=Outcome)
async def get_job(
    job_id: Reference,
    request: Request,
    everyone: bool = False,
    wait: Annotated[float, Query(ge=0)] = 0,
    archived: bool = False,
    result: bool = False,
    committed_from: Annotated[int | None, Query(ge=0)] = None,
) -> Response:
    """Returns the job's report as soon as the job has ended, or after `wait` seconds (at most 30).

    With `archived`, a job that is done is also waited for until its whole table is in the store. With
    `result`, its report also has what it takes to read a small table. With `committed_from`, the report of a
    running job for a dense table lists its committed tiles, if there are at least so many.
    """
    service, whose = service_of(request), whose_jobs(request, everyone)
    job, more = await _awaited(service, whose, job_id, min(wait, models.MAX_WAIT_S), archived), b""
    if result and whose and job.state == "done" and not job.repairing:
        more = await first_reading(service, whose, job)
    elif result and job.repairing and await service.ledger.tables.is_readable(job.table_id):
        more = b'"readable":true,'
    elif committed_from is not None and whose and job.state == "running":
        more = await committed_so_far(service, job, committed_from)
    body = b"{" + more + (await report(service, job)).model_dump_json().encode()[1:]
    return Response(body, media_type="application/json")


async def _awaited(
    service: Service, user: str | None, job_id: str, wait_s: float, archived: bool
) -> JobRecord:
    deadline = time.monotonic() + wait_s
    with service.runner.endings.watching(job_id) as ended:
        if wait_s and service.runner.user_of(job_id) == user is not None:  # so it has not ended
            await _pause(ended, min(wait_s, UNASKED_S))
        while job := await service.ledger.jobs.get(user, job_id):
            left = deadline - time.monotonic()
            archiving = archived and job.state == "done" and job.tiles_unarchived
            if left <= 0 or (job.state in models.ENDED and not job.repairing and not archiving):
                return job
            if archiving:
                service.runner.archiver.hurry([job.table_id])
                left = min(left, 0.5)  # the notification names the job that computed the table
            if job.repairing:  # its other tiles are readable, so wait just enough to slow a busy loop
                deadline, left = 0, min(left, 0.5)
            await _pause(ended, min(left, RECHECK_S))
    raise not_found("job", job_id)


async def _pause(ended: asyncio.Event, seconds: float) -> None:
    timer = asyncio.get_running_loop().call_later(seconds, ended.set)
    await ended.wait()
    timer.cancel()
    ended.clear()


@router.get("/jobs/{job_id}/timeline", response_model=list[models.Span])
async def get_timeline(
    job_id: Reference,
    whose: Whose,
    service: Served,
    start: Annotated[int, Query(ge=-(2**40), le=2**40)] = -models.TIMELINE_PAGE,
) -> Response:
    """Lists which worker ran which task, and when, in the order in which the tasks ended.

    It gives up to 20,000 from number `start`, which counts from the end if it is negative.
    """
    rows = await service.ledger.jobs.timeline(whose, job_id, start)
    if rows is None:
        raise not_found("job", job_id)
    fields = tuple(models.Span.model_fields)  # as models, a full page would hold the event loop much longer
    spans = [dict(zip(fields, row, strict=True)) for row in rows]
    return Response(msgspec.json.encode(spans), media_type="application/json")


@router.post("/jobs/{job_id}/cancel")
async def cancel_job(job_id: Reference, whose: Whose, service: Served) -> models.JobInfo:
    """Cancels a job. One that has already ended stays as it is."""
    if job := await service.ledger.jobs.cancel(whose, job_id):
        log.info("asked to cancel; it is %s", job.state, extra={"job": job.id})
        return await report(service, job)
    raise not_found("job", job_id)


@router.delete("/jobs/{job_id}", status_code=204)
async def delete_job(job_id: Reference, user: Caller, service: Served, key: models.Key | None = None) -> None:
    """Cancels the job if need be, and deletes it with its table.

    With a `key` of your choice, a repeated request gets the same answer.
    """
    if not await service.ledger.jobs.delete(user.name, job_id, key):
        raise not_found("job", job_id)
    log.info("deleted", extra={"job": job_id})
