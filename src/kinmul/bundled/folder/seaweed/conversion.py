"""Copies SeaweedFS's objects into a folder of files. After a crash at any point, it is simply run again.

1. Each object is copied to `data/converting`, synced, read back from the disk and compared.
2. `data/volumes` moves to `data/seaweedfs`. That is the commit: the earlier version now refuses the folder.
3. The other old files follow, and `data/converting` becomes `data/objects`.

The node then serves, and `old_copy` decides when `data/seaweedfs` may go. Only if the disk has no room for
both copies does a volume go during step 1, once all that it holds has been copied and compared.
"""

import contextlib
import logging
import shutil
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kinmul import disks
from kinmul.bundled.folder.files import Damaged
from kinmul.bundled.folder.layout import Layout
from kinmul.bundled.folder.objects import BadKey, NoSuchKey, Objects
from kinmul.bundled.folder.room import Tally
from kinmul.bundled.folder.seaweed import names, old_copy, volumes
from kinmul.config import MIB
from kinmul.supervision.children import NodeFailed

log = logging.getLogger(__name__)

AT_ONCE = 8
SPARE_BYTES = 256 * MIB
_VOLUMES, _NAMES, _CONVERTING = "volumes", "names.sqlite", "converting"


def holds_data(layout: Layout) -> bool:
    """Whether the folder is one of SeaweedFS's that was in use, also in the midst of its conversion."""
    data = layout.data
    return _is_committed(layout) or ((data / _VOLUMES / "in-use").exists() and (data / _NAMES).exists())


def convert(layout: Layout, bucket: str) -> None:
    """Does nothing to a folder that is new, or converted already."""
    data, old = layout.data, old_copy.folder(layout)
    if (data / _VOLUMES).exists():
        if layout.objects.exists() or _is_committed(layout):
            raise NodeFailed(
                f"an earlier version has made {data / _VOLUMES} beside this store's objects; move it away"
            )
        (layout.directory / "ballast").unlink(missing_ok=True)  # it only held room
        old_copy.prepare(layout, _Copier(layout, bucket).copy_all())
        (data / _VOLUMES).rename(old / _VOLUMES)
    if _is_committed(layout):
        disks.sync(old, data)
        for path in [*data.glob(f"{_NAMES}*"), *data.glob("master")]:
            path.rename(old / path.name)
        shutil.rmtree(layout.directory / "run", ignore_errors=True)
        (layout.directory / "erased").unlink(missing_ok=True)
        disks.sync(old, data)
        (data / _CONVERTING).rename(layout.objects)
        disks.sync(data)


def _is_committed(layout: Layout) -> bool:
    return (old_copy.folder(layout) / _VOLUMES).exists() and (layout.data / _CONVERTING).exists()


class _Copier:
    def __init__(self, layout: Layout, bucket: str) -> None:
        self._data = data = layout.data
        self._names, self._volumes = names.read(data / _NAMES, bucket), volumes.of(data / _VOLUMES)
        named = {(part.volume, part.key) for entry in self._names.entries.values() for part in entry.parts}
        # Volumes with bytes that were not copied. At first, those have no name, as a crash can leave them.
        self._in_doubt = {
            number
            for number, volume in self._volumes.items()
            if any((number, key) not in named for key in volume.live_keys())
        }
        if self._in_doubt or any(data.glob(f"{_CONVERTING}/*")):
            _require_the_right_names(data, self._names)
        (data / _CONVERTING).mkdir(exist_ok=True)
        disks.sync(data)
        self._objects = Objects(data / _CONVERTING, layout.drafts, Tally())

    def copy_all(self) -> list[str]:
        """Returns a sentence for each sign that the old files may hold more than was copied."""
        entries, doubts = self._names.entries, sorted(self._names.damage)
        # The earlier version may have run since an interrupted attempt, and deleted these.
        if not doubts:
            self._objects.delete([key for key, _ in self._objects.listing() if key not in entries])
        by_first_volume = defaultdict(list)
        for key, entry in entries.items():
            by_first_volume[min((part.volume for part in entry.parts), default=0)].append(key)
        left = sum(entry.size for entry in entries.values())
        for number, keys in sorted(by_first_volume.items()):
            log.info("converting SeaweedFS's files; %s MB are left", f"{left / 1e6:,.0f}")
            if shutil.disk_usage(self._data).free < left + SPARE_BYTES:
                self._remove_volumes_before(number)
            for key in self._copy_each(keys):
                doubts.append(f"the bytes of {key} are missing or damaged")
                log.error("%s", doubts[-1])
                self._in_doubt.update(part.volume for part in entries[key].parts)
            left -= sum(entries[key].size for key in keys)
        return doubts + [f"volume {number} holds bytes that were not copied" for number in self._in_doubt]

    def _remove_volumes_before(self, first_needed: int) -> None:
        for number in [each for each in self._volumes.keys() - self._in_doubt if each < first_needed]:
            self._volumes.pop(number).path.unlink()

    def _copy_each(self, keys: list[str]) -> list[str]:
        """Returns those that cannot be read. Few are begun at a time, so that the node can be stopped."""
        failed = []
        with ThreadPoolExecutor(AT_ONCE) as threads:
            for at in range(0, len(keys), 8 * AT_ONCE):
                some = keys[at : at + 8 * AT_ONCE]
                failed += [
                    key for key, done in zip(some, threads.map(self._copy, some), strict=True) if not done
                ]
        return failed

    def _copy(self, key: str) -> bool:
        try:
            old, new = self._read_old(self._names.entries[key]), self._read_new(key)
            if old is None or old == new:  # an earlier attempt may have copied it, and removed its volume
                return new is not None
            self._objects.put(key, [old])
        except BadKey:
            return False
        if self._read_new(key) != self._read_old(self._names.entries[key]):
            raise NodeFailed(
                f"{key} changed while it was converted, and its old copy is kept; test this machine's memory "
                "and disk, and start the node again"
            )
        return True

    def _read_old(self, entry: names.Entry) -> bytes | None:
        pieces = [entry.content]
        for part in entry.parts:
            if part.volume not in self._volumes or (piece := self._volumes[part.volume].read(part)) is None:
                return None
            pieces.append(piece)
        return b"".join(pieces)

    def _read_new(self, key: str) -> bytes | None:
        with contextlib.suppress(NoSuchKey, Damaged), contextlib.closing(self._objects.open(key)) as reader:
            reader.evict()
            return b"".join(reader.pieces())
        return None


def _require_the_right_names(data: Path, found: names.Names) -> None:
    """Refuses while putting another file back would save objects."""
    if found.damage and not found.entries:
        raise NodeFailed(
            f"{data} was not converted, since {min(found.damage)}. Put the right file back, or use "
            "`kinmul restore` on a fresh cluster"
        )
    count, alarm = data / _VOLUMES / "names-count", data / _VOLUMES / "names-went-back"
    if alarm.exists() or (count.exists() and found.changes < int.from_bytes(count.read_bytes())):
        raise NodeFailed(
            f"{data} was not converted, since {_NAMES} went back to an earlier state. Put the right file "
            f"back, with its -wal, and delete {alarm}. To give up the newer objects, delete {count} too"
        )
