"""N2902: what stops a store node's daemons for a time is not damage, and costs no disk."""

import contextlib
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from kinmul.store.client import Store
from tests import sound_disks
from tests.cluster import wait_until
from tests.store.rig import DEADLINE_S, Stores, fill, short_of_copies, unreadable

# Fails as Ceph's programs do if the machine lacks something that they need.
STAND_IN = '#!/bin/sh\ncase "$PWD $*" in {fails}) [ -e {fault} ] && exit 1;; esac\nexec {program} "$@"\n'


@pytest.fixture
def stores(tmp_path: Path) -> Stores:
    return Stores.of(tmp_path, 3, "store.capacity_bytes=1e9")


def failing(stores: Stores, monkeypatch, pattern: str) -> Path:
    """Returns a file. While that exists, the calls of the OSD and its tool fail if they match the pattern."""
    (folder := stores.root / "programs").mkdir()
    for name in "ceph-osd", "ceph-bluestore-tool":
        (folder / name).write_text(
            STAND_IN.format(fails=pattern, fault=folder / "fault", program=shutil.which(name))
        )
        (folder / name).chmod(0o755)
    monkeypatch.setenv("PATH", f"{folder}:{os.environ['PATH']}")
    return folder / "fault"


def await_examinations(stores: Stores, *names: str) -> None:
    for name in names:
        for osd in stores.part(name, "--osd-data=data/osd"):
            osd.kill()
    for name in names:
        wait_until(lambda name=name: stores.output(name).count("fsck` ended") > 1, "two looks", DEADLINE_S)


@contextlib.contextmanager
def refusing_writes(*folders: Path) -> Iterator[None]:
    if os.geteuid():
        pytest.skip("chattr needs root")
    try:
        subprocess.run(["chattr", "-R", "-f", "+i", *folders], check=True)
        yield
    finally:
        subprocess.run(["chattr", "-R", "-f", "-i", *folders])


async def test_two_disks_that_were_read_only_for_a_time_serve_again(stores: Stores) -> None:
    with stores:
        objects, two = await fill(Store(stores.config), "before", 20), stores.names[:2]
        with refusing_writes(*(stores.root / name / "data/osd" for name in two)):
            await_examinations(stores, *two)
        stores.await_healthy()
        assert await unreadable(Store(stores.config), objects) == []


async def test_a_node_keeps_its_files_while_no_osd_can_run_on_its_machine(
    stores: Stores, monkeypatch
) -> None:
    fault = failing(stores, monkeypatch, "*/store-0\\ *")
    with stores:
        objects = await fill(Store(stores.config), "before", 20)
        stores.await_healthy()
        fault.touch()
        await_examinations(stores, "store-0")
        assert stores.holdings("store-0", objects) == set(objects)
        fault.unlink()
        stores.await_healthy()


async def test_two_nodes_look_again_at_files_that_could_not_be_read(stores: Stores, monkeypatch) -> None:
    fault = failing(stores, monkeypatch, "*data/trial*) ;; */store-[01]\\ *")
    with stores:
        objects, two = await fill(Store(stores.config), "before", 20), stores.names[:2]
        sound_disks.spoiling(*two)
        fault.touch()
        await_examinations(stores, *two)
        assert all("its files are damaged" in stores.waiting_for(name) for name in two)
        fault.unlink()
        stores.await_healthy()
        assert short_of_copies(stores, objects) == set()
        assert all(stores.output(name).count("formatting data/osd") == 1 for name in two)
