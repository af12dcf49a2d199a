"""A coordinator adds up the workers' counts by itself, so whoever uses the sum tests it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import numpy as np
import pytest

from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.marker_lists import NO_LISTS
from kinmul.client.cohorts.deriving import count_calls
from kinmul.coordinator import admission
from kinmul.coordinator.api import deriving as routes
from kinmul.coordinator.cohorts.deriving import Deriver
from kinmul.coordinator.matrices import Counts
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.planning import planner
from kinmul.planning.plan import CohortFacts, Request
from kinmul.protocol import count_sums, numbers
from kinmul.protocol.tasks import CountCalls
from tests import matrices
from tests.coordinator.test_agreeing import Workers
from tests.scheduling.examples import pool

CALLS = matrices.cohort(40, 30, 1)
COHORT = CohortFacts(id="c", digest="d", samples=40, markers=30, max_square_norm=120)


def counted(rows):
    return (CALLS[rows, :, None] == np.arange(4)).sum(axis=0)


class Service(Workers):
    """Sound workers, and a coordinator that may move one call from one genotype to another in their sum."""

    def __init__(self, faulty):
        super().__init__(a=b"", b=b"")
        self.faulty = faulty
        self.runner = SimpleNamespace(deriver=self, require_workers_in_service=lambda: None)
        self.config = SimpleNamespace(policy=SimpleNamespace(split_both=False))

    async def call(self, actor, method, payload):
        rows = numbers.expand(msgspec.msgpack.decode(payload, type=CountCalls).rows, COHORT.samples)
        checksum = count_sums.checksum(COHORT.digest, counted(rows), rows)
        return counted(rows).astype("<i4").tobytes() + checksum.to_bytes(count_sums.BYTES)

    async def count(self, *arguments, **options):
        counts = await Deriver(self, self, self).count(*arguments, **options)
        counts[3, :2] += self.faulty, -self.faulty
        return counts

    async def aside(self, work, *arguments):
        return work(*arguments)


@pytest.mark.parametrize("method", ["gcta", "vanraden"])
async def test_a_plan_has_the_workers_checksum_and_is_not_made_from_a_spoilt_sum(method):
    asked = Request(a=COHORT, b=COHORT, reducer=GrmReducer(within=True, method=method))
    resolved = SimpleNamespace(
        user="ann", request=lambda _: asked, asked=SimpleNamespace(screen="auto"), lists=NO_LISTS
    )
    rows = np.arange(COHORT.samples)
    with pytest.raises(Unavailable, match="added up"):
        await admission._request(Service(faulty=True), resolved)
    request, _ = await admission._request(Service(faulty=False), resolved)
    assert planner.plan(request, pool(4)).counts_checksum == count_sums.checksum("d", counted(rows), rows)


def test_a_client_filters_by_no_spoilt_sum(monkeypatch):
    async def read_cohort(*_):
        return SimpleNamespace(facts=COHORT)

    def connection(faulty):
        def call(model, method, path, asked, work_s):
            return asyncio.run(routes.count_calls("c", asked, SimpleNamespace(name="ann"), Service(faulty)))

        return SimpleNamespace(call=call)

    monkeypatch.setattr(routes, "read_cohort", read_cohort)
    rows = np.arange(3, 40, 2)
    assert np.array_equal(count_calls(connection(False), COHORT, rows), counted(rows))
    with pytest.raises(Corrupt, match="not what the workers counted"):
        count_calls(connection(True), COHORT, rows)


async def hang(*_, **__):
    await asyncio.Event().wait()


@pytest.mark.parametrize("fault", [hang, Unavailable("it is down"), Refused("no-room", "it is full")])
async def test_a_cohorts_first_matrix_is_accepted_without_the_store(monkeypatch, fault):
    monkeypatch.setattr(admission, "STORE_COUNTS_S", 0.01)
    monkeypatch.setattr(admission.bucket, "require_own", AsyncMock())
    service, cohort = AsyncMock(stored_counts=set()), Mock(facts=Mock(id="c"))
    counts = Counts("digest", b"counts")
    service.store.put.side_effect = fault
    await admission._store_counts(service, cohort, counts)
    assert not service.stored_counts
    service.store.put.side_effect = None
    await admission._store_counts(service, cohort, counts)
    assert service.stored_counts == {"cohorts/c/digest"}
