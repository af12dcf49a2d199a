"""A node that leaves takes its disk with it, so the store's copies must be whole."""

import asyncio
import logging
import signal
import socket
import subprocess
import sys
import time
from unittest.mock import AsyncMock

import msgspec
import psutil
import pytest
from msgspec.structs import replace

from kinmul.config import Node
from kinmul.data.chunks import digest
from kinmul.errors import Corrupt
from kinmul.ops import configure
from kinmul.ops.nodes import last_tiles, ray_node
from kinmul.store import keys
from kinmul.store.client import Store
from kinmul.supervision.children import alive, send
from kinmul.worker.segments.archiving import Copier
from kinmul.worker.segments.tile_files import TileFiles
from tests.store import permitted
from tests.store.rig import Stores
from tests.waiting import wait_until


async def test_a_tile_of_which_the_store_has_a_damaged_copy_is_archived_again(tmp_path):
    files, store, name = TileFiles(tmp_path, 1 << 20), AsyncMock(), digest(b"entries")
    await files.put("job", name, b"entries")
    store.has.return_value, store.get_checked.side_effect = True, Corrupt("it fails its hash")
    assert await last_tiles._archive_tile(store, Copier(files, store), "job", name)
    store.put.assert_awaited_once_with(keys.table_tile("job", name), b"entries", check=True)


async def test_tiles_are_archived_although_the_node_can_write_no_file(tmp_path, monkeypatch, caplog):
    node, name = Node(name="worker", role="worker", host="127.0.0.1", port=1), digest(b"entries")
    await TileFiles(tmp_path / node.worker_names[0] / "tiles", 1 << 20).put("job", name, b"entries")
    with Stores.of(tmp_path, 1) as stores:
        await Store(stores.config).put(keys.LEDGERS + permitted.LEDGER, b"?")
        monkeypatch.chdir("/proc")
        async with permitted.gateway(stores.config, "tables/job") as gateway:
            setup = ray_node.Setup(gateway.pool, node, str(tmp_path), until=time.monotonic() + 120)
            with caplog.at_level(logging.INFO, ray_node.__name__):
                await asyncio.to_thread(ray_node.run_program, "last_tiles", setup)
        assert "the store has 1." in caplog.text and "exited" not in caplog.text
        assert await Store(stores.config).get_checked(keys.table_tile("job", name), name) == b"entries"


LEAVING = """
import sys, msgspec
from kinmul.ops.nodes import ray_node
ray_node.run_program("last_tiles", msgspec.json.decode(sys.stdin.readline(), type=ray_node.Setup))
"""


@pytest.fixture
async def stranded(tmp_path):
    """The setup of a node with one tile, and the socket of its gateway, which never answers."""
    node = Node(name="worker", role="worker", host="127.0.0.1", port=1)
    await TileFiles(tmp_path / node.worker_names[0] / "tiles", 1 << 20).put("job", digest(b"x"), b"x")
    with socket.create_server(("127.0.0.1", 0)) as silent:
        store = Node(name="store", role="store", host="127.0.0.1", port=1)
        gateway = Node(name="gateway", role="gateway", host="127.0.0.1", port=silent.getsockname()[1])
        yield ray_node.Setup(configure.fresh([store, gateway]).for_pool(), node, str(tmp_path)), silent


def test_the_archiving_ends_with_a_supervisor_that_is_killed(stranded):
    setup, gateway = stranded
    with subprocess.Popen([sys.executable, "-c", LEAVING], stdin=subprocess.PIPE) as supervisor:
        supervisor.stdin.write(msgspec.json.encode(replace(setup, until=time.monotonic() + 600)) + b"\n")
        supervisor.stdin.flush()
        gateway.settimeout(120)
        with gateway.accept()[0]:
            [archiving] = psutil.Process(supervisor.pid).children()
            archiving.suspend()  # or it would give up by itself in the end
            try:
                supervisor.kill()
                wait_until(lambda: not alive(archiving), "it to end")
            finally:
                send([archiving], signal.SIGKILL)


@pytest.mark.parametrize(("fault", "said"), [("store", "the store has 0."), ("crash", "exited with 1")])
def test_tiles_that_stay_behind_are_logged_as_an_error(stranded, caplog, monkeypatch, fault, said):
    if fault == "crash":
        monkeypatch.setenv("PYTHONHASHSEED", "no number")
    ray_node.run_program("last_tiles", stranded[0])
    [record] = (each for each in caplog.records if each.name == ray_node.__name__)
    assert record.levelno == logging.ERROR and said in record.message
