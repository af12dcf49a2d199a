"""A node that leaves takes its disk with it, so the store's copies must be whole."""

from unittest.mock import AsyncMock

from kinmul.data.chunks import digest
from kinmul.errors import Corrupt
from kinmul.ops.nodes import last_tiles
from kinmul.store import keys
from kinmul.worker.segments.archiving import Copier
from kinmul.worker.segments.tile_files import TileFiles


async def test_a_tile_of_which_the_store_has_a_damaged_copy_is_archived_again(tmp_path):
    files, store, name = TileFiles(tmp_path, 1 << 20), AsyncMock(), digest(b"entries")
    await files.put("job", name, b"entries")
    store.has.return_value, store.get_checked.side_effect = True, Corrupt("it fails its hash")
    assert await last_tiles._archive_tile(store, Copier(files, store), "job", name)
    store.put.assert_awaited_once_with(keys.table_tile("job", name), b"entries", check=True)
