"""One store node, shared by the tests of this file."""

import asyncio
import contextlib
import random
from collections.abc import Iterator
from pathlib import Path

import httpx
import msgspec
import pytest

from kinmul.config import External
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.store import durability, keys
from kinmul.store.client import Missing, Store
from tests.check.mutants import Mutant
from tests.cluster import wait_until
from tests.store.rig import Stores, chunk, fill, unreadable
from tests.store.signed import download_urls, upload_urls

NAME = "store-0"


@pytest.fixture(scope="module")
def stores(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Stores]:
    with Stores.of(tmp_path_factory.mktemp("single"), 1) as stores:
        yield stores


@pytest.fixture
def store(stores: Stores) -> Store:
    return Store(stores.config)


@pytest.mark.parametrize("size", [0, 1, 50_000, 16 << 20])
async def test_what_was_put_is_read_back(store: Store, size: int) -> None:
    key, data = chunk("sizes", size)
    await store.put(key, memoryview(data))
    assert await store.get(key) == data
    assert await store.get_checked(key, str(keys.digest_of(key))) == data


async def test_an_absent_object_is_missing_and_a_wrong_one_corrupt(store: Store) -> None:
    key, data = chunk("wrong")
    with pytest.raises(Missing):
        await store.get(key)
    await store.put(key, data[1:])
    with pytest.raises(Corrupt, match="fails its hash"):
        await store.get_checked(key, str(keys.digest_of(key)))


async def test_deleting_a_prefix_takes_all_its_pages_and_spares_its_neighbour(
    stores: Stores, store: Store
) -> None:
    async def folders() -> list[str]:
        return list((await stores.bucket(NAME).list_with_delimiter_async("tables/"))["common_prefixes"])

    doomed, neighbour = await fill(store, "job", 1100, 10), await fill(store, "job2", 3)
    assert await store.keys("tables/job/") == sorted(doomed)
    assert {"tables/job", "tables/job2"} <= set(await folders())
    await store.delete_prefix("tables/job/")
    assert await store.keys("tables/job/") == []
    assert "tables/job" not in await folders()
    assert await unreadable(store, neighbour) == []


async def test_signed_urls_carry_a_chunk_in_and_out(stores: Stores, store: Store) -> None:
    key = keys.staged("cohort", 0)
    [[put]], [[get]] = upload_urls(store, [(key, 9)], 60), await download_urls(store, [key], 60)
    httpx.put(put, verify=stores.trust, content=b"genotypes").raise_for_status()
    answer = httpx.get(get, verify=stores.trust, headers={"Origin": "http://page.invalid"})
    assert answer.content == b"genotypes"
    assert answer.headers["Access-Control-Allow-Origin"] in ("*", "http://page.invalid")


async def test_an_uploads_headers_are_not_stored_at_any_length(stores: Stores, store: Store) -> None:
    """They count against no quota."""
    [[url]] = upload_urls(store, [(key := keys.staged("headers", 0), 4)], 600)
    with httpx.Client(verify=stores.trust, timeout=120, trust_env=False) as http:
        http.put(url, content=b"four", headers={"Content-Type": "a" * 2000}).raise_for_status()
        for name in ("Content-Type", "Content-Disposition", "Cache-Control", "Content-Language"):
            with contextlib.suppress(httpx.TransportError):  # the refusal closes the connection
                http.put(url, content=b"long", headers={name: "a" * 5000})
    assert await store.get(key) == b"four"


async def test_a_writer_that_dies_midway_spoils_no_confirmed_object(stores: Stores, store: Store) -> None:
    objects = await fill(store, "rewritten", 150, 200_000)
    pick, bucket = random.Random(0), stores.bucket(NAME)

    async def die_writing(key: str) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(pick.uniform(0, 0.02)):
                await bucket.put_async(key, objects[key], use_multipart=False)

    for key in objects:
        await asyncio.gather(die_writing(key), die_writing(key))
    assert await unreadable(store, objects) == []


async def test_a_rotted_object_is_corrupt_until_it_is_put_again(stores: Stores, store: Store) -> None:
    small, large = chunk("rot"), chunk("rot", 12_000_000)
    objects = dict([small, large])
    await asyncio.gather(*map(store.put, objects, objects.values()))
    assert stores.rot(NAME, small[1])
    assert stores.rot(NAME, large[1][-1000:])  # this fails only after the first megabytes were sent
    reads = (store.get_checked(key, str(keys.digest_of(key))) for key in objects)
    assert [type(error) for error in await asyncio.gather(*reads, return_exceptions=True)] == [Corrupt] * 2
    await asyncio.gather(*map(store.put, objects, objects.values()))
    assert await unreadable(store, objects) == []


async def test_a_sound_chunk_is_not_overwritten_by_a_faulty_writer_but_a_bad_one_is(store: Store) -> None:
    """A chunk may have two decoders, and the second may write long after the first one's was checked."""
    key, data = chunk("twice")
    for written, kept in ((b"spoilt", b"spoilt"), (data, data), (b"spoilt", data)):
        await store.put(key, written)
        assert await store.get(key) == kept


async def test_a_frozen_node_is_unavailable_and_never_missing(stores: Stores, store: Store) -> None:
    objects = await fill(store, "frozen", 1)
    hasty = Store(stores.config, deadline_s=0.5)
    with stores.paused(NAME):
        for call in (hasty.get(*objects), hasty.put(*chunk("frozen")), hasty.keys("tables/")):
            with pytest.raises(Unavailable):
                await call
    assert await unreadable(store, objects) == []


async def test_calls_wait_out_a_kill_and_a_restart(stores: Stores, store: Store) -> None:
    objects = await fill(store, "restart", 50)
    stores.kill(NAME)
    stores.spawn(NAME)
    assert (await asyncio.gather(unreadable(store, objects), store.keys("tables/restart/"))) == [
        [],
        sorted(objects),
    ]


async def test_a_signed_url_outlasts_a_restart(stores: Stores, store: Store) -> None:
    [(key, data)] = (await fill(store, "outlasting", 1)).items()
    [[get]] = await download_urls(store, [key], 600)
    stores.kill(NAME)
    stores.start(NAME)
    assert httpx.get(get, verify=stores.trust).content == data


async def test_an_operators_own_s3_serves_in_place_of_the_nodes(stores: Stores) -> None:
    external = External(store_endpoint=stores.url(NAME), store_authority=stores.authority)
    config = msgspec.structs.replace(stores.config, nodes=(), external=external)
    store = Store(config)
    assert await unreadable(store, await fill(store, "external", 3)) == []
    [[url]] = upload_urls(store, [(keys.staged("external", 0), 1)], 60)
    assert httpx.put(url, verify=stores.trust, content=b"xx").status_code == 403
    assert httpx.put(url, verify=stores.trust, content=iter([b"of no stated length"])).is_client_error
    httpx.put(url, verify=stores.trust, content=b"x").raise_for_status()
    await store.delete_prefix("tables/external/")
    assert await store.keys("tables/external/") == []
    assert await asyncio.to_thread(durability.problems, config) == []
    [problem] = await asyncio.to_thread(durability.problems, msgspec.structs.replace(config, bucket="other"))
    assert "'other' at" in problem and "cannot be written" in problem


async def test_objects_whose_files_have_vanished_are_corrupt_until_put_again(
    stores: Stores, store: Store
) -> None:
    objects = await fill(store, "vanished", 20)
    stores.kill(NAME)
    for path in (stores.root / NAME).glob("data/objects/tables/vanished/*"):
        path.unlink()
    stores.start(NAME)
    failures = await asyncio.gather(*map(store.get, objects), return_exceptions=True)
    assert all(isinstance(failure, Corrupt) for failure in failures), failures
    await asyncio.gather(*map(store.put, objects, objects.values()))
    assert await unreadable(store, objects) == []


async def test_a_restart_does_not_wait_for_a_count_of_the_objects(tmp_path: Path, monkeypatch) -> None:
    endless = Mutant("bundled/folder/node.py", "counted = sum(", "time.sleep(1e6); counted = sum(", "")
    with Stores.of(tmp_path, 1, "store.capacity_bytes=2000000") as stores:
        objects, tally = (
            await fill(store := Store(stores.config), "many", 1, 2_000_000),
            tmp_path / NAME / "data/bytes-held",
        )
        wait_until(
            lambda: tally.exists() and int(tally.read_text() or 0) > 2_000_000, "the tally to be saved"
        )
        stores.kill(NAME)
        for name, value in endless.install(tmp_path).items():
            monkeypatch.setenv(name, value)
        stores.start(NAME)
        assert await unreadable(store, objects) == []
        with pytest.raises(Refused, match="is full"):
            await fill(store, "more", 1)


def test_a_folder_of_the_earlier_store_is_refused_with_the_way_forward(tmp_path: Path) -> None:
    stores = Stores.of(tmp_path, 1)
    (tmp_path / NAME / "data" / "names").mkdir(parents=True)
    assert stores.spawn(NAME).wait(60) != 0
    assert "`kinmul backup` with that version" in stores.output(NAME)


def test_an_emptied_node_without_a_replica_refuses_to_start(tmp_path: Path) -> None:
    with Stores.of(tmp_path, 1) as stores:
        stores.kill(NAME)
        stores.empty(NAME)
        assert stores.spawn(NAME).wait(60) != 0
        assert "was emptied" in stores.output(NAME)
