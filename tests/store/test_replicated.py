"""Three store nodes, of which one at a time is hurt."""

import contextlib
import shutil
from collections import Counter
from collections.abc import AsyncIterator, Iterator

import httpx
import pytest

from kinmul.errors import Unavailable
from kinmul.store import keys
from kinmul.store.client import Missing, Store
from kinmul.store.placement import ranking
from tests.store.rig import Stores, chunk, fill, unreadable, until

PROMPT_S = 10  # far less than a request's own timeout, so only hedging can meet it


@pytest.fixture(scope="module")
def stores(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Stores]:
    with Stores.of(tmp_path_factory.mktemp("replicated"), 3, "store.repair_after_s=5") as stores:
        yield stores


@pytest.fixture
async def store(stores: Stores) -> AsyncIterator[Store]:
    yield Store(stores.config, deadline_s=PROMPT_S)
    stores.start(*(name for name in stores.names if name not in stores.processes))
    await Store(stores.config).delete_prefix("tables/")


async def copies(stores: Stores, objects: dict[str, bytes]) -> set[int]:
    """The numbers of copies that these objects have on the running nodes."""
    counts = Counter([key for name in stores.processes for key in await stores.holdings(name)])
    return {counts[key] for key in objects}


async def until_two_copies(stores: Stores, objects: dict[str, bytes]) -> None:
    async def reached() -> bool:
        return await copies(stores, objects) == {2}

    await until(reached)


def share(stores: Stores, name: str, objects: dict[str, bytes]) -> set[str]:
    return {key for key in objects if name in ranking(key, stores.names)[:2]}


async def test_a_confirmed_object_is_already_on_two_nodes(stores: Stores, store: Store) -> None:
    assert min(await copies(stores, await fill(store, "two", 30))) >= 2


@pytest.mark.parametrize("fault", ["killed", "paused"])
async def test_everything_goes_on_without_any_one_node(stores: Stores, store: Store, fault: str) -> None:
    objects = await fill(store, fault, 30)
    for name in stores.names:
        with stores.paused(name) if fault == "paused" else contextlib.nullcontext():
            if fault == "killed":
                stores.kill(name)
            fresh = Store(stores.config, deadline_s=PROMPT_S)
            objects |= await fill(fresh, fault, 30)
            assert await unreadable(fresh, objects) == []
            assert await fresh.keys(f"tables/{fault}/") == sorted(objects)
        if fault == "killed":
            stores.start(name)


async def test_one_copy_is_never_confirmed(stores: Stores, store: Store) -> None:
    stores.kill("store-0", "store-1")
    with pytest.raises(Unavailable, match="of 2 copies"):
        await Store(stores.config, deadline_s=2).put(*chunk("alone"))


async def test_lost_copies_return_by_themselves_and_surplus_ones_go(stores: Stores, store: Store) -> None:
    objects = await fill(store, "lost", 60)
    stores.kill("store-1")
    await until_two_copies(stores, objects)
    stores.start("store-1")
    await until_two_copies(stores, objects)
    assert await unreadable(store, objects) == []


async def test_an_emptied_node_catches_up_before_it_answers(stores: Stores, store: Store) -> None:
    objects = await fill(store, "emptied", 200)
    stores.kill("store-2")
    stores.empty("store-2")
    stores.start("store-2")
    assert await stores.holdings("store-2") >= share(stores, "store-2", objects)
    stores.kill("store-0")
    assert await unreadable(store, objects) == []


async def test_a_node_on_an_old_disk_catches_up_before_it_answers(stores: Stores, store: Store) -> None:
    objects = await fill(store, "old", 30)
    data, old = stores.root / "store-0" / "data", stores.root / "old"
    with stores.paused("store-0"):
        shutil.copytree(data, old)
    objects |= await fill(store, "new", 200)
    stores.kill("store-0")
    shutil.rmtree(data)
    old.rename(data)
    stores.start("store-0")
    assert await stores.holdings("store-0") >= share(stores, "store-0", objects)
    objects |= await fill(store, "newer", 30)
    stores.kill("store-1")
    assert await unreadable(store, objects) == []


async def test_an_object_is_not_missing_while_its_last_holder_is_away(stores: Stores, store: Store) -> None:
    key, data = chunk("last")
    first, second, _ = ranking(key, stores.names)
    await stores.gateway(second).put(key, data)
    stores.kill(first, second)
    stores.empty(first)
    stores.start(first)
    with pytest.raises(Unavailable):
        await Store(stores.config, deadline_s=2).get(key)
    stores.start(second)
    assert await store.get(key) == data
    with pytest.raises(Missing):
        await store.get(chunk("last")[0])


async def test_a_bad_copy_is_passed_over_never_spread_and_replaced(stores: Stores, store: Store) -> None:
    key, data = chunk("bad")
    first, second, third = ranking(key, stores.names)
    digest = keys.digest_of(key)
    await stores.gateway(first).put(key, b"wrong, under a checksum that fits")
    await stores.gateway(third).put(key, data)
    assert await store.get_checked(key, str(digest)) == data

    async def holds_it(name: str) -> bool:
        return key in await stores.holdings(name) and await stores.gateway(name).get(key) == data

    await until(lambda: holds_it(second))
    assert await holds_it(third), "a surplus copy must stay until two others are good"
    stores.kill(first)
    stores.start(first)  # a scrub begins at every start
    await until(lambda: holds_it(first))


async def test_a_chunk_staged_on_a_lost_node_can_be_sent_to_another(stores: Stores, store: Store) -> None:
    key = keys.staged("cohort", 0)
    [urls] = store.upload_urls([(key, 9)], 60)
    httpx.put(urls[0], content=b"genotypes").raise_for_status()
    stores.kill(ranking(key, stores.names)[0])
    with pytest.raises(Missing):
        await store.get(key)
    httpx.put(urls[1], content=b"genotypes").raise_for_status()
    assert await store.get(key) == b"genotypes"


async def test_nodes_that_all_restart_at_once_do_not_wait_for_each_other(
    stores: Stores, store: Store
) -> None:
    objects = await fill(store, "all", 30)
    stores.kill(*stores.names)
    stores.start(*stores.names)
    assert await unreadable(store, objects) == []
