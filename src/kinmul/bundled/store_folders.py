"""Telling which kind of store made a node's folder."""

from pathlib import Path

from kinmul.bundled.ceph.programs import require_installed
from kinmul.config import Config
from kinmul.supervision.children import NodeFailed


def require_usable(config: Config, directory: Path) -> None:
    """Refuses, and changes nothing, if the folder holds another kind of store."""
    data = directory / "data"
    of_one_node = any((data / name).exists() for name in ("objects", "volumes", "converting"))
    if (data / "names").exists() or (config.runs_ceph and of_one_node):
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
