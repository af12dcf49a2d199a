"""A small cluster from `kinmul init` and `kinmul node`: three store nodes (Ceph), one of each other role, two workers."""

import os
import random
import shutil
import socket
import subprocess
import tempfile
import tomllib
from pathlib import Path

import rig

import kinmul


def free_base(n=200):
    while True:
        base = random.randrange(10000, 30000, 200)
        try:
            for port in range(base, base + n):
                with socket.socket() as s:
                    s.bind(("127.0.0.1", port))
            return base
        except OSError:
            pass


class Site:
    def __init__(self, *settings, own=None):
        """`own` gives some nodes a `--set` of their own."""
        self.settings, self.own, self.nodes = settings, own or {}, {}
        self.root = Path(tempfile.mkdtemp(prefix="kop"))
        self.config = str(self.root / "cluster.toml")

    def __enter__(self):
        b = free_base()

        def at(n):
            return f"127.0.0.1:{b + n}"

        subprocess.run(
            [
                *rig.KINMUL,
                "init",
                "--out",
                self.config,
                "--coordinator",
                at(0),
                "--head",
                at(10),
                "--ledger",
                at(40),
                "--store",
                f"{at(50)},{at(60)},{at(70)}",
                "--set",
                "worker.cores=1",
                *(w for s in self.settings for w in ("--set", s)),
            ],
            check=True,
            capture_output=True,
        )
        self.url, self.token = (
            f"http://{at(0)}",
            tomllib.loads(Path(self.config).read_text())["secrets"]["admin_token"],
        )
        try:
            for name in [
                "store-0",
                "store-1",
                "store-2",
                "ledger-0",
                "head-0",
                "coordinator-0",
                "worker-0",
                "worker-1",
            ]:
                role = name.split("-")[0]
                more = (
                    ["--host", "127.0.0.1", "--port", str(b + 100 + 30 * int(name[-1]))]
                    if role == "worker"
                    else []
                )
                more += ["--set", self.own[name]] if name in self.own else []
                argv = [
                    *rig.KINMUL,
                    "node",
                    role,
                    "--name",
                    name,
                    "--config",
                    self.config,
                    "--dir",
                    str(self.root / name),
                    *more,
                ]
                node = self.nodes[name] = rig.Node(
                    {
                        "name": name,
                        "role": role,
                        "dir": self.root / name,
                        "argv": argv,
                        "ports": [],
                        "pid": os.getpid(),
                    }
                )
                node.start()
            self.stores = [self.nodes[f"store-{i}"] for i in range(3)]
            self.admin = self.connect()
            rig.until(lambda: sum(w.state == "live" for w in self.admin.workers()) == 2, 240)
            rig.until(
                lambda: all(
                    (s.dir / "run/gateway.socket").exists() and (s.dir / "data/in-use").exists()
                    for s in self.stores
                ),
                240,
            )
        except BaseException:
            self.__exit__()
            raise
        return self

    def connect(self, token=None, **more):
        return kinmul.connect(self.url, token or self.token, **more)

    def ceph(self, program, *words, at=0):
        return subprocess.run(
            [program, "-c", "run/ceph.conf", *words],
            cwd=self.stores[at].dir,
            capture_output=True,
            text=True,
            timeout=60,
        ).stdout

    def doctor(self):
        done = subprocess.run(
            [*rig.KINMUL, "doctor", "--config", self.config], capture_output=True, text=True
        )
        return done.returncode, [
            line.strip() for line in done.stdout.splitlines() if not line.startswith("ok")
        ]

    def __exit__(self, *_):
        for n in self.nodes.values():
            if n.process.pid != os.getpid():
                n.kill()
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.root, ignore_errors=True)

    def objects(self, at=0):
        """The objects in Ceph's data pool itself, whether or not the bucket lists them: S3 key -> Ceph's name."""
        return {n.split("_", 1)[1]: n for n in self.ceph("rados", "-p", POOL, "ls", at=at).split()}

    def pieces(self, names, at=0):
        """The first 64 bytes of each whole 4 KiB block of these objects."""
        found = set()
        for name in names:
            self.ceph("rados", "-p", POOL, "get", name, str(self.root / "object"), at=at)
            data = (self.root / "object").read_bytes()
            found |= {data[i : i + 64] for i in range(4096, len(data) - 4096, 4096)}
        return found


POOL = "default.rgw.buckets.data"


def kib_left(node, pieces):
    """How much of those objects stands in the node's block file."""
    fd, at, seen = os.open(node.dir / "data/osd/block", os.O_RDONLY), 0, set()
    try:
        while True:
            try:
                at = os.lseek(fd, at, os.SEEK_DATA)
            except OSError:
                return 4 * len(seen)
            end = min(os.lseek(fd, at, os.SEEK_HOLE), at + (16 << 20))
            data = os.pread(fd, end - at, at)
            at = end
            seen |= pieces & {data[i : i + 64] for i in range(0, len(data), 4096)}
    finally:
        os.close(fd)


def erasures(node):
    return sum(p.read_text().count("deleted objects were erased") for p in node.dir.glob("logs/node.jsonl"))
