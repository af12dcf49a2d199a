"""Routes for uploads and cohorts."""

import asyncio
import base64
import contextlib
import logging
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import replace
from itertools import chain

from fastapi import APIRouter, Request, Response
from fastapi.responses import StreamingResponse

from kinmul.coordinator import ids
from kinmul.coordinator.api import completion, earlier_clients, views
from kinmul.coordinator.cohorts import growing, joining, labels
from kinmul.coordinator.cohorts.confirming import requests_for, stored_digests
from kinmul.coordinator.service import Caller, Reference, Served, Service, not_found
from kinmul.data.chunks import (
    MAX_MARKERS,
    chunk_bytes,
    chunk_count,
    cohort_digest,
    index_bytes,
    read_index,
    row_bytes,
)
from kinmul.errors import KinmulError, Refused, Unavailable
from kinmul.gateway import signing
from kinmul.integrity import bucket, marks
from kinmul.ledger.idempotency import has_turn
from kinmul.ledger.records.cohorts import CohortRecord, UploadRecord
from kinmul.ledger.records.upload_chunks import Upload
from kinmul.planning.plan import CohortFacts
from kinmul.protocol import label_digests, models
from kinmul.store import keys

MAX_CHUNKS = 1 << 18  # a quarter to half a terabyte, packed
INDEX_S = 2.0  # for reading an earlier cohort's index; without it the client only sends more

ARCHIVE_FIRST_S = 5.0  # after which the cohort is hidden all the same, and erased later

router = APIRouter(prefix="/v1", tags=["cohorts"])
log = logging.getLogger(__name__)


@router.post("/uploads")
async def begin_upload(asked: models.NewUpload, user: Caller, service: Served) -> models.Upload:
    """Begins an upload, or resumes the one with this key."""
    base = await _base_for(service, user.name, asked.append_to, asked) if asked.append_to else None
    _refuse_too_large(asked.samples + (base.samples if base else 0), asked.markers)
    samples = asked.samples + (growing.seam_rows(base) if base else 0)
    parent = await read_cohort(service, user.name, asked.parent) if asked.parent else None
    size, choice = samples * row_bytes(asked.markers), None
    if asked.view and not parent:
        raise Refused("bad-input", "a view needs a parent")
    if asked.view and parent:
        size = index_bytes(samples, asked.markers) + asked.view.size
        size += parent.size_bytes if parent.facts.view else 0  # its stored choice takes in the parent's
        choice = views.choice_name(asked.view.digest, asked.view.size)
    new = asked.key, samples, asked.markers, size, parent, base.id if base else None, choice
    async with service.turns.of(user.name):
        upload = await service.ledger.cohorts.begin(user.name, *new, temporary=asked.temporary)
        if _first_version(upload.base) != _first_version(base):
            raise Refused(
                "bad-input",
                f"the key {asked.key!r} belongs to an upload to another cohort; choose another key",
            )
        if upload.state == "staging" and upload.base != base:  # it was cut to follow another version
            await service.ledger.cohorts.delete(user.name, upload.id, only_unfinished=True)
            upload = await service.ledger.cohorts.begin(user.name, *new, temporary=asked.temporary)
    if upload.parent != (parent.facts.id if parent else None):
        raise Refused(
            "bad-input", f"the key {asked.key!r} belongs to an upload with another parent; choose another key"
        )
    chunks = chunk_count(upload.samples, upload.markers)
    if (_added(upload), upload.markers) != (asked.samples, asked.markers):
        raise Refused(
            "bad-input",
            f"the key {asked.key!r} belongs to an upload of {_added(upload):,} x {upload.markers:,}, not "
            f"{asked.samples:,} x {asked.markers:,}; choose another key",
        )
    if upload.state == "ready":
        cohort = await find_cohort(service, user.name, upload.id)
        return models.Upload(
            id=upload.id, chunks=chunks, staged=[], cohort=await _describe(service, user.name, cohort)
        )
    staged = [] if upload.fresh else await _arrived(service, upload)
    if staged and not upload.choice:
        await service.ledger.upload_chunks.resume(user.name, upload.id)
    earlier = await _earlier(service, user.name, asked.first_chunk) if asked.first_chunk else None
    alike = (
        await service.ledger.cohorts.alike_batches(user.name, base.first_version, asked.samples)
        if base
        else []
    )
    return models.Upload(
        id=upload.id, chunks=chunks, staged=staged, earlier=earlier, namings=upload.namings, alike=alike
    )


@router.get("/uploads/{upload_id}/seam")
async def get_seam(upload_id: Reference, user: Caller, service: Served) -> models.Seam:
    """Returns the packed rows that go before those of an appended batch, in its chunk 0."""
    if not (base := (upload := await find_upload(service, user.name, upload_id)).base):
        return models.Seam(packed="")
    await service.ledger.cohorts.record_read(user.name, base.id)
    if growing.seam_rows(base):
        await views.store_chunks(service, user.name, base, slice(-1, None))
    seam, first = await growing.read_seam(service.ledger, service.store, base), None
    if upload.state == "ready":
        grown = await find_cohort(service, user.name, upload.id)
        first = await growing.first_new_chunk(service.ledger, service.store, base, grown.facts)
    return models.Seam(packed=base64.b64encode(seam).decode(), first_chunk=first)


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
        resumptions = await service.ledger.upload_chunks.resumptions(upload.id)
        requests = requests_for(upload.id, upload.samples, upload.markers, uncounted, earlier, resumptions)
        await service.runner.confirmer.confirm_chunks(user.name, requests)


@router.post("/uploads/{upload_id}/complete", openapi_extra=completion.description())
async def complete_upload(
    upload_id: Reference, request: Request, user: Caller, service: Served
) -> models.CohortInfo:
    """Completes an upload. The store must have a chunk with each of these digests."""
    upload, body = await find_upload(service, user.name, upload_id), await request.body()
    shape, seam_rows = (upload.samples, upload.markers), upload.samples - _added(upload)
    asked = await service.offload.run(
        user.name, len(body), completion.read, body, *shape, user.name, seam_rows
    )
    earlier_clients.refuse(request, is_like_kinmul=not {"read", "stored"}.isdisjoint(asked.steps))
    if asked.shared:
        refuse_sharing(upload.borrowed_from)
    if upload.choice and (asked.name or asked.shared):
        raise Refused("bad-input", "a view cannot be named or shared as it is made; begin without `view`")
    if upload.base and (asked.name or asked.shared):
        raise Refused("bad-input", "a batch gets its cohort's name and shares; leave out name and shared")
    digests = dict(enumerate(asked.digests))
    if upload.state == "staging" and await _reserve(service, user.name, upload, digests):
        asked = await _with_markers(service, user.name, upload, asked)
        cohort = await _confirm(
            service, user.name, upload, await _with_ids(service, user.name, upload, asked)
        )
    else:
        cohort = await find_cohort(service, user.name, upload.id)
    sent = _batch_digest(asked) if upload.base else cohort_digest(*shape, asked.digests)
    if (cohort.batch_digest or cohort.facts.digest) != sent:
        raise Refused("bad-input", "this upload was completed with other genotypes; choose another key")
    return await _describe(service, user.name, cohort)


@router.delete("/uploads/{upload_id}", status_code=204)
async def abandon_upload(
    upload_id: Reference, user: Caller, service: Served, key: models.Key | None = None
) -> None:
    """Deletes an upload only if it is unfinished. Another run with the same key may have completed it."""
    if not await service.ledger.cohorts.delete(user.name, upload_id, only_unfinished=True, key=key):
        raise not_found("unfinished upload", upload_id)


@router.get("/cohorts")
async def list_cohorts(user: Caller, service: Served) -> list[models.CohortInfo]:
    """Lists your cohorts and those that are shared with you, newest first."""
    cohorts, recipients = await service.ledger.cohorts.visible(user.name), defaultdict[str, set[str]](set)
    for cohort in cohorts:
        if cohort.user == user.name:
            recipients[cohort.facts.first_version] |= _recipients(cohort)
    return [_info(cohort, recipients[cohort.facts.first_version]) for cohort in cohorts]


@router.get("/cohorts/{reference}")
async def get_cohort(reference: Reference, user: Caller, service: Served) -> models.CohortInfo:
    return await _describe(service, user.name, await find_cohort(service, user.name, reference))


@router.get("/cohorts/{reference}/labels", response_model=models.Labels)
async def get_labels(
    reference: Reference,
    user: Caller,
    service: Served,
    omit_ids: bool = False,
    omit_id_blocks: bool = False,
    omit_markers: bool = False,
) -> Response:
    """With `omit_ids`, all that is listed for each sample is left out, and with `omit_markers` the markers.

    With `omit_id_blocks`, the sample IDs are if they can be fetched in blocks.
    """
    cohort = await find_cohort(service, user.name, reference)
    if packed := await service.ledger.cohorts.labels(user.name, cohort.facts.id, omit_markers=omit_markers):
        size = labels.json_bytes(packed.sample_labels, packed.marker_labels)
        body = await service.offload.run(user.name, size, labels.as_json, packed, omit_ids)
        if omit_ids or omit_id_blocks or not (lists := ids.in_blocks(packed.sample_labels)):
            return Response(body, media_type="application/json")
        blocks = await ids.load(service.ledger.id_blocks, ids.of_cohort(cohort))
        parts = chain([body[:-1]], ids.as_fields(dict.fromkeys(lists, blocks)), [b"}"])
        return StreamingResponse(parts, media_type="application/json")  # which draws them on a thread
    raise not_found("cohort", reference)


@router.patch("/cohorts/{reference}")
async def change_cohort(
    reference: Reference, asked: models.CohortChange, request: Request, user: Caller, service: Served
) -> models.CohortInfo:
    """Renames one of your own cohorts, or begins or ends sharing it with everyone."""
    cohort = await find_cohort(service, user.name, reference)
    if cohort.user != user.name:
        raise not_found("cohort", reference)
    if asked.shared:
        refuse_sharing(cohort.borrowed_from)
    if asked.revision not in (None, cohort.revision):
        return await _describe(service, user.name, cohort)
    earlier_clients.refuse(request, is_like_kinmul=asked.revision is not None)
    change, changed = (asked.name, asked.shared, asked.revision), None
    if await _prepare_change(service, user.name, cohort.facts, asked):
        changed = await service.ledger.cohorts.change(user.name, cohort.facts.id, *change)
    return await _describe(
        service, user.name, changed or await find_cohort(service, user.name, cohort.facts.id)
    )


async def _prepare_change(
    service: Service, user: str, cohort: CohortFacts, asked: models.CohortChange
) -> bool:
    """Copies a view that is to last. False if the request is void, as all copies of a refused one are."""
    cohorts, revision = service.ledger.cohorts, asked.revision
    if not (cohort.view and (asked.name or asked.shared)):
        return True
    if revision is not None and not await cohorts.may_change(user, cohort.id, asked.name, revision):
        return False
    try:
        await views.make_real(service, user, cohort)
    except Refused:
        if revision is None or await cohorts.refuse_change(user, cohort.id, revision):
            raise
        return False
    return True


@router.delete("/cohorts/{reference}", status_code=204)
async def delete_cohort(
    reference: Reference,
    user: Caller,
    service: Served,
    all_versions: bool = False,
    name: models.Name | None = None,
    key: models.Key | None = None,
) -> None:
    """Deletes one of your own cohorts, or an unfinished upload. Jobs already accepted still finish.

    It takes no name, because a repeated request could then delete another cohort that has the name now.
    Tables that were computed from it are archived first, and its genotypes stay until they are. Cohorts that
    were derived from it go with it, except those of your own that have ever had a name. Of a cohort that
    has grown it deletes one version, or with `all_versions` all that have no other name. Give the `name`
    by which you know the cohort, so that a later version that has been renamed is spared.

    With a `key` from `POST /v1/keys`, it is refused if the cohort was changed after that was issued. Without
    one, `all_versions` needs the ID of the newest version, or of one that has a name.
    """
    deadline = time.monotonic() + ARCHIVE_FIRST_S
    while (tables := await service.ledger.archive.depending_on(user.name, reference)) and (
        time.monotonic() < deadline
    ):
        service.runner.archiver.hurry(tables)
        await asyncio.sleep(0.1)
    if not await service.ledger.cohorts.delete(
        user.name, reference, all_versions=all_versions, name=name, key=key, may_be_late=not has_turn(key)
    ):
        raise not_found("cohort", reference)


def refuse_sharing(borrowed_from: str | None) -> None:
    if borrowed_from:
        raise Refused(
            "bad-input",
            f"this cohort is derived from another user's, {borrowed_from}, so you cannot share it; ask them "
            "to share theirs",
        )


async def _base_for(service: Service, user: str, reference: str, asked: models.NewUpload) -> CohortFacts:
    """The version that a batch is to follow."""
    cohort = await find_cohort(service, user, reference)
    if cohort.user != user or cohort.borrowed_from:
        raise Refused("not-found", f"cohort {reference!r} is another user's data, so you cannot append to it")
    if asked.parent:
        raise Refused("bad-input", "a batch cannot be derived; leave out parent or append_to")
    if asked.markers != cohort.facts.markers:
        raise Refused(
            "bad-input",
            f"cohort {reference!r} has {cohort.facts.markers:,} markers and the batch has {asked.markers:,}; "
            "both need the same markers in the same order",
        )
    if not (newest := await service.ledger.cohorts.newest_version(user, cohort.facts.id)):
        raise not_found("cohort", reference)
    if newest.facts != cohort.facts and (name := (await find_cohort(service, user, cohort.facts.id)).name):
        raise Refused(
            "bad-input",
            f"{name!r} is an earlier version of cohort {newest.name or newest.facts.id!r}; append to that, "
            "or delete the later versions by their IDs",
        )
    if len(newest.facts.earlier or ()) >= growing.MOST_BATCHES:
        raise Refused(
            "no-room",
            f"cohort {reference!r} has had {growing.MOST_BATCHES:,} batches, which is the limit; append to a "
            "copy, which `kinmul cohorts filter --name` makes",
        )
    service.offload.prepare(10 * newest.facts.samples, joining.join)
    return newest.facts


def _first_version(cohort: CohortFacts | None) -> str | None:
    return cohort.first_version if cohort else None


def _added(upload: UploadRecord) -> int:
    """The samples that it brings."""
    return upload.samples - (growing.seam_rows(upload.base) if upload.base else 0)


def _batch_digest(asked: completion.CheckedCompletion) -> str:
    return label_digests.of_batch(asked.digests, asked.labels.label_digests)


def _refuse_too_large(samples: int, markers: int) -> None:
    if markers > MAX_MARKERS:
        raise Refused(
            "bad-input",
            f"with {markers:,} markers an entry could overflow the table's int32; the limit is "
            f"{MAX_MARKERS:,}, so split the markers and add the tables",
        )
    chunks = chunk_count(samples, markers)
    if chunks > MAX_CHUNKS:
        raise Refused(
            "bad-input",
            f"the cohort makes {chunks:,} chunks and the limit is {MAX_CHUNKS:,}; split its samples",
        )


def _require_chunks(upload: UploadRecord, numbers: Iterable[int]) -> None:
    if upload.choice:
        raise Refused("bad-input", f"upload {upload.id} is a view, whose chunks can only be derived")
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


async def _own(service: Service, user: str, cohort_id: str | None) -> CohortFacts | None:
    """That cohort, if it is this user's own.

    Chunks that came from another user's cohort must not be copied into one that would outlast the share.
    """
    cohort = (await service.ledger.cohorts.find(user, cohort_id)).get(cohort_id) if cohort_id else None
    return cohort.facts if cohort and cohort.user == user and not cohort.borrowed_from else None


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
    return sorted(each.chunk for each in noted if each.digest in stored)


async def _with_ids(
    service: Service, user: str, upload: UploadRecord, asked: completion.CheckedCompletion
) -> completion.CheckedCompletion:
    """Its labels name the sample IDs that were sent in blocks, if any."""
    if not asked.ids:
        return asked
    if upload.base:
        raise Refused("bad-input", "a batch gives its sample IDs among its labels, and not in blocks")
    families = await ids.have_families(
        service.ledger.id_blocks, ids.Stored(upload.id, asked.ids, upload.samples)
    )
    work = labels.json_bytes(asked.labels.sample_labels), labels.with_ids_in_blocks
    return replace(asked, labels=await service.offload.run(user, *work, asked.labels, asked.ids, families))


async def _with_markers(
    service: Service, user: str, upload: UploadRecord, asked: completion.CheckedCompletion
) -> completion.CheckedCompletion:
    """Its labels have a copy of the markers of the cohort that it names, if it names one."""
    if not (reference := asked.markers_of):
        return asked
    if upload.base:
        raise Refused("bad-input", "a batch gets its cohort's markers; leave out markers_of")
    other = (await find_cohort(service, user, reference)).facts
    if other.markers != upload.markers:
        raise Refused(
            "bad-input",
            f"cohort {reference!r} has {other.markers:,} markers and the upload has {upload.markers:,}; "
            "leave out markers_of",
        )
    if not (theirs := await service.ledger.cohorts.labels(user, other.id)):
        raise not_found("cohort", reference)
    return replace(asked, labels=labels.with_markers_of(theirs, asked.labels))


async def _confirm(
    service: Service, user: str, upload: UploadRecord, asked: completion.CheckedCompletion
) -> CohortRecord:
    began = time.monotonic()
    await bucket.claim(service.ledger, service.store)
    compared_s = time.monotonic() - began
    shape, earlier = (upload.samples, upload.markers), await _own(service, user, asked.earlier)
    noted = await service.ledger.upload_chunks.noted(upload.id)
    try:
        if upload.choice and upload.parent:
            parent = await find_cohort(service, user, upload.parent)
            facts = await views.confirm(service, upload, parent.facts, asked.digests, asked.choice)
        else:
            all_counted = all(each.missing is not None for each in noted)
            resumptions = 0 if all_counted else await service.ledger.upload_chunks.resumptions(upload.id)
            facts = await service.runner.confirmer.confirm(
                upload.id, *shape, asked.digests, user, earlier, noted, resumptions
            )
    except Refused:
        # Another coordinator may have served a copy of this request, and then forgotten its chunks.
        if completed := (await service.ledger.cohorts.find(user, upload.id)).get(upload.id):
            return completed
        raise
    if upload.base:
        return await _append(service, user, upload.base, facts, asked)
    confirmed_s = time.monotonic() - began
    await marks.mark(service.ledger.marks, service.store)
    stages = compared_s, confirmed_s, time.monotonic() - began
    log.info(
        "upload %s: bucket checked after %.3f s, chunks after %.3f, marked after %.3f", upload.id, *stages
    )
    described = asked.labels, asked.name, asked.shared, None if facts.view else asked.digests[0], asked.source
    # Resuming must not renew the default: that request may have arrived late too.
    namings = upload.namings_seen if asked.namings is None else asked.namings
    if cohort := await service.ledger.cohorts.complete(user, facts, *described, namings):
        return cohort
    if (await find_upload(service, user, upload.id)).state == "ready":
        return await find_cohort(service, user, upload.id)
    if facts.view:
        raise Unavailable(f"cohort {upload.parent} has changed while it was being filtered; try again")
    raise Refused(
        "bad-input",
        f"the name {asked.name!r} {models.NAME_GIVEN_SINCE}; to take it all the same, upload again, or "
        "resume this upload and complete it with the `namings` of that answer",
    )


async def _append(
    service: Service, user: str, base: CohortFacts, upload: CohortFacts, asked: completion.CheckedCompletion
) -> CohortRecord:
    """Makes the new version from its base and a confirmed upload."""
    cohorts, added = service.ledger.cohorts, upload.samples - growing.seam_rows(base)
    if of_base := await cohorts.labels(user, base.id):
        size = labels.json_bytes(
            of_base.sample_labels, asked.labels.sample_labels, asked.labels.marker_labels
        )
        base_ids = None
        if ids.in_blocks(of_base.sample_labels):
            stored = ids.Stored(base.id, of_base.label_digests["samples"], base.samples)
            base_ids, size = await ids.load(service.ledger.id_blocks, stored), size + 10 * base.samples
        joined, blocks = await service.offload.run(
            user, size, joining.join, base, of_base, base_ids, added, asked.labels, asked.allow_duplicate_ids
        )
        await service.ledger.id_blocks.add(
            user, upload.id, joined.label_digests["samples"], dict(enumerate(blocks))
        )
        await growing.require_sound(service.ledger, base)
        await views.make_real(service, user, base)  # only now that the batch is accepted
        facts = await growing.grow(service.ledger, service.store, base, upload, asked.digests)
        await marks.mark(service.ledger.marks, service.store)
        first_chunk = asked.digests[0] if facts.stored_under(0) == facts.id else None
        if cohort := await cohorts.append(user, base.id, facts, joined, _batch_digest(asked), first_chunk):
            return cohort
    await cohorts.delete(user, upload.id, only_unfinished=True)
    if completed := (await cohorts.find(user, upload.id)).get(upload.id):  # by a copy of this request
        return completed
    raise Refused(
        "not-found",
        f"upload {upload.id} was dropped, since {base.id} is no longer its cohort's newest version; begin "
        "it again, with the same key",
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


async def _describe(service: Service, user: str, cohort: CohortRecord) -> models.CohortInfo:
    if cohort.lineage and cohort.user == user:
        return _info(cohort, await service.ledger.sharing.of_any_version(user, cohort.facts.id))
    return _info(cohort, set())


def _recipients(cohort: CohortRecord) -> set[str]:
    return {*cohort.shared_with, *["*"] * cohort.shared}


def _info(cohort: CohortRecord, given_any_version: set[str]) -> models.CohortInfo:
    facts = cohort.facts
    return models.CohortInfo(
        id=facts.id,
        name=cohort.name,
        user=cohort.user,
        shared=cohort.shared,
        shared_with=cohort.shared_with,
        other_versions_shared_with=sorted(given_any_version - _recipients(cohort)),
        source=cohort.source,
        samples=facts.samples,
        markers=facts.markers,
        missing=facts.missing,
        digest=facts.digest,
        size_bytes=cohort.size_bytes,
        created_at=cohort.created_at,
        revision=cohort.revision,
        parent=cohort.parent,
        had_name=cohort.lost_name,
        view=bool(facts.view),
        temporary=cohort.is_temporary,
        borrowed_from=cohort.borrowed_from,
        has_marker_labels="markers" in cohort.label_digests,
        names_alleles=cohort.names_alleles,
        label_digests=cohort.label_digests,
        version=cohort.version,
        first_version=facts.first_version,
        previous_version=facts.earlier[-1].id if facts.earlier else None,
        new_from=facts.earlier[-1].samples if facts.earlier else 0,
        batch_digest=cohort.batch_digest,
    )
