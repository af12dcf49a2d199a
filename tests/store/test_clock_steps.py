"""N1700: the replicated store goes on after its machines' clocks were set."""

import os
import struct
import subprocess
from pathlib import Path

import pytest

from kinmul.store.client import Store
from tests.store.rig import DEADLINE_S, Stores, fill, unreadable


@pytest.fixture
def set_clocks(tmp_path, monkeypatch):
    library, step = tmp_path / "clock_step.so", tmp_path / "clock_step"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("clock_step.c")], check=True
    )
    step.write_bytes(bytes(8))
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("CLOCK_STEP", str(step))
    with step.open("r+b", buffering=0) as file:
        yield lambda seconds: os.pwrite(file.fileno(), struct.pack("q", seconds), 0)


@pytest.mark.parametrize("wrong_s", [7200, -7200])
async def test_the_leader_may_freeze_once_the_clocks_were_put_right(tmp_path, set_clocks, wrong_s):
    set_clocks(wrong_s)
    with Stores.of(tmp_path, 3) as stores:
        set_clocks(0)
        objects = await fill(store := Store(stores.config, deadline_s=DEADLINE_S), "before", 20)
        with stores.paused(stores.leader()):
            objects |= await fill(store, "meanwhile", 20)
        stores.await_healthy()
        assert await unreadable(store, objects) == []
