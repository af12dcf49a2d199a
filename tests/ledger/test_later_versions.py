"""A coordinator runs beside those of a later version, on tables that they have changed."""

import pytest

from kinmul.ledger import Ledger, schema
from kinmul.protocol.tasks import PROTOCOL
from tests.ledger.desk import Desk, job_request


async def test_a_job_whose_plan_needs_a_later_version_is_left_to_one(desk: Desk, ledger: Ledger):
    begun = await desk.job(rank=1)
    await desk.claim("later", lease_s=0)
    queued, ordinary = await desk.job(rank=2), await desk.job(rank=3)
    desk.server.sql(f"UPDATE jobs SET protocol = {PROTOCOL} + (id <> '{ordinary.id}')::int")
    assert await ledger.ownership.lapsed(lease_s=0, has_workers=True) == {}
    assert [claim.job_id for claim in await desk.claim(limit=1)] == [ordinary.id]
    assert await desk.claim() == []
    desk.server.sql("UPDATE jobs SET protocol = 0")
    assert [claim.job_id for claim in await desk.claim()] == [begun.id, queued.id]


async def test_an_unknown_migration_is_borne_only_if_it_names_this_protocol_or_an_earlier(desk: Desk):
    desk.server.sql(f"INSERT INTO migrations VALUES ('998_adds.from{PROTOCOL}.sql')")
    await desk.open().migrate()
    desk.server.sql(f"INSERT INTO migrations VALUES ('999_drops.from{PROTOCOL + 1}.sql')")
    with pytest.raises(schema.SchemaTooNew, match=r"\['999_drops"):
        await desk.open().migrate()


@pytest.mark.parametrize(
    ("version", "protocol", "is_reused"),
    [("0.3.0+a", 20, False), ("0.3.0+a", 19, True), ("0.3.1+a", 20, True)],
)
async def test_a_table_that_an_old_worker_may_have_misread_is_neither_reused_nor_adopted(
    desk: Desk, ledger: Ledger, version, protocol, is_reused
):
    """N2950."""
    job = await desk.finished(cohort := await desk.cohort())
    desk.server.sql(f"UPDATE jobs SET version = '{version}', protocol = {protocol}")
    assert bool((await ledger.jobs.precedents("ann", None, ["c"])).stored) == is_reused
    assert bool(await ledger.jobs.first_stored("ann", ["c"])) == is_reused
    assert bool(await ledger.jobs.reuse(job_request(cohort), job)) == is_reused
