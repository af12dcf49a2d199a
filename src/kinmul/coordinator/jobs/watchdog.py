"""Finding the job that is at fault when a coordinator hangs, runs out of memory or crashes.

All jobs share one event loop, so each stretch of a job's code runs as a *step*. A step that takes too much
CPU time or memory is interrupted by an exception. The running step is also written to a mapped file, where
the node's supervisor finds it if the process dies. Nothing here reads the wall clock, and a process that was
killed from outside blames nobody: a job must not fail because its coordinator was paused or killed.
"""

import mmap
import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import msgspec

from kinmul.config import GIB

# The longest real step sets up a job of the most tiles allowed, in about a second and 100 MB.
STEP_CPU_S = 10.0
STEP_BYTES = 2 * GIB
SAMPLE_CPU_S = 0.1
LONGEST_GAP_S = 1.0  # counted between two samples, since a paused virtual machine's CPU clock can jump

_MARK_BYTES = 64
_MARK_FILE, _CRASH_FILE = "running-step", "crash.json"
_FAULTS = (signal.SIGSEGV, signal.SIGABRT, signal.SIGBUS, signal.SIGFPE, signal.SIGILL)


class Runaway(Exception):
    """A step has taken more CPU time or memory than any sound one needs."""


class Crash(msgspec.Struct, frozen=True):
    job_id: str
    epoch: int
    reason: str


@dataclass(slots=True)
class _Step:
    mark: bytes
    first_sample: tuple[float, int] | None = None  # the watchdog's CPU seconds, and the resident bytes


class Watchdog:
    """Keeps track of the steps. It interrupts one only inside `watching`."""

    def __init__(self) -> None:
        # One job's step can call for another job's assignment, so steps nest.
        self._steps: list[_Step] = []
        self._mark: bytearray | mmap.mmap = bytearray(_MARK_BYTES)
        self._cpu_s = self._clock_s = 0.0
        self._memory = -1

    @contextmanager
    def watching(self, folder: Path) -> Iterator[None]:
        """Call it on the main thread, which is the one that handles signals."""
        with (folder / _MARK_FILE).open("w+b", buffering=0) as file:
            file.write(bytes(_MARK_BYTES))
            self._mark = mmap.mmap(file.fileno(), _MARK_BYTES)
        # It stays open. An error in the signal's handler, as for want of a descriptor, would be a job's.
        self._memory = os.open("/proc/self/statm", os.O_RDONLY)
        signal.signal(signal.SIGPROF, self._sample)
        signal.setitimer(signal.ITIMER_PROF, SAMPLE_CPU_S, SAMPLE_CPU_S)
        try:
            yield
        finally:
            signal.setitimer(signal.ITIMER_PROF, 0)
            os.close(self._memory)

    @contextmanager
    def step(self, job_id: str, epoch: int) -> Iterator[None]:
        step = _Step(f"{job_id} {epoch}".encode().ljust(_MARK_BYTES, b"\0"))
        self._steps.append(step)
        self._mark[:] = step.mark
        try:
            yield
        finally:
            self._steps.pop()
            self._mark[:] = self._steps[-1].mark if self._steps else bytes(_MARK_BYTES)

    def _sample(self, *_: object) -> None:
        before_s, self._clock_s = self._clock_s, time.thread_time()
        self._cpu_s += min(self._clock_s - before_s, LONGEST_GAP_S)
        if not self._steps:
            return
        try:
            pages, of_files = map(int, os.pread(self._memory, 256, 0).split()[1:3])
        except OSError:
            return
        # The kernel takes files' pages back when memory is short, which would hide a step's growth.
        cpu_s, resident = self._cpu_s, (pages - of_files) * mmap.PAGESIZE
        first_cpu_s, first_resident = cpu_s, resident
        for step in self._steps:
            first_cpu_s, first_resident = step.first_sample = step.first_sample or (cpu_s, resident)
        # Memory comes first, since fresh pages cost CPU time too, and much of it on a crowded machine.
        if resident - first_resident > STEP_BYTES:
            raise Runaway(f"one step of the job took more than {STEP_BYTES:,} bytes of memory")
        if cpu_s - first_cpu_s > STEP_CPU_S:
            raise Runaway(f"one step of the job took more than {STEP_CPU_S:g} s of CPU time")


def note_crash(folder: Path, returncode: int, *, out_of_memory: bool) -> Crash | None:
    """For the supervisor of a process that has ended: blames a job, if the process died of its own step."""
    path = folder / _MARK_FILE
    mark = path.read_bytes().rstrip(b"\0").decode() if path.exists() else ""
    path.unlink(missing_ok=True)
    if not (mark and (cause := _cause(returncode, out_of_memory))):
        return None
    job_id, epoch = mark.split()
    crash = Crash(job_id, int(epoch), f"the coordinator's process {cause}")
    with suppress(OSError):  # on a full disk, the coordinator must be started again all the same
        (folder / _CRASH_FILE).write_bytes(msgspec.json.encode(crash))
    return crash


def noted_crash(folder: Path) -> Crash | None:
    """The crash that `note_crash` recorded, for the process that was started afterwards."""
    try:
        return msgspec.json.decode((folder / _CRASH_FILE).read_bytes(), type=Crash)
    except (FileNotFoundError, msgspec.DecodeError):  # a power cut or a full disk can leave it empty
        return None


def out_of_memory_kills() -> int:
    """How many processes the kernel has killed for want of memory, or 0 where it does not tell."""
    path = Path("/proc/vmstat")
    counts = dict(line.split() for line in path.read_text().splitlines()) if path.exists() else {}
    return int(counts.get("oom_kill", 0))


def _cause(returncode: int, out_of_memory: bool) -> str | None:
    if returncode >= 0:
        return f"exited with status {returncode}"
    if -returncode in _FAULTS:
        return f"crashed with {signal.Signals(-returncode).name}"
    return "ran out of memory" if -returncode == signal.SIGKILL and out_of_memory else None
