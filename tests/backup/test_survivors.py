"""Workers and coordinators may outlive the store. What they remember says nothing about its successor."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from kinmul.data.chunks import digest
from kinmul.integrity import claims
from kinmul.ledger import dump
from kinmul.protocol.tiles import Copied, Copy
from kinmul.store import keys
from kinmul.store.client import Store
from kinmul.worker.segments.archiving import Copier
from kinmul.worker.segments.tile_files import TileFiles
from tests.api.caller import Caller, genotypes, in_store, packed_chunks
from tests.backup.test_backup import empty_prefix
from tests.cluster import Cluster, running


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """With one worker, a chunk is sure to meet the worker that remembers it."""
    with running(workers=1) as started:
        yield started


def test_chunks_that_were_confirmed_into_another_store_are_stored_again(cluster: Cluster):
    """An emptied prefix is what a restore leaves of an unfinished upload."""
    api, calls = Caller(cluster), genotypes(1, 9000, 12)
    upload, digests = api.stage(calls)
    arrived = [{"chunk": number, "digest": each} for number, each in enumerate(digests)]
    api.ask("POST", f"/uploads/{upload}/arrived", chunks=arrived)
    for prefix in keys.chunks_of(upload), keys.staging_of(upload):
        empty_prefix(cluster, prefix)
    api.refused("bad-input", "POST", f"/uploads/{upload}/complete", digests=digests)

    for number, data in enumerate(packed_chunks(calls)):
        api.put(upload, number, data)
    api.ask("POST", f"/uploads/{upload}/complete", digests=digests)
    stored = in_store(cluster, lambda store: store.keys(keys.chunks_of(upload)))
    assert set(digests) <= set(map(keys.digest_of, stored))


async def test_a_tile_that_was_archived_to_another_store_is_copied_again(cluster: Cluster, tmp_path: Path):
    files, store, tile = TileFiles(tmp_path, 1000), Store(cluster.config), b"tile" * 100
    await files.put("job", digest(tile), tile)
    copier, request = Copier(files, store), Copy((("job", digest(tile), 1),))
    for _ in range(2):
        await store.delete_prefix("tables/job/")
        assert await copier.answer(request) == Copied(stored=(0,))
        assert await store.get(key := keys.table_tile("job", digest(tile))) == tile
        assert await store.has(key)


def test_nothing_is_confirmed_into_a_bucket_that_has_become_a_restored_copys(cluster: Cluster):
    api, calls = Caller(cluster), genotypes(2, 40, 30)
    upload, digests = api.stage(calls)
    dump.begin_snapshot(cluster.config, "first")
    in_store(cluster, lambda store: claims.note_restore(store, "first"))
    empty_prefix(cluster, keys.LEDGERS)
    in_store(cluster, lambda store: claims.claim(store, "the copy"))
    try:
        answer = api.send("POST", f"/uploads/{upload}/complete", digests=digests)
        assert "belongs to another ledger" in answer.text
    finally:
        empty_prefix(cluster, keys.RESTORES)
    api.ask("POST", f"/uploads/{upload}/complete", digests=digests)
