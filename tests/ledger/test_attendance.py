"""Workers that are silent are passed by, and forgotten once that is safe."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from kinmul.config import Node
from kinmul.coordinator import attendance
from kinmul.ledger import Ledger
from kinmul.ops import configure
from tests.engine.test_rosters import member
from tests.ledger.desk import Desk

NAMES = "one", "other", "killed", "frozen", "configured", "drained", "quarantined"
CONFIG = configure.fresh([Node(name="configured", role="worker", host="127.0.0.1", port=7000)])


@pytest.fixture
async def members(desk: Desk, ledger: Ledger):
    desk.server.sql("DELETE FROM members")
    await ledger.members.register(list(map(member, NAMES)))
    await ledger.members.drain("drained")
    await ledger.members.quarantine("quarantined", "it miscomputed", None)
    return ledger.members


async def listed_after(desk, members, seconds, answering):
    desk.server.sql(f"UPDATE members SET silent_since = silent_since - interval '{seconds} s'")
    sessions = {name: SimpleNamespace(answering=name in answering, tried=True) for name in NAMES}
    pool = SimpleNamespace(sessions=sessions, live_count=len(answering), lacks_second_machine=False)
    await attendance.take(CONFIG, pool, SimpleNamespace(members={*answering, "frozen"}), members)
    return {each.name for each in await members.all()}


async def test_only_a_worker_that_nothing_is_known_of_is_forgotten_and_its_machine_stays(desk, members):
    assert await listed_after(desk, members, 0, NAMES[:2]) == set(NAMES)
    assert await members.silent() == set(NAMES[2:])
    assert await listed_after(desk, members, attendance.FORGET_S - 60, NAMES[:2]) == set(NAMES)
    assert await listed_after(desk, members, 60, NAMES[:2]) == set(NAMES) - {"killed"}
    assert "killed" in await members.machines()


async def test_nobody_is_forgotten_while_the_pool_is_down_or_another_coordinator_hears_it(desk, members):
    for seconds in 0, 9999:
        assert await listed_after(desk, members, seconds, []) == set(NAMES)
    for answering in NAMES[:2], NAMES[:3], NAMES[:2]:
        assert await listed_after(desk, members, 9999, answering) == set(NAMES)
    await members.register([member("killed")])
    assert "killed" not in await members.silent()


async def test_a_machine_is_drained_and_released_as_a_whole_but_keeps_its_quarantines(members):
    await members.register([replace(member(name), machine="big") for name in ("a", "b")])
    await members.quarantine("b", "it miscomputed", None)

    async def states():
        return [
            (each.draining, bool(each.quarantined)) for each in await members.all() if each.machine == "big"
        ]

    assert await members.drain("big") and await states() == [(True, False), (True, True)]
    assert await members.release("big") and await states() == [(False, False), (False, True)]
    assert not await members.drain("nowhere")
