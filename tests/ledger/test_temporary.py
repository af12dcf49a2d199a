"""A temporary cohort outlasts neither its jobs nor the cohort that it was made from (N601)."""

import secrets

import pytest

from kinmul.ledger.records.cohorts import PackedLabels
from kinmul.planning.plan import CohortFacts


async def model_of(ledger, cohort):
    parent = (await ledger.cohorts.find("ann", cohort.id))[cohort.id]
    upload = await ledger.cohorts.begin("ann", secrets.token_hex(4), 8, 40, 80, parent, temporary=True)
    facts = CohortFacts(id=upload.id, digest="e" * 64, samples=8, markers=40, max_square_norm=160)
    await ledger.cohorts.complete("ann", facts, PackedLabels({}, b"", b""), None, False, source="ancestry")
    return facts


async def is_gone(desk, model):
    """From the store and from the listing alike."""
    erased = f"cohorts/{model.id}" in await desk.tombstones()
    sources = {each.facts.id: each.source for each in await desk.ledger.cohorts.visible("ann")}
    assert sources.get(model.id) == (None if erased else "ancestry")
    return erased


async def test_it_goes_with_its_last_job_and_frees_its_quota(desk, ledger):
    cohort = await desk.cohort()
    before = desk.server.sql("SELECT stored_bytes('ann')")
    model = await model_of(ledger, cohort)
    for job in [await desk.finished(model) for _ in range(2)]:
        assert not await is_gone(desk, model)
        await ledger.jobs.delete("ann", job)
    assert await is_gone(desk, model)
    assert desk.server.sql("SELECT stored_bytes('ann')") == before


async def test_only_one_without_a_job_or_a_name_is_abandoned(desk, ledger):
    cohort = await desk.cohort()
    unused, used, named = [await model_of(ledger, cohort) for _ in range(3)]
    await desk.finished(used)
    await ledger.cohorts.change("ann", named.id, "kept", None)
    assert not await is_gone(desk, unused)
    desk.server.sql("UPDATE cohorts SET touched_at = now() - interval '2 days'")
    assert [await is_gone(desk, each) for each in (unused, used, named)] == [True, False, False]
    assert await ledger.cohorts.find("ann", cohort.id)


@pytest.mark.parametrize(
    ("owner", "end"), [("ann", "delete"), ("bob", "delete"), ("bob", "unshare"), ("bob", "erase")]
)
async def test_it_goes_with_the_cohort_that_it_describes(desk, ledger, owner, end):
    cohort = await desk.cohort(owner, shared=True)
    await desk.finished(model := await model_of(ledger, cohort))
    assert not await is_gone(desk, model)
    if end == "delete":
        await ledger.cohorts.delete(owner, cohort.id)
    elif end == "unshare":
        await ledger.cohorts.change(owner, cohort.id, None, False)
    else:
        desk.server.sql("UPDATE users SET token_hash = NULL WHERE name = 'bob'")
        await ledger.erasure.erase("admin", owner)
    assert await is_gone(desk, model)
