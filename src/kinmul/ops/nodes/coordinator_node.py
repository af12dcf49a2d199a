"""A coordinator. Where the cluster has no head, it runs a driver too, and must be on one of Ray's nodes."""

import logging
from pathlib import Path

from kinmul.config import Config, Node
from kinmul.coordinator.jobs import watchdog
from kinmul.ops.nodes import ray_node
from kinmul.ops.nodes.ray_node import Setup
from kinmul.supervision.children import Child, NodeFailed

log = logging.getLogger(__name__)


def run(config: Config, node: Node, directory: Path) -> None:
    """Restarts the API if a job crashes it. Otherwise that job would bring down every coordinator in turn."""
    config = ray_node.self_certified(config, node)
    driver: Child | None = None
    with ray_node.supervising() as children:
        while True:
            kills = watchdog.out_of_memory_kills()
            api = ray_node.start_program(children, "coordinator", Setup(config, node, str(directory)))
            while api.alive:
                if driver and not driver.alive:
                    log.warning("Starting the driver again: %s", driver.last_words())
                    children.stop(driver)
                if not config.nodes_of("head") and not (driver and driver.alive):
                    driver = ray_node.start_program(
                        children, "driver", Setup(config.for_pool(), node, str(directory))
                    )
                children.pause(5)
            out_of_memory = watchdog.out_of_memory_kills() > kills
            crash = watchdog.note_crash(ray_node.PRIVATE, api.process.returncode, out_of_memory=out_of_memory)
            if crash is None:
                raise NodeFailed(api.last_words())
            log.error("Starting the API again: %s", crash.reason, extra={"job": crash.job_id})
            children.stop(api)
