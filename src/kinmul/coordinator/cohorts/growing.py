"""Making a new version of a cohort from its newest one and an upload. See journal/cohorts-that-grow.md.

The upload has the *seam*, which is the rows of the base's last chunk if that is not full, and then the batch.
"""

from kinmul.data import chunk_counts, chunks
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.integrity import bucket
from kinmul.ledger import Ledger
from kinmul.ledger.records.cohorts import OUT_OF_REACH
from kinmul.planning.plan import CohortFacts, Version
from kinmul.protocol.models import SEND_AGAIN
from kinmul.store import keys
from kinmul.store.client import GivenUp, Store

MOST_BATCHES = 4096  # every plan lists them, in 35 bytes each


def seam_rows(base: CohortFacts) -> int:
    return base.samples % chunks.chunk_rows(base.markers)


async def read_seam(ledger: Ledger, store: Store, base: CohortFacts) -> bytes:
    return (await _split(ledger, store, base))[1] if seam_rows(base) else b""


async def first_new_chunk(ledger: Ledger, store: Store, base: CohortFacts, grown: CohortFacts) -> str:
    """The digest of the chunk that begins with the seam."""
    digests = chunks.read_index(await _read(ledger, store, grown.id, grown.digest))
    return digests[base.samples // chunks.chunk_rows(base.markers)]


async def require_sound(ledger: Ledger, base: CohortFacts) -> None:
    """A new version shares its base's chunks, so it is not confirmed while one is known to be unreadable."""
    if not (damage := await ledger.scrubbing.known_damage(base.id)):
        return
    if damage.startswith(OUT_OF_REACH):
        raise Unavailable(f"nothing was appended, since cohort {base.id} {damage}; try again later")
    raise Refused(
        "bad-input", f"nothing was appended, since cohort {base.id} is damaged ({damage}); upload it again"
    )


async def grow(
    ledger: Ledger, store: Store, base: CohortFacts, upload: CohortFacts, digests: list[str]
) -> CohortFacts:
    """Stores the new version's index. `upload` has been confirmed with these digests."""
    shared, seam = await _split(ledger, store, base)
    counted_twice = 0
    if seam:
        if (await _read(ledger, store, upload.id, digests[0]))[: len(seam)] != seam:
            raise Refused("bad-input", f"the chunks do not begin with the upload's seam; {SEND_AGAIN}")
        counted_twice = chunk_counts.count(seam, base.markers, chunks.digest(seam)).missing
    whole = base.samples - seam_rows(base) + upload.samples, base.markers, shared + digests
    digest = chunks.cohort_digest(*whole)
    await store.put(keys.cohort_chunk(upload.id, digest), chunks.write_index(*whole), check=True)
    return CohortFacts(
        id=upload.id,
        digest=digest,
        samples=whole[0],
        markers=base.markers,
        max_square_norm=max(base.max_square_norm, upload.max_square_norm),
        missing=max(0, base.missing - counted_twice) + upload.missing,
        earlier=(*(base.earlier or ()), Version(base.id, base.samples)),
    )


async def _split(ledger: Ledger, store: Store, base: CohortFacts) -> tuple[list[str], bytes]:
    """The digests of its full chunks, and its seam."""
    digests = chunks.read_index(await _read(ledger, store, base.id, base.digest))
    return (
        (digests[:-1], await _read(ledger, store, base.id, digests[-1]))
        if seam_rows(base)
        else (digests, b"")
    )


async def _read(ledger: Ledger, store: Store, cohort_id: str, digest: str) -> bytes:
    try:
        return bytes((await bucket.read_chunk(ledger, store, keys.cohort_chunk(cohort_id, digest))).packed)
    except GivenUp as error:
        raise Unavailable(
            f"nothing was appended, since cohort {cohort_id} is out of reach: {error}"
        ) from None
    except Corrupt as error:
        raise Refused(
            "bad-input",
            f"nothing was appended, since cohort {cohort_id} was deleted meanwhile or is damaged: {error}",
        ) from None
