"""Workers and researchers' clients against a store that is down, saturated or partly frozen, in bytes."""

import asyncio
import os
import ssl
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from kinmul.client.transport.service import ServiceConnection
from kinmul.client.transport.transfer import Transfer, in_parallel
from kinmul.config import Config, External, Node
from kinmul.data.chunks import digest
from kinmul.errors import Refused, Unavailable
from kinmul.net import certificates, tls
from kinmul.store.client import Store
from kinmul.store.input_chunks import ChunkWriter
from tests.cluster import local_configuration
from tests.net.fake_s3 import FakeS3, fake_s3

KB = 1000


CONFIG = local_configuration({})


def bundled_s3(*arguments, **options):
    tls._present(context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), tls.for_store(CONFIG))
    return fake_s3(*arguments, **options, tls=context)


def bundled(s3: FakeS3) -> Config:
    nodes = (Node(name=f"store-{port}", role="store", host="127.0.0.1", port=port) for port in s3.ports)
    return msgspec.structs.replace(CONFIG, nodes=tuple(nodes))


def external(s3: FakeS3, authority: str = "") -> Config:
    first, *more = s3.urls
    own = External(store_endpoint=first, store_endpoints=tuple(more), store_authority=authority)
    return msgspec.structs.replace(local_configuration({}), external=own)


def tile(size: int) -> tuple[str, bytes]:
    data = os.urandom(size)
    return f"tables/job/{digest(data)}", data


async def write(store: Store, count: int, size: int) -> None:
    """As a worker does it: three at a time."""

    async def one_by_one() -> None:
        for _ in range(count // 3):
            await store.put(*tile(size))

    await asyncio.gather(*(one_by_one() for _ in range(3)))


def read(service: ServiceConnection, s3: FakeS3) -> None:
    numbers = range(len(s3.objects))
    transfer = Transfer(service, "/urls")
    got = in_parallel(lambda n: transfer.get(n, digest(s3.objects[str(n)])), numbers)
    assert list(got) == list(s3.objects.values())


def researcher(s3: FakeS3, timeout_s: float = 75) -> ServiceConnection:
    return ServiceConnection(s3.urls[-1], "token", ca=None, timeout_s=timeout_s)


@pytest.mark.parametrize("endpoints", [1, 6])
async def test_after_a_power_cut_the_store_receives_under_one_and_a_half_times_what_is_due(endpoints):
    """The endpoints come back before their disks do, and then everybody writes at once."""
    with bundled_s3(endpoints, bytes_s=4000 * KB) as s3:
        s3.write_error = 500, "InternalError"
        stores = [Store(bundled(s3)) for _ in range(30)]
        writing = asyncio.gather(*(write(store, 15, 50 * KB) for store in stores))
        await asyncio.sleep(4)
        s3.write_error = None
        await writing
        due = 30 * 15 * 50 * KB
        assert s3.received < 1.5 * due
        assert sum(store.bytes_confirmed for store in stores) == due
        probes = s3.requests.total()  # of one byte each
        assert s3.received - probes <= sum(store.bytes_sent for store in stores) < 1.5 * due


async def test_backups_that_sat_out_a_freeze_with_their_writes_send_nothing():
    with bundled_s3(2, bytes_s=1000 * KB) as s3:
        s3.frozen = set(s3.ports)
        writing = asyncio.gather(*(Store(bundled(s3)).put(*tile(50 * KB)) for _ in range(10)))
        while s3.requests.total() < 30:  # each has spent both its tokens
            await asyncio.sleep(0.05)
        await asyncio.sleep(0.5)
        s3.frozen = set()
        await writing
        assert s3.received < 1.5 * 10 * 50 * KB


async def test_work_that_is_done_again_is_not_written_again():
    with bundled_s3(2) as s3:
        key, data = tile(50 * KB)
        for _ in range(5):
            await Store(bundled(s3)).put(key, data)
        assert s3.received == len(data)


def test_many_readers_of_a_saturated_store_all_succeed_and_waste_little():
    """Each chunk takes longer than the readers' timeout, but its bytes keep coming.

    A reader has 32 threads. With many more readers in this process, they keep the store from the GIL.
    """
    with fake_s3(6, bytes_s=2000 * KB) as s3, ThreadPoolExecutor(3) as readers:
        s3.objects = {str(n): os.urandom(400 * KB) for n in range(16)}
        list(readers.map(lambda service: read(service, s3), [researcher(s3, 2) for _ in range(3)]))
        assert s3.sent < 1.25 * 3 * 16 * 400 * KB  # a reader's budget is under 4 backups for 16 chunks


async def test_a_workers_read_is_not_abandoned_while_its_bytes_keep_coming():
    with bundled_s3(1, bytes_s=1500 * KB) as s3:
        key, s3.objects[key] = tile(5000 * KB)
        assert await Store(bundled(s3), deadline_s=2).get(key) == s3.objects[key]


async def test_a_frozen_endpoint_is_passed_and_then_avoided():
    with fake_s3(3) as s3:
        s3.frozen, store = {s3.ports[0]}, Store(external(s3))
        await write(store, 90, 10 * KB)
        assert len(s3.objects) == 90
        assert 1 <= s3.requests["GET", s3.ports[0]] <= 9
        assert s3.received == store.bytes_sent < 1.1 * 90 * 10 * KB


def test_a_reader_passes_a_frozen_endpoint_and_then_avoids_it():
    with fake_s3(3) as s3:
        s3.frozen, s3.objects = {s3.ports[0]}, {str(n): os.urandom(KB) for n in range(180)}
        read(researcher(s3), s3)
        assert 1 <= s3.requests["GET", s3.ports[0]] <= 16  # once for each stream


def test_a_reader_that_gives_up_names_no_signature():
    with fake_s3(2) as s3:
        s3.frozen, s3.objects = set(s3.ports), {"0": b"x"}
        service = researcher(s3, 1)
        service.connections.chunks.hedge_delay_s = 0.01
        with pytest.raises(Unavailable, match=f"127.0.0.1:{s3.ports[0]}: ") as error:
            read(service, s3)
        assert "secret" not in str(error.value)


@pytest.mark.parametrize("conditional_writes", [True, False])
async def test_a_faulty_writer_cannot_replace_a_sound_object_but_a_sound_one_repairs(conditional_writes):
    with fake_s3(1) as s3:
        s3.conditional_writes, store, (key, data) = conditional_writes, Store(external(s3)), tile(KB)
        for written, kept in [(b"bad", b"bad"), (data, data), (b"bad", data)]:
            await store.put(key, written)
            assert s3.objects[key] == kept


@pytest.mark.parametrize("spoilt", [False, True])
async def test_a_faulty_writer_that_races_a_sound_one_loses(spoilt):
    with fake_s3(1, bytes_s=100 * KB) as s3:
        key, data = tile(50 * KB)
        s3.objects = {key: b"rot"} if spoilt else {}
        sound = asyncio.create_task(Store(external(s3)).put(key, data))
        while not s3.received:
            await asyncio.sleep(0.01)
        await Store(external(s3)).put(key, b"bad")
        await sound
        assert s3.objects[key] == data


@pytest.mark.parametrize("error", [(403, "QuotaExceeded"), (507, "InsufficientCapacity")])
async def test_an_operators_full_store_is_a_refusal(error):
    with fake_s3(2) as s3:
        s3.write_error = error
        with pytest.raises(Refused, match="the store is full"):
            await Store(external(s3)).put(*tile(KB))
        with pytest.raises(Refused, match="the store is full"):
            await ChunkWriter(external(s3)).put("cohort", digest(b"chunk"), b"chunk")


async def test_an_operators_own_authority_is_trusted_by_workers_and_for_signed_urls(tmp_path):
    own = certificates.new_authority("operator", ["127.0.0.1"])
    (tmp_path / "s3.pem").write_text(own.certificate + own.key)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "s3.pem")
    with fake_s3(1, tls=context) as s3, fake_s3(1) as coordinator:
        with pytest.raises(Unavailable, match="certificate"):
            await Store(external(s3), deadline_s=3).put("0", b"chunk")
        await Store(external(s3, own.authority)).put("0", b"chunk")
        service = researcher(coordinator)
        coordinator.signed = {"urls": [[f"{s3.urls[0]}/kinmul/0"]]}
        with pytest.raises(Refused, match="not trusted"):
            read(service, s3)
        coordinator.signed["authority"] = own.authority
        read(service, s3)
