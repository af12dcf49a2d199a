"""Completes views, and gives one chunks of its own when it is to be named, shared or appended to.

A view has the index and the hash that a copy would have, and two machines have agreed on each of its digests.
Only its chunks are not stored. Workers make them from the parent's, and hold them against those digests.
"""

from collections.abc import Sequence

import msgspec

from kinmul.coordinator.cohorts import choosing
from kinmul.coordinator.cohorts.confirming import stored_digests
from kinmul.coordinator.service import Service
from kinmul.data import chunks
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.integrity import bucket, marks
from kinmul.ledger.records.cohorts import UploadRecord
from kinmul.planning.plan import CohortFacts, ViewOf
from kinmul.protocol import choices
from kinmul.protocol.tasks import Derive
from kinmul.store import keys
from kinmul.store.client import GivenUp


async def confirm(
    service: Service, upload: UploadRecord, parent: CohortFacts, digests: Sequence[str], choice: bytes
) -> CohortFacts:
    """Stores the index and the choice. Workers' caches go by digests, so each must have been derived here."""
    if upload.choice != choice_name(chunks.digest(choice), len(choice)):
        raise Refused("bad-input", "a view's choice must have the digest and the size that began it")
    counted = {
        each.chunk: (each.max_square_norm, each.missing)
        for each in await service.ledger.upload_chunks.noted(upload.id)
        if each.max_square_norm is not None
        and each.missing is not None
        and each.digest == digests[each.chunk]
    }
    if lacking := len(digests) - len(counted):
        raise Refused("bad-input", f"{lacking:,} chunks of this view have not been derived; derive them")
    facts = CohortFacts(
        id=upload.id,
        digest=chunks.cohort_digest(upload.samples, upload.markers, digests),
        samples=upload.samples,
        markers=upload.markers,
        max_square_norm=max(norm for norm, _ in counted.values()),
        missing=sum(missing for _, missing in counted.values()),
        view=(view := ViewOf(parent, chunks.digest(choice))),
    )
    await service.aside(
        _requests, facts, parent, choice
    )  # which refuses a choice that no worker could follow
    if first := parent.view:  # so that workers never make chunks from chunks that they must first make
        earlier = await _read(service, parent, first.choice)
        choice = await service.aside(choices.compose, earlier, parent.samples, parent.markers, choice)
        facts = msgspec.structs.replace(facts, view=(view := ViewOf(first.parent, chunks.digest(choice))))
    index = chunks.write_index(upload.samples, upload.markers, digests)
    for digest, data in (facts.digest, index), (view.choice, choice):
        await service.store.put(keys.cohort_chunk(upload.id, digest), data, check=True)
    return facts


def choice_name(digest: str, size: int) -> str:
    """As the ledger has it. The size is what the upload was charged for."""
    return f"{digest} {size}"


async def make_real(service: Service, user: str, cohort: CohortFacts) -> None:
    """Does nothing unless this cohort of the user's is a view.

    Its own views are copied with it, since they read its parent's chunks, and must now outlive those too.
    """
    if not cohort.view:
        return
    records, charged = service.ledger.views, list[tuple[str, int]]()
    family = [cohort, *await records.views_of(cohort.id)]
    try:
        for view in family:
            await records.charge(user, view.id, size := view.samples * chunks.row_bytes(view.markers))
            charged.append((view.id, size))
        for view in family:
            await store_chunks(service, user, view, slice(None))
    except Refused:
        for each in charged:
            await records.refund(user, *each)
        raise
    await marks.mark(service.ledger.marks, service.store)
    for each in reversed(charged):  # so that another try finds those that this one leaves
        if not await records.detach(user, *each):  # it was filtered again meanwhile
            await make_real(service, user, cohort)
            return


async def store_chunks(service: Service, user: str, cohort: CohortFacts, which: slice) -> None:
    """Does nothing unless the cohort is a view, which it then still is."""
    if not (view := cohort.view):
        return
    await bucket.claim(service.ledger, service.store)
    index, choice = [await _read(service, cohort, digest) for digest in (cohort.digest, view.choice)]
    requests = await service.aside(_requests, cohort, view.parent, choice)
    answers = await service.runner.deriver.derive(user, requests[which])
    if [answer.split()[0] for answer in answers] != (digests := chunks.read_index(index)[which]):
        raise _spoilt(cohort, "does not follow from its parent")
    # The store may have come back on an old disk meanwhile, or a worker may still write to a former one.
    if not set(digests) <= await stored_digests(service.store, cohort.id):
        raise Unavailable(f"the store lacks chunks that were just made for cohort {cohort.id}; try again")


async def _read(service: Service, view: CohortFacts, digest: str) -> chunks.Bytes:
    try:
        return (
            await bucket.read_chunk(service.ledger, service.store, keys.cohort_chunk(view.id, digest))
        ).packed
    except GivenUp as error:
        raise Unavailable(f"view {view.id} is out of reach: {error}") from None
    except Corrupt as error:
        raise _spoilt(view, f"is damaged ({error})") from None


def _spoilt(view: CohortFacts, how: str) -> Refused:
    return Refused("bad-input", f"view {view.id} {how}; delete it, and filter again")


def _requests(view: CohortFacts, parent: CohortFacts, encoded: chunks.Bytes) -> list[Derive]:
    choice = choices.decode(encoded)
    if len(rows := choosing.rows_of(choice.rows, parent)) != view.samples:
        raise Refused("bad-input", f"the view has {view.samples:,} samples, not {len(rows):,}")
    markers = choosing.markers_of(choice.columns, choice.swapped, parent, view.markers)
    return choosing.requests_for(view.id, 0, parent, rows, markers, view.markers)
