"""An owner has each segment that lies in one rack copied to another, and does not wait long for that."""

import asyncio
import time
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from kinmul.coordinator import second_racks
from kinmul.coordinator.jobs.owned import OwnedJob
from kinmul.coordinator.jobs.watchdog import Watchdog
from kinmul.errors import Unavailable
from kinmul.ledger.records.ownership import Claim, JobProgress
from kinmul.pool.sessions import Pool
from kinmul.protocol.members import Member
from kinmul.protocol.tasks import PROTOCOL, Hold
from kinmul.protocol.tiles import VerifiedTile
from tests.coordinator.test_owned import PLAN


def workers(names, hold):
    """Each is a machine, in the rack of its first letter."""
    blank = {field.name: field.type() for field in msgspec.structs.fields(Member) if field.required}
    pool, common = Pool("one", Mock(call=hold), 1e8), blank | {"protocol": PROTOCOL}
    places = ({"name": each, "actor": each, "machine": each, "rack": each[0]} for each in names.split())
    pool.set_members(Member(**common | place) for place in places)
    for session in pool.sessions.values():
        session.live = session.answering = True
    return pool


def segment(*holders, size=10):
    return VerifiedTile(0, "digest", size, "entries", holders)


async def holders(pool, *segments):
    return [each.holders for each in await second_racks.with_copies(pool, "job", segments)]


async def test_only_a_segment_with_bytes_in_one_rack_is_copied_and_then_from_its_checker():
    pool = workers("a1 a2 b1", hold := AsyncMock())
    found = await holders(pool, segment("a1", "b1"), segment("a1", "a2"), segment("a1", "a2", size=0))
    assert found == [("a1", "b1"), ("a1", "a2", "b1"), ("a1", "a2")]
    [(to, _, request, _)] = [each.args for each in hold.await_args_list]
    assert (to, msgspec.msgpack.decode(request, type=Hold).holder.name) == ("b1", "a2")


async def test_no_worker_is_asked_that_is_down_unwell_or_short_of_room():
    pool = workers("a1 a2 b1 b2 b3", hold := AsyncMock())
    pool.sessions["b3"].lacks_room = True
    pool.sessions["b1"].live = False
    pool.health.suspect("b2", time.monotonic())
    assert await holders(pool, segment("a1", "a2")) == [("a1", "a2")]
    hold.assert_not_called()


@pytest.mark.parametrize("hangs", [False, True])
async def test_a_worker_that_has_not_synced_its_copy_is_no_holder(hangs):
    async def hold(*_):
        asked.append(1)
        if hangs:
            await asyncio.Event().wait()
        raise Unavailable("its disk is full")

    asked, pool = [], workers("a1 a2 b1", hold)
    assert set(await holders(pool, *100 * [segment("a1", "a2", size=10**6)])) == {("a1", "a2")}
    assert not hangs or len(asked) <= second_racks.AT_ONCE, "the others did not wait for it in turn"


async def test_the_ledger_hears_of_the_copy_which_is_made_once_however_often_the_commit_fails():
    pool, ledger = workers("a1 a2 b1", hold := AsyncMock()), AsyncMock()
    ledger.ownership.commit.side_effect = [Unavailable("the ledger is away"), None]
    owner = OwnedJob(Claim("job", "ada", 1, PLAN, 0, {}), pool, ledger, Watchdog())
    owner._verified.append(segment("a1", "a2"))
    with pytest.raises(Unavailable):
        await owner._send(list(owner._verified), JobProgress(), finished=True)
    await owner._send(list(owner._verified), JobProgress(), finished=True)
    assert ledger.ownership.commit.call_args.args[2] == [segment("a1", "a2", "b1")]
    assert hold.await_count == 1 and not owner._verified
