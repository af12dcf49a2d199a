"""Budgets for what one tiny job asks of the ledger. journal/what-a-tiny-job-costs.md has the times."""

import zlib
from collections import Counter
from unittest.mock import AsyncMock, Mock

import httpx
import pytest

from kinmul.coordinator import admission, plans
from kinmul.coordinator.api import app
from kinmul.coordinator.jobs.endings import Endings
from kinmul.coordinator.service import Service
from kinmul.integrity import memory
from kinmul.integrity.witness import Witness
from kinmul.ledger import session
from kinmul.ledger.access.users import User
from kinmul.ledger.records.ownership import JobProgress
from kinmul.net.proof import token_hash
from kinmul.planning.census import Census
from kinmul.planning.pool import WorkerView
from tests.ledger.desk import Desk, verified

POOL = Census([WorkerView(name=f"w{n}", machine=f"m{n}", rate=1e11, memory_bytes=1 << 30) for n in range(6)])


@pytest.fixture
def spent(monkeypatch: pytest.MonkeyPatch) -> Counter[str]:
    counts, exchange, write, plan = Counter[str](), session.exchange, memory.write_numbers, admission._plan

    async def exchanging(connection, message):
        results = await exchange(connection, message)
        counts.update(calls=1, statements=len(results), parsed=message.count(b"SELECT"))
        return results

    monkeypatch.setattr(session, "exchange", exchanging)
    monkeypatch.setattr(memory, "write_numbers", lambda *given: counts.update(syncs=1) or write(*given))
    monkeypatch.setattr(admission, "_plan", lambda *given: counts.update(plans=1) or plan(*given))
    monkeypatch.setattr(memory, "WRITE_S", 300)
    monkeypatch.setattr(plans, "KEPT_S", 300)
    return counts


async def test_one_of_a_crowd_stays_within_its_budgets(desk: Desk, spent: Counter[str], tmp_path):
    ledger = desk.ledger
    await ledger.users.add(User("cy", False), token_hash("token"))
    await ledger.marks.agreed(await ledger.marks.position())
    cohort = await desk.cohort("cy")
    desk.server.sql(f"UPDATE cohorts SET sample_labels = '\\x{zlib.compress(b'{}').hex()}'")
    runner = Mock(endings=Endings(), census=lambda: POOL, bearable_losses=2, lacks_second_machine=False)
    runner.sampler.improve = AsyncMock(side_effect=lambda _screen, _request, planned, *_: planned)
    witness = Witness(ledger.marks, Mock(), memory.Memory(ledger.marks, tmp_path))
    service = Service(desk.server.config, "one", ledger, Mock(), runner, Mock(), witness, Mock(), Mock())
    service.migrated.set()
    transport, headers = httpx.ASGITransport(app.create(service)), {"Authorization": "Bearer token"}
    async with httpx.AsyncClient(transport=transport, base_url="http://one/v1", headers=headers) as api:
        for _ in range(3):  # the first ones prepare the statements
            spent.clear()
            [first] = desk.server.sql("SELECT txid_current()")
            job = (await api.post("/jobs", json={"a": cohort.id, "reuse": False})).json()
            [claim] = await desk.claim()
            tiles = list(map(verified, claim.plan.tiles))
            await ledger.ownership.commit(job["id"], claim.epoch, tiles, JobProgress(), finished=True)
            outcome = (await api.get(f"/jobs/{job['id']}", params={"result": True})).json()
            spent["commits"] = desk.server.sql("SELECT txid_current()")[0] - first - 1
    assert outcome["manifest"]["job"] == job["id"]
    assert spent - Counter(calls=13, statements=25, commits=6, syncs=1) == Counter()
