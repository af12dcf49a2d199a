"""What the supervisors of heads, coordinators and workers share: their private folder, and joining a head."""

import contextlib
import logging
import random
import shutil
import signal
import sys
import time
from collections.abc import Callable, Iterator

import msgspec

from kinmul.config import Config, Node
from kinmul.errors import Unavailable
from kinmul.launch import logs, setup
from kinmul.launch.children import Child, Children, NodeFailed
from kinmul.ledger import heads
from kinmul.ledger.heads import Head
from kinmul.mesh import programs
from kinmul.mesh.programs import RUN, Seat

log = logging.getLogger(__name__)

START_S = 300  # generous, since hundreds of nodes may be starting on this machine
_SECOND_LOOK_S = 10
_BLAS = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS")


class Supervisor:
    """The parent of a node's Ray processes and of its own Python ones (see `launch.parts`)."""

    def __init__(self, config: Config, node: Node, children: Children) -> None:
        self.config = config
        self.node = node
        self.children = children
        self.ip = setup.ip_of(node)
        self._complaints: dict[str, float] = {}
        self._ledger_answered = True
        self._environment = {**programs.environment(_certified(config, self.ip)), **dict.fromkeys(_BLAS, "1")}

    def start_program(self, name: str, argv: list[str], *, grace_s: float = 0) -> Child:
        """Ray's processes hold nothing worth saving, and stopping politely would wait for the head."""
        return self.children.start(
            name,
            argv,
            env=self._environment,
            grace_s=grace_s,
            stop_signal=signal.SIGTERM if grace_s else signal.SIGKILL,
        )

    def start_part(self, part: str, *, grace_s: float = 0) -> Child:
        return self.start_program(part, [sys.executable, "-Pm", "kinmul.launch.parts", part], grace_s=grace_s)

    def join(self, head: Head) -> tuple[Seat, Child]:
        seat = Seat(self.node, self.ip, head.address, head.incarnation, programs.new_id())
        setup.leave_seat(seat)
        for stale in programs.RAYLET_SOCKET, programs.OBJECTS_SOCKET:
            stale.unlink(missing_ok=True)
        log.info("joining %s at %s", head.name, head.address)
        raylet = self.start_program("raylet", programs.raylet_command(seat))
        try:
            self.wait_at(
                head, "the raylet", lambda: programs.answers(f"{self.ip}:{seat.raylet_port}"), raylet
            )
        except NodeFailed:
            self.children.stop(raylet)
            raise
        return seat, raylet

    def wait_at(self, head: Head, what: str, ready: Callable[[], object], *needed: Child) -> None:
        """Waits for a step of joining `head`, but not once another head has replaced it."""
        look_at = time.monotonic() + _SECOND_LOOK_S

        def ready_or_futile() -> object:
            nonlocal look_at
            if time.monotonic() > look_at:
                if self.living_head() not in (None, head):
                    raise NodeFailed(f"{head.name} was replaced while waiting for {what}")
                look_at = time.monotonic() + _SECOND_LOOK_S
            return ready()

        self.children.wait_for(what, ready_or_futile, *needed, timeout_s=START_S)

    def living_head(self) -> Head | None:
        """The current head, if the ledger tells and that head answers."""
        self._ledger_answered = False
        try:
            head = heads.current(self.config)
        except Unavailable as error:
            self.complain(str(error))
            return None
        self._ledger_answered = True
        if head is None or not programs.answers(head.address):
            self.complain(
                f"{head.name} does not answer at {head.address}" if head else "there is no head yet"
            )
            return None
        return head

    def is_cut_off(self, head: Head) -> bool:
        """Whether, besides the ledger at the last look, `head` is out of reach too.

        After a partition old connections can stay silent for half a minute. New ones are quicker.
        """
        if self._ledger_answered or programs.answers(head.address):
            return False
        self.complain("cut off from the ledger and the head")
        return True

    def complain(self, trouble: str) -> None:
        """Logs a lasting trouble once a minute."""
        now = time.monotonic()
        self._complaints = {said: at for said, at in self._complaints.items() if now - at < 60}
        if trouble not in self._complaints:
            log.warning("%s", trouble)
            self._complaints[trouble] = now


@contextlib.contextmanager
def supervising(config: Config, node: Node) -> Iterator[Supervisor]:
    shutil.rmtree(RUN, ignore_errors=True)
    RUN.mkdir(mode=0o700)
    try:
        setup.leave_configuration(config, node)
        with Children(logs.FOLDER.absolute()) as children:
            yield Supervisor(config, node, children)
    finally:
        shutil.rmtree(RUN, ignore_errors=True)  # it holds secrets


def backing_off(first_s: float, longest_s: float) -> Iterator[float]:
    """Growing pauses, spread at random so that a thousand nodes do not ask the ledger at once."""
    while True:
        yield first_s * random.uniform(0.5, 1)
        first_s = min(1.3 * first_s, longest_s)


def _certified(config: Config, ip: str) -> Config:
    if config.tls is None:
        return config
    from kinmul.launch.certificates import issue  # 10 MB that a node without TLS does not need

    return msgspec.structs.replace(config, tls=issue(config.tls, [ip]))
