"""One node's SeaweedFS: its configuration files, its four processes and its shell.

They are four because `weed server` waits three seconds at start and joins its parts by sockets in /tmp.
Each of their ports wants a client certificate, from an authority derived from the ledger's password. Callers
of S3 reach the gateway through `front`, which starts and stops with it.
"""

import contextlib
import json
import os
import shutil
import signal
import sqlite3
import sys
import sysconfig
from pathlib import Path

import msgspec
import tomli_w

from kinmul.bundled.seaweed import front
from kinmul.bundled.seaweed.disk import Disk
from kinmul.config import MIB, Config, Node
from kinmul.supervision import credentials, ports
from kinmul.supervision.children import Child, Children

WEED = Path(sysconfig.get_path("scripts"), "weed")
OFFSETS = {"s3": 0, "master": 2, "volume": 4, "filer": 6}  # HTTP; gRPC is on the next port
_GATEWAY_OFFSET = 8  # of its own HTTP port, which it must open and which nobody uses
WRITABLE_VOLUMES = 6  # a volume takes one synchronous write at a time
_MEMORY = {"GOMEMLIMIT": "1GiB"}  # a soft limit; without it a process grew to 5 GB under 160 workers
# The gateway copies a posted form to a temporary file, whatever its size, before it looks for a signature.
# kinmul posts no forms, so the gateway gets a temporary folder that cannot exist.
_NO_SPOOL = {"TMPDIR": "/dev/null/none"}


def address(node: Node, part: str) -> str:
    port = node.port + OFFSETS[part]
    return f"{node.host}:{port}.{port + 1}"


class Seaweed:
    def __init__(self, config: Config, node: Node, disk: Disk, children: Children) -> None:
        self.running: dict[str, Child] = {}
        self._master = f"-master={address(node, 'master')}"
        self._config, self._node, self._disk, self._children = config, node, disk, children
        self._run = disk.directory / "run"
        shutil.rmtree(self._run, ignore_errors=True)
        self._run.mkdir()
        self.credentials = credentials.issue(config, node, self._run, "store")
        self._write_security()
        self._write_master()
        self._write_filer()
        self._identities = os.memfd_create("identities")  # in memory, to be rewritten on a full disk too

    def allow(self, *, writes: bool) -> None:
        """The S3 key is on the workers' machines, so it reaches one bucket's objects and nothing else."""
        bucket, secrets = f"arn:aws:s3:::{self._config.bucket}", self._config.secrets
        actions = ["s3:GetObject", "s3:DeleteObject", "s3:ListBucket", *["s3:PutObject"] * writes]
        statement = {"Effect": "Allow", "Action": actions, "Resource": [bucket, f"{bucket}/*"]}
        policy = json.dumps({"Version": "2012-10-17", "Statement": [statement]})
        key = {"accessKey": secrets.store_access_key, "secretKey": secrets.store_secret_key}
        whole = {
            "identities": [{"name": "kinmul", "credentials": [key], "policyNames": ["objects"]}],
            "policies": [{"name": "objects", "content": policy}],
        }
        os.pwrite(self._identities, json.dumps(whole).ljust(4096).encode(), 0)  # one write of one length
        if gateway := self.running.get("s3"):
            gateway.process.send_signal(signal.SIGHUP)

    def start(self, part: str) -> None:
        """Stopping is always by SIGKILL: all that was confirmed is on disk, and it exercises recovery."""
        self.stop(part)
        host, port = self._node.host, self._node.port + OFFSETS[part]
        argv = [
            *self._weed(part),
            f"-ip={host}",
            f"-ip.bind={host}",
            f"-port={port + _GATEWAY_OFFSET * (part == 's3')}",
            f"-port.grpc={port + 1}",
        ]
        self.running[part] = self._children.start(
            part,
            [*argv, *self._flags(part)],
            cwd=self._run,
            env=_MEMORY | (_NO_SPOOL if part == "s3" else {}),
            stop_signal=signal.SIGKILL,
            pass_fds=[self._identities],
        )
        if part == "s3":
            argv = [sys.executable, "-Pm", front.__name__, "front.json"]
            self.running["front"] = self._children.start(
                "front", argv, cwd=self._run, stop_signal=signal.SIGKILL
            )

    def listens(self, part: str) -> bool:
        offsets = (1, 0) if part == "s3" else (OFFSETS[part] + 1,)
        return part in self.running and all(
            ports.listens(self._node.host, self._node.port + n) for n in offsets
        )

    def stop(self, *parts: str) -> None:
        parts = ("front", *parts) if "s3" in parts else parts
        self._children.stop(*(self.running.pop(part) for part in parts if part in self.running))

    def shell(self, *commands: str) -> Child:
        """`weed shell`, which reads its commands from standard input."""
        shell = [*self._weed("shell"), self._master, f"-filer={address(self._node, 'filer')}"]
        script = "\n".join(commands)
        argv = ["sh", "-c", f'exec "$@" <<END\n{script}\nEND', "sh", *shell]
        (self._disk.directory / "logs" / "shell.log").unlink(missing_ok=True)
        return self._children.start("shell", argv, cwd=self._run, stop_signal=signal.SIGKILL)

    def _weed(self, command: str) -> list[str]:
        return [str(WEED), "-logtostderr", f"-config_dir={self._run}", command]

    def _flags(self, part: str) -> list[str]:
        place = f"-dataCenter={self._node.name}"
        return {
            "master": [
                f"-mdir={self._disk.master}",
                *("-peers=none", "-defaultReplication=000"),
                f"-volumeSizeLimitMB={self._disk.volume_bytes // MIB}",
                "-garbageThreshold=1",  # its own rounds would collide with ours
                "-telemetry=false",
            ],
            "volume": [
                *(self._master, place, f"-dir={self._disk.volumes}", "-max=100000", "-readMode=local"),
                "-minFreeSpace=0",  # a full store is closed at its gateways, which says so to the writer
            ],
            "filer": [
                self._master,
                place,
                f"-filerGroup={self._node.name}",  # the volumes of existing stores are named after it
                "-disableHttp",
                "-localSocket=filer.sock",
            ],
            "s3": [
                *(f"-filer={address(self._node, 'filer')}", place, f"-localSocket={front.SOCKET}"),
                f"-config=/proc/self/fd/{self._identities}",
                *("-iam=false", "-port.iceberg=0", "-port.lance=0", "-readerCacheSizeMB=512"),
                *(f"-cert.file={self.credentials.certificate}", f"-key.file={self.credentials.key}"),
                *(f"-cacert.file={self.credentials.authority}", "-tlsVerifyClientCert"),
            ],
        }[part]

    def _write_security(self) -> None:
        if tls := self._config.tls:
            (self._run / "public.pem").write_text(tls.certificate + tls.key)
        secret_key, pem = self._config.secrets.store_secret_key, "public.pem" if tls else ""
        public = front.Settings(self._node.host, self._node.port, secret_key, pem)
        (self._run / "front.json").write_bytes(msgspec.json.encode(public))
        trust = {"ca": self.credentials.authority}
        pair = {"cert": self.credentials.certificate, "key": self.credentials.key}
        security = {
            "grpc": {**trust, **dict.fromkeys([*OFFSETS, "client"], pair)},
            "https": dict.fromkeys(("master", "volume", "filer"), pair | trust)
            | {"client": {"enabled": True, **pair, **trust}},
        }
        (self._run / "security.toml").write_text(tomli_w.dumps(security))

    def _write_master(self) -> None:
        master = {
            "maintenance": {"scripts": ""},
            # File IDs made from the clock are not used twice by a master that returns on an old disk.
            "sequencer": {"type": "snowflake", "sequencer_snowflake_id": 1},
            "volume_growth": {"copy_1": WRITABLE_VOLUMES},
        }
        (self._run / "master.toml").write_text(tomli_w.dumps({"master": master}))

    def _write_filer(self) -> None:
        """The names are kept in SQLite. LevelDB silently ends a listing at a damaged block."""
        with contextlib.closing(sqlite3.connect(self._disk.names)) as names:
            names.execute("PRAGMA journal_mode=WAL")  # one sync for a write, and readers do not wait
        filer = {"sqlite": {"enabled": True, "dbFile": str(self._disk.names)}}
        (self._run / "filer.toml").write_text(tomli_w.dumps(filer))
