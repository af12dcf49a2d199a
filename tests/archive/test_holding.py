"""A worker's copy of a segment from another rack."""

from unittest.mock import AsyncMock, Mock

import pytest

from kinmul.data.chunks import digest
from kinmul.errors import Unavailable
from kinmul.protocol.tasks import Address, Hold
from kinmul.protocol.tiles import Release
from kinmul.worker.segments.holding import take_copy
from kinmul.worker.segments.tile_files import TileFiles

DATA = b"a segment"
HOLD = Hold("job", digest(DATA), len(DATA), Address("holder", "127.0.0.1", 0))


def sending(data):
    return Mock(segment=AsyncMock(return_value=data))


async def test_a_damaged_one_is_not_taken(tmp_path):
    files = TileFiles(tmp_path / "node/worker/tiles", 1000)
    with pytest.raises(Unavailable, match="fails its hash"):
        await take_copy(files, sending(DATA.upper()), HOLD)
    assert not files.holdings()


async def test_it_outlasts_an_owner_that_does_not_know_of_it_and_goes_once_it_is_archived(tmp_path):
    files = TileFiles(tmp_path / "node/worker/tiles", 1000)
    await take_copy(files, sending(DATA), HOLD)
    files.release(Release("job", epoch=2, tasks=(0, 1), keep=()))
    assert await files.get("job", HOLD.digest) == DATA
    files.release(Release("job", (HOLD.digest,), epoch=1))
    assert not files.holdings()
