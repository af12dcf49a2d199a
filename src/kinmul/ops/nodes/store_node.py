"""A store node: a folder if it is the only one, and otherwise Ceph."""

from pathlib import Path

from kinmul.bundled.ceph import node as ceph_node
from kinmul.bundled.folder import node as folder_node
from kinmul.bundled.store_folders import require_usable
from kinmul.config import Config, Node


def run(config: Config, node: Node, directory: Path) -> None:
    (directory / "ready").unlink(missing_ok=True)
    require_usable(config, directory)
    (ceph_node if config.runs_ceph else folder_node).run(config, node, directory)
