"""Each ledger node's lease in etcd, which says that it is alive and whether its disk holds data."""

import contextlib
import json
import logging
import secrets
import threading
import time

from kinmul.bundled.postgres import patroni, silence
from kinmul.bundled.postgres.etcd import Etcd
from kinmul.bundled.postgres.server import Server
from kinmul.errors import Unavailable
from kinmul.supervision import history

log = logging.getLogger(__name__)

# For each live node: "data", "emptied", "new" or "damaged", then the ID of its run, then any damage.
PREFIX = "/kinmul/leases/"
_RUNS = "/kinmul/runs/"  # the ID of each node's latest run, which outlasts its lease
_ALL_EMPTY = "/kinmul/all-empty"  # the leases' values at a moment when no node held data
_LEASE_S = 4


def disks(etcd: Etcd) -> dict[str, str]:
    """What the disk of each live node holds."""
    return {name: value.partition(" ")[0] for name, value in etcd.read(PREFIX).items()}


class Lease:
    """Renews this node's lease from a thread, and deposes a primary whose lease has expired.

    Patroni's own lease cannot be under 20 s. A shorter one is safe, because `promotion` relies on no clock.
    """

    def __init__(self, server: Server, etcd: Etcd) -> None:
        self.run = secrets.token_hex(8)
        self.previous_run: str | None = None  # as etcd had it
        self.value = ""  # empty until etcd has it, and this run's ID too
        self.expired = threading.Event()  # so the others may have taken this node for dead
        self._server, self._etcd, self._name = server, etcd, server.node.name
        self._held: tuple[str, float] | None = None  # the lease's ID, and its age when it was last renewed
        self._renewed = threading.Event()
        threading.Thread(target=self._keep, daemon=True).start()
        threading.Thread(target=self._follow_renewals, daemon=True).start()
        watch = silence.Watch(server.config, self._name, etcd.for_one_thread())
        threading.Thread(target=watch.run, args=(self._depose_if_expired,), daemon=True).start()

    def all_are_empty(self) -> bool:
        """Whether no other node holds data either, or none did at some moment of this run.

        A node that sees this exits and its lease expires, so it first records what it saw for the others.
        """
        values = self._etcd.read(PREFIX)
        others = (node.name for node in self._server.config.nodes_of("ledger") if node.name != self._name)
        if not any(values.get(name, "data").startswith(("data", "damaged")) for name in others):
            self._etcd.put(_ALL_EMPTY, "\n".join(values.values()))
            return True
        return self.value in self._etcd.read(_ALL_EMPTY).get("", "").splitlines()

    def _keep(self) -> None:
        settings = json.dumps(patroni.shared_settings(self._server.config))
        while True:
            with contextlib.suppress(Unavailable):
                self._etcd.put(patroni.CONFIG_KEY, settings)  # etcd may be new
                latest = self._etcd.read(_RUNS).get(self._name)
                if self._etcd.swap({_RUNS + self._name: latest}, {_RUNS + self._name: self.run}):
                    self.previous_run = self.previous_run or latest
                    self._renew_until_expired(self._etcd.call("lease/grant", TTL=_LEASE_S)["ID"])
                    self.expired.set()
            time.sleep(0.1)

    def _renew_until_expired(self, lease: str) -> None:
        """Asks nothing else of etcd, since each further call would bring the expiry nearer."""
        etcd, granted, written = self._etcd.for_one_thread(), time.monotonic(), ""
        while True:
            with contextlib.suppress(Unavailable):
                if int(etcd.call("lease/keepalive", ID=lease)["result"].get("TTL", 0)) <= 0:
                    return
                if (value := self._describe()) != written:
                    etcd.put(PREFIX + self._name, value, lease)
                    self.value = written = value
                self._held = lease, time.monotonic() - granted
                self._renewed.set()
            time.sleep(0.4)

    def _follow_renewals(self) -> None:
        """After each, the leader gives a sign of life, and the others see whether it still has a lease."""
        etcd = self._etcd.for_one_thread()
        while self._renewed.wait() and self._held:
            self._renewed.clear()
            lease, age_s = self._held
            with contextlib.suppress(Unavailable):
                if (leader := patroni.leader(etcd)) == self._name:
                    silence.beat(etcd, self._name, lease)
                elif leader and age_s > _LEASE_S:  # in a new etcd, the others need time to get their leases
                    self._depose_if_expired(leader)

    def _describe(self) -> str:
        server = self._server
        if server.has_data:
            return f"data {self.run}"
        if loss := server.first_loss():
            return f"damaged {self.run} {loss}"
        has_held_data = history.held_data(server.config, server.node, server.directory)
        return f"{'emptied' if has_held_data else 'new'} {self.run}"

    def _depose_if_expired(self, leader: str) -> None:
        if patroni.depose(self._etcd, leader, unless=PREFIX + leader):
            log.warning("%s has fallen silent, and is deposed", leader)
