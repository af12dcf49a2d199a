"""The route by which a client says what job its uploads are for."""

import asyncio

from fastapi import APIRouter

from kinmul.coordinator.api.cohorts import find_cohort, find_upload
from kinmul.coordinator.expecting import Arriving
from kinmul.coordinator.service import Caller, Served, Service
from kinmul.ledger.records.upload_chunks import Upload
from kinmul.protocol import models

router = APIRouter(prefix="/v1", tags=["jobs"])


@router.post("/expected-jobs", status_code=204)
async def expect_job(asked: models.Expectation, user: Caller, service: Served) -> None:
    """Lets the workers fetch their rows for a job while its cohorts are still being uploaded.

    It promises nothing, and accepts no job. Call it every few seconds, with the chunks that were sent since.
    A minute after the last call, the workers drop what they have fetched, unless a job has used that cohort.
    A worker that restarted meanwhile keeps it. And as in any upload, a few workers cache each chunk as sent.
    Those copies go once they have been unused for `policy.erase_within_s`.
    """
    job, herald = asked.job, service.runner.herald
    sides: dict[str, Arriving] = {}
    for upload_id, sent in asked.sent.items():
        upload = await find_upload(service, user.name, upload_id)
        if upload.state == "staging":  # the smaller of two may be a cohort by now
            sides[upload_id] = await _arriving(
                service, Upload(user.name, upload.id, upload.samples, upload.markers), sent
            )
    if not (herald.is_of_use and service.runner.ready):
        return
    if not (foresight := herald.recall(user.name, job)):
        if not all(side.chunks for side in sides.values()):
            return
        a, b = [
            sides[each].likely_facts()
            if each in sides
            else (await find_cohort(service, user.name, each)).facts
            for each in (job.a, job.b or job.a)
        ]
        async with service.threads.held(None):
            foresight = await herald.foresee(user.name, job, a, b)
    await asyncio.gather(*(herald.tell(foresight, side) for side in sides.values()))


async def _arriving(service: Service, upload: Upload, sent: list[int]) -> Arriving:
    """A digest without counts is left out. It may only be claimed, and knowing a digest must open nothing."""
    noted = await service.ledger.upload_chunks.noted(upload.id, sent)
    return Arriving(upload, sorted(each for each in noted if each.missing is not None))
