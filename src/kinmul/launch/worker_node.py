"""A worker's supervisor. It keeps one actor alive under the current head, and the ledger told of it.

While coordinators keep calling it asks nobody anything, so an idle pool costs the ledger nothing.
"""

import contextlib
import ipaddress
import json
import logging
import select
import socket
import time
from pathlib import Path
from typing import Any

from kinmul import __version__
from kinmul.config import Config, Node
from kinmul.errors import Unavailable
from kinmul.launch import setup
from kinmul.launch.children import NodeFailed, Stopping
from kinmul.launch.supervisor import Supervisor, backing_off, supervising
from kinmul.ledger import members
from kinmul.ledger.heads import Head
from kinmul.ledger.members import Member

log = logging.getLogger(__name__)

_DRAIN_S = 7  # the worker gives itself a little less
_FAILED_STARTS = 5
_FRUITLESS_LOOKS = 15  # about two minutes
_LOOKS_AFTER_PARTITION = 5  # about seven seconds


def run(config: Config, node: Node, directory: Path) -> None:
    with supervising(config, node) as supervisor:
        _Keeper(supervisor).run()


class _Keeper:
    def __init__(self, supervisor: Supervisor) -> None:
        self._supervisor = supervisor
        self._children = supervisor.children
        self._ever_registered = False
        self._failed_starts = 0

    def run(self) -> None:
        while True:
            head = self._await_head()
            try:
                with contextlib.ExitStack() as incarnation:
                    member, line = self._start(head, incarnation)
                    self._failed_starts = 0
                    log.warning("starting again: %s", self._attend(head, member, line))
            except NodeFailed as error:
                self._failed_to_start(head, error)

    def _await_head(self) -> Head:
        pauses = backing_off(0.2, 10)
        while (head := self._supervisor.living_head()) is None:
            self._children.pause(next(pauses))
        return head

    def _failed_to_start(self, head: Head, error: NodeFailed) -> None:
        """Gives up only on faults of its own, such as a port in use or a kernel that fails its proof."""
        log.warning("%s", error)
        self._failed_starts += self._supervisor.living_head() == head
        if self._failed_starts >= _FAILED_STARTS:
            raise error
        self._children.pause(2**self._failed_starts / 2)

    def _start(self, head: Head, incarnation: contextlib.ExitStack) -> tuple[Member, socket.socket]:
        supervisor, node = self._supervisor, self._supervisor.node
        incarnation.callback(self._children.stop_all)
        seat, raylet = supervisor.join(head)
        setup.SUPERVISOR_SOCKET.unlink(missing_ok=True)
        with socket.create_server(str(setup.SUPERVISOR_SOCKET), family=socket.AF_UNIX) as door:  # type: ignore[arg-type]
            placer = supervisor.start_part("place")

            def knocked() -> bool:
                if placer.process.poll():
                    raise NodeFailed(placer.last_words())
                return bool(select.select([door], [], [], 0)[0])

            supervisor.wait_at(head, "the actor", knocked, raylet)
            line = incarnation.enter_context(door.accept()[0])
        with line.makefile("rb", buffering=0) as text:
            facts = text.readline()
        if not facts:
            raise NodeFailed(f"the actor ended as it started; see {raylet.log}")
        # On loopback each node stands in for a machine.
        machine = node.name if ipaddress.ip_address(seat.ip).is_loopback else seat.ip
        place: dict[str, Any] = {"machine": machine, "host": seat.ip, "port": node.port, "actor": seat.actor}
        return Member(name=node.name, version=__version__, **place, **json.loads(facts)), line

    def _attend(self, head: Head, member: Member, line: socket.socket) -> str:
        """Returns the reason why this actor is of no more use."""
        try:
            while True:
                if reason := self._seek_callers(head, member, line):
                    return reason
                while (news := self._listen(line, 5)) in (None, setup.CALLED):
                    pass
                if news == b"":
                    return "the actor ended"
        except Stopping:
            self._leave(member, line)
            raise

    def _seek_callers(self, head: Head, member: Member, line: socket.socket) -> str | None:
        """Keeps checking the head and our registration until coordinators call. None means they do."""
        pauses, looks_left = backing_off(1, 15), _FRUITLESS_LOOKS
        while looks_left:
            current = self._supervisor.living_head()
            if current not in (None, head):
                return "the head was replaced"
            if self._supervisor.is_cut_off(head):
                pauses, looks_left = backing_off(1, 15), _LOOKS_AFTER_PARTITION
            elif self._register(member) and current:
                looks_left -= 1
            news = self._listen(line, next(pauses))
            if news == b"":
                return "the actor ended"
            if news == setup.CALLED:
                return None
        return "the head and the ledger answer, but no coordinator calls"

    def _listen(self, line: socket.socket, seconds: float) -> bytes | None:
        """The actor's latest news; empty if it has ended, as it does with its raylet."""
        deadline = time.monotonic() + seconds
        while not select.select([line], [], [], 0)[0]:
            if time.monotonic() >= deadline:
                return None
            self._children.pause(max(0, deadline - time.monotonic()), readable=[line.fileno()])
        with contextlib.suppress(OSError):
            return line.recv(4096)[-1:]
        return b""

    def _register(self, member: Member) -> bool:
        try:
            members.register(self._supervisor.config, member, restarted=not self._ever_registered)
        except Unavailable as error:
            self._supervisor.complain(str(error))
            return False
        self._ever_registered = True
        return True

    def _leave(self, member: Member, line: socket.socket) -> None:
        log.info("draining")
        with contextlib.suppress(OSError):
            line.settimeout(_DRAIN_S)
            line.sendall(setup.DRAIN)
            while line.recv(4096):
                pass
        with contextlib.suppress(Unavailable):
            members.leave(self._supervisor.config, member)
