"""Routes for uploads and cohorts."""

import asyncio
import contextlib
import time
from collections.abc import Iterable

from fastapi import APIRouter, Request, Response

from kinmul.coordinator.api import completion
from kinmul.coordinator.cohorts import labels
from kinmul.coordinator.cohorts.confirming import stored_digests
from kinmul.coordinator.service import Caller, Reference, Served, Service, not_found
from kinmul.data.chunks import (
    MAX_MARKERS,
    chunk_bytes,
    chunk_count,
    cohort_digest,
    read_index,
    row_bytes,
)
from kinmul.errors import KinmulError, Refused
from kinmul.gateway import signing
from kinmul.integrity import bucket, marks
from kinmul.ledger.records.cohorts import CohortRecord, UploadRecord
from kinmul.ledger.records.upload_chunks import Upload
from kinmul.protocol import models
from kinmul.protocol.tasks import Confirm
from kinmul.store import keys

MAX_CHUNKS = 1 << 18  # a quarter to half a terabyte, packed
INDEX_S = 2.0  # for reading an earlier cohort's index; without it the client only sends more

ARCHIVE_FIRST_S = 5.0  # after which the cohort is hidden all the same, and erased later

router = APIRouter(prefix="/v1", tags=["cohorts"])


@router.post("/uploads")
async def begin_upload(asked: models.NewUpload, user: Caller, service: Served) -> models.Upload:
    """Begins an upload, or resumes the one with this key."""
    chunks = _chunks_of(asked)
    size = asked.samples * row_bytes(asked.markers)
    parent = await read_cohort(service, user.name, asked.parent) if asked.parent else None
    async with service.turns.of(user.name):
        upload = await service.ledger.cohorts.begin(
            user.name, asked.key, asked.samples, asked.markers, size, parent
        )
    if upload.parent != (parent.facts.id if parent else None):
        raise Refused(
            "bad-input", f"the key {asked.key!r} belongs to an upload with another parent; choose another key"
        )
    if (upload.samples, upload.markers) != (asked.samples, asked.markers):
        raise Refused(
            "bad-input",
            f"the key {asked.key!r} belongs to an upload of {upload.samples:,} x {upload.markers:,}, not "
            f"{asked.samples:,} x {asked.markers:,}; choose another key",
        )
    if upload.state == "ready":
        cohort = await find_cohort(service, user.name, upload.id)
        return models.Upload(id=upload.id, chunks=chunks, staged=[], cohort=_info(cohort))
    staged = [] if upload.fresh else await _arrived(service, upload)
    earlier = await _earlier(service, user.name, asked.first_chunk) if asked.first_chunk else None
    return models.Upload(id=upload.id, chunks=chunks, staged=staged, earlier=earlier, namings=upload.namings)


@router.post("/uploads/{upload_id}/urls")
async def upload_urls(
    upload_id: Reference, asked: models.UploadChunks, request: Request, user: Caller, service: Served
) -> models.Urls:
    """Returns signed URLs to PUT input chunks to. There is one at each gateway for each chunk.

    Each accepts only a body that is of its chunk's exact size, or expands to it.
    """
    upload = await find_upload(service, user.name, upload_id)
    if upload.state != "staging":
        raise Refused("bad-input", f"upload {upload.id} is complete, and takes no more chunks")
    _require_chunks(upload, asked.chunks)
    if asked.sizes and len(asked.sizes) != len(asked.chunks):
        raise Refused(
            "bad-input", f"{len(asked.chunks):,} chunks need as many sizes, not {len(asked.sizes):,}"
        )
    for index, size in zip(asked.chunks, asked.sizes or (), strict=False):
        if size > (packed := chunk_bytes(upload.samples, upload.markers, index)):
            raise Refused(
                "bad-input", f"chunk {index:,} has {packed:,} bytes, not {size:,}; send it uncompressed"
            )
    await service.upload_guard.require_safe(service.config)
    await claim_bucket_once(service)
    paths = [signing.chunk_path(upload.id, upload.samples, upload.markers, index) for index in asked.chunks]
    return models.Urls(urls=service.gateways.urls(paths, user.name, request.url.hostname))


@router.post("/uploads/{upload_id}/arrived", status_code=204)
async def confirm_arrived(upload_id: Reference, asked: models.Arrived, user: Caller, service: Served) -> None:
    """Has these chunks checked and stored now, so that little is left for the completion.

    It promises nothing: only the completion says whether chunks are bad.
    """
    upload = await find_upload(service, user.name, upload_id)
    digests = {each.chunk: each.digest for each in asked.chunks}
    _require_chunks(upload, digests)
    if upload.state == "staging" and await _reserve(service, user.name, upload, digests):
        await claim_bucket_once(service)
        earlier = await _own(service, user.name, asked.earlier)
        noted = await service.ledger.upload_chunks.noted(upload.id, list(digests))
        uncounted = [(each.chunk, each.digest) for each in noted if each.missing is None]
        requests = [Confirm(upload.id, upload.samples, upload.markers, *each, earlier) for each in uncounted]
        await service.runner.confirmer.confirm_chunks(user.name, requests)


@router.post("/uploads/{upload_id}/complete", openapi_extra=completion.description())
async def complete_upload(
    upload_id: Reference, request: Request, user: Caller, service: Served
) -> models.CohortInfo:
    """Completes an upload. The store must have a chunk with each of these digests."""
    upload, body = await find_upload(service, user.name, upload_id), await request.body()
    shape = upload.samples, upload.markers
    asked = await service.offload.run(user.name, len(body), completion.read, body, *shape, user.name)
    if asked.shared:
        refuse_sharing(upload.borrowed_from)
    digests = dict(enumerate(asked.digests))
    if upload.state == "staging" and await _reserve(service, user.name, upload, digests):
        cohort = await _confirm(service, user.name, upload, asked)
    else:
        cohort = await find_cohort(service, user.name, upload.id)
    if cohort.facts.digest != cohort_digest(upload.samples, upload.markers, asked.digests):
        raise Refused("bad-input", "this upload was completed with other genotypes; choose another key")
    return _info(cohort)


@router.delete("/uploads/{upload_id}", status_code=204)
async def abandon_upload(upload_id: Reference, user: Caller, service: Served) -> None:
    """Deletes an upload only if it is unfinished. Another run with the same key may have completed it."""
    if not await service.ledger.cohorts.delete(user.name, upload_id, only_unfinished=True):
        raise not_found("unfinished upload", upload_id)


@router.get("/cohorts")
async def list_cohorts(user: Caller, service: Served) -> list[models.CohortInfo]:
    """Lists your cohorts and those that are shared with you, newest first."""
    return [_info(cohort) for cohort in await service.ledger.cohorts.visible(user.name)]


@router.get("/cohorts/{reference}")
async def get_cohort(reference: Reference, user: Caller, service: Served) -> models.CohortInfo:
    return _info(await find_cohort(service, user.name, reference))


@router.get("/cohorts/{reference}/labels", response_model=models.Labels)
async def get_labels(reference: Reference, user: Caller, service: Served) -> Response:
    cohort = await find_cohort(service, user.name, reference)
    if packed := await service.ledger.cohorts.labels(user.name, cohort.facts.id):
        size = labels.json_bytes(packed.sample_labels, packed.marker_labels)
        body = await service.offload.run(user.name, size, labels.as_json, packed)
        return Response(body, media_type="application/json")
    raise not_found("cohort", reference)


@router.patch("/cohorts/{reference}")
async def change_cohort(
    reference: Reference, asked: models.CohortChange, user: Caller, service: Served
) -> models.CohortInfo:
    """Renames one of your own cohorts, or begins or ends sharing it with everyone."""
    cohort = await find_cohort(service, user.name, reference)
    if cohort.user != user.name:
        raise not_found("cohort", reference)
    if asked.shared:
        refuse_sharing(cohort.borrowed_from)
    change = asked.name, asked.shared, asked.revision
    changed = await service.ledger.cohorts.change(user.name, cohort.facts.id, *change)
    return _info(changed or await find_cohort(service, user.name, cohort.facts.id))


@router.delete("/cohorts/{reference}", status_code=204)
async def delete_cohort(reference: Reference, user: Caller, service: Served) -> None:
    """Deletes one of your own cohorts, or an unfinished upload. Jobs already accepted still finish.

    It takes no name, because a repeated request could then delete another cohort that has the name now.
    Tables that were computed from it are archived first, and its genotypes stay until they are. Cohorts that
    were derived from it go with it, except those of your own that have ever had a name.
    """
    deadline = time.monotonic() + ARCHIVE_FIRST_S
    while (tables := await service.ledger.archive.depending_on(user.name, reference)) and (
        time.monotonic() < deadline
    ):
        service.runner.archiver.hurry(tables)
        await asyncio.sleep(0.1)
    if not await service.ledger.cohorts.delete(user.name, reference):
        raise not_found("cohort", reference)


def refuse_sharing(borrowed_from: str | None) -> None:
    if borrowed_from:
        raise Refused(
            "bad-input",
            f"this cohort is derived from another user's, {borrowed_from}, so you cannot share it; ask them "
            "to share theirs",
        )


def _chunks_of(asked: models.NewUpload) -> int:
    if asked.markers > MAX_MARKERS:
        raise Refused(
            "bad-input",
            f"with {asked.markers:,} markers an entry could overflow the table's int32; the limit is "
            f"{MAX_MARKERS:,}, so split the markers and add the tables",
        )
    chunks = chunk_count(asked.samples, asked.markers)
    if chunks > MAX_CHUNKS:
        raise Refused(
            "bad-input",
            f"the cohort makes {chunks:,} chunks and the limit is {MAX_CHUNKS:,}; split its samples",
        )
    return chunks


def _require_chunks(upload: UploadRecord, numbers: Iterable[int]) -> None:
    chunks = chunk_count(upload.samples, upload.markers)
    if (last := max(numbers, default=0)) >= chunks:
        raise Refused("bad-input", f"the upload has {chunks:,} chunks, so there is no chunk {last:,}")


async def claim_bucket_once(service: Service) -> None:
    """Before chunks are stored. Nothing is promised yet, so an earlier answer will do until `_confirm`.

    All data begins with an upload or a restore, so a cluster that is only started claims nothing.
    """
    if not service.bucket_claimed.is_set():
        await bucket.claim(service.ledger, service.store)
        service.bucket_claimed.set()


async def _earlier(service: Service, user: str, first_chunk: str) -> models.EarlierCohort | None:
    """A cohort that begins with this chunk. Only the user's own count, so nothing is revealed of others'."""
    if cohort := await service.ledger.cohorts.beginning_with(user, first_chunk):
        facts = cohort.facts
        with contextlib.suppress(KinmulError, TimeoutError):
            async with asyncio.timeout(INDEX_S):
                index = await service.store.get_chunk(keys.cohort_chunk(facts.id, facts.digest), facts.digest)
            return models.EarlierCohort(id=facts.id, digests=await service.aside(read_index, index.packed))
    return None


async def _own(service: Service, user: str, cohort_id: str | None) -> str:
    """The ID if that cohort is this user's own, and otherwise an empty string.

    Chunks that came from another user's cohort must not be copied into one that would outlast the share.
    """
    cohort = (await service.ledger.cohorts.find(user, cohort_id)).get(cohort_id) if cohort_id else None
    return cohort.facts.id if cohort and cohort.user == user and not cohort.borrowed_from else ""


async def _reserve(service: Service, user: str, upload: UploadRecord, digests: dict[int, str]) -> bool:
    """Reserves room for these chunks. False if the upload has ended meanwhile."""
    return await service.ledger.upload_chunks.reserve(
        Upload(user, upload.id, upload.samples, upload.markers), digests
    )


async def _arrived(service: Service, upload: UploadRecord) -> list[int]:
    """The numbers of the chunks that the store has."""
    noted, stored = (
        await service.ledger.upload_chunks.noted(upload.id),
        await stored_digests(service.store, upload.id),
    )
    derived = await service.store.keys(keys.staging_of(upload.id)) if upload.parent else []
    numbers = {each.chunk for each in noted if each.digest in stored}
    return sorted(numbers.union(int(key.rpartition("/")[2]) for key in derived))


async def _confirm(
    service: Service, user: str, upload: UploadRecord, asked: completion.CheckedCompletion
) -> CohortRecord:
    await bucket.claim(service.ledger, service.store)
    shape, earlier = (upload.samples, upload.markers), await _own(service, user, asked.earlier)
    noted = await service.ledger.upload_chunks.noted(upload.id)
    try:
        facts = await service.runner.confirmer.confirm(upload.id, *shape, asked.digests, user, earlier, noted)
    except Refused:
        # Another coordinator may have served a copy of this request, and then deleted the staged chunks.
        if completed := (await service.ledger.cohorts.find(user, upload.id)).get(upload.id):
            return completed
        raise
    await marks.mark(service.ledger.marks, service.store)
    described = asked.labels, asked.name, asked.shared, asked.digests[0], asked.source
    # Resuming must not renew the default: that request may have arrived late too.
    namings = upload.namings_seen if asked.namings is None else asked.namings
    if cohort := await service.ledger.cohorts.complete(user, facts, *described, namings):
        return cohort
    if (await find_upload(service, user, upload.id)).state == "ready":
        return await find_cohort(service, user, upload.id)
    raise Refused(
        "bad-input",
        f"the name {asked.name!r} {models.NAME_GIVEN_SINCE}; to take it all the same, upload again, or "
        "resume this upload and complete it with the `namings` of that answer",
    )


async def find_upload(service: Service, user: str, upload_id: str) -> UploadRecord:
    if upload := await service.ledger.cohorts.touch(user, upload_id):
        return upload
    raise not_found("upload", upload_id)


async def find_cohort(service: Service, user: str, reference: str) -> CohortRecord:
    if cohort := (await service.ledger.cohorts.find(user, reference)).get(reference):
        return cohort
    raise not_found("cohort", reference)


async def read_cohort(service: Service, user: str, reference: str) -> CohortRecord:
    """As `find_cohort`, for work on its genotypes, which the audit log records."""
    cohort = await find_cohort(service, user, reference)
    if not await service.ledger.cohorts.record_read(user, cohort.facts.id):
        raise not_found("cohort", reference)
    return cohort


def _info(cohort: CohortRecord) -> models.CohortInfo:
    facts = cohort.facts
    return models.CohortInfo(
        id=facts.id,
        name=cohort.name,
        user=cohort.user,
        shared=cohort.shared,
        shared_with=cohort.shared_with,
        source=cohort.source,
        samples=facts.samples,
        markers=facts.markers,
        missing=facts.missing,
        digest=facts.digest,
        size_bytes=cohort.size_bytes,
        created_at=cohort.created_at,
        revision=cohort.revision,
        parent=cohort.parent,
        borrowed_from=cohort.borrowed_from,
        has_marker_labels="markers" in cohort.label_digests,
        label_digests=cohort.label_digests,
    )
