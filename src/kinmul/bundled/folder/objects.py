"""A folder of objects, which several processes of one machine use at once.

An object is written as a draft, synced, and renamed to its key. Then its folder is synced. That takes neither
hard links nor the filesystem's locks, so it works on shared filesystems too.

A name is visible before it is durable, and a writer that finds its object there does not send it again. So
files and folders get the sticky bit once their name is synced, and whoever meets one without it syncs the
name first. A filesystem or a copy that drops the bit costs only time.
"""

import contextlib
import errno
import os
import secrets
import stat
from collections.abc import Iterable, Iterator
from os.path import dirname
from pathlib import Path
from urllib.parse import quote, unquote

from kinmul import disks
from kinmul.bundled.folder import cached
from kinmul.bundled.folder.files import Reader, Writer
from kinmul.bundled.folder.room import Tally

_SYNCED = stat.S_ISVTX
_ABSENT = (FileNotFoundError, NotADirectoryError, IsADirectoryError)
_LONGEST_NAME = 255


class BadKey(ValueError):
    """No file can have this key's name."""


class NoSuchKey(Exception):
    """The folder is there, and holds no such object."""


class Draft(Writer):
    """An object that has no name yet. Closing it removes it, unless it was committed."""

    def __init__(self, key: str, folder: str) -> None:
        self.path: str | None = f"{folder}/{secrets.token_hex(12)}"
        super().__init__(key, os.open(self.path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600))

    def mark_synced(self) -> None:
        with contextlib.suppress(OSError):  # some filesystems have no modes, or none for a deleted file
            os.fchmod(self._descriptor, 0o600 | _SYNCED)

    def close(self) -> None:
        try:
            os.close(self._descriptor)
        finally:
            if self.path:
                os.unlink(self.path)


class Objects:
    """Its methods wait for the disk. `root` and `drafts` are folders of one filesystem."""

    def __init__(self, root: Path, drafts: Path, tally: Tally) -> None:
        self._root, self._drafts, self._tally = str(root), str(drafts), tally
        self._is_local = disks.filesystem(root).kind in cached.LOCAL

    def open(self, key: str, wait: bool = True) -> Reader:
        if not (wait or self._is_local):
            raise BlockingIOError
        try:
            reader = Reader(key, path := self._path(key), wait)
        except _ABSENT:
            self._require_root()
            raise NoSuchKey(key) from None
        try:
            if not (wait or reader.status.st_mode & _SYNCED):
                raise BlockingIOError
            self._settle(path, reader.status)
        except OSError:
            reader.close()
            raise
        return reader

    def draft(self, key: str) -> Draft:
        return Draft(key, self._drafts)

    def commit(self, draft: Draft, *, replace: bool) -> str:
        """Returns the object's hash once a power cut would keep it. May raise `FileExistsError`."""
        assert draft.path
        path, tag = self._path(draft.key), draft.finish()
        with self._tally.locked():
            if (before := _file_size(path)) is not None and not replace:
                raise FileExistsError(draft.key)
            try:
                self._rename(draft.path, path)
            except (NotADirectoryError, IsADirectoryError):
                raise BadKey(draft.key) from None
            draft.path = None
            self._tally.add(draft.file_size - (before or 0))
        self._sync_name(path)
        draft.mark_synced()
        return tag

    def put(self, key: str, pieces: Iterable[bytes | memoryview], *, replace: bool = True) -> str:
        with contextlib.closing(self.draft(key)) as draft:
            for piece in pieces:
                draft.write(piece)
            return self.commit(draft, replace=replace)

    def delete(self, keys: Iterable[str]) -> None:
        """Removes the objects for good, and the folders that they leave empty."""
        paths = [self._path(key) for key in keys]
        for path in paths:
            # A file's blocks are freed when it is last closed, which takes too long to do under the lock.
            with contextlib.suppress(*_ABSENT), _held(path), self._tally.locked():
                if (size := _file_size(path)) is not None:
                    os.unlink(path)
                    self._tally.add(-size)
        for folder in {self._prune(folder) for folder in set(map(dirname, paths))}:
            with contextlib.suppress(*_ABSENT):
                disks.sync(Path(folder))
        self._require_root()

    def listing(self, prefix: str = "", after: str = "") -> Iterator[tuple[str, os.stat_result]]:
        """The keys that begin with `prefix` and follow `after`, in order, each with its file's status."""
        top = prefix.rpartition("/")[0]
        yield from self._walk(self._path(top) if top else self._root, top and f"{top}/", prefix, after)
        self._require_root()

    def _walk(self, folder: str, above: str, prefix: str, after: str) -> Iterator[tuple[str, os.stat_result]]:
        try:
            with os.scandir(folder) as entries:  # NFS keeps a deleted file as .nfsNNNN while it is open
                found = [
                    (above + unquote(entry.name) + "/" * entry.is_dir(), entry.path)
                    for entry in entries
                    if not entry.name.startswith(".")
                ]
        except _ABSENT:
            return
        for key, path in sorted(each for each in found if each[0].startswith(prefix)):
            if key.endswith("/"):
                if key > after or after.startswith(key):
                    yield from self._walk(path, key, prefix, after)
            elif key > after:
                with contextlib.suppress(*_ABSENT):
                    self._settle(path, status := os.stat(path))
                    yield key, status

    def _path(self, key: str) -> str:
        parts = quote(key, errors="replace").split("/")
        names = [f"%2E{part[1:]}" if part.startswith(".") else part for part in parts]
        if not {"", ".", ".."}.isdisjoint(parts) or max(map(len, names)) > _LONGEST_NAME:
            raise BadKey(key)
        return "/".join([self._root, *names])

    def _require_root(self) -> None:
        """An object must not be called missing because its filesystem is no longer mounted."""
        if not os.path.isdir(self._root):
            raise OSError(errno.ENODEV, f"{self._root} has gone")

    def _rename(self, draft: str, path: str) -> None:
        try:
            os.rename(draft, path)
        except FileNotFoundError:
            self._make_folder(dirname(path))
            os.rename(draft, path)

    def _make_folder(self, folder: str) -> None:
        if folder != self._root and not os.path.exists(folder):
            self._make_folder(dirname(folder))
            os.mkdir(folder, 0o700)

    def _prune(self, folder: str) -> str:
        """Removes the folder and those above it while they are empty. Returns the first that stays."""
        with self._tally.locked(), contextlib.suppress(OSError):
            while folder != self._root:
                with contextlib.suppress(FileNotFoundError):
                    os.rmdir(folder)
                folder = dirname(folder)
        return folder

    def _settle(self, path: str, status: os.stat_result) -> None:
        if not status.st_mode & _SYNCED and path != self._root:
            self._sync_name(path)
            with contextlib.suppress(OSError), self._tally.locked():
                if os.path.samestat(os.stat(path), status):  # another may have taken the name meanwhile
                    os.chmod(path, stat.S_IMODE(status.st_mode) | _SYNCED)

    def _sync_name(self, path: str) -> None:
        try:
            disks.sync(Path(folder := dirname(path)))
            self._settle(folder, os.stat(folder))
        except FileNotFoundError:  # it has been deleted already
            self._require_root()


def _file_size(path: str) -> int | None:
    try:
        status = os.stat(path)
    except _ABSENT:
        return None
    return None if stat.S_ISDIR(status.st_mode) else status.st_size


@contextlib.contextmanager
def _held(path: str) -> Iterator[None]:
    descriptor = os.open(path, os.O_PATH)
    try:
        yield
    finally:
        os.close(descriptor)
