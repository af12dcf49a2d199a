"""A coordinator and its gateway. Without a head, it runs a driver too, and must be on one of Ray's nodes."""

import logging
import secrets
from pathlib import Path

from kinmul.config import Config, Node
from kinmul.coordinator.jobs import watchdog
from kinmul.net.tls import require_public_gateways
from kinmul.ops.nodes import ray_node
from kinmul.ops.nodes.gateway_node import holding_port
from kinmul.ops.nodes.ray_node import Setup
from kinmul.supervision.children import Child, NodeFailed

log = logging.getLogger(__name__)


def run(config: Config, node: Node, directory: Path) -> None:
    """Restarts the API if a job crashes it. Otherwise that job would bring down every coordinator in turn."""
    require_public_gateways(config)
    config = ray_node.self_certified(config, node)
    setup = Setup(config, node, str(directory), node_start=secrets.token_hex(16))
    others = {"gateway": setup}
    if not config.nodes_of("head"):
        others["driver"] = Setup(config.for_pool(), node, str(directory))
    running: dict[str, Child] = {}
    with holding_port(node), ray_node.supervising() as children:
        while True:
            kills = watchdog.out_of_memory_kills()
            api = ray_node.start_program(children, "coordinator", setup)
            while api.alive:
                for program, own in others.items():
                    if (child := running.get(program)) and not child.alive:
                        log.warning("Starting the %s again: %s", program, child.last_words())
                        children.stop(running.pop(program))
                    if program not in running:
                        running[program] = ray_node.start_program(children, program, own)
                children.pause(5)
            out_of_memory = watchdog.out_of_memory_kills() > kills
            crash = watchdog.note_crash(ray_node.PRIVATE, api.process.returncode, out_of_memory=out_of_memory)
            if crash is None:
                raise NodeFailed(api.last_words())
            log.error("Starting the API again: %s", crash.reason, extra={"job": crash.job_id})
            children.stop(api)
