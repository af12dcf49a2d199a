"""Three store nodes, of which one at a time is hurt."""

import asyncio
import contextlib
import os
import time
from collections import Counter
from collections.abc import Iterator

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from kinmul.errors import Unavailable
from kinmul.ledger.connect import SUPERUSER, dsn
from kinmul.store.client import Missing, Store
from tests.store.rig import Stores, chunk, fill, unreadable, until

PROMPT_S = 10  # far less than the 80 s for which SeaweedFS by itself waits for a frozen node
ELECTION_S = 45  # a new leader takes no writes for its first 15 s


@pytest.fixture(scope="module")
def stores(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Stores]:
    with Stores.of(tmp_path_factory.mktemp("replicated"), 3) as stores:
        yield stores


@pytest.fixture
def store(stores: Stores) -> Iterator[Store]:
    yield Store(stores.config)
    stores.start(*(name for name in stores.names if name not in stores.processes))


async def test_a_confirmed_object_is_already_on_two_nodes(stores: Stores, store: Store) -> None:
    objects = await fill(store, "two", 30)
    held = Counter(key for name in stores.names for key in stores.holdings(name, objects))
    assert held == dict.fromkeys(objects, 2)


async def test_what_one_node_confirms_the_others_serve_at_once(stores: Stores, store: Store) -> None:
    first, *others = map(stores.bucket, stores.names)
    for key, data in (chunk("at once") for _ in range(20)):
        for bucket in others:
            with pytest.raises(FileNotFoundError):
                await bucket.head_async(key)
        await first.put_async(key, data)
        assert [bytes((await bucket.get_async(key)).bytes()) for bucket in others] == [data] * 2


async def test_writers_that_race_or_die_spoil_no_confirmed_object(stores: Stores, store: Store) -> None:
    objects, buckets = await fill(store, "raced", 60, 200_000), list(map(stores.bucket, stores.names))
    for number, (key, data) in enumerate(objects.items()):
        puts = (asyncio.wait_for(bucket.put_async(key, data), number / 1500) for bucket in buckets)
        await asyncio.gather(*puts, return_exceptions=True)
    await asyncio.sleep(3)  # SeaweedFS frees replaced bytes in the background
    assert await unreadable(store, objects) == []


@pytest.mark.parametrize("role", ["follower", "leader"])
@pytest.mark.parametrize("fault", ["killed", "paused"])
async def test_everything_goes_on_without_any_one_node(
    stores: Stores, store: Store, fault: str, role: str
) -> None:
    job = f"{fault}-{role}"
    objects = await fill(store, job, 30)
    name = stores.leader() if role == "leader" else stores.followers()[0]
    with stores.paused(name) if fault == "paused" else contextlib.nullcontext():
        if fault == "killed":
            stores.kill(name)
        fresh = Store(stores.config, deadline_s=PROMPT_S)
        writer = Store(stores.config, deadline_s=ELECTION_S) if role == "leader" else fresh
        reader = writer if fault == "paused" else fresh  # a frozen leader holds up reads too
        async with asyncio.timeout(ELECTION_S):
            written, missed = await asyncio.gather(fill(writer, job, 30), unreadable(reader, objects))
            assert missed == []
            assert await unreadable(fresh, objects | written) == []
            assert await fresh.keys(f"tables/{job}/") == sorted(objects | written)


async def test_no_write_goes_to_a_frozen_node_for_long(stores: Stores, store: Store) -> None:
    """These are single attempts. Half of them would hang for 80 s."""
    frozen, other = stores.followers()

    async def twenty_succeed() -> bool:
        puts = (asyncio.wait_for(stores.bucket(other).put_async(*chunk("past")), 3) for _ in range(20))
        return not any(
            isinstance(end, Exception) for end in await asyncio.gather(*puts, return_exceptions=True)
        )

    await until(twenty_succeed)
    with stores.paused(frozen):
        await asyncio.wait_for(until(twenty_succeed), ELECTION_S)


async def test_a_write_whose_commit_got_no_answer_is_not_lost_once_confirmed(
    stores: Stores, store: Store
) -> None:
    """The name is in the database, but the gateway is told of a failure, as when the primary dies."""
    await fill(store, "unanswered", 1)
    objects = dict(chunk("unanswered") for _ in range(6))

    def administer(statement: str) -> int:
        with psycopg.connect(make_conninfo(dsn(stores.config), user=SUPERUSER), autocommit=True) as admin:
            return admin.execute(statement).rowcount

    def wait_for_standby(name: str) -> None:
        administer(f"ALTER SYSTEM SET synchronous_standby_names = '{name}'")
        administer("SELECT pg_reload_conf()")

    wait_for_standby("absent")
    try:
        await asyncio.sleep(0.5)
        puts = asyncio.gather(*map(store.put, objects, objects.values()))
        await until(
            lambda: asyncio.to_thread(administer, "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
        )
        stores.kill("ledger-0")
        await asyncio.sleep(5)
        stores.start("ledger-0")
    finally:
        wait_for_standby("")
    await puts
    await asyncio.sleep(5)  # SeaweedFS frees bytes in the background
    await compact(stores)
    assert await unreadable(Store(stores.config, deadline_s=PROMPT_S), objects) == []


async def compact(stores: Stores) -> None:
    """Freed bytes can be read until then."""
    erased = stores.root / stores.leader() / "erased"
    os.utime(erased, (0, 0))
    await until(lambda: asyncio.to_thread(lambda: erased.stat().st_mtime > time.time() - 60))


async def test_an_object_is_not_missing_while_its_holders_are_away(stores: Stores, store: Store) -> None:
    """Nor is a single copy ever confirmed."""
    objects = await fill(store, "last", 30)
    *away, _ = names = [*stores.followers(), stores.leader()]
    stores.kill(*away)
    hasty, beyond = Store(stores.config, deadline_s=2), objects.keys() - stores.holdings(names[2], objects)
    calls = [hasty.put(*chunk("alone")), *map(hasty.get, beyond)]
    assert {type(error) for error in await asyncio.gather(*calls, return_exceptions=True)} == {Unavailable}
    stores.start(*away)
    assert await unreadable(store, objects) == []
    with pytest.raises(Missing):
        await store.get(chunk("last")[0])


async def test_a_rotted_copy_is_passed_over(stores: Stores, store: Store) -> None:
    objects = await fill(store, "rot", 10)
    assert sum([stores.rot("store-0", data) for data in objects.values()])
    assert await unreadable(Store(stores.config, deadline_s=PROMPT_S), objects) == []
