"""A coordinator's supervisor. The API starts at once; beside it a relay follows the current head."""

import logging
from pathlib import Path

from kinmul.config import Config, Node
from kinmul.launch.children import Child, NodeFailed, require_alive
from kinmul.launch.supervisor import Supervisor, backing_off, supervising
from kinmul.ledger.heads import Head
from kinmul.mesh.messages import HEAD_REPLACED, RELAY_SOCKET

log = logging.getLogger(__name__)

_LOOK_S = 2
_FAREWELL_S = 1


def run(config: Config, node: Node, directory: Path) -> None:
    with supervising(config, node) as supervisor:
        api = supervisor.start_part("api", grace_s=5)
        pauses = backing_off(0.1, _LOOK_S)
        while api.alive:
            if head := supervisor.living_head():
                try:
                    _relay(supervisor, head, api)
                except NodeFailed as error:
                    log.warning("joining again: %s", error)
            supervisor.children.pause(next(pauses))
        raise NodeFailed(api.last_words())


def _relay(supervisor: Supervisor, head: Head, api: Child) -> None:
    """Relays under `head` until that is replaced or the API has ended. Raises `NodeFailed` sooner."""
    children = supervisor.children
    RELAY_SOCKET.unlink(missing_ok=True)
    _, raylet = supervisor.join(head)
    relay = supervisor.start_part("relay")
    try:
        supervisor.wait_at(head, "the relay", RELAY_SOCKET.exists, raylet, relay, api)
        cut_off = False
        while api.alive and (current := supervisor.living_head()) in (None, head):
            if current and cut_off:
                raise NodeFailed("this node was cut off")
            cut_off = cut_off or supervisor.is_cut_off(head)
            require_alive([raylet, relay])
            children.pause(_LOOK_S)
        if api.alive:
            relay.process.send_signal(HEAD_REPLACED)
            children.pause(_FAREWELL_S)
    finally:
        children.stop(relay, raylet)
