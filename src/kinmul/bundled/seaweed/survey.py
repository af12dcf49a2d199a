"""The state of the node, read from SeaweedFS's status pages."""

import time
from typing import NamedTuple

import httpx
import msgspec

from kinmul.bundled.seaweed.disk import Disk, usable_bytes, volume_bytes
from kinmul.bundled.seaweed.programs import OFFSETS, Seaweed
from kinmul.config import Node, StoreSettings
from kinmul.supervision.polling import Poll

EVERY_S = 0.1
ANSWER_S = 2
STILL_FULL_S = 30  # after a full node's last answer
MARGIN = 0.02  # of the store, for what is written between two measurements


class Volume(msgspec.Struct, rename="pascal"):
    id: int
    size: int
    deleted_byte_count: int
    read_only: bool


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
    def __init__(self, node: Node, seaweed: Seaweed, disk: Disk, settings: StoreSettings) -> None:
        self._node, self._disk, self._settings, self._full_until = node, disk, settings, 0.0
        trust = seaweed.credentials.context(server=False)
        self._http = httpx.Client(verify=trust, timeout=ANSWER_S, trust_env=False)
        self.report = Poll(self._report, EVERY_S)
        self.listed = Poll(self._listed, EVERY_S)

    def close(self) -> None:
        self.report.stop()
        self.listed.stop()

    def is_full(self) -> bool:
        """A full node that is too busy to answer must not open the store to more writes."""
        return time.monotonic() < self._full_until

    def room(self) -> tuple[int, int, int] | None:
        """The bytes of objects that its disk could hold, that the store could, and that it can take now."""
        if not (report := self.report.value) or report.disk_bytes <= 0:  # or it cannot tell
            return None
        margin = int(report.capacity_bytes * MARGIN)
        free = 0 if self.is_full() else max(0, report.room_bytes - margin)
        return report.disk_bytes, max(0, report.capacity_bytes - margin), free

    def _report(self) -> NodeReport:
        status = msgspec.json.decode(self._get("volume", "status").content, type=_Status)
        disk, volumes = next(iter(status.disk_statuses), _Disk()), status.volumes or []
        limit = volume_bytes(disk.all, self._settings)
        room, empty = usable_bytes(disk.free + self._disk.log_bytes(), limit), usable_bytes(disk.all, limit)
        if self._settings.capacity_bytes:
            room = min(room, self._settings.capacity_bytes - sum(volume.size for volume in volumes))
        full = room <= 0
        self._full_until = time.monotonic() + STILL_FULL_S if full else 0
        return NodeReport(volumes, disk.free, full, room, empty)

    def _listed(self) -> bool | None:
        """Whether the master counts on the volume server, or None until the master has started."""
        if not self._get("master", "cluster/status").json().get("IsLeader"):
            return None
        places = self._get("master", "dir/status").json()["Topology"]["DataCenters"] or []
        return any(rack["DataNodes"] for place in places for rack in place["Racks"] or [])

    def _get(self, part: str, path: str) -> httpx.Response:
        node = self._node
        return self._http.get(f"https://{node.host}:{node.port + OFFSETS[part]}/{path}").raise_for_status()
