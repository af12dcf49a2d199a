"""Routes for uploads and cohorts."""

from fastapi import APIRouter

from kinmul import wire
from kinmul.api import labels
from kinmul.api.service import Caller, Reference, Served, Service, not_found
from kinmul.errors import Refused
from kinmul.genotypes.chunks import MAX_MARKERS, chunk_bytes, chunk_count, cohort_digest, row_bytes
from kinmul.ledger.cohorts import CohortRecord, UploadRecord
from kinmul.store import keys

MAX_CHUNKS = 1 << 18  # a quarter to half a terabyte, packed

router = APIRouter(prefix="/v1", tags=["cohorts"])


@router.post("/uploads")
async def begin_upload(asked: wire.NewUpload, user: Caller, service: Served) -> wire.Upload:
    """Begins an upload, or resumes the one with this key."""
    chunks = _chunks_of(asked)
    size = asked.samples * row_bytes(asked.markers)
    async with service.turns.of(user.name):
        upload = await service.ledger.cohorts.begin(user.name, asked.key, asked.samples, asked.markers, size)
    if (upload.samples, upload.markers) != (asked.samples, asked.markers):
        raise Refused(
            "bad-input",
            f"the key {asked.key!r} belongs to an upload of {upload.samples:,} x {upload.markers:,}, not "
            f"{asked.samples:,} x {asked.markers:,}; choose another key",
        )
    if upload.state == "ready":
        cohort = await _find(service, user.name, upload.id)
        return wire.Upload(id=upload.id, chunks=chunks, staged=[], cohort=_info(cohort))
    present = set() if upload.fresh else set(await service.store.keys(keys.staging_of(upload.id)))
    staged = [index for index in range(chunks) if keys.staged(upload.id, index) in present] if present else []
    return wire.Upload(id=upload.id, chunks=chunks, staged=staged)


@router.post("/uploads/{upload_id}/urls")
async def upload_urls(upload_id: Reference, asked: wire.Chunks, user: Caller, service: Served) -> wire.Urls:
    """Signed URLs, each for a chunk of its exact size. They reach only staging keys, which no job reads."""
    upload = await _upload(service, user.name, upload_id)
    chunks = chunk_count(upload.samples, upload.markers)
    if (last := max(asked.chunks, default=0)) >= chunks:
        raise Refused("bad-input", f"the upload has {chunks:,} chunks, so there is no chunk {last:,}")
    sizes = [
        (keys.staged(upload.id, index), chunk_bytes(upload.samples, upload.markers, index))
        for index in asked.chunks
    ]
    return wire.Urls(urls=service.store.upload_urls(sizes, wire.URL_LIFE_S))


@router.post("/uploads/{upload_id}/complete")
async def complete_upload(
    upload_id: Reference, asked: wire.Completion, user: Caller, service: Served
) -> wire.CohortInfo:
    """Has workers check the staged chunks against their digests and store them for good."""
    upload = await _upload(service, user.name, upload_id)
    chunks = chunk_count(upload.samples, upload.markers)
    if len(asked.digests) != chunks:
        raise Refused(
            "bad-input", f"the upload has {chunks:,} chunks, but {len(asked.digests):,} digests came"
        )
    if upload.state == "staging":
        cohort = await _confirm(service, user.name, upload, asked)
    else:
        cohort = await _find(service, user.name, upload.id)
    if cohort.facts.digest != cohort_digest(upload.samples, upload.markers, asked.digests):
        raise Refused("bad-input", "this upload was completed with other genotypes; choose another key")
    return _info(cohort)


@router.get("/cohorts")
async def list_cohorts(user: Caller, service: Served) -> list[wire.CohortInfo]:
    """Your cohorts and the shared ones, newest first."""
    return [_info(cohort) for cohort in await service.ledger.cohorts.visible(user.name)]


@router.get("/cohorts/{reference}")
async def get_cohort(reference: Reference, user: Caller, service: Served) -> wire.CohortInfo:
    return _info(await _find(service, user.name, reference))


@router.get("/cohorts/{reference}/labels")
async def get_labels(reference: Reference, user: Caller, service: Served) -> wire.Labels:
    cohort = await _find(service, user.name, reference)
    if packed := await service.ledger.cohorts.labels(user.name, cohort.facts.id):
        return await service.aside(labels.unpack, packed)
    raise not_found("cohort", reference)


@router.patch("/cohorts/{reference}")
async def change_cohort(
    reference: Reference, asked: wire.CohortChange, user: Caller, service: Served
) -> wire.CohortInfo:
    """Renames, shares or stops sharing one of your own cohorts."""
    cohort = await _find(service, user.name, reference)
    if cohort.user != user.name:
        raise not_found("cohort", reference)
    change = asked.name, asked.shared, asked.revision
    changed = await service.ledger.cohorts.change(user.name, cohort.facts.id, *change)
    return _info(changed or await _find(service, user.name, cohort.facts.id))


@router.delete("/cohorts/{reference}", status_code=204)
async def delete_cohort(reference: Reference, user: Caller, service: Served) -> None:
    """Deletes one of your own cohorts, or an unfinished upload. Jobs already accepted still finish.

    It takes only an ID: repeated with a name, it would go on to the next cohort that bears it.
    """
    if not await service.ledger.cohorts.delete(user.name, reference):
        raise not_found("cohort", reference)


def _chunks_of(asked: wire.NewUpload) -> int:
    if asked.markers > MAX_MARKERS:
        raise Refused(
            "bad-input",
            f"with {asked.markers:,} markers an entry could overflow the table's int32; the most is "
            f"{MAX_MARKERS:,}, so split the markers and add the tables",
        )
    chunks = chunk_count(asked.samples, asked.markers)
    if chunks > MAX_CHUNKS:
        raise Refused(
            "bad-input",
            f"the cohort makes {chunks:,} chunks and the most is {MAX_CHUNKS:,}; split its samples",
        )
    return chunks


async def _confirm(service: Service, user: str, upload: UploadRecord, asked: wire.Completion) -> CohortRecord:
    packed = await service.aside(labels.pack, asked.labels, upload.samples, upload.markers)
    try:
        facts = await service.runner.confirm(upload.id, upload.samples, upload.markers, asked.digests)
    except Refused:
        # A twin of this request may have won at another coordinator, after which the staged chunks go.
        if twin := (await service.ledger.cohorts.find(user, upload.id)).get(upload.id):
            return twin
        raise
    if cohort := await service.ledger.cohorts.complete(user, facts, packed, asked.name, asked.shared):
        return cohort
    raise not_found("upload", upload.id)


async def _upload(service: Service, user: str, upload_id: str) -> UploadRecord:
    if upload := await service.ledger.cohorts.touch(user, upload_id):
        return upload
    raise not_found("upload", upload_id)


async def _find(service: Service, user: str, reference: str) -> CohortRecord:
    if cohort := (await service.ledger.cohorts.find(user, reference)).get(reference):
        return cohort
    raise not_found("cohort", reference)


def _info(cohort: CohortRecord) -> wire.CohortInfo:
    facts = cohort.facts
    return wire.CohortInfo(
        id=facts.id,
        name=cohort.name,
        user=cohort.user,
        shared=cohort.shared,
        samples=facts.samples,
        markers=facts.markers,
        missing=facts.missing,
        digest=facts.digest,
        size_bytes=cohort.size_bytes,
        created_at=cohort.created_at,
        revision=cohort.revision,
    )
