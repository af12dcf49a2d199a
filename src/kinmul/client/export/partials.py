"""The folder in which a result is written until it is whole, and what an interrupted command has left there.

A command holds the lock in its folder for as long as it lives. So a folder whose lock is free has been
abandoned, and the next command that writes the same path removes it or takes over its draft.
"""

import glob
import os
import platform
import shutil
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from kinmul.errors import Corrupt, JobFailed, Refused

_LOCK = "kinmul.lock"  # it marks a folder as kinmul's to remove, and holds the name of the command's machine
_OPEN_FILES = 1024  # 100 matrices hold 400 locks and 200 files at once, and macOS starts with 256
_MOVED_BYTES = 16 << 20  # at a time


@contextmanager
def draft_of(path: Path, *, resumes: bool = False) -> Iterator[Path]:
    """Yields the path at which to draft `path`, in a folder that is removed afterwards.

    With `resumes`, an abandoned draft may lie at that path already, beside the files whose names begin with
    its own. Nothing in them can be trusted. After an interruption or an outage, they are left for the next
    command.
    """
    _allow_open_files()
    folder = Path(tempfile.mkdtemp(prefix=f"{path.name}.partial-", dir=path.parent))
    draft, keeps = folder / f"draft{path.suffix}", False
    try:
        with (folder / "new-lock").open("wb", buffering=0) as lock:
            is_locked = _lock(lock, wait=False)
            try:
                if is_locked:
                    lock.write(platform.node().encode())
                    Path(lock.name).rename(folder / _LOCK)  # only now may another command try it
                    for other in path.parent.glob(f"{glob.escape(path.name)}.partial-*"):
                        _clear_away(other, draft, resumes)
                yield draft
            except BaseException as error:
                keeps = resumes and is_locked and _may_pass(error) and draft.exists()
                raise
            finally:
                if not keeps:  # while it is locked, so that nobody takes over a draft that is being removed
                    shutil.rmtree(folder, ignore_errors=True)
    finally:
        if not keeps:  # Windows and NFS keep an open file, and so its folder
            shutil.rmtree(folder, ignore_errors=True)


def _allow_open_files() -> None:
    """Raises the process's soft limit to `_OPEN_FILES`, if it is lower and may be raised."""
    with suppress(ImportError):
        import resource

        if sys.platform != "win32":  # which mypy needs to be told
            soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
            if 0 <= soft < _OPEN_FILES:  # no limit is -1 on Linux
                resource.setrlimit(
                    resource.RLIMIT_NOFILE, (hard if 0 <= hard < _OPEN_FILES else _OPEN_FILES, hard)
                )


def _may_pass(error: BaseException) -> bool:
    """Whether the same command may simply be run again, as after Ctrl-C or an outage."""
    return isinstance(error, TimeoutError) or not isinstance(error, Refused | JobFailed | Corrupt | OSError)


def _clear_away(other: Path, draft: Path, resumes: bool) -> None:
    """Removes another folder if it is this user's and abandoned. With `resumes`, its draft becomes ours."""
    if other == draft.parent:
        return
    taken = draft.with_name("abandoned")
    try:
        if other.is_symlink() or other.stat().st_uid != draft.parent.stat().st_uid:
            return
        with (other / _LOCK).open("r+b") as lock:
            if not _lock(lock, wait=False):
                return
            is_local = lock.read() == platform.node().encode()
            other.rename(taken)
    except OSError:  # it is no such folder, or another command was quicker
        return
    if resumes and not draft.exists():
        # The seals come first, so that an interruption keeps the part of the draft that has been moved.
        for found in sorted(taken.glob(f"{draft.name}*"), reverse=True):
            if not found.is_symlink():
                (os.replace if is_local else _move_bytes)(found, draft.with_name(found.name))
    shutil.rmtree(taken, ignore_errors=True)


def _move_bytes(source: Path | str, target: Path | str) -> None:
    """Moves a file or folder into new files, and needs no more room than it has.

    On some network filesystems a lock binds one machine, so another's command may still write the old files.
    """
    if os.path.isdir(source):
        shutil.copytree(source, target, symlinks=True, copy_function=_move_bytes)
        return
    with open(source, "r+b", buffering=0) as old, open(target, "wb") as new:
        for start in reversed(range(0, os.path.getsize(source), _MOVED_BYTES)):
            old.seek(start)
            part = old.read(_MOVED_BYTES)
            old.truncate(start)
            new.seek(start)
            new.write(part)


@contextmanager
def turn(path: Path) -> Iterator[None]:
    """Holds a lock file beside the path."""
    lock = path.with_name(f"{path.name}.partial-lock")
    with ExitStack() as stack:
        with suppress(OSError):
            while True:
                file = stack.enter_context(lock.open("ab"))
                if not _lock(file, wait=True):
                    stack.close()
                    lock.unlink()
                    break
                if _is_at(lock, file):  # or else its last holder has removed it
                    stack.callback(lock.unlink, missing_ok=True)
                    break
                stack.close()
        yield


def _lock(file: BinaryIO, *, wait: bool) -> bool:
    """Returns whether the file is now locked. Windows and some network filesystems have no such locks."""
    with suppress(ImportError, OSError):
        import fcntl

        if sys.platform != "win32":  # which mypy needs to be told
            fcntl.flock(file, fcntl.LOCK_EX if wait else fcntl.LOCK_EX | fcntl.LOCK_NB)
            return True
    return False


def _is_at(path: Path, file: BinaryIO) -> bool:
    with suppress(FileNotFoundError):
        return os.path.samestat(os.fstat(file.fileno()), path.stat())
    return False
