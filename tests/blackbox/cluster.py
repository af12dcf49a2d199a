"""A `kinmul up` cluster whose nodes can be killed, paused, cut off and given other disks.

It must run in a network and a process namespace of its own, which run.py sees to. Each node is restarted
once under a group ID of its own, by which its processes and its connections are recognised from then on.
"""

import contextlib
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import tomllib
from pathlib import Path

import disks
import obstore
import psutil

FIRST_GID = 61000
ESTABLISHED = "01"  # a state in /proc/net/tcp
TRUSTING = ("KINMUL_CA", "SSL_CERT_FILE")  # for kinmul's client and for httpx, and never for a node
CLIENTS = 0  # the mark of a connection that no node opened


def until(test, seconds, what="it"):
    deadline = time.monotonic() + seconds
    while not (found := test()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{what} did not happen in {seconds:.0f} s")
        time.sleep(0.2)
    return found


def send(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def lay_out_four(folder, tls):
    """Writes a configuration with four ledgers and four store nodes, from which `kinmul up` carries on."""
    (folder / "c").mkdir()
    argv = [sys.executable, "-m", "kinmul", "init", "--out", folder / "c" / "cluster.toml", *["--tls"] * tls]
    for role, count in {"ledger": 4, "store": 4, "coordinator": 2, "head": 2}.items():
        argv += [f"--{role}", ",".join(["127.0.0.1"] * count)]
    subprocess.run(argv, check=True, capture_output=True)


class Node:
    def __init__(self, described, gid):
        self.name, self.role, self.argv = described["name"], described["role"], described["argv"]
        self.dir, self.ports = Path(described["dir"]), described["ports"]
        self.workers = described["workers"] if self.role == "worker" else []
        self.old_disk = self.dir.parent.parent / "old-disks" / self.name
        self.gid, self.process, self.disk = gid, None, None

    def pids(self):
        found = []
        for process in map(Path("/proc").joinpath, filter(str.isdigit, os.listdir("/proc"))):
            with contextlib.suppress(OSError):
                status = (process / "status").read_text()
                ended = "State:\tZ" in status and "Threads:\t1\n" in status
                if f"Gid:\t{self.gid}\t" in status and not ended:
                    found.append(int(process.name))
        return found

    def alive(self):
        return self.process.poll() is None

    def ready(self):
        return self.alive() and (self.role not in ("ledger", "store") or (self.dir / "ready").exists())

    def pause(self):
        for _ in range(2):  # a process may have been forked meanwhile
            send(self.pids(), signal.SIGSTOP)

    def thaw(self):
        send(self.pids(), signal.SIGCONT)

    def kill(self):
        self.pause()
        until(lambda: send(pids := self.pids(), signal.SIGKILL) or not pids, 60, f"the end of {self.name}")
        self.process.wait()

    def terminate(self):
        self.process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(20)
        self.kill()

    def start(self, **environment):
        (self.dir / "ready").unlink(missing_ok=True)
        self.started = time.monotonic()
        with open(self.dir.parent.parent / "logs" / f"{self.name}.log", "a") as log:
            self.process = subprocess.Popen(
                self.argv,
                stdout=log,
                stderr=log,
                env={name: os.environ[name] for name in os.environ.keys() - TRUSTING} | environment,
                group=self.gid,
                start_new_session=True,
            )

    def empty_disk(self):
        self.keep_logs()
        disks.clear(self.dir)

    def damage_disk(self):
        """Leaves all its files empty, as a power cut does to a copy that was not synced."""
        self.keep_logs()
        for file in (self.dir / "data").rglob("*"):
            if file.is_file():
                file.write_bytes(b"")

    def copy_disk(self):
        """The node must be down or paused. The copy is what `put_back_old_disk` will give it."""
        disks.copy(self.dir, self.old_disk, sync=False)  # that disk never loses its power

    def put_back_old_disk(self):
        self.keep_logs()
        disks.copy(self.old_disk, self.dir)

    def get_own_disk(self):
        """The node must be down, and its folder just copied."""
        self.disk = disks.Disk(self.old_disk.with_suffix(".image"), self.dir)
        disks.copy(self.old_disk, self.dir)

    @contextlib.contextmanager
    def disk_taken_out(self):
        """The node must be down. Meanwhile its folder is another, empty one."""
        self.keep_logs()
        (spare := self.old_disk.with_suffix(".spare")).mkdir()
        subprocess.run(["mount", "--bind", spare, self.dir], check=True)
        try:
            yield
        finally:
            self.kill()
            self.keep_logs()
            subprocess.run(["umount", "--lazy", self.dir], check=True)
            shutil.rmtree(spare)

    def keep_logs(self):
        folder = self.dir.parent.parent / "logs" / f"{self.name}.until-{time.strftime('%H%M%S')}"
        for path in [*self.dir.glob("logs/*"), *self.dir.glob("*/logs/*.jsonl")]:
            with contextlib.suppress(OSError):
                folder.mkdir(exist_ok=True)
                shutil.copy(path, folder / "-".join(path.relative_to(self.dir).parts))


class Network:
    """Drops packets between chosen nodes. A connection is marked with the group ID of whoever opened it."""

    def __init__(self, nodes):
        self._cuts, self._lock = {}, threading.Lock()
        marks = "\n".join(f"ct state new meta skgid {node.gid} ct mark set {node.gid}" for node in nodes)
        self._nft(f"""table ip history\ndelete table ip history\ntable ip history {{
            chain marks {{ type filter hook output priority 0;\n{marks}\n}}
            chain cuts {{ type filter hook input priority 0; }}\n}}""")

    def cut(self, node, others, clients=False):
        def drop(marks, ports):
            marks, ports = (", ".join(map(str, each)) for each in (marks, ports))
            chosen = f"ct mark {{ {marks} }} ct original proto-dst {{ {ports} }}"
            return f"add rule ip history cuts meta l4proto tcp {chosen} drop"

        outgoing = drop([node.gid], [port for other in others for port in other.ports])
        incoming = drop([other.gid for other in others] + [CLIENTS] * clients, node.ports)
        self._set(node.name, [outgoing, incoming])

    def join(self, node):
        self._set(node.name, [])

    @contextlib.contextmanager
    def spoiled(self, nodes, how):
        """Some of the packets to and from these nodes are dropped, or answered by a reset."""
        ports = ", ".join(str(port) for node in nodes for port in node.ports)
        fate = {"reset": "< 2 reject with tcp reset", "drop": "< 10 drop"}[how]
        chosen = f"meta l4proto tcp ct original proto-dst {{ {ports} }} numgen random mod 100"
        self._set("all", [f"add rule ip history cuts {chosen} {fate}"])
        try:
            yield
        finally:
            self._set("all", [])

    def _set(self, name, rules):
        with self._lock:
            self._cuts[name] = rules
            self._nft("\n".join(["flush chain ip history cuts", *itertools.chain(*self._cuts.values())]))

    @staticmethod
    def _nft(script):
        subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)


class Cluster:
    def __init__(self, folder, flags, own_disks=False):
        self.folder, self.flags, self.own_disks, self.nodes = folder, flags, own_disks, []
        self.config = folder / "c" / "cluster.toml"

    def __enter__(self):
        for name in ("logs", "old-disks", "c"):
            (self.folder / name).mkdir(exist_ok=True)
        described = self.folder / "c" / "cluster.json"
        with open(self.folder / "logs" / "up.log", "a") as log:
            argv = [sys.executable, "-m", "kinmul", "up", "--dir", described.parent, *self.flags]
            self.up = subprocess.Popen(argv, stdout=log, stderr=log)
        until(lambda: described.exists() or self.up.poll() is not None, 400, "the start of the cluster")
        if "--tls" in self.flags:
            os.environ |= dict.fromkeys(TRUSTING, shutil.copy(described.with_name("ca.pem"), self.folder))
        info = json.loads(described.read_text())
        self.url, self.token = info["url"], info["token"]
        self.nodes = [Node(each, FIRST_GID + number) for number, each in enumerate(info["nodes"])]
        self.network = Network(self.nodes)
        self._kill_first_processes()
        for node in self.nodes:
            node.copy_disk()
            if self.own_disks:
                node.get_own_disk()
        for node in self.nodes:
            node.start()
        return self

    def _kill_first_processes(self):
        for number in (signal.SIGSTOP, signal.SIGSTOP, signal.SIGKILL):
            first = psutil.Process(self.up.pid).children(recursive=True)
            send([each.pid for each in first], number)
        psutil.wait_procs(first, 3)

    def __exit__(self, *_):
        self.up.kill()
        for node in self.nodes:
            disks.unhang(node.dir) if node.disk else None
            node.kill()
            node.keep_logs()
            node.disk.unmount() if node.disk else None
        for name in ("c", "old-disks"):
            shutil.rmtree(self.folder / name, ignore_errors=True)

    def bucket(self, **options):
        config = tomllib.loads(self.config.read_text())
        return obstore.store.S3Store(
            config.get("bucket", "kinmul"),
            endpoint=self.url_of(self.role("store")[0]),
            access_key_id=config["secrets"]["store_access_key"],
            secret_access_key=config["secrets"]["store_secret_key"],
            client_options={"allow_http": True, "allow_invalid_certificates": True},
            **options,
        )

    def url_of(self, node):
        scheme = "https" if node.role in ("store", "worker") else self.url.partition(":")[0]
        return f"{scheme}://127.0.0.1:{node.ports[0]}"

    def role(self, *roles):
        return [node for node in self.nodes if node.role in roles]

    @staticmethod
    def busiest(nodes):
        """The node with the most connections. psutil would take a minute to count them beside the load."""
        rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
        ports = [int(row[1].partition(":")[2], 16) for row in rows if row[3] == ESTABLISHED]
        return max(nodes, key=lambda node: sum(port in node.ports for port in ports))

    def workers(self):
        return [name for node in self.nodes for name in node.workers]
