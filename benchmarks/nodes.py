"""Nodes as process trees: measuring them, and pausing, slowing and rebooting them whole."""

import contextlib
import signal
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

import psutil

from benchmarks.spells import Spell

_SLICE_S = 0.02  # a slowed machine runs this long at a time
_WATCH_S = 1.0
_STOP_S = 30.0


class Node:
    """A process and its descendants. Given a `pid`, it adopts a node that `kinmul up` started."""

    def __init__(
        self,
        role: str,
        argv: Sequence[str],
        log: Path,
        *,
        pid: int | None = None,
        environment: Mapping[str, str] | None = None,
        cwd: str | None = None,
    ) -> None:
        self.role = role
        self.exits = 0  # that nobody here caused
        self._argv, self._log, self._environment, self._cwd = argv, log, environment, cwd
        self._child: subprocess.Popen | None = None
        self._spent_s = self._living_s = 0.0  # CPU of past lives, and of this one when last seen
        self._lock = threading.Lock()
        self.root = psutil.Process(pid) if pid else self._spawn()

    @property
    def alive(self) -> bool:
        try:
            return self.root.is_running() and self.root.status() != psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return False

    def cpu_s(self, tree: Iterable[psutil.Process]) -> float:
        """Over all its lives. A descendant that has ended is counted by the parent that waited for it."""
        with self._lock:
            living = 0.0
            for process in tree:
                with contextlib.suppress(psutil.NoSuchProcess):
                    living += sum(process.cpu_times()[:4])
            self._living_s = max(self._living_s, living)
            return self._spent_s + self._living_s

    def kill(self) -> None:
        send(processes([self]), signal.SIGSTOP)  # so that none forks, or sees another die
        tree = processes([self])
        self.cpu_s(tree)
        send(tree, signal.SIGKILL)
        if self._child:
            self._child.wait(_STOP_S)

    def restart(self) -> None:
        if self._child:
            self._child.wait(_STOP_S)
        with self._lock:
            self._spent_s, self._living_s = self._spent_s + self._living_s, 0.0
            self.root = self._spawn()

    def _spawn(self) -> psutil.Process:
        with self._log.open("ab") as log:
            self._child = subprocess.Popen(
                self._argv,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self._environment,
                cwd=self._cwd,
                start_new_session=True,
            )
        return psutil.Process(self._child.pid)


class Worker:
    """One of the `count` workers of a `kinmul node worker`, through the restarts that Ray gives it."""

    def __init__(self, node: Node, slot: int, count: int) -> None:
        self._node, self._slot, self._count = node, slot, count
        self._ports: dict[psutil.Process, int] = {}

    def processes(self) -> list[psutil.Process]:
        """Its process, once that serves. Workers have consecutive ports, below those that Ray gives them."""
        found = []
        for process in processes([self._node]):
            with contextlib.suppress(psutil.NoSuchProcess):
                if process not in self._ports and process.name().startswith("ray::Worker"):
                    ports = {each.laddr.port for each in process.net_connections("tcp") if not each.raddr}
                    if len(ports) > 1:
                        self._ports[process] = min(ports)
                if process in self._ports and self._ports[process] % self._count == self._slot:
                    found.append(process)
        return found


def trees(nodes: Sequence[Node]) -> list[list[psutil.Process]]:
    """Each node's processes, parents first, from one pass over the process table."""
    children = defaultdict(list)
    for pid in psutil.pids():
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(pid)
            children[process.ppid()].append(process)
    found = [[node.root] if node.root.is_running() else [] for node in nodes]
    for tree in found:
        for process in tree:  # grows as it is walked
            tree += children[process.pid]
    return found


def processes(nodes: Sequence[Node]) -> list[psutil.Process]:
    return [process for tree in trees(nodes) for process in tree]


def send(targets: Iterable[psutil.Process], number: signal.Signals) -> None:
    for process in targets:
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.is_running():  # or psutil may signal whoever has an ended one's pid by now
                process.send_signal(number)


def stop(nodes: Sequence[Node]) -> None:
    """Asks each node to stop, and kills whatever of its tree has not in time."""
    everything = processes(nodes)
    send(everything, signal.SIGCONT)
    send([node.root for node in nodes], signal.SIGTERM)
    deadline = time.monotonic() + _STOP_S
    try:
        while any(node.alive for node in nodes) and time.monotonic() < deadline:
            time.sleep(0.05)
    finally:
        send(everything, signal.SIGKILL)


def cpu_by_role(nodes: Sequence[Node]) -> dict[str, float]:
    totals: dict[str, float] = defaultdict(float)
    for node, tree in zip(nodes, trees(nodes), strict=True):
        totals[node.role] += node.cpu_s(tree)
    return dict(totals)


def cpu_since(before: Mapping[str, float], nodes: Sequence[Node]) -> dict[str, float]:
    return {role: round(seconds - before[role], 2) for role, seconds in cpu_by_role(nodes).items()}


@contextlib.contextmanager
def impairing(machines: Mapping[int, Sequence[Node] | Worker], spells: Sequence[Spell]) -> Iterator[None]:
    """Carries out the spells, and restarts nodes that exit, as systemd would. Leaves all of them running."""
    over = threading.Event()
    threads = []
    for index, each in machines.items():
        victim = _LoneWorker(each, over) if isinstance(each, Worker) else _Machine(each, over)
        threads.append(
            threading.Thread(target=victim.live, args=([s for s in spells if s.machine == index],))
        )
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        over.set()
        for thread in threads:
            thread.join()


class _Machine:
    """Nodes that share their fate."""

    def __init__(self, nodes: Sequence[Node], over: threading.Event) -> None:
        self._nodes, self._over = nodes, over

    def live(self, spells: Sequence[Spell]) -> None:
        suffer = {"paused": self._pause, "slowed": self._slow, "rebooting": self._reboot}
        for spell in sorted(spells, key=lambda spell: spell.start):
            self._watch(spell.start)
            if self._before(spell.end):
                suffer[spell.impairment](spell)
        self._watch(float("inf"))

    def _processes(self) -> list[psutil.Process]:
        return processes(self._nodes)

    def _before(self, moment: float) -> bool:
        return time.time() < moment and not self._over.is_set()

    def _wait(self, until: float) -> None:
        self._over.wait(max(0.0, until - time.time()))

    def _watch(self, until: float) -> None:
        while self._before(until):
            self._revive()
            self._wait(min(until, time.time() + _WATCH_S))

    def _revive(self) -> None:
        for node in self._nodes:
            if not node.alive:
                node.exits += 1
                node.restart()

    def _pause(self, spell: Spell) -> None:
        for _ in range(2):  # the second pass catches a child forked during the first
            send(self._processes(), signal.SIGSTOP)
        self._wait(spell.end)
        send(self._processes(), signal.SIGCONT)

    def _slow(self, spell: Spell) -> None:
        while self._before(spell.end):
            # The trees are listed while the machine is stopped, or the listing would be time to run in.
            self._revive()
            targets, stale = self._processes(), min(spell.end, time.time() + 5 * _WATCH_S)
            while self._before(stale):
                send(targets, signal.SIGCONT)
                began = time.time()
                time.sleep(_SLICE_S)
                send(targets, signal.SIGSTOP)
                self._wait(min(spell.end, began + (time.time() - began) * spell.slowdown))
        send(self._processes(), signal.SIGCONT)

    def _reboot(self, spell: Spell) -> None:
        for node in self._nodes:
            node.kill()
        self._wait(spell.end)
        for node in self._nodes:
            node.restart()


class _LoneWorker(_Machine):
    """A worker that is impaired while the others of its node go on."""

    def __init__(self, worker: Worker, over: threading.Event) -> None:
        super().__init__([], over)
        self._worker = worker

    def _processes(self) -> list[psutil.Process]:
        return self._worker.processes()

    def _reboot(self, spell: Spell) -> None:
        """Ray starts a successor at once, so that one is paused for the rest of the spell."""
        send(killed := self._processes(), signal.SIGKILL)
        while self._before(spell.end) and set(self._processes()) <= set(killed):
            self._wait(time.time() + 0.2)
        self._pause(spell)
