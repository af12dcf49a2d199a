"""A change that was given up, and arrives after the thing that it meant has been replaced."""

from unittest.mock import AsyncMock

import pytest

from kinmul.errors import Refused
from kinmul.ledger import Ledger
from kinmul.ledger.access.users import User
from kinmul.protocol.models import OVERTAKEN
from tests.ledger.desk import Desk


@pytest.mark.parametrize("owner", ["ann", "bob"])
async def test_a_share_does_not_reach_a_group_that_was_made_after_its_key(
    desk: Desk, ledger: Ledger, owner: str
):
    cohort, sharing, group = await desk.cohort(), ledger.sharing, f"{owner}:lab"
    await ledger.users.add(User("cat", False), "cat")
    await sharing.add_member(owner, group, "ann", await ledger.users.issue_key())
    late = [await ledger.users.issue_key()]
    await sharing.delete_group(owner, group, await ledger.users.issue_key())
    making = await ledger.users.issue_key()
    late.append(await ledger.users.issue_key())
    await sharing.add_member(owner, group, "ann", making)
    adding, timely = await ledger.users.issue_key(), await ledger.users.issue_key()
    await sharing.add_member(owner, group, "cat", adding)
    for key in late:
        with pytest.raises(Refused, match=OVERTAKEN):
            await sharing.share("ann", cohort.id, group, key)
    assert not await ledger.cohorts.find("cat", cohort.id)
    assert await sharing.share("ann", cohort.id, group, timely)
    assert await ledger.cohorts.find("cat", cohort.id)


@pytest.mark.parametrize(("deed", "name"), [("release", "checker"), ("forget", "checker"), ("forget", "two")])
async def test_a_quarantine_is_not_lifted_by_a_change_that_is_older(ledger: Ledger, deed: str, name: str):
    async def quarantined() -> list[str]:
        return [member.name for member in await ledger.members.all() if member.quarantined]

    lift, late = getattr(ledger.members, deed), await ledger.users.issue_key()
    await ledger.members.quarantine("checker", "it miscomputes", None)
    with pytest.raises(Refused, match=OVERTAKEN):
        await lift(name, late)
    assert await quarantined() == ["checker"]
    assert await lift(name, await ledger.users.issue_key())
    assert await quarantined() == []


async def test_forgetting_a_machine_late_undoes_no_draining(ledger: Ledger):
    late = await ledger.users.issue_key()
    await ledger.members.drain("checker", await ledger.users.issue_key())
    with pytest.raises(Refused, match=OVERTAKEN):
        await ledger.members.forget("two", late)
    assert [member.name for member in await ledger.members.all() if member.draining] == ["checker"]


@pytest.mark.parametrize("cut_short", [False, True])
async def test_a_deleted_groups_shares_end_in_batches_and_none_reaches_its_successor(
    desk: Desk, ledger: Ledger, monkeypatch: pytest.MonkeyPatch, cut_short: bool
):
    cohort, sharing, sql = await desk.cohort(), ledger.sharing, desk.server.sql
    await sharing.add_member("ann", "ann:lab", "bob")
    await sharing.share("ann", cohort.id, "ann:lab")
    sql("INSERT INTO shares SELECT n, 'ann:lab', 'ann', 'job', now() FROM generate_series(1, 4500) AS n")
    if cut_short:
        monkeypatch.setattr(sharing, "_end_shares_if_deleted", AsyncMock())
    await sharing.delete_group("ann", "ann:lab")
    assert not await ledger.cohorts.find("bob", cohort.id)
    if not cut_short:
        batches = sql("SELECT count(*) FROM audit WHERE action = 'unshare' GROUP BY xmin::text")
        assert sorted(batches) == [501, 2000, 2000]
    await sharing.add_member("ann", "ann:lab", "bob")
    assert sql("SELECT count(*) FROM shares") == [0]


async def test_both_copies_of_a_request_to_forget_say_that_it_was_done(ledger: Ledger):
    key, later = await ledger.users.issue_key(), await ledger.users.issue_key()
    assert [await ledger.members.forget("two", key) for _ in range(2)] == [True, True]
    assert [await ledger.members.forget("two", later) for _ in range(2)] == [False, False]


async def test_a_key_that_the_ledger_has_lost_is_older_than_the_next(desk: Desk, ledger: Ledger):
    """N2020: a key is handed out even if nobody can witness it, so its loss may go unnoticed."""
    cohort, users = await desk.cohort(), ledger.users
    await users.issue_key()
    desk.server.sql("CREATE TABLE old_turns AS TABLE turns")
    lost = [await users.issue_key() for _ in range(3)]
    desk.server.sql("DELETE FROM turns; INSERT INTO turns TABLE old_turns; DROP TABLE old_turns")
    await ledger.sharing.unshare("ann", cohort.id, None, await users.issue_key())
    for key in lost:
        with pytest.raises(Refused, match=OVERTAKEN):
            await ledger.sharing.share("ann", cohort.id, "bob", key)


async def test_a_key_that_the_ledger_has_lost_does_not_undo_a_change_without_a_key(
    desk: Desk, ledger: Ledger
):
    """N2908. The old disk's last key is from an hour before the ledger's start, and the lost one is newer."""
    cohort, sql = await desk.cohort(), desk.server.sql
    await ledger.users.issue_key()
    [started] = sql("SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint")
    sql(f"UPDATE turns SET turn = {started} - 3600e6")
    await ledger.sharing.unshare("ann", cohort.id, None, None)
    with pytest.raises(Refused, match=OVERTAKEN):
        await ledger.sharing.share("ann", cohort.id, "bob", f"turn-{started - 10**6}-0")
    assert await ledger.sharing.share("ann", cohort.id, "bob", await ledger.users.issue_key())


async def test_a_new_key_holds_although_an_earlier_servers_clock_was_ahead(desk: Desk, ledger: Ledger):
    cohort = await desk.cohort()
    await ledger.sharing.unshare("ann", cohort.id, None, None)
    desk.server.sql("UPDATE turns SET turn = turn + 86400e6 WHERE slot >= 0")
    assert await ledger.sharing.share("ann", cohort.id, "bob", await ledger.users.issue_key())
