"""One self-contained SeaweedFS: a master, a volume server and a filer on loopback, behind an S3 gateway.

Writes pass the gateway by, through intakes of our own (`store/node/intake.py`).

They are four processes because `weed server` waits three seconds at start and joins its parts by sockets
in /tmp that are named by port alone. journal/store-of-independent-nodes.md says why nodes are not clustered.
"""

import json
import os
import secrets
import shutil
import signal
import socket
import sys
import sysconfig
from dataclasses import dataclass
from pathlib import Path

import msgspec
import tomli_w

from kinmul.config import MIB, Config, Node
from kinmul.launch import certificates
from kinmul.launch.children import Child, Children
from kinmul.launch.store_disk import Disk
from kinmul.store.gateway import INTAKE_PORT, Identity, access_key
from kinmul.store.node.calls import Wiring
from kinmul.store.node.tally import MAX_INTAKES, Tally
from kinmul.store.node.volumes import cut_unconfirmed_write

WEED = Path(sysconfig.get_path("scripts"), "weed")
OFFSETS = {"s3": 0, "master": 2, "volume": 4, "filer": 6}  # HTTP; gRPC is on the next port
START_S = 600  # a volume server reads the index of every volume first
WRITABLE_VOLUMES = 4  # each takes one synchronous write at a time
USUAL_INTAKES = 4  # they can take more than most disks
_IDENTITIES_BYTES = 8192
_MEMORY = {"GOMEMLIMIT": "1GiB"}  # a soft limit; without it a part grew to 5 GB under 160 workers


class Admission:
    """Whom the gateway lets in. The list is a file in memory, since it must change on a full disk too."""

    def __init__(self, config: Config) -> None:
        self.descriptor = os.memfd_create("identities")
        self._config = config
        self.write(serving=False)

    def write(self, *, serving: bool) -> None:
        bucket = self._config.bucket
        actions: dict[Identity, list[str]] = {"keeper": ["Admin"]}
        if serving:
            actions["service"] = [f"Read:{bucket}", f"List:{bucket}"]
        secret = self._config.secrets.store_secret_key
        identities = [
            {
                "name": name,
                "credentials": [{"accessKey": access_key(self._config, name), "secretKey": secret}],
                "actions": allowed,
            }
            for name, allowed in actions.items()
        ]
        # Always one write of one length, so that the gateway never reads half a list.
        os.pwrite(
            self.descriptor, json.dumps({"identities": identities}).ljust(_IDENTITIES_BYTES).encode(), 0
        )


@dataclass(frozen=True)
class Servers:
    children: tuple[Child, ...]
    admission: Admission
    wiring: Wiring
    tally: Tally

    def admit_the_service(self) -> None:
        self.tally.serving = True
        self.admission.write(serving=True)
        self.children[-1].process.send_signal(signal.SIGHUP)


class Seaweed:
    def __init__(self, config: Config, node: Node, disk: Disk, children: Children) -> None:
        self._config = config
        self._node = node
        self._disk = disk
        self._children = children
        self._run = disk.directory / "run"
        self._inner = node.host if node.host.startswith("127.") else "127.0.0.1"

    def start(self) -> Servers:
        """Returns once an intake listens, with only the keeper admitted."""
        wiring = self._new_wiring()
        self._write_settings(wiring)
        admission = Admission(self._config)
        intakes, tally = self._start_intakes()
        for index in self._disk.volumes.glob("*.idx"):
            cut_unconfirmed_write(index)
        master = self._start("master", self._master_flags())
        self._await_port(self._inner, OFFSETS["master"] + 1, master)
        volume = self._start("volume", self._volume_flags())
        filer = self._start("filer", self._filer_flags())
        self._await_port(self._inner, OFFSETS["volume"] + 1, volume)
        self._await_port(self._inner, OFFSETS["filer"] + 1, filer)
        s3 = self._start("s3", self._s3_flags(admission), admission.descriptor)
        self._await_port(self._node.host, INTAKE_PORT, intakes[0])
        return Servers((*intakes, master, volume, filer, s3), admission, wiring, tally)

    def stop(self, servers: Servers) -> None:
        self._children.stop(*servers.children)
        os.close(servers.admission.descriptor)

    def compact(self, garbage: float) -> Child:
        """Rewrites the volumes of which at least this share was deleted."""
        script = f"lock; volume.vacuum -garbageThreshold={garbage}; unlock"
        shell = [*self._weed("shell"), f"-master={self._address('master')}"]
        # Not a pipeline: only our direct child is killed when we are.
        argv = ["sh", "-c", f'exec "$@" <<END\n{script}\nEND', "sh", *shell]
        return self._children.start("compact", argv, cwd=self._run, stop_signal=signal.SIGKILL)

    def _new_wiring(self) -> Wiring:
        """The keys and the certificate that join the parts are this node's alone, and new at every start."""
        filer, volume = (self._node.port + OFFSETS[part] for part in ("filer", "volume"))
        return Wiring(
            bucket=self._config.bucket,
            filer_grpc=f"{self._inner}:{filer + 1}",
            volume_grpc=f"{self._inner}:{volume + 1}",
            volume_http=f"{self._inner}:{volume}",
            tls=certificates.new_authority(self._node.name, [self._inner, self._node.host]),
        )

    def _start_intakes(self) -> tuple[list[Child], Tally]:
        """One can use one core, and gives SeaweedFS work for another."""
        count = self._config.store.intakes or min(USUAL_INTAKES, max(1, len(os.sched_getaffinity(0)) // 2))
        shared = Tally.create()
        argv = [sys.executable, "-m", "kinmul.launch.store_intake", "intake.json", str(shared)]
        try:
            return [
                self._children.start(
                    f"intake-{index}",
                    [*argv, str(index)],
                    cwd=self._run,
                    stop_signal=signal.SIGKILL,
                    pass_fds=[shared],
                )
                for index in range(min(count, MAX_INTAKES))
            ], Tally.open(shared)
        finally:
            os.close(shared)

    def _master_flags(self) -> list[str]:
        return [
            "-mdir=master",  # all that it knows it learns again from the volume server
            "-peers=none",
            "-telemetry=false",
            "-disableHttp",  # its HTTP hands anyone a token for any object
            f"-volumeSizeLimitMB={self._disk.volume_bytes // MIB}",
        ]

    def _volume_flags(self) -> list[str]:
        return [
            f"-master={self._address('master')}",
            f"-dir={self._disk.volumes}",
            "-max=100000",
            "-minFreeSpace=0",  # it would stop deletions too; the intake stops only writes
            "-concurrentUploadLimitMB=1024",  # it holds each object in memory until it is written
            "-preStopSeconds=0",
            "-readMode=local",
        ]

    def _filer_flags(self) -> list[str]:
        return [f"-master={self._address('master')}", "-disableHttp", "-localSocket=filer.sock"]

    def _s3_flags(self, admission: Admission) -> list[str]:
        return [
            f"-filer={self._address('filer')}",
            f"-config=/proc/self/fd/{admission.descriptor}",
            "-localSocket=s3.sock",
            "-iam=false",
            "-port.iceberg=0",
            "-port.lance=0",
            "-autoCreateBucket=false",
            "-readerCacheSizeMB=512",
            *(["-cert.file=public.pem", "-key.file=public.pem"] if self._config.tls else []),
        ]

    def _start(self, part: str, flags: list[str], *descriptors: int) -> Child:
        """Stopping is always a kill: all that was confirmed is on disk, and recovery stays well trodden."""
        port = self._node.port + OFFSETS[part]
        host = self._node.host if part == "s3" else self._inner
        address = [f"-ip={host}", f"-ip.bind={host}", f"-port={port}", f"-port.grpc={port + 1}"]
        argv = [*self._weed(part), *address, *flags]
        return self._children.start(
            part, argv, cwd=self._run, stop_signal=signal.SIGKILL, pass_fds=descriptors, env=_MEMORY
        )

    def _weed(self, command: str) -> list[str]:
        return [str(WEED), "-logtostderr", f"-config_dir={self._run}", command]

    def _address(self, part: str) -> str:
        port = self._node.port + OFFSETS[part]
        return f"{self._inner}:{port}.{port + 1}"

    def _await_port(self, host: str, offset: int, child: Child) -> None:
        def listens() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex((host, self._node.port + offset)) == 0

        self._children.wait_for(f"the store's {child.name}", listens, child, timeout_s=START_S)

    def _write_settings(self, wiring: Wiring) -> None:
        shutil.rmtree(self._run, ignore_errors=True)
        (self._run / "master").mkdir(parents=True)
        files = {
            "authority.pem": wiring.tls.authority,
            "inner.pem": wiring.tls.certificate + wiring.tls.key,
            "intake.json": msgspec.json.encode((self._config, self._node, wiring)).decode(),
            "security.toml": tomli_w.dumps(_security()),
            "master.toml": tomli_w.dumps(_master()),
            "filer.toml": tomli_w.dumps({"leveldb": {"enabled": True, "dir": str(self._disk.names)}}),
        }
        if self._config.tls:
            files["public.pem"] = self._config.tls.certificate + self._config.tls.key
        for name, text in files.items():
            (self._run / name).write_text(text)


def _security() -> dict[str, object]:
    def signing() -> dict[str, object]:
        return {"key": secrets.token_hex(32), "expires_after_seconds": 3600}

    pair = {"cert": "inner.pem", "key": "inner.pem"}
    return {
        "jwt": {kind: {**signing(), "read": signing()} for kind in ("signing", "filer_signing")},
        "grpc": {"ca": "authority.pem", **dict.fromkeys([*OFFSETS, "client"], pair)},
    }


def _master() -> dict[str, object]:
    purge = "fs.log.purge -daysAgo=1"  # the filer's log of changes, which would grow for ever
    return {
        "master": {
            "maintenance": {"scripts": purge, "sleep_minutes": 600},
            "volume_growth": {"copy_1": WRITABLE_VOLUMES},
        }
    }
