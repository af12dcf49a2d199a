"""Three store nodes, of which one at a time is hurt."""

import asyncio
import contextlib
import json
import os
import signal
from collections import Counter
from collections.abc import Iterator

import pytest

from kinmul.errors import Unavailable
from kinmul.store.client import Missing, Store
from tests.cluster import signal_all, wait_until
from tests.store.rig import Stores, chunk, fill, unreadable, until

PROMPT_S = 10  # for a request, also one that meets the fault of a follower
FAILOVER_S = 45  # for all that a test asks after a fault


@pytest.fixture(scope="module")
def stores(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Stores]:
    with Stores.of(tmp_path_factory.mktemp("replicated"), 3) as stores:
        yield stores


@pytest.fixture
def store(stores: Stores) -> Iterator[Store]:
    yield Store(stores.config)
    stores.start(*(name for name in stores.names if name not in stores.processes))


async def test_a_confirmed_object_is_already_on_three_nodes(stores: Stores, store: Store) -> None:
    objects = await fill(store, "two", 30)
    held = Counter(key for name in stores.names for key in stores.holdings(name, objects))
    assert held == dict.fromkeys(objects, 3)


def test_a_serving_node_keeps_no_leave_to_start_anyway(stores: Stores) -> None:
    """N1701: it would skip the next wait, however much later."""
    (leave := stores.root / "store-0" / "start-anyway").touch()
    wait_until(lambda: not leave.exists(), "the file to go", FAILOVER_S)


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
    await asyncio.sleep(3)  # abandoned writes may still arrive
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
        writer = Store(stores.config, deadline_s=FAILOVER_S) if role == "leader" else fresh
        reader = writer if fault == "paused" else fresh  # a frozen leader holds up reads too
        async with asyncio.timeout(FAILOVER_S):
            written, missed = await asyncio.gather(fill(writer, job, 30), unreadable(reader, objects))
            assert missed == []
            assert await unreadable(fresh, objects | written) == []
            assert await fresh.keys(f"tables/{job}/") == sorted(objects | written)


async def test_no_write_goes_to_a_frozen_node_for_long(stores: Stores, store: Store) -> None:
    """These are single attempts, and each waits for all the copies that Ceph still counts on."""
    frozen, other = stores.followers()

    async def twenty_succeed() -> bool:
        puts = (asyncio.wait_for(stores.bucket(other).put_async(*chunk("past")), 3) for _ in range(20))
        return not any(
            isinstance(end, Exception) for end in await asyncio.gather(*puts, return_exceptions=True)
        )

    await until(twenty_succeed)
    with stores.paused(frozen):
        await asyncio.wait_for(until(twenty_succeed), FAILOVER_S)


async def test_a_write_that_got_no_answer_is_not_lost_once_confirmed(stores: Stores, store: Store) -> None:
    """Its gateway dies at any point between the object and its entry in the bucket's index."""
    objects = dict(chunk("unanswered") for _ in range(200))
    bucket, gateway = stores.bucket("store-0"), stores.part("store-0", "radosgw")
    first = [asyncio.ensure_future(bucket.put_async(*each)) for each in objects.items()]
    await asyncio.wait(first, return_when="FIRST_COMPLETED")
    signal_all(gateway, signal.SIGSTOP)  # or the writes could all end while the node's processes are listed
    stores.kill("store-0")
    assert any(isinstance(end, Exception) for end in await asyncio.gather(*first, return_exceptions=True))
    await asyncio.gather(*map(store.put, objects, objects.values()))
    prompt = Store(stores.config, deadline_s=PROMPT_S)
    assert await unreadable(prompt, objects) == []
    assert await store.keys("tables/unanswered/") == sorted(objects)
    await asyncio.to_thread(stores.revive)
    for note in (notes := [stores.root / name / "erased" for name in stores.names]):
        os.utime(note, (1, 1))
    wait_until(lambda: all(note.stat().st_mtime > 1 for note in notes), "an erasure on every node", 180)
    assert await unreadable(prompt, objects) == []
    assert await store.keys("tables/unanswered/") == sorted(objects)


@pytest.mark.parametrize("program", ["ceph-mon", "ceph-osd", "radosgw"])
async def test_a_daemon_that_dies_is_started_again(stores: Stores, program: str) -> None:
    [before] = stores.part("store-1", program)
    signal_all([before], signal.SIGKILL)
    wait_until(lambda: stores.part("store-1", program) not in ([], [before]), f"another {program}")
    stores.await_healthy()
    own = Store(stores.config, endpoints=[stores.url("store-1")])
    assert await unreadable(own, await fill(own, program, 10)) == []


async def test_an_object_is_not_missing_while_its_holders_are_away(stores: Stores, store: Store) -> None:
    """Nor is a single copy ever confirmed."""
    objects = await fill(store, "last", 30)
    stores.kill(*(away := stores.followers()))
    hasty = Store(stores.config, deadline_s=PROMPT_S)  # which is time enough for Ceph to notice
    calls = [hasty.put(*chunk("alone")), *map(hasty.get, objects)]
    put, *got = await asyncio.gather(*calls, return_exceptions=True)
    assert isinstance(put, Unavailable)
    assert all(
        isinstance(end, Unavailable) or end == objects[key] for key, end in zip(objects, got, strict=True)
    )
    stores.start(*away)
    assert await unreadable(store, objects) == []
    with pytest.raises(Missing):
        await store.get(chunk("last")[0])


async def test_a_rotted_copy_is_passed_over(stores: Stores, store: Store) -> None:
    objects = await fill(store, "rot", 10)
    assert sum([stores.rot("store-0", data) for data in objects.values()])
    assert await unreadable(Store(stores.config, deadline_s=PROMPT_S), objects) == []


def test_ceph_checks_all_copies_every_week_and_mends_them(stores: Stores) -> None:
    settings = json.loads(stores.ceph("store-0", "daemon", "run/osd.socket", "config", "show"))
    assert float(settings["osd_deep_scrub_interval"]) == 7 * 24 * 3600
    assert settings["osd_scrub_auto_repair"] == "true"
    assert "scrub" not in json.loads(stores.ceph("store-0", "osd", "dump", "--format=json"))["flags"]
