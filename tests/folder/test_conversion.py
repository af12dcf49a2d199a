"""The folders that earlier versions kept with SeaweedFS open whole.

Each archive beside this file is what that version's store node wrote before it was killed, and `digests.json`
is what it served. There are objects in several parts, replaced and deleted ones, compacted volumes, and names
that are only in SQLite's log. Never make them anew.
"""

import contextlib
import hashlib
import itertools
import json
import os
import shutil
import sqlite3
import tarfile
from pathlib import Path
from unittest.mock import Mock

import pytest

from kinmul import disks
from kinmul.bundled.folder import files
from kinmul.bundled.folder.layout import Layout
from kinmul.bundled.folder.seaweed import conversion, old_copy, volumes
from kinmul.config import MIB
from kinmul.errors import Unavailable
from kinmul.store import durability, keys
from kinmul.store.client import Store
from kinmul.supervision.children import NodeFailed
from tests import matrices
from tests.api.caller import in_store
from tests.cluster import running, wait_until
from tests.folder.test_gateway import fill_up
from tests.folder.test_objects import listed, objects_of, read
from tests.ops.test_wrong_disks import copy_disk, swap_disk
from tests.store.images import mounted
from tests.store.rig import Stores

LAST = "tables/last/0"


def unpack(directory, version="9484253"):
    with tarfile.open(Path(__file__).parent / "made_by_seaweedfs" / f"{version}.tar.xz") as archive:
        archive.extractall(directory)
    return Layout(directory), json.loads((directory / "digests.json").read_text())


def digest(data):
    return hashlib.sha256(data).hexdigest()[:16]


def convert(layout):
    assert layout.objects.exists() or conversion.holds_data(layout)
    layout.clear_drafts()
    conversion.convert(layout, "kinmul")
    objects = objects_of(layout)
    return {key: digest(read(objects, key)) for key in listed(objects)}


def sql(layout, statement):
    with contextlib.closing(sqlite3.connect(layout.data / "names.sqlite")) as names, names:
        return names.execute(statement).fetchall()


def contents(folder):
    return {path.name: digest(path.read_bytes()) for path in folder.glob("volumes/*.dat")}


@pytest.mark.parametrize("version", ["fe26d86", "9484253"])
async def test_a_node_serves_all_that_the_earlier_version_did_and_erases_the_old_files(tmp_path, version):
    layout, expected = unpack(tmp_path / "store-0", version)
    with Stores.of(tmp_path, 1) as stores:
        store = Store(stores.config)
        assert {key: digest(await store.get(key)) for key in await store.keys("")} == expected
        wait_until(lambda: set(os.listdir(layout.data)) == {"objects", "drafts", "bytes-held"}, "the erasure")


@pytest.mark.parametrize("room", ["ample", "short"])
def test_a_power_cut_at_any_step_loses_nothing(tmp_path, monkeypatch, room):
    """Each attempt gets one step further. The steps of the small objects are alike, so few are kept."""

    def cut_first(real):
        def step(*arguments, **options):
            if next(steps) == limit:
                image.cut_power()
            return real(*arguments, **options)

        return step

    original, expected = unpack(tmp_path / "original")
    sql(original, "DELETE FROM kinmul WHERE directory LIKE '/tables/j-%'")
    expected = {key: each for key, each in expected.items() if not key.startswith("tables/j-")}
    monkeypatch.setattr(conversion, "AT_ONCE", 1)
    monkeypatch.setattr(conversion, "SPARE_BYTES", 0 if room == "ample" else 1 << 40)
    monkeypatch.setattr(conversion.volumes.Volume, "live_keys", lambda _: set())
    with mounted(tmp_path, "ext4", 200 * MIB) as image:
        layout = Layout(image.point / "store")
        for limit in itertools.count():
            shutil.rmtree(layout.directory, ignore_errors=True)
            shutil.copytree(original.directory, layout.directory)
            disks.sync(image.point, *image.point.rglob("*"))
            steps = itertools.count()
            with monkeypatch.context() as patched, contextlib.suppress(OSError):
                for name in "rename", "unlink":
                    patched.setattr(os, name, cut_first(getattr(os, name)))
                convert(layout)
                old_copy.remove(layout)
            image.cut_power()
            image.remount()
            assert convert(layout) == expected and not old_copy.is_in_doubt(layout), limit
            if next(steps) <= limit:
                break
    assert limit > len(expected) + 10


def test_a_disk_without_room_for_two_copies_is_converted_volume_by_volume(tmp_path):
    with mounted(tmp_path, "ext4", 200 * MIB) as image:
        layout, expected = unpack(image.point / "store")
        layout.clear_drafts()
        taken, before = fill_up(image.point), contents(layout.data)
        os.truncate(taken, taken.stat().st_size - 2 * MIB)
        with pytest.raises(OSError, match="No space"):
            convert(layout)
        assert contents(layout.data) == before
        os.truncate(taken, taken.stat().st_size - 16 * MIB)  # the objects take 20
        assert convert(layout) == expected


def test_a_copy_that_differs_stops_the_conversion_and_the_old_files_stay(tmp_path, monkeypatch):
    layout, expected = unpack(tmp_path)
    before, write = contents(layout.data), files.Writer.write
    with monkeypatch.context() as patched, pytest.raises(NodeFailed, match="changed while it was converted"):
        patched.setattr(files.Writer, "write", lambda self, piece: write(self, piece.replace(b"log", b"lof")))
        convert(layout)
    assert contents(layout.data) == before and not layout.objects.exists()
    assert convert(layout) == expected


@pytest.mark.parametrize("spoil", [lambda _: b"", lambda index: index[:-30], lambda index: index[::-1]])
def test_damaged_indexes_cost_nothing(tmp_path, spoil):
    layout, expected = unpack(tmp_path)
    for index in layout.data.glob("volumes/*.idx"):
        index.write_bytes(spoil(index.read_bytes()))
        with index.with_suffix(".dat").open("ab") as volume:
            volume.write(bytes(range(1, 25)))  # as a crash in a write leaves it
    assert convert(layout) == expected and not old_copy.is_in_doubt(layout)


@pytest.mark.parametrize("before_the_data", [0, 1, 5, 9, 17])  # itself, its two sizes, its key and its cookie
def test_a_rotted_record_costs_only_its_object_and_the_old_files_are_in_doubt(tmp_path, before_the_data):
    layout, expected = unpack(tmp_path)
    for volume in layout.data.glob("volumes/*.dat"):
        if (at := (content := bytearray(volume.read_bytes())).find(b"second")) >= 0:
            content[at - before_the_data] ^= 8
            volume.write_bytes(content)
    del expected["staging/c-1/0"]
    before = contents(layout.data)
    assert convert(layout) == expected
    assert old_copy.is_in_doubt(layout) and contents(old_copy.folder(layout)) == before


@pytest.mark.parametrize("damage", ["page", "row", "lost row"])
def test_damaged_names_cost_no_further_object_and_no_bytes(tmp_path, monkeypatch, damage):
    layout, expected = unpack(tmp_path)
    change = {"page": "UPDATE kinmul SET name = name", "row": "UPDATE kinmul SET directory = '/tables/lasu'"}
    sql(layout, f"{change.get(damage, 'DELETE FROM kinmul')} WHERE directory = '/tables/last'")
    if damage == "page":
        sql(layout, "VACUUM")
        content = bytearray((layout.data / "names.sqlite").read_bytes())
        content[content.index(b"/tables/last") // 4096 * 4096] ^= 0x40
        (layout.data / "names.sqlite").write_bytes(content)
    monkeypatch.setattr(conversion, "SPARE_BYTES", 1 << 40)
    found = convert(layout)
    assert LAST not in found and found.items() <= expected.items()
    assert len(expected) - len(found) <= (30 if damage == "page" else 1) and old_copy.is_in_doubt(layout)
    assert any(b"only in the log" in path.read_bytes() for path in old_copy.folder(layout).glob("*/*.dat"))


@pytest.mark.parametrize(
    "statement", ["PRAGMA user_version = 1", "DROP TABLE kinmul"], ids=["old", "foreign"]
)
def test_the_wrong_database_of_names_is_refused_until_the_right_one_is_back(tmp_path, statement):
    layout, expected = unpack(tmp_path)
    sql(layout, f"VACUUM INTO '{tmp_path}/right'")
    sql(layout, "DELETE FROM kinmul WHERE directory = '/tables/last'")
    sql(layout, statement)
    with pytest.raises(NodeFailed, match="Put the right file back"):
        convert(layout)
    shutil.copy(tmp_path / "right", layout.data / "names.sqlite")
    assert convert(layout) == expected


def test_a_new_store_of_the_earlier_version_beside_a_converted_one_changes_nothing(tmp_path):
    layout, expected = unpack(tmp_path)
    convert(layout)
    for name in "objects", "converting":
        layout.objects.rename(layout.data / name)
        (layout.data / "volumes").mkdir()
        with pytest.raises(NodeFailed, match="move it away"):
            convert(layout)
        (layout.data / "volumes").rmdir()
        assert convert(layout) == expected


def test_volumes_that_lie_behind_a_link_are_erased_too(tmp_path):
    layout, expected = unpack(tmp_path)
    (layout.data / "volumes").symlink_to((layout.data / "volumes").rename(tmp_path / "elsewhere"))
    assert convert(layout) == expected
    old_copy.remove(layout)
    assert not list(tmp_path.rglob("*.dat"))


@pytest.mark.parametrize("lacking", ["with its name", "without it"])
def test_old_files_in_doubt_keep_only_what_the_store_lacks(tmp_path, monkeypatch, lacking):
    def holds(text):
        return any(text in path.read_bytes() for path in old_copy.folder(layout).glob("volumes/*_*.dat"))

    layout, _ = unpack(tmp_path)
    if lacking == "without it":
        sql(layout, "DELETE FROM kinmul WHERE directory = '/tables/last'")
    served = convert(layout)
    assert holds(b"second")
    monkeypatch.setattr(old_copy, "_lacking", lambda *_: {LAST})
    assert LAST in old_copy.why_wanted(Mock(bucket="kinmul"), layout, objects_of(layout))
    left = volumes.of(old_copy.folder(layout) / "volumes").values()
    readable = {
        each._data(record) for each in left for records in each._records.values() for record in records
    }
    assert {data for data in readable if data and any(data)} == {b"only in the log"}
    assert not holds(b"second") and convert(layout) == served


def test_old_files_in_doubt_go_only_when_a_current_ledger_misses_nothing(tmp_path):
    def why_wanted():
        return old_copy.why_wanted(cluster.config, layout, objects_of(layout))

    with running(workers=2) as cluster, cluster.connect() as client:
        [node], [ledger] = cluster.role("store"), cluster.role("ledger")
        layout, disk = Layout(node.dir), copy_disk(ledger, tmp_path / "disk")
        cohort = client.upload(matrices.cohort(60, 500, 1))
        (job := client.submit(cohort)).wait(120, archived=True)
        stored = [
            in_store(cluster, lambda store, p=p: store.keys(p))
            for p in (keys.chunks_of(cohort.id), f"tables/{job.id}/")
        ]
        for key in *stored[0], stored[1][0]:
            (layout.objects / key).rename(tmp_path / "aside")
            assert key in why_wanted()
            (tmp_path / "aside").rename(layout.objects / key)

        node.kill()
        old_copy.prepare(layout, ["volume 1 holds bytes that were not copied"])
        (layout.objects / key).rename(tmp_path / "aside")
        node.restart()
        wait_until(lambda: key in " ".join(durability.problems(cluster.config)), "the doctor to say why")
        assert old_copy.is_in_doubt(layout)
        (tmp_path / "aside").rename(layout.objects / key)
        wait_until(lambda: not durability.problems(cluster.config), "the doubt to end")
        assert not old_copy.folder(layout).exists()

        swap_disk(ledger, disk)
        with pytest.raises(Unavailable):
            why_wanted()
        ledger.restart()
        wait_until(ledger.ready.exists, "the ledger")
        with pytest.raises(Unavailable, match="the ledger has gone back"):
            why_wanted()
