"""Ends the lease of a leader early if both its supervisor and its PostgreSQL have fallen silent.

Either alone may be slow on a sound node, and then the lease runs its course. Silence is counted in this
node's own polls of etcd, so a starved machine or an election in etcd accuses nobody. All that follows is as
if the lease had expired. See journal/quick-failovers.md.
"""

import logging
import secrets
import threading
import time
from collections.abc import Callable

from kinmul.bundled.postgres import patroni
from kinmul.bundled.postgres.etcd import Etcd
from kinmul.config import Config, Node
from kinmul.errors import Unavailable
from kinmul.ledger.replicas import positions

log = logging.getLogger(__name__)

POLL_S = 0.25
SILENT_POLLS = 6
_BEATS = "/kinmul/beats/"  # for each node that has led under its present lease: that lease, and a token


def beat(etcd: Etcd, name: str, lease: str) -> None:
    """The leader's supervisor shows that it runs."""
    etcd.put(_BEATS + name, f"{lease} {secrets.token_hex(4)}", lease)


class Watch:
    def __init__(self, config: Config, name: str, etcd: Etcd) -> None:
        self._config, self._etcd = config, etcd
        self._others = [node for node in config.nodes_of("ledger") if node.name != name]
        self.answers = {node.name: 0 for node in self._others}  # of each one's PostgreSQL, so far
        self._signs: tuple[str, int, str | None] | None = None  # the leader, its answers and its beat
        self._silent_polls = 0

    def run(self, depose: Callable[[str], None]) -> None:
        for node in self._others:
            threading.Thread(target=self._listen_to, args=(node,), daemon=True).start()
        while True:
            time.sleep(POLL_S)
            try:
                if leader := self.poll():
                    depose(leader)
            except Unavailable:
                self._signs = None

    def poll(self) -> str | None:
        """Returns the leader if it has just ended that one's lease."""
        if (leader := patroni.leader(self._etcd)) is None or leader not in self.answers:
            self._signs = None
            return None
        last_beat = self._etcd.read(_BEATS).get(leader)
        before, self._signs = self._signs, (leader, self.answers[leader], last_beat)
        self._silent_polls = self._silent_polls + 1 if self._signs == before else 0
        if not last_beat or self._silent_polls < SILENT_POLLS:
            return None
        self._etcd.call("lease/revoke", ID=last_beat.split()[0])
        log.warning("%s gives no sign of life, so its lease was ended early", leader)
        return leader

    def _listen_to(self, node: Node) -> None:
        while True:
            if self._leads(node):
                for _ in positions.answers(self._config, node):
                    self.answers[node.name] += 1
                    time.sleep(POLL_S)
                    if not self._leads(node):
                        break
            time.sleep(POLL_S)

    def _leads(self, node: Node) -> bool:
        return (signs := self._signs) is not None and signs[0] == node.name
