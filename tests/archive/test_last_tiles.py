"""A node that leaves takes its disk with it, so the store's copies must be whole."""

import time
from unittest.mock import AsyncMock

from kinmul.config import Node
from kinmul.data.chunks import digest
from kinmul.errors import Corrupt
from kinmul.ops.nodes import last_tiles, ray_node
from kinmul.store import keys
from kinmul.store.client import Store
from kinmul.worker.segments.archiving import Copier
from kinmul.worker.segments.tile_files import TileFiles
from tests.store.rig import Stores


async def test_a_tile_of_which_the_store_has_a_damaged_copy_is_archived_again(tmp_path):
    files, store, name = TileFiles(tmp_path, 1 << 20), AsyncMock(), digest(b"entries")
    await files.put("job", name, b"entries")
    store.has.return_value, store.get_checked.side_effect = True, Corrupt("it fails its hash")
    assert await last_tiles._archive_tile(store, Copier(files, store), "job", name)
    store.put.assert_awaited_once_with(keys.table_tile("job", name), b"entries", check=True)


async def test_tiles_are_archived_although_the_node_can_write_no_file(tmp_path, monkeypatch):
    node, name = Node(name="worker", role="worker", host="127.0.0.1", port=1), digest(b"entries")
    await TileFiles(tmp_path / node.worker_names[0] / "tiles", 1 << 20).put("job", name, b"entries")
    with Stores.of(tmp_path, 1) as stores:
        monkeypatch.chdir("/proc")
        setup = ray_node.Setup(stores.config, node, str(tmp_path), until=time.monotonic() + 120)
        assert "the store has 1." in ray_node.run_program("last_tiles", setup)
        assert await Store(stores.config).get_checked(keys.table_tile("job", name), name) == b"entries"
