"""A further gateway, on a machine without a coordinator."""

import contextlib
import logging
import secrets
from collections.abc import Iterator
from pathlib import Path

from kinmul.config import Config, Node
from kinmul.ops.nodes import ray_node
from kinmul.ops.nodes.ray_node import Setup
from kinmul.supervision import ports
from kinmul.supervision.children import NodeFailed

log = logging.getLogger(__name__)


def run(config: Config, node: Node, directory: Path) -> None:
    setup = Setup(
        ray_node.self_certified(config, node), node, str(directory), node_start=secrets.token_hex(16)
    )
    with holding_port(node), ray_node.supervising() as children:
        while True:
            gateway = ray_node.start_program(children, "gateway", setup)
            children.pause(1)
            while gateway.alive:
                children.pause(5)
            log.warning("Starting the gateway again: %s", gateway.last_words())
            children.stop(gateway)


@contextlib.contextmanager
def holding_port(node: Node) -> Iterator[None]:
    """A gateway that is started again honours the same URLs, so nobody else may take its port in between."""
    with ports.reserve(node.host, node.gateway_port) or contextlib.nullcontext():
        if ports.listens(node.host, node.gateway_port):
            raise NodeFailed(f"port {node.gateway_port} is in use, and {node.name} needs it for its gateway")
        yield
