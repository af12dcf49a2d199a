"""Routes that count a stored cohort's calls and derive cohorts from it. No genotype leaves the service."""

import numpy as np
from fastapi import APIRouter

from kinmul.coordinator import admission, counted_alleles
from kinmul.coordinator.api.cohorts import claim_bucket_once, find_upload, read_cohort
from kinmul.coordinator.cohorts import choosing
from kinmul.coordinator.cohorts.deriving import refuse_too_many_markers
from kinmul.coordinator.service import Caller, Reference, Served, Service
from kinmul.data.chunks import chunk_count, chunk_rows
from kinmul.data.tallies import HETS, MISSED, SKIPPED, WEIGHED, WEIGHT_BITS
from kinmul.errors import Refused
from kinmul.ledger.records.cohorts import CohortRecord, UploadRecord
from kinmul.ledger.records.upload_chunks import CountedChunk, Upload
from kinmul.planning.plan import CohortFacts
from kinmul.protocol import count_sums, models, numbers
from kinmul.protocol.numbers import Numbers
from kinmul.protocol.tasks import Derive

router = APIRouter(prefix="/v1", tags=["cohorts"])


@router.post("/cohorts/{reference}/counts")
async def count_calls(
    reference: Reference, asked: models.CountRequest, user: Caller, service: Served
) -> models.Counts:
    """Counts each marker's calls of 0, 1 and 2 copies, and its missing calls. Two machines must agree."""
    cohort = (await read_cohort(service, user.name, reference)).facts
    rows = None if asked.rows is None else await service.aside(choosing.rows_of, asked.rows, cohort)
    checksums: list[int] = []
    counts = await service.runner.deriver.count(user.name, cohort, rows, checksums=checksums)
    text = await service.aside(numbers.to_text, counts.T)
    return models.Counts(counts=text, checksum=f"{count_sums.total(checksums):016x}")


@router.post("/cohorts/{reference}/tallies")
async def tally_calls(
    reference: Reference, asked: models.TallyRequest, user: Caller, service: Served
) -> models.Tallies:
    """Counts each sample's heterozygous calls and its missing calls. Two machines must agree."""
    cohort = (await read_cohort(service, user.name, reference)).facts
    refuse_too_many_markers(cohort)
    rows, weights = await service.aside(_to_tally, asked, cohort)
    return await service.aside(
        _tallies, *await service.runner.deriver.tally(user.name, cohort, rows, weights)
    )


def _to_tally(asked: models.TallyRequest, cohort: CohortFacts) -> tuple[Numbers, tuple[bytes, ...]]:
    rows = None if asked.rows is None else choosing.rows_of(asked.rows, cohort)
    if (count := cohort.samples if rows is None else len(rows)) > models.MAX_TALLIED:
        raise Refused(
            "bad-input",
            f"one request tallies at most {models.MAX_TALLIED:,} samples, not {count:,}; list fewer `rows`",
        )
    lists = [numbers.from_text(each, cohort.markers) for each in asked.weights or ()]
    for weights in lists:
        if len(weights) != cohort.markers or weights.min() < SKIPPED or weights.max() > 1 << WEIGHT_BITS:
            raise Refused(
                "bad-input",
                f"give each of the {cohort.markers:,} markers -1, or a weight up to 2^{WEIGHT_BITS}",
            )
    frames = tuple(map(numbers.compress, lists or [np.zeros(cohort.markers, np.int64)]))
    return np.arange(count) if rows is None else rows, frames


def _tallies(found: Numbers, checksum: int) -> models.Tallies:
    high, low = np.divmod(found[..., WEIGHED], 1 << WEIGHT_BITS)
    return models.Tallies(
        heterozygous=numbers.to_text(found[..., HETS]),
        missing=numbers.to_text(found[..., MISSED]),
        weight_high=numbers.to_text(high),
        weight_low=numbers.to_text(low),
        checksum=f"{checksum:016x}",
    )


# With `receipts`, a caller can catch a coordinator that changed its choice; the cost was not measured. It is
# off so that the answer can be passed on to the completion as it is. Turn it on in any new caller, as our
# client does. See journal/bugs/N46-a-coordinator-changes-what-a-filter-chose.md.
@router.post("/uploads/{upload_id}/derive", response_model_exclude_none=True)
async def derive_chunks(
    upload_id: Reference, asked: models.Derivation, user: Caller, service: Served, receipts: bool = False
) -> models.DerivedChunks:
    """Has workers make chunks of an upload from its parent, in place of your sending them.

    Two machines must agree on each. Complete the upload with the digests that this returns. By the
    `receipts` you can first test that the workers were asked for what you chose.
    """
    upload = await find_upload(service, user.name, upload_id)
    if upload.parent is None:
        raise Refused("bad-input", f"upload {upload.id} has no parent; name one when you begin the upload")
    cohorts = [await read_cohort(service, user.name, each) for each in asked.cohorts or [upload.parent]]
    if asked.cohorts:
        _require_mergeable(user.name, upload, *cohorts)
    if asked.cohorts and asked.first_chunk == 0:  # once for each merge
        await admission.match_markers(service, user.name, *cohorts)
        await counted_alleles.refuse_opposite(service, user.name, *cohorts)
    refuse_too_many_markers(cohorts[0].facts)
    requests = await service.aside(_requests, upload, [each.facts for each in cohorts], asked)
    if upload.state == "staging":
        await claim_bucket_once(service)
    is_open = upload.state == "staging"
    answers = await service.runner.deriver.derive(user.name, requests, store=is_open and not upload.choice)
    parts = [answer.split() for answer in answers]
    if is_open:
        counted = (
            CountedChunk(request.index, digest, int(norm), int(missing))
            for request, (digest, _, norm, missing) in zip(requests, parts, strict=True)
        )
        await _record(service, Upload(user.name, upload.id, upload.samples, upload.markers), list(counted))
    return models.DerivedChunks(
        digests=[part[0] for part in parts], receipts=[part[1] for part in parts] if receipts else None
    )


def _require_mergeable(user: str, upload: UploadRecord, a: CohortRecord, b: CohortRecord) -> None:
    """The ledger erases the upload when its parent's share ends, and knows of no other share."""
    if upload.choice or upload.parent not in (a.facts.id, b.facts.id):
        raise Refused("bad-input", "to merge, begin an upload with one of the two as `parent`, and no `view`")
    if a.facts.markers != b.facts.markers or a.is_temporary or b.is_temporary:
        raise Refused("bad-input", "only cohorts of genotypes at the same markers can be merged")
    originals = {each.borrowed_from if each.user == user else each.facts.id for each in (a, b)}
    if originals - {None, upload.borrowed_from}:
        raise Refused("bad-input", f"{models.TWO_BORROWED}. If only one is borrowed, make that the `parent`")


async def _record(service: Service, upload: Upload, counted: list[CountedChunk]) -> None:
    """Chunks are stored before their digests are known, so an upload that cannot pay for them is dropped."""
    try:
        await service.ledger.upload_chunks.reserve(upload, {each.chunk: each.digest for each in counted})
    except Refused:
        await service.ledger.cohorts.delete(upload.user, upload.id, only_unfinished=True)
        raise
    await service.ledger.upload_chunks.record(upload, counted)


def _requests(upload: UploadRecord, cohorts: list[CohortFacts], asked: models.Derivation) -> list[Derive]:
    parent, *second = cohorts
    rows, step = choosing.rows_of(asked.rows, *cohorts), chunk_rows(upload.markers)
    end = asked.first_chunk * step + len(rows)
    if end > upload.samples or (end < upload.samples and end % step) or len(rows) > models.MAX_BATCH * step:
        raise Refused(
            "bad-input",
            f"{len(rows):,} samples from chunk {asked.first_chunk:,} on do not make 1 to "
            f"{models.MAX_BATCH:,} of the upload's {chunk_count(upload.samples, upload.markers):,} chunks, "
            f"which have {step:,} each",
        )
    markers = choosing.markers_of(asked.columns, asked.swapped, parent, upload.markers)
    return choosing.requests_for(upload.id, asked.first_chunk, parent, rows, markers, upload.markers, *second)
