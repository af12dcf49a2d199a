"""A small but real Ceph on loopback, from Debian's packages, with sparse files as its disks.

It has three monitors, a manager, three OSDs and two RGW endpoints behind TLS with an authority of their own.
Everything lies in one temporary folder, and no system service takes part.
"""

import contextlib
import email.utils
import hmac
import json
import secrets
import shutil
import signal
import ssl
import subprocess
import tempfile
import uuid
from base64 import b64encode
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import httpx
import psutil
import pytest

from kinmul.net import certificates
from kinmul.supervision import ports
from kinmul.supervision.children import alive, tail
from tests import logs
from tests.cluster import freeze_tree, kill_tree, signal_all, wait_until

T = TypeVar("T")

PACKAGES = ("ceph-mon", "ceph-mgr", "ceph-osd", "radosgw")  # each has a program of its own name
COUNTS = {"mon": 3, "mgr": 1, "osd": 3, "rgw": 2}
BUCKET_POLICY = Path(__file__).parent / "bucket-policy.json"
USER = "kinmul"
DATA_POOL = "default.rgw.buckets.data"
# Pools and their placement groups. RGW would make them itself, but one after another and with 32 each.
POOLS = {
    ".rgw.root": 1,
    "default.rgw.log": 1,
    "default.rgw.control": 1,
    "default.rgw.meta": 1,
    "default.rgw.buckets.index": 1,
    DATA_POOL: 8,
}

# What docs/s3.md asks of an operator, for the reasons given there.
RECOMMENDED: dict[str, object] = {
    "osd_pool_default_size": 3,
    "osd_pool_default_min_size": 2,
    "osd_heartbeat_interval": 1,
    "osd_heartbeat_grace": 3,
    "mon_osd_adjust_heartbeat_grace": False,
}
# What only makes a cluster on one machine possible, small or quick to start.
SMALL: dict[str, object] = {
    "auth_cluster_required": "none",
    "auth_service_required": "none",
    "auth_client_required": "none",
    "ms_mon_client_mode": "crc",
    "public_addr": "127.0.0.1",
    "cluster_addr": "127.0.0.1",
    "ms_bind_msgr1": False,
    "ms_async_op_threads": 1,
    "paxos_propose_interval": 0.05,
    "mon_data_avail_crit": 1,
    "mon_osd_reporter_subtree_level": "osd",
    "mgr_initial_modules": "",
    "mgr_stats_period": 1,
    "mgr_tick_period": 1,
    "osd_crush_chooseleaf_type": 0,
    "osd_pool_default_pg_autoscale_mode": "off",
    "osd_pool_default_pg_num": 1,
    "osd_op_num_shards": 2,
    "osd_memory_target": 1 << 30,
    "osd_max_backfills": 8,
    "osd_recovery_max_active": 16,
    "osd_recovery_sleep_hdd": 0,
    "osd_recovery_sleep_hybrid": 0,
    "bluestore_block_create": True,
    "bluestore_block_size": 4 << 30,
    "bluestore_debug_enforce_settings": "ssd",
    "rgw_thread_pool_size": 32,
    "rgw_num_control_oids": 1,
    "rgw_gc_max_objs": 1,
    "rgw_lc_max_objs": 1,
    "rgw_reshard_num_logs": 1,
    "rgw_data_log_num_shards": 1,
}


@dataclass
class Daemon:
    """One process of Ceph. `dir` is its whole disk."""

    role: str
    index: int
    port: int
    dir: Path
    argv: list[str]
    process: psutil.Popen | None = None

    @property
    def name(self) -> str:
        return f"{self.role}.{self.index}"

    @property
    def output(self) -> Path:
        return self.dir.parents[1] / f"{self.name}.log"

    def require_alive(self) -> None:
        if not (self.process and alive(self.process)):
            raise RuntimeError(f"{self.name} gave up:\n{tail(self.output, 4000)}")

    def freeze(self) -> None:
        if self.process:
            freeze_tree(self.process)

    def thaw(self) -> None:
        if self.process:
            signal_all([self.process], signal.SIGCONT)

    def kill(self) -> None:
        if self.process:
            kill_tree(self.process)
            self.process.wait()
            self.process = None

    def wipe(self) -> None:
        """Kills it and empties its disk."""
        self.kill()
        shutil.rmtree(self.dir)
        self.dir.mkdir()


class Ceph:
    def __init__(self, root: Path, settings: Mapping[str, object]) -> None:
        self.root, self.conf, self.fsid = root, root / "ceph.conf", str(uuid.uuid4())
        self.access_key, self.secret_key = secrets.token_hex(10), secrets.token_hex(20)
        self.tls = certificates.new_authority("ceph", [])
        self._settings = {**SMALL, **RECOMMENDED, **settings}
        blocks = ports.free_blocks()
        self.daemons = [
            self._daemon(role, index, next(blocks)) for role in COUNTS for index in range(COUNTS[role])
        ]

    def role(self, role: str) -> list[Daemon]:
        return [daemon for daemon in self.daemons if daemon.role == role]

    @property
    def endpoints(self) -> list[str]:
        return [f"https://127.0.0.1:{daemon.port}" for daemon in self.role("rgw")]

    @property
    def trust(self) -> ssl.SSLContext:
        return ssl.create_default_context(cadata=self.tls.authority)

    def create(self) -> None:
        self._write_configuration()
        _each(self.start, self.role("mon"))
        _each(self.start, self.role("mgr") + self.role("osd"))
        _each(self._create_pool, POOLS)
        keys = f"--access-key={self.access_key}", f"--secret-key={self.secret_key}"
        self.admin("user", "create", f"--uid={USER}", f"--display-name={USER}", *keys)
        _each(self.start, self.role("rgw"))
        self.wait_for(*self.daemons)

    def start(self, daemon: Daemon) -> None:
        """Kills it if need be. An empty disk is prepared as an operator would. It does not wait."""
        daemon.kill()
        if not any(daemon.dir.iterdir()):
            self._prepare_disk(daemon)
        with daemon.output.open("ab") as log:
            daemon.process = psutil.Popen(
                [*daemon.argv, "-d"], stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def crash_and_restart(self) -> None:
        """Every daemon stops at the same moment."""
        _each(Daemon.freeze, self.daemons)
        _each(Daemon.kill, self.daemons)
        _each(self.start, self.daemons)
        self.wait_for(*self.daemons)

    def wait_for(self, *daemons: Daemon) -> None:
        """Until they take part again, and for an OSD until every object has all its copies."""
        _each(lambda one: wait_until(lambda: self._takes_part(one), f"{one.name} to catch up", 180), daemons)

    def ceph(self, *arguments: object) -> Any:
        return json.loads(self._run("ceph", "--format=json", *arguments).strip() or "null")

    def admin(self, *arguments: object) -> str:
        return self._run("radosgw-admin", *arguments)

    def s3(self, method: str, path: str, body: str = "") -> None:
        """A request that kinmul's client never makes, signed in S3's short old way."""
        date = email.utils.formatdate(usegmt=True)
        digest = hmac.digest(self.secret_key.encode(), f"{method}\n\n\n{date}\n/{path}".encode(), "sha1")
        headers = {"Date": date, "Authorization": f"AWS {self.access_key}:{b64encode(digest).decode()}"}
        with httpx.Client(verify=self.trust, trust_env=False, timeout=60) as http:
            http.request(
                method, f"{self.endpoints[0]}/{path}", headers=headers, content=body
            ).raise_for_status()

    def new_bucket(self, *, guarded: bool = True) -> dict[str, object]:
        """The settings with which kinmul uses it. A guarded one has the policy of earlier versions."""
        bucket = f"genotypes-{secrets.token_hex(4)}"
        self.s3("PUT", bucket)
        if guarded:
            self.guard(bucket)
        return {
            "bucket": bucket,
            "external.store_endpoints": self.endpoints,
            "external.store_authority": self.tls.authority,
            "secrets.store_access_key": self.access_key,
            "secrets.store_secret_key": self.secret_key,
        }

    def guard(self, bucket: str) -> None:
        self.s3("PUT", f"{bucket}?policy", BUCKET_POLICY.read_text().replace("BUCKET", bucket))

    def _daemon(self, role: str, index: int, port: int) -> Daemon:
        disk = self.root / "data" / f"{role}.{index}"
        disk.mkdir(parents=True)
        program = "radosgw" if role == "rgw" else f"ceph-{role}"
        name = f"client.rgw.{index}" if role == "rgw" else f"{role}.{index}"
        pem = self.root / "rgw.pem"
        listening = {
            "mon": [f"--public-addrv=v2:127.0.0.1:{port}", f"--admin-socket={self.root / name}.socket"],
            "rgw": [
                f"--rgw-frontends=beast ssl_endpoint=127.0.0.1:{port} ssl_certificate={pem} tcp_nodelay=1"
            ],
        }.get(role, [f"--ms-bind-port-min={port}", f"--ms-bind-port-max={port + ports.BLOCK - 1}"])
        argv = [program, f"--conf={self.conf}", f"--name={name}", f"--{role}-data={disk}", *listening]
        return Daemon(role, index, port, disk, argv)

    def _write_configuration(self) -> None:
        monitors = {str(each.index): f"[v2:127.0.0.1:{each.port}]" for each in self.role("mon")}
        places = {
            "fsid": self.fsid,
            "mon_host": ",".join(monitors.values()),
            "run_dir": self.root,
            "crash_dir": self.root,
            "admin_socket": "",
            "log_file": "",
            "mon_cluster_log_file": "",
            "keyring": "/dev/null",
        }
        lines = (
            f"{key} = {str(value).lower() if isinstance(value, bool) else value}\n"
            for key, value in (places | self._settings).items()
        )
        self.conf.write_text("[global]\n" + "".join(lines))
        (self.root / "rgw.pem").write_text(self.tls.certificate + self.tls.key)
        members = [word for name, address in monitors.items() for word in ("--addv", name, address)]
        self._run("monmaptool", "--create", "--fsid", self.fsid, *members, self.root / "monmap")

    def _prepare_disk(self, daemon: Daemon) -> None:
        if daemon.role == "mon":
            self._run(*daemon.argv, "--mkfs", f"--monmap={self.root / 'monmap'}")
        elif daemon.role == "osd":
            if daemon.output.exists():  # it has run before, so Ceph must be told that its disk is gone
                wait_until(lambda: self._destroyed(daemon), f"Ceph to give up {daemon.name}")
            identity = uuid.uuid4()
            self.ceph("osd", "new", identity, daemon.index)
            self._run(*daemon.argv, "--mkfs", f"--osd-uuid={identity}")

    def _destroyed(self, osd: Daemon) -> bool:
        """Ceph refuses while it still believes that the OSD is up."""
        self.ceph("osd", "down", osd.index)
        with contextlib.suppress(RuntimeError):
            self.ceph("osd", "destroy", osd.index, "--yes-i-really-mean-it")
            return True
        return False

    def _create_pool(self, name: str) -> None:
        self.ceph("osd", "pool", "create", name, POOLS[name])

    def _takes_part(self, daemon: Daemon) -> bool:
        daemon.require_alive()
        if daemon.role == "mon":
            return self._votes(daemon)
        if daemon.role == "rgw":
            return self._answers(self.endpoints[daemon.index])
        return daemon.role == "mgr" or self._clean(daemon)

    def _votes(self, monitor: Daemon) -> bool:
        """It is asked itself, since the others may not have missed its last process yet."""
        with contextlib.suppress(RuntimeError):
            status = self.ceph(f"--admin-daemon={self.root / monitor.name}.socket", "mon_status")
            return status["state"] in ("leader", "peon")
        return False

    def _clean(self, osd: Daemon) -> bool:
        """The monitors may not have missed its last process yet, and older reports tell nothing about it."""
        entry = self.ceph("osd", "dump")["osds"][osd.index]
        if not entry["up"] or not entry["public_addr"].endswith(f"/{osd.process.pid}"):
            return False
        groups = self.ceph("pg", "ls").get("pg_stats")
        return bool(groups) and all(
            group["state"].startswith("active+clean") and group["reported_epoch"] >= entry["up_from"]
            for group in groups
        )

    def _answers(self, endpoint: str) -> bool:
        with contextlib.suppress(httpx.TransportError):
            return httpx.get(endpoint, verify=self.trust, trust_env=False).is_success
        return False

    def _run(self, program: str, *arguments: object) -> str:
        argv = [program, f"--conf={self.conf}", *map(str, arguments)]
        done = subprocess.run(argv, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=120)
        if done.returncode:
            raise RuntimeError(f"`{' '.join(argv)}` exited with {done.returncode}:\n{done.stderr[-3000:]}")
        return done.stdout


def _each(action: Callable[[T], object], items: Iterable[T]) -> None:
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(action, items))


@contextlib.contextmanager
def running(settings: Mapping[str, object] | None = None) -> Iterator[Ceph]:
    """A fresh Ceph that leaves nothing behind. Without its packages the test is skipped."""
    if missing := [name for name in PACKAGES if not shutil.which(name)]:
        pytest.skip(f"Ceph is not installed; on Debian, run `apt-get install {' '.join(missing)}`")
    with tempfile.TemporaryDirectory(prefix="kinmul-ceph-") as folder, logs.watched(Path(folder)):
        ceph = Ceph(Path(folder), settings or {})
        try:
            ceph.create()
            yield ceph
        finally:
            _each(Daemon.kill, ceph.daemons)
