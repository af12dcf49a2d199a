"""A gateway counts the reads that are under way at the store, and shares their places among users (R2620)."""

import asyncio
from types import SimpleNamespace

import pytest

from kinmul.data.chunks import digest
from kinmul.gateway.reading import Reader, Wanted, store_streams
from kinmul.ledger.records.segments import StoredSegment
from kinmul.ops.configure import with_settings
from tests.cluster import local_configuration

CONFIG = with_settings(local_configuration({"ledger": 1}), ["policy.read_streams=8"])
TILE = b"tile"


class Store:
    """Answers no read until it is opened."""

    def __init__(self):
        self.under_way, self.opened = [], asyncio.Event()

    async def get_range(self, key, *_):
        self.under_way.append(table := key.split("/")[1])
        try:
            await self.opened.wait()
            return TILE
        finally:
            self.under_way.remove(table)


async def start(reader, user, count):
    """Returns once all of the user's reads have gone as far as they can."""
    wanted = [Wanted(StoredSegment(user, 0, digest(TILE), len(TILE), True))]
    reads = [asyncio.create_task(reader.read(wanted, 0, user)) for _ in range(count)]
    for _ in range(20):
        await asyncio.sleep(0)
    return reads


async def test_one_users_reads_fill_the_streams_and_anothers_pass_them():
    reader = Reader(CONFIG, None, store := Store())
    reads = await start(reader, "ada", 50) + await start(reader, "bob", 1)
    assert sorted(store.under_way) == ["ada"] * 8 + ["bob"]
    store.opened.set()
    assert await asyncio.gather(*reads) == [[TILE]] * 51


@pytest.mark.parametrize("are_cancelled", [False, True])
async def test_reads_that_have_ended_take_nothing_from_the_next(are_cancelled):
    reader = Reader(CONFIG, None, store := Store())
    earlier = await start(reader, "ada", 50)
    for read in earlier if are_cancelled else []:
        read.cancel()
    store.opened.set()
    await asyncio.wait(earlier)
    store.opened.clear()
    reads = await start(reader, "bob", 50)
    assert store.under_way == ["bob"] * 8
    store.opened.set()
    await asyncio.gather(*reads)


@pytest.mark.parametrize(("setting", "each"), [(240, 20), (1, 4)])
def test_the_setting_is_divided_among_all_processes_of_all_gateways(setting, each):
    config = SimpleNamespace(
        policy=SimpleNamespace(read_streams=setting), gateways="abc", nodes_of=lambda _: []
    )
    assert store_streams(config, 4) == each
