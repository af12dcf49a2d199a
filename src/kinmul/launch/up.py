"""`kinmul up`: a whole cluster on this machine, each node started as an operator would start it."""

import json
import os
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path

import httpx

from kinmul.config import PORTS, Config, Node, Role
from kinmul.launch import configure, layout
from kinmul.launch.admin import admin_client
from kinmul.launch.children import Child, Children, NodeFailed, require_alive

CONFIGURATION = "cluster.toml"
DESCRIPTION = "cluster.json"
_AUTHORITY = "ca.pem"
_STOP_ORDER: tuple[tuple[Role, ...], ...] = (
    ("coordinator", "worker"),
    ("head", "store", "ledger"),
    ("etcd",),
)
_NO_PROGRESS_S = 300


def run(config: Config, directory: Path, say: Callable[[str], None]) -> None:
    """Blocks until SIGINT or SIGTERM. It never restarts a node."""
    configure.save(config, directory / CONFIGURATION)
    if config.tls:
        (directory / _AUTHORITY).write_text(config.tls.authority)
    with Children(directory / "logs") as children:
        cluster = _Cluster(config, directory, children)
        try:
            began = time.monotonic()
            cluster.start()
            configure.write_private(directory / DESCRIPTION, json.dumps(cluster.describe(), indent=1))
            say(_welcome(config, directory, time.monotonic() - began))
            cluster.report_deaths(say)
        finally:
            (directory / DESCRIPTION).unlink(missing_ok=True)
            cluster.stop()


class _Cluster:
    def __init__(self, config: Config, directory: Path, children: Children) -> None:
        self._config = config
        self._directory = directory
        self._children = children
        self._started: dict[Node, Child] = {}

    def start(self) -> None:
        workers = self._config.nodes_of("worker")
        keepers = [node for node in self._config.nodes if node.role in ("ledger", "store")]
        for node in keepers:
            self._ready_file(node).unlink(missing_ok=True)
        for node in self._config.nodes:
            if node.role != "worker":
                self._start(node)
        self._start_workers(workers)
        for node in keepers:
            ready = self._ready_file(node).exists
            self._children.wait_for(node.name, ready, *self._started.values(), timeout_s=_NO_PROGRESS_S)

    def describe(self) -> dict[str, object]:
        nodes = [
            {
                "name": node.name,
                "role": node.role,
                "pid": child.process.pid,
                "dir": str(self._directory / node.name),
                "ports": list(range(node.port, node.port + PORTS[node.role])),
                "argv": child.process.args,
            }
            for node, child in self._started.items()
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

    def _start(self, node: Node) -> None:
        argv = [sys.executable, "-Pm", "kinmul", "node", node.role, "--name", node.name]
        argv += ["--config", str(self._directory / CONFIGURATION), "--dir", str(self._directory / node.name)]
        self._started[node] = self._children.start(node.name, argv, grace_s=20, death_signal=signal.SIGTERM)

    def _start_workers(self, workers: tuple[Node, ...]) -> None:
        """Returns once every coordinator has heard from them all. Few start at a time, to spare memory."""
        at_once = max(8, 2 * len(os.sched_getaffinity(0)))
        names = {node.name for node in workers}
        with admin_client(self._config, timeout_s=5) as http:
            most, deadline = -1, time.monotonic() + _NO_PROGRESS_S
            while True:
                heard = self._heard_by_all(http)
                count = len(names & heard) if heard is not None else -1
                if count == len(names):
                    return
                if count > most:
                    most, deadline = count, time.monotonic() + _NO_PROGRESS_S
                for node in workers[: most + 1 + at_once]:
                    if node not in self._started:
                        self._start(node)
                require_alive(list(self._started.values()))
                if time.monotonic() > deadline:
                    stuck = (
                        f"{count} of {len(names)} workers joined" if count >= 0 else "a coordinator is mute"
                    )
                    raise NodeFailed(f"{stuck} after {_NO_PROGRESS_S} s; see {self._directory}/*/logs")
                self._children.pause(0.1 + len(names) / 1000)

    def _heard_by_all(self, http: httpx.Client) -> set[str] | None:
        try:
            pools = [
                http.get(f"{url}/v1/workers").raise_for_status().json() for url in layout.urls(self._config)
            ]
        except httpx.HTTPError:
            return None
        absent = ("down", "draining")
        return set.intersection(
            *({one["name"] for one in pool if one["state"] not in absent} for pool in pools)
        )

    def _ready_file(self, node: Node) -> Path:
        return self._directory / node.name / "ready"


def _welcome(config: Config, directory: Path, seconds: float) -> str:
    description = directory / DESCRIPTION
    lines = [
        f"{len(config.nodes_of('worker'))} workers are ready after {seconds:.0f} s. In another shell:",
        f"  export KINMUL_URL={','.join(layout.urls(config))}",
        f'  export KINMUL_TOKEN=$(grep -Po \'"token": "\\K[^"]+\' {description})',
        *([f"  export KINMUL_CA={directory / _AUTHORITY}"] if config.tls else []),
        "Ctrl-C stops the cluster and keeps its data.",
    ]
    return "\n".join(lines)
