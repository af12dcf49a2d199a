"""A store node: SeaweedFS if it is the only one, and otherwise Ceph."""

from pathlib import Path

from kinmul.bundled.ceph import node as ceph_node
from kinmul.bundled.seaweed import node as seaweed_node
from kinmul.bundled.store_folders import require_usable
from kinmul.config import Config, Node


def run(config: Config, node: Node, directory: Path) -> None:
    (directory / "ready").unlink(missing_ok=True)
    require_usable(config, directory)
    (ceph_node if config.runs_ceph else seaweed_node).run(config, node, directory)
