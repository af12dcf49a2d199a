"""The workers that have joined the pool. Whether one is alive is for each coordinator to find out.

A worker that stops cleanly leaves the list, but its machine is remembered until an administrator forgets it.
Otherwise the last machine would take itself for the whole pool, and check its own work.
"""

from collections.abc import Collection, Sequence

import msgspec
from psycopg import sql
from psycopg.rows import dict_row

from kinmul.config import Config
from kinmul.ledger.connect import short_connection
from kinmul.ledger.database import Database
from kinmul.ledger.idempotency import ADMINISTRATORS, FRESH, IS_FRESH, change, once, overtake, slot_of
from kinmul.protocol.members import Member

_ALL = "SELECT * FROM members ORDER BY name"
_TOLD = [name for name in Member.__struct_fields__ if name not in ("quarantined", "draining")]
# A node's first worker is NODE while it is the only one, and else NODE-0. Its quarantine goes with it.
# Under Slurm or an operator's Ray each start has a new name. So a worker with a new name also gets the
# quarantine of any worker of its machine that no longer runs, until that one is released.
_REGISTER = f"""
WITH told AS (SELECT * FROM json_populate_recordset(NULL::members, %(members)s::json)),
renamed AS (
    DELETE FROM members AS former USING told
    WHERE former.quarantined IS NOT NULL AND former.machine = told.machine
        AND former.name <> ALL (%(running)s)
        AND (told.name = former.name || '-0' OR former.name = told.name || '-0')
    RETURNING told.name, former.quarantined)
INSERT INTO members ({", ".join(_TOLD)}, quarantined)
SELECT {", ".join(_TOLD)}, coalesce(
    (SELECT min(quarantined) FROM renamed WHERE name = told.name),
    (SELECT 'its machine had the quarantined worker ' || min(name) FROM members
        WHERE quarantined IS NOT NULL AND machine = told.machine AND name <> ALL (%(running)s)
            AND told.name NOT IN (SELECT name FROM members)))
FROM told ORDER BY name
ON CONFLICT (name) DO UPDATE
SET {", ".join(f"{name} = excluded.{name}" for name in _TOLD)}, registered_at = now(),
    silent_since = NULL,
    quarantined = coalesce(members.quarantined, excluded.quarantined);
INSERT INTO machines
SELECT name, machine FROM json_populate_recordset(NULL::members, %(members)s::json)
UNION SELECT machine, machine FROM unnest(%(apart)s::text[]) AS machine ORDER BY 1
ON CONFLICT (worker) DO UPDATE SET machine = excluded.machine
"""
# A quarantine or a draining is an order about the worker, and must outlast its absence. Its machine is
# remembered in any case. Locked rows are left for the next call, so this never deadlocks with a registration.
_NOTE_SILENCE = """
UPDATE members SET silent_since = CASE WHEN silent_since IS NULL THEN now() END WHERE name = ANY (ARRAY(
    SELECT name FROM members
    WHERE name = ANY (CASE WHEN silent_since IS NULL THEN %(silent)s::text[] ELSE %(heard)s::text[] END)
    FOR UPDATE SKIP LOCKED));
DELETE FROM members WHERE name = ANY (ARRAY(
    SELECT name FROM members WHERE name = ANY (%(gone)s::text[]) AND quarantined IS NULL AND NOT draining
        AND silent_since < now() - make_interval(secs => %(after_s)s)
    FOR UPDATE SKIP LOCKED))
RETURNING name
"""
_MACHINES = "SELECT DISTINCT machine FROM machines"
_LEFT = f"{_MACHINES} EXCEPT SELECT machine FROM members ORDER BY machine"
_REMEMBERED = "SELECT worker FROM machines WHERE %(name)s IN (worker, machine)"
_NAMED = f"{_REMEMBERED} UNION SELECT name FROM members WHERE name = %(name)s"
_NAMED_OR_FORGOTTEN = f"{_NAMED} UNION SELECT key FROM idempotency_keys WHERE key = %(key)s"
_FORGET = f"""
WITH {FRESH}, named AS (SELECT worker FROM ({_NAMED}) AS found WHERE {IS_FRESH}),
    unlisted AS (DELETE FROM members WHERE name IN (SELECT worker FROM named) RETURNING 1)
DELETE FROM machines WHERE worker IN (SELECT worker FROM named)
    AND (SELECT count(*) FROM unlisted) >= 0  -- so that the tables are locked in the order of a registration
"""

# A job's record names its workers, but not their machines. So they stand on a made-up one until they register
# again. PostgreSQL takes no field from JSON that has a NUL anywhere, as an error's text might.
# It also runs before there is a column `workers`, when they are in `progress`.
# Unfinished jobs may have had one machine or none, so they must not push out those that are done.
_OF_LAST_JOBS = r"""
WITH staffed AS NOT MATERIALIZED (
    SELECT * FROM (
        SELECT state, accepted_at,
            coalesce(job ->> 'workers', job -> 'progress' ->> 'workers')::json AS workers
        FROM jobs, LATERAL (SELECT replace(to_json(jobs)::text, E'\\u0000', E'\\u0020')::json AS job) AS whole
        WHERE progress IS NOT NULL) AS recorded
    WHERE workers ->> 0 IS NOT NULL),
recent AS (
    (SELECT workers FROM staffed WHERE state = 'done' ORDER BY accepted_at DESC LIMIT 20) UNION ALL
    (SELECT workers FROM staffed WHERE state <> 'done' ORDER BY accepted_at DESC LIMIT 20)),
named AS (SELECT DISTINCT worker FROM recent, json_array_elements_text(workers) AS listed (worker))
INSERT INTO machines SELECT worker, 'earlier-machines' FROM named
WHERE {} ORDER BY worker ON CONFLICT DO NOTHING;
"""
# Default names are HOST-MARK, and then -SLOT. A pool that had only one node has no other to wait for.
_ON_SEVERAL_NODES = (
    r"(SELECT count(DISTINCT regexp_replace(worker, '(-[0-9a-f]{6})-[0-9]+$', E'\\1')) FROM named) > 1"
)
# `kinmul up` names its own workers like this. One that it no longer lists was taken away on purpose.
_JOINED = "worker !~ '^worker-[0-9]{3,}(-[0-9]+)?$'"


def known_machines(config: Config) -> str:
    """SQL that remembers the machines of a pool whose workers this ledger has not seen register.

    It is for an upgrade and a restore, after which the first machine to start would seem to be the only one.
    """
    rows = [
        f"({sql.quote(worker)}, {sql.quote(node.name)})"
        for node in config.nodes_of("worker")
        for worker in node.worker_names
    ]
    if not rows:
        return _OF_LAST_JOBS.format(_ON_SEVERAL_NODES)
    listed = f"INSERT INTO machines VALUES {', '.join(rows)} ON CONFLICT DO NOTHING;"
    return listed + _OF_LAST_JOBS.format(_JOINED)


class Members:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def all(self) -> list[Member]:
        return msgspec.convert(await self._database.run(_ALL, confirm=False), list[Member])

    async def machines(self) -> set[str]:
        """All that the pool has had, except those whose workers an administrator has forgotten."""
        return {row["machine"] for row in await self._database.run(_MACHINES, confirm=False)}

    async def silent(self) -> set[str]:
        """The names of those that the coordinators do not hear."""
        rows = await self._database.run(
            "SELECT name FROM members WHERE silent_since IS NOT NULL", confirm=False
        )
        return {row["name"] for row in rows}

    async def note_silence(
        self, heard: list[str], silent: list[str], gone: list[str], after_s: float
    ) -> list[str]:
        """Records who answers. Unlists and returns those of `gone` that nobody has heard for `after_s`."""
        values = {"heard": heard, "silent": silent, "gone": gone, "after_s": after_s}
        return [row["name"] for row in await self._database.run(_NOTE_SILENCE, values, confirm=False)]

    async def register(self, members: Sequence[Member], running: Collection[Member] = ()) -> None:
        """Restarting a worker's node ends neither its draining nor its quarantine.

        On an operator's Ray on loopback a machine is one start of a Ray node, and workers move between them.
        Those that have workers `running` at once are not one that has restarted, so each is remembered.
        """
        starts = {each.machine for each in running if each.machine == each.node_start}
        values = {
            "members": msgspec.json.encode(members).decode(),
            "running": [each.name for each in (*members, *running)],
            "apart": list(starts) if len(starts) > 1 else [],
        }
        await self._database.run(_REGISTER, values)

    async def remove(self, actors: list[str]) -> None:
        query = "DELETE FROM members WHERE actor = ANY(%(actors)s) AND quarantined IS NULL AND NOT draining"
        await self._database.run(query, {"actors": actors})

    async def quarantine(self, name: str, reason: str, job_id: str | None) -> None:
        """The first reason stands until an administrator releases the worker, with a newer key."""
        found = await self._database.run("SELECT machine FROM members WHERE name = %(name)s", {"name": name})
        names = [name, *(row["machine"] for row in found)]  # forgetting either would lift it too
        await self._database.run(
            overtake(slot_of(ADMINISTRATORS, each) for each in names)
            + "UPDATE members SET quarantined = coalesce(quarantined, %(reason)s) WHERE name = %(name)s",
            {"name": name, "reason": (f"{reason} (job {job_id})" if job_id else reason).replace("\0", "")},
        )

    async def release(self, name: str, key: str | None = None) -> bool:
        """Ends a worker's quarantine and draining. For a machine, it ends only its workers' draining.

        One that only a restore has listed leaves the list, or jobs would wait for its machine.
        """
        if not await self._database.run(_REMEMBERED, {"name": name}):
            return await self.forget(name, key)
        lifted = "quarantined = CASE WHEN name <> %(name)s THEN quarantined END"
        return await self._change(f"UPDATE members SET {lifted}, draining = false", name, key)

    async def drain(self, name: str, key: str | None = None) -> bool:
        """Gives a worker, or all the workers of a machine, no new work."""
        return await self._change("UPDATE members SET draining = true", name, key)

    async def forget(self, name: str, key: str | None = None) -> bool:
        """A worker, also one that has left, or all the workers of a machine. False if there is none."""
        values = {"name": name, "key": key}
        if not await self._database.run(_NAMED_OR_FORGOTTEN, values):
            return False
        await change(self._database, ADMINISTRATORS, name, _FORGET, values)
        return True

    async def _change(self, update: str, name: str, key: str | None) -> bool:
        """Updates a worker, or all workers of a machine.

        False if there is no such worker or machine. Nothing changes if `key` was used before.
        """
        values, meant = {"name": name, "key": key}, "%(name)s IN (name, machine)"
        found = await self._database.run(f"SELECT name, machine FROM members WHERE {meant}", values)
        if not found:
            return False
        # A late change of the machine would undo one of its worker, or the reverse. So earlier keys are void.
        related = {slot_of(ADMINISTRATORS, each) for row in found for each in (row["name"], row["machine"])}
        if slots := related - {slot_of(ADMINISTRATORS, name)}:
            await self._database.run(overtake(slots))
        await change(self._database, ADMINISTRATORS, name, once(f"{update} WHERE {meant}"), values)
        return True


def registered(config: Config) -> list[Member]:
    """For a process that is not a coordinator."""
    with short_connection(config) as connection:
        return msgspec.convert(connection.cursor(row_factory=dict_row).execute(_ALL).fetchall(), list[Member])


def machines_that_left(config: Config) -> list[str]:
    """Those that are remembered, but have no worker on the list."""
    with short_connection(config) as connection:
        return [machine for (machine,) in connection.execute(_LEFT)]


def forget_machines(config: Config, machines: Collection[str]) -> None:
    """With their workers, which are still listed if they were killed. A quarantine is kept."""
    statement = "DELETE FROM machines WHERE machine = ANY(%s) AND worker NOT IN (SELECT name FROM members)"
    with short_connection(config) as connection:
        connection.execute(
            "DELETE FROM members WHERE machine = ANY(%s) AND quarantined IS NULL", [list(machines)]
        )
        connection.execute(statement, [list(machines)])
