"""Filters a stored cohort by the code that filters files, while its genotypes stay in the service.

The filters see only labels and counts. What they choose is noted here, and workers then copy those calls
into a new cohort, which is stored as an upload is.
"""

import gc
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

import msgspec
import numpy as np

from kinmul.client.cohorts.upload import (
    CONFIRMED_BYTES_S,
    abandon,
    has_markers,
    labels_of,
    lists_of,
    with_labels,
)
from kinmul.client.transport import ids
from kinmul.client.transport.service import FAULTY_COORDINATOR, ServiceConnection, validated
from kinmul.client.transport.transfer import Progress
from kinmul.data import chunks
from kinmul.data.cohorts.reading import Missing
from kinmul.data.cohorts.source import Source, refuse_missing
from kinmul.data.cohorts.view import View
from kinmul.data.id_blocks import IdList
from kinmul.data.labels import UNKNOWN_ALLELE, UNNAMED, Marker, SourceLabels, Step, are_a_frames
from kinmul.data.packing import MISSING
from kinmul.data.panel import markers_from
from kinmul.data.tallies import SKIPPED, WEIGHT_BITS, Weights
from kinmul.errors import Corrupt, Refused
from kinmul.protocol import choices, count_sums, label_digests, models, numbers, receipts
from kinmul.protocol.numbers import Numbers

BATCH = 64  # chunks in one request. It is all that is done again if a coordinator fails
WEIGHTS_BYTES = 5 << 19  # in one request. That is about 500,000 markers
TRIES = 3  # at an upload whose chunks turn out to be lost or damaged

Ids = tuple[Sequence[str] | None, Sequence[str] | None]


@dataclass(frozen=True, kw_only=True)
class StoredSource(View):
    """Some samples and markers of a stored cohort."""

    parent: models.CohortInfo

    @property
    def changed(self) -> bool:
        return self.steps[-1].step != "stored"


class _Counted:
    """A stored cohort, which workers count."""

    def __init__(self, service: ServiceConnection, cohort: models.CohortInfo) -> None:
        self._service, self._cohort, self.markers = service, cohort, cohort.markers
        self._counts: dict[bytes, Numbers] = {}  # of all markers, by the rows that were counted

    def count_codes(self, rows: Numbers, columns: Numbers) -> Numbers:
        if (key := rows.tobytes()) not in self._counts:
            some = None if len(rows) == self._cohort.samples else rows
            self._counts[key] = count_calls(self._service, self._cohort, some)
        return self._counts[key][columns]

    def tally(self, rows: Numbers, weights: Weights) -> Numbers:
        batches = np.split(rows, range(models.MAX_TALLIED, len(rows), models.MAX_TALLIED))
        return np.concatenate(
            [tally_calls(self._service, self._cohort, each, weights) for each in batches], 1
        )


def fetch_labels(service: ServiceConnection, cohort: models.CohortInfo) -> models.Labels:
    labels, (samples, families) = _fetch_labels(service, cohort)
    return labels.model_copy(
        update={"samples": samples and list(samples), "families": families and list(families)}
    )


def _fetch_labels(
    service: ServiceConnection, cohort: models.CohortInfo, omit_ids: bool = False, omit_markers: bool = False
) -> tuple[models.Labels, Ids]:
    """The labels, and apart from them the IIDs and FIDs. Those that lie in blocks are fetched as needed."""
    path, query = f"/cohorts/{cohort.id}", {"omit_ids" if omit_ids else "omit_id_blocks": True}
    due = cohort.label_digests.copy()
    if omit_markers:
        query["omit_markers"] = True
        del due["markers"]
    for _ in range(TRIES):
        labels = service.call(models.Labels, "GET", f"{path}/labels", query=query, work_s=1)
        if omit_ids and has_markers(cohort, labels):
            return labels, (None, None)
        if (digests := label_digests.of_labels(labels)) == due:
            return labels, (labels.samples, labels.families)
        digest = cohort.label_digests.get("samples", "")
        if "samples" not in labels.model_fields_set and digests | {"samples": digest} == due:
            blocks = ids.open_blocks(service, path, cohort.samples, digest)
            return labels, (IdList(blocks), IdList(blocks, families=True) if blocks.have_families() else None)
    raise Corrupt(f"the labels of cohort {cohort.id} are not those that were uploaded; {FAULTY_COORDINATOR}")


def open_stored(
    service: ServiceConnection,
    cohort: models.CohortInfo,
    missing: Missing,
    *,
    omit_ids: bool = False,
    likely: list[Marker] | None = None,
) -> StoredSource:
    """If the cohort's markers are the `likely` ones, they are not fetched."""
    known = likely if likely and _are_its_markers(likely, cohort) else None
    labels, (samples, families) = _fetch_labels(service, cohort, omit_ids, omit_markers=bool(known))
    earlier = (Step(**dict(step)) for step in labels.steps)
    stored = Step("stored", f"{cohort.id} (BLAKE3 {cohort.digest})", cohort.samples, cohort.markers, {})
    return StoredSource.of(
        _Counted(service, cohort),
        np.arange(cohort.samples),
        name=f"cohort {cohort.name or cohort.id!r}",
        missing=missing,
        labels=SourceLabels(
            samples, families, known or _markers(labels.markers, cohort.markers), labels.pedigree
        ),
        files=tuple(labels.sources),
        report={what: count for what, count in (labels.alignment or {}).items() if isinstance(count, int)},
        steps=(*earlier, stored),
        parent=cohort,
    )


def _are_its_markers(markers: list[Marker], cohort: models.CohortInfo) -> bool:
    """Only markers that have both alleles come back from the service just as they were sent."""
    if len(markers) != cohort.markers or not cohort.has_marker_labels:
        return False
    lists = lists_of(markers)
    try:  # a fifth of the time that the model takes. Should it ever write other JSON, they are only fetched
        text = msgspec.json.encode(lists)
    except (TypeError, UnicodeError):
        return False
    return (
        all(lists.get("counted", [""]))
        and all(lists.get("other", [""]))
        and chunks.digest(text) == cohort.label_digests["markers"]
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
        raise _miscounted(cohort)
    return counts


def tally_calls(
    service: ServiceConnection, cohort: models.CohortInfo, rows: Numbers, weights: Weights
) -> Numbers:
    """(lists, rows, 3), as workers have tallied these samples."""
    if sum(map(len, texts := list(map(numbers.to_text, weights)))) > WEIGHTS_BYTES:
        used = np.flatnonzero((weights != SKIPPED).any(axis=0))
        early = np.arange(cohort.markers) < used[len(used) // 2]
        one, other = (
            tally_calls(service, cohort, rows, np.where(half, weights, SKIPPED)) for half in (early, ~early)
        )
        return one + other
    asked = models.TallyRequest(rows=numbers.to_text(rows), weights=texts)
    path, work_s = f"/cohorts/{cohort.id}/tallies", _work_s(cohort, rows)
    answer = service.call(models.Tallies, "POST", path, asked, work_s=work_s)
    hets, missed, high, low = (
        numbers.from_text(each, len(weights) * len(rows)).reshape(len(weights), len(rows))
        for each in (answer.heterozygous, answer.missing, answer.weight_high, answer.weight_low)
    )
    tallies = np.stack([hets, missed, (high << WEIGHT_BITS) + low], axis=2)
    if f"{count_sums.of_tallies(cohort.digest, weights, rows, tallies):016x}" != answer.checksum:
        raise _miscounted(cohort)
    return tallies


def _miscounted(cohort: models.CohortInfo) -> Corrupt:
    return Corrupt(
        f"the counts of cohort {cohort.id} are not what the workers counted; try again, and tell the "
        "operator, since a coordinator's memory may be faulty"
    )


def derive(
    service: ServiceConnection,
    source: StoredSource,
    *,
    name: str | None,
    shared: bool,
    progress: Progress | None,
) -> models.CohortInfo:
    """Stores what has been chosen as a cohort of this user's.

    An unnamed, private one is a view. It is made once, and found again until it is given a name.
    """
    refuse_stored_missing(source)
    lists = source.rows, source.columns, np.flatnonzero(source.swapped)
    choice = b"" if name or shared else choices.encode(choices.Choice(*map(numbers.compress, lists)))
    make = partial(_make_chunks, service, [source.parent], *lists, progress)
    recipe = [numbers.to_text(each) for each in (source.rows, source.columns, source.swapped)]
    return _store(service, source, source.parent, make, recipe, choice, name=name, shared=shared)


def stack(
    service: ServiceConnection,
    source: Source,
    parts: Sequence[models.CohortInfo],
    parent: models.CohortInfo,
    *,
    name: str,
    progress: Progress | None,
) -> models.CohortInfo:
    """Stores all samples of two cohorts with the same markers as one, with the labels of `source`."""
    lists = np.arange(source.samples), np.arange(source.markers), np.arange(0)
    make = partial(_make_chunks, service, parts, *lists, progress)
    return _store(
        service, source, parent, make, [part.digest for part in parts], b"", name=name, shared=False
    )


def _store(
    service: ServiceConnection,
    source: Source,
    parent: models.CohortInfo,
    make_chunks: Callable[[models.Upload], list[str]],
    recipe: Sequence[str],
    choice: bytes,
    *,
    name: str | None,
    shared: bool,
) -> models.CohortInfo:
    """Begins an upload, has workers make its chunks, and completes it. With a `choice`, it is a view.

    `recipe` says what the chunks are made of. The upload's key follows from it, so a command that is run
    again takes over the upload that it had left, and no more of the quota.
    """
    whole = validated(models.Completion, digests=[], labels=labels_of(source), name=name, shared=shared)
    completion, id_blocks = ids.set_apart(whole)
    request = models.NewUpload(
        key=chunks.digest(" ".join([parent.id, *recipe, completion.model_dump_json()]).encode()),
        samples=source.samples,
        markers=source.markers,
        parent=parent.id,
        view=models.NewView(digest=chunks.digest(choice), size=len(choice)) if choice else None,
    )
    upload = service.call(models.Upload, "POST", "/uploads", request)
    while upload.cohort and not choice:  # an earlier run has ended, and only a view is found again
        request = request.model_copy(update={"key": chunks.digest(f"{request.key} {upload.id}".encode())})
        upload = service.call(models.Upload, "POST", "/uploads", request)
    # Commands with the same filters share an unnamed upload, and one that is refused gives it up.
    may_pass = ("bad-input",) if name or shared else ("bad-input", "not-found")
    tries = 0
    while not (cohort := upload.cohort):
        tries += 1
        try:
            with ids.sending(service, upload.id, completion.ids, id_blocks):
                digests = make_chunks(upload)
            body = completion.model_copy(
                update={"digests": digests, "namings": upload.namings, "choice": choice.decode()}
            )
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
        upload = service.call(models.Upload, "POST", "/uploads", request)
    return with_labels(service, cohort, label_digests.of_labels(whole.labels), is_own=bool(name or shared))


def _make_chunks(
    service: ServiceConnection,
    cohorts: Sequence[models.CohortInfo],
    all_rows: Numbers,
    chosen: Numbers,
    turned: Numbers,
    progress: Progress | None,
    upload: models.Upload,
) -> list[str]:
    """Returns the digests of the chunks that workers make of these rows and markers of one cohort, or two."""
    parent, step, digests = cohorts[0], chunks.chunk_rows(len(chosen)), list[str]()
    columns, swapped = numbers.to_text(chosen), numbers.to_text(turned)
    markers = receipts.of_markers("".join(each.digest for each in cohorts), parent.markers, chosen, turned)
    for first in range(0, upload.chunks, BATCH):
        rows = all_rows[first * step : (first + BATCH) * step]
        asked = models.Derivation(
            first_chunk=first, rows=numbers.to_text(rows), columns=columns, swapped=swapped
        )
        if cohorts[1:]:
            asked = asked.model_copy(update={"cohorts": (parent.id, cohorts[1].id)})
        path, work_s = f"/uploads/{upload.id}/derive", _work_s(parent, rows)
        made = service.call(
            models.DerivedChunks, "POST", path, asked, query={"receipts": True}, work_s=work_s
        )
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


def counting_s(cohort: models.CohortInfo) -> float:
    """How long a healthy service may take to count the whole cohort."""
    return _work_s(cohort, np.arange(cohort.samples))


def copying_s(cohort: models.CohortInfo) -> float:
    """Naming, sharing or appending to a view first stores its chunks."""
    return 2 * counting_s(cohort) if cohort.view else 0


def _work_s(parent: models.CohortInfo, rows: Numbers) -> float:
    """Two workers read each of the parent's chunks that has any of these samples."""
    touched = len(np.unique(rows // chunks.chunk_rows(parent.markers)))
    return 2 + 2 * touched * chunks.CHUNK_BYTES / CONFIRMED_BYTES_S


def refuse_stored_missing(source: StoredSource) -> None:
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
    collects = gc.isenabled()
    gc.disable()  # or going through the growing list again and again takes four times as long as making it
    try:
        return markers_from(lists.names or [UNNAMED] * count, *places, *alleles)
    finally:
        if collects:
            gc.enable()
