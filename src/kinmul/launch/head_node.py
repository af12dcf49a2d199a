"""A head's supervisor. Each runs Ray's control store, empty at every start; nodes join the lease holder."""

import logging
from pathlib import Path

from kinmul.config import Config, Node
from kinmul.errors import Unavailable
from kinmul.launch import setup
from kinmul.launch.children import Child, NodeFailed
from kinmul.launch.supervisor import START_S, Supervisor, backing_off, supervising
from kinmul.ledger import heads
from kinmul.ledger.heads import Head, Lease
from kinmul.mesh import programs

log = logging.getLogger(__name__)

_BEAT_S = 2
LEASE_S = 16
# A standby counts its own successful looks at an unchanged lease, rather than seconds. So no clocks are
# compared, and the time for which the ledger was down, or the standby frozen, does not count.
_LOOKS_BEFORE_TAKEOVER = LEASE_S // _BEAT_S
_UNANSWERED_PROBES = 10


def run(config: Config, node: Node, directory: Path) -> None:
    with supervising(config, node) as supervisor:
        while True:
            head, control = _start(supervisor)
            log.warning("starting afresh: %s", _offer(supervisor, head, control))
            supervisor.children.stop_all()


def _start(supervisor: Supervisor) -> tuple[Head, Child]:
    node, children = supervisor.node, supervisor.children
    address = f"{supervisor.ip}:{node.port}"
    control = supervisor.start_program("gcs", programs.head_command(supervisor.ip, node.port))
    children.wait_for("Ray's control store", lambda: programs.answers(address), control, timeout_s=START_S)
    asking = supervisor.start_part("identify")
    children.wait_for("Ray's cluster ID", lambda: not asking.alive, control, timeout_s=START_S)
    if asking.process.returncode:
        raise NodeFailed(asking.last_words())
    return Head(node.name, address, setup.INCARNATION.read_text()), control


def _offer(supervisor: Supervisor, head: Head, control: Child) -> str:
    """Holds the lease or stands by for it. Returns the reason why this control store is of no more use."""
    seen: Lease | None = None
    looks = unanswered = 0
    leading = False
    pauses = backing_off(0.1, _BEAT_S)
    while control.alive and unanswered < _UNANSWERED_PROBES:
        unanswered = 0 if programs.answers(head.address) else unanswered + 1
        if unanswered:
            supervisor.children.pause(_BEAT_S)
            continue
        try:
            lease = heads.offer(
                supervisor.config, head, lapsed=seen if looks >= _LOOKS_BEFORE_TAKEOVER else None
            )
        except Unavailable as error:
            supervisor.complain(str(error))
            looks = 0
            supervisor.children.pause(next(pauses))
            continue
        if leading and lease.holder != head:
            return f"{lease.holder.name} has taken over"
        if seen is None or seen.holder != lease.holder:
            log.info("the current head is %s", lease.holder.name)
        looks = looks + 1 if lease == seen else 0
        seen, leading = lease, lease.holder == head
        supervisor.children.pause(_BEAT_S)
    return "Ray's control store does not answer" if control.alive else control.last_words()
