"""A supervisor's child processes: they stay its descendants, log to bounded files, and end with it."""

import contextlib
import ctypes
import os
import select
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from types import FrameType
from typing import Any, Self

import psutil

from kinmul.config import MIB
from kinmul.errors import KinmulError

LOG_BYTES = 8 * MIB  # a log and its one predecessor each stay near this size
_STOP_SIGNALS = (signal.SIGTERM, signal.SIGINT)
# The environment of a child that moves bytes. Otherwise the memory of each piece goes back to the system, and
# is faulted in again for the next.
KEEP_FREED_MEMORY = {
    "MALLOC_MMAP_THRESHOLD_": str(16 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(64 << 20),
    "MALLOC_ARENA_MAX": "1",
}
_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_prctl = ctypes.CDLL(None).prctl


class NodeFailed(KinmulError):
    """The node cannot start or go on. `kinmul node` prints the message and exits with 1."""


class Stopping(Exception):
    """SIGTERM or SIGINT arrived during a wait. Leaving the `Children` block swallows it."""


@dataclass(frozen=True)
class Child:
    name: str
    process: subprocess.Popen[bytes]
    log: Path
    stop_signal: signal.Signals
    grace_s: float

    @property
    def alive(self) -> bool:
        return self.process.poll() is None

    def last_words(self) -> str:
        """How it ended and the end of its log, for an error message."""
        return f"{self.name} exited with {self.process.returncode}; {self.log} ends:\n{tail(self.log)}"


class Children:
    """Owns a node's processes. Use it in a `with` block, from the main thread only.

    The kernel sends the parent-death signal when the *thread* that forked ends, hence the main thread.
    Orphaned grandchildren are adopted, so that a node is always one process tree.
    """

    def __init__(self, logs: Path) -> None:
        self.stopping = False
        self._logs = logs
        self._children: list[Child] = []
        self._handlers: dict[signal.Signals, Any] = {}

    def __enter__(self) -> Self:
        self._logs.mkdir(parents=True, exist_ok=True)
        _prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        self._signalled, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(writer, warn_on_full_buffer=False)
        for number in (*_STOP_SIGNALS, signal.SIGCHLD):
            self._handlers[number] = signal.signal(number, self._on_signal)
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> bool:
        self.stop_all()
        for number, handler in self._handlers.items():
            signal.signal(number, handler)
        os.close(signal.set_wakeup_fd(-1))
        os.close(self._signalled)
        return kind is Stopping

    def start(
        self,
        name: str,
        argv: Sequence[str | Path],
        *,
        env: Mapping[str, str] | None = None,
        stop_signal: signal.Signals = signal.SIGTERM,
        grace_s: float = 10,
        death_signal: signal.Signals | None = signal.SIGKILL,
        pass_fds: Sequence[int] = (),
    ) -> Child:
        """Runs `argv` with `env` added to our own and its output appended to NAME.log.

        It gets `stop_signal` when asked to stop, SIGKILL `grace_s` later, and `death_signal` if we are
        killed. Its own session keeps a terminal's Ctrl-C away, so that children stop in our order.
        """
        log = self._logs / f"{name}.log"
        with log.open("ab") as output:
            process = subprocess.Popen(
                argv,
                env={**os.environ, **(env or {})},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
                pass_fds=pass_fds,
                preexec_fn=dying_with_parent(death_signal),
            )
        self._children.append(Child(name, process, log, stop_signal, grace_s))
        return self._children[-1]

    def stop(self, *children: Child) -> None:
        """Stops these children side by side, and their descendants, even if they are frozen."""
        began = time.monotonic()
        family = [process for child in children if child.alive for process in tree(child.process.pid)]
        for child in children:
            child.process.send_signal(child.stop_signal)
        send(family, signal.SIGCONT)
        for child in children:
            with contextlib.suppress(subprocess.TimeoutExpired):
                child.process.wait(max(0, began + child.grace_s - time.monotonic()))
        _kill(family)
        for child in children:
            child.process.poll()
            if child in self._children:
                self._children.remove(child)

    def stop_all(self) -> None:
        """Stops the children, last started first, then kills whatever they left behind."""
        for child in self._children[::-1]:
            self.stop(child)
        _kill(_descendants(os.getpid()))
        self._reap()

    def pause(self, seconds: float) -> None:
        """Sleeps, but returns early when a child ends. Raises `Stopping`."""
        if not self.stopping:
            select.select([self._signalled], [], [], seconds)
            with contextlib.suppress(BlockingIOError):
                os.read(self._signalled, 4096)
        self._reap()
        for child in self._children:
            trim(child.log)
        if self.stopping:
            raise Stopping

    def wait_for(self, what: str, ready: Callable[[], object], *needed: Child, timeout_s: float) -> None:
        """Polls `ready`. Raises `NodeFailed` at the deadline, or as soon as one of `needed` has ended."""
        deadline = time.monotonic() + timeout_s
        while not ready():
            require_alive(needed)
            if time.monotonic() > deadline:
                raise NodeFailed(f"waited {timeout_s:.0f} s for {what}; see the logs in {self._logs}")
            self.pause(0.1)

    def _on_signal(self, number: int, _: FrameType | None) -> None:
        self.stopping = self.stopping or number in _STOP_SIGNALS

    def _reap(self) -> None:
        """Collects ended processes, adopted ones too, without taking an exit code from its `Popen`."""
        own = {child.process.pid: child for child in self._children}
        with contextlib.suppress(ChildProcessError):
            while ended := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                child = own.pop(ended.si_pid, None)
                if child is None or child.alive:
                    os.waitpid(ended.si_pid, 0)


def dying_with_parent(death_signal: signal.Signals | None = signal.SIGKILL) -> Callable[[], None]:
    """A `preexec_fn` for a child that gets this signal when the calling thread ends."""
    parent = os.getpid()

    def prepare() -> None:
        _prctl(_PR_SET_PDEATHSIG, int(death_signal or 0), 0, 0, 0)
        if os.getppid() != parent:
            os._exit(1)

    return prepare


def tail(log: Path, size: int = 2000) -> str:
    """The end of a log, without the native stack frames that would crowd out the reason for a crash."""
    with contextlib.suppress(OSError), log.open("rb") as file:
        file.seek(max(0, log.stat().st_size - 10 * size))
        lines = file.read().decode(errors="replace").splitlines()
        return "\n".join(line for line in lines if " [0x" not in line)[-size:].strip()
    return ""


def trim(log: Path) -> None:
    """Moves a long log's text to NAME.1. It is truncated in place, since its writer holds it open."""
    with contextlib.suppress(OSError):  # a full disk must not take the node down
        if log.stat().st_size > LOG_BYTES:
            try:
                shutil.copyfile(log, f"{log}.1")
            finally:
                os.truncate(log, 0)


def require_alive(children: Sequence[Child]) -> None:
    for child in children:
        if not child.alive:
            raise NodeFailed(child.last_words())


def tree(pid: int) -> list[psutil.Process]:
    """The process and its descendants."""
    try:
        return [psutil.Process(pid), *_descendants(pid)]
    except psutil.NoSuchProcess:
        return []


def _descendants(pid: int) -> list[psutil.Process]:
    """psutil reads all of /proc for this, which is quadratic when hundreds of nodes stop at once."""
    if not Path("/proc/thread-self/children").exists():
        return psutil.Process(pid).children(recursive=True)
    found: list[psutil.Process] = []
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                for child in (thread / "children").read_text().split():
                    found += tree(int(child))
    return found


def send(processes: Iterable[psutil.Process], number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            # Once psutil has seen a process end, it would signal whoever has that pid next.
            if process.is_running():
                process.send_signal(number)


def _kill(processes: Sequence[psutil.Process]) -> None:
    """Returns once they are dead, so that their ports and locks are free."""
    send(processes, signal.SIGKILL)
    deadline = time.monotonic() + 10
    while any(map(alive, processes)) and time.monotonic() < deadline:
        time.sleep(0.01)


def alive(process: psutil.Process) -> bool:
    """A zombie holds its ports and locks until its other threads have ended too."""
    try:
        return process.is_running() and (
            process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
        )
    except psutil.NoSuchProcess:
        return False
