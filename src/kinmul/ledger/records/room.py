"""Room in the store: how much there is, and how much of it is promised. `budgets.py` shares out the rest.

A cohort's room is reserved when its upload begins, and a table's when its job starts. Every expression takes
%(room)s, the configured size of the store, which may be 0.
"""

import msgspec

from kinmul.budgets import LAST_SHARE, SPARE, Room
from kinmul.config import MIB, Config
from kinmul.errors import Refused
from kinmul.ledger.connect import short_connection
from kinmul.ledger.database import Row
from kinmul.ledger.records.limits import BACKLOG_BYTES
from kinmul.ledger.session import BY_INDEX

# Held by whoever reserves room. Lock the user's row first, and the jobs' rows afterwards.
RESERVING = "SELECT pg_advisory_xact_lock(hashtext('kinmul claims'));"
# In its place, for so little room that all of PostgreSQL's connections could take as much at once.
RESERVING_LITTLE = "SELECT pg_advisory_xact_lock_shared(hashtext('kinmul claims'));"
MOST_CONNECTIONS = 4096

GRID_SIZE = "CASE WHEN triangle THEN grid_rows * (grid_rows + 1) / 2 ELSE grid_rows * grid_columns END"

RESERVED = """((SELECT coalesce(sum(bytes), 0)::bigint FROM totals WHERE state IS DISTINCT FROM 'queued')
    + (SELECT coalesce(sum(bytes), 0)::bigint FROM pinned_bytes))"""

# All that is known of an S3 of unknown size: it has refused a tile, and taken none of that table since.
# That counts only while a tile can be offered again. Lost tiles may need room before they are computed again.
STORE_REFUSES = """EXISTS (SELECT FROM (
        SELECT id, tiles_unarchived, state, error FROM jobs WHERE no_room IS NOT NULL OFFSET 0) AS jobs
    WHERE tiles_unarchived > 0 AND state IN ('running', 'done') AND error IS NULL
        AND EXISTS (SELECT FROM unarchived_segments u WHERE u.job_id = jobs.id
            AND (SELECT good FROM segments WHERE job_id = u.job_id AND tile = u.tile) OFFSET 0))"""

HAS_MINIMUM = "plan -> 'reducer' ->> 'minimum' IS NOT NULL"

# What is reserved and not written yet: tiles on workers, tiles still to be computed, and open uploads.
# The budget of a job with a minimum grows with its tiles, so it may all have been written.
_UNWRITTEN = f"""CASE WHEN {HAS_MINIMUM} THEN greatest(0, table_bytes - committed_bytes)
    ELSE table_bytes * greatest(0, 1 - tiles_committed::float8 / {GRID_SIZE}) END"""
_TO_COME = f"""({BACKLOG_BYTES}
    + (SELECT coalesce(sum({_UNWRITTEN}), 0)::bigint FROM jobs WHERE state = 'running')
    + (SELECT coalesce(sum(size_bytes), 0)::bigint FROM cohorts WHERE state = 'staging'))"""

_MEASURED = "FROM store_room WHERE measured_at > now() - interval '1 h'"  # or that store is no longer in use

# Both are NULL if nothing is known. The ledger's own count is never out of date. The measurement is a few
# seconds old, but also sees uneven nodes, deleted objects that still take room, and other users of the disks.
CAPACITY = f"least(nullif(%(room)s::bigint, 0), (SELECT capacity_bytes {_MEASURED}))"
UNRESERVED = f"({CAPACITY} - {RESERVED})"


def _free(unreserved: str) -> str:
    return f"""CASE WHEN {STORE_REFUSES} THEN 0
        ELSE least({unreserved}, (SELECT free_bytes - {_TO_COME} {_MEASURED})) END"""


FREE = _free(UNRESERVED)

SMALL_BYTES = 64 * MIB  # so much of one user's counts for neither of the next two rules

# Whoever holds over half of the store leaves its last twentieth to the other researchers, if there are any.
_HOLDINGS = """(SELECT user_name, bytes FROM totals WHERE state IS DISTINCT FROM 'queued'
    UNION ALL SELECT user_name, bytes FROM pinned_bytes) AS holdings"""


def _is_too_much(user: str, held: str, capacity: str) -> str:
    return f"""{held} > greatest({capacity} / 2, {SMALL_BYTES})
        AND EXISTS (SELECT FROM users WHERE name <> {user} AND NOT admin AND NOT erased)"""


_WOULD_HOLD = f"%(size)s + (SELECT coalesce(sum(bytes), 0) FROM {_HOLDINGS} WHERE user_name = %(user)s)"
_CROWDS_OUT = f"""CASE WHEN %(size)s > 0 AND {FREE} - %(size)s < {CAPACITY} / {LAST_SHARE}
    THEN {_is_too_much("%(user)s", _WOULD_HOLD, CAPACITY)} ELSE false END"""
_CROWDING_USER = f"""CASE WHEN free < capacity / {LAST_SHARE} THEN (
    SELECT user_name FROM {_HOLDINGS} GROUP BY user_name
    HAVING {_is_too_much("user_name", "sum(bytes)", "capacity")} ORDER BY sum(bytes) DESC LIMIT 1) END"""

# Reserving costs a user nothing. So one user's open uploads leave free a quarter as much as they hold, and
# can take only about four fifths of the room.
OPEN_BYTES = """(SELECT coalesce(sum(size_bytes), 0) FROM cohorts
    WHERE user_name = %(user)s AND state = 'staging')"""
UPLOAD_FITS = f"""coalesce(
    %(size)s + greatest(0, {OPEN_BYTES} + %(size)s - {SMALL_BYTES}) / 4 <= {FREE}, true)
    AND NOT {_CROWDS_OUT}"""
ROOM_LEFT = f"{CAPACITY} AS capacity, {FREE} AS free, {_CROWDS_OUT} AS crowds_out"

# Whatever else is on the store's disks may go, so it is no reason to refuse a job. The largest table leaves
# the tenth that it needs to start, and another for its own cohorts and the measurement's margin.
_WHOLE = f"least(nullif(%(room)s::bigint, 0), (SELECT disk_bytes {_MEASURED}))"
LARGEST_TABLE = f"{_WHOLE} / {SPARE} * {SPARE - 2}"


def largest_beside(cohorts: str, other_bytes: str = "0") -> str:
    """The largest table of a job on these cohorts, or NULL if the store's size is unknown.

    They stay until it ends, with a view's parent and all earlier versions, and may take more than that tenth.
    """
    parent = "CASE WHEN choice IS NOT NULL THEN coalesce(view_of, parent) END"
    inputs = f"SELECT unnest(ARRAY[id, {parent}]) AS id FROM cohorts WHERE id IN ({cohorts})"
    size = "CASE state WHEN 'ready' THEN size_bytes ELSE coalesce(chunk_bytes, size_bytes) END"
    kept = f"""(SELECT coalesce(sum({size}), 0)::bigint FROM cohorts
        WHERE id = ANY (ARRAY(WITH inputs AS ({inputs})
            SELECT id FROM inputs UNION SELECT earlier_versions(id) FROM inputs)))"""
    return f"""(SELECT least({LARGEST_TABLE}, greatest(rest - whole / {SPARE}, rest / {SPARE + 1}, 0))
        FROM (SELECT whole, whole - {kept} - {other_bytes} AS rest
            FROM (SELECT {_WHOLE} AS whole OFFSET 0) AS store
            WHERE whole IS NOT NULL OFFSET 0) AS beside)"""


LARGEST_BESIDE_COHORTS = largest_beside("%(a)s, %(b)s")
TABLE_CAN_FIT = f"coalesce(%(table_bytes)s <= {LARGEST_BESIDE_COHORTS}, true)"

# For a row of `jobs`. Even if all else went, the cohorts that others have stored since leave too little.
_LATER_COHORTS = """(SELECT coalesce(sum(size_bytes), 0)::bigint FROM cohorts
    WHERE state = 'ready' AND begun_at <= touched_at AND touched_at > jobs.accepted_at
        AND user_name <> jobs.user_name AND NOT is_temporary)"""
_WANTS = "coalesce(waits_for_bytes, table_bytes)"
HAS_LOST_ITS_ROOM = f"""CASE WHEN {_WANTS} * {SPARE + 1} > (SELECT {FREE}) THEN {_WANTS}
    BETWEEN {largest_beside("jobs.a, jobs.b", _LATER_COHORTS)} + 1
    AND {largest_beside("jobs.a, jobs.b")} END"""

ROOM = f"room AS MATERIALIZED (SELECT {CAPACITY} AS capacity, {FREE} AS free)"
AS_ROOM = f"""(SELECT json_build_object(
        'capacity', capacity, 'free', free, 'unreserved', unreserved, 'crowding_user', {_CROWDING_USER})
    FROM (SELECT *, {_free("unreserved")} AS free FROM (SELECT capacity, capacity - {RESERVED} AS unreserved
        FROM (SELECT {CAPACITY} AS capacity OFFSET 0) AS store OFFSET 0) AS counted OFFSET 0) AS measured)"""
LARGEST_QUEUED = "(SELECT coalesce(max(table_bytes), 0) FROM jobs WHERE state = 'queued')"
ANY_STOPPED = "EXISTS (SELECT FROM jobs WHERE state = 'running' AND waits_for_bytes IS NOT NULL)"


class Standing(msgspec.Struct, frozen=True):
    """What a job that waits for a budget is up against."""

    room: Room
    wants: int
    has: int
    largest_passing: int | None  # if another job has the turn

    @property
    def short_of_bytes(self) -> int | None:
        return self.room.lacking(self.wants, self.has) or None

    @property
    def held_back(self) -> bool:
        return self.largest_passing is not None and self.wants > self.largest_passing


# That of the job `j`, or NULL.
STANDING = f"""CASE WHEN j.state = 'queued' OR j.state = 'running' AND j.waits_for_bytes IS NOT NULL
    THEN json_build_object('room', {AS_ROOM}, 'wants', coalesce(j.waits_for_bytes, j.table_bytes),
        'has', CASE j.state WHEN 'queued' THEN 0 ELSE j.table_bytes END,
        'largest_passing', (SELECT largest_passing FROM room_turn WHERE job_id <> j.id)) END"""

_MEASURE = """
INSERT INTO store_room VALUES (true, %(disk)s, %(capacity)s, %(free)s, now()) ON CONFLICT (only_row)
DO UPDATE SET disk_bytes = %(disk)s, capacity_bytes = %(capacity)s, free_bytes = %(free)s, measured_at = now()
"""
_DEMAND = f"SELECT {AS_ROOM}, {LARGEST_QUEUED}, {ANY_STOPPED}"


def configured_bytes(config: Config) -> int:
    """The room for all cohorts and tables, or 0 if it is not set. Several nodes keep three copies."""
    nodes = len(config.nodes_of("store"))
    return config.policy.store_bytes or config.store.capacity_bytes * nodes // (3 if config.runs_ceph else 1)


def report(config: Config, disk: int, capacity: int, free: int) -> bool:
    """Records a measurement of the bundled store. True if jobs or uploads are short of room."""
    with short_connection(config) as connection:
        # A lost measurement is soon replaced, so it does not wait for a disk or a standby.
        measure = f"SET LOCAL synchronous_commit = off; {_MEASURE}"
        connection.execute(measure, {"disk": disk, "capacity": capacity, "free": free})
        values = {"room": configured_bytes(config)}
        [(found, largest, any_stopped)] = connection.execute(BY_INDEX + _DEMAND, values)
    room = msgspec.convert(found, Room)
    return bool(any_stopped or room.lacking(largest) or (room.free or 0) < (room.capacity or 0) // SPARE)


def store_full(what: str, size: int, left: Row) -> Refused:
    """`left` has the columns of `ROOM_LEFT`."""
    capacity, free = left["capacity"], left["free"]
    if left["crowds_out"] and size <= free:
        return Refused(
            "no-room",
            f"this {what} takes about {size:,} bytes, and the store is full for you: {free:,} of its "
            f"{capacity:,} are left, and whoever holds over half of it must leave the last twentieth to the "
            "others; delete cohorts or jobs, or ask the operator for more space",
        )
    if free and size <= free:
        return Refused(
            "no-room",
            f"this {what} takes about {size:,} bytes, and one user's unfinished uploads may reserve only "
            f"four fifths of the store's free room, of which {free:,} bytes are left; complete or delete "
            "your other uploads, delete cohorts or jobs, or ask the operator for more space",
        )
    taken = f": {capacity - (free or 0):,} of its {capacity:,} are taken or reserved" if capacity else ""
    return Refused(
        "no-room",
        f"the store is full and has no room for this {what} of about {size:,} bytes{taken}; delete cohorts "
        "or jobs, or ask the operator for more space",
    )


def store_too_small(size: int, largest: int) -> Refused:
    return Refused(
        "no-room",
        f"this table may take {size:,} bytes, and the store has room for none over {largest:,} beside its "
        "cohorts; ask only for the values above a minimum, or ask the operator for more space",
    )
