"""A head node runs Ray's head, empty at every start, and the drivers. On an operator's Ray, only drivers."""

import logging
from pathlib import Path

from msgspec.structs import replace

from kinmul.config import Config, Node
from kinmul.engine import stock
from kinmul.ops.nodes import ray_node
from kinmul.ops.nodes.ray_node import START_S, Drivers, Setup
from kinmul.supervision import ports
from kinmul.supervision.children import Children, NodeFailed, require_alive

log = logging.getLogger(__name__)

_PROBE_S = 2
_UNANSWERED_PROBES = 10


def run(config: Config, node: Node, directory: Path) -> None:
    with ray_node.supervising() as children:
        setup = Setup(ray_node.least_privileged(config, node, children), node, str(directory))
        while True:
            log.warning("Starting afresh: %s", _serve(children, setup))
            children.stop_all()


def _serve(children: Children, setup: Setup) -> str:
    """Returns the reason why this head is of no more use. Raises `NodeFailed` if Ray's cannot start."""
    node, drivers, running = setup.node, Drivers(setup.config), []
    if not setup.config.external.ray_address:
        running.append(ray_node.start_ray(children, stock.head_command(node), setup))
        children.wait_for("Ray", lambda: ports.listens(node.host, node.port), *running, timeout_s=START_S)
    for index in range(node.drivers):
        running.append(ray_node.start_program(children, "driver", replace(setup, driver=index)))
    try:
        children.wait_for("the driver", lambda: drivers.all_answer(node), *running, timeout_s=START_S)
        unanswered = 0
        while unanswered < _UNANSWERED_PROBES:
            children.pause(_PROBE_S)
            require_alive(running)
            unanswered = 0 if drivers.all_answer(node) else unanswered + 1
    except NodeFailed as error:
        return str(error)
    return "the driver does not answer"
