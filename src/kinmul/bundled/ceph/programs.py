"""One node's Ceph: its configuration, its keys, its three daemons and its commands.

Every path is relative to the node's folder, where they all run. A socket's path may have only 107 bytes.
"""

import base64
import contextlib
import hmac
import json
import logging
import math
import os
import re
import shutil
import signal
import socket
import struct
import time
import uuid
from collections.abc import Callable
from pathlib import Path

from kinmul import disks
from kinmul.config import GIB, MIB, Config, Node
from kinmul.net import tls
from kinmul.supervision.children import Child, Children, NodeFailed, tail
from kinmul.supervision.ports import STORE_REPORT
from kinmul.supervision.private_files import write_private

log = logging.getLogger(__name__)

PACKAGES = ("ceph-mon", "ceph-osd", "radosgw")
_TOOLS = (
    "ceph",
    "ceph-bluestore-tool",
    "ceph-kvstore-tool",
    "monmaptool",
    "osdmaptool",
    "rados",
    "radosgw-admin",
)
OFFSETS = {"gateway": 0, "report": STORE_REPORT, "monitor": 2, "osd": 3}  # the OSD takes any of the rest
MONITORS = 3  # the first store nodes run one each
COPIES, FEWEST_COPIES = 3, 2
COMMAND_S = 30
RESTART_AFTER_S = 2
FAILS_AGAIN_S = 120  # a daemon that fails twice within this time may have damaged files
CLOCK_STEP_S = 5  # a smaller step back costs less than a restart
RUN = Path("run")

_SETTINGS: dict[str, object] = {
    "keyring": "run/keyring",
    "run_dir": "run",
    "crash_dir": "run",
    "admin_socket": "",
    "log_file": "",
    "mon_cluster_log_file": "",
    "ms_bind_msgr1": False,
    "auth_allow_insecure_global_id_reclaim": False,
    "osd_pool_default_size": COPIES,
    "osd_pool_default_min_size": FEWEST_COPIES,
    "osd_pool_default_pg_autoscale_mode": "off",  # it needs a manager, and there is none
    "mon_mgr_mkfs_grace": 10**9,  # or the monitors commit a complaint about that every second
    # By its size, a small disk would be drawn too rarely, and some placement groups would get only two OSDs.
    "osd_crush_initial_weight": 1,
    "mon_max_pg_per_osd": 10_000,  # the first three nodes of a large store hold all groups until more are up
    "osd_scrub_auto_repair": True,
    # A request must get past a silent node within 10 s. It waits until the monitors have a new quorum, an OSD
    # has reported the silence, and the silent OSD's read lease has run out. Ceph's own timers take over 20 s.
    "osd_heartbeat_interval": 1,
    "osd_heartbeat_grace": 3,
    "mon_osd_adjust_heartbeat_grace": False,
    "osd_mon_report_interval": 0,
    "osd_pool_default_read_lease_ratio": 0.4,
    "mon_lease": 2,
    "mon_lease_renew_interval_factor": 0.25,
    "mon_lease_ack_timeout_factor": 1.25,
    "mon_accept_timeout_factor": 1,
    "mon_election_timeout": 1,
    "mon_tick_interval": 1,
    "paxos_propose_interval": 0.1,
    "mon_client_ping_interval": 0.5,
    "mon_client_ping_timeout": 2.5,
    "mon_client_hunt_interval": 0.5,
    "mon_client_hunt_interval_max_multiple": 3,
    "ms_max_backoff": 1,
    # Without these two, one cut link between two nodes stops the whole store.
    "mon_election_default_strategy": 3,  # by connectivity
    "mon_osd_min_down_reporters": 1,
    "osd_max_markdown_count": 1000,  # or an OSD exits when it has been given up 6 times in 10 minutes
    "mon_data_avail_crit": 0,  # or a monitor exits on a nearly full disk, and then nothing can be deleted
    "osd_max_backfills": 8,
    "osd_recovery_max_active": 16,
    "osd_async_recovery_min_cost": 1 << 40,  # so an OSD that is catching up counts for new writes at once
    "osd_recovery_sleep_hdd": 0,  # virtual disks claim to rotate, and each object would cost 0.1 s
    # Or a node would get new copies far faster than it drops those that have moved away.
    **{f"osd_delete_sleep_{disk}": 0 for disk in ("hdd", "hybrid", "ssd")},
    "osd_memory_target": GIB,
    "bdev_aio_max_queue_depth": 128,  # at 1024, some thirty nodes use up a machine's fs.aio-max-nr
    "bluestore_prefer_deferred_size_hdd": 0,  # or small objects pass through a log, which is not erased
    "bluestore_volume_selection_policy": "fit_to_fast",  # the index stays in its own file until that is full
    "bluestore_rocksdb_options_annex": f"write_buffer_size={32 * MIB},max_total_wal_size={64 * MIB}",
    "rgw_enable_apis": "s3",
    "rgw_thread_pool_size": 64,
    # Only the gateways cache users and buckets, and briefly. A command that did would wait for each of them.
    "rgw_cache_enabled": False,
    "rgw_cache_expiry_interval": 3,
    "rgw_num_control_oids": 1,
    "rgw_bucket_quota_ttl": 0,  # exact, until `bucket.QuotaCache` has seen that there is ample room
    "rgw_dynamic_resharding": False,  # it blocks writes
    "rgw_enable_lc_threads": False,
    "rgw_enable_quota_threads": False,
    # An object in several parts leaves some behind for ever if its gateway dies while writing it.
    "rgw_max_chunk_size": 64 * MIB,
    "rgw_put_obj_min_window_size": 64 * MIB,
    "objecter_inflight_op_bytes": 0,  # no limit, since every read counts as a whole part
    "rgw_gc_max_objs": 1,
    "rgw_gc_obj_min_wait": 300,
    "rgw_gc_processor_period": 300,
    "rgw_lc_max_objs": 1,
    "rgw_reshard_num_logs": 1,
    "rgw_data_log_num_shards": 1,
    "debug_rgw": "0/0",  # or every signed URL is logged
    "debug_rocksdb": "1/1",
}
_LAST_OFFSET = 7  # the ninth port is the single store's alone, and firewalls need not open it
_LINKS = ("cluster", "service", "client", "mon_cluster", "mon_service", "mon_client")


class CommandFailed(NodeFailed):
    """It ended with an error, or was not answered in time."""


def require_installed() -> None:
    if missing := [name for name in (*PACKAGES, *_TOOLS) if not shutil.which(name)]:
        raise NodeFailed(
            f"a replicated store runs on Ceph, and {missing[0]} is not installed here; on Debian or Ubuntu, "
            f"run `apt-get install --no-install-recommends {' '.join(PACKAGES)}`"
        )


def number(node: Node) -> int:
    """Of its OSD. It is taken from the name, so that it stays when another node leaves the list."""
    if not (match := re.fullmatch(r"store-(0|[1-9]\d*)", node.name)):
        raise NodeFailed(
            f"the nodes of a replicated store are named store-0, store-1 and so on, not {node.name}"
        )
    return int(match[1])


def has_monitor(node: Node) -> bool:
    return number(node) < MONITORS


def secret(config: Config, purpose: str) -> bytes:
    """Every node derives the same, so there is nothing more to hand out."""
    return hmac.digest(config.secrets.ceph_key.encode(), purpose.encode(), "sha256")


class Ceph:
    """Use it from the main thread. A daemon that was started is kept running by `pause`."""

    def __init__(
        self, config: Config, node: Node, children: Children, examine: Callable[[str], None]
    ) -> None:
        """`examine` is called before a daemon that keeps failing is started again."""
        self._config, self._node, self._children, self._examine = config, node, children, examine
        self._failed_at: dict[str, float] = {}
        self._running: dict[str, tuple[Child, float]] = {}
        self._booted_at = _time_of_boot()
        self._id = number(node)
        self._cluster = uuid.UUID(bytes=secret(config, "cluster")[:16])
        # It is the same on a new disk, so the OSD needs no removing and adding.
        self._uuid = str(uuid.uuid5(self._cluster, node.name))
        self._ip = _address(node)
        self._monitors = {
            each.name: f"[v2:{_address(each)}:{each.port + OFFSETS['monitor']}]"
            for each in filter(has_monitor, config.nodes_of("store"))
        }
        self._write_settings()
        self._write_keys()

    def start(self, part: str) -> None:
        if part not in self._running:
            argv = [*self._daemon(part), "-d", f"--admin-socket={RUN / part}.socket"]
            # All that was confirmed is on disk. On SIGTERM an OSD tells the monitors that it is leaving.
            ending = signal.SIGTERM if part == "osd" else signal.SIGKILL
            child = self._children.start(part, argv, env=self._environment, stop_signal=ending, grace_s=2)
            self._running[part] = child, time.monotonic()

    def has_started(self, part: str) -> bool:
        return part in self._running

    def started_at(self, part: str) -> float:
        return self._running[part][1]

    def stop(self, part: str) -> None:
        self._children.stop(self._running.pop(part)[0])

    def signal_daemons(self, number: signal.Signals) -> None:
        """Any thread may call this."""
        for child, _ in list(self._running.values()):
            if child.process.returncode is None:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(child.process.pid, number)

    def pause(self, seconds: float) -> None:
        self._children.pause(seconds)
        self._follow_the_clock()
        for part, (child, began) in list(self._running.items()):
            if not child.alive and time.monotonic() > began + RESTART_AFTER_S:
                log.warning("starting it again, since %s", child.last_words())
                self.stop(part)
                if child.process.returncode not in (0, -signal.SIGKILL, -signal.SIGTERM):
                    if time.monotonic() < self._failed_at.get(part, -math.inf) + FAILS_AGAIN_S:
                        self._examine(part)
                    self._failed_at[part] = time.monotonic()
                self.start(part)
                return  # an examination pauses too, and may have restarted the others

    def _follow_the_clock(self) -> None:
        """Ceph's timers go by the time of day, so they would stand still for as long as it went back."""
        before, self._booted_at = self._booted_at, _time_of_boot()
        if (back_s := before - self._booted_at) > CLOCK_STEP_S:
            log.warning("restarting the daemons, since the clock was set back by %.0f s", back_s)
            self.signal_daemons(signal.SIGKILL)

    def begin(self, name: str, argv: list[str]) -> Child:
        return self._children.start(name, argv, env=self._environment, grace_s=0)

    def run(self, *commands: list[str], timeout_s: float = COMMAND_S) -> None:
        """Runs the commands side by side."""
        (output := Path("logs/command.log")).unlink(missing_ok=True)
        children, deadline = [self.begin("command", argv) for argv in commands], time.monotonic() + timeout_s
        try:
            while any(child.alive for child in children) and time.monotonic() < deadline:
                self.pause(0.5)
        finally:
            self._children.stop(*children)
        for argv, child in zip(commands, children, strict=True):
            if child.process.returncode:
                raise CommandFailed(
                    f"`{' '.join(argv)}` ended with {child.process.returncode}: {tail(output)}"
                )

    def output_of(self, argv: list[str], timeout_s: float) -> bytes:
        """It is kept in memory, since logs are cut short and the disk may be full."""
        with open(disks.memory_file(), "rb") as output:
            redirect = f'exec "$@" >/proc/{os.getpid()}/fd/{output.fileno()}'
            self.run(["sh", "-c", redirect, "sh", *argv], timeout_s=timeout_s)
            return output.read()

    def forget_former_address(self) -> None:
        """`mon remove` is answered before it is committed, and an election can undo it."""
        own = f"{self._ip}:{self._node.port + OFFSETS['monitor']}/0"
        while True:
            listed = json.loads(self.output_of(["ceph", "mon", "dump", "--format=json"], COMMAND_S))["mons"]
            if all(each["addr"] == own for each in listed if each["name"] == self._node.name):
                return
            self.run(["ceph", "mon", "remove", self._node.name])

    def format_monitor(self, folder: Path) -> None:
        members = [word for monitor in self._monitors.items() for word in ("--addv", *monitor)]
        self.run(["monmaptool", "--create", "--clobber", f"--fsid={self._cluster}", *members, "run/monmap"])
        self.run([*self._daemon("monitor"), f"--mon-data={folder}", "--mkfs", "--monmap=run/monmap"])

    def format_osd(self, folder: Path) -> None:
        write_private(RUN / "osd.json", json.dumps({"cephx_secret": self._key(f"osd.{self._id}")}))
        self.run(
            ["ceph", "osd", "new", self._uuid, str(self._id), "-i", "run/osd.json"], self.formatting(folder)
        )

    def formatting(self, folder: Path) -> list[str]:
        """Returns the command that makes an OSD's files in that folder. It needs no monitor."""
        return [*self._daemon("osd"), f"--osd-data={folder}", "--mkfs", f"--osd-uuid={self._uuid}"]

    @property
    def _environment(self) -> dict[str, str]:
        return {"CEPH_CONF": str(RUN / "ceph.conf")}

    def _daemon(self, part: str) -> list[str]:
        node, listening = self._node, f"{self._ip}:{self._node.port}"
        if part == "monitor":
            return ["ceph-mon", f"--id={node.name}", "--mon-data=data/monitor"]
        if part == "osd":
            return [
                *("ceph-osd", f"--id={self._id}", "--osd-data=data/osd", "--no-mon-config"),
                *(f"--public-addr={self._ip}", f"--cluster-addr={self._ip}"),
                f"--ms-bind-port-min={node.port + OFFSETS['osd']}",
                f"--ms-bind-port-max={node.port + _LAST_OFFSET}",
                f"--crush-location=root=default host={node.name}",
            ]
        frontend = f"beast ssl_endpoint={listening} ssl_certificate=run/public.pem tcp_nodelay=1"
        return [
            "radosgw",
            "--name=client.gateway",
            "--rgw-data=run",
            "--rgw-cache-enabled=true",
            f"--rgw-frontends={frontend}",
        ]

    def _write_settings(self) -> None:
        settings = _SETTINGS | {
            "fsid": self._cluster,
            "mon_host": " ".join(self._monitors.values()),
            "mon_osd_down_out_interval": max(1, round(self._config.store.repair_after_s)),
        }
        if len(self._config.nodes_of("store")) > COPIES:
            settings["mon_osd_min_in_ratio"] = 0  # it counts the nodes that were taken out for good too
        settings |= {f"ms_{link}_mode": "secure" for link in _LINKS}
        own = tls.for_store(self._config, self._node.host)
        write_private(RUN / "public.pem", own.certificate + own.key)
        lines = [f"{name} = {value}".lower() for name, value in settings.items()]
        write_private(RUN / "ceph.conf", "\n".join(["[global]", *lines, ""]))

    def _write_keys(self) -> None:
        rights = {
            "mon.": {"mon": "allow *"},
            "client.admin": {"mon": "allow *", "osd": "allow *", "mgr": "allow *"},
            "client.gateway": {"mon": "allow r", "osd": "allow rwx"},
            f"osd.{self._id}": {"mon": "allow profile osd", "osd": "allow *", "mgr": "allow profile osd"},
        }
        lines = []
        for name, caps in rights.items():
            lines += [f"[{name}]", f"key = {self._key(name)}", *(f'caps {on} = "{caps[on]}"' for on in caps)]
        write_private(RUN / "keyring", "\n".join([*lines, ""]))

    def _key(self, name: str) -> str:
        """As `ceph-authtool` prints it: the kind (AES), a time of creation, the length and the key."""
        return base64.b64encode(struct.pack("<HIIH16s", 1, 0, 0, 16, secret(self._config, name))).decode()


def _time_of_boot() -> float:
    """By the present clock, so it moves when that is set."""
    return time.time() - time.monotonic()


def _address(node: Node) -> str:
    try:
        return socket.gethostbyname(node.host)
    except OSError as error:
        raise NodeFailed(
            f"{node.host} has no IPv4 address here ({error}); add it to DNS or /etc/hosts"
        ) from None
