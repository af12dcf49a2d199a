"""A Ceph node's folder. The OSD's disks are two sparse files in it, so that no privilege is needed."""

import contextlib
import ctypes
import logging
import math
import os
import re
import shutil
from collections.abc import Callable
from pathlib import Path

import msgspec

from kinmul import disks
from kinmul.bundled.ceph.maps import OsdMap
from kinmul.bundled.ceph.programs import Ceph, CommandFailed, has_monitor
from kinmul.bundled.ceph.seals import Seal
from kinmul.config import MIB, Config, Node
from kinmul.store.keys import MARKS
from kinmul.supervision import history
from kinmul.supervision.private_files import write_private

log = logging.getLogger(__name__)

# An OSD that is 95% full answers neither writes nor deletions, so the bucket's quota must come well before.
OBJECTS_SHARE = 0.8
DATABASE_BYTES = 512 * MIB  # of an empty OSD: its index, and the logs of that
INDEX_SHARE = 0.04  # of the objects' file, as Ceph advises
RESERVE_BYTES = 256 * MIB  # on the filesystem, for the monitor and the logs
OFFLINE_S = 600
_TOOL = ("ceph-bluestore-tool", "--path=data/osd", "--no-mon-config")
_TRIAL = Path("data/trial")
_OBJECTS_TOOL = "ceph-objectstore-tool --data-path=data/osd --no-mon-config"
_PUNCH_HOLE = 0x3  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
_fallocate = ctypes.CDLL(None, use_errno=True).fallocate
_fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]


class _Extent(msgspec.Struct):
    offset: str  # both are hexadecimal
    length: str


class _Free(msgspec.Struct):
    extents: list[_Extent]


class Disk:
    """The node's folder must be the current one."""

    def __init__(self, config: Config, node: Node, directory: Path) -> None:
        self._config, self._node, self._directory = config, node, directory
        self.monitor, self.osd, self._block = Path("data/monitor"), Path("data/osd"), Path("data/osd/block")
        # The index does not fill the blocks that it takes. Among the objects, it would keep deleted bytes.
        self._index = Path("data/osd/block.db")
        self._joined, self._room, self._erased = Path("data/count"), Path("data/room"), Path("erased")
        self._seal, self._admitted = Path("data/seal"), Path("data/admitted")
        self._peered = Path("data/peered")
        self.osd.parent.mkdir(exist_ok=True)
        disks.sync(directory, directory.parent)

    @property
    def is_empty(self) -> bool:
        """It counts as empty until its monitor and its OSD have both taken part once."""
        lacks_monitor = has_monitor(self._node) and not self.monitor.exists()
        return lacks_monitor or not (self._joined.exists() and self._block.exists())

    @property
    def in_use(self) -> bool:
        """Whether this node knows that the store has a bucket, and so may hold data."""
        return Path("data/in-use").exists() or bool(
            history.held_data(self._config, self._node, self._directory)
        )

    def record_use(self) -> None:
        write_private(Path("data/in-use"), "")
        history.record(self._config, self._node, self._directory)

    def record_joining(self) -> None:
        with contextlib.suppress(OSError):  # a full disk must not take the node down
            write_private(self._joined, "1")

    def seal(self, seal: Seal) -> None:
        """No daemon may be running."""
        with contextlib.suppress(OSError):  # the next start is then as careful as after a crash
            write_private(self._seal, msgspec.json.encode((seal, self._changed_at())).decode())

    def break_seal(self) -> Seal | None:
        """The files' times tell apart a copy that was begun while the node ran, and finished afterwards."""
        try:
            seal, changed_at = msgspec.json.decode(self._seal.read_bytes(), type=tuple[Seal, list[int]])
        except (FileNotFoundError, msgspec.DecodeError, UnicodeError):
            return None
        self._seal.unlink()
        disks.sync(self._seal.parent)
        return seal if not self.is_empty and changed_at == self._changed_at() else None

    def monitor_version(self, ceph: Ceph) -> int:
        """The number of the last decision that its monitor accepted. That must not be running."""
        return self._last_in_monitor(ceph, "paxos")

    def monitor_epoch(self, ceph: Ceph) -> int:
        """The epoch of the last map of the OSDs that its monitor has. That must not be running."""
        return self._last_in_monitor(ceph, "osdmap")

    def _last_in_monitor(self, ceph: Ceph, table: str) -> int:
        listing = ["ceph-kvstore-tool", "rocksdb", f"{self.monitor}/store.db", "list", table]
        try:
            keys = ceph.output_of(listing, OFFLINE_S)
        except CommandFailed as error:
            log.warning("the monitor's database counts as the oldest, since %s", error)
            return 0
        return max(map(int, re.findall(rb"^\w+\t(\d+)$", keys, re.MULTILINE)), default=0)

    def osd_map(self, ceph: Ceph) -> OsdMap:
        """The last map that its OSD has. That must not be running."""
        script = f"{_OBJECTS_TOOL} --op=get-osdmap --file=run/map >&2 && osdmaptool run/map --dump json"
        try:
            return msgspec.json.decode(ceph.output_of(["sh", "-c", script], OFFLINE_S), type=OsdMap)
        except (CommandFailed, msgspec.DecodeError) as error:
            log.warning("found no map on the disk: %s", error)
            return OsdMap()

    @property
    def peered_at(self) -> int:
        """The last epoch in which this node saw every placement group active, with its own OSD up."""
        return _number_in(self._peered)

    def record_peering(self, epoch: int) -> None:
        if epoch != self.peered_at:
            with contextlib.suppress(OSError):  # a full disk must not take the node down
                write_private(self._peered, str(epoch))

    def marks(self, ceph: Ceph) -> set[str]:
        """The keys of those that its OSD holds. That must not be running."""
        listing = f"{_OBJECTS_TOOL} --op=list"
        try:
            found = ceph.output_of(["sh", "-c", f"{listing} | grep -Eo '{MARKS}[^\"]+'"], math.inf)
        except CommandFailed as error:
            log.warning("found no mark on the disk: %s", error)
            return set()
        return set(found.decode().split())

    def is_damaged(self, part: str, ceph: Ceph) -> bool:
        """Whether Ceph's tools cannot read that stopped daemon's files, and only the files can explain it."""
        return part != "gateway" and not self._is_readable(part, ceph) and self._could_serve(ceph)

    def _is_readable(self, part: str, ceph: Ceph) -> bool:
        if part == "monitor":
            return bool(self.monitor_version(ceph))
        return _succeeds(lambda: ceph.run([*_TOOL, "fsck"], timeout_s=math.inf))

    def _could_serve(self, ceph: Ceph) -> bool:
        """Whether sound files would work here now.

        Whatever stops a daemon stops the tools too: a full or read-only disk, or a lack of inodes, threads or
        contexts for asynchronous I/O. So the files must be writable, and a new OSD beside them must work.
        """
        files = (path for folder in (self.monitor, self.osd) for path in (folder, *folder.rglob("*")))
        if self._free() < RESERVE_BYTES or any(f.exists() and not os.access(f, os.W_OK) for f in files):
            return False
        try:
            return _succeeds(lambda: _try_a_new_osd(ceph))
        finally:
            shutil.rmtree(_TRIAL, ignore_errors=True)

    def discard(self) -> None:
        """No daemon may be running."""
        self._joined.unlink(missing_ok=True)
        disks.sync(self._joined.parent)
        for folder in (self.monitor, self.osd):
            shutil.rmtree(folder, ignore_errors=True)

    @property
    def room_when_whole(self) -> int:
        """Of the store, when it last had all its copies."""
        return _number_in(self._room)

    @property
    def admitted(self) -> int:
        """See `Report`."""
        return _number_in(self._admitted)

    def record_admission(self, absence: int) -> None:
        write_private(self._admitted, str(absence))

    def record_room(self, size: int) -> None:
        if abs(size - self.room_when_whole) > size / 1000:
            with contextlib.suppress(OSError):  # a full disk must not take the node down
                write_private(self._room, str(size))

    def format_monitor(self, ceph: Ceph) -> None:
        _make(self.monitor, ceph.format_monitor)

    def format_osd(self, ceph: Ceph) -> None:
        def fill(folder: Path) -> None:
            share = 0.45 if self._config.shared_machines else 0.9  # workers may take half of the disk
            size = self._wanted_size() or _whole_mib(share * self._free() - RESERVE_BYTES)
            with (
                (folder / self._block.name).open("wb") as block,
                (folder / self._index.name).open("wb") as index,
            ):
                block.truncate(size)
                index.truncate(_whole_mib(INDEX_SHARE * size))
            ceph.format_osd(folder)

        if self.osd.exists() and not self._block.exists():
            shutil.rmtree(self.osd)
        _make(self.osd, fill)

    def grow(self, ceph: Ceph) -> None:
        """To a capacity that was raised. The OSD must not be running."""
        growing = Path("data/growing")
        if self._wanted_size() > self._block.stat().st_size:
            write_private(growing, "")
            os.truncate(self._block, self._wanted_size())
        if growing.exists():
            if self._index.exists():
                os.truncate(self._index, _whole_mib(INDEX_SHARE * self._block.stat().st_size))
            ceph.run([*_TOOL, "bluefs-bdev-expand"], timeout_s=OFFLINE_S)
            growing.unlink()

    def capacity(self) -> tuple[int, int]:
        """The bytes of objects that it could hold if it had the filesystem to itself, and as things are."""
        if not self._block.exists():
            return 0, 0
        size = self._block.stat().st_size
        most = min(self._config.store.capacity_bytes or size, _for_objects(size - DATABASE_BYTES))
        # On the filesystem the index takes only what it has written, for which the last fifth is enough.
        alone, now = shutil.disk_usage(".").total, self._allocated() + self._free()
        return min(most, _for_objects(alone - RESERVE_BYTES)), min(most, _for_objects(now - RESERVE_BYTES))

    def wastes_scarce_room(self, used: int) -> bool:
        """Ceph writes all over its file, which so can fill a filesystem that it shares."""
        return self._free() < 2 * RESERVE_BYTES and self._allocated() > used + RESERVE_BYTES

    @property
    def erased_at(self) -> float:
        if not self._erased.exists():
            self._erased.touch()
        return self._erased.stat().st_mtime

    def erase(self, ceph: Ceph) -> None:
        """Ceph only marks deleted bytes as free, so they are cut out of its file. Stop the OSD first."""
        for allocator, file in self._files().items():
            changed_at = self._changed_at()
            listing = ceph.output_of([*_TOOL, "free-dump", f"--allocator={allocator}"], OFFLINE_S)
            if self._changed_at() != changed_at:  # what it lists as free may then be in use
                raise CommandFailed("this version of ceph-bluestore-tool writes to the disk that it looks at")
            _cut_out(msgspec.json.decode(listing.removeprefix(f"{allocator}:".encode()), type=_Free), file)
        self._erased.touch()

    def _files(self) -> dict[str, Path]:
        """By the names of their allocators. The first nodes on Ceph had no file for the index."""
        return {"block": self._block} | ({"bluefs-db": self._index} if self._index.exists() else {})

    def _changed_at(self) -> list[int]:
        return [file.stat().st_mtime_ns for file in self._files().values()]

    def _wanted_size(self) -> int:
        capacity = self._config.store.capacity_bytes
        return capacity and _whole_mib(capacity / OBJECTS_SHARE + DATABASE_BYTES + MIB)

    def _allocated(self) -> int:
        return sum(file.stat().st_blocks * 512 for file in self._files().values())

    def _free(self) -> int:
        return shutil.disk_usage(".").free


def _succeeds(action: Callable[[], None]) -> bool:
    try:
        action()
    except (CommandFailed, OSError) as error:
        log.warning("%s", error)
        return False
    return True


def _try_a_new_osd(ceph: Ceph) -> None:
    shutil.rmtree(_TRIAL, ignore_errors=True)
    _TRIAL.mkdir()
    with (_TRIAL / "block").open("wb") as block:
        block.truncate(DATABASE_BYTES)
    ceph.run(ceph.formatting(_TRIAL))


def _cut_out(free: _Free, file: Path) -> None:
    with file.open("r+b") as block:
        for extent in free.extents:
            if _fallocate(block.fileno(), _PUNCH_HOLE, int(extent.offset, 16), int(extent.length, 16)):
                raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(file))
        os.fsync(block.fileno())


def _number_in(file: Path) -> int:
    with contextlib.suppress(FileNotFoundError, ValueError):
        return int(file.read_text())
    return 0


def _for_objects(size: int) -> int:
    return max(0, int(OBJECTS_SHARE * size))


def _whole_mib(size: float) -> int:
    return max(DATABASE_BYTES, int(size) // MIB * MIB)


def _make(folder: Path, fill: Callable[[Path], None]) -> None:
    """Whole or not at all. A folder that is there is never touched."""
    if folder.exists():
        return
    draft = folder.with_suffix(".new")
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(draft)
    draft.mkdir()
    log.info("formatting %s", folder)
    fill(draft)
    disks.sync(*draft.rglob("*"), draft)
    draft.rename(folder)
    disks.sync(folder.parent)
