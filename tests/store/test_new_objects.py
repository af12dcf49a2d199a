"""A write that comes with its checksum is spared a GET and a second hash, and is as safe as any other."""

from unittest.mock import Mock

import pytest

from kinmul.data.chunks import digest
from kinmul.store import client, keys
from kinmul.store.client import Changed, Store, checksum_of
from tests.net import fake_s3 as fake
from tests.net.test_overload import external

DATA = bytes(range(250)) * 20
KEY, CHECKSUM = keys.cohort_chunk("c-1", digest(DATA)), checksum_of(DATA)
SPOILT = bytes([DATA[0] ^ 1]) + DATA[1:]


@pytest.fixture
def s3():
    with fake.fake_s3(1) as started:
        yield started


def bundled(s3):
    store = Store(external(s3))
    store._obeys_conditions, store._may_be_seaweed = True, False
    return store


async def test_a_new_chunk_takes_one_request_and_no_hash(s3, monkeypatch):
    monkeypatch.setitem(fake.HEADERS, "ETag", f'"xxh3-{CHECKSUM}"')
    monkeypatch.setattr(client, "holds", Mock(side_effect=AssertionError))
    await bundled(s3).put(KEY, DATA, check=True, checksum=CHECKSUM)
    assert s3.objects == {KEY: DATA} and s3.requests == {("PUT", s3.ports[0]): 1}


@pytest.mark.parametrize("there", [DATA, SPOILT], ids=["sound", "rotten"])
async def test_a_chunk_that_is_there_already_ends_sound(s3, there):
    s3.objects[KEY] = there
    await bundled(s3).put(KEY, DATA, check=True, checksum=CHECKSUM)
    assert s3.objects[KEY] == DATA


@pytest.mark.parametrize("etag", ["0", f"xxh3-{checksum_of(SPOILT)}", client._md5(SPOILT)])
async def test_bytes_that_changed_after_their_checksum_are_not_confirmed(s3, monkeypatch, etag):
    monkeypatch.setitem(fake.HEADERS, "ETag", f'"{etag}"')
    with pytest.raises(Changed):
        await bundled(s3).put(KEY, SPOILT, check=True, checksum=CHECKSUM)


@pytest.mark.parametrize("is_bundled", [True, False])
async def test_they_replace_no_sound_chunk(s3, is_bundled):
    s3.objects[KEY], s3.conditional_writes = DATA, is_bundled
    await (bundled(s3) if is_bundled else Store(external(s3))).put(KEY, SPOILT, check=True, checksum=CHECKSUM)
    assert s3.objects[KEY] == DATA
