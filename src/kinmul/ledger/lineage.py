"""A lineage is all the versions of a cohort, which is what users mean by one.

Changes of any version take turns in one order, so that a late request about one version cannot undo what was
done to another. See journal/one-cohort-many-versions.md.
"""

from collections.abc import Mapping
from typing import Any, NamedTuple

from kinmul.ledger import idempotency
from kinmul.ledger.database import DEADLINE_S, Database, Row

FEW_VERSIONS = 100  # which the usual deadline covers
VERSION_S = 0.015  # to change each of more. Each has its own copy of the labels, which may take megabytes

_FIND = """
SELECT first, (SELECT count(*) FROM cohorts WHERE lineage = first) AS versions
FROM (SELECT coalesce((SELECT lineage FROM cohorts WHERE id = %(id)s), %(id)s) AS first) AS found"""


def versions_of(cohort: str) -> str:
    """An array of this ID, and those of the cohort's other versions."""
    return f"""array_append(ARRAY(SELECT id FROM cohorts
        WHERE lineage = (SELECT lineage FROM cohorts WHERE id = {cohort}) AND id <> {cohort}), {cohort})"""


def every_version_ever(cohort: str) -> str:
    """A query for this ID and those of the cohort's other versions, also if their rows are gone."""
    known = "(SELECT id, lineage FROM cohorts UNION ALL TABLE forgotten_versions) AS known"
    return f"""SELECT {cohort}::text UNION SELECT id FROM {known}
        WHERE lineage = (SELECT lineage FROM {known} WHERE id = {cohort} LIMIT 1)"""


def ready_versions(cohort: str) -> str:
    """A query for the versions of one of the user's cohorts. Each is based on all that have fewer samples."""
    return f"""SELECT id, name, samples, shared FROM (
            SELECT * FROM cohorts WHERE id = ANY ({versions_of(cohort)}) OFFSET 0) AS versions
        WHERE state = 'ready' AND user_name = %(user)s"""


class Lineage(NamedTuple):
    """A job, or a cohort that has never grown, is a lineage of its own."""

    database: Database
    user: str
    first: str  # the ID of its first version
    versions: int

    async def change(self, sql: str, values: Mapping[str, Any], since: int | None = None) -> list[Row]:
        """As `idempotency.change`: it is refused if its key was issued before the lineage's last change."""
        return await idempotency.change(
            self.database, self.user, self.first, sql, values, since, **self._patience
        )

    async def overtake(self, sql: str = "", values: Mapping[str, Any] | None = None) -> list[Row]:
        """Runs a change that has another guard than a key. All keys that were issued before it are void."""
        voiding = idempotency.overtake([idempotency.slot_of(self.user, self.first)])
        return await self.database.run(voiding + sql, values, **self._patience)

    @property
    def _patience(self) -> dict[str, Any]:
        return {"deadline_s": DEADLINE_S + VERSION_S * self.versions} if self.versions > FEW_VERSIONS else {}


async def lineage_of(database: Database, user: str, subject: str) -> Lineage:
    [row] = await database.run(_FIND, {"id": subject}, confirm=False)
    return Lineage(database, user, **row)
