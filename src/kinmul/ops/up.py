"""`kinmul up`: a whole cluster on this machine, each node started as an operator would start it."""

import contextlib
import json
import re
import resource
import shlex
import signal
import socket
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import httpx

from kinmul.config import Config, Node, Role, load
from kinmul.errors import Unavailable
from kinmul.integrity import agreement
from kinmul.integrity.marks import REMEDY
from kinmul.ledger.records import members
from kinmul.ledger.records.archive import unarchived_tiles
from kinmul.ops import configure, draining, layout
from kinmul.ops.admin import admin_client
from kinmul.ops.nodes import ray_node
from kinmul.supervision import ports
from kinmul.supervision.children import Child, Children, NodeFailed, require_alive
from kinmul.supervision.private_files import write_private
from kinmul.worker.segments.leftovers import empty_cache

CONFIGURATION = "cluster.toml"
DESCRIPTION = "cluster.json"
_AUTHORITY = "ca.pem"
_STOP_ORDER: tuple[tuple[Role, ...], ...] = (
    ("worker",),  # while a coordinator can record that they have left
    ("coordinator", "gateway"),
    ("head", "store", "ledger"),
    ("etcd",),
)
_NO_PROGRESS_S = 300
_WITNESSES_S = 120  # after which the operator is told that the ledger waits for workers elsewhere
_ARCHIVE_STALLED_S = 10
_PORT_TAKEN_S = 10


def run(config: Config, directory: Path, say: Callable[[str], None]) -> None:
    """Blocks until SIGINT or SIGTERM. It never restarts a node.

    If a cluster that has run before does not start, it gets back the configuration that it had.
    """
    saved = directory / CONFIGURATION
    former = load(saved) if saved.exists() and (directory / "logs").exists() else None
    removed = _removed_machines(config, directory / CONFIGURATION)
    configure.save_with_pool(config, directory / CONFIGURATION)
    if config.tls:
        (directory / _AUTHORITY).write_text(config.tls.authority)
    _hand_over_former_workers(config, directory)
    with Children(directory / "logs") as children:
        cluster = _Cluster(config, directory, children)
        try:
            began = time.monotonic()
            cluster.start()
            former = None
            if removed:
                members.forget_machines(config, removed)
            write_private(directory / DESCRIPTION, json.dumps(cluster.describe(), indent=1))
            say(cluster.refusal or _welcome(config, directory, time.monotonic() - began))
            try:
                cluster.report_deaths(say)
            finally:
                _drain_archive(config, say)
        finally:
            (directory / DESCRIPTION).unlink(missing_ok=True)
            cluster.stop()
            if former:
                configure.save_with_pool(former, saved)


def _removed_machines(config: Config, saved: Path) -> set[str]:
    """The worker nodes that the operator has taken away since the last start. Each stood for a machine."""
    before = load(saved).nodes_of("worker") if saved.exists() else ()
    return {node.name for node in before} - {node.name for node in config.nodes_of("worker")}


def _hand_over_former_workers(config: Config, directory: Path) -> None:
    """Moves the workers' folders of removed nodes into the first node's, and back once their node returns.

    A node erases what its former workers have left, and nobody would do so in a folder that has no node.
    """
    nodes = [node.name for node in config.nodes_of("worker")]
    for folder in [tiles.parent for tiles in directory.glob("worker-*/worker-*/tiles")]:
        if not (own := re.fullmatch(r"(worker-\d{3,})(-\d+)?", folder.name)):
            continue
        if own[1] not in nodes:
            empty_cache(folder)
        if (
            nodes
            and not (home := directory / (own[1] if own[1] in nodes else nodes[0]) / folder.name).exists()
        ):
            with contextlib.suppress(OSError):  # the operator may have given a node a disk of its own
                home.parent.mkdir(exist_ok=True)
                folder.rename(home)


def _drain_archive(config: Config, say: Callable[[str], None]) -> None:
    """Stopping loses nothing in any case, since the tiles stay on the workers' disks."""
    with contextlib.suppress(Unavailable):
        if tiles := sum(unarchived_tiles(config).values()):
            say(f"Archiving {tiles:,} tiles before stopping.")
        if tiles and (left := draining.drain_archive(config, _ARCHIVE_STALLED_S, lambda *_: None)):
            say(f"{left:,} tiles are not archived yet. That will go on when the cluster is started again.")


class _Cluster:
    def __init__(self, config: Config, directory: Path, children: Children) -> None:
        self._config = config
        self._directory = directory
        self._children = children
        self._started: dict[Node, Child] = {}
        self._reserved: list[socket.socket] = []
        self.refusal = ""  # the nodes stay up, since `kinmul doctor` and `accept-loss` need them
        self._began = time.monotonic()

    def start(self) -> None:
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)  # each worker's port takes one
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        for node in self._config.nodes:
            if node.role == "coordinator" or (node.role == "store" and not self._config.runs_ceph):
                self._reserve(node, node.port)
            if node in self._config.gateways:
                self._reserve(node, node.gateway_port)
            for port in node.ports[: len(node.worker_names)]:
                self._reserve(node, port)
        with_data = [node for node in self._config.nodes if node.role in ("ledger", "store")]
        for node in with_data:
            self._ready_file(node).unlink(missing_ok=True)
        # The only store would exit if a running ledger showed it to be old, and so end them all.
        resumed = [node for node in self._config.nodes_of("ledger") if (self._directory / node.name).exists()]
        last = resumed if not self._config.runs_ceph else []
        for node in self._config.nodes:
            if node not in last:
                self._start(node)
        self._wait_until_ready(self._config.nodes_of("store") if last else ())
        for node in last:
            self._start(node)
        if resumed and len(self._config.nodes_of("ledger")) == 1:
            # After a crash it would wait for its former workers, and those may have been taken away.
            self._wait_until_ready(resumed)
            agreement.consult_folders(self._config, self._workers_folders())
        self._wait_for_workers()
        self._wait_until_ready(with_data)

    def describe(self) -> dict[str, object]:
        nodes = [
            {
                "name": node.name,
                "role": node.role,
                "pid": child.process.pid,
                "dir": str(self._directory / node.name),
                "ports": list(node.ports),
                "argv": child.process.args,
                "workers": node.worker_names,
            }
            | ({"rack": node.rack or self._config.worker.rack or node.name} if node.role == "worker" else {})
            for node in self._config.nodes
            if (child := self._started.get(node))
        ]
        trust = {"ca": str(self._directory / _AUTHORITY)} if self._config.tls else {}
        url = ",".join(layout.urls(self._config))
        return {"url": url, "token": self._config.secrets.admin_token, **trust, "nodes": nodes}

    def report_deaths(self, say: Callable[[str], None]) -> None:
        living = list(self._started.values())
        while True:
            self._children.pause(10)
            for child in [child for child in living if not child.alive]:
                say(f"{child.name} exited with {child.process.returncode}; {DESCRIPTION} has its argv")
                living.remove(child)

    def stop(self) -> None:
        for roles in _STOP_ORDER:
            self._children.stop(*(child for node, child in self._started.items() if node.role in roles))
        for holder in self._reserved:
            holder.close()

    def _reserve(self, node: Node, port: int) -> None:
        """While a node is down, whatever listens there would get browsers' tokens and signed requests."""
        deadline = time.monotonic() + _PORT_TAKEN_S
        while not (holder := ports.reserve(node.host, port)):
            if time.monotonic() > deadline:
                raise NodeFailed(f"another program has taken {node.name}'s port {port}; start again")
            self._children.pause(0.1)
        self._reserved.append(holder)

    def _start(self, node: Node) -> None:
        argv = [sys.executable, "-Pm", "kinmul", "node", node.role, "--name", node.name]
        whole = self._directory / CONFIGURATION
        file = configure.pool_path(whole) if node.role in ("head", "worker") else whole
        argv += ["--config", str(file), "--dir", str(self._directory / node.name)]
        grace_s = 20 + (ray_node.leaving_s(self._config) if node.role == "coordinator" else 0)
        self._started[node] = self._children.start(
            node.name, argv, grace_s=grace_s, death_signal=signal.SIGTERM
        )

    def _wait_until_ready(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            ready = self._ready_file(node).exists
            self._children.wait_for(node.name, ready, *self._started.values(), timeout_s=_NO_PROGRESS_S)

    def _wait_for_workers(self) -> None:
        """Returns once every coordinator has heard from them all."""
        wanted, most = layout.worker_count(self._config), -1
        deadline = time.monotonic() + _NO_PROGRESS_S
        with admin_client(self._config, timeout_s=5) as http:
            while (count := self._count_joined(http)) < wanted and not self.refusal:
                if count > most:
                    most, deadline = count, time.monotonic() + _NO_PROGRESS_S
                require_alive(list(self._started.values()))
                if time.monotonic() > deadline:
                    stuck = f"{count} of {wanted} workers joined" if count >= 0 else "a coordinator is silent"
                    raise NodeFailed(f"{stuck} after {_NO_PROGRESS_S} s; see {self._directory}/*/logs")
                self._children.pause(0.1 + wanted / 1000)

    def _count_joined(self, http: httpx.Client) -> int:
        """The workers that every coordinator has heard from, or -1 if a coordinator does not answer."""
        try:
            pools = [
                http.get(f"{url}/v1/workers").raise_for_status().json() for url in layout.urls(self._config)
            ]
        except httpx.HTTPError as error:
            if isinstance(error, httpx.HTTPStatusError) and REMEDY in error.response.text:
                # A coordinator repeats what the store said when it last refused to start, until it has asked.
                why = agreement.mismatch(self._config)
                self.refusal = why and f"The nodes run, but {why}."
            elif time.monotonic() > self._began + _WITNESSES_S:
                why = agreement.awaited_witnesses(self._config)
                self.refusal = why and f"The nodes run, but {why}, or run `kinmul accept-loss`."
            return -1
        absent = ("down", "draining", "incompatible")
        joined = ({one["name"] for one in pool if one["state"] not in absent} for pool in pools)
        return len(set.intersection(*joined))

    def _workers_folders(self) -> list[Path]:
        if (external := self._config.external).ray_address:
            return [*Path(external.ray_directory).glob("*/*")]
        return [*self._directory.glob("worker-*/worker-*")]

    def _ready_file(self, node: Node) -> Path:
        return self._directory / node.name / "ready"


def _welcome(config: Config, directory: Path, seconds: float) -> str:
    description, authority = (shlex.quote(str(directory / name)) for name in (DESCRIPTION, _AUTHORITY))
    lines = [
        f"{layout.worker_count(config)} workers are ready after {seconds:.0f} s. In another shell:",
        f"  export KINMUL_URL={','.join(layout.urls(config))}",
        f'  export KINMUL_TOKEN=$(grep -Po \'"token": "\\K[^"]+\' {description})',
        *([f"  export KINMUL_CA={authority}"] if config.tls else []),
        "Ctrl-C stops the cluster and keeps its data.",
    ]
    return "\n".join(lines)
