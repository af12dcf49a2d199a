"""The audit log: who uploaded, read, used, shared or deleted what.

An entry is written by the transaction that does the thing, so there is never one without the other. That
holds for reads too: if the entry cannot be stored, the rows that were read are not returned.
"""

from contextvars import ContextVar
from datetime import datetime

import msgspec

from kinmul.ledger.database import IN_INDEX_ORDER, Database, Row
from kinmul.ledger.lineage import every_version_ever
from kinmul.protocol.models import AuditAction

# Downloading a table takes many requests. Those of one reader within this time share an entry.
READ_WINDOW_S = 60

LOG = "INSERT INTO audit (actor, action, subject, owner, detail)"

# Whoever sets it learns the IDs of the entries that record its reads.
read_entries: ContextVar[set[int]] = ContextVar("read_entries")


def logging_read(query: str, table: str, condition: str) -> str:
    """The query, which now also records that %(user)s reads the cohort or job that meets the condition.

    Both see the same shares. Pass its rows through `was_read`.
    """
    return f"""WITH earlier AS (
        SELECT id FROM audit WHERE action = 'read' AND subject = %(id)s AND actor = %(user)s
            AND at > now() - interval '{READ_WINDOW_S} s' LIMIT 1
    ), logged AS (
        {LOG} SELECT %(user)s, 'read', id, user_name, NULL FROM {table}
        WHERE {condition} AND NOT EXISTS (TABLE earlier) RETURNING id
    ) SELECT found.*, coalesce((TABLE earlier), (TABLE logged)) AS audit_entry FROM ({query}) AS found"""


def was_read(rows: list[Row]) -> list[Row]:
    """Passes on the rows of a query from `logging_read`, and notes their entry if there are any."""
    if rows:
        read_entries.get(set()).add(rows[0]["audit_entry"])
    return rows


class AuditRecord(msgspec.Struct, frozen=True):
    id: int
    at: datetime
    actor: str | None
    action: AuditAction
    subject: str
    owner: str
    detail: str | None


def _newest(columns: list[str]) -> str:
    """The query for entries with given values in these columns. Each such set has an index of its own.

    PostgreSQL may guess that another index leads to a match sooner, and then read much of the log. So the
    values are given as a range. That keeps them in the ORDER BY, which only the right index can serve.
    """
    given, order = "id < %(before)s", "id DESC"
    if columns:
        key, value = (" || ' ' || ".join(map(form.format, columns)) for form in ("{}", "%({})s"))
        given, order = f"{key} >= {value} AND ({key}, id) < ({value}, %(before)s)", f"{key} DESC, id DESC"
    return f"""
        SELECT * FROM audit WHERE {given}
            AND (%(subject)s IS NULL OR %(owner)s IS NULL
                OR %(owner)s = (SELECT owner FROM audit WHERE subject = %(subject)s LIMIT 1))
        ORDER BY {order} LIMIT %(limit)s"""


def _of_all_versions(newest: str) -> str:
    """Asks that query about each version of the subject."""
    return f"""SELECT entries.* FROM ({every_version_ever("%(subject)s")}) AS versions (version),
        LATERAL ({newest.replace("%(subject)s", "version")}) AS entries ORDER BY id DESC LIMIT %(limit)s"""


class Audit:
    def __init__(self, database: Database) -> None:
        self._database = database

    async def newest(
        self,
        owner: str | None,
        *,
        subject: str | None,
        actor: str | None,
        before: int | None,
        limit: int,
        all_versions: bool = False,
    ) -> list[AuditRecord]:
        """Entries about what `owner` owns. None means anybody's, and is for administrators."""
        values = {
            "owner": owner,
            "subject": subject,
            "actor": actor,
            "before": before or 2**63 - 1,
            "limit": limit,
        }
        # A subject never changes its owner, so one look at any of its entries decides who may see them.
        columns = [name for name in ("subject" if subject else "owner", "actor") if values[name]]
        sql = _of_all_versions(_newest(columns)) if subject and all_versions else _newest(columns)
        return await self._database.read(AuditRecord, IN_INDEX_ORDER + sql, values)
