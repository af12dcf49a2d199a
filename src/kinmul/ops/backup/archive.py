"""A folder of backups. Snapshots share the objects, which are named by their hashes and never change.

objects/cohorts/ID/DIGEST, objects/tables/ID/DIGEST
snapshots/NAME/manifest.json, snapshots/NAME/TABLE.rows
"""

import contextlib
import errno
import fcntl
import hashlib
import os
import secrets
import shutil
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from blake3 import blake3

from kinmul.disks import sync
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.protocol.members import Member
from kinmul.store.keys import digest_of, holds

_MANIFEST = "manifest.json"
_SEAL = "manifest.blake3"
_DRAFT = ".draft"
_DAMAGED = (
    errno.ENOENT,
    errno.EIO,
    errno.EBADMSG,
    errno.EUCLEAN,
)  # the last two are a filesystem's checksums


class SnapshotManifest(msgspec.Struct, frozen=True, kw_only=True):
    version: str  # of kinmul
    cluster_id: str
    migrations: list[str]
    rows: dict[str, str]  # each file's digest, in the order in which to load them
    objects: list[str]
    lost: list[str]  # what the ledger refers to, but the store had no sound copy of
    # The first version wrote neither of these.
    counts: tuple[int, int, int] | None = None  # users besides the administrator, cohorts and jobs
    history: list[str] = []  # the snapshots that the ledger had written or descended from, this one included
    deleted: list[str] = []  # prefixes that the rows refer to, but that users deleted before they were copied
    restarted: list[str] = []  # those of `deleted` whose jobs had only given their room back
    quarantined: list[Member] = []


class Archive:
    def __init__(self, root: Path) -> None:
        self._root = root
        self._objects, self._snapshots = root / "objects", root / "snapshots"

    @contextlib.contextmanager
    def locked(self, *, writing: bool) -> Iterator[None]:
        if writing:
            self._root.mkdir(mode=0o700, parents=True, exist_ok=True)
            for folder in (self._objects, self._snapshots):
                folder.mkdir(mode=0o700, exist_ok=True)  # genotypes are personal data
        # NFS shares the lock of a file between machines, but not that of a folder.
        lock = self._root / "lock"
        if writing:
            descriptor = os.open(lock, os.O_RDWR | os.O_CREAT, 0o600)
        else:
            descriptor = os.open(lock if lock.exists() else self._root, os.O_RDONLY)
        try:
            try:
                fcntl.flock(descriptor, (fcntl.LOCK_EX if writing else fcntl.LOCK_SH) | fcntl.LOCK_NB)
            except BlockingIOError:
                raise Refused("bad-input", f"another backup or restore is using {self._root}") from None
            yield
        finally:
            os.close(descriptor)

    def read(self, key: str) -> bytes | None:
        """None unless it is there and sound."""
        data = _bytes_of(self._objects / key)
        return data if data and holds(key, data, digest_of(key)) else None

    def write(self, key: str, data: bytes) -> None:
        """Stores an object. It gets its name only once it is sound on disk."""
        path = self._objects / key
        path.parent.mkdir(parents=True, exist_ok=True)
        draft = path.with_suffix(".draft")
        draft.write_bytes(data)
        sync(draft)
        if not holds(key, draft.read_bytes(), digest_of(key)):
            draft.unlink()
            raise _changed(path)
        draft.replace(path)

    def draft(self) -> Path:
        """An empty folder for the next snapshot's rows."""
        folder = self._snapshots / _DRAFT
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        return folder

    def commit(self, draft: Path, name: str, manifest: SnapshotManifest) -> None:
        (draft / _MANIFEST).write_bytes(msgspec.json.encode(manifest))
        (draft / _SEAL).write_text(blake3(msgspec.json.encode(manifest)).hexdigest())
        for file, wanted in {**manifest.rows, _MANIFEST: (draft / _SEAL).read_text(errors="replace")}.items():
            if file_digest(draft / file) != wanted:
                raise _changed(draft / file)
        folders = {self._objects / parent for key in manifest.objects for parent in Path(key).parents}
        sync(*draft.iterdir(), draft, *folders, self._root, self._root.absolute().parent)
        draft.rename(self._snapshots / name)
        sync(self._snapshots)

    def names(self) -> list[str]:
        """The snapshots, also those that somebody has renamed."""
        folders = {
            *self._snapshots.glob("[0-9]*"),
            *(m.parent for m in self._snapshots.glob(f"*/{_MANIFEST}")),
        }
        return sorted(folder.name for folder in folders if folder.name != _DRAFT)

    def counts(self, name: str) -> tuple[int, int, int]:
        """Users besides the administrator, cohorts and jobs."""
        if counts := self.manifest(name).counts:
            return counts
        users, cohorts, jobs = (
            _count_lines(self._snapshots / name / f"{table}.rows") for table in ("users", "cohorts", "jobs")
        )
        return users - 1, cohorts, jobs

    def manifest(self, name: str) -> SnapshotManifest:
        folder = self._snapshots / name
        data = _bytes_of(folder / _MANIFEST)  # read once, so that what is used is what was tested
        if blake3(data).hexdigest().encode() != _bytes_of(folder / _SEAL):
            raise _unsound(folder / _MANIFEST)
        return msgspec.json.decode(data, type=SnapshotManifest)

    def rows(self, name: str) -> dict[Path, str]:
        files = {self._snapshots / name / file: wanted for file, wanted in self.manifest(name).rows.items()}
        for path, wanted in files.items():
            _require_sound(path, wanted)
        return files

    def file(self, name: str, file: str) -> Path:
        """One file of rows, whether or not the others are sound."""
        _require_sound(path := self._snapshots / name / file, self.manifest(name).rows[file])
        return path

    def damaged(self, sound: str) -> list[str]:
        """The other snapshots that cannot be restored whole. The objects of `sound` have just been read."""
        checked, found = dict.fromkeys(self.manifest(sound).objects, True), []

        def is_sound(key: str) -> bool:
            if key not in checked:
                checked[key] = self.read(key) is not None
            return checked[key]

        for name in self.names():
            try:
                self.rows(name)
                if not all(map(is_sound, self.manifest(name).objects)):
                    found.append(name)
            except Corrupt:
                found.append(name)
        return found

    def prune(self, own: Sequence[str], keep: int) -> None:
        """Deletes all but the last `keep` snapshots of `own`, then the objects that none needs any more.

        All other snapshots stay: they may be all that is left of a ledger that has yet to be restored.
        """
        names = self.names()
        old = [name for name in own if name in names][:-keep]
        kept = (self.manifest(name) for name in names if name not in old)
        needed = {self._objects / key for manifest in kept for key in manifest.objects}
        for name in old:
            doomed = self.draft()
            (self._snapshots / name).replace(doomed)
            shutil.rmtree(doomed)
        sync(self._snapshots)
        for folder in list(self._objects.glob("*/*")):
            for path in set(folder.iterdir()) - needed:
                path.unlink()
            if not any(folder.iterdir()):
                folder.rmdir()


def new_name() -> str:
    """The time is for people to read. The random part keeps names apart whatever the clock says."""
    return f"{datetime.now(UTC):%Y-%m-%dT%H%M%SZ}-{secrets.token_hex(4)}"


def _bytes_of(path: Path) -> bytes:
    """None at all if it is missing or cannot be read from the disk."""
    try:
        return path.read_bytes()
    except OSError as error:
        if error.errno not in _DAMAGED:
            raise
        return b""


def _count_lines(path: Path) -> int:
    with path.open("rb") as file:
        return sum(1 for _ in file)


def file_digest(path: Path) -> str:
    """It does not map the file, since a bad sector would then end the process."""
    with path.open("rb") as file:
        return hashlib.file_digest(file, blake3).hexdigest()  # type: ignore[type-var]


def _changed(path: Path) -> Unavailable:
    return Unavailable(
        f"{path} changed while it was written, so no snapshot was made; test this machine's memory and disk, "
        "and back up again"
    )


def _require_sound(path: Path, wanted: str) -> None:
    try:
        sound = file_digest(path) == wanted
    except OSError as error:
        if error.errno not in _DAMAGED:
            raise
        sound = False
    if not sound:
        raise _unsound(path)


def _unsound(path: Path) -> Corrupt:
    return Corrupt(f"{path} is missing or fails its hash; choose another snapshot, or delete this one")
