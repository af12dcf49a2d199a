"""Which ledger nodes are alive and what their disks hold, on leases far shorter than Patroni allows."""

import contextlib
import json
import logging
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

_PREFIX = "/kinmul/present/"
_LEASE_S = 4
_BEAT_S = 0.4


def disks(etcd: Etcd) -> dict[str, str]:
    """The `Disk` of each node that is alive."""
    return etcd.read(_PREFIX)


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
        self._announced: Disk | None = None
        self._leased_at = 0.0
        threading.Thread(target=self._run, daemon=True).start()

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
        if (now := disk(self._server)) != self._announced:
            self._etcd.put(_PREFIX + self._server.node.name, now, self._lease)
            self._announced = now

    def _depose_silent_leader(self) -> None:
        if time.monotonic() - self._leased_at < _LEASE_S:
            return  # in a new etcd the others may not have announced themselves yet
        leader = patroni.leader(self._etcd)
        if leader and self._etcd.delete_if(patroni.LEADER_KEY, leader, absent=_PREFIX + leader):
            log.warning("%s has been silent for %d s, and is deposed", leader, _LEASE_S)
