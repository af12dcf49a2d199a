"""Changes that are made once for each key, however often and however late they are asked for.

A key that the ledger has issued also bears a turn. Its change is refused once the same sender has made one
with a later turn to the same thing, so a request that they gave up cannot undo what they did next. It is
also refused if it is older than the group that it shares with, or than the quarantine that it would lift.
A restore, and `accept-loss` after an old ledger, refuse all keys that were issued before.
"""

import re
import secrets
import zlib
from collections.abc import Iterable, Mapping
from typing import Any

from kinmul.errors import Refused
from kinmul.ledger.database import Database, Row
from kinmul.protocol.models import OVERTAKEN

SLOTS = 64  # for each sender. Things that share one only cost each other a second try
ADMINISTRATORS = ""  # they count as one sender
_EVERY_SLOT = -2  # its turn holds for all. That of slot -1 is the last that was issued
_TURN = re.compile(r"turn-([0-9]{1,18})-")

# Later than every key so far, also those that the ledger has lost by starting on an old disk.
_NEXT_TURN = """greatest((SELECT max(turn) + 1 FROM turns WHERE slot = -1),
    (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint)"""
# By the clock, so that a key which is lost in that way is earlier than the ledger's next start. A slot
# may have the start of an earlier server, whose clock was ahead.
_ISSUE = f"""
INSERT INTO turns SELECT -1, greatest(
    {_NEXT_TURN}, (SELECT max(turn) FROM turns), (extract(epoch FROM clock_timestamp()) * 1e6)::bigint)
ON CONFLICT (slot) DO UPDATE SET turn = greatest(turns.turn + 1, excluded.turn) RETURNING turn
"""
# A change without a turn counts as later than all that were handed out.
_TAKE_TURN = f"""
INSERT INTO turns SELECT %(slot)s, least(%(turn)s::bigint, {_NEXT_TURN})
ON CONFLICT (slot) DO UPDATE SET turn = greatest(turns.turn, excluded.turn);
"""

# A part of a WITH clause, and the condition that goes with it. Where %(key)s is NULL, that always holds.
FRESH = f"""fresh AS (
    INSERT INTO idempotency_keys SELECT %(key)s WHERE %(key)s IS NOT NULL
        AND NOT EXISTS (
            SELECT FROM turns WHERE slot IN (%(slot)s, %(since)s, {_EVERY_SLOT}) AND turn > %(turn)s::bigint)
    ON CONFLICT DO NOTHING RETURNING 1)"""
IS_FRESH = "(%(key)s IS NULL OR EXISTS (SELECT FROM fresh))"


def once(change: str) -> str:
    """`change` must end in its WHERE clause."""
    return f"WITH {FRESH} {change} AND {IS_FRESH};"


def slot_of(sender: str, thing: str) -> int:
    own, slot = (zlib.crc32(text.encode(errors="replace")) for text in (sender, thing))
    return own % 2**24 * SLOTS + slot % SLOTS


def overtake(slots: Iterable[int], condition: str = "true") -> str:
    """Statements after which these slots refuse every key that has been issued so far."""
    return "".join(
        f"""INSERT INTO turns SELECT {slot}, {_NEXT_TURN} WHERE {condition}
        ON CONFLICT (slot) DO UPDATE SET turn = greatest(turns.turn, excluded.turn);"""
        for slot in sorted(slots)
    )


def void_all(at_least: str) -> str:
    """A statement that voids the keys issued so far, and all below a turn that is given in SQL."""
    return f"""INSERT INTO turns SELECT unnest(ARRAY[-1, {_EVERY_SLOT}]), greatest({_NEXT_TURN}, {at_least})
        ON CONFLICT (slot) DO UPDATE SET turn = excluded.turn;"""


async def issue_key(database: Database) -> str:
    [row] = await database.run(_ISSUE)
    return f"turn-{row['turn']}-{secrets.token_hex(12)}"


def asked_by(user: str, key: str | None) -> dict[str, str | None]:
    """Keys are kept apart by user, so that nobody can use up another's."""
    return {"user": user, "key": key and f"{user}\n{key}"}


def has_turn(key: str | None) -> bool:
    return bool(_TURN.match(key or ""))


async def is_void(database: Database, sender: str, thing: str, key: str | None) -> bool:
    """Whether a change with this key of `asked_by` has not been made, and never will be."""
    sql = f"""SELECT 1 FROM turns WHERE slot IN (%(slot)s, {_EVERY_SLOT}) AND turn > %(turn)s::bigint
        AND NOT EXISTS (SELECT FROM idempotency_keys WHERE key = %(key)s)"""
    return bool(await database.run(sql, {"slot": slot_of(sender, thing), "turn": _turn_of(key), "key": key}))


async def void(database: Database, sender: str, thing: str, key: str | None) -> None:
    """For a change that has used its key and was refused. A copy would otherwise say that it was made."""
    if _turn_of(key) is not None:
        sql = overtake([slot_of(sender, thing)]) + "DELETE FROM idempotency_keys WHERE key = %(key)s"
        await database.run(sql, {"key": key})


def _turn_of(key: str | None) -> int | None:
    found = _TURN.match((key or "").rpartition("\n")[2])  # its user's name may stand before it
    return int(found[1]) if found else None


async def change(
    database: Database,
    sender: str,
    thing: str,
    sql: str,
    values: Mapping[str, Any],
    since: int | None = None,
    **options: Any,
) -> list[Row]:
    """Runs statements that have `FRESH` in them, and whose `values` have the key.

    `since` is another slot that can refuse the key. The statements must take the lock that guards it.
    `options` are those of `Database.run`.
    """
    place = {"slot": slot_of(sender, thing), "since": since, "turn": (turn := _turn_of(values["key"]))}
    rows = await database.run(_TAKE_TURN + sql, {**values, **place}, **options)
    if turn is not None and not await database.run(
        "SELECT 1 FROM idempotency_keys WHERE key = %(key)s", values
    ):
        raise Refused("bad-input", OVERTAKEN)
    return rows
