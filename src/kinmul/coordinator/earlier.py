"""Finding a user's result for earlier versions of a job's cohorts, and planning the job around it."""

from itertools import product
from typing import NamedTuple

import msgspec

from kinmul.analyses.kinds import AnyReducer
from kinmul.coordinator.plans import Planned
from kinmul.coordinator.service import Service
from kinmul.data.chunks import digest
from kinmul.ledger.records.cohorts import CohortRecord
from kinmul.planning import growth

SEARCHED = 1024  # pairs of versions, the newest first


class Prefix(NamedTuple):
    """A cohort that has so many of another's first samples."""

    digest: str
    samples: int


def content_hash(a_digest: str, b_digest: str, reducer: AnyReducer) -> str:
    """Of all that decides a table's entries."""
    return digest(msgspec.json.encode((a_digest, b_digest, reducer), order="sorted"))


async def plan_around(
    service: Service, user: str, sides: tuple[CohortRecord, CohortRecord], asked: AnyReducer, fresh: Planned
) -> tuple[Planned, int]:
    """The plan that adopts an earlier result's tiles, if that is the cheaper, and that result's bytes."""
    if not (asked.is_pairwise and any(side.facts.earlier for side in sides)):
        return fresh, 0
    if sides[0].facts.digest == sides[1].facts.digest:
        pairs = [(each, each) for each in await _prefixes(service, sides[0], SEARCHED)]
    else:
        most = 32 if all(side.facts.earlier for side in sides) else SEARCHED
        pairs = list(
            product(await _prefixes(service, sides[0], most), await _prefixes(service, sides[1], most))
        )
    same = {content_hash(a.digest, b.digest, asked): (a.samples, b.samples) for a, b in pairs[1:]}
    wanted = sorted(same, key=lambda content: -same[content][0] * same[content][1])
    capacity = service.runner.census().capacity
    for table in await service.ledger.jobs.first_stored(user, wanted):
        if plan := growth.adopting(fresh[0], table.id, table.plan, same[table.content], capacity):
            planned = await service.aside(growth.cheapest, [plan, fresh[0]], capacity)
            if planned[0].earlier:
                return planned, table.table_bytes
    return fresh, 0


async def _prefixes(service: Service, cohort: CohortRecord, most: int) -> list[Prefix]:
    """The cohort itself, and then its latest earlier versions."""
    facts = cohort.facts
    versions = (facts.earlier or ())[-most:]
    digests = await service.ledger.cohorts.digests([each.id for each in versions]) if versions else {}
    found = [Prefix(digests[each.id], each.samples) for each in versions if each.id in digests]
    return [Prefix(facts.digest, facts.samples), *found]
