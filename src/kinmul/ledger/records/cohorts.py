"""Uploads, and the cohorts that they become. Every query names the user, so an ID alone grants nothing."""

from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from functools import partial
from typing import Any, Literal

import msgspec

from kinmul.config import PolicySettings
from kinmul.data.endings import named_like_files
from kinmul.errors import Refused, Unavailable
from kinmul.ledger.access.audit import LOG, logging_read, was_read
from kinmul.ledger.access.sharing import (
    IN_TURN,
    is_shared,
    newest_shared,
    record_names,
    revise_versions,
    shared_with,
)
from kinmul.ledger.database import PLAN_AFRESH, Database, Row, as_json
from kinmul.ledger.idempotency import FRESH, IS_FRESH, asked_by
from kinmul.ledger.lineage import lineage_of, ready_versions
from kinmul.ledger.records.limits import ONE_AT_A_TIME, WITHIN_QUOTA, over_quota
from kinmul.ledger.records.room import OPEN_BYTES, RESERVING, ROOM_LEFT, UPLOAD_FITS, store_full
from kinmul.ledger.records.scrubbing import DUE_COHORTS, TAKEN
from kinmul.planning.plan import CohortFacts

OPEN_UPLOADS = 1000  # for each user
LISTED = 10_000
OUT_OF_REACH = "could not be read"  # how the scrub's finding begins if the cohort may well be sound
READ_AGAIN_S = 600


class PackedLabels(msgspec.Struct, frozen=True):
    """Labels as the API packed them. Equal digests spare it from comparing the labels themselves."""

    label_digests: dict[str, str]
    sample_labels: bytes
    marker_labels: bytes
    names_alleles: bool = False  # as in `CohortRecord`


class UploadRecord(msgspec.Struct, frozen=True):
    id: str
    state: Literal["staging", "ready", "deleted", "inherited"]
    samples: int
    markers: int
    parent: str | None = None
    borrowed_from: str | None = None
    choice: str | None = None  # if it is a view
    fresh: bool = False  # made by this very call
    namings_seen: int = 0  # how often the user had given a name when it first began
    namings: int = 0  # and by now
    base: CohortFacts | None = None  # that it is appended to. Its `samples` then begin with that one's seam
    unreserved_bytes: int = 0  # its size, while it may stem from a late copy of a request


class CohortRecord(msgspec.Struct, frozen=True):
    facts: CohortFacts
    user: str
    name: str | None
    shared: bool
    size_bytes: int
    label_digests: dict[str, str]
    created_at: datetime
    revision: int
    source: str | None
    shared_with: list[str]
    parent: str | None  # the cohort that it was derived from
    borrowed_from: str | None  # another user's that it descends from
    batch_digest: str | None = None
    is_temporary: bool = False  # it holds numbers for a job, such as loadings
    lost_name: bool = False
    names_alleles: bool = False  # its labels are known to name the allele that each marker counts
    lineage: str | None = None  # the ID of its first version, if it has ever had several
    earlier_count: int | None = None  # in a list, `facts` may have only the first and the last of many

    @property
    def version(self) -> int:
        return 1 + (self.earlier_count or len(self.facts.earlier or ()))


def readable_by(user: str) -> str:
    """The condition that a cohort is this user's own, or shared with them."""
    return f"state = 'ready' AND (user_name = {user} OR shared OR {is_shared('id', user)})"


def not_withdrawn(derived: str, user: str) -> str:
    """The condition that the user may still read the colleague's genotypes from which a cohort was derived.

    A later version has those of an earlier one. But a cohort that never had a name goes with its parent.
    """
    return f"""(EXISTS (
            SELECT FROM cohorts original WHERE original.id = {derived}.borrowed_from AND {readable_by(user)}
            OFFSET 0)
        OR (EXISTS (
            SELECT FROM cohorts original, LATERAL (
                SELECT FROM cohorts later
                WHERE lineage = original.lineage AND samples > original.samples AND {readable_by(user)}
                OFFSET 0) AS heir
            WHERE original.id = {derived}.borrowed_from AND original.state = 'ready' OFFSET 0)
        OR may_read_heir({derived}.borrowed_from, {user})) AND (
            {derived}.name IS NOT NULL OR {derived}.lost_name
            OR (SELECT state = 'ready' FROM cohorts p WHERE p.id = {derived}.parent) IS TRUE))"""


_RECORD = f"""facts, user_name AS user, name, shared, size_bytes, label_digests, touched_at AS created_at,
    revision, source, parent, borrowed_from, batch_digest, is_temporary, lost_name,
    names_alleles, lineage, earlier_count, {shared_with("id")}"""
_NAMINGS = "(SELECT namings FROM users WHERE name = %(user)s)"
_UPLOAD = f"""id, state, samples - shared_samples AS samples, markers, parent, borrowed_from, namings_seen,
    choice, unreserved_bytes, {_NAMINGS} AS namings,
    (SELECT facts FROM cohorts b WHERE b.id = cohorts.base) AS base"""
# What was derived from another user's cohort is hidden from the moment that the original is.
_NOT_WITHDRAWN = f"(borrowed_from IS NULL OR {not_withdrawn('cohorts', '%(user)s')})"
VISIBLE = f"{readable_by('%(user)s')} AND {_NOT_WITHDRAWN}"
OWN = "id = %(id)s AND user_name = %(user)s"
_OPEN = "(SELECT count(*) FROM cohorts WHERE user_name = %(user)s AND state = 'staging')"

# The server draws the ID, so that a late copy of this call cannot bring back one that has been deleted.
_NEW_ID = "'c-' || left(encode(sha256(uuid_send(gen_random_uuid())), 'hex'), 20)"
# A batch whose cohort has been deleted and forgotten must not pass for an ordinary upload.
_HAS_LOST_BASE = (
    "(base IS NOT NULL AND NOT EXISTS (SELECT FROM cohorts b WHERE b.id = cohorts.base OFFSET 0))"
)
# Such a cohort gives up its key, so that the same filter makes a sound one.
_IS_DERIVED_AND_DAMAGED = f"parent IS NOT NULL AND base IS NULL AND NOT starts_with(damage, '{OUT_OF_REACH}')"
# The call may then be a late copy of one that was refused, or began a deleted cohort. That must take no room.
_KEY_IS_SPENT = "EXISTS (SELECT FROM idempotency_keys WHERE key = spent_key(%(user)s, %(key)s))"
_BEGIN = f"""
{ONE_AT_A_TIME}
{RESERVING}
UPDATE cohorts SET state = CASE state WHEN 'staging' THEN 'deleted' ELSE state END, key = NULL
WHERE user_name = %(user)s AND key = %(key)s AND CASE state
    WHEN 'staging' THEN {_HAS_LOST_BASE} WHEN 'ready' THEN {_IS_DERIVED_AND_DAMAGED}
    ELSE has_heir(id, lineage) IS NOT true END;
UPDATE cohorts SET touched_at = now() WHERE user_name = %(user)s AND key = %(key)s AND state = 'staging';
WITH made AS (
    INSERT INTO cohorts (id, user_name, key, samples, markers, size_bytes, parent, borrowed_from,
        namings_seen, base, choice, is_temporary, unreserved_bytes)
    SELECT {_NEW_ID}, %(user)s, %(key)s, %(samples)s, %(markers)s, %(size)s - unreserved, %(parent)s,
        %(borrowed_from)s, {_NAMINGS}, %(base)s, %(choice)s, %(temporary)s, unreserved
    FROM (SELECT CASE WHEN {_KEY_IS_SPENT} THEN %(size)s ELSE 0 END AS unreserved) AS room
    WHERE {_OPEN} < {OPEN_UPLOADS} AND {WITHIN_QUOTA} AND {UPLOAD_FITS} ON CONFLICT DO NOTHING
    RETURNING {_UPLOAD}
), refused AS (
    INSERT INTO idempotency_keys SELECT spent_key(%(user)s, %(key)s) WHERE NOT EXISTS (TABLE made)
        AND NOT EXISTS (SELECT FROM cohorts WHERE user_name = %(user)s AND key = %(key)s)
    ON CONFLICT DO NOTHING
)
SELECT *, true AS fresh FROM made
UNION ALL SELECT {_UPLOAD}, false FROM cohorts WHERE user_name = %(user)s AND key = %(key)s
ORDER BY fresh DESC
"""

_RESERVE = f"""
{ONE_AT_A_TIME}
{RESERVING}
UPDATE cohorts SET size_bytes = size_bytes + unreserved_bytes, unreserved_bytes = 0
WHERE {OWN} AND state = 'staging' AND {WITHIN_QUOTA} AND {UPLOAD_FITS};
SELECT 1 FROM cohorts WHERE {OWN} AND state = 'staging' AND unreserved_bytes > 0
"""
_STANDING = f"""SELECT stored_bytes(%(user)s) AS stored, {_OPEN} AS open, {OPEN_BYTES}::bigint AS open_bytes,
    {ROOM_LEFT}, {WITHIN_QUOTA} AS fits, {UPLOAD_FITS} AS has_room"""

IS_STAGING = f"EXISTS (SELECT FROM cohorts WHERE {OWN} AND state = 'staging')"
TOUCH = f"""UPDATE cohorts SET touched_at = now()
    WHERE {OWN} AND state = 'staging' AND touched_at < now() - interval '1 s';"""


def _given_since(namings: str) -> str:
    """The condition that the user has given the name to a cohort after so many namings."""
    return f"""EXISTS (
        SELECT FROM used_names WHERE user_name = %(user)s AND name = %(name)s AND naming > {namings})"""


def _naming(condition: str, changes: str, first: str = "", others: str = "false") -> str:
    """Changes a cohort that meets the condition. Another of the user's that bears its new name loses it.

    Both are locked in the order of their IDs, as when a job is accepted, and with them the `others`.
    """
    namesake = "user_name = %(user)s AND name = %(name)s AND state = 'ready' AND id <> %(id)s"
    return f"""
        {ONE_AT_A_TIME}
        SELECT count(*) FROM (
            SELECT FROM cohorts WHERE ({OWN}) OR ({namesake}) OR {others}
            ORDER BY id FOR NO KEY UPDATE) AS locked;
        UPDATE users SET namings = namings + 1 WHERE name = %(user)s AND %(name)s IS NOT NULL;
        {first}
        UPDATE cohorts SET name = NULL, lost_name = true, revision = revision + 1, namings_seen = {_NAMINGS}
        WHERE {namesake} AND EXISTS (SELECT FROM cohorts WHERE {OWN} AND {condition});
        WITH changed AS (
            UPDATE cohorts SET {changes}, namings_seen = {_NAMINGS} WHERE {OWN} AND {condition} RETURNING *
        ), used AS (
            INSERT INTO used_names SELECT user_name, name, namings_seen FROM changed WHERE name IS NOT NULL
            ON CONFLICT (user_name, name) DO UPDATE SET naming = excluded.naming WHERE %(name)s IS NOT NULL
        ), published AS (
            INSERT INTO shared_names SELECT name, user_name FROM changed WHERE name IS NOT NULL AND shared
            ON CONFLICT DO NOTHING
        ), logged AS (
            {LOG} SELECT %(user)s, action, id, %(user)s, detail
            FROM changed JOIN cohorts old USING (id), LATERAL (VALUES
                ('upload', NULL, old.state = 'staging'),
                ('share', '*', changed.shared AND NOT old.shared),
                ('unshare', '*', old.shared AND NOT changed.shared)) AS entries (action, detail, happened)
            WHERE happened
        )"""


_COMPLETED = """state = 'ready', name = %(name)s, shared = %(shared)s, facts = %(facts)s,
    view_of = nullif(%(view_of)s, parent), choice = %(choice)s || substring(choice FROM ' .*'),
    first_chunk = %(first_chunk)s, source = coalesce(
        (SELECT left(coalesce(p.name, p.source), 200) || ' (filtered)'
         FROM cohorts p
         WHERE p.id = cohorts.parent AND NOT cohorts.is_temporary AND cohorts.samples <= p.samples),
        %(source)s),
    label_digests = %(digests)s, sample_labels = %(samples)s, marker_labels = %(markers)s,
    names_alleles = %(names_alleles)s, size_bytes = size_bytes + %(size)s, touched_at = clock_timestamp()"""
# A view may read its grandparent's chunks only while its parent does, or it would be deleted with those.
_CAN_BE_READ = """(nullif(%(view_of)s, parent) IS NULL
    OR (SELECT state IN ('ready', 'inherited') FROM cohorts viewed WHERE viewed.id = %(view_of)s)
    AND (SELECT p.facts -> 'view' IS NOT NULL FROM cohorts p WHERE p.id = cohorts.parent))"""
_IN_TIME = f"""state = 'staging' AND base IS NULL AND NOT {_given_since("%(namings)s")} AND {WITHIN_QUOTA}
    AND {_CAN_BE_READ}"""
_COMPLETE = f"""
{_naming(_IN_TIME, _COMPLETED)}
INSERT INTO tombstones SELECT 'staging/' || id FROM changed ON CONFLICT DO NOTHING;
DELETE FROM upload_chunks WHERE upload_id = %(id)s AND NOT {IS_STAGING};
SELECT {_RECORD} FROM cohorts WHERE {OWN} AND state = 'ready'
"""


def _newest(cohort: str) -> str:
    return f"(SELECT id FROM ({ready_versions(cohort)}) AS ready ORDER BY samples DESC LIMIT 1)"


# An upload whose base is no longer the newest version is dropped. Whoever deletes the base waits for its row,
# so the collector sees the new version before the base's end. Shares pass on, so it takes turns with those.
_OF_BASE = "FROM cohorts b WHERE b.id = %(base)s"
_APPENDED = f"""state = 'ready', facts = %(facts)s, batch_digest = %(batch)s,
    (shared, source, lineage, first_chunk) = (
        SELECT b.shared, b.source, coalesce(b.lineage, b.id), coalesce(%(first_chunk)s, b.first_chunk)
        {_OF_BASE}),
    samples = %(total)s, shared_samples = %(total)s - samples, checked_at = (SELECT b.checked_at {_OF_BASE}),
    label_digests = %(digests)s, sample_labels = %(samples)s, marker_labels = %(markers)s,
    names_alleles = (SELECT b.names_alleles {_OF_BASE}), chunk_bytes = size_bytes - id_bytes,
    size_bytes = size_bytes + %(size)s, touched_at = clock_timestamp()"""
# By this very transaction, so that a late copy of the call moves no name.
_JUST_GROWN = f"""EXISTS (
    SELECT FROM cohorts WHERE {OWN} AND state = 'ready' AND xmin = pg_current_xact_id()::xid)"""
_APPEND = f"""
{IN_TURN}
{ONE_AT_A_TIME}
SELECT FROM cohorts WHERE id IN (%(id)s, %(base)s) ORDER BY id FOR NO KEY UPDATE;
UPDATE cohorts SET state = 'deleted', key = NULL
WHERE {OWN} AND state = 'staging' AND base IS DISTINCT FROM {_newest("%(base)s")};
WITH grown AS (
    UPDATE cohorts SET {_APPENDED} WHERE {OWN} AND state = 'staging' AND base = %(base)s AND {WITHIN_QUOTA}
    RETURNING id, shared, touched_at
), passed_on AS (
    INSERT INTO shares SELECT id, recipient, owner, kind, touched_at FROM grown, shares
    WHERE subject = %(base)s RETURNING recipient
), named AS (
    UPDATE users SET namings = namings + 1 WHERE name = %(user)s AND EXISTS (TABLE grown)
) {LOG} SELECT %(user)s, action, %(id)s, %(user)s, detail FROM (
    SELECT 'upload', NULL FROM grown UNION ALL SELECT 'share', '*' FROM grown WHERE shared
    UNION ALL SELECT 'share', recipient FROM passed_on) AS entries (action, detail);
WITH former AS (
    UPDATE cohorts b SET lineage = coalesce(b.lineage, b.id), name = NULL, revision = b.revision + 1,
        lost_name = b.lost_name OR b.name IS NOT NULL, namings_seen = {_NAMINGS},
        key = CASE WHEN b.parent IS NULL THEN b.key END
    FROM (SELECT name {_OF_BASE}) AS before WHERE b.id = %(base)s AND {_JUST_GROWN} RETURNING before.name
), used AS (
    UPDATE used_names SET naming = {_NAMINGS} WHERE user_name = %(user)s AND name = (TABLE former)
) UPDATE cohorts SET name = former.name, namings_seen = {_NAMINGS} FROM former WHERE id = %(id)s;
DELETE FROM upload_chunks WHERE upload_id = %(id)s AND NOT {IS_STAGING};
SELECT {_RECORD} FROM cohorts WHERE {OWN} AND state = 'ready'
"""

# A filter without a name finds its earlier copy by the key, and its caller may delete that as a scratch copy.
_CHANGED = """name = coalesce(%(name)s, name), shared = coalesce(%(shared)s, shared), revision = revision + 1,
    key = CASE WHEN parent IS NULL OR %(name)s IS NULL THEN key END"""
# If the name has been given since the cohort got its revision, the request may be older than that. It may
# also be a copy of one that was refused. A new revision voids every copy, and a caller who waits asks again.
_REFUSAL = "('change ' || %(id)s || ' ' || %(revision)s::text)"
_VOID_IF_LATE = f"""UPDATE cohorts SET revision = revision + 1, namings_seen = {_NAMINGS}
    WHERE {OWN} AND state = 'ready' AND revision = %(revision)s
        AND ({_given_since("namings_seen")}
            OR EXISTS (SELECT FROM idempotency_keys WHERE key = {_REFUSAL}));"""
_IS_AT_REVISION = f"SELECT 1 FROM cohorts WHERE {OWN} AND revision = %(revision)s"
_REFUSE_CHANGE = f"""
{ONE_AT_A_TIME}
INSERT INTO idempotency_keys SELECT {_REFUSAL} ON CONFLICT DO NOTHING;
{_IS_AT_REVISION}
"""
_AT_REVISION = "state = 'ready' AND revision = coalesce(%(revision)s, revision)"
_IS_ANOTHER_VERSION = "%(shared)s IS NOT NULL AND id <> %(id)s"  # which only a change of sharing concerns
_REVISE_OTHERS = "WITH " + revise_versions(
    f"{_IS_ANOTHER_VERSION} AND EXISTS (SELECT FROM cohorts WHERE {OWN} AND {_AT_REVISION})", "%(shared)s"
)
_OTHERS = f"id = ANY (ARRAY(SELECT id FROM ({ready_versions('%(id)s')}) AS v WHERE {_IS_ANOTHER_VERSION}))"
_CHANGE = f"""
{_naming(_AT_REVISION, _CHANGED, _VOID_IF_LATE + _REVISE_OTHERS, _OTHERS)},
received AS ({record_names("subject = %(id)s", "changed")})
SELECT {_RECORD} FROM changed
"""

# Filtering leaves copies that nobody has ever named, and whoever deletes a cohort means those too. Naming and
# completing take the user's lock as well, so none of them gets a name between being listed and being deleted.
# They are locked in the order of their IDs, as when a job is accepted. `garbage` deletes what other users
# have derived. A version without a name stands for the newest, which may just have taken the name from it,
# unless that has another name than the caller knows. An append keeps its key, since a later version may still
# have its batch. A second copy of a request finds in the audit log that the first has done its work.
_DELETE = f"""
{ONE_AT_A_TIME}
WITH RECURSIVE {FRESH}, versions AS ({ready_versions("%(id)s")} AND %(all_versions)s
), latest AS (
    SELECT other.* FROM versions given, versions other
    WHERE given.id = %(id)s
        AND (other.id = given.id OR given.name IS NULL AND (other.name = %(name)s) IS NOT false)
    ORDER BY other.samples DESC LIMIT 1
), outgrown AS (
    SELECT id FROM latest WHERE id <> %(id)s AND %(may_be_late)s
), family AS (
    SELECT id FROM (
        SELECT id FROM cohorts WHERE {OWN} AND (state = 'staging' OR (state = 'ready' AND NOT %(unfinished)s))
        UNION SELECT v.id FROM versions v, latest
        WHERE v.id = latest.id OR v.name IS NULL
            AND (v.samples < latest.samples
                OR v.samples > (SELECT max(samples) FROM versions WHERE name IS NOT NULL))) AS meant
    WHERE {IS_FRESH} AND NOT EXISTS (TABLE outgrown)
    UNION SELECT child.id FROM family, LATERAL (
        SELECT * FROM cohorts WHERE parent = family.id AND state IN ('staging', 'ready')
        UNION ALL
        SELECT * FROM cohorts WHERE view_of = family.id AND state = 'ready' AND facts -> 'view' IS NOT NULL
        OFFSET 0) AS child
    WHERE child.user_name = %(user)s AND child.name IS NULL AND NOT child.lost_name
), batches AS (
    UPDATE cohorts SET state = 'deleted', key = NULL
    WHERE base = ANY (ARRAY(SELECT id FROM family)) AND state = 'staging'
), deleted AS (
    UPDATE cohorts SET state = 'deleted', key = CASE WHEN batch_digest IS NOT NULL THEN key END
    WHERE id = ANY (ARRAY(
        SELECT id FROM cohorts WHERE id = ANY (ARRAY(SELECT id FROM family)) AND state IN ('staging', 'ready')
        ORDER BY id FOR NO KEY UPDATE))
    RETURNING id, user_name
), logged AS ({LOG} SELECT %(user)s, 'delete', id, user_name, NULL FROM deleted)
SELECT (TABLE outgrown) AS newer, EXISTS (TABLE deleted) OR NOT {IS_FRESH} AND EXISTS (
    SELECT FROM (SELECT * FROM audit WHERE subject = %(id)s OFFSET 0) AS entries
    WHERE action = 'delete' AND actor = %(user)s) AS found
"""

# The cohorts that each reference could mean, the user's own first. No name has the form of an ID.
_CANDIDATES = f"""
SELECT found.*, reference,
    EXISTS (SELECT FROM used_names WHERE user_name = %(user)s AND name = reference OFFSET 0) AS used,
    ARRAY(SELECT user_name FROM shared_names WHERE name = reference
        UNION SELECT owner FROM received_names WHERE user_name = %(user)s AND name = reference)
        AS first_sharers
FROM unnest(%(references)s::text[]) AS reference, LATERAL (
    SELECT {_RECORD} FROM cohorts WHERE {VISIBLE} AND (id = reference OR name = reference)
    ORDER BY user_name = %(user)s DESC, touched_at LIMIT 5) AS found
ORDER BY found.user = %(user)s DESC, created_at
"""


# The client's default key is the first version's ID and the batch's digest, which finds the batch by itself.
_ALIKE_BATCHES = """
SELECT id FROM (SELECT * FROM cohorts WHERE lineage = %(first)s AND state = 'ready' OFFSET 0) AS version
WHERE user_name = %(user)s AND (key ~ ('^' || lineage || '-[0-9a-f]{64}$')) IS NOT true
    AND samples - (SELECT samples FROM cohorts WHERE id = version.base) = %(added)s
ORDER BY samples DESC
"""

_CHARGE_COUNTS = f"""
{ONE_AT_A_TIME}
{RESERVING}
UPDATE cohorts SET size_bytes = size_bytes + %(size)s, chunk_bytes = chunk_bytes + %(size)s, has_counts = true
WHERE {OWN} AND state = 'ready' AND NOT has_counts AND {WITHIN_QUOTA} AND {UPLOAD_FITS};
SELECT 1 FROM cohorts WHERE {OWN} AND state = 'ready' AND has_counts
"""

# A child with more samples than its parent is a merge. Its tiles have the pairs of another cohort's samples.
_FILTERED_EARLIER = """
SELECT old.facts, later.samples = whole.samples AS has_all
FROM cohorts later JOIN cohorts whole ON whole.id = later.parent,
    json_array_elements(whole.facts -> 'earlier') AS version, LATERAL (
        SELECT * FROM cohorts WHERE parent = version ->> 0 AND state IN ('staging', 'ready') OFFSET 0) AS old
WHERE later.id = %(id)s AND old.state = 'ready' AND old.user_name = %(user)s AND NOT old.is_temporary
    AND old.markers = later.markers AND old.samples < later.samples AND old.samples <= (version ->> 1)::int
ORDER BY old.samples DESC LIMIT 3
"""

_DUE = f"""
UPDATE cohorts SET checked_at = {TAKEN} WHERE id = ANY (ARRAY(
    SELECT id FROM {DUE_COHORTS} LIMIT 1 FOR NO KEY UPDATE SKIP LOCKED))
RETURNING facts, coalesce((
    SELECT max(samples) FROM (SELECT * FROM cohorts v WHERE v.lineage = cohorts.lineage OFFSET 0) AS other
    WHERE state = 'ready' AND samples < cohorts.samples HAVING count(damage) = 0), 0) AS sound_samples
"""
_SCRUBBED = """
UPDATE cohorts SET damage = %(damage)s, checked_at = now() WHERE id = %(id)s AND state = 'ready' RETURNING 1
"""
# It replaces no other finding. Only the first brings the next reading forward: on Ceph, each read of an
# object that is lost for good ties up a gateway.
_UNREAD = f"""
UPDATE cohorts SET damage = %(damage)s,
    checked_at = now() - make_interval(secs => CASE WHEN damage IS NULL THEN %(sooner_s)s ELSE 0 END)
WHERE id = %(id)s AND state = 'ready' AND coalesce(starts_with(damage, '{OUT_OF_REACH}'), true)
"""


def _resolve(user: str, reference: str, rows: list[dict[str, Any]]) -> CohortRecord:
    """A name must never come to mean another user's cohort, or anybody could slip theirs into a script."""
    candidates = msgspec.convert(rows, list[CohortRecord])
    first = candidates[0]
    if first.facts.id == reference or first.user == user:
        return first
    if rows[0]["used"]:
        why = "you have had a cohort of that name, and others share one"
    elif len(candidates) > 1:
        why = "several users share a cohort of that name"
    elif set(rows[0]["first_sharers"]) - {first.user}:
        why = "another user shared a cohort of that name before"
    else:
        return first
    choices = ", ".join(f"{cohort.facts.id} ({cohort.user}'s)" for cohort in candidates)
    raise Refused("bad-input", f"the name {reference!r} is ambiguous: {why}; give an ID instead: {choices}")


class Cohorts:
    def __init__(self, database: Database, policy: PolicySettings, room: int) -> None:
        self._database = database
        self._policy = policy
        self._room = room

    async def begin(
        self,
        user: str,
        key: str,
        samples: int,
        markers: int,
        size: int,
        parent: CohortRecord | None = None,
        base: str | None = None,
        choice: str | None = None,
        *,
        temporary: bool = False,
    ) -> UploadRecord:
        """The user's upload with this key, which is made if there is none."""
        quota = self._policy.quota_bytes
        values = {"user": user, "key": key, "samples": samples, "markers": markers, "size": size}
        values |= {"quota": quota, "room": self._room, "parent": None, "borrowed_from": None, "base": base}
        values |= {"choice": choice, "temporary": temporary}
        if parent:
            original = parent.borrowed_from if parent.user == user else parent.facts.id
            values |= {"parent": parent.facts.id, "borrowed_from": original}
        for upload in await self._database.read(UploadRecord, _BEGIN, values):
            if upload.state not in ("staging", "ready"):
                raise Refused(
                    "bad-input",
                    f"the key {key!r} has appended a batch already. That version, {upload.id}, was deleted, "
                    "but later ones have the batch; to append all the same, give another key",
                )
            if upload.state == "staging" and not upload.fresh:  # so that no earlier run abandons it late
                await (await lineage_of(self._database, user, upload.id)).overtake()
            return upload
        raise await self._no_room(user, size)

    async def _no_room(self, user: str, size: int) -> Refused | Unavailable:
        quota, lapse_s = self._policy.quota_bytes, self._policy.abandon_uploads_s
        values = {"user": user, "size": size, "quota": quota, "room": self._room}
        [row] = await self._database.run(_STANDING, values)
        if row["open"] >= OPEN_UPLOADS:
            return Refused(
                "no-room",
                f"you have {OPEN_UPLOADS} unfinished uploads, which is the limit; complete or delete some, "
                f"or wait {lapse_s:g} s for them to be dropped",
            )
        if row["fits"] and row["has_room"]:
            return Unavailable("there was no room for the cohort a moment ago, but now there is; try again")
        if row["fits"]:
            return store_full("cohort", size, row)
        message = over_quota("cohort", size, row["stored"], quota).message
        if row["open_bytes"]:
            message += (
                f". Unfinished uploads hold {row['open_bytes']:,} of those bytes, until they have been idle "
                f"for {lapse_s:g} s"
            )
        return Refused("no-room", message)

    async def touch(self, user: str, upload_id: str) -> UploadRecord | None:
        """The upload, which now counts as alive and has its room. Raises `Refused` for lack of room."""
        sql = f"""{TOUCH} SELECT {_UPLOAD} FROM cohorts
            WHERE {OWN} AND state IN ('staging', 'ready') AND NOT {_HAS_LOST_BASE}"""
        values = {"user": user, "id": upload_id, "quota": self._policy.quota_bytes, "room": self._room}
        upload = next(iter(await self._database.read(UploadRecord, sql, values)), None)
        size = upload.unreserved_bytes if upload else 0
        if size and await self._database.run(_RESERVE, values | {"size": size}):
            raise await self._no_room(user, size)
        return upload

    async def complete(
        self,
        user: str,
        facts: CohortFacts,
        labels: PackedLabels,
        name: str | None,
        shared: bool,
        first_chunk: str | None = None,
        source: str | None = None,
        namings: int | None = None,
    ) -> CohortRecord | None:
        """The cohort as the first completion left it, or None if the upload was dropped meanwhile.

        None also if the name has been given after the user's first `namings`, or if a view's parent has
        just become a copy. The upload then stays open, as it does if its labels would exceed the quota.
        """
        named = {"name": name, "shared": shared, "source": source, "namings": namings}
        values = named | {"first_chunk": first_chunk}
        values |= {"view_of": facts.view.parent.id if facts.view else None}
        values |= {"choice": facts.view.choice if facts.view else None}
        return await self._complete(partial(self._database.run, _COMPLETE), user, facts, labels, values)

    async def append(
        self,
        user: str,
        base: str,
        facts: CohortFacts,
        labels: PackedLabels,
        batch_digest: str,
        first_chunk: str | None = None,
    ) -> CohortRecord | None:
        """As `complete`, for an upload with a base. The new version takes its name, and has its shares.

        The upload is dropped if the base is no longer the newest version.
        """
        values = {"base": base, "total": facts.samples, "batch": batch_digest, "first_chunk": first_chunk}
        lineage = await lineage_of(self._database, user, base)
        return await self._complete(partial(lineage.overtake, _APPEND), user, facts, labels, values)

    async def newest_version(self, user: str, cohort_id: str) -> CohortRecord | None:
        """None unless the cohort is the user's own."""
        sql = f"SELECT {_RECORD} FROM cohorts WHERE id = {_newest('%(id)s')}"
        return next(iter(await self._database.read(CohortRecord, sql, {"user": user, "id": cohort_id})), None)

    async def alike_batches(self, user: str, first_version: str, added: int) -> list[str]:
        """The versions that added so many samples, under a key that does not tell which."""
        values = {"user": user, "first": first_version, "added": added}
        return [row["id"] for row in await self._database.run(_ALIKE_BATCHES, values)]

    async def digests(self, ids: list[str]) -> dict[str, str]:
        """Of some of a cohort's earlier versions, which may have been deleted."""
        sql = "SELECT id, facts ->> 'digest' AS digest FROM cohorts WHERE id = ANY (%(ids)s::text[])"
        return {
            row["id"]: row["digest"] for row in await self._database.run(sql, {"ids": ids}, confirm=False)
        }

    async def filtered_earlier(self, user: str, cohort_id: str) -> list[tuple[CohortFacts, bool]]:
        """What this derived cohort may continue: the user's last few from earlier versions of its parent.

        With each comes whether this one has all of its parent's samples.
        """
        rows = await self._database.run(_FILTERED_EARLIER, {"user": user, "id": cohort_id}, confirm=False)
        return [(msgspec.convert(row["facts"], CohortFacts), row["has_all"]) for row in rows]

    async def _complete(
        self,
        run: Callable[[dict[str, Any]], Awaitable[list[Row]]],
        user: str,
        facts: CohortFacts,
        labels: PackedLabels,
        values: dict[str, Any],
    ) -> CohortRecord | None:
        values = values | {
            "id": facts.id,
            "user": user,
            "facts": as_json(facts),
            "digests": as_json(labels.label_digests),
            "samples": labels.sample_labels,
            "markers": labels.marker_labels,
            "names_alleles": labels.names_alleles,
            "size": (size := len(labels.sample_labels) + len(labels.marker_labels)),
            "quota": (quota := self._policy.quota_bytes),
        }
        for row in await run(values):
            return msgspec.convert(row, CohortRecord)
        sql = f"SELECT stored_bytes(%(user)s) AS stored WHERE {IS_STAGING} AND NOT {WITHIN_QUOTA}"
        for row in await self._database.run(sql, values):
            raise over_quota("cohort's list of sample IDs and markers", size, row["stored"], quota)
        return None

    async def beginning_with(self, user: str, first_chunk: str) -> CohortRecord | None:
        """The newest of the user's own cohorts whose first chunk has this digest."""
        sql = f"""
            SELECT {_RECORD} FROM cohorts
            WHERE user_name = %(user)s AND first_chunk = %(first)s AND state = 'ready'
                AND borrowed_from IS NULL
            ORDER BY touched_at DESC LIMIT 1"""
        values = {"user": user, "first": first_chunk}
        return next(iter(await self._database.read(CohortRecord, sql, values)), None)

    async def find(self, user: str, *references: str) -> dict[str, CohortRecord]:
        """The cohort that each ID or name means to this user, if any. An ambiguous name is refused."""
        rows = await self._database.run(_CANDIDATES, {"user": user, "references": list(set(references))})
        # Another user's cohort must neither stand in for a file that is absent, nor get in the way of one.
        rows = [row for row in rows if row["user"] == user or not named_like_files(row["reference"])]
        found = {each: [row for row in rows if row["reference"] == each] for each in references}
        return {each: _resolve(user, each, candidates) for each, candidates in found.items() if candidates}

    async def are_alike(self, first: str, second: str) -> bool:
        """Whether two cohorts have the same calls and labels. Either may be a job's deleted input."""
        sql = """SELECT 1 FROM cohorts a, cohorts b WHERE a.id = %(first)s AND b.id = %(second)s
            AND a.facts ->> 'digest' = b.facts ->> 'digest'
            AND a.label_digests::jsonb = b.label_digests::jsonb"""
        return bool(await self._database.run(sql, {"first": first, "second": second}))

    async def with_marker_labels(self, *cohort_ids: str) -> set[str]:
        """Returns those of these cohorts that have marker labels. Any may be a job's deleted input."""
        sql = "SELECT id FROM cohorts WHERE id = ANY (%(ids)s) AND label_digests ->> 'markers' IS NOT NULL"
        return {row["id"] for row in await self._database.run(sql, {"ids": list(cohort_ids)}, confirm=False)}

    async def sample_labels(self, cohort_id: str) -> bytes | None:
        """Returns the packed sample labels of a job's input, if they are still kept. It checks no access."""
        sql = "SELECT sample_labels FROM cohorts WHERE id = %(id)s"
        rows = await self._database.run(sql, {"id": cohort_id}, confirm=False)
        return rows[0]["sample_labels"] if rows else None

    async def visible(self, user: str) -> list[CohortRecord]:
        """Newest first. If there are too many, others' cohorts are left out before the user's own."""
        abridged = _RECORD.replace("facts", "coalesce(abridged_facts, facts) AS facts", 1)
        newest = f"SELECT {abridged} FROM cohorts WHERE state = 'ready' AND {{}} ORDER BY touched_at DESC"
        given = f"NOT shared AND user_name <> %(user)s AND id = ANY ({newest_shared('cohort', str(LISTED))})"
        sql = f"""WITH own AS ({newest.format(f"user_name = %(user)s AND {_NOT_WITHDRAWN}")} LIMIT {LISTED}),
            given AS ({newest.format(given)} LIMIT {LISTED} - (SELECT count(*) FROM own))
            TABLE own UNION ALL TABLE given UNION ALL (
                {newest.format("shared AND user_name <> %(user)s")}
                LIMIT {LISTED} - (SELECT count(*) FROM own) - (SELECT count(*) FROM given))
            ORDER BY created_at DESC"""
        return await self._database.read(CohortRecord, PLAN_AFRESH + sql, {"user": user})

    async def labels(self, user: str, cohort_id: str, *, omit_markers: bool = False) -> PackedLabels | None:
        """The audit log records the read."""
        markers = "''::bytea" if omit_markers else "marker_labels"
        columns = f"label_digests, sample_labels, {markers} AS marker_labels, names_alleles"
        rows = await self._read(user, cohort_id, columns)
        return msgspec.convert(rows[0], PackedLabels) if rows else None

    async def note_named_alleles(self, cohort_id: str) -> None:
        """Records what the labels of an earlier version's cohort say, so that they need not be read again."""
        sql = "UPDATE cohorts SET names_alleles = true WHERE id = %(id)s AND state = 'ready'"
        await self._database.run(sql, {"id": cohort_id}, confirm=False)

    async def charge_counts(self, cohort: CohortRecord, size: int) -> bool:
        """Adds its markers' counts to a cohort's size, once. False if its owner or the store has no room."""
        values = {"user": cohort.user, "id": cohort.facts.id, "size": size}
        limits = {"quota": self._policy.quota_bytes, "room": self._room}
        return bool(await self._database.run(_CHARGE_COUNTS, values | limits, confirm=False))

    async def record_read(self, user: str, cohort_id: str) -> bool:
        """Notes in the audit log that workers read the cohort for this user. False if the user may not."""
        return bool(await self._read(user, cohort_id, "id"))

    async def _read(self, user: str, cohort_id: str, columns: str) -> list[dict[str, Any]]:
        readable = f"id = %(id)s AND {VISIBLE}"
        sql = logging_read(f"SELECT {columns} FROM cohorts WHERE {readable}", "cohorts", readable)
        return was_read(await self._database.run(sql, {"user": user, "id": cohort_id}))

    async def change(
        self, user: str, cohort_id: str, name: str | None, shared: bool | None, revision: int | None = None
    ) -> CohortRecord | None:
        """None also if a `revision` is given and the cohort is no longer at it."""
        values = {"user": user, "id": cohort_id, "name": name, "shared": shared, "revision": revision}
        rows = await (await lineage_of(self._database, user, cohort_id)).overtake(_CHANGE, values)
        return msgspec.convert(rows[0], CohortRecord) if rows else None

    async def may_change(self, user: str, cohort_id: str, name: str | None, revision: int) -> bool:
        """False if `change` would take this request for a late one. All its copies are then void."""
        values = {"user": user, "id": cohort_id, "name": name, "revision": revision}
        return bool(await self._database.run(ONE_AT_A_TIME + _VOID_IF_LATE + _IS_AT_REVISION, values))

    async def refuse_change(self, user: str, cohort_id: str, revision: int) -> bool:
        """Keeps all copies of a request from changing the cohort later. False if one may have changed it."""
        return bool(
            await self._database.run(_REFUSE_CHANGE, {"user": user, "id": cohort_id, "revision": revision})
        )

    async def delete(
        self,
        user: str,
        cohort_id: str,
        *,
        only_unfinished: bool = False,
        all_versions: bool = False,
        name: str | None = None,
        key: str | None = None,
        may_be_late: bool = False,
    ) -> bool:
        """Hides a cohort or an upload at once. Its chunks go when no job, table or version needs them.

        With `all_versions`, so it does with the cohort's versions that have no other name. A request that
        `may_be_late` cannot show that it was sent after the later versions were made, so it deletes none.
        """
        values = {"id": cohort_id, "unfinished": only_unfinished, "all_versions": all_versions, "name": name}
        values |= {"may_be_late": may_be_late, **asked_by(user, key)}
        [row] = await (await lineage_of(self._database, user, cohort_id)).change(_DELETE, values)
        if row["newer"]:
            raise Refused(
                "bad-input",
                f"cohort {cohort_id} has a later version, {row['newer']}, which may be newer than this "
                "request; give that ID, or a key from POST /v1/keys",
            )
        return bool(row["found"])

    async def next_to_scrub(self, age_s: float) -> tuple[CohortFacts, int] | None:
        """The cohort that has gone unchecked for longest, if for more than `age_s`. Nobody else gets it.

        Also how many of its first samples are scrubbed with an earlier version, and were sound there.
        """
        rows = await self._database.run(_DUE, {"age_s": age_s}, confirm=False)
        return (msgspec.convert(rows[0]["facts"], CohortFacts), rows[0]["sound_samples"]) if rows else None

    async def scrubbed(self, cohort_id: str, damage: str | None) -> bool:
        """False if the cohort was deleted meanwhile, which explains any damage."""
        return bool(await self._database.run(_SCRUBBED, {"id": cohort_id, "damage": damage}))

    async def unread(self, cohort_id: str, why: str, age_s: float) -> None:
        """The scrub has had to give up, which is no verdict. `age_s` is as for `next_to_scrub`."""
        damage = f"{OUT_OF_REACH} at {datetime.now(UTC):%Y-%m-%d %H:%M} UTC ({why})"
        values = {"id": cohort_id, "damage": damage, "sooner_s": max(0, age_s - READ_AGAIN_S)}
        await self._database.run(_UNREAD, values)

    async def damaged(self, limit: int) -> list[tuple[str, str, str]]:
        """The ID, the owner and the damage of each."""
        sql = """SELECT id, user_name, damage FROM cohorts WHERE damage IS NOT NULL AND state = 'ready'
            ORDER BY id LIMIT %(limit)s"""
        rows = await self._database.run(sql, {"limit": limit})
        return [(row["id"], row["user_name"], row["damage"]) for row in rows]
