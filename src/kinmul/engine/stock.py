"""Starting stock Ray with `ray start`. Nothing here imports Ray, so that a node's supervisor stays small."""

import json
import os
import socket
import sys
from importlib.metadata import version
from pathlib import Path

from kinmul.config import Config, Node
from kinmul.engine.placement import resource
from kinmul.net.tls import for_ray

RAY_VERSION = version("ray")  # a node can join only a head that has the same
LOCALHOST = "127.0.0.1"
SESSION = Path("ray-session")  # Ray's logs and sockets, in the node's folder

# Every setting of Ray's that kinmul changes, apart from ports, the token and TLS.
_OPTIONS = (
    "--block",  # stay in the foreground, and take the node's other processes along on ending
    "--num-cpus=0",  # only kinmul's actors run here, so Ray need not keep a process ready for each core
    "--object-store-memory=80000000",  # about the least it allows; genotypes and tiles never pass through it
    "--include-log-monitor=false",  # a worker's log stays on its machine
    "--disable-usage-stats",
)
_WEEKS_S = 2_000_000  # in milliseconds it still fits 32 bits
_SETTINGS = {
    "RAY_worker_niceness": "0",  # by default an actor yields to every other program on its machine
    "RAY_ROTATION_MAX_BYTES": "8000000",  # by default each of Ray's logs grows to 512 MB, and five are kept
    # Workers need no head for their work. By default their node would end a minute after it has lost its
    # head, and so would all others at once. Its supervisor now chooses the moment.
    "RAY_gcs_rpc_server_reconnect_timeout_s": str(_WEEKS_S),
    "RAY_raylet_liveness_self_check_interval_ms": str(1000 * _WEEKS_S),
    "grpc_proxy": "",  # none. Not every channel in Ray's processes ignores `http_proxy` by itself
}
# glibc reads these only once, and Ray has started its threads before any code of ours runs.
WORKER_VARIABLES = {
    # Each of a worker's 70 threads would get an arena, which keeps freed memory for that thread alone.
    "MALLOC_ARENA_MAX": "1",
    # The heap grows by huge pages. Faulting a chunk in by small ones costs four times as much as hashing it.
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
}
_PORT_OPTIONS = (
    "node-manager-port",
    "object-manager-port",
    "runtime-env-agent-port",
    "dashboard-agent-grpc-port",
    "dashboard-agent-listen-port",
    "metrics-export-port",
)


def head_command(node: Node) -> list[str]:
    """Of a head's ports, the first three are for Ray's head, the driver and Ray Client. One is spare."""
    own = [f"--port={node.port}", f"--ray-client-server-port={node.port + 2}", "--include-dashboard=false"]
    own.append("--no-monitor")  # there is nothing to scale, and its metrics would need no credential
    return [*_start(node, node.ports[4 : len(node.ports) - node.drivers + 1]), "--head", *own]


def worker_command(node: Node, head: Node, start: str) -> list[str]:
    """The node's first ports are those on which its workers serve each other."""
    offered = json.dumps({resource(start, name): 1 for name in node.worker_names})
    return [
        *_start(node, node.ports[node.workers :]),
        f"--address={head_address(head)}",
        f"--resources={offered}",
    ]


def head_address(head: Node) -> str:
    """Ray replaces 127.0.0.1 by the machine's outside address. Linux takes 0.0.0.0 to mean 127.0.0.1."""
    ip = socket.gethostbyname(head.host)
    return f"{'0.0.0.0' if ip == LOCALHOST else ip}:{head.port}"


def environment(config: Config, node: Node, folder: Path) -> dict[str, str]:
    """For all of a node's processes that speak Ray. It writes the certificates to `folder`."""
    if config.external.ray_address:
        return {}  # the operator's own variables hold the token and the certificates
    variables = {**_SETTINGS, "RAY_AUTH_MODE": "token", "RAY_AUTH_TOKEN": config.secrets.ray_token}
    if node.role == "worker":
        variables |= WORKER_VARIABLES
    if node.role == "head":
        variables |= without_outside_calls(folder)
    if node.role == "head" and socket.gethostbyname(node.host) == LOCALHOST:
        variables["RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER"] = "0"  # despite its name, this keeps it on loopback
    variables["RAY_USE_TLS"] = "1"
    tls = for_ray(config, socket.gethostbyname(node.host))
    for name, text in {
        "CA_CERT": tls.authority,
        "SERVER_CERT": tls.certificate,
        "SERVER_KEY": tls.key,
    }.items():
        if not (folder / name).exists():  # Ray may be reading those of an earlier call
            (folder / name).write_text(text)
        variables[f"RAY_TLS_{name}"] = str(folder.absolute() / name)
    return variables


def without_outside_calls(home: Path) -> dict[str, str]:
    """The variables that keep Ray's head from calling outside addresses. It writes one file to `home`.

    Even with usage statistics off, a head asks the clouds' metadata addresses where it runs, unless its home
    describes a cluster. It then tells Ray's makers that statistics are off.
    """
    if not (description := home / "ray_bootstrap_config.yaml").exists():  # Ray may be reading it
        description.write_text("{}")
    return {"HOME": str(home.absolute()), "RAY_USAGE_STATS_REPORT_URL": "none"}


def _start(node: Node, ports: range) -> list[str]:
    ip = socket.gethostbyname(node.host)
    return [
        str(Path(sys.executable).with_name("ray")),
        "start",
        *_OPTIONS,
        *([] if ip == LOCALHOST else [f"--node-ip-address={ip}"]),
        # A socket's path may have only 107 bytes, and the path of the node's folder may be longer.
        f"--temp-dir=/proc/{os.getpid()}/cwd/{SESSION}",
        *(f"--{option}={port}" for option, port in zip(_PORT_OPTIONS, ports, strict=False)),
        f"--min-worker-port={ports[len(_PORT_OPTIONS)]}",
        f"--max-worker-port={ports[-1]}",
    ]
