"""The only store node: it prepares the folder, keeps its servers running, and reports its room."""

import asyncio
import contextlib
import errno
import logging
import os
import shutil
import signal
import socket
import sys
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec

from kinmul import disks
from kinmul.bundled.folder import server
from kinmul.bundled.folder.layout import Layout
from kinmul.bundled.folder.objects import Objects
from kinmul.bundled.folder.room import Room, Tally
from kinmul.bundled.folder.seaweed import conversion, old_copy
from kinmul.config import MIB, Config, Node
from kinmul.errors import Refused, Unavailable
from kinmul.integrity import agreement
from kinmul.ledger.records import room as ledger_room
from kinmul.net import tls
from kinmul.store import durability
from kinmul.supervision import history, ports
from kinmul.supervision.children import KEEP_FREED_MEMORY, Child, Children, NodeFailed, require_alive
from kinmul.supervision.polling import Poll

log = logging.getLogger(__name__)

T = TypeVar("T")

MOST_SERVERS = 4  # each moves over 1 GB/s
RECOUNT_S, RECOUNT_SHARE = 60, 0.01  # the least time between two counts, and the most time that they may take


def run(config: Config, node: Node, directory: Path) -> None:
    layout = Layout(directory.resolve())
    if not (layout.objects.exists() or conversion.holds_data(layout)):
        agreement.refuse_if_emptied(config, node, directory)
    with Children(directory / "logs") as children:
        _Node(config, node, layout, children).run()


class _Node:
    def __init__(self, config: Config, node: Node, layout: Layout, children: Children) -> None:
        self._config, self._node, self._layout, self._children = config, node, layout, children
        self._tally = Tally()
        self._objects = Objects(layout.objects, layout.drafts, self._tally)
        self._has_ledger = bool(config.external.ledger_dsn or config.nodes_of("ledger"))
        self._servers: Sequence[Child] = ()
        self._doubt = ""  # why SeaweedFS's files are kept
        self._announced: str | None = None

    def run(self) -> None:
        config, node, layout = self._config, self._node, self._layout
        self._meanwhile(self._prepare)
        if unsynced := layout.unsynced():
            log.warning("%s is not durable: %s", node.name, unsynced)
        with contextlib.suppress(OSError, ValueError, OverflowError):
            self._tally.add(int(layout.tally.read_bytes()))
        self._servers = self._start_servers()
        Poll(self._recount, RECOUNT_S)
        self._wait(lambda: ports.listens(node.host, node.port))
        announced = Poll(partial(self._announce, unsynced), 1)
        self._wait(lambda: announced.value)
        self._meanwhile(partial(agreement.refuse_if_behind, config, node))
        room = Room(layout.objects, config.store.capacity_bytes, self._tally)
        if self._has_ledger:
            Poll(lambda: (found := room.measure()) and ledger_room.report(config, *found), 1)
        Poll(self._retire_old_copy, 5, once=True)
        (layout.directory / "ready").touch()
        log.info("%s serves", node.name)
        self._watch(room)

    def _prepare(self) -> None:
        """Makes or converts the folder. On a full disk it waits for room."""
        layout = self._layout
        while True:
            try:
                layout.clear_drafts()
                conversion.convert(layout, self._config.bucket)
                layout.make_objects()
                return history.record(self._config, self._node, layout.directory)
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    raise
            log.error("the disk is full; make room in %s, and this node will go on", layout.directory)
            free, until = shutil.disk_usage(layout.directory).free, time.monotonic() + 60
            while shutil.disk_usage(layout.directory).free < free + MIB and time.monotonic() < until:
                time.sleep(1)

    def _start_servers(self) -> list[Child]:
        config, own = self._config, tls.for_store(self._config, self._node.host)
        sockets = _take_port(self._node, min(MOST_SERVERS, len(os.sched_getaffinity(0))))
        settings = server.Settings(
            directory=str(self._layout.directory),
            bucket=config.bucket,
            capacity_bytes=config.store.capacity_bytes,
            access_key=config.secrets.store_access_key,
            secret_key=config.secrets.store_secret_key,
            certificate=own.certificate + own.key,
        )
        private, started = disks.memory_file(msgspec.json.encode(settings)), []
        for each in sockets:
            with each:
                inherited = [private, each.fileno(), self._tally.descriptor]
                argv = [sys.executable, "-Pm", server.__name__, *map(str, inherited)]
                started.append(
                    self._children.start(
                        "server", argv, env=KEEP_FREED_MEMORY, stop_signal=signal.SIGKILL, pass_fds=inherited
                    )
                )
        return started

    def _watch(self, room: Room) -> None:
        was_full, saved = False, None
        while True:
            require_alive(self._servers)
            with contextlib.suppress(OSError):  # a shared filesystem may be away for a while
                if was_full != (was_full := room.left() <= 0):
                    log.warning("the store %s", "is full" if was_full else "has room again")
                if saved != (saved := self._tally.held):
                    self._layout.tally.touch()
                    with self._layout.tally.open("r+b") as file:  # in place, for a full disk
                        file.write(b"%20d\n" % saved)
            self._children.pause(0.5)

    def _recount(self) -> None:
        """Corrects the tally. What changes during the count may be counted twice until the next one."""
        began, before = time.monotonic(), self._tally.held
        counted = sum(status.st_size for _, status in self._objects.listing())
        with self._tally.locked():
            self._tally.add(counted - before)
        time.sleep((time.monotonic() - began) / RECOUNT_SHARE)

    def _announce(self, unsynced: str | None) -> bool:
        """Stores the node's note for `kinmul doctor`, if it has changed and the store has room."""
        if (doubt := self._doubt) != self._announced:
            with contextlib.suppress(Refused):
                asyncio.run(durability.announce(self._config, self._node, unsynced, doubt))
                self._announced = doubt
        return True

    def _retire_old_copy(self) -> bool:
        """True once none is left."""
        began = time.monotonic()
        if old_copy.is_in_doubt(self._layout):
            if not self._has_ledger:
                raise Unavailable("there is no ledger to ask")
            doubt = old_copy.why_wanted(self._config, self._layout, self._objects)
            if doubt and doubt != self._doubt:
                log.error("%s", doubt)
            self._doubt = doubt
            if doubt:
                time.sleep(10 * (time.monotonic() - began))
                return False
        old_copy.remove(self._layout)
        self._doubt = ""
        return True

    def _wait(self, until: Callable[[], object], every_s: float = 0.02) -> None:
        while not until():
            require_alive(self._servers)
            self._children.pause(every_s)

    def _meanwhile(self, work: Callable[[], T]) -> T:
        """Does long work in a thread, so that the node can still be stopped."""
        result: Future[T] = Future()

        def run() -> None:
            try:
                result.set_result(work())
            except Exception as error:
                result.set_exception(error)

        threading.Thread(target=run, daemon=True).start()
        self._wait(result.done)
        return result.result()


def _take_port(node: Node, count: int) -> list[socket.socket]:
    """Sockets that do not listen yet. Once they do, the system deals the connections out among them."""
    held = [each for _ in range(count) if (each := ports.reserve(node.host, node.port))]
    if len(held) < count or ports.listens(node.host, node.port):
        raise NodeFailed(
            f"cannot listen at {node.host}:{node.port}; stop the program that has taken the port"
        )
    return held
