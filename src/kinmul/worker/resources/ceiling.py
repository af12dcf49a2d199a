"""Learning that the host has less memory than the worker was told, from the ends of its earlier processes.

Many things kill for want of memory, and few say so. So a process keeps noting on disk how far it has grown.
If two in a row end at about the same size, or an allocation fails, the next plans with less. A task that
still ends the process is declined for a while. See journal/a-host-short-of-memory.md.
"""

import contextlib
import logging
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from kinmul.config import MIB
from kinmul.errors import Unavailable

log = logging.getLogger(__name__)

FILE = "memory.json"
LOOK_S = 0.05
LEAST_BYTES = 64 * MIB  # a process that grew by less did not end for want of memory, and none plans with less
ALIKE = 2 / 3  # the smaller of two sizes is at least this share of the larger
KEPT = 0.6  # of the size at which a process ended
RECENT_S = 60  # a process that had not grown for so long ended for another reason
FIRST_DECLINE_S, LONGEST_DECLINE_S = 30, 600  # the host may have memory again, or never have lacked it

_SHORT = "the worker's host has less memory than worker.memory_bytes"
_notes: "_Notes | None" = None  # of this process, since memory is the process's


class Life(msgspec.Struct, frozen=True):
    """What one process of a worker knows, and leaves for the next."""

    start: str  # of its Ray node. A node that starts again may have been given more memory
    memory_bytes: int  # that it plans with
    noted_at: float
    grown_bytes: int = 0  # the most that it has used, beyond what it started with
    grown_before: int = 0  # likewise, the process before it
    has_run_out: bool = False  # an allocation failed
    declines_s: float = 0  # for so long after its start, it takes no task beyond its memory

    def after(self, last: "Life") -> "Life":
        """This fresh life, with what the last one teaches."""
        ended_growing = last.grown_bytes >= LEAST_BYTES and abs(self.noted_at - last.noted_at) < RECENT_S
        if last.start != self.start or not ended_growing:
            return self
        this = replace(self, grown_before=last.grown_bytes)
        smaller, larger = sorted((last.grown_bytes, last.grown_before))
        had_less = last.memory_bytes < self.memory_bytes
        if not (last.has_run_out or smaller >= ALIKE * larger):
            return replace(this, memory_bytes=last.memory_bytes)
        kept_bytes = max(LEAST_BYTES, int(KEPT * min(last.memory_bytes, last.grown_bytes)))
        overran = had_less and last.grown_bytes > last.memory_bytes  # as only a task that is too large does
        return replace(
            this,
            memory_bytes=min(kept_bytes, last.memory_bytes),
            declines_s=min(LONGEST_DECLINE_S, max(FIRST_DECLINE_S, 2 * last.declines_s)) * overran,
        )


def begin(directory: Path, start: str, declared_bytes: int) -> int:
    """The memory that this process may plan with. From now on its growth is noted in `directory`."""
    global _notes
    life = Life(start, declared_bytes, time.time())
    with contextlib.suppress(OSError, msgspec.DecodeError):
        life = life.after(msgspec.json.decode((directory / FILE).read_bytes(), type=Life))
    if life.memory_bytes < declared_bytes:
        log.warning("%s, so it plans with %d MiB", _SHORT, life.memory_bytes // MIB)
    _notes = _Notes(directory / FILE, life)
    threading.Thread(target=_notes.keep, name="kinmul-memory", daemon=True).start()
    return life.memory_bytes


@contextlib.contextmanager
def using(worker: str, task_bytes: int) -> Iterator[None]:
    """Surrounds a task. If memory runs out, it ends the process, which Ray starts again."""
    if _notes and task_bytes > _notes.life.memory_bytes and time.monotonic() < _notes.declines_until:
        raise Unavailable(
            f"{worker} has no room for a task of {task_bytes // MIB:,} MiB, since {_SHORT}; "
            "give the host more, or lower that setting and submit the job again"
        )
    try:
        yield
    except MemoryError:
        if _notes and _notes.note(has_run_out=True):
            log.exception("%s, so it starts again with less", _SHORT)
            os._exit(1)
        raise


class _Notes:
    def __init__(self, file: Path, life: Life) -> None:
        self.life, self.declines_until = life, time.monotonic() + life.declines_s
        self._file, self._lock, self._first_bytes = file, threading.Lock(), _peak_bytes()

    def keep(self) -> None:
        self._write()
        while True:
            time.sleep(LOOK_S)
            self.note()

    def note(self, *, has_run_out: bool = False) -> bool:
        """Whether there was news for the next process, and it is written."""
        with self._lock:
            grown = _peak_bytes() - self._first_bytes
            if grown < LEAST_BYTES or not (has_run_out or grown > 1.05 * self.life.grown_bytes):
                return False
            self.life = replace(self.life, noted_at=time.time(), grown_bytes=grown, has_run_out=has_run_out)
            return self._write()

    def _write(self) -> bool:
        with contextlib.suppress(OSError):  # a full disk must not stop the worker
            (draft := self._file.with_suffix(".new")).write_bytes(msgspec.json.encode(self.life))
            draft.replace(self._file)
            return True
        return False


def _peak_bytes() -> int:
    """Not `getrusage`'s, which begins at the size of the parent process."""
    return int(Path("/proc/self/status").read_text().partition("VmHWM:")[2].split()[0]) * 1024
