"""Uploads, and the cohorts that they become. Every query names the user, so an ID alone grants nothing."""

import secrets
from datetime import datetime
from typing import Literal

import msgspec

from kinmul.config import Policy
from kinmul.errors import Refused
from kinmul.ledger.database import Database, as_json
from kinmul.ledger.limits import ONE_AT_A_TIME, WITHIN_QUOTA, over_quota
from kinmul.scheduling.plan import Cohort

OPEN_UPLOADS = 1000  # for each user
LISTED = 10_000


class PackedLabels(msgspec.Struct, frozen=True):
    """Labels as the API packed them. Equal digests spare it from comparing the labels themselves."""

    label_digests: dict[str, str]
    sample_labels: bytes
    marker_labels: bytes


class UploadRecord(msgspec.Struct, frozen=True):
    id: str
    state: Literal["staging", "ready"]
    samples: int
    markers: int
    fresh: bool = False  # made by this very call


class CohortRecord(msgspec.Struct, frozen=True):
    facts: Cohort
    user: str
    name: str | None
    shared: bool
    size_bytes: int
    label_digests: dict[str, str]
    created_at: datetime
    revision: int


_RECORD = (
    "facts, user_name AS user, name, shared, size_bytes, label_digests, touched_at AS created_at, revision"
)
VISIBLE = "state = 'ready' AND (user_name = %(user)s OR shared)"
_OWN = "id = %(id)s AND user_name = %(user)s"
_OPEN = "(SELECT count(*) FROM cohorts WHERE user_name = %(user)s AND state = 'staging')"

_BEGIN = f"""
{ONE_AT_A_TIME}
UPDATE cohorts SET touched_at = now() WHERE user_name = %(user)s AND key = %(key)s AND state = 'staging';
INSERT INTO cohorts (id, user_name, key, samples, markers, size_bytes)
SELECT %(id)s, %(user)s, %(key)s, %(samples)s, %(markers)s, %(size)s
WHERE {_OPEN} < {OPEN_UPLOADS} AND {WITHIN_QUOTA} ON CONFLICT DO NOTHING;
SELECT id, state, samples, markers, id = %(id)s AS fresh FROM cohorts
WHERE user_name = %(user)s AND key = %(key)s
"""

_COMPLETE = f"""
WITH completed AS (
    UPDATE cohorts SET state = 'ready', name = %(name)s, shared = %(shared)s, facts = %(facts)s,
        label_digests = %(digests)s, sample_labels = %(samples)s, marker_labels = %(markers)s,
        size_bytes = size_bytes + %(label_bytes)s,
        touched_at = clock_timestamp(), shared_at = clock_timestamp()
    WHERE {_OWN} AND state = 'staging' RETURNING id
)
INSERT INTO graves SELECT 'staging/' || id FROM completed ON CONFLICT DO NOTHING;
SELECT {_RECORD} FROM cohorts WHERE {_OWN} AND state = 'ready'
"""

# What looks like an ID is never taken for a name. One's own cohorts outrank the shared, and the first to
# share a name keeps it. Otherwise anybody could slip their genotypes into other people's scripts.
_FIND = f"""
SELECT found.*, reference FROM unnest(%(references)s::text[]) AS reference, LATERAL (
    SELECT {_RECORD} FROM cohorts
    WHERE {VISIBLE} AND (id = reference OR (name = reference AND reference !~ '^c-[0-9a-f]{{20}}$'))
    ORDER BY user_name = %(user)s DESC, min(shared_at) OVER (PARTITION BY user_name), touched_at DESC
    LIMIT 1) AS found
"""


class Cohorts:
    def __init__(self, database: Database, policy: Policy) -> None:
        self._database = database
        self._policy = policy

    async def begin(self, user: str, key: str, samples: int, markers: int, size: int) -> UploadRecord:
        """The user's upload with this key, which is made if there is none."""
        quota = self._policy.quota_bytes
        values = {"user": user, "key": key, "samples": samples, "markers": markers, "size": size}
        values |= {"id": f"c-{secrets.token_hex(10)}", "quota": quota}
        for upload in await self._database.read(UploadRecord, _BEGIN, values):
            return upload
        [row] = await self._database.run(f"SELECT stored_bytes(%(user)s) AS stored, {_OPEN} AS open", values)
        if quota and row["open"] < OPEN_UPLOADS:
            raise over_quota("cohort", size, row["stored"], quota)
        raise Refused(
            "no-room",
            f"you have {OPEN_UPLOADS} unfinished uploads, which is the limit; complete or delete some, or "
            f"wait {self._policy.abandon_uploads_s:g} s for them to be dropped",
        )

    async def touch(self, user: str, upload_id: str) -> UploadRecord | None:
        """The upload, which now counts as alive."""
        sql = f"""
            UPDATE cohorts SET touched_at = now()
            WHERE {_OWN} AND state = 'staging' AND touched_at < now() - interval '1 s';
            SELECT id, state, samples, markers FROM cohorts WHERE {_OWN} AND state IN ('staging', 'ready')"""
        return next(iter(await self._database.read(UploadRecord, sql, {"user": user, "id": upload_id})), None)

    async def complete(
        self, user: str, facts: Cohort, labels: PackedLabels, name: str | None, shared: bool
    ) -> CohortRecord | None:
        """The cohort as the first completion left it, or None if the upload was dropped meanwhile."""
        values = {
            "id": facts.id,
            "user": user,
            "name": name,
            "shared": shared,
            "facts": as_json(facts),
            "digests": as_json(labels.label_digests),
            "samples": labels.sample_labels,
            "markers": labels.marker_labels,
            "label_bytes": len(labels.sample_labels) + len(labels.marker_labels),
        }
        return next(iter(await self._database.read(CohortRecord, _COMPLETE, values)), None)

    async def find(self, user: str, *references: str) -> dict[str, CohortRecord]:
        """The cohort that each ID or name means to this user, where it means one."""
        rows = await self._database.run(_FIND, {"user": user, "references": list(references)})
        return {row["reference"]: msgspec.convert(row, CohortRecord) for row in rows}

    async def visible(self, user: str) -> list[CohortRecord]:
        sql = f"SELECT {_RECORD} FROM cohorts WHERE {VISIBLE} ORDER BY touched_at DESC LIMIT {LISTED}"
        return await self._database.read(CohortRecord, sql, {"user": user})

    async def labels(self, user: str, cohort_id: str) -> PackedLabels | None:
        sql = (
            f"SELECT label_digests, sample_labels, marker_labels FROM cohorts WHERE id = %(id)s AND {VISIBLE}"
        )
        return next(iter(await self._database.read(PackedLabels, sql, {"user": user, "id": cohort_id})), None)

    async def change(
        self, user: str, cohort_id: str, name: str | None, shared: bool | None, revision: int | None = None
    ) -> CohortRecord | None:
        """None also if a `revision` is given and the cohort is no longer at it."""
        sql = f"""
            UPDATE cohorts SET name = coalesce(%(name)s, name), shared = coalesce(%(shared)s, shared),
                shared_at = CASE WHEN %(name)s IS NULL AND shared THEN shared_at ELSE clock_timestamp() END,
                revision = revision + 1
            WHERE {_OWN} AND state = 'ready' AND revision = coalesce(%(revision)s, revision)
            RETURNING {_RECORD}"""
        values = {"user": user, "id": cohort_id, "name": name, "shared": shared, "revision": revision}
        return next(iter(await self._database.read(CohortRecord, sql, values)), None)

    async def delete(self, user: str, cohort_id: str) -> bool:
        """Hides a cohort or an upload at once. Its chunks go when no unfinished job needs them."""
        sql = f"""
            UPDATE cohorts SET state = 'deleted', key = NULL
            WHERE {_OWN} AND state IN ('staging', 'ready') RETURNING 1"""
        return bool(await self._database.run(sql, {"user": user, "id": cohort_id}))
