"""Damage to the single store's names or indexes is never made final by an erasure or a compaction."""

import asyncio
import contextlib
import itertools
import os
import shutil
import socket
import sqlite3
import struct
from collections.abc import Iterator, Sequence
from pathlib import Path

import psutil
import pytest

from kinmul.bundled.seaweed import names, volumes
from kinmul.bundled.seaweed.disk import Disk
from kinmul.bundled.seaweed.progress import Progress
from kinmul.config import StoreSettings
from kinmul.errors import Unavailable
from kinmul.store import durability
from kinmul.store.client import Store
from tests.cluster import wait_until
from tests.store.rig import Stores, chunk, fill, unreadable, until

NAME = "store-0"
ENTRY_BYTES = 17  # of an index
FRAME_BYTES = 4096 + 24  # one page in SQLite's write-ahead log
FIVE_OBJECTS = (1, 100), (2, 104), (3, 108), (2, 0), (4, 300), (5, 100)  # keys and sizes; 0 deletes


@pytest.fixture(scope="module")
def stores(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Stores]:
    with Stores.of(tmp_path_factory.mktemp("damage"), 1) as stores:
        yield stores


def data_of(stores: Stores) -> Path:
    return stores.root / NAME / "data"


def erase(stores: Stores) -> None:
    """Returns once an erasure has ended, whether it succeeded or not."""
    os.utime(note := stores.root / NAME / "erased", (1, 1))
    wait_until(lambda: note.stat().st_mtime > 1, "an erasure")


def change_names(stores: Stores, statement: str, *values: object) -> list[tuple]:
    with contextlib.closing(sqlite3.connect(data_of(stores) / "names.sqlite", 60)) as database, database:
        return database.execute(statement, values).fetchall()


def indexes_of(stores: Stores, objects: dict[str, bytes]) -> list[Path]:
    """Of the volumes, beginning with that which holds most of these objects."""
    contents = {path: path.read_bytes() for path in data_of(stores).glob("volumes/*.dat")}
    held = {path: sum(data[:64] in contents[path] for data in objects.values()) for path in contents}
    return [path.with_suffix(".idx") for path in sorted(held, key=lambda path: -held[path])]


def flipped(content: bytes, at: int, bit: int = 1) -> bytes:
    return content[:at] + bytes([content[at] ^ bit]) + content[at + 1 :]


async def test_a_write_is_not_confirmed_without_its_folder(stores: Stores) -> None:
    """The disk has room for the object's row, and not for its folder's. SeaweedFS answers 200."""
    store, [filer] = Store(stores.config), stores.part(NAME, "filer")
    await fill(store, "first", 1)
    for job in "abc":  # a row takes one page, unless it splits one
        key, data = chunk(job)
        room = (data_of(stores) / "names.sqlite-wal").stat().st_size + FRAME_BYTES
        filer.rlimit(psutil.RLIMIT_FSIZE, (room, psutil.RLIM_INFINITY))
        try:
            await Store(stores.config, deadline_s=1).put(key, data)
            confirmed = True
        except Unavailable:
            confirmed = False
        filer.rlimit(psutil.RLIMIT_FSIZE, (psutil.RLIM_INFINITY, psutil.RLIM_INFINITY))
        if not confirmed:
            await store.put(key, data)
        assert key in await store.keys(f"tables/{job}/")  # beside the marker of an attempt that timed out


async def test_folders_whose_rows_are_lost_are_made_again(stores: Stores) -> None:
    objects = await fill(Store(stores.config), "hidden", 5)
    stores.kill(NAME)
    change_names(stores, "UPDATE kinmul SET name = 'tablew' WHERE name = 'tables'")
    change_names(stores, "DELETE FROM kinmul WHERE name = 'hidden'")
    stores.start(NAME)
    erase(stores)
    assert await unreadable(Store(stores.config), objects) == []
    assert set(await Store(stores.config).keys("tables/")) >= set(objects)
    assert await asyncio.to_thread(durability.problems, stores.config) == []


async def test_nothing_is_erased_by_names_that_are_in_doubt_and_doctor_says_so(stores: Stores) -> None:
    objects = await fill(Store(stores.config), "doubted", 5)
    name = min(objects)[-64:]
    [(meta,)] = change_names(stores, "SELECT meta FROM kinmul WHERE name = ?", name)
    key_at = meta.index(b"==:") + 7  # after the chunk's MD5, the file ID's length and its volume
    set_meta = f"UPDATE kinmul SET meta = ? WHERE name = '{name}'"
    set_directory = "UPDATE kinmul SET directory = ? WHERE name = 'doubted'"
    stores.kill(NAME)
    stores.start(NAME)  # what is younger than the node would be spared in any case
    for statement, damaged, sound, complaint in (
        (set_directory, "/tablew", "/tables", "is damaged"),
        (set_meta, flipped(meta, key_at + 2), meta, "leads to bytes that no volume holds"),
    ):
        change_names(stores, statement, damaged)
        erase(stores)
        assert stores.holdings(NAME, objects) == set(objects)
        [problem] = await asyncio.to_thread(durability.problems, stores.config)
        assert "has put off erasing" in problem and complaint in problem
        change_names(stores, statement, sound)
    erase(stores)
    assert await unreadable(Store(stores.config), objects) == []
    assert await asyncio.to_thread(durability.problems, stores.config) == []


async def test_nothing_is_erased_by_an_older_copy_of_the_names(stores: Stores, tmp_path: Path) -> None:
    def start_on(copy: Path) -> None:
        stores.kill(NAME)
        for path in data_of(stores).glob("names.sqlite*"):
            path.unlink()
        shutil.copy(copy, data_of(stores) / "names.sqlite")
        stores.start(NAME)

    def repeated() -> int:
        count = data_of(stores) / "volumes" / "names-count"
        return int.from_bytes(count.read_bytes()) if count.exists() else 0

    change_names(stores, "VACUUM INTO ?", str(old := tmp_path / "old"))
    with contextlib.closing(sqlite3.connect(old)) as database:
        [(copied,)] = database.execute("PRAGMA user_version")
    objects = await fill(Store(stores.config), "newer", 5)
    wait_until(lambda: repeated() > copied, "the node to count the change")
    change_names(stores, "VACUUM INTO ?", str(right := tmp_path / "right"))
    start_on(old)
    erase(stores)
    assert stores.holdings(NAME, objects) == set(objects)
    [problem] = await asyncio.to_thread(durability.problems, stores.config)
    assert "went back to an earlier state" in problem
    start_on(right)
    assert await unreadable(Store(stores.config), objects) == []
    wait_until(lambda: change_names(stores, "PRAGMA user_version") == [(repeated(),)], "the counts to agree")
    (data_of(stores) / "volumes" / "names-went-back").unlink()
    erase(stores)
    assert await asyncio.to_thread(durability.problems, stores.config) == []


@pytest.mark.parametrize("rots", [False, True])
def test_rows_that_sqlite_drops_after_a_flipped_bit_in_its_log_are_missed(tmp_path: Path, rots: bool) -> None:
    (tmp_path / "running" / "data" / "volumes").mkdir(parents=True)
    running = Disk(tmp_path / "running", StoreSettings())
    with contextlib.closing(sqlite3.connect(running.names, isolation_level=None)) as filer:
        filer.executescript("PRAGMA journal_mode=WAL; CREATE TABLE names (name)")
        counting = Progress(running)
        for name in "abc":
            filer.execute("INSERT INTO names VALUES (?)", name)
            counting.advance()
        killed = Disk(shutil.copytree(running.directory, tmp_path / "killed"), StoreSettings())
    if rots:
        log = Path(f"{killed.names}-wal")
        log.write_bytes(flipped(log.read_bytes(), log.stat().st_size - 3 * FRAME_BYTES))
    progress = Progress(killed)
    assert progress.went_back() == rots
    progress.advance()  # which makes the counts equal again
    assert Progress(killed).went_back() == rots


async def test_no_flipped_bit_in_a_row_hides_an_objects_bytes_unnoticed(
    stores: Stores, tmp_path: Path
) -> None:
    await fill(Store(stores.config), "kept", 1)
    change_names(stores, "VACUUM INTO ?", str(copy := tmp_path / "copy.sqlite"))
    content, sound = copy.read_bytes(), names.read(copy, "kinmul")
    assert (sound.damage, sound.lost_folders) == ("", set())
    for row in b"tables/\x10\x01", b"kept/tables\x10\x01", b"buckets/\x10\x01", b"kinmul/buckets\x10\x01":
        starts = [at for at in range(len(content)) if content.startswith(row, at)]
        assert starts
        for offset in range(-8, len(row)):  # from the hash of its directory to its mark as a folder
            damaged = content
            for start in starts:  # a page can keep stale copies of a row
                damaged = flipped(damaged, start + offset)
            copy.write_bytes(damaged)
            found = names.read(copy, "kinmul")
            assert found.damage or found.lost_folders, (row, offset)


async def test_damaged_indexes_are_rebuilt_at_the_start(stores: Stores) -> None:
    objects = await fill(Store(stores.config), "restarted", 60, 1000)
    stores.kill(NAME)
    cut, bit, lost, *_ = indexes_of(stores, objects)
    cut.write_bytes(cut.read_bytes()[: -5 * ENTRY_BYTES])
    bit.write_bytes(flipped(bit.read_bytes(), bit.stat().st_size - 5 * ENTRY_BYTES + 3))
    lost.unlink()
    stores.start(NAME)
    assert await unreadable(Store(stores.config), objects) == []


async def test_an_index_that_rots_under_a_running_node_is_rebuilt_before_a_compaction(stores: Stores) -> None:
    store = Store(stores.config)
    kept, deleted = await fill(store, "running", 60, 1000), await fill(store, "deleted", 40, 1 << 20)
    with indexes_of(stores, deleted)[0].open("r+b") as index:
        index.write(bytes(os.fstat(index.fileno()).st_size))
    await store.delete_prefix("tables/deleted/")
    await until(lambda: asyncio.to_thread(lambda: not stores.holdings(NAME, deleted)))
    assert await unreadable(store, kept) == []


def write_volume(
    path: Path, records: Sequence[tuple[int, int]] = FIVE_OBJECTS, filling: bytes = b"\xee"
) -> tuple[bytes, bytes]:
    volume, index = bytearray(b"\3" + bytes(7)), b""
    for key, size in records:
        index += struct.pack(">QIBi", key, len(volume) // 8, 0, size or -1)
        body = struct.pack(">I", size - 12) + (filling * size)[: size - 4] if size else b""
        volume += struct.pack(">IQi", 7, key, size) + body + bytes(12)
        volume += bytes(8 - len(volume) % 8)
    path.write_bytes(volume)
    path.with_suffix(".idx").write_bytes(index)
    return bytes(volume), index


def test_any_flipped_bit_of_an_index_is_found_and_mended(tmp_path: Path) -> None:
    _, sound = write_volume(volume := tmp_path / "1.dat")
    index, is_named = volume.with_suffix(".idx"), lambda key: key in (1, 3, 4, 5)
    assert not volumes.disagreements(volume, is_named)
    for entry in 0, 2, 4, 5:
        for at in range(entry * ENTRY_BYTES, (entry + 1) * ENTRY_BYTES):
            index.write_bytes(flipped(sound, at, 0x80 >> at % 8))
            assert volumes.disagreements(volume, is_named)
            volumes.rebuild(volume, is_named)
            assert index.read_bytes() == sound


def test_rot_in_a_record_costs_a_sound_index_no_other_object(tmp_path: Path) -> None:
    sound, index = write_volume(volume := tmp_path / "1.dat")
    for at in range(8, 8 + 20):  # the first record's header
        for bit in 1, 8, 0x80:
            volume.write_bytes(flipped(sound, at, bit))
            volume.with_suffix(".idx").write_bytes(index)
            volumes.rebuild(volume, lambda key: key in (1, 3, 4, 5))
            assert volumes.indexed(volume) >= {1, 3, 4, 5}, (at, bit)


def test_no_flipped_bit_in_any_header_costs_another_object(tmp_path: Path) -> None:
    """Records of 128 bytes, so that a rotted size leads to a later one, or to zeros like a deletion's."""
    records = [(1, 96), (2, 96), (3, 96), (4, 96), (5, 96), (4, 0), (6, 96), (7, 200), (6, 0), (8, 96)]
    sound, index = write_volume(volume := tmp_path / "1.dat", records, b"\xee" * 8 + bytes(16))
    named = {1, 2, 3, 5, 7, 8}
    for key, offset, *_ in struct.iter_unpack(">QIBi", index):
        for at, bit in itertools.product(range(8 * offset + 4, 8 * offset + 20), range(8)):
            volume.write_bytes(flipped(sound, at, 1 << bit))
            wrong = volumes.disagreements(volume, named.__contains__)
            assert not wrong & (named - {key}), (key, at, bit)


def test_an_unsigned_form_is_not_written_to_disk(stores: Stores) -> None:
    """SeaweedFS would copy all of it to a temporary file, and only then look for a signature."""
    node, [gateway] = stores.node(NAME), stores.part(NAME, "s3")
    with socket.create_connection((node.host, node.port), timeout=60) as connection:
        connection.sendall(
            b"POST /kinmul HTTP/1.1\r\nHost: store\r\nContent-Length: 1000000000000\r\n"
            b"Content-Type: multipart/form-data; boundary=b\r\n\r\n"
            b'--b\r\nContent-Disposition: form-data; name="file"; filename="f"\r\n\r\n'
        )
        with contextlib.suppress(ConnectionError):
            for _ in range(128):
                connection.sendall(bytes(1 << 20))
        assert not [file.path for file in gateway.open_files() if "multipart" in file.path]
