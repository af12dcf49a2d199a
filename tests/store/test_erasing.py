"""Deleted objects leave the replicated store's files, whatever else happens to it."""

import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from kinmul.errors import Unavailable
from kinmul.ops import configure
from kinmul.ops.backup.archive import Archive
from kinmul.ops.backup.transfer import _Fetcher
from kinmul.store.client import Store
from tests.cluster import wait_until
from tests.store.rig import Stores, fill, unreadable


@pytest.fixture
def stores(tmp_path: Path) -> Iterator[Stores]:
    with Stores.of(tmp_path, 3) as stores:
        yield stores


async def test_what_was_deleted_before_a_restart_is_erased(stores: Stores) -> None:
    """A starting OSD writes new files of its index, which do not fill their blocks."""
    store = Store(stores.config)
    deleted = await fill(store, "deleted", 400, 16_384)
    await store.delete_prefix("tables/deleted/")
    stores.kill(*stores.names)
    stores.config = configure.with_settings(stores.config, ["policy.erase_within_s=1"])
    for name in stores.names:
        stores.spawn(name)
    for name in stores.names:
        wait_until(lambda name=name: "were erased from the disk" in stores.output(name), "an erasure", 180)
        assert stores.holdings(name, deleted) == set()


async def test_an_unfound_object_does_not_stop_the_erasure(stores: Stores) -> None:
    store = Store(stores.config)
    kept, [(key, data)] = await fill(store, "kept", 20), (await fill(store, "rotten", 1)).items()
    deleted = await fill(store, "deleted", 20)
    assert all(stores.rot(name, data) for name in stores.names)
    with pytest.raises(Unavailable):
        await Store(stores.config, deadline_s=3).get(key)
    wait_until(lambda: "1 objects are unfound" in "".join(stores.problems()), "it to be unfound")
    await store.delete_prefix("tables/deleted/")
    for name in stores.names:
        os.utime(stores.root / name / "erased", (0, 0))
    wait_until(lambda: not any(stores.holdings(n, deleted) for n in stores.names), "the erasure", 180)
    assert await unreadable(store, kept) == []


async def test_a_tile_whose_copies_have_all_rotted_does_not_stop_a_backup(
    stores: Stores, tmp_path: Path
) -> None:
    store = Store(stores.config)
    kept, [(key, data)] = await fill(store, "kept", 5), (await fill(store, "rotten", 1)).items()
    assert all(stores.rot(name, data) for name in stores.names)
    with (archive := Archive(tmp_path / "backup")).locked(writing=True):
        await _Fetcher(store, archive)._fetch(min(kept))
        fetcher = _Fetcher(Store(stores.config, deadline_s=3), archive)
        await fetcher._fetch(key)
        assert not fetcher.held and archive.read(min(kept))
