"""A store node: SeaweedFS if it is the only one, and otherwise Ceph."""

from pathlib import Path

from kinmul.config import Config, Node
from kinmul.ops.ceph import node as ceph_node
from kinmul.ops.ceph.programs import require_installed
from kinmul.ops.children import NodeFailed
from kinmul.ops.seaweed import node as seaweed_node


def run(config: Config, node: Node, directory: Path) -> None:
    (directory / "ready").unlink(missing_ok=True)
    require_usable(config, directory)
    (ceph_node if config.runs_ceph else seaweed_node).run(config, node, directory)


def require_usable(config: Config, directory: Path) -> None:
    """Refuses, and changes nothing, if the folder holds another kind of store."""
    data = directory / "data"
    if (data / "names").exists() or (config.runs_ceph and (data / "volumes").exists()):
        raise NodeFailed(
            f"{directory} was made by an earlier kinmul, or for a single store node, and this store cannot "
            "read it; nothing was changed. Run `kinmul backup` with that version and configuration, and then "
            "`kinmul restore` into a new cluster"
        )
    if config.runs_ceph:
        require_installed()
    elif (data / "osd").exists():
        raise NodeFailed(
            f"{directory} belongs to a replicated store; list all its nodes, or use another --dir"
        )
