"""A worker that lacks room for tiles says so, and its tiles no longer rest."""

import errno
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from kinmul.coordinator.results import archiver
from kinmul.errors import Unavailable
from kinmul.ops import configure
from kinmul.protocol.tasks import Report
from kinmul.protocol.tiles import Holding
from kinmul.worker import watching
from kinmul.worker.segments import tile_files
from kinmul.worker.segments.tile_files import TileFiles


async def test_a_worker_lacks_room_from_half_of_its_own_limit_on(tmp_path):
    files = TileFiles(tmp_path, 100)
    await files.put("job", "first", bytes(50))
    assert not files.lacks_room
    await files.put("job", "second", bytes(1))
    assert files.lacks_room and watching.is_news(Report(), Report(lacks_room=True))


@pytest.mark.parametrize("cause", ["a large segment", "a full disk"])
async def test_so_it_does_when_a_tile_has_found_none(tmp_path, monkeypatch, cause):
    files = TileFiles(tmp_path, 100)
    await files.put("job", "first", bytes(30))
    monkeypatch.setattr(tile_files, "ROOM_S", 0)
    monkeypatch.setattr(tile_files, "SHORT_S", 600)
    monkeypatch.setattr(files, "_write_once", Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
    with pytest.raises(Unavailable):
        await files.put("job", "second", bytes(80 if cause == "a large segment" else 1))
    assert files.lacks_room


async def test_the_archiver_hurries_the_tables_of_a_worker_that_lacks_room(monkeypatch):
    def session(table, *, lacks_room):
        state = {"answering": True, "leaving": False, "member": SimpleNamespace(draining=False)}
        return SimpleNamespace(holdings=[Holding(table, 1, 1)], lacks_room=lacks_room, releases=[], **state)

    monkeypatch.setattr(archiver, "RELEASE_EVERY_S", 0)
    sessions = {"cramped": session("large", lacks_room=True), "roomy": session("other", lacks_room=False)}
    ledger = SimpleNamespace(archive=SimpleNamespace(needed=AsyncMock(return_value={"large", "other"})))
    own = archiver.Archiver(
        configure.fresh([]), ledger, None, SimpleNamespace(sessions=sessions), *[None] * 3
    )
    await own._release()
    assert own._hurried == {"large"}
