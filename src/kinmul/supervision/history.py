"""Telling a node's first start from a start on an emptied folder, by a marker kept outside that folder."""

import contextlib
import os
import re
from pathlib import Path

from kinmul import disks
from kinmul.config import Config, Node
from kinmul.supervision.children import NodeFailed
from kinmul.supervision.private_files import write_private


def held_data(config: Config, node: Node, directory: Path) -> Path | None:
    """The marker that says this node has held data, if there is one."""
    return next((marker for marker in _markers(config, node, directory) if marker.exists()), None)


def record(config: Config, node: Node, directory: Path) -> None:
    """Notes that the node holds data. Call it once its files are durable, and before it confirms anything."""
    if held_data(config, node, directory):
        return
    markers = _markers(config, node, directory)
    for marker in markers:
        try:
            marker.parent.mkdir(parents=True, exist_ok=True)
            marker.write_text(f"{node.name} keeps data in {directory.resolve()}\n")
        except OSError:
            continue
        disks.sync(marker, marker.parent)
        return
    raise NodeFailed(f"cannot write {markers[0]} or {markers[1]}; make one of their folders writable")


def last_count(config: Config, node: Node, directory: Path) -> int:
    """What `record_count` was last given, or 0."""
    marker = held_data(config, node, directory)
    found = marker and re.search(r"^count (\d+)$", marker.read_text(errors="replace"), re.MULTILINE)
    return int(found[1]) if found else 0


def record_count(config: Config, node: Node, directory: Path, count: int) -> None:
    """Notes how far a node that holds data has come, so that an old copy of its folder can be recognised."""
    if marker := held_data(config, node, directory):
        write_private(marker, f"{node.name} keeps data in {directory.resolve()}\ncount {count}\n")


def refuse_if_emptied(config: Config, node: Node, directory: Path) -> None:
    """Call it when the node has no data and no replica to catch up from."""
    if marker := held_data(config, node, directory):
        raise NodeFailed(
            f"{node.name} has held data, but {directory} was emptied and there is no replica to catch up "
            f"from. Put its disk back, or use `kinmul restore` on a fresh cluster. To give the data up and "
            f"start empty, delete {marker}"
        )


def outside(config: Config, node: Node, directory: Path, kind: str) -> Path:
    """A place for a file of this kind that outlives the node's folder."""
    beside, in_state = _markers(config, node, directory, kind)
    if os.access(beside.parent, os.W_OK):
        return beside
    with contextlib.suppress(OSError):  # writing the file will tell
        in_state.parent.mkdir(parents=True, exist_ok=True)
    return in_state


def _markers(config: Config, node: Node, directory: Path, kind: str = "held-data") -> tuple[Path, Path]:
    """Beside the node's folder, or with the user's own state where that cannot be written."""
    name = f".{node.name}.{config.cluster_id}.{kind}"
    state = Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"))
    return directory.absolute().parent / name, state / "kinmul" / name
