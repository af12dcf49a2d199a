"""The client's bundles, against the coordinator's and the gateway's own code, without a cluster."""

import asyncio
import json
import re
import threading
from types import SimpleNamespace

import numpy as np
import pytest

import kinmul
from kinmul.analyses import grm, kinship, storage
from kinmul.client.tiles import download, records
from kinmul.client.tiles.download import Download
from kinmul.client.transport import transfer
from kinmul.coordinator.results import bundling
from kinmul.data.chunks import digest
from kinmul.gateway import bundles as gateway
from kinmul.gateway import reading
from kinmul.ledger.fairness import FairSlots
from kinmul.ledger.records.segments import StoredSegment
from kinmul.ledger.records.tables import Span
from kinmul.net.policy import Policy
from kinmul.protocol import bundles, models
from kinmul.protocol.segments import MadeTile, write_index
from tests.cluster import wait_until

SIDE = 12
# A segment for each column. Some tiles are empty, and those of the last column are long.
TILES = {n: bytes([n]) * (0 if n % 5 == 0 else 400 if n % SIDE == SIDE - 1 else 30) for n in range(SIDE**2)}
STORED = {number: data for number, data in TILES.items() if data}


class Service:
    """Stands in for the ledger, the store and the routes."""

    timeout_s = 30

    def __init__(self):
        self.segments, self.objects, self.asked, self.ranges = {}, {}, [], []
        self.connections = SimpleNamespace(chunks=Policy("gateway", min_delay_s=60), trusting=lambda _: None)
        self.connections.watching_gateways = lambda _: lambda _: float("inf")
        for first in range(SIDE):
            made = [MadeTile(n, len(TILES[n]), digest(TILES[n]), "") for n in range(first, SIDE**2, SIDE)]
            data = b"".join(TILES[each.tile] for each in made)
            following = tuple(each.tile for each in made[1:])
            self.segments[first] = StoredSegment(
                "job", first, digest(data), len(data), True, following, write_index(made)
            )
            self.objects[f"tables/job/{digest(data)}"] = data

    def call(self, _, method, path, asked, **options):
        if path.endswith("/corrupt"):
            return models.Verdict(outcome="repairing", message="it is being recomputed")
        if path.endswith("/urls"):
            return models.Urls(urls=[[f"http://gateway/tile/{asked.chunks[0]}"]])
        self.asked.append(asked)
        tiles = list(self.segments[asked.start].parts) if asked.by_tile else asked.chunks
        if tiles:
            listing = bundling.of_tiles([(n, self.segments[n % SIDE]) for n in tiles], self.sign)
        else:
            found = [each for each in self.segments.values() if asked.start <= each.tile < asked.stop]
            listed = json.dumps([(each.tile, each.size_bytes, each.digest) for each in found])
            listing = bundling.of_segments(Span("job", SIDE * len(found), len(found), listed), self.sign)
        return listing

    def sign(self, path):
        return [f"http://gateway{path}"]

    def exchange(self, _, url, *more):
        *_, kind, last = url.split("/")
        reader = reading.Reader.__new__(reading.Reader)
        reader._store, reader._store_turns = self, FairSlots(99)
        if kind == "tile":
            wanted = reading.Wanted(self.segments[int(last) % SIDE], int(last))
            [found] = asyncio.run(reader.read_once([wanted]))
            return (200, found) if isinstance(found, bytes) else (500, b"")
        path = {"tiles": last} if kind == "bundle" else {"start": kind, "stop": last}
        return 200, asyncio.run(gateway.read(self, reader, {"table": "job", **path}, "ada"))

    async def named(self, _, firsts):
        return [self.segments[first] for first in set(firsts)]

    async def between(self, _, start, stop, most):
        return [
            each for each in self.segments.values() if start <= each.tile < stop and each.size_bytes <= most
        ]

    async def get_range(self, key, start, end):
        self.ranges.append(end - start)
        return self.objects[key][start:end]

    def download(self):
        size = sum(map(len, TILES.values()))
        shape = {"grid": (SIDE, SIDE), "symmetric": False, "reducer": "above", "minimum": 1}
        return Download(self, models.Outline.model_construct(job="job", size_bytes=size, **shape))


@pytest.fixture
def service(monkeypatch):
    for module in bundles, bundling, gateway:
        monkeypatch.setattr(module, "BUNDLE_BYTES", 700)
    monkeypatch.setattr(download, "LISTED_BYTES", 2000)
    monkeypatch.setattr(transfer, "_exchange", lambda *asked: stand_in.exchange(*asked))
    return (stand_in := Service())


def test_tiles_come_in_the_order_asked_for_and_only_those_are_listed(service):
    numbers = np.random.default_rng(0).permutation(SIDE**2)[:100].tolist()
    assert list(service.download().tiles(numbers)) == [(n, TILES[n]) for n in numbers if TILES[n]]
    assert len(service.asked) > 1 and [n for each in service.asked for n in each.chunks] == numbers


def test_all_segments_bring_each_byte_once_though_one_is_too_large_for_a_bundle(service):
    shown = []
    parts = [part for some in service.download().segments(lambda *now: shown.append(now)) for part in some]
    assert sorted(b"".join(parts)) == sorted(b"".join(TILES.values()))
    assert [each.start for each in service.asked if each.by_tile] == [SIDE - 1]
    assert shown == sorted(shown) and shown[-1] == (SIDE**2, SIDE**2)


def test_a_rotten_tile_is_named_and_spoils_no_other(service):
    key = f"tables/job/{service.segments[1].digest}"
    service.objects[key] = b"!" + service.objects[key][1:]
    assert dict(service.download().tiles(range(2, SIDE**2))) == {n: d for n, d in STORED.items() if n > 1}
    for read in lambda: service.download().tiles([2, 1]), service.download().segments:
        with pytest.raises(kinmul.Corrupt, match=r"tile 1 of job job.*recomputed"):
            list(read())


@pytest.mark.parametrize("answer", [(403, b"expired"), (200, b"\xff" * 9), (200, b"")])
def test_what_bundles_do_not_bring_is_fetched_tile_by_tile(service, answer):
    exchange = service.exchange
    service.exchange = lambda _, url, *more: answer if "/bundle/" in url else exchange(_, url)
    assert dict(service.download().tiles(range(SIDE**2))) == STORED
    assert sum(len(part) for some in service.download().segments() for part in some) == sum(
        map(len, STORED.values())
    )


def test_the_bytes_between_distant_tiles_are_not_read(service, monkeypatch):
    monkeypatch.setattr(reading, "GAP_BYTES", 50)
    assert len(list(service.download().tiles([1, 13, 133]))) == 3
    assert sorted(service.ranges) == [30, 60]


@pytest.mark.parametrize("read", [lambda each: each.tiles(range(SIDE**2)), Download.segments])
def test_a_read_that_is_interrupted_ends_its_requests_though_the_gateway_is_frozen(service, read):
    """N3005. Python waits for their threads before it exits."""
    thawed, exchange = threading.Event(), service.exchange
    service.timeout_s, before = 3600, set(threading.enumerate())

    def left():
        return [each for each in set(threading.enumerate()) - before if not each.daemon]

    def first_only(_, url, *more):
        if not re.search(r"/bundle/(0/|1\.1,)", url):
            thawed.wait()
        return exchange(_, url)

    service.exchange = first_only
    parts = read(service.download())
    try:
        next(parts)
        assert left()
        with pytest.raises(KeyboardInterrupt):
            parts.throw(KeyboardInterrupt)
        wait_until(lambda: not left(), "the read's threads to end", 30)
    finally:
        thawed.set()


def test_the_next_tiles_are_listed_before_the_last_have_come(service):
    exchange = service.exchange

    def held(*asked):
        wait_until(lambda: len(service.asked) > 1, "a second listing", 30)
        return exchange(*asked)

    service.exchange = held
    assert dict(service.download().tiles(range(SIDE**2))) == STORED


@pytest.mark.parametrize("dtypes", [(kinship.PAIR, kinship.CALLS), (grm.RELATIONSHIP,)])
def test_many_tiles_expand_as_each_does_alone(dtypes, monkeypatch):
    monkeypatch.setattr(records, "PART_BYTES", 20_000)
    draw, tiles = np.random.default_rng(0), []
    for _ in range(400):  # the last list of a tile may be left out
        lists = [
            draw.integers(99, size=draw.choice([0, 1, 2, 9, 400]) * dtype.itemsize, dtype="u1").view(dtype)
            for dtype in dtypes[: draw.integers(1, 3)]
        ]
        tiles.append(storage.compress(np.concatenate([storage.lay_out(each) for each in lists])))
    parts = list(records.parts(b"".join(tiles[at : at + 7]) for at in range(0, len(tiles), 7)))
    together = zip(*(records.lists(part, *dtypes) for part in parts), strict=True)
    alone = zip(*(storage.expand_lists(tile, *dtypes) for tile in tiles), strict=True)
    assert len(parts) > 1
    for found, expected in zip(together, alone, strict=True):
        assert sorted(np.concatenate(found).tolist()) == sorted(np.concatenate(expected).tolist())
