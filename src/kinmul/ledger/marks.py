"""The ledger's record of the marks in the store. `integrity/marks.py` explains them."""

import asyncio
import time
from collections import Counter
from collections.abc import Callable, Collection

import msgspec
from psycopg.errors import UndefinedTable

from kinmul.config import Config
from kinmul.errors import Unavailable
from kinmul.ledger.connect import short_connection
from kinmul.ledger.database import Connection, Database, as_json
from kinmul.ledger.schema import LEDGER_NAME, NoTables

COMPARISON_S = 3.0  # that a call waits for one, within its own deadline
# A ledger that has restarted is used without the store once that has been silent for so long. A process that
# has not known the ledger before waits longer, since after a power cut the store is only slower to start.
AWAY_S, STARTED_S = 6.0, 20.0
EPOCHS_LOST = 1000  # more than any job can have used up in the part of its history that was lost

# A ledger can go back only if its server starts anew, another takes over, or its tables are loaded anew.
_RUN = "extract(epoch FROM pg_postmaster_start_time()) || ' ' || 'marks'::regclass::oid"
_IS_COMPARED = f"compared IS NOT DISTINCT FROM {_RUN}"


def _microseconds(moment: str) -> str:
    return f"(extract(epoch FROM {moment}) * 1e6)::bigint"


# An old ledger's first number goes by the clock, and so leaps over those that it has lost.
_GAPS = "(SELECT low, high FROM mark_gaps ORDER BY high DESC LIMIT 16) AS gaps"

_READ = f"""
SELECT {LEDGER_NAME} AS ledger, {_RUN} AS run, issued, stored, recalled, {_IS_COMPARED} AS compared, lacking,
    unverified_from, ARRAY(SELECT ARRAY[low, high] FROM {_GAPS}) AS gaps,
    coalesce((SELECT {_microseconds("at")} FROM audit ORDER BY id DESC LIMIT 1) > stored, false) AS changed
FROM marks WHERE only_row
"""

# By the clock, so that two copies of a ledger which went separate ways never issue the same number.
_NEXT = f"greatest(issued + 1, {_microseconds('clock_timestamp()')})"
_SAME_RUN = f"only_row AND {_RUN} = %(run)s"

_NOT_RECALLED = f"{_SAME_RUN} AND recalled <= coalesce(unverified_from, issued)"
# It locks first, so that it reads the very number before the new one.
_ISSUE = f"""
SELECT FROM marks WHERE only_row FOR UPDATE;
WITH new AS (
    UPDATE marks SET issued = {_NEXT}, unverified_from = CASE WHEN NOT %(agreed)s THEN unverified_from END
    WHERE {_NOT_RECALLED} RETURNING issued
), noted AS (
    INSERT INTO mark_gaps SELECT %(run)s, marks.issued, new.issued FROM marks, new WHERE only_row
    ON CONFLICT DO NOTHING
) SELECT issued FROM new
"""
_AGREED = f"UPDATE marks SET compared = %(run)s, lacking = NULL, unverified_from = NULL WHERE {_NOT_RECALLED}"
_VOUCH = f"""
UPDATE marks SET compared = %(run)s, unverified_from = coalesce(unverified_from, issued)
WHERE {_NOT_RECALLED} AND NOT {_IS_COMPARED} AND lacking IS NULL
"""
# Once it has agreed with the store in this run, it is rather the one who disagrees that has the wrong bucket.
_DISPUTE = f"""
UPDATE marks SET lacking = %(why)s, compared = NULL
WHERE {_SAME_RUN} AND (NOT {_IS_COMPARED} OR unverified_from IS NOT NULL) AND lacking IS NULL
    AND coalesce(unverified_from, issued) = %(last_mark)s
"""
_RECALL = f"""
UPDATE marks SET recalled = greatest(recalled, %(number)s), compared = NULL
WHERE {_SAME_RUN} RETURNING recalled
"""
# The gap is looked up again, since the loss may just have been accepted.
_RECALL_GAP = f"""
SELECT FROM marks WHERE only_row FOR UPDATE;
UPDATE marks SET recalled = greatest(recalled, %(number)s), compared = NULL,
    unverified_from = least(unverified_from, low)
FROM {_GAPS} WHERE {_SAME_RUN} AND low < %(number)s AND %(number)s < high
"""
_ADMITS = f"""
SELECT FROM marks, coalesce((%(seen)s::jsonb ->> {LEDGER_NAME})::bigint, 0) AS seen
WHERE only_row AND {_IS_COMPARED} AND seen <= issued
    AND NOT EXISTS (SELECT FROM {_GAPS} WHERE low < seen AND seen < high)
"""

_STORED = f"""
UPDATE marks SET stored = %(number)s
WHERE {_SAME_RUN} AND stored < %(number)s AND (stored = 0 OR stored = ANY (%(held)s::bigint[]));
SELECT stored FROM marks WHERE {_SAME_RUN}
"""

_CONFIRMED = f"""
UPDATE marks SET confirmed = greatest(confirmed, %(number)s) WHERE {_SAME_RUN} RETURNING confirmed
"""

_SINCE = """
SET LOCAL enable_seqscan = on;
SELECT ARRAY(SELECT id FROM cohorts WHERE state = 'ready' AND touched_at >= to_timestamp(%(since_s)s)
             ORDER BY touched_at) AS cohorts,
    ARRAY(SELECT id FROM jobs WHERE state = 'done' AND NOT deleted AND ended_at >= to_timestamp(%(since_s)s)
          ORDER BY ended_at) AS tables
"""

NOTE_LOSS = "INSERT INTO accepted_losses VALUES (clock_timestamp()) ON CONFLICT DO NOTHING"

# Uploads that were completed in the lost time get their whole period for being run again.
# If only the store's loss is known, the numbers stay, so that a loss of the ledger's can still be noticed.
_ACCEPT = f"""
UPDATE marks SET stored = 0, lacking = NULL WHERE only_row;
UPDATE marks SET issued = greatest({_NEXT}, %(newest)s, recalled), unverified_from = NULL
WHERE only_row AND %(went_back)s;
DELETE FROM mark_gaps WHERE %(went_back)s;
{NOTE_LOSS};
UPDATE cohorts SET touched_at = clock_timestamp() WHERE state = 'staging';
UPDATE jobs SET epoch = epoch + {EPOCHS_LOST}, lease_until = NULL WHERE active AND %(went_back)s
"""


class Position(msgspec.Struct, frozen=True):
    ledger: str
    run: str
    issued: int
    stored: int
    recalled: int
    unverified_from: int | None
    gaps: list[tuple[int, int]]
    compared: bool  # in this run
    lacking: str | None
    changed: bool  # the audit log has an entry that is later than the stored mark

    @property
    def last_mark(self) -> int:
        """The latest that the store may hold. What was issued without its answer must not hide a loss."""
        return self.issued if self.unverified_from is None else self.unverified_from


class Marks:
    """Its calls go through also while `refusal` stops all others."""

    def __init__(self, database: Database) -> None:
        self._database = database
        self.seen: Counter[str] = Counter()  # by ledger, the last number that it was seen to have issued
        self.on_seen: Callable[[], None] = lambda: None
        self._used: set[str] = set()  # the ledgers that were seen in use, and so had been compared
        self.store_silent_s: Callable[[], float] = float
        self.refusal = ""
        self.wanted = asyncio.Event()  # somebody waits for a comparison

    async def admit(self, connection: Connection | None) -> None:
        """The guard of a coordinator's other calls. A new connection may lead to an old disk."""
        deadline = time.monotonic() + COMPARISON_S
        while not self.refusal and connection and not await _admits(connection, self.seen):
            if time.monotonic() > deadline - COMPARISON_S / 2 and self.store_silent_s() >= AWAY_S:
                await self._vouch()
            if time.monotonic() > deadline:
                raise Unavailable(
                    "the ledger has started anew, and is not used until the store has shown that it lacks "
                    "nothing; see whether the store is up"
                )
            self.wanted.set()
            await asyncio.sleep(0.05)
        if self.refusal:
            raise Unavailable(self.refusal)

    async def position(self) -> Position:
        """If this coordinator has seen the ledger further on, it notes that there for all others to see."""
        seen = self.seen.copy()
        at = await self._read()
        if at.recalled <= at.last_mark and any(low < seen[at.ledger] < high for low, high in at.gaps):
            await self._database.run(_RECALL_GAP, {"run": at.run, "number": seen[at.ledger]})
            return await self._read()
        if seen[at.ledger] > max(at.issued, at.recalled):
            await self._one(_RECALL, {"run": at.run, "number": seen[at.ledger]})
            return msgspec.structs.replace(at, recalled=seen[at.ledger])
        self._saw(at.ledger, at.issued)
        if at.compared:
            self._used.add(at.ledger)
        return at

    async def agreed(self, at: Position) -> None:
        await self._database.run(_AGREED, {"run": at.run})
        self._used.add(at.ledger)

    async def issue(self, at: Position, *, agreed: bool = True) -> int:
        """The number of a new mark. It is replicated, so that no failover can forget it."""
        number = await self._one(_ISSUE, {"run": at.run, "agreed": agreed})
        self._saw(at.ledger, number)
        return number

    async def stored(self, at: Position, number: int, held: Collection[int]) -> int:
        """Records a mark, if the store `held` the last one beside it. Returns the one that counts now."""
        return await self._one(_STORED, {"run": at.run, "number": number, "held": list(held)})

    async def confirmed(self, at: Position, number: int) -> None:
        """Records a number that gets no mark, so that this disk can be told from a deposed primary's."""
        await self._one(_CONFIRMED, {"run": at.run, "number": number})

    async def made_since(self, number: int) -> tuple[list[str], list[str]]:
        """The cohorts and the tables that are no older than a mark."""
        [row] = await self._database.run(_SINCE, {"since_s": number / 1e6})
        return row["cohorts"], row["tables"]

    async def store_refused(self, why: str) -> None:
        await self._database.run("UPDATE marks SET lacking = %(why)s WHERE only_row", {"why": why})

    async def dispute(self, at: Position, why: str) -> None:
        """Tells those who cannot reach the store that the ledger is behind it, until the two agree."""
        await self._database.run(_DISPUTE, {"run": at.run, "last_mark": at.last_mark, "why": why})

    async def accept(self, at: Position, newest: int) -> None:
        """From now on, the ledger goes with a store whose marks end at `newest`."""
        await self._database.run(
            _ACCEPT, {"newest": newest, "went_back": max(newest, at.recalled) > at.last_mark}
        )

    async def _vouch(self) -> None:
        """Lets the ledger be used without the store. It is compared as soon as that answers."""
        at = await self.position()
        if any(number > at.last_mark for ledger, number in self.seen.items() if ledger != at.ledger):
            return  # another has served since, so this one may be on a new disk
        if at.ledger in self._used or self.store_silent_s() >= STARTED_S:
            await self._database.run(_VOUCH, {"run": at.run})

    async def _read(self) -> Position:
        try:
            [at] = await self._database.read(Position, _READ)
        except UndefinedTable:
            raise NoTables from None
        return at

    def _saw(self, ledger: str, number: int) -> None:
        self.seen[ledger] = max(self.seen[ledger], number)
        self.on_seen()

    async def _one(self, sql: str, values: dict[str, object]) -> int:
        for row in await self._database.run(sql, values):
            return int(*row.values())
        raise Unavailable("the ledger has just started anew")


def present_run(config: Config) -> str:
    """As `Position.run`. While it stays the same, the ledger has not gone back."""
    with short_connection(config) as connection:
        [(run,)] = connection.execute(f"SELECT {_RUN}".encode())
    return str(run)


async def _admits(connection: Connection, seen: Counter[str]) -> bool:
    """Whoever compared it may not have known what this coordinator has seen."""
    try:
        cursor = await connection.execute(_ADMITS, {"seen": as_json(dict(seen))})
    except UndefinedTable:
        return False
    return bool(cursor.rowcount)
