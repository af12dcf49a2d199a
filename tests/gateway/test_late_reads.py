"""When a gateway reports a segment as late, and what it does meanwhile. The holders are stand-ins."""

import asyncio
from http import HTTPStatus
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from kinmul.data.chunks import digest
from kinmul.errors import Unavailable
from kinmul.gateway import reading
from kinmul.gateway.reading import Reader, Wanted
from kinmul.ledger.records.segments import StoredSegment
from kinmul.net.http import Reply
from tests.cluster import local_configuration

DATA = b"a segment"
OLD = StoredSegment("j-1", 0, digest(DATA), len(DATA), True, unarchived_epoch=1, holders={"a": "a", "b": "b"})
NEW = replace(OLD, unarchived_epoch=3, holders={"c": "c", "d": "d"})


class Rig:
    """Each holder trickles until it is given a body to send."""

    def __init__(self):
        self.bodies, self.asked, self.reported = {}, [], asyncio.Event()
        self.ledger = AsyncMock(**{"named.return_value": [OLD]})
        self.ledger.want.side_effect = lambda *_: self.reported.set()
        self.reader = Reader(local_configuration({"ledger": 1}), self.ledger, AsyncMock())
        self.reader._workers = self

    async def request(self, attempt, *_):
        self.asked.append(attempt.endpoint)
        while attempt.endpoint not in self.bodies:
            attempt.progress()
            await asyncio.sleep(0.01)
        return Reply(HTTPStatus.OK, self.bodies[attempt.endpoint])

    def read(self):
        return asyncio.create_task(self.reader.read([Wanted(OLD)], wait_s=0))

    async def until(self, condition):
        async with asyncio.timeout(60):
            while not condition():
                await asyncio.sleep(0.01)


@pytest.mark.parametrize("winner", ["a", "c"], ids=["an old holder", "a new holder"])
async def test_a_late_request_stays_open_and_the_first_answer_wins(winner):
    rig = Rig()
    read = rig.read()
    await rig.until(rig.reported.is_set)
    rig.ledger.named.return_value = [NEW]
    await rig.until(lambda: len(rig.asked) == 4)
    rig.bodies[winner] = DATA
    assert await read == [DATA] and sorted(rig.asked) == ["a", "b", "c", "d"]


async def test_a_new_copy_is_checked_like_any_other():
    rig = Rig()
    rig.bodies = dict.fromkeys("cd", DATA[::-1])
    rig.ledger.named.return_value = [NEW]
    read = rig.read()
    await rig.until(lambda: len(rig.asked) == 4 and rig.reported.is_set())
    rig.bodies["b"] = DATA
    assert await read == [DATA]


async def test_one_prompt_holder_is_enough():
    rig = Rig()
    rig.bodies["a"] = DATA
    assert [await rig.read() for _ in range(20)] == [[DATA]] * 20
    assert not rig.reported.is_set()


async def test_a_gateway_that_may_not_ask_the_second_holder_for_its_load_reports_nothing(monkeypatch):
    monkeypatch.setattr(reading, "ALL_LATE_S", -1)
    rig = Rig()
    rig.reader._policy.hedges.add(-100)
    rig.reader._policy.retries.add(-100)
    read = rig.read()
    await asyncio.sleep(5 * reading.LOOK_AGAIN_S)  # the length of the overload
    rig.bodies = dict.fromkeys("ab", DATA)
    assert await read == [DATA] and not rig.reported.is_set()


async def test_slow_holders_are_read_while_the_ledger_is_away():
    rig = Rig()
    rig.ledger.named.side_effect = Unavailable("the ledger is away")
    read = rig.read()
    await rig.until(lambda: rig.ledger.named.call_count > 1)
    rig.bodies["a"] = DATA
    assert await read == [DATA]
