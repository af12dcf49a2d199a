"""The last word before Patroni promotes a standby: does it hold every commit that was ever confirmed?

A confirmed commit lies on a majority of the nodes. So the candidate must be level with enough nodes to meet
any majority, and they must have stopped following the old primary, which can then confirm nothing more.
A node that has restarted and not caught up since may have an old disk, so it takes one witness more.
"""

import contextlib
import sys
import threading
import time
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from kinmul.config import Config, Node, load
from kinmul.errors import Unavailable
from kinmul.launch.replication import patroni, presence
from kinmul.launch.replication.credentials import Credentials
from kinmul.launch.replication.etcd import Etcd
from kinmul.ledger import positions

CONFIG_FILE = "promotion.toml"

_PATIENCE_S = 600
_POLL_S = 0.1
_CANCEL_S = 5


@dataclass(frozen=True)
class Witness:
    position: tuple[int, int]
    suspect: bool


EMPTY = Witness((0, 0), suspect=True)


def choose(candidate: str, witnesses: Mapping[str, Witness], nodes: int, standbys: int) -> str | None:
    """Who may be promoted, the candidate if it is level with the best; None while there is no telling."""
    quorum = nodes - standbys
    trusted = sum(not witness.suspect for witness in witnesses.values())
    if candidate not in witnesses or (trusted < quorum and len(witnesses) <= quorum):
        return None
    return max(witnesses, key=lambda name: (witnesses[name].position, name == candidate))


class _Hearing:
    """Asks each node from a thread of its own, so that a frozen one delays nothing."""

    def __init__(self, config: Config, candidate: Node, etcd: Etcd) -> None:
        self._config, self._candidate, self._etcd = config, candidate, etcd
        self._heard: dict[str, Witness | None] = {}
        for node in config.nodes_of("ledger"):
            threading.Thread(target=self._listen, args=(node,), daemon=True).start()

    def witnesses(self) -> dict[str, Witness]:
        empty = {name: EMPTY for name, disk in presence.disks(self._etcd).items() if disk != "data"}
        return empty | {name: witness for name, witness in self._heard.copy().items() if witness}

    def _listen(self, node: Node) -> None:
        own = f"{self._candidate.host}:{self._candidate.port}"
        while True:
            standby = positions.standby(self._config, node)
            if standby and (node == self._candidate or standby.sources <= {own}):
                self._heard[node.name] = Witness(standby.position, standby.suspect)
            else:
                self._heard[node.name] = None
            time.sleep(_POLL_S)


def main(directory: Path, name: str) -> None:
    config = load(directory / CONFIG_FILE)
    nodes = {node.name: node for node in config.nodes_of("ledger")}
    etcd = Etcd(config.nodes_of("etcd"), Credentials.within(directory))
    hearing = _Hearing(config, nodes[name], etcd)
    began = reported = time.monotonic()
    while time.monotonic() - began < _PATIENCE_S:
        time.sleep(_POLL_S)
        with contextlib.suppress(Unavailable):
            witnesses = hearing.witnesses()
            chosen = choose(name, witnesses, len(nodes), patroni.standbys_needed(config))
            if patroni.leader(etcd) != name:
                # Patroni is about to end this process. Failing first would bar us from elections for 20 s.
                time.sleep(_CANCEL_S)
                sys.exit(f"{name} is no longer the leader")
            if chosen == name:
                return
            if chosen:
                print(f"{name} is behind {chosen}, and makes way for it", file=sys.stderr)
                if not patroni.make_way(etcd, name, chosen):
                    sys.exit(1)
                continue
            if time.monotonic() - reported > 10:
                reported, absent = time.monotonic(), ", ".join(sorted(nodes.keys() - witnesses.keys()))
                print(f"no primary until {absent} is back, on an empty disk if need be", file=sys.stderr)
    sys.exit(f"too few nodes answered in {_PATIENCE_S} s")


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
