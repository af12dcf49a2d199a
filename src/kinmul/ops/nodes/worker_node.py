"""A machine of the pool. It keeps a stock Ray node joined to a head, whose driver puts workers on it.

Workers go on working without a head. To join another they have to restart, so their node waits for a quiet
moment and for its turn, unless one of them has ended.
"""

import contextlib
import logging
import os
import random
import secrets
import signal
import time
from pathlib import Path

import psutil
from msgspec.structs import replace

from kinmul.config import Config, Node
from kinmul.engine import stock
from kinmul.engine.messages import LEAVE_S, Status
from kinmul.ops import sizing
from kinmul.ops.nodes import ray_node
from kinmul.ops.nodes.ray_node import START_S, Drivers, Setup
from kinmul.supervision import ports
from kinmul.supervision.children import Child, Children, NodeFailed, alive, send, tree
from kinmul.worker.segments.leftovers import empty_cache

log = logging.getLogger(__name__)

_PROBE_S = 2
_PROBES_A_SECOND = 100  # from the whole pool, so the nodes of a large one ask less often
# Probes are counted, and not seconds, so that the time for which this machine was paused does not count.
_PROBES_BEFORE_MOVING = 3
_TURN_PROBE_S = 0.5  # while other nodes wait for this one
_QUIET_CORES = 0.5  # for each worker. A node that uses less has little work to lose
_BUSY_S = 300  # after which a node moves however busy it is
_FAILED_STARTS = 5
_NICENESS_BESIDE_SERVICES = (
    5  # a service's thread then counts as three of a worker's, and as 28 that multiply
)


def run(config: Config, node: Node, directory: Path) -> None:
    share = sizing.share_in_node(sizing.Machine.here(directory), node.workers, config.worker)
    config = replace(config, worker=share)
    log.info(
        "Workers: %d, each with %.3g cores and %d MiB.", node.workers, share.cores, share.memory_bytes >> 20
    )
    if config.shared_machines:
        os.nice(_NICENESS_BESIDE_SERVICES)
    for folder in former_workers(node, directory):
        empty_cache(folder)  # nobody would expire it
    for name in node.worker_names:
        (directory / name / "cache").mkdir(parents=True, exist_ok=True)  # so that neighbours find it
    with ray_node.supervising() as children:
        config = ray_node.least_privileged(config, node, children)
        _Supervisor(children, Setup(config, node, str(directory), secrets.token_hex(6))).run()


def former_workers(node: Node, directory: Path) -> tuple[Path, ...]:
    """Their folders in the node's. A worker's name depends on how many its node hosts."""
    folders = (tiles.parent for tiles in directory.glob("*/tiles"))
    return tuple(folder for folder in folders if folder.name not in node.worker_names)


def tile_folders(setup: Setup) -> list[Path]:
    """Those of the node's workers that hold any tile."""
    folders = (Path(setup.directory, name, "tiles") for name in setup.node.worker_names)
    return [folder for folder in folders if any(folder.glob("*"))]


def _raylet_has_ended(ray: Child) -> bool:
    """`ray start` outlives a raylet that ends cleanly. One that has written to its log has been started."""
    if not any(file.stat().st_size for file in stock.SESSION.glob("session_[0-9]*/logs/raylet.out")):
        return False
    return not any(map(alive, _raylets(ray)))


def _raylets(ray: Child) -> list[psutil.Process]:
    found = []
    for process in tree(ray.process.pid):
        with contextlib.suppress(psutil.NoSuchProcess):
            found += [process] * (process.name() == "raylet")
    return found


class _Lull:
    """Watches for a moment at which a node does little."""

    def __init__(self, ray: Child, workers: int) -> None:
        self._ray, self._quiet_cores = ray, _QUIET_CORES * workers
        self._began = self._looked_at = time.monotonic()
        self._cpu_s: float | None = None

    def has_come(self) -> bool:
        cpu_s, before, now = 0.0, self._cpu_s, time.monotonic()
        for process in tree(self._ray.process.pid):
            with contextlib.suppress(psutil.NoSuchProcess):
                cpu_s += sum(process.cpu_times()[:2])
        quiet = before is not None and cpu_s - before < self._quiet_cores * (now - self._looked_at)
        self._cpu_s, self._looked_at = cpu_s, now
        return quiet or now > self._began + _BUSY_S


class _Supervisor:
    def __init__(self, children: Children, setup: Setup) -> None:
        self._children = children
        self._setup = setup
        self._heads = setup.config.nodes_of("head")
        self._drivers = Drivers(setup.config)
        self._failed_starts = 0
        self._joined: tuple[Node, str] | None = None  # the latest head, and the start of Ray under it
        self._turn_from: Node | None = None  # the head whose turn this node has

    def run(self) -> None:
        try:
            self._stay_joined()
        finally:
            if self._joined:
                self._leave(*self._joined)

    def _leave(self, head: Node, start: str) -> None:
        """Says last that the node has left, since its unarchived tiles are computed again from then on."""
        until = time.monotonic() + LEAVE_S
        self._drivers.drain(head, start)
        self._children.stop_all()
        try:
            self._archive_last_tiles(until)
        finally:
            head, _ = self._choose_head() or (head, None)  # its own may be gone
            self._drivers.drain(head, start, departed=self._setup.node_start)

    def _archive_last_tiles(self, until: float) -> None:
        """In a process of its own, since kinmul may have been upgraded under this one."""
        if tile_folders(self._setup):
            signal.signal(signal.SIGTERM, signal.SIG_IGN)  # which it inherits; Slurm may signal it too
            ray_node.run_program("last_tiles", replace(self._setup, until=until))

    def _stay_joined(self) -> None:
        while True:
            while (found := self._choose_head()) is None:
                self._children.pause(random.uniform(0.2, 1))
            (head, status), start = found, secrets.token_hex(6)
            log.info("Joining %s.", head.name)
            self._joined = head, start
            log.warning("Joining again: %s", self._run_under(head, status.incarnation, start))
            self._children.stop_all()

    def _choose_head(self) -> tuple[Node, Status] | None:
        """The first head that coordinators can reach, or else the first that answers at all."""
        second_best = None
        for head in self._heads:
            if status := self._drivers.status(head):
                if status.coordinators:
                    return head, status
                second_best = second_best or (head, status)
        return second_best

    def _run_under(self, head: Node, incarnation: str, start: str) -> str:
        """Runs a Ray node under `head`, and returns the reason why it is of no more use."""
        command = stock.worker_command(self._setup.node, head, start)
        ray = ray_node.start_ray(self._children, command, self._setup)
        joined, probes, useless, pause_s = False, 0, 0, float(_PROBE_S)
        lull, serving = None, False
        while True:
            self._children.pause(pause_s)
            status, stranded = self._drivers.status(head, start), None
            if status and status.incarnation != incarnation:
                stranded = f"{head.name} has restarted"
                # The raylet would keep asking the new head in vain, with most of a core at each end.
                send(_raylets(ray), signal.SIGSTOP)
            elif status and status.failure:
                raise NodeFailed(f"a worker cannot start: {status.failure}")
            if not ray.alive:
                failed = status and not (joined or stranded)
                return self._failed(ray.last_words()) if failed else ray.last_words()
            if status and status.has_node:
                joined, self._failed_starts = True, 0
            elif status and (joined or (probes := probes + 1) * pause_s > START_S):
                stranded = stranded or "Ray has dropped this node"
            if not joined and _raylet_has_ended(ray):
                # Not a failed start: a fault of this machine would end `ray start` too.
                return "the raylet has ended before it was seen to join"
            # Coordinators that return from an outage reach one head a moment before the other.
            served = status is not None and status.coordinators > 0
            useless = useless + 1 if not served and self._another_serves(head) else 0
            if useless >= _PROBES_BEFORE_MOVING:
                stranded = f"no coordinator reaches {head.name}"
            if self._turn_from and serving:  # a probe later, so that the coordinators have found its workers
                self._drivers.give_turn_back(self._turn_from, self._setup.node_start)
                self._turn_from = None
            serving = bool(self._turn_from) and self._all_workers_run()
            lull = (lull or _Lull(ray, self._setup.node.workers)) if stranded else None
            if stranded and lull and (not self._all_workers_run() or (lull.has_come() and self._take_turn())):
                return stranded
            pause_s = max(_PROBE_S, status.nodes / _PROBES_A_SECOND) if status else _PROBE_S
            if self._turn_from and status:
                pause_s = _TURN_PROBE_S

    def _all_workers_run(self) -> bool:
        node = self._setup.node
        return all(ports.listens(node.host, port) for port in node.ports[: node.workers])

    def _take_turn(self) -> bool:
        """A node that could not join the head, since only that has been upgraded yet, stays as it is."""
        head, status = self._choose_head() or (None, None)
        if head and status and status.ray == stock.RAY_VERSION:
            self._turn_from = head if self._drivers.take_turn(head, self._setup.node_start) else None
            return self._turn_from is not None
        return False

    def _another_serves(self, head: Node) -> bool:
        others = (self._drivers.status(other) for other in self._heads if other != head)
        return any(status and status.coordinators for status in others)

    def _failed(self, reason: str) -> str:
        """Counts a failed start of Ray. Several in a row mean a fault of this machine, like a port in use."""
        self._failed_starts += 1
        if self._failed_starts >= _FAILED_STARTS:
            raise NodeFailed(reason)
        return reason
