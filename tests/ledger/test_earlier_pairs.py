"""Commit fe26d86 left out some pairs whose kinship is exactly the minimum. Its lists outlive an upgrade."""

import numpy as np
import psycopg
import pytest

from kinmul.analyses.interface import ExactTile
from kinmul.arithmetic.kernel import count_codes
from kinmul.data.packing import pack
from kinmul.ledger.records.ownership import JobProgress
from tests.ledger.desk import TILES, Desk, job_request

# Five heterozygous calls each, and a distance of 8, which is a kinship of 0.1.
CALLS = np.array([[1, 1, 1, 1, 1, 0, 0], [1, 1, 1, 1, 1, 2, 2]])
AS_PAIRS = """UPDATE jobs SET plan = jsonb_set(
    plan::jsonb, '{reducer}', '{"kind": "kinship", "minimum": 0.1, "within": true}')::json"""


def pairs(reducer) -> int:
    codings = reducer.codings(has_missing=False)
    products = [np.array(left)[CALLS] @ np.array(right)[CALLS].T for left, right in codings]
    return len(reducer.reduce(ExactTile(products, range(2), range(2), 7, [count_codes(pack(CALLS))] * 2)))


def upgrade(desk: Desk):
    desk.server.sql("ALTER TABLE jobs DROP COLUMN IF EXISTS rounded_twice")
    desk.server.sql("DELETE FROM migrations WHERE name ~ '^135'")
    return desk.ledger.migrate()


@pytest.mark.parametrize("earlier", [True, False])
async def test_a_list_is_repaired_as_it_was_made_and_reused_only_if_it_is_whole(desk: Desk, earlier: bool):
    cohort = await desk.cohort()
    job_id = await desk.finished(cohort)
    desk.server.sql(f"{AS_PAIRS}, bearable_losses = {'NULL' if earlier else 1}")
    await upgrade(desk)
    ledger, contents = desk.ledger, [job_request(cohort, "ann", None).content]
    assert bool((await ledger.jobs.precedents("ann", None, contents)).stored) != earlier
    await ledger.tables.reopen((await ledger.tables.locate("ann", job_id, [0]))[0])
    [claim] = await desk.claim()
    assert pairs(claim.plan.reducer) == (not earlier)


async def test_an_earlier_coordinator_can_add_nothing_to_a_list_after_the_upgrade(desk: Desk):
    """N130. Each of its commits began with this insertion, whether it had tiles or not."""
    with pytest.raises(psycopg.errors.UndefinedTable):
        desk.server.sql("INSERT INTO tiles (job_id, tile) SELECT id, 0 FROM jobs")


async def test_a_list_that_is_made_after_the_upgrade_is_reused(desk: Desk):
    job = await desk.job(cohort := await desk.cohort())
    desk.server.sql(AS_PAIRS)
    await desk.claim()
    await desk.ledger.ownership.commit(job.id, 1, TILES, JobProgress(), finished=True)
    await desk.archive()
    assert (await desk.ledger.jobs.precedents("ann", None, [job_request(cohort).content])).stored


async def test_a_job_that_had_not_begun_keeps_every_pair(desk: Desk):
    await desk.job()
    desk.server.sql(AS_PAIRS)
    await upgrade(desk)
    [claim] = await desk.claim()
    assert pairs(claim.plan.reducer) == 1
