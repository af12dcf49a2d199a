"""A derived cohort that has ever had a name goes only when it is deleted itself."""

import asyncio
import secrets

import psycopg
import pytest

from kinmul.ledger import Ledger, connect, schema
from kinmul.ledger.records.cohorts import PackedLabels
from kinmul.planning.plan import CohortFacts
from tests.cluster import wait_until
from tests.ledger.desk import Desk


async def begin(ledger: Ledger, parent: CohortFacts, key: str = "") -> CohortFacts:
    record = (await ledger.cohorts.find("ann", parent.id))[parent.id]
    upload = await ledger.cohorts.begin("ann", key or secrets.token_hex(4), 8, 40, 80, record)
    return CohortFacts(id=upload.id, digest="d" * 64, samples=8, markers=40, max_square_norm=160)


async def complete(ledger: Ledger, facts: CohortFacts, name: str | None = None) -> str:
    assert await ledger.cohorts.complete("ann", facts, PackedLabels({}, b"", b""), name, False)
    return facts.id


async def stored(ledger: Ledger) -> set[str]:
    return {cohort.facts.id for cohort in await ledger.cohorts.visible("ann")}


async def test_one_whose_name_was_taken_outlasts_its_parent(desk: Desk, ledger: Ledger):
    parent = await desk.cohort()
    *named, _ = [await complete(ledger, await begin(ledger, parent), name) for name in ("qc", "qc", None)]
    await ledger.cohorts.delete("ann", parent.id)
    assert await stored(ledger) == set(named)


async def test_its_filter_finds_it_again_only_until_it_is_named(desk: Desk, ledger: Ledger):
    parent = await desk.cohort()
    child = await complete(ledger, await begin(ledger, parent, "filter"))
    await ledger.cohorts.change("ann", child, None, True)
    assert (await begin(ledger, parent, "filter")).id == child
    await ledger.cohorts.change("ann", child, "qc", None)
    assert (await begin(ledger, parent, "filter")).id != child


@pytest.mark.usefixtures("long_deadline")
@pytest.mark.parametrize("how", ["completed", "renamed"])
async def test_one_that_is_named_while_its_parent_is_deleted_stays(desk: Desk, ledger: Ledger, how: str):
    """The naming is held up at the child's row, and the deletion arrives behind it."""

    async def until_waiting(count: int) -> None:
        sql = "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
        await asyncio.to_thread(wait_until, lambda: len(desk.server.sql(sql)) >= count, "calls to wait")

    child = await begin(ledger, parent := await desk.cohort())
    if how == "renamed":
        await complete(ledger, child)
    with psycopg.connect(connect.dsn(desk.server.config)) as holder:
        holder.execute("SELECT FROM cohorts WHERE id = %s FOR UPDATE", [child.id])
        naming = asyncio.create_task(
            ledger.cohorts.change("ann", child.id, "qc", None)
            if how == "renamed"
            else complete(ledger, child, "qc")
        )
        await until_waiting(1)
        deletion = asyncio.create_task(ledger.cohorts.delete("ann", parent.id))
        await until_waiting(2)
    assert await naming and await deletion
    assert await stored(ledger) == {child.id}


async def test_giving_up_an_upload_leaves_a_completed_one(desk: Desk, ledger: Ledger):
    unfinished = await begin(ledger, cohort := await desk.cohort())
    assert not await ledger.cohorts.delete("ann", cohort.id, only_unfinished=True)
    assert await ledger.cohorts.delete("ann", unfinished.id, only_unfinished=True)
    assert await stored(ledger) == {cohort.id}


async def test_the_same_holds_for_what_an_older_ledger_has_stored(desk: Desk, ledger: Ledger):
    parent = await desk.cohort()
    former, renamed, _ = [await complete(ledger, await begin(ledger, parent, key)) for key in "abc"]
    desk.server.sql(f"""ALTER TABLE cohorts DROP lost_name;
        UPDATE cohorts SET revision = 2 WHERE id = '{former}';
        UPDATE cohorts SET revision = 1, name = 'qc' WHERE id = '{renamed}';
        {schema.scripts()["095_once_named_cohorts.sql"]}""")
    assert (await begin(ledger, parent, "b")).id != renamed
    await ledger.cohorts.delete("ann", parent.id)
    assert await stored(ledger) == {former, renamed}
