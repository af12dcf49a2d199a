"""Which ledger nodes are alive and what their disks hold, on leases far shorter than Patroni allows."""

import contextlib
import json
import logging
import secrets
import threading
import time
from typing import Literal

from kinmul.errors import Unavailable
from kinmul.launch import history
from kinmul.launch.postgres import Server
from kinmul.launch.replication import patroni
from kinmul.launch.replication.etcd import Etcd

log = logging.getLogger(__name__)

Disk = Literal["data", "emptied", "new"]

PREFIX = "/kinmul/present/"  # each node's word: its `Disk`, and a token that no other word has
_HOPELESS_KEY = "/kinmul/hopeless"  # the words of a moment at which no node held data
_LEASE_S = 4
_BEAT_S = 0.4


def disks(etcd: Etcd) -> dict[str, str]:
    """The `Disk` of each node that is alive."""
    return {name: _disk_of(word) for name, word in etcd.read(PREFIX).items()}


def _disk_of(word: str) -> str:
    return word.partition(" ")[0]


def disk(server: Server) -> Disk:
    if server.has_data:
        return "data"
    return "emptied" if history.held_data(server.config, server.node, server.directory) else "new"


class Presence:
    """Announces this node from a thread of its own, and deposes a primary that has fallen silent.

    Patroni would wait 20 s. Not waiting is safe, because `promotion` relies on no clock.
    """

    def __init__(self, server: Server, etcd: Etcd) -> None:
        self.lapsed = threading.Event()  # the others may have given this node up for dead
        self._server, self._etcd = server, etcd
        self._lease: str | None = None
        self._word = ""
        self._announced: str | None = None
        self._leased_at = 0.0
        threading.Thread(target=self._run, daemon=True).start()

    def is_hopeless(self) -> bool:
        """Whether every other node lacks data too, or did at some moment since we said that we lack it.

        Whoever sees that leaves, and its word lapses, so it first writes down what it saw for the rest.
        """
        words = self._etcd.read(PREFIX)
        others = {node.name for node in self._server.config.nodes_of("ledger")} - {self._server.node.name}
        if all(name in words and _disk_of(words[name]) != "data" for name in others):
            self._etcd.put(_HOPELESS_KEY, "\n".join(words[name] for name in others))
            return True
        return self._word in self._etcd.read(_HOPELESS_KEY).get("", "").splitlines()

    def _run(self) -> None:
        while True:
            with contextlib.suppress(Unavailable):
                self._announce()
                self._depose_silent_leader()
            time.sleep(_BEAT_S)

    def _announce(self) -> None:
        if self._lease and not self._etcd.renew(self._lease):
            self._lease = self._announced = None
            self.lapsed.set()
        if self._lease is None:
            self._etcd.put(patroni.CONFIG_KEY, json.dumps(patroni.SHARED_SETTINGS))  # etcd may be a new one
            self._lease, self._leased_at = self._etcd.grant(_LEASE_S), time.monotonic()
        if (now := disk(self._server)) != _disk_of(self._word):
            self._word = f"{now} {secrets.token_hex(8)}"
        if self._word != self._announced:
            self._etcd.put(PREFIX + self._server.node.name, self._word, self._lease)
            self._announced = self._word

    def _depose_silent_leader(self) -> None:
        if time.monotonic() - self._leased_at < _LEASE_S:
            return  # in a new etcd the others may not have announced themselves yet
        leader = patroni.leader(self._etcd)
        if leader and self._etcd.delete_if(patroni.LEADER_KEY, leader, absent=PREFIX + leader):
            log.warning("%s has been silent for %d s, and is deposed", leader, _LEASE_S)
