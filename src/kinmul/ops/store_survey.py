"""The state of the store's nodes, read from SeaweedFS's status pages."""

import logging
import threading
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Generic, NamedTuple, TypeVar

import httpx
import msgspec

from kinmul.config import Node, StoreSettings
from kinmul.errors import Unavailable
from kinmul.ops.seaweed import OFFSETS, Seaweed
from kinmul.ops.store_disk import usable_bytes, volume_bytes

log = logging.getLogger(__name__)

T = TypeVar("T")
ANSWER_S = 2  # a node that takes longer counts as away, which costs it no more than new writes
BRIEF_ABSENCE_S = 10
STILL_FULL_S = 30  # after a full node's last answer
MARGIN = 0.02  # of the store, for what is written between two measurements


class Poll(Generic[T]):
    """Asks again and again, in a thread of its own. `value` is None unless the last attempt was answered."""

    def __init__(self, ask: Callable[[], T], every_s: float, *, once: bool = False) -> None:
        self.value: T | None = None
        threading.Thread(target=self._run, args=(ask, every_s, once), daemon=True).start()

    def _run(self, ask: Callable[[], T], every_s: float, once: bool) -> None:
        while not (once and self.value):
            try:
                self.value = ask()
            except (httpx.HTTPError, Unavailable):
                self.value = None
            except Exception as error:  # if this thread ended, its last answer would stand for ever
                log.warning("an answer could not be read: %r", error)
                self.value = None
            time.sleep(every_s)


class Absence:
    """Tells a node that was away from one that was too busy to answer.

    Comparing the copies can take many minutes under load, and nothing is compacted meanwhile. A node that
    only stalled lacks no object, since a write is confirmed by both copies or not at all. It may have missed
    deletions, whose bytes are then erased as nameless. A node that restarts compares the copies itself.
    """

    def __init__(self) -> None:
        self._since: float | None = None

    def is_long(self, now: float, *, everyone: bool) -> bool:
        """Whether some node has been missing for long, or had been until this look."""
        since = now if self._since is None else self._since
        self._since = None if everyone else since
        return now - since > BRIEF_ABSENCE_S


class Volume(msgspec.Struct, rename="pascal"):
    id: int
    collection: str  # empty for SeaweedFS's own logs
    size: int
    deleted_byte_count: int
    read_only: bool
    read_only_can_delete: bool


class _Disk(msgspec.Struct):
    all: int = 0
    free: int = 0


class _Status(msgspec.Struct, rename="pascal"):
    disk_statuses: list[_Disk]
    volumes: list[Volume] | None


class NodeReport(NamedTuple):
    volumes: list[Volume]
    free_bytes: int
    full: bool
    room_bytes: int  # that it can take before it is full
    disk_bytes: int  # the same, if its disk were empty

    @property
    def capacity_bytes(self) -> int:
        return self.room_bytes + sum(volume.size for volume in self.volumes)


class Survey:
    def __init__(self, seaweed: Seaweed, settings: StoreSettings) -> None:
        self.every_s = 0.1 * len(seaweed.nodes)  # so each node answers ten times a second
        self._settings = settings
        self._full_until = dict.fromkeys(seaweed.nodes, 0.0)
        trust = seaweed.credentials.context(server=False)
        self._http = httpx.Client(verify=trust, timeout=ANSWER_S, trust_env=False)
        self._reports = {node: Poll(partial(self._report, node), self.every_s) for node in seaweed.nodes}
        self._masters = {node: Poll(partial(self._listed, node), self.every_s) for node in seaweed.masters}
        self._led = [Poll(partial(self._has_leader, node), self.every_s) for node in seaweed.masters]

    def reports(self) -> dict[Node, NodeReport]:
        """Of the volume servers that answer."""
        return {node: report for node, poll in self._reports.items() if (report := poll.value)}

    def any_full(self) -> bool:
        """A full node that is too busy to answer must not open the store to more writes."""
        return time.monotonic() < max(self._full_until.values())

    def room(self, copies: int) -> tuple[int, int, int] | None:
        """The bytes of objects that its disks could hold, that the store could, and that it can take now.

        Writes are spread evenly over the nodes that answer, and one full node closes the store. So every
        node counts as the one with the least.
        """
        reports = [report for report in self.reports().values() if report.disk_bytes > 0]  # or it cannot tell
        if len(reports) < copies:
            return None
        disks = min(report.disk_bytes for report in reports) * len(self._reports) // copies
        capacity = min(report.capacity_bytes for report in reports) * len(self._reports) // copies
        free = min(report.room_bytes for report in reports) * len(reports) // copies
        margin = int(capacity * MARGIN)
        return disks, max(0, capacity - margin), 0 if self.any_full() else max(0, free - margin)

    def leader(self) -> tuple[Node | None, set[Node]]:
        """The leading master if there is just one, and the volume servers that it counts on."""
        leaders = [(node, known) for node, poll in self._masters.items() if (known := poll.value) is not None]
        return leaders[0] if len(leaders) == 1 else (None, set())

    def all_masters_vote(self) -> bool:
        """A master that was away does not until the leader calls it again, which can take ten seconds."""
        return all(poll.value for poll in self._led)

    def copies(self) -> Counter[int]:
        return Counter(volume.id for report in self.reports().values() for volume in report.volumes)

    def _report(self, node: Node) -> NodeReport:
        status = msgspec.json.decode(self._get(node, "volume", "status").content, type=_Status)
        disk, volumes = next(iter(status.disk_statuses), _Disk()), status.volumes or []
        limit = volume_bytes(disk.all, self._settings)
        room, empty = usable_bytes(disk.free, limit), usable_bytes(disk.all, limit)
        if self._settings.capacity_bytes:
            room = min(room, self._settings.capacity_bytes - sum(volume.size for volume in volumes))
        full = room <= 0
        self._full_until[node] = time.monotonic() + STILL_FULL_S if full else 0
        return NodeReport(volumes, disk.free, full, room, empty)

    def _has_leader(self, master: Node) -> bool:
        return bool(self._get(master, "master", "cluster/status").json().get("Leader"))

    def _listed(self, master: Node) -> set[Node] | None:
        if not self._get(master, "master", "cluster/status").json().get("IsLeader"):
            return None
        places = self._get(master, "master", "dir/status").json()["Topology"]["DataCenters"] or []
        names = {place["Id"] for place in places if any(rack["DataNodes"] for rack in place["Racks"] or [])}
        return {node for node in self._reports if node.name in names}

    def _get(self, node: Node, part: str, path: str) -> httpx.Response:
        return self._http.get(f"https://{node.host}:{node.port + OFFSETS[part]}/{path}").raise_for_status()
