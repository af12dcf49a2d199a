"""Where things lie in the store. Each cohort, table and upload has a prefix that is deleted as a whole.

A DELETE that timed out can take effect minutes later, so a prefix that was deleted is never used again.
Each has a random ID in it, and the same data gets another when it comes back. Only a restore keeps the IDs,
and so it needs another bucket (`claims`).
"""

import re

from kinmul.data import chunks

STAGING = "staging/"
PROBES = "probes/"  # a few bytes that show whether the store works
LEDGERS = "ledgers/"  # a marker for each ledger that has put data into the bucket
OWN_MARKER = f"{LEDGERS}own"  # what a worker asks for, since it does not know its ledger's name
DELETED = "deleted/"  # a note for each cohort or table that was deleted from the bucket
MARKS = "marks/"  # how far the ledger had got
RESTORES = "restores/"  # for each restore into it, the first snapshot of its history, and a list of prefixes
PLACES = 3  # if a tenth of the writes meet a slow node, one in a thousand does so in all of these
DATA = ("cohorts/", STAGING, "tables/")


def staging_of(cohort_id: str) -> str:
    return f"{STAGING}{cohort_id}/"


def staged(cohort_id: str, index: int) -> str:
    """Where earlier versions kept a chunk until it was confirmed. It is still collected there."""
    return f"{staging_of(cohort_id)}{index}"


def chunks_of(cohort_id: str) -> str:
    return f"cohorts/{cohort_id}/"


def cohort_chunk(cohort_id: str, digest: str) -> str:
    """A chunk of a cohort, or its index."""
    return f"{chunks_of(cohort_id)}{digest}"


def places_of(key: str) -> list[str]:
    """Where an object may lie. A late write of an input chunk is raced under further keys of its prefix."""
    if not (key.startswith("cohorts/") and (digest := digest_of(key))):
        return [key]
    return [key, *(f"{prefix_of(key)}/{place}/{digest}" for place in range(1, PLACES))]


def table_tile(job_id: str, digest: str) -> str:
    return f"tables/{job_id}/{digest}"


def prefix_of(key: str) -> str:
    """As a tombstone names it, such as 'tables/ID'."""
    return "/".join(key.split("/")[:2])


def digest_of(key: str) -> str | None:
    """The BLAKE3 digest of the bytes under `key`, if it is named by one. See `holds` for input chunks."""
    name = key.rpartition("/")[2]
    return name if re.fullmatch("[0-9a-f]{64}", name) else None


def holds(key: str, data: chunks.Bytes, digest: str | None) -> bool:
    """Whether an object has this digest. An input chunk's is that of its packed bytes."""
    if digest and key.startswith("cohorts/"):
        return chunks.expand(data, digest) is not None
    return chunks.digest(data) == digest
