"""A late write of an input chunk is raced under another key, and every reader finds whichever won."""

import asyncio
import os

import pytest

from kinmul.coordinator.cohorts.confirming import stored_digests
from kinmul.data.chunks import digest
from kinmul.store import keys
from kinmul.store.client import Mismatch, Missing, Store
from kinmul.store.input_chunks import ChunkWriter
from tests.net.fake_s3 import fake_s3
from tests.net.test_overload import external

DATA = os.urandom(5000)
KEY = keys.cohort_chunk("c-1", digest(DATA))
PLACES = keys.places_of(KEY)


@pytest.mark.parametrize("slow", [0, 1, 2])
async def test_a_write_passes_the_disks_that_are_silent(slow):
    with fake_s3(2) as s3:
        s3.frozen_keys = set(PLACES[:slow])
        await ChunkWriter(external(s3)).put("c-1", digest(DATA), DATA)
        assert s3.objects[PLACES[slow]] == DATA and not s3.frozen_keys & s3.objects.keys()
        s3.frozen_keys = set()
        store = Store(external(s3))
        assert (await store.get_chunk(KEY, digest(DATA))).packed == DATA  # as workers and the scrub read
        assert await store.get_checked(KEY, digest(DATA)) == DATA  # as a backup does
        assert await store.has(KEY) and digest(DATA) in await stored_digests(store, "c-1")
    assert {keys.prefix_of(place) for place in PLACES} == {"cohorts/c-1"}  # which is what is erased


async def test_one_slow_disk_of_many_holds_up_no_upload():
    parts = [os.urandom(100) for _ in range(100)]
    with fake_s3(2) as s3:
        s3.frozen_keys = {keys.cohort_chunk("c-1", digest(part)) for part in parts[::5]}
        writer = ChunkWriter(external(s3))
        await asyncio.gather(*(writer.put("c-1", digest(part), part) for part in parts))
        assert set(map(digest, parts)) == set(map(keys.digest_of, s3.objects)) - {None}


async def test_a_damaged_loser_hides_no_sound_winner_and_is_no_copy_itself():
    with fake_s3(1) as s3:
        store = Store(external(s3))
        with pytest.raises(Missing, match=KEY):
            await store.get_chunk(KEY, digest(DATA))
        s3.objects[PLACES[1]] = DATA[::-1]
        with pytest.raises(Mismatch):
            await store.get_chunk(KEY, digest(DATA))
        s3.objects |= {PLACES[0]: DATA[::-1], PLACES[2]: DATA}
        assert (await store.get_chunk(KEY, digest(DATA))).packed == DATA
        assert await store.get_checked(KEY, digest(DATA)) == DATA
