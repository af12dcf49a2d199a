"""A folder of backups. Snapshots share the objects, which are named by their hashes and never change.

objects/cohorts/ID/DIGEST, objects/tables/ID/DIGEST
snapshots/TIME/manifest.json, snapshots/TIME/TABLE.rows
"""

import contextlib
import fcntl
import os
import shutil
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from blake3 import blake3

from kinmul.disks import sync
from kinmul.errors import Corrupt, Refused
from kinmul.genotypes.chunks import digest
from kinmul.store.keys import digest_of

_MANIFEST = "manifest.json"
_SEAL = "manifest.blake3"


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    version: str  # of kinmul
    cluster_id: str
    migrations: list[str]
    rows: dict[str, str]  # each file's digest, in the order in which to load them
    objects: list[str]
    lost: list[str]  # what the ledger refers to, but the store had no sound copy of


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
        descriptor = os.open(self._root, os.O_RDONLY)
        try:
            try:
                fcntl.flock(descriptor, (fcntl.LOCK_EX if writing else fcntl.LOCK_SH) | fcntl.LOCK_NB)
            except BlockingIOError:
                raise Refused("bad-input", f"another backup or restore is using {self._root}") from None
            yield
        finally:
            os.close(descriptor)

    def has(self, key: str) -> bool:
        return (self._objects / key).exists()

    def read(self, key: str) -> bytes | None:
        """None unless it is there and sound."""
        with contextlib.suppress(FileNotFoundError):
            data = (self._objects / key).read_bytes()
            return data if digest(data) == digest_of(key) else None
        return None

    def write(self, key: str, data: bytes) -> None:
        """It gets its name only once it is whole on disk, so that later backups can go by the name."""
        path = self._objects / key
        path.parent.mkdir(parents=True, exist_ok=True)
        draft = path.with_suffix(".draft")
        draft.write_bytes(data)
        sync(draft)
        draft.replace(path)

    def draft(self) -> Path:
        """An empty folder for the next snapshot's rows."""
        folder = self._snapshots / ".draft"
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        return folder

    def commit(self, draft: Path, manifest: Manifest) -> str:
        (draft / _MANIFEST).write_bytes(msgspec.json.encode(manifest))
        (draft / _SEAL).write_text(file_digest(draft / _MANIFEST))
        folders = {self._objects / parent for key in manifest.objects for parent in Path(key).parents}
        sync(*draft.iterdir(), draft, *folders, self._root, self._root.absolute().parent)
        name = datetime.now(UTC).strftime("%Y-%m-%dT%H%M%S.%fZ")
        draft.rename(self._snapshots / name)
        sync(self._snapshots)
        return name

    def names(self) -> list[str]:
        """The snapshots, oldest first."""
        return sorted(folder.name for folder in self._snapshots.glob("[0-9]*"))

    def manifest(self, name: str) -> Manifest:
        folder = self._snapshots / name
        _require_sound(folder / _MANIFEST, (folder / _SEAL).read_text())
        return msgspec.json.decode((folder / _MANIFEST).read_bytes(), type=Manifest)

    def rows(self, name: str) -> list[Path]:
        files = {self._snapshots / name / file: wanted for file, wanted in self.manifest(name).rows.items()}
        for path, wanted in files.items():
            _require_sound(path, wanted)
        return list(files)

    def prune(self, cluster_id: str, keep: int) -> None:
        """Deletes all but this cluster's newest snapshots, then the objects that none needs any more.

        Another cluster's stay: it may be the lost one that this one has yet to be restored from.
        """
        names = self.names()
        old = [name for name in names if self.manifest(name).cluster_id == cluster_id][:-keep]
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


def file_digest(path: Path) -> str:
    return blake3().update_mmap(path).hexdigest()


def _require_sound(path: Path, wanted: str) -> None:
    if not path.exists() or file_digest(path) != wanted:
        raise Corrupt(f"{path} is missing or fails its hash; choose another snapshot, or delete this one")
