"""Without a quota, a user who holds over half of the store leaves its last twentieth to the others."""

import secrets

import pytest

from kinmul.config import MIB
from kinmul.coordinator import reports
from kinmul.errors import Refused
from kinmul.ledger import Ledger
from kinmul.ledger.records import room
from kinmul.ledger.records.cohorts import PackedLabels
from kinmul.planning.plan import CohortFacts
from tests.ledger.desk import Desk

STORE = 1000 * MIB


async def store(ledger: Ledger, user: str, cohorts: int, size: int = 10 * MIB) -> list[str]:
    """The IDs of those that were taken."""
    taken = []
    for _ in range(cohorts):
        try:
            upload = await ledger.cohorts.begin(user, secrets.token_hex(4), 8, 40, size)
        except Refused:
            break
        facts = CohortFacts(id=upload.id, digest="d" * 64, samples=8, markers=40, max_square_norm=160)
        await ledger.cohorts.complete(user, facts, PackedLabels({}, b"", b""), None, False)
        taken.append(upload.id)
    return taken


async def test_one_users_cohorts_leave_room_for_anothers(desk: Desk):
    ledger = desk.open(store_bytes=STORE)
    assert len(await store(ledger, "ann", 101)) == 95
    with pytest.raises(Refused, match="must leave the last twentieth"):
        await ledger.cohorts.begin("ann", "more", 1, 1, 1)
    assert len(await store(ledger, "bob", 6)) == 5


async def test_the_only_researcher_may_fill_the_store(desk: Desk):
    desk.server.sql("DELETE FROM users WHERE name = 'bob'")
    assert len(await store(desk.open(store_bytes=STORE), "ann", 101)) == 100


async def test_so_may_researchers_of_whom_none_holds_over_half(desk: Desk):
    ledger = desk.open(store_bytes=STORE)
    assert [len(await store(ledger, user, 50)) for user in ("ann", "bob")] == [50, 50]


async def test_one_users_small_jobs_leave_that_room_too_and_hold_nobody_back(desk: Desk, ledger: Ledger):
    room.report(desk.server.config, STORE, STORE, STORE)
    cohort, stored = await desk.cohort(), await store(ledger, "ann", 94)
    jobs = [await desk.job(cohort, size=MIB, rank=rank) for rank in range(30)]
    while await desk.claim(limit=1):
        pass
    jobs = [await ledger.jobs.get("ann", job.id) for job in jobs]
    assert [job.state for job in jobs] == ["running"] * 10 + ["queued"] * 20
    assert "holds over half" in reports._waiting_for(jobs[-1], 5, False, STORE)
    later = await desk.job(user="bob", size=4 * MIB, rank=100)
    assert [claim.job_id for claim in await desk.claim(limit=1)] == [later.id]
    for each in stored[:4]:
        await ledger.cohorts.delete("ann", each)
    assert len(await desk.claim()) == 20
