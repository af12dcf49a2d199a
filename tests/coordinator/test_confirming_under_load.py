"""A store that is too busy is not given the same upload's chunks again and again.

The coordinators' and the workers' parts are the real ones. Between them calls are direct, and the store's
answers are held back until every chunk has been late several times over.
"""

import asyncio
import time
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from kinmul.coordinator.cohorts import confirming
from kinmul.data.chunks import Chunk, chunk_rows, digest
from kinmul.errors import Refused, Unavailable
from kinmul.planning.topology import Topology
from kinmul.pool.spreading import Homes
from kinmul.protocol.tasks import Address, Confirm
from kinmul.scheduling.health import Health
from kinmul.store.client import Missing
from kinmul.worker.requests.confirming import Confirmations

MARKERS, CHUNKS = 4, 12
CHUNK = bytes(chunk_rows(MARKERS))


class Service:
    def __init__(self, workers=40):
        self.reads = Counter()  # of chunks
        self.open = asyncio.Event()
        self.lost = False
        self.frozen = set()
        self.probes = 0
        self.live_count = workers
        self.health = Health()
        self.topology = Topology({"one"})
        names = [f"worker-{n}" for n in range(workers)]
        self.sessions = {
            n: SimpleNamespace(member=SimpleNamespace(name=n, actor=n), live=True) for n in names
        }
        self.homes = Homes([Address(name, "", 0) for name in names])
        equipment = SimpleNamespace(store=self, inputs=SimpleNamespace(adopt=self.put, peek=self.peek))
        self._workers = {name: Confirmations(equipment) for name in names}

    def confirm(self):
        """At a coordinator of its own."""
        confirmer = confirming.Confirmer(self, self, self, 2)
        return confirmer.confirm("cohort", CHUNKS * len(CHUNK), MARKERS, [digest(CHUNK)] * CHUNKS)

    def send(self, name):
        self.probes += 1
        self.sessions[name].live = name not in self.frozen

    async def call(self, actor, method, payload):
        if method != "confirm":
            return b""
        if actor in self.frozen:
            await asyncio.Event().wait()
        return msgspec.msgpack.encode(
            await self._workers[actor].answer(msgspec.msgpack.decode(payload, type=Confirm))
        )

    async def get_chunk(self, key, _, size=None):
        self.reads[key] += key.startswith("cohorts/")
        await self.open.wait()
        if self.lost:
            raise Missing(key)
        return Chunk(CHUNK, CHUNK)

    async def peek(self, *_):
        return CHUNK

    async def has(self, _):
        return True

    async def put(self, *_, **__):
        await self.open.wait()


@pytest.fixture
def service(monkeypatch):
    monkeypatch.setattr(confirming, "LATE_S", 0.01)
    return Service()


@pytest.mark.parametrize(("coordinators", "most"), [(1, CHUNKS + 2), (6, 3 * CHUNKS)])
async def test_second_attempts_and_other_coordinators_add_few_reads(service, coordinators, most):
    twins = asyncio.gather(*(service.confirm() for _ in range(coordinators)))
    deadline = time.monotonic() + 30
    while service.probes < 300 * coordinators and time.monotonic() < deadline:
        await asyncio.sleep(0.01)
    service.open.set()
    assert len(set(await twins)) == 1
    assert CHUNKS < service.reads.total() <= most


async def test_a_repeated_request_is_answered_from_memory_unless_it_went_badly(service, monkeypatch):
    monkeypatch.setattr(confirming, "LATE_S", 30)
    service.open.set()
    service.lost = True
    with pytest.raises(Refused, match="12 of 12 chunks are bad"):
        await service.confirm()
    assert service.reads.total() == 2 * CHUNKS  # it takes two workers to call a chunk bad
    service.lost = False
    service.reads.clear()
    assert await service.confirm() == await service.confirm()
    assert service.reads.total() == CHUNKS


async def test_any_number_of_frozen_workers_is_passed(service):
    service.open.set()
    service.frozen = set(list(service.sessions)[2:])  # it takes two to agree
    assert (await service.confirm()).samples == CHUNKS * len(CHUNK)


async def test_one_users_chunks_that_hang_leave_places_for_anothers(service):
    read, confirmer = service.get_chunk, confirming.Confirmer(service, service, service, 2)

    async def get_chunk(key, *rest):
        return await (asyncio.Event().wait() if "hung" in key else read(key, *rest))

    def confirm(user, cohort):
        request = Confirm(cohort, len(CHUNK), MARKERS, 0, digest(CHUNK))
        return asyncio.create_task(confirmer.confirm_chunks(user, [request]))

    service.get_chunk = get_chunk
    service.open.set()
    hung = [confirm("mal", f"hung-{n}") for n in range(40)]
    ended, _ = await asyncio.wait([*hung, other := confirm("bob", "sound")], return_when="FIRST_COMPLETED")
    for task in hung:
        task.cancel()
    assert ended == {other} and not other.result()[0].bad


async def test_a_chunk_that_a_worker_puts_into_the_former_store_is_not_confirmed(monkeypatch):
    monkeypatch.setattr(confirming, "DEADLINE_S", 1)
    service = Service()
    service.open.set()
    present = SimpleNamespace(put=service.put, has=lambda _: asyncio.sleep(0, False))
    confirmer = confirming.Confirmer(service, service, present, 2)
    with pytest.raises(Unavailable):
        await confirmer.confirm("cohort", len(CHUNK), MARKERS, [digest(CHUNK)])
