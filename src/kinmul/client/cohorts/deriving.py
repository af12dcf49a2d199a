"""Filters a stored cohort by the code that filters files, while its genotypes stay in the service.

The filters see only labels and counts. What they choose is noted here, and workers then copy those calls
into a new cohort, which is stored as an upload is.
"""

import uuid
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import cache, partial

import numpy as np

from kinmul.arithmetic.kernel import Packed
from kinmul.client.cohorts.upload import CONFIRMED_BYTES_S, abandon, has_labels, labels_of, with_labels
from kinmul.client.transport.service import FAULTY_COORDINATOR, ServiceConnection, earlier_version, validated
from kinmul.client.transport.transfer import Progress
from kinmul.data import chunks
from kinmul.data.cohorts.reading import Missing
from kinmul.data.cohorts.source import Source, refuse_missing
from kinmul.data.labels import UNKNOWN_ALLELE, UNNAMED, Marker, SourceLabels, Step, are_a_frames
from kinmul.data.packing import MISSING, ZEROS
from kinmul.errors import Corrupt, Refused
from kinmul.protocol import count_sums, models, numbers, receipts
from kinmul.protocol.numbers import Numbers

BATCH = 64  # chunks in one request. It is all that is done again if a coordinator fails
TRIES = 3  # at an upload whose staged chunks turn out to be lost or damaged


@dataclass(frozen=True, kw_only=True)
class StoredSource(Source):
    """Some samples and markers of a stored cohort. It can be filtered, aligned and counted, but not read."""

    parent: models.CohortInfo
    rows: Numbers
    columns: Numbers
    swapped: Numbers  # 1 for each of `columns` that counts its other allele
    counter: Callable[[Numbers], Numbers]  # counts all the parent's markers over these rows
    parent_counts: Callable[[], Numbers]  # the same over `rows`, and only once

    @property
    def changed(self) -> bool:
        return self.steps[-1].step != "stored"

    def take(self, columns: Sequence[int], swapped: Sequence[bool] = ()) -> "StoredSource":
        added = np.array(columns) == ZEROS
        turned = np.where(added, 0, self.swapped[list(columns)])
        turned[np.flatnonzero(swapped)] ^= 1
        chosen = np.where(added, ZEROS, self.columns[list(columns)])
        return replace(super().take(columns), columns=chosen, swapped=turned)

    def take_samples(self, rows: Sequence[int]) -> "StoredSource":
        chosen = self.rows[list(rows)]
        return replace(
            super().take_samples(rows), rows=chosen, parent_counts=cache(partial(self.counter, chosen))
        )

    def count_codes(self) -> Numbers:
        counts = self.parent_counts()[self.columns]
        counts[self.columns == ZEROS] = self.samples, 0, 0, 0
        return np.where(self.swapped[:, None], counts[:, [2, 1, 0, MISSING]], counts)


def fetch_labels(service: ServiceConnection, cohort: models.CohortInfo) -> models.Labels:
    for _ in range(TRIES):
        labels = service.call(models.Labels, "GET", f"/cohorts/{cohort.id}/labels", work_s=1)
        if has_labels(cohort, labels):
            return labels
    raise Corrupt(f"the labels of cohort {cohort.id} are not those that were uploaded; {FAULTY_COORDINATOR}")


def open_stored(service: ServiceConnection, cohort: models.CohortInfo, missing: Missing) -> StoredSource:
    labels = fetch_labels(service, cohort)
    earlier = (Step(**dict(step)) for step in labels.steps)
    stored = Step("stored", f"{cohort.id} (BLAKE3 {cohort.digest})", cohort.samples, cohort.markers, {})
    counter = partial(count_calls, service, cohort)
    return StoredSource(
        name=f"cohort {cohort.name or cohort.id!r}",
        samples=cohort.samples,
        markers=cohort.markers,
        read=_unreadable,
        missing=missing,
        labels=SourceLabels(labels.samples, labels.families, _markers(labels.markers, cohort.markers)),
        files=tuple(labels.sources),
        report={what: count for what, count in (labels.alignment or {}).items() if isinstance(count, int)},
        steps=(*earlier, stored),
        parent=cohort,
        rows=np.arange(cohort.samples),
        columns=np.arange(cohort.markers),
        swapped=np.zeros(cohort.markers, np.int64),
        counter=counter,
        parent_counts=cache(counter),
    )


def count_calls(
    service: ServiceConnection, cohort: models.CohortInfo, rows: Numbers | None = None
) -> Numbers:
    """(markers, 4), as workers have counted them over these samples, or over all."""
    asked = models.CountRequest(rows=None if rows is None else numbers.to_text(rows))
    rows = np.arange(cohort.samples) if rows is None else rows
    work_s = _work_s(cohort, rows)
    answer = service.call(models.Counts, "POST", f"/cohorts/{cohort.id}/counts", asked, work_s=work_s)
    counts = numbers.from_text(answer.counts, 4 * cohort.markers).reshape(4, -1).T
    if f"{count_sums.checksum(cohort.digest, counts, rows):016x}" != answer.checksum:
        raise Corrupt(
            f"the counts of cohort {cohort.id} are not what the workers counted; try again, and tell the "
            "operator, since a coordinator's memory may be faulty"
        )
    return counts


def derive(
    service: ServiceConnection,
    source: StoredSource,
    *,
    name: str | None,
    shared: bool,
    progress: Progress | None,
) -> models.CohortInfo:
    """Stores what has been chosen as a cohort of this user's.

    An unnamed one is made once, and found again until it is given a name.
    """
    _refuse_missing(source)
    completion = validated(models.Completion, digests=[], labels=labels_of(source), name=name, shared=shared)
    request = models.NewUpload(
        key=uuid.uuid4().hex if name or shared else _key(source, completion),
        samples=source.samples,
        markers=source.markers,
        parent=source.parent.id,
    )
    # Commands with the same filters share an unnamed upload, and one that is refused gives it up.
    may_pass = ("bad-input",) if name or shared else ("bad-input", "not-found")
    tries = 0
    while not (cohort := (upload := service.call(models.Upload, "POST", "/uploads", request)).cohort):
        tries += 1
        try:
            digests = _make_chunks(service, source, upload, progress)
            body = completion.model_copy(update={"digests": digests, "namings": upload.namings})
            work_s = 2 + source.samples * chunks.row_bytes(source.markers) / CONFIRMED_BYTES_S
            path = f"/uploads/{upload.id}/complete"
            cohort = service.call(models.CohortInfo, "POST", path, body, work_s=work_s)
            if name or shared or not cohort.revision:  # or else a faster run may have named it since
                break
        except Refused as refusal:
            if models.NAME_GIVEN_SINCE in refusal.message:  # this caller still waits, so it is not late
                tries -= 1
            elif refusal.reason not in may_pass or tries >= TRIES:
                abandon(service, upload)
                raise
        except Corrupt:
            abandon(service, upload)
            raise
    return with_labels(service, cohort, completion.labels, is_own=bool(name or shared))


def _make_chunks(
    service: ServiceConnection, source: StoredSource, upload: models.Upload, progress: Progress | None
) -> list[str]:
    step, digests = chunks.chunk_rows(source.markers), list[str]()
    parent, turned = source.parent, np.flatnonzero(source.swapped)
    columns, swapped = numbers.to_text(source.columns), numbers.to_text(turned)
    markers = receipts.of_markers(parent.digest, parent.markers, source.columns, turned)
    for first in range(0, upload.chunks, BATCH):
        rows = source.rows[first * step : (first + BATCH) * step]
        asked = models.Derivation(
            first_chunk=first, rows=numbers.to_text(rows), columns=columns, swapped=swapped
        )
        path, work_s = f"/uploads/{upload.id}/derive", _work_s(parent, rows)
        made = service.call(
            models.DerivedChunks, "POST", path, asked, query={"receipts": True}, work_s=work_s
        )
        if made.receipts is None:
            raise earlier_version("receipts")
        parts = [rows[at : at + step] for at in range(0, len(rows), step)]
        if len(made.digests) != len(parts) or made.receipts != [
            receipts.receipt(markers, first + at, part, made.digests[at]) for at, part in enumerate(parts)
        ]:
            raise Corrupt(
                f"the workers did not take what was chosen from cohort {parent.id}, so nothing was stored; "
                "try again, and tell the operator, since a coordinator's memory may be faulty"
            )
        digests += made.digests
        if progress:
            progress(len(digests), upload.chunks)
    return digests


def _key(source: StoredSource, completion: models.Completion) -> str:
    """The same for the same choice, so that a command that is run again takes no more of the quota."""
    choice = [numbers.to_text(each) for each in (source.rows, source.columns, source.swapped)]
    return chunks.digest(" ".join([source.parent.id, *choice, completion.model_dump_json()]).encode())


def counting_s(cohort: models.CohortInfo) -> float:
    """How long a healthy service may take to count the whole cohort."""
    return _work_s(cohort, np.arange(cohort.samples))


def _work_s(parent: models.CohortInfo, rows: Numbers) -> float:
    """Two workers read each of the parent's chunks that has any of these samples."""
    touched = len(np.unique(rows // chunks.chunk_rows(parent.markers)))
    return 2 + 2 * touched * chunks.CHUNK_BYTES / CONFIRMED_BYTES_S


def _refuse_missing(source: StoredSource) -> None:
    if source.missing == "refuse" and source.parent.missing:
        missing = source.count_codes()[:, MISSING]
        if missing.any():
            column = int(np.flatnonzero(missing)[0])
            where = (
                f"marker {source.labels.markers[column].name}"
                if source.labels.markers
                else f"column {column}"
            )
            raise refuse_missing(source.name, int(missing.sum()), where)


def _markers(lists: models.Markers, count: int) -> list[Marker] | None:
    if lists == models.Markers():
        return None
    blank = [""] * count
    alleles = [given or blank for given in (lists.counted, lists.other)]
    if any(map(any, alleles)) and not are_a_frames(
        lists.counted, lists.other
    ):  # a PLINK .raw file, for one, names only the counted allele
        alleles = [[allele or UNKNOWN_ALLELE for allele in given] for given in alleles]
    places = lists.chromosomes or blank, lists.positions or [0] * count
    return list(map(Marker, lists.names or [UNNAMED] * count, *places, *alleles))


def _unreadable(lo: int, hi: int) -> Packed:
    raise Refused("bad-input", "a stored cohort's genotypes stay in the service; name its files instead")
