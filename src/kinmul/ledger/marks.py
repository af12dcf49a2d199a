"""The ledger's record of the marks in the store. `integrity/marks.py` explains them."""

import asyncio
import contextlib
import socket
from collections import Counter
from collections.abc import AsyncIterator, Callable, Collection

import msgspec
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from psycopg.errors import UndefinedColumn, UndefinedTable

from kinmul.config import Config
from kinmul.errors import Unavailable
from kinmul.ledger.connect import LOST_UNTIL, addresses, is_replicated, short_connection
from kinmul.ledger.database import Connection, Database, as_json
from kinmul.ledger.primary import Address
from kinmul.ledger.schema import LEDGER_NAME, NoTables
from kinmul.ledger.witnessing import MarkState, Position, Report
from kinmul.protocol.members import Member

COMPARISON_S = 3.0  # that a call waits for one, within its own deadline
# A ledger that has restarted is used without the store once that has been silent for so long, but only on the
# word of a coordinator that has outlived the restart. Another's folder may have gone back too.
AWAY_S = 6.0
EPOCHS_LOST = 1000  # more than any job can have used up in the part of its history that was lost
_STARTED_ANEW = "the ledger has just started anew"
_AWAITS_THE_STORE = (
    "the ledger has started anew, and is not used until the store has shown that it lacks nothing; see "
    "whether the store is up"
)

# A ledger can go back only if its server starts anew, another takes over, or its tables are loaded anew.
_RUN = "extract(epoch FROM pg_postmaster_start_time()) || ' ' || 'marks'::regclass::oid"
_DATABASE = "(SELECT system_identifier || ' ' || 'marks'::regclass::oid FROM pg_control_system())"
IS_COMPARED = f"compared IS NOT DISTINCT FROM {_RUN}"


def _microseconds(moment: str) -> str:
    return f"(extract(epoch FROM {moment}) * 1e6)::bigint"


# An old ledger's first number goes by the clock, and so leaps over those that it has lost.
_GAPS = "(SELECT low, high FROM mark_gaps ORDER BY high DESC LIMIT 16) AS gaps"

# A store node or a command may read the ledger before a coordinator has added these columns.
_UNMARKED_FROM = "(to_jsonb(marks) ->> 'unmarked_from')::bigint"
_LAST_CONFIRMED = "coalesce((to_jsonb(marks) ->> 'confirmed')::bigint, 0)"
_STAMPED = "greatest((to_jsonb(marks) ->> 'stamped')::bigint, stored)"
_IS_COPY = "to_jsonb(marks) ->> 'new_home' IS NOT NULL"
_STORE_REFUSAL = "CASE WHEN to_jsonb(marks) ->> 'store_refusal' = lacking THEN lacking END"
# The witnesses are kept in the column `bystanders`, a name that coordinators of the last version still use.
_WITNESSES = f"""coalesce(to_jsonb(marks) -> 'bystanders', '[]') AS witnesses,
    coalesce(to_jsonb(marks) -> 'former_bystanders', '[]') AS former_witnesses,
    coalesce((to_jsonb(marks) ->> 'appointed')::bigint >= stored, false) AS witnesses_are_new,
    to_jsonb(marks) ->> 'consulted' IS NOT DISTINCT FROM {_RUN} AS consulted"""
_RECALLED = f"greatest(recalled, nullif(current_setting('{LOST_UNTIL}', true), '')::bigint)"
_LAST_MARK = f"least(unverified_from, {_UNMARKED_FROM}, issued)"

_READ = f"""
SELECT {LEDGER_NAME} AS ledger, {_RUN} AS run, issued, stored, {_RECALLED} AS recalled, lacking,
    {IS_COMPARED} AS compared, unverified_from, {_LAST_MARK} AS last_mark,
    ARRAY(SELECT ARRAY[low, high] FROM {_GAPS}) AS gaps,
    coalesce((SELECT {_microseconds("at")} FROM audit ORDER BY id DESC LIMIT 1) > stored, false)
        OR {_UNMARKED_FROM} IS NOT NULL OR {_LAST_CONFIRMED} > stored AS changed, {_IS_COPY} AS is_copy,
    {_STORE_REFUSAL} AS store_refusal, {_STAMPED} AS stamped, {_WITNESSES}
FROM marks WHERE only_row
"""
_ADMITS = f"""
SELECT 1 AS admitted FROM marks, coalesce((%(seen)s::jsonb ->> {LEDGER_NAME})::bigint, 0) AS seen
WHERE only_row AND {IS_COMPARED} AND seen <= issued
    AND NOT EXISTS (SELECT FROM {_GAPS} WHERE low < seen AND seen < high)
"""

# By the clock, so that two copies of a ledger which went separate ways never issue the same number.
_NEXT = f"greatest(issued + 1, {_microseconds('clock_timestamp()')})"
_SAME_RUN = f"only_row AND {_RUN} = %(run)s"

_NOT_RECALLED = f"{_SAME_RUN} AND {_RECALLED} <= {_LAST_MARK}"


def _issuing(condition: str, changes: str) -> str:
    """Issues a number and reads the result, if the condition holds. Issuing must leave it true.

    It locks first, so that it reads the very number before the new one.
    """
    return f"""
    SELECT FROM marks WHERE only_row FOR UPDATE;
    WITH new AS (UPDATE marks SET issued = {_NEXT}, {changes} WHERE {condition} RETURNING issued)
    INSERT INTO mark_gaps SELECT {_RUN}, marks.issued, new.issued FROM marks, new WHERE only_row
    ON CONFLICT DO NOTHING;
    {_READ} AND {condition}"""


_ISSUE = _issuing(_NOT_RECALLED, "unverified_from = NULL, unmarked_from = NULL")
_ASK = "SELECT pg_notify('witnessed', %(request)s) WHERE %(request)s <> '';"
_NOTE = _ASK + _issuing(
    f"""only_row AND {_RECALLED} <= {_LAST_MARK} AND lacking IS NULL AND EXISTS ({_ADMITS})
        AND (unverified_from IS NULL OR NOT %(early)s)""",
    "unmarked_from = coalesce(unmarked_from, issued)",
)
_AGREED = f"UPDATE marks SET compared = %(run)s, lacking = NULL, unverified_from = NULL WHERE {_NOT_RECALLED}"
_VOUCH = f"""
UPDATE marks SET compared = %(run)s, unverified_from = coalesce(unverified_from, issued)
WHERE {_NOT_RECALLED} AND NOT {IS_COMPARED} AND lacking IS NULL
"""
# Once it has agreed with the store in this run, it is rather the one who disagrees that has the wrong bucket.
_DISPUTE = f"""
UPDATE marks SET lacking = %(why)s, compared = NULL
WHERE {_SAME_RUN} AND (NOT {IS_COMPARED} OR unverified_from IS NOT NULL) AND lacking IS NULL
    AND {_LAST_MARK} = %(last_mark)s
"""
_STORE_REFUSED = "UPDATE marks SET lacking = %(why)s, store_refusal = %(why)s WHERE only_row"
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

_UNCRASHED = f"""
INSERT INTO uncrashed SELECT {_DATABASE} FROM marks WHERE only_row AND consulted = {_RUN}
ON CONFLICT DO NOTHING
"""
# One change at a time, since only one earlier group is remembered.
_APPOINT = f"""
UPDATE marks SET bystanders = %(names)s::text[], former_bystanders = bystanders, appointed = issued,
    consulted = %(run)s
WHERE {_SAME_RUN} AND (bystanders = '{{}}' OR consulted = %(run)s AND stored > appointed);
{_UNCRASHED}"""
# A disk that was stopped cleanly has all the changes of its run. Its witnesses are dismissed, so that a
# later run confirms nothing before it has stored a mark, by which this disk would be known as old.
_WAS_STOPPED = f"EXISTS (SELECT FROM uncrashed WHERE database = {_DATABASE})"
_CONSULTED = f"""
UPDATE marks SET consulted = %(run)s, bystanders = CASE WHEN {_WAS_STOPPED} THEN '{{}}' ELSE bystanders END
WHERE {_SAME_RUN} AND consulted <> %(run)s AND (%(heard)s OR {_WAS_STOPPED});
{_UNCRASHED}"""

_STORED = f"""
UPDATE marks SET stored = %(number)s
WHERE {_SAME_RUN} AND stored < %(number)s AND (stored = 0 OR stored = ANY (%(held)s::bigint[]));
SELECT stored FROM marks WHERE {_SAME_RUN}
"""

_CONFIRMED = f"""
UPDATE marks SET confirmed = greatest(confirmed, %(number)s) WHERE {_SAME_RUN} RETURNING confirmed
"""

# It is only a message, so it waits for no disk.
_REPORT = f"""
SET LOCAL synchronous_commit = off;
INSERT INTO witnesses SELECT %(name)s, %(run)s, %(number)s FROM marks WHERE {_SAME_RUN}
ON CONFLICT (name) DO UPDATE SET run = excluded.run, number = excluded.number
RETURNING pg_notify('witnessed', to_json(witnesses)::text)
"""

_SINCE = """
SET LOCAL enable_seqscan = on;
SELECT ARRAY(SELECT id FROM cohorts WHERE state = 'ready' AND touched_at >= to_timestamp(%(since_s)s)
             ORDER BY touched_at) AS cohorts,
    ARRAY(SELECT id FROM jobs WHERE state = 'done' AND NOT deleted AND ended_at >= to_timestamp(%(since_s)s)
          ORDER BY ended_at) AS tables
"""

# A ledger's home is its cluster, its address and its database. Each may change alone, as with a new
# configuration, a pooler or `pg_upgrade`.
_IS_AWAY_FROM_HOME = "(SELECT count(*) > 1 FROM unnest(home, here) AS fact (was, is_now) WHERE was <> is_now)"
# A clone of its disk differs only in its place. A server that has issued numbers in this run is no clone, and
# one that has another bucket can do no harm.
_MAY_BE_A_CLONE = f"""buckets && %(buckets)s::text[] AND NOT places && %(places)s::text[]
    AND NOT EXISTS (SELECT FROM mark_gaps WHERE run = {_RUN})"""
# An earlier version recorded no home. But the name of its last run has the OID that the table had then.
_WAS_DUMPED = """home IS NULL AND coalesce((SELECT split_part(run, ' ', 2) <> 'marks'::regclass::oid::text
    FROM mark_gaps ORDER BY high DESC LIMIT 1), false)"""
_SETTLE = f"""
WITH present (here) AS (SELECT ARRAY[%(cluster)s::text, %(address)s::text, {_DATABASE}]),
judged (here, copy) AS (
    SELECT here, {_IS_AWAY_FROM_HOME} OR {_MAY_BE_A_CLONE} OR {_WAS_DUMPED} FROM marks, present WHERE only_row
)
UPDATE marks SET home = CASE WHEN copy THEN home ELSE here END, new_home = CASE WHEN copy THEN here END,
    compared = CASE WHEN NOT copy THEN compared END
FROM judged WHERE only_row;
UPDATE marks SET buckets = %(buckets)s::text[],
    places = ARRAY(SELECT DISTINCT unnest(places || %(places)s::text[]))
WHERE only_row AND new_home IS NULL
"""

_ACCEPT_MOVE = """
UPDATE marks SET home = coalesce(new_home, home), new_home = NULL, places = '{}', buckets = '{}',
    bystanders = '{}'
WHERE only_row
"""

NOTE_LOSS = "INSERT INTO accepted_losses VALUES (clock_timestamp()) ON CONFLICT DO NOTHING"

# Uploads that were completed in the lost time get their whole period for being run again.
# If only the store's loss is known, the numbers stay, so that a loss of the ledger's can still be noticed.
_ACCEPT = f"""
UPDATE marks SET stored = 0, lacking = NULL WHERE only_row;
UPDATE marks SET issued = greatest({_NEXT}, %(newest)s, {_RECALLED}), unverified_from = NULL,
    unmarked_from = NULL, bystanders = '{{}}'
WHERE only_row AND %(went_back)s;
DELETE FROM mark_gaps WHERE %(went_back)s;
{NOTE_LOSS};
UPDATE cohorts SET touched_at = clock_timestamp() WHERE state = 'staging';
UPDATE jobs SET epoch = epoch + {EPOCHS_LOST}, lease_until = NULL WHERE active AND %(went_back)s
"""


def awaited_workers(at: Position) -> str:
    return (
        "the ledger has started anew after a crash, and is not used until more than half of these workers "
        f"have shown a coordinator that it lacks nothing: {', '.join(at.witnesses)}. Start them"
    )


def now() -> float:
    return asyncio.get_running_loop().time()


class Marks:
    """Its calls go through also while `refusal` stops all others."""

    def __init__(self, database: Database, *, may_vouch: bool = True) -> None:
        self._database, self._may_vouch = database, may_vouch
        self.state = MarkState()
        self._why_unused = _AWAITS_THE_STORE
        self.on_seen: Callable[[], None] = lambda: None
        self.wanted = asyncio.Event()  # somebody waits for a comparison

    @property
    def refusal(self) -> str:
        return self.state.refusal

    def store_silent_s(self) -> float:
        return self.state.silent_s(now())

    async def admit(
        self, connection: Connection | None, held_up: Callable[[str], None] = lambda _: None
    ) -> None:
        """The guard of a coordinator's other calls. A new connection may lead to an old disk."""
        deadline = now() + COMPARISON_S
        while not self.refusal and connection and not await _admits(connection, self.state.seen):
            held_up(self._why_unused)
            if now() > deadline - COMPARISON_S / 2 and self.store_silent_s() >= AWAY_S:
                await self._vouch()
            if now() > deadline:
                raise Unavailable(self._why_unused)
            self.wanted.set()
            await asyncio.sleep(0.05)
        if self.refusal:
            raise Unavailable(self.refusal)

    async def position(self) -> Position:
        """If this coordinator has seen the ledger further on, it notes that there for all others to see."""
        return await self._read(_READ, {})

    async def heed(self, ledger: str, numbers: Collection[int]) -> bool:
        """Whether the ledger of this name lacks any of these numbers, which workers remember.

        The loss is recorded.
        """
        if (at := await self.position()).ledger != ledger:
            return False
        lost = [number for number in numbers if at.has_leapt_over(number) or number > at.issued]
        for number in lost:
            if at.has_leapt_over(number):
                await self._database.run(_RECALL_GAP, {"run": at.run, "number": number})
            else:
                await self._one(_RECALL, {"run": at.run, "number": number})
        return bool(lost)

    async def workers(self, names: Collection[str]) -> list[Member]:
        sql = "SELECT * FROM members WHERE name = ANY (%(names)s::text[])"
        return await self._database.read(Member, sql, {"names": list(names)})

    async def appoint(self, at: Position, names: list[str]) -> None:
        """Makes these workers the witnesses, unless the present ones still wait for their first mark."""
        await self._database.run(_APPOINT, {"run": at.run, "names": names})

    async def consulted(self, at: Position, *, were_heard: bool = False) -> None:
        """Ends the wait for the witnesses if they `were_heard`, or can know of nothing that it lacks."""
        await self._database.run(_CONSULTED, {"run": at.run, "heard": were_heard or self._has_outlived(at)})

    async def dismiss_if_stopped(self, at: Position) -> None:
        """Ends that wait only if the server's last stop was clean. It needs no coordinator."""
        await self._database.run(_CONSULTED, {"run": at.run, "heard": False})

    async def has_a_home(self) -> bool:
        return bool(await self._database.run("SELECT 1 FROM marks WHERE only_row AND home IS NOT NULL"))

    async def came_from(self, cluster: str) -> None:
        """Gives it a home of which only the cluster is known, and which no other therefore matches."""
        sql = "UPDATE marks SET home = ARRAY[%(cluster)s::text, '', ''] WHERE only_row AND home IS NULL"
        await self._database.run(sql, {"cluster": cluster})

    async def settle(self, config: Config) -> None:
        """Records where the ledger lives, or that it is a copy. A coordinator calls it when it starts."""
        buckets = [config.bucket_url(url) for url in config.store_urls]
        values = {
            "cluster": config.cluster_id,
            "address": _address(config),
            "places": await self._places(config),
            "buckets": buckets,
        }
        await self._database.run(_SETTLE, values)

    async def agreed(self, at: Position) -> None:
        await self._database.run(_AGREED, {"run": at.run})
        self.state.used.add(at.ledger)

    async def issue(self, at: Position) -> int:
        """The number of a new mark. It is replicated, so that no failover can forget it."""
        return (await self._issue(_ISSUE, {"run": at.run})).issued

    async def note(self, asker: str = "", *, early: bool = False) -> Position:
        """Issues a number that gets no mark, if this coordinator may use the ledger.

        With its name as `asker`, the other coordinators are asked to report. One that is `early`, before the
        store has had its time, needs a ledger that has really been compared with the store.
        """
        request = asker and as_json(Report(asker))
        values = {"seen": as_json(dict(self.state.seen)), "request": request, "early": early}
        return await self._issue(_NOTE, values)

    async def report(self, report: Report) -> None:
        """Tells the other coordinators, unless that run has ended."""
        await self._database.run(_REPORT, msgspec.structs.asdict(report), confirm=False)

    async def reports(self) -> AsyncIterator[Report]:
        """What the coordinators say, until the connection is lost."""
        async for payload in self._database.listen("witnessed"):
            yield msgspec.json.decode(payload, type=Report)

    async def stored(self, at: Position, number: int, held: Collection[int]) -> int:
        """Records a mark, if the store `held` the last one beside it. Returns the one that counts now."""
        return await self._one(_STORED, {"run": at.run, "number": number, "held": list(held)})

    async def confirmed(self, at: Position, number: int) -> None:
        """Records a number that gets no mark, so that this disk can be told from a deposed primary's."""
        await self._one(_CONFIRMED, {"run": at.run, "number": number})

    async def stamped(self, at: Position, number: int) -> None:
        """Records that the store's nodes were asked to stamp their disks with this number."""
        sql = f"UPDATE marks SET stamped = greatest(stamped, %(number)s) WHERE {_SAME_RUN} RETURNING stamped"
        with contextlib.suppress(UndefinedColumn):  # no coordinator has migrated the ledger yet
            await self._one(sql, {"run": at.run, "number": number})

    async def made_since(self, number: int) -> tuple[list[str], list[str]]:
        """The cohorts and the tables that are no older than a mark."""
        [row] = await self._database.run(_SINCE, {"since_s": number / 1e6})
        return row["cohorts"], row["tables"]

    async def store_refused(self, why: str) -> None:
        """Records why a store node does not start, for those who cannot ask it."""
        values = {"why": why}
        try:
            await self._database.run(_STORE_REFUSED, values)
        except UndefinedColumn:  # no coordinator has migrated the ledger yet. The migration fills the column
            await self._database.run("UPDATE marks SET lacking = %(why)s WHERE only_row", values)

    async def dispute(self, at: Position, why: str) -> None:
        """Tells those who cannot reach the store that the ledger is behind it, until the two agree."""
        await self._database.run(_DISPUTE, {"run": at.run, "last_mark": at.last_mark, "why": why})

    async def has_accepted_a_loss(self) -> bool:
        return bool(await self._database.run("SELECT 1 FROM accepted_losses LIMIT 1"))

    async def accept_move(self) -> None:
        await self._database.run(_ACCEPT_MOVE)

    async def accept(self, at: Position, newest: int, *, went_back: bool) -> None:
        """From now on, the ledger goes with a store whose marks end at `newest`."""
        values = {"newest": newest, "went_back": went_back}
        try:
            await self._database.run(_ACCEPT, values)
        except UndefinedColumn:
            raise Unavailable("the ledger is still an earlier version's; start a coordinator first") from None

    async def _places(self, config: Config) -> list[str]:
        """Where its servers are.

        On loopback that is its folder, since `kinmul up` may have to choose another port. Every copy of `up`
        has the same address, so that counts only if the store was copied or moved with the ledger.
        """
        address = _address(config)
        if config.external.ledger_dsn:
            return [address, *await self._earlier_lists_with_this_server(address)]
        if not address.startswith("127.") or is_replicated(config):
            return address.split()
        [row] = await self._database.run("SHOW data_directory")
        folder = f"{socket.gethostname()}:{row['data_directory']}"
        return [folder] if config.external.store_urls else [folder, address]

    async def _earlier_lists_with_this_server(self, address: str) -> list[str]:
        """Returns the recorded addresses that name the server which answers now, alone or beside others.

        So an operator may add, remove and reorder the hosts. A clone that is listed beside them is still new.
        """
        [row] = await self._database.run("SELECT places FROM marks WHERE only_row")
        return [place for place in row["places"] if _names(place, self._database.server, address)]

    async def _vouch(self) -> None:
        """Lets the ledger be used without the store. It is compared as soon as that answers."""
        at = await self.position()
        if self._has_outlived(at):
            if at.awaits_witnesses:
                await self.consulted(at)
            await self._database.run(_VOUCH, {"run": at.run})

    def _has_outlived(self, at: Position) -> bool:
        """Whether this process has seen every number that the ledger had issued before it restarted."""
        return self._may_vouch and at.ledger in self.state.used and not self.state.knows_a_later_ledger(at)

    async def _issue(self, sql: str, values: dict[str, object]) -> Position:
        if (at := await self._read(sql, values)).went_back:
            raise Unavailable(_STARTED_ANEW)
        return at

    async def _read(self, sql: str, values: dict[str, object]) -> Position:
        """Runs a call that ends in a reading, and holds that against what this process remembers."""
        before = self.state.seen.copy()
        try:
            found = await self._database.read(Position, sql, values)
        except (UndefinedTable, UndefinedColumn):  # a disk may be as old as an earlier version
            raise NoTables from None
        if not found:
            raise Unavailable(_STARTED_ANEW)
        self._why_unused = awaited_workers(at) if (at := found[0]).awaits_witnesses else _AWAITS_THE_STORE
        if not (lost := self.state.read(at, before)):
            self.on_seen()
            return at
        if lost.in_a_gap:
            await self._database.run(_RECALL_GAP, {"run": at.run, "number": lost.number})
            return await self._read(sql, values)
        await self._one(_RECALL, {"run": at.run, "number": lost.number})
        return msgspec.structs.replace(at, recalled=lost.number)

    async def _one(self, sql: str, values: dict[str, object]) -> int:
        for row in await self._database.run(sql, values):
            return int(*row.values())
        raise Unavailable(_STARTED_ANEW)


def present_run(config: Config) -> str:
    """As `Position.run`. While it stays the same, the ledger has not gone back."""
    with short_connection(config) as connection:
        [(run,)] = connection.execute(f"SELECT {_RUN}".encode())
    return str(run)


def _address(config: Config) -> str:
    """Of the ledger, without any secret."""
    if not config.external.ledger_dsn:
        return " ".join(f"{node.host}:{node.port}" for node in config.nodes_of("ledger"))
    given = conninfo_to_dict(config.external.ledger_dsn)
    return " ".join(
        str(given.get(part, "")) for part in ("service", "host", "hostaddr", "port", "dbname", "options")
    )


def _names(place: str, server: Address, address: str) -> bool:
    """Whether a recorded place is the same database as `address`, and has this server among its hosts."""
    recorded, present = place.split(" ", 4), address.split(" ", 4)
    if (recorded[0], recorded[4:]) != (present[0], present[4:]):  # the service, the database and its options
        return False
    lists = zip(("host", "hostaddr", "port"), recorded[1:4], strict=True)
    listed = addresses(make_conninfo(**{name: value for name, value in lists if value}))
    return _with_port(server) in map(_with_port, listed)


def _with_port(server: Address) -> Address:
    """A URL that lists several hosts leaves PostgreSQL's default port blank."""
    return {**server, "port": server["port"] or "5432"}


async def _admits(connection: Connection, seen: Counter[str]) -> bool:
    """Whoever compared it may not have known what this coordinator has seen."""
    try:
        return bool(await connection.call(_ADMITS, {"seen": as_json(dict(seen))}))
    except UndefinedTable:
        return False
