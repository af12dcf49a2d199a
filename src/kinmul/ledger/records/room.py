"""Room in the store: how much there is, how much of it is promised, and what may take the rest.

A cohort's room is reserved when its upload begins, and a table's when its job starts. A job that does not
fit now stays queued. Every expression takes %(room)s, the configured size of the store, which may be 0.
"""

from kinmul.config import MIB, Config
from kinmul.errors import Refused
from kinmul.ledger.connect import short_connection
from kinmul.ledger.records.limits import BACKLOG_BYTES
from kinmul.ledger.session import BY_INDEX

# A job starts only if it leaves ten times its table's size free, or else a tenth of the store. So a burst of
# large jobs stops while there is still room for other people's uploads and smaller jobs.
SPARE = 10

# Held by whoever reserves room, and by coordinators while they claim jobs. Lock the user's row first.
RESERVING = "SELECT pg_advisory_xact_lock(hashtext('kinmul claims'));"

GRID_SIZE = "CASE WHEN triangle THEN grid_rows * (grid_rows + 1) / 2 ELSE grid_rows * grid_columns END"

RESERVED = """((SELECT coalesce(sum(bytes), 0)::bigint FROM totals WHERE state IS DISTINCT FROM 'queued')
    + (SELECT coalesce(sum(bytes), 0)::bigint FROM pinned_bytes))"""

# All that is known of an S3 of unknown size: it has refused a tile, and taken none of that table since.
# That counts only while a tile can be offered again. Lost tiles may need room before they are computed again.
STORE_REFUSES = """EXISTS (SELECT FROM jobs
    WHERE tiles_unarchived > 0 AND state IN ('running', 'done') AND error IS NULL AND no_room IS NOT NULL
        AND EXISTS (SELECT FROM unarchived_segments u WHERE u.job_id = jobs.id
            AND (SELECT good FROM segments WHERE job_id = u.job_id AND tile = u.tile) OFFSET 0))"""

HAS_MINIMUM = "plan -> 'reducer' ->> 'minimum' IS NOT NULL"

# What is reserved and not written yet: tiles on workers, tiles still to be computed, and open uploads.
# The reservation of a job with a minimum grows with its tiles, so it may all have been written.
_UNWRITTEN = f"""CASE WHEN {HAS_MINIMUM}
    THEN greatest(0, table_bytes - (SELECT coalesce(sum(size_bytes), 0) FROM segments WHERE job_id = jobs.id))
    ELSE table_bytes * greatest(0, 1 - tiles_committed::float8 / {GRID_SIZE}) END"""
_TO_COME = f"""({BACKLOG_BYTES}
    + (SELECT coalesce(sum({_UNWRITTEN}), 0)::bigint FROM jobs WHERE active AND state = 'running')
    + (SELECT coalesce(sum(size_bytes), 0)::bigint FROM cohorts WHERE state = 'staging'))"""

_MEASURED = "FROM store_room WHERE measured_at > now() - interval '1 h'"  # or that store is no longer in use

# Both are NULL if nothing is known. The ledger's own count is never out of date. The measurement is a few
# seconds old, but also sees uneven nodes, deleted objects that still take room, and other users of the disks.
CAPACITY = f"least(nullif(%(room)s::bigint, 0), (SELECT capacity_bytes {_MEASURED}))"
FREE = f"""CASE WHEN {STORE_REFUSES} THEN 0
    ELSE least({CAPACITY} - {RESERVED}, (SELECT free_bytes - {_TO_COME} {_MEASURED})) END"""

# Reserving costs a user nothing. So one user's open uploads leave free a quarter as much as they hold beyond
# this size, and can take only about four fifths of the room.
SMALL_UPLOADS_BYTES = 64 * MIB
_OPEN_BYTES = """(SELECT coalesce(sum(size_bytes), 0) FROM cohorts
    WHERE user_name = %(user)s AND state = 'staging')"""
UPLOAD_FITS = f"""coalesce(
    %(size)s + greatest(0, {_OPEN_BYTES} + %(size)s - {SMALL_UPLOADS_BYTES}) / 4 <= {FREE}, true)"""

# Whatever else is on the store's disks may go, so it is no reason to refuse a job. The largest table leaves
# the tenth that it needs to start, and another for its own cohorts and the measurement's margin.
LARGEST_TABLE = f"least(nullif(%(room)s::bigint, 0), (SELECT disk_bytes {_MEASURED})) / {SPARE} * {SPARE - 2}"
TABLE_CAN_FIT = f"coalesce(%(size)s <= {LARGEST_TABLE}, true)"

ROOM = f"room AS MATERIALIZED (SELECT {CAPACITY} AS capacity, {FREE} AS free)"


def needed(size: str) -> str:
    """The free bytes that a table of this size needs to start. The query must begin WITH `ROOM`."""
    return f"({size} + least({SPARE} * {size}, (SELECT capacity FROM room) / {SPARE}))"


def fits(size: str, after: str = "0") -> str:
    return f"coalesce({after} + {needed(size)} <= (SELECT free FROM room), true)"


SOON_S = 3600  # about the longest that one waiting job keeps others from room that is free
BRIEF_S = 600  # a job that runs for longer may be stuck, so its table is not counted on to expire
_HAS_WORKERS = "needs <= coalesce(%(live_workers)s, needs)"

# The oldest job that lacks only room, and will have it when the tables that expire soon have gone. Later
# jobs' tables may together take only what it leaves of the store. A job that needs somebody to delete
# something, a distant expiry or more workers holds nobody back, since all would wait as long as it does.
# OFFSET keeps PostgreSQL from looking for it among all jobs.
KEPT = f"""expiring AS MATERIALIZED (
    SELECT accepted_at, table_bytes FROM jobs
    WHERE expires_at <= now() + interval '{SOON_S} s' AND NOT deleted AND table_bytes > 0
    UNION ALL SELECT accepted_at, table_bytes FROM jobs
    WHERE active AND state = 'running' AND keep_s > 0 AND keep_s <= {SOON_S} AND {_HAS_WORKERS}
        AND waits_for_bytes IS NULL
        AND started_at > now() - interval '{BRIEF_S} s' AND coalesce(forecast_s, 0) <= {BRIEF_S}
), kept AS MATERIALIZED (
    SELECT since,
        leaves - (SELECT coalesce(sum(table_bytes), 0) FROM expiring WHERE accepted_at > since) AS for_others
    FROM (
        SELECT * FROM (
            SELECT accepted_at AS since, (SELECT capacity FROM room) - {RESERVED}
                + (SELECT sum(table_bytes) FROM expiring) - {needed("table_bytes")} AS leaves
            FROM jobs WHERE active AND state = 'queued' AND {_HAS_WORKERS} AND NOT {fits("table_bytes")}
            OFFSET 0) AS waiting
        WHERE leaves >= 0 ORDER BY since LIMIT 1) AS oldest)"""


def held_back(job: str, after: str = "0") -> str:
    """Whether this job must leave the room to an earlier one. The query must begin WITH `ROOM` and `KEPT`."""
    return f"""EXISTS (SELECT FROM kept
        WHERE since < {job}.accepted_at AND {after} + {job}.table_bytes > for_others)"""


_MEASURE = """
INSERT INTO store_room VALUES (true, %(disk)s, %(capacity)s, %(free)s, now()) ON CONFLICT (only_row)
DO UPDATE SET disk_bytes = %(disk)s, capacity_bytes = %(capacity)s, free_bytes = %(free)s, measured_at = now()
"""
_IS_SHORT = f"""WITH {ROOM} SELECT (SELECT free < capacity / {SPARE} FROM room)
    OR EXISTS (SELECT FROM jobs
        WHERE active AND (waits_for_bytes IS NOT NULL OR state = 'queued' AND NOT {fits("table_bytes")}))"""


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
        [(is_short,)] = connection.execute(BY_INDEX + _IS_SHORT, {"room": configured_bytes(config)})
        return bool(is_short)


def store_full(what: str, size: int, capacity: int | None, free: int | None) -> Refused:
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
        f"this table may take {size:,} bytes, and the store has room for none over {largest:,}; ask only for "
        "the values above a minimum, or ask the operator for more space",
    )
