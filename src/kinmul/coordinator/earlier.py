"""Finding a user's result for earlier versions of a job's cohorts, and planning the job around it."""

import asyncio
import contextlib
import math
from itertools import product
from typing import NamedTuple

import msgspec
import numpy as np

from kinmul.analyses.kinds import AnyReducer
from kinmul.analyses.sampling import Screen
from kinmul.coordinator.plans import Planned
from kinmul.coordinator.service import Service
from kinmul.data.chunks import Bytes, begin_alike, chunk_rows, digest
from kinmul.errors import KinmulError
from kinmul.ledger.records.cohorts import CohortRecord
from kinmul.planning import growth
from kinmul.planning.plan import CohortFacts, ViewOf
from kinmul.protocol import choices, numbers
from kinmul.store import keys
from kinmul.store.client import Store

SEARCHED = 1024  # pairs of versions, the newest first
COMPARING_S = 1.0  # for the store's part in comparing two cohorts. Without it the job only computes more


class Prefix(NamedTuple):
    """A cohort that has so many of another's first samples."""

    digest: str
    samples: int


def content_hash(a_digest: str, b_digest: str, reducer: AnyReducer) -> str:
    """Of all that decides a table's entries."""
    return digest(msgspec.json.encode((a_digest, b_digest, reducer), order="sorted"))


async def plan_around(
    service: Service,
    user: str,
    sides: tuple[CohortRecord, CohortRecord],
    asked: AnyReducer,
    fresh: Planned,
    screen: Screen,
) -> tuple[Planned, int]:
    """The plan that adopts an earlier result's tiles, if that is the cheaper, and that result's bytes."""
    if not asked.is_pairwise:
        return fresh, 0
    of_a = await _prefixes(service, user, sides[0])
    if sides[0].facts.digest == sides[1].facts.digest:
        pairs = [(each, each) for each in of_a]
    else:
        of_b = await _prefixes(service, user, sides[1])
        most = math.isqrt(SEARCHED) if of_a[1:] and of_b[1:] else SEARCHED
        pairs = list(product(of_a[:most], of_b[:most]))
    if not pairs[1:]:
        return fresh, 0
    same = {content_hash(a.digest, b.digest, asked): (a.samples, b.samples) for a, b in pairs[1:]}
    wanted = sorted(same, key=lambda content: -same[content][0] * same[content][1])
    for table in await service.ledger.jobs.first_stored(user, wanted):
        if screen == "full" and table.plan.is_sampled:
            continue
        capacity = growth.capacity_for(table.plan, service.runner.census())
        if plan := growth.adopting(fresh[0], table.id, table.plan, same[table.content], capacity):
            return await service.aside(growth.cheapest, [plan], capacity), table.table_bytes
    return fresh, 0


async def _prefixes(service: Service, user: str, cohort: CohortRecord) -> list[Prefix]:
    """The cohort itself, and then what it has grown from, newest first."""
    facts, cohorts = cohort.facts, service.ledger.cohorts
    found = [Prefix(facts.digest, facts.samples)]
    if versions := (facts.earlier or ())[::-1][:SEARCHED]:
        digests = await cohorts.digests([each.id for each in versions])
        found += [Prefix(digests[each.id], each.samples) for each in versions if each.id in digests]
    elif cohort.parent and (not facts.view or facts.view.parent.earlier):
        for old, has_all in await cohorts.filtered_earlier(user, facts.id):
            with contextlib.suppress(KinmulError, TimeoutError):
                async with asyncio.timeout(COMPARING_S):
                    if samples := await _common_samples(service.store, old, facts, has_all):
                        found.append(Prefix(old.digest, samples))
    return found


async def _common_samples(store: Store, old: CohortFacts, new: CohortFacts, has_all: bool) -> int:
    """Those in the full chunks of a filtered cohort, if one that was filtered later begins with these chunks.

    It must have the others too, which it does if it `has_all` of its parent's. An adopted object could
    otherwise keep the pairs of somebody who has been left out since.
    """

    async def read(cohort: CohortFacts, name: str) -> Bytes:
        return (await store.get_chunk(keys.cohort_chunk(cohort.id, name), name)).packed

    async def rows(cohort: CohortFacts, view: ViewOf) -> numbers.Numbers:
        chosen = choices.decode(await read(cohort, view.choice)).rows
        return await asyncio.to_thread(numbers.expand, chosen, cohort.samples)

    full = old.samples // chunk_rows(old.markers)
    if not begin_alike(await read(old, old.digest), await read(new, new.digest), full):
        return 0
    if (
        old.view
        and new.view
        and not has_all
        and old.view.parent.first_version == new.view.parent.first_version
    ):
        has_all = np.array_equal(await rows(old, old.view), (await rows(new, new.view))[: old.samples])
    return has_all * full * chunk_rows(old.markers)
