"""Appends a batch of samples to a stored cohort. See journal/cohorts-that-grow.md."""

import base64
from collections.abc import Callable
from dataclasses import replace

import numpy as np

from kinmul.client.cohorts.deriving import copying_s, open_stored
from kinmul.client.cohorts.upload import Uploader, abandon, has_markers, labels_of
from kinmul.client.transport.service import FAULTY_COORDINATOR, ServiceConnection, path_of, validated
from kinmul.client.transport.transfer import Progress
from kinmul.data import chunks
from kinmul.data.cohorts import batch_notes
from kinmul.data.cohorts.batches import fit, stacked
from kinmul.data.cohorts.name_lists import mostly_not_found
from kinmul.data.cohorts.reading import Reading
from kinmul.data.cohorts.source import Source
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.protocol import label_digests, models

JOINED_IDS_S = 200_000  # a cautious guess. A completion that is asked for again joins them again
TRIES = 100  # each is lost only to another's append


def append(
    service: ServiceConnection,
    reference: str,
    source: Source,
    reading: Reading,
    *,
    key: str | None,
    progress: Progress | None,
    note: Callable[[str], None],
) -> models.CohortInfo:
    """Returns the new version. If another batch is appended meanwhile, this one is sent again after it."""
    cohort = service.call(models.CohortInfo, "GET", path_of("cohorts", reference))
    labels = labels_of(source)
    # A frame may have the cohort's labels, and yet count other alleles.
    is_alike = source.labels.names_counted_alleles and has_markers(cohort, labels)
    if source.may_be_centred or source.filters_wait or not is_alike:
        source = fit(open_stored(service, cohort, "pairwise", omit_ids=True), source, reading)
        labels = labels_of(source)
        if lost := batch_notes.of_alignment(source):
            note(lost)
    for text in mostly_not_found([source], reading):
        note(text)
    if cohort.has_marker_labels != bool(source.labels.markers):
        labelled, bare = ("cohort", "batch") if cohort.has_marker_labels else ("batch", "cohort")
        note(
            f"The {labelled} has marker labels and the {bare} has none, so their columns are paired by "
            "position. Nothing checks that they are the same markers, or that they count the same alleles."
        )
    completion = models.Completion(
        digests=[],
        labels=labels.model_copy(update={"markers": models.Markers()}),
        allow_duplicate_ids=reading.allow_duplicate_ids,
    )
    first, hashed_again = cohort.first_version, False
    used = key or _key_of(first, source, completion.labels)
    for _ in range(TRIES):
        shape, upload = {"samples": source.samples, "markers": source.markers}, None
        request = validated(models.NewUpload, key=used, append_to=cohort.id, **shape)
        try:
            upload = service.call(models.Upload, "POST", "/uploads", request)
            if not key and (earlier := _version_with(service, upload.alike, source, completion.labels)):
                abandon(service, upload)
                note(_has_had(earlier))
                return earlier
            grown, sent = _send(service, cohort, request, upload, source, completion, progress)
        except Refused as refusal:
            if refusal.reason != "not-found":  # as when the upload was dropped, or its version deleted
                raise
            cohort = service.call(models.CohortInfo, "GET", path_of("cohorts", reference))
            if cohort.first_version != first or (upload is None and cohort.id == request.append_to):
                raise
            continue
        if grown.batch_digest == sent:
            if upload.cohort and not key:
                note(_has_had(grown))
            return grown
        if not (upload.cohort or hashed_again):  # a run with the same key may have cut this one short
            hashed_again = True
            continue
        if key:
            raise Refused("bad-input", f"the key {key!r} belongs to another batch; choose another key")
        raise Corrupt(f"cohort {grown.id} has another batch than was sent; delete it, {FAULTY_COORDINATOR}")
    raise Unavailable(f"others appended to cohort {reference!r} during each of {TRIES} tries")


def _has_had(version: models.CohortInfo) -> str:
    return (
        f"The cohort has had this batch since version {version.version}, so nothing was added. "
        "To add it all the same, give a new key."
    )


def _version_with(
    service: ServiceConnection, versions: list[str], batch: Source, labels: models.Labels
) -> models.CohortInfo | None:
    """The one of these that added this batch. All of the batch is read only if its first chunk matches."""
    for version in versions:
        seam = service.call(models.Seam, "GET", f"/uploads/{version}/seam", work_s=1)
        source = _after(base64.b64decode(seam.packed), batch)
        if seam.first_chunk == chunks.digest(source.packed(*next(source.spans())).ravel().data):
            found = service.call(models.CohortInfo, "GET", f"/cohorts/{version}")
            if found.batch_digest == label_digests.of_batch(
                _digests(source), label_digests.of_samples(labels)
            ):
                return found
    return None


def _key_of(first_version: str, batch: Source, labels: models.Labels) -> str:
    """The same for the same samples and calls, so that a cohort gets them once, from whatever machine."""
    return f"{first_version}-{label_digests.of_batch(_digests(batch), label_digests.of_samples(labels))}"


def _digests(source: Source) -> list[str]:
    return list(source.each_chunk(lambda rows, _: chunks.digest(rows.ravel().data), source.spans()))


def _send(
    service: ServiceConnection,
    base: models.CohortInfo,
    request: models.NewUpload,
    upload: models.Upload,
    batch: Source,
    completion: models.Completion,
    progress: Progress | None,
) -> tuple[models.CohortInfo, str]:
    """The version that this upload becomes, or became in an earlier run, and this batch's digest."""
    seam = service.call(models.Seam, "GET", f"/uploads/{upload.id}/seam", work_s=1)
    uploader = Uploader(service, source := _after(base64.b64decode(seam.packed), batch), request)
    uploader.further_work_s = base.samples / JOINED_IDS_S + copying_s(base)
    cohort = upload.cohort or uploader.finish(upload, completion, progress)
    digests = _digests(source) if upload.cohort else uploader.digests
    return cohort, label_digests.of_batch(digests, label_digests.of_samples(completion.labels))


def _after(seam: bytes, batch: Source) -> Source:
    """The seam's packed rows, and then the batch's."""
    rows = np.frombuffer(seam, np.uint8).reshape(-1, chunks.row_bytes(batch.markers))
    before = (
        [replace(batch, samples=len(rows), read=lambda lo, hi: rows[lo:hi], missing="pairwise")]
        if seam
        else []
    )
    return stacked([*before, batch])
