"""Noticing that the database of names has gone back to an earlier state.

That is no damage to SQLite. An older copy of the file is sound, and so is a database whose write-ahead log
has a rotted page: SQLite drops all that follows it, as after a crash. The newer objects would then look
nameless. So the node counts up in the database after every change, and repeats the count beside the volumes.
"""

import contextlib
import os
import sqlite3

from kinmul import disks
from kinmul.bundled.seaweed.disk import Disk

EVERY_S = 0.5


class Progress:
    def __init__(self, disk: Disk) -> None:
        self._names, self._count = disk.names, disk.volumes / "names-count"
        self.alarm = disk.volumes / "names-went-back"  # only the operator removes it
        self._database: sqlite3.Connection | None = None
        self._counted = None  # the version of the data, which only others' commits change

    def went_back(self) -> bool:
        """Whether it ever did. The right file may be back by now, but lacks what was written meanwhile."""
        repeated = self._repeated()  # first, since it is written last
        with contextlib.closing(self._connect("ro")) as database:
            return _count_of(database) < repeated or self.alarm.exists()

    def advance(self) -> None:
        """Call it again and again, from one thread. What a full or damaged disk prevents is tried again."""
        with contextlib.suppress(sqlite3.DatabaseError, OSError):
            database = self._database = self._database or self._connect("rw")
            if (version := database.execute("PRAGMA data_version").fetchone()) == self._counted:
                return
            if (count := _count_of(database)) < self._repeated():
                self.alarm.touch()
                disks.sync(self.alarm, self.alarm.parent)
            count = (count + 1) % (1 << 31)
            database.execute("PRAGMA synchronous = FULL")
            database.execute(f"PRAGMA user_version = {count}")  # the filer waits for up to 10 s for the lock
            # In place, so that it works on a full disk. The folder is synchronous.
            with open(os.open(self._count, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.write(count.to_bytes(4))
            self._counted = version

    def _connect(self, mode: str) -> sqlite3.Connection:
        return sqlite3.connect(f"{self._names.as_uri()}?mode={mode}", uri=True, isolation_level=None)

    def _repeated(self) -> int:
        try:
            return int.from_bytes(self._count.read_bytes())
        except FileNotFoundError:
            return 0


def _count_of(database: sqlite3.Connection) -> int:
    return int(database.execute("PRAGMA user_version").fetchone()[0])
