"""What each store node says about its own daemons, to the other nodes and to `kinmul doctor`.

Ceph's manager would gather most of this, but its figures are seconds old, and it needs a quorum. An emptied
node must also be able to ask when there is none.
"""

import contextlib
import json
import socket
import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import httpx
import msgspec

from kinmul.bundled.ceph.programs import OFFSETS, RUN
from kinmul.config import Config, Node
from kinmul.supervision.credentials import Credentials, issue

ANSWER_S = 2


class Group(msgspec.Struct, frozen=True):
    """A placement group, as the OSD that is its primary sees it."""

    id: str
    states: frozenset[str]  # Ceph's own words, such as active, clean and degraded
    epoch: int
    acting: tuple[int, ...]  # the OSDs that take its writes
    stored_bytes: int = 0
    degraded: int = 0  # copies that are missing
    unfound: int = 0  # objects of which no running OSD has the newest version
    up: tuple[int, ...] = ()  # the running OSDs on which it belongs, whether or not they have it yet

    @property
    def pool(self) -> str:
        return self.id.partition(".")[0]

    @property
    def number(self) -> int:
        return int(self.id.partition(".")[2], 16)


class Heard(msgspec.Struct, frozen=True, array_like=True):
    """The IDs of another node's last two starts. See seals.py."""

    last: str
    before: str = ""


class Report(msgspec.Struct, frozen=True, kw_only=True):
    in_use: bool = False
    start: str = ""  # the ID of this start of the node
    heard: dict[str, Heard] = {}  # by the other nodes' names, if it is a keeper
    key: str = ""  # the fingerprint of the store's key in its configuration; see keys.py
    withdrawn_keys: tuple[str, ...] = ()
    waiting_for: str = ""  # why the node does not start its monitor or its OSD
    empty: bool = True
    in_doubt: bool = False  # its folder may be an old copy, and has not been compared with the others yet
    monitor_version: int = 0  # how far its monitor had come before it was started, until it has joined
    testimony: str = ""  # that it was in service to the end, while it is in doubt; see maps.py
    # See pairs.py for these six:
    monitor_epoch: int = 0  # of the newest map of the OSDs that its monitor had, as `monitor_version`
    disk_epoch: int = 0  # of the newest one that its OSD had; 0 until the disk was searched
    had_caught_up: bool = False  # by that map
    has_last_mark: bool | None = None  # or its stamp; None until a search and the ledger's answer
    absent: dict[str, int] = {}
    admitted: int = 0  # its own absence, once it has passed that test; its monitor then learns more
    monitor_started: bool = False
    quorum: int = 0  # how many monitors are in a quorum with its own, that one included
    leads: bool = False
    osd_epoch: int = 0  # 0 unless its OSD is up
    groups: tuple[Group, ...] = ()
    used_bytes: int = 0
    disk_bytes: int = 0  # of objects, that it could hold if its filesystem held nothing else
    capacity_bytes: int = 0  # that it can hold as things are
    erasing: bool = False  # it has stopped its OSD for that, or is about to
    unerased_s: float = 0  # since it last erased
    disk_wait_s: float = 0  # for how long its disk has lately kept writes waiting

    @property
    def votes(self) -> bool:
        return self.quorum > 0


def of_daemons() -> Report:
    """The part of this node's report that its daemons know. The node's folder must be the current one."""
    monitor, osd = _ask("monitor", "mon_status"), _ask("osd", "status")
    votes = monitor.get("state") in ("leader", "peon")
    report = Report(quorum=len(monitor["quorum"]) if votes else 0, leads=monitor.get("state") == "leader")
    if osd.get("state") != "active":
        return report
    held = _ask("osd", "dump_pgstate_history").get("pgs", [])
    groups = (_group(each["pg"]) for each in held if "/Primary" in each["currently"])
    objects = _ask("osd", "perf dump", logger="bluestore", counter="bluestore_allocated").get("bluestore", {})
    index = _ask("osd", "perf dump", logger="bluefs").get("bluefs", {})
    used = objects.get("bluestore_allocated"), index.get("db_used_bytes"), index.get("slow_used_bytes")
    return msgspec.structs.replace(
        report,
        osd_epoch=osd["newest_map"],
        groups=tuple(filter(None, groups)),
        used_bytes=sum(filter(None, used)),
    )


def waiting_requests(longer_than_s: float) -> int:
    """How many of its requests to the OSDs this node's gateway has been waiting on for so long."""
    return sum(each["age"] > longer_than_s for each in _ask("gateway", "objecter_requests").get("ops", []))


def configure_gateway(setting: str, value: int) -> bool:
    """Changes a setting of this node's gateway until it is restarted. Returns whether it has confirmed."""
    return "success" in _ask("gateway", "config set", var=setting, val=[str(value)])


def _group(name: str) -> Group | None:
    if "state" not in (group := _ask("osd", "pg", cmd="query", pgid=name)):
        return None
    sums = group["info"]["stats"]["stat_sum"]
    counts = sums["num_bytes"], sums["num_objects_degraded"], sums["num_objects_unfound"]
    states = frozenset(group["state"].split("+"))
    return Group(name, states, group["epoch"], tuple(group["acting"]), *counts, tuple(group["up"]))


def _ask(part: str, command: str, **arguments: object) -> Any:
    """What `ceph daemon` would print, without the half second that it takes to start; or nothing."""
    with contextlib.suppress(OSError, ValueError), socket.socket(socket.AF_UNIX) as daemon:
        daemon.settimeout(ANSWER_S)
        daemon.connect(f"{RUN / part}.socket")
        daemon.sendall(json.dumps({"prefix": command, **arguments}).encode() + b"\0")
        with daemon.makefile("rb") as answer:
            return json.loads(answer.read(int.from_bytes(answer.read(4))))
    return {}


def of_all(config: Config) -> dict[Node, Report]:
    """Asks every store node once, from any machine that has the whole configuration."""
    nodes = config.nodes_of("store")
    with tempfile.TemporaryDirectory() as folder:
        survey = Survey(nodes, issue(config, nodes[0], Path(folder), "ceph"))
    with contextlib.closing(survey):
        return survey.reports()


class Survey:
    def __init__(self, nodes: Sequence[Node], credentials: Credentials) -> None:
        self._nodes, self._threads = nodes, ThreadPoolExecutor(len(nodes))
        trust = credentials.context(server=False)
        self._http = httpx.Client(verify=trust, timeout=2 * ANSWER_S, trust_env=False)

    def reports(self) -> dict[Node, Report]:
        """Of the nodes that answer. Each is made after this call began."""
        answers = zip(self._nodes, self._threads.map(self._report, self._nodes), strict=True)
        return {node: report for node, report in answers if report}

    def close(self) -> None:
        self._threads.shutdown()
        self._http.close()

    def _report(self, node: Node) -> Report | None:
        with contextlib.suppress(httpx.HTTPError):
            answer = self._http.get(f"https://{node.host}:{node.port + OFFSETS['report']}")
            return msgspec.json.decode(answer.raise_for_status().content, type=Report)
        return None
