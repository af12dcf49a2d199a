"""A real cluster for tests: `kinmul up` in a subprocess, and faults that strike whole nodes."""

import contextlib
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import httpx
import numpy as np
import psutil
from msgspec.structs import replace

import kinmul
from kinmul.config import Config, Role, load
from kinmul.engine import placement, stock
from kinmul.ops import configure
from kinmul.ops.nodes.ray_node import Drivers, self_certified
from kinmul.supervision import children, ports
from kinmul.supervision.children import alive, send, tail
from tests import health, logs, matrices, needs
from tests.waiting import wait_until

KINMUL = [sys.executable, "-m", "kinmul"]

_killed: set[int] = set()


def local_configuration(counts: Mapping[Role, int]) -> Config:
    """So many nodes of each role on free loopback ports, which stay claimed while this process lives."""
    blocks = ports.free_blocks()
    return configure.fresh(
        kinmul.config.Node(
            name=configure.node_name(role, index), role=role, host=configure.LOOPBACK, port=next(blocks)
        )
        for role, count in counts.items()
        for index in range(count)
    )


def signal_all(processes: list[psutil.Process], number: int) -> None:
    if number == signal.SIGKILL:
        _killed.update(process.pid for process in processes)
    send(processes, number)


def freeze_tree(root: psutil.Process) -> list[psutil.Process]:
    """Stops a process and its descendants, also those born meanwhile."""
    frozen: list[psutil.Process] = []
    while fresh := [process for process in tree(root) if process not in frozen]:
        signal_all(fresh, signal.SIGSTOP)
        frozen += fresh
    return frozen


def kill_tree(root: psutil.Process) -> None:
    frozen = freeze_tree(root)
    signal_all(frozen, signal.SIGKILL)
    wait_until(lambda: not any(map(alive, frozen)), "killed processes to end")


def free_segments() -> None:
    """A killed PostgreSQL leaves a System V segment, which only its next start in that folder would free."""
    _, *rows = map(str.split, Path("/proc/sysvipc/shm").read_text().splitlines())
    for _, segment, _, _, creator, _, attached, *_ in rows:
        if int(creator) in _killed and attached == "0":
            subprocess.run(["ipcrm", "--shmem-id", segment], capture_output=True)


def tree(root: psutil.Process) -> list[psutil.Process]:
    return children.tree(root.pid) if alive(root) else []


def command_line(process: psutil.Process) -> list[str]:
    """One empty word if it has ended, as any process of a listing may have by now."""
    try:
        return process.cmdline() or [""]
    except psutil.NoSuchProcess:
        return [""]


def of_those_left(look: Callable[[Any], Any], listed: Iterable[Any]) -> list[Any]:
    """What `look` gives for each file or process, leaving out those that have gone since they were listed."""
    seen = []
    for each in listed:
        with contextlib.suppress(FileNotFoundError, psutil.NoSuchProcess):
            seen.append(look(each))
    return seen


def is_stopped(process: psutil.Process) -> bool:
    try:
        return process.status() == psutil.STATUS_STOPPED
    except psutil.NoSuchProcess:
        return False


def thread_heaps(process: psutil.Process) -> int:
    """glibc reserves 64 aligned MiB for each arena but the first, and what it has not used is unreadable."""
    lines = map(str.split, Path(f"/proc/{process.pid}/maps").read_text().splitlines())
    reserved = [[int(at, 16) for at in span.split("-")] for span, mode, *_ in lines if mode == "---p"]
    return sum(end % 2**26 == 0 and end - start > 2**20 for start, end in reserved)


@dataclass
class Node:
    """One entry of cluster.json."""

    name: str
    role: str
    dir: Path
    ports: list[int]
    argv: list[str]
    process: psutil.Process
    env: Mapping[str, str]
    workers: list[str] = field(default_factory=list)
    drill: str | None = None
    struck: bool = False

    @property
    def pid(self) -> int:
        return self.process.pid

    @property
    def alive(self) -> bool:
        return alive(self.process)

    @property
    def cache(self) -> Path:
        """Of a node that hosts one worker."""
        return self.dir / self.name / "cache"

    @property
    def output(self) -> Path:
        return self.dir.parent / "logs" / f"{self.name}.log"

    @property
    def ready(self) -> Path:
        """The file that a ledger or store node makes. A test may have given the node another folder."""
        return Path(self.argv[self.argv.index("--dir") + 1], "ready")

    @property
    def damage(self) -> str | None:
        """What will not heal by itself."""
        if not self.alive:
            return "dead"
        # A node stops its own raylet once that has lost its head for good.
        if any(
            is_stopped(each) and Path(command_line(each)[0]).name != "raylet" for each in tree(self.process)
        ):
            return "frozen"
        return f"running the drill {self.drill}" if self.drill else None

    def processes(self) -> list[psutil.Process]:
        self.struck = True  # the caller may signal them
        return tree(self.process)

    def actor(self) -> psutil.Process:
        """The process in which a worker does its work."""
        return next(each for each in self.processes() if command_line(each)[0].startswith("ray::WorkerActor"))

    def freeze(self) -> None:
        self.struck = True
        freeze_tree(self.process)

    def thaw(self) -> None:
        signal_all(self.processes(), signal.SIGCONT)

    def kill(self) -> None:
        self.struck = True
        kill_tree(self.process)

    def stop(self) -> None:
        self.struck = True
        self.process.terminate()
        wait_until(lambda: not self.alive, f"{self.name} to stop")

    def wipe(self) -> None:
        """Kills it and empties its folder."""
        self.kill()
        logs.save(self.dir)
        shutil.rmtree(self.dir)
        self.dir.mkdir()

    def restart(self, env: Mapping[str, str] | None = None) -> None:
        """Kills it if need be and runs its argv. It does not wait for the node to be ready."""
        self.kill()
        logs.save(self.dir / stock.SESSION.with_suffix(".before"))  # a node keeps only two of Ray's sessions
        self.ready.unlink(missing_ok=True)
        self.drill = (env or {}).get("KINMUL_DRILL")
        with self.output.open("ab") as log:
            self.process = psutil.Popen(
                self.argv, env={**self.env, **(env or {})}, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.dir = directory
        self.nodes: list[Node] = []
        self.url = self.token = ""
        self.ca: str | None = None
        self.up: psutil.Popen | None = None

    def start(self, *options: str, env: Mapping[str, str] | None = None, timeout_s: float = 300) -> None:
        """Runs `kinmul up` with these options. After `stop` it carries on with what is stored."""
        description, output = self.dir / "cluster.json", self.dir / "up.log"
        description.unlink(missing_ok=True)
        env = {**os.environ, "KINMUL_HOLD": str(self.dir / "hold"), **(env or {})}
        with output.open("ab") as log:
            up = self.up = psutil.Popen(
                [*KINMUL, "up", "--dir", str(self.dir), *options],
                env=env,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        wait_until(lambda: description.exists() or up.poll() is not None, "cluster.json", timeout_s)
        if not description.exists():
            raise RuntimeError(f"`kinmul up` exited with {up.returncode}:\n{tail(output, 6000)}")
        told = json.loads(description.read_text())
        self.url, self.token, self.ca = told["url"], told["token"], told.get("ca")
        self.nodes = [
            Node(
                one["name"],
                one["role"],
                Path(one["dir"]),
                one["ports"],
                one["argv"],
                psutil.Process(one["pid"]),
                env,
                one["workers"],
            )
            for one in told["nodes"]
        ]

    def stop(self) -> None:
        """Stops it politely, as an operator would."""
        for node in self.nodes:
            if node.alive and isinstance(node.process, psutil.Popen):  # restarted, so unknown to `up`
                node.thaw()
                node.stop()
        if self.up and self.up.poll() is None:
            self.up.terminate()
            self.up.wait(120)

    def kill(self) -> None:
        """Kills every process at once."""
        roots = [root for root in (self.up, *(node.process for node in self.nodes)) if root]
        for root in roots:
            kill_tree(root)
            if isinstance(root, psutil.Popen):
                root.wait()

    @contextlib.contextmanager
    def holding(self, kind: str = "multiply") -> Iterator[None]:
        """No worker starts a task of this kind within the block, so a job submitted in it cannot end in it.

        Uploads and reads go on. With "check", tiles are made and synced, but none is verified.
        With "later-checks", only the first segment is committed.
        With "step-9", a job of several steps waits at that one.
        """
        flag = self.dir / "hold" / kind
        flag.parent.mkdir(exist_ok=True)
        flag.touch()
        try:
            yield
        finally:
            flag.unlink()

    def __getitem__(self, name: str) -> Node:
        return next(node for node in self.nodes if node.name == name)

    def role(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    @property
    def workers(self) -> list[Node]:
        return self.role("worker")

    @property
    def config(self) -> Config:
        return load(self.dir / "cluster.toml")

    @property
    def env(self) -> dict[str, str]:
        """What the command line and `kinmul.connect()` need."""
        return {
            "KINMUL_URL": self.url,
            "KINMUL_TOKEN": self.token,
            **({"KINMUL_CA": self.ca} if self.ca else {}),
        }

    def connect(self, token: str | None = None) -> Any:
        return kinmul.connect(self.url, token=token or self.token, ca=self.ca)

    def states(self, coordinator: int = 0) -> dict[str, str]:
        """Each worker's state as one coordinator sees it; empty while that does not answer.

        A slow worker counts as live, since the machine's other work can slow any of them at any time.
        """
        try:
            answer = httpx.get(
                f"{self.url.split(',')[coordinator]}/v1/workers",
                headers={"Authorization": f"Bearer {self.token}"},
                verify=ssl.create_default_context(cafile=self.ca) if self.ca else False,
                trust_env=False,
            )
            workers = answer.raise_for_status().json()
        except httpx.HTTPError:
            return {}
        return {
            worker["name"]: "live" if worker["state"] == "slow" else worker["state"] for worker in workers
        }

    def wait_for_state(self, state: str, *nodes: Node, coordinator: int = 0, timeout_s: float = 120) -> None:
        """Until these workers, or all, are in `state`. One that was just killed may still count as live."""
        names = [name for node in nodes or self.workers for name in node.workers]

        def reached() -> bool:
            states = self.states(coordinator)
            return all(states.get(name, "down") == state for name in names)

        wait_until(reached, f"{', '.join(names)} to be {state}", timeout_s)

    @property
    def struck(self) -> bool:
        return any(node.struck for node in self.nodes)

    @struck.setter
    def struck(self, value: bool) -> None:
        for node in self.nodes:
            node.struck = value

    def await_healthy(self) -> None:
        """Every node runs, every coordinator can use every worker, and a new job is exact and archived."""
        self._require_no_damage()
        for node in self.role("ledger") + self.role("store"):
            wait_until(node.ready.exists, f"{node.name} to be ready")
        for node in self.workers:  # one that has lost its head is yet to restart its workers
            wait_until(partial(self._has_joined, node), f"{node.name} to join a head")
        with self.connect() as client:
            wait_until(lambda: not self._unregistered(client), "each worker's process to be registered")
            for coordinator in range(len(self.role("coordinator"))):
                self.wait_for_state("live", coordinator=coordinator)
            if sum(len(node.workers) for node in self.workers) > 1:  # a job needs two
                run_small_job(client)
        self._require_no_damage()  # a node may have failed while it started

    def _require_no_damage(self) -> None:
        if damaged := [f"{node.name} is {damage}" for node in self.nodes if (damage := node.damage)]:
            raise AssertionError(", ".join(damaged))

    def _has_joined(self, node: Node) -> bool:
        config, words = self.config, (word for each in tree(node.process) for word in command_line(each))
        offered = next((word for word in words if word.startswith("--resources=")), None)
        start = offered and placement.start_of(next(iter(json.loads(offered.partition("=")[2]))))
        heads = config.nodes_of("head")
        drivers = Drivers(self_certified(config, heads[0]))
        return bool(start) and any((told := drivers.status(head, start)) and told.has_node for head in heads)

    def _unregistered(self, client: kinmul.Client) -> list[str]:
        """A worker that was just restarted still counts as live, but under its old process."""
        pids = {worker.name: worker.pid for worker in client.workers()}
        running = {process.pid for node in self.workers for process in tree(node.process) if alive(process)}
        return [name for node in self.workers for name in node.workers if pids.get(name) not in running]

    def revive(self) -> None:
        """Thaws, restarts and releases whatever needs it, and waits until all is healthy."""
        for node in self.nodes:
            node.thaw()
            if node.damage:
                node.restart()
        with self.connect() as client:
            for worker in client.workers():
                if worker.quarantined or worker.state == "draining":
                    client.release_worker(worker.name)
        self.await_healthy()


def run_small_job(client: kinmul.Client) -> None:
    calls = matrices.cohort(20, 100, random.getrandbits(48))
    cohort = client.upload(calls)
    job = client.submit(cohort)
    assert np.array_equal(job.result(120, archived=True)[:], matrices.product(calls, calls))
    job.delete()
    cohort.delete()


def _ask_for_stores(cluster: Cluster, stores: int) -> None:
    """`up` has no option for that. It counts the nodes in a file that it finds, and places any new names."""
    counts = {"etcd": 3, "ledger": 3, "store": stores, "head": 2, "coordinator": 2}
    config = local_configuration(counts)
    former = tuple(replace(node, name=f"former-{node.name}") for node in config.nodes)
    configure.save_with_pool(replace(config, nodes=former), cluster.dir / "cluster.toml")


@contextlib.contextmanager
def running(
    workers: int = 4,
    *,
    worker_nodes: int | None = None,
    coordinators: int | None = None,
    replicated: bool = False,
    stores: int | None = None,
    tls: bool = False,
    settings: Mapping[str, object] | None = None,
    options: Sequence[str] = (),
    env: Mapping[str, str] | None = None,
    timeout_s: float = 300,
) -> Iterator[Cluster]:
    """A fresh cluster that leaves nothing behind, by default with each worker on a node of its name.

    KINMUL_KEEP=1 keeps its whole folder."""
    if replicated and not any(key.startswith("external.store") for key in settings or {}):
        needs.ceph()
    options = [*options, "--workers", str(workers), "--worker-nodes", str(worker_nodes or max(1, workers))]
    options += [*["--replicated"] * replicated, *["--tls"] * tls]
    options += ["--coordinators", str(coordinators)] if coordinators else []
    for key, value in (settings or {}).items():
        options += ["--set", f"{key}={json.dumps(value)}"]
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="kinmul-test-")))
    if replicated and stores:
        _ask_for_stores(cluster, stores)
    try:
        with logs.watched(cluster.dir), health.checked(cluster):
            try:
                cluster.start(*options, env=env, timeout_s=timeout_s)
                yield cluster
            finally:
                cluster.stop()  # PostgreSQL, if killed, would leave its shared memory behind
    finally:
        cluster.kill()
        if not os.environ.get("KINMUL_KEEP"):
            shutil.rmtree(cluster.dir)
