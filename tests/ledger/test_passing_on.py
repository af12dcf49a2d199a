"""A result gives its inputs away, so it is shared no further than a colleague's cohort is."""

import pytest

from kinmul.errors import Refused
from kinmul.ledger.access.users import User
from kinmul.ledger.records.ownership import JobProgress
from tests.ledger.desk import TILES, Desk


@pytest.mark.parametrize("with_everyone", [True, False])
async def test_a_deleted_cohort_is_passed_on_to_nobody(desk: Desk, with_everyone: bool):
    ledger = desk.ledger
    await ledger.users.add(User("dave", False), "dave")
    cohort = await desk.cohort("ann", shared=with_everyone)
    for recipient in () if with_everyone else ("bob", "dave"):
        assert await ledger.sharing.share("ann", cohort.id, recipient)
    before, after = [(await desk.job(cohort, user="bob")).id for _ in range(2)]
    assert await ledger.sharing.share("bob", before, "dave")
    await ledger.cohorts.delete("ann", cohort.id)
    with pytest.raises(Refused, match=f"another user's cohort {cohort.id}"):
        await ledger.sharing.share("bob", after, "dave")
    assert await ledger.jobs.get("dave", after) is None
    assert await ledger.sharing.share("bob", after, "ann")


async def can_read(desk: Desk, user: str, job: str) -> bool:
    """Every way to a result must agree."""
    jobs, tables = desk.ledger.jobs, desk.ledger.tables
    ways = [
        await jobs.get(user, job),
        await jobs.shared_with(user, None, 10),
        await jobs.timeline(user, job) is not None,
        await tables.get(user, job),
        await tables.locate(user, job, [0]),
    ]
    [answer] = set(map(bool, ways))
    return answer


@pytest.mark.parametrize("upgraded", [False, True])
@pytest.mark.parametrize("closing", ["delete", "unshare"])
@pytest.mark.parametrize("with_everyone", [True, False])
async def test_a_groups_result_reaches_only_members_to_whom_its_input_was_open(
    desk: Desk, with_everyone: bool, closing: str, upgraded: bool
):
    ledger, sharing = desk.ledger, desk.ledger.sharing
    for name in "first", "in-time", "late":
        await ledger.users.add(User(name, False), name)
    for member in "ann", "first":
        await sharing.add_member("bob", "bob:lab", member)
    cohort = await desk.cohort("ann", shared=with_everyone)
    assert with_everyone or await sharing.share("ann", cohort.id, "bob:lab")
    job = (await desk.job(cohort, user="bob")).id
    [claim] = await desk.claim()
    await ledger.ownership.commit(job, claim.epoch, TILES, JobProgress(), finished=True)
    assert await sharing.share("bob", job, "bob:lab")
    await sharing.add_member("bob", "bob:lab", "in-time")
    if closing == "delete":
        await ledger.cohorts.delete("ann", cohort.id)
    else:
        await ledger.cohorts.change("ann", cohort.id, None, False)
        await sharing.unshare("ann", cohort.id, "bob:lab")
    await sharing.add_member("bob", "bob:lab", "late")
    if upgraded:  # the audit log tells what an earlier version did not record
        desk.server.sql("""DROP TABLE ended_shares; ALTER TABLE group_members DROP joined;
            DROP FUNCTION audit_position, note_ended_share CASCADE;
            DELETE FROM migrations WHERE name ~ '^230'""")
        await ledger.migrate()
    readers = [name for name in ("ann", "first", "in-time", "late") if await can_read(desk, name, job)]
    assert readers == ["ann", "first", "in-time"]
    if closing == "unshare":
        assert await sharing.share("ann", cohort.id, "late")
        assert await can_read(desk, "late", job)
