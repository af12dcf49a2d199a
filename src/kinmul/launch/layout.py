"""Where a cluster's nodes go: on this machine for `kinmul up`, or on given machines for `kinmul init`."""

import contextlib
import ipaddress
import itertools
import os
import shutil
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path

import psutil
from msgspec.structs import replace

from kinmul.config import GIB, MIB, PORTS, Config, Node, Role, WorkerSettings, load
from kinmul.launch import certificates, configure, ports
from kinmul.launch.children import NodeFailed

DEFAULT_WORKERS = 4
DEFAULT_PORTS: dict[Role, int] = {
    "coordinator": 7000,
    "head": 7100,
    "ledger": 7200,
    "store": 7300,
    "etcd": 7400,
}
_REPLICATED: dict[Role, int] = {"etcd": 3, "ledger": 3, "store": 3, "head": 2, "coordinator": 2}
_SINGLE: dict[Role, int] = {"ledger": 1, "store": 1, "head": 1, "coordinator": 1}
_IDLE_WORKER_BYTES = 120 * MIB
_OTHER_NODES_BYTES = 3 * GIB


def on_this_machine(
    path: Path,
    *,
    workers: int | None,
    coordinators: int | None,
    replicated: bool,
    tls: bool,
    settings: list[str],
) -> Config:
    """The configuration for `kinmul up`, carrying on from the one at `path` if there is one."""
    if path.exists():
        config = load(path)
        counts = dict(Counter(node.role for node in config.nodes))
        if replicated and "etcd" not in counts:
            raise NodeFailed(f"{path.parent} holds a cluster that is not replicated; use another --dir")
    else:
        config = configure.fresh([])
        counts = {**(_REPLICATED if replicated else _SINGLE), "worker": DEFAULT_WORKERS}
    counts["worker"] = counts.get("worker", 0) if workers is None else workers
    counts["coordinator"] = coordinators or counts["coordinator"]
    if tls and not config.tls:
        config = replace(config, tls=certificates.new_authority(config.cluster_id, []))
    config = replace(config, worker=_fair_share(max(1, counts["worker"]), path.parent))
    config = configure.with_settings(config, settings)
    return replace(config, nodes=tuple(_placed(config, _without_external(config, counts))))


def on_machines(
    addresses: Mapping[Role, Sequence[str]],
    rest: str | None,
    *,
    tls: bool | None,
    names: list[str],
    settings: list[str],
) -> Config:
    """The configuration for `kinmul init`.

    An address is HOST or HOST:PORT. Roles without one go to `rest`. The certificate also covers `names`.
    """
    addresses = dict(addresses)
    config = configure.fresh([])
    external = configure.with_settings(config, (one for one in settings if one.startswith("external.")))
    for role in _without_external(external, _SINGLE):
        addresses[role] = addresses[role] or ([rest] if rest else [])
    if len(addresses["ledger"]) > 1:
        addresses["etcd"] = addresses["etcd"] or [address.split(":")[0] for address in addresses["ledger"]]
    config = replace(config, nodes=tuple(n for role in addresses for n in _addressed(role, addresses[role])))
    hosts = [node.host for node in config.nodes]
    if tls or (tls is None and not all(map(_is_loopback, hosts))):
        config = replace(config, tls=certificates.new_authority(config.cluster_id, [*hosts, *names]))
    config = configure.with_settings(config, settings)
    _require_whole(config)
    return config


def url(config: Config, node: Node) -> str:
    return f"{'https' if config.tls else 'http'}://{node.host}:{node.port}"


def urls(config: Config) -> list[str]:
    return [url(config, node) for node in config.nodes_of("coordinator")]


def _without_external(config: Config, counts: dict[Role, int]) -> dict[Role, int]:
    own = {"ledger": config.external.ledger_dsn, "store": config.external.store_endpoint}
    return {
        role: count for role, count in counts.items() if not own.get("ledger" if role == "etcd" else role)
    }


def _placed(config: Config, counts: Mapping[Role, int]) -> list[Node]:
    """Nodes keep their ports, unless something else took them while the cluster was down."""
    wanted = {configure.node_name(role, index): role for role in counts for index in range(counts[role])}
    kept = {node.name: node for node in config.nodes if node.name in wanted and ports.take(node.port)}
    for node in config.nodes:
        if node.name not in kept and node.role in ("etcd", "ledger") and counts.get(node.role, 0) > 1:
            raise NodeFailed(
                f"ports {node.port} and up are in use, but the other nodes know {node.name} by them"
            )
    blocks = ports.free_blocks()
    return [
        kept.get(name) or Node(name=name, role=role, host=configure.LOOPBACK, port=next(blocks))
        for name, role in wanted.items()
    ]


def _fair_share(workers: int, directory: Path) -> WorkerSettings:
    memory = (0.8 * _memory_bytes() - _OTHER_NODES_BYTES) / workers - _IDLE_WORKER_BYTES
    disk = shutil.disk_usage(directory).free / 4  # the rest is for the store
    return WorkerSettings(
        cores=len(os.sched_getaffinity(0)) / workers,
        memory_bytes=int(min(max(memory, 128 * MIB), 4 * GIB)),
        cache_bytes=int(min(disk / workers, WorkerSettings().cache_bytes)),
        share_cache=True,
    )


def _memory_bytes() -> int:
    with contextlib.suppress(OSError, ValueError):  # a container's limit, or "max"
        return min(psutil.virtual_memory().total, int(Path("/sys/fs/cgroup/memory.max").read_text()))
    return psutil.virtual_memory().total


def _addressed(role: Role, addresses: Sequence[str]) -> list[Node]:
    nodes: list[Node] = []
    for index, address in enumerate(addresses):
        host, _, port = address.partition(":")
        if not host or not (port or "0").isdigit():
            raise NodeFailed(f"--{role} {address} is neither HOST nor HOST:PORT (IPv6 is not supported)")
        default = DEFAULT_PORTS[role] + ports.BLOCK * sum(node.host == host for node in nodes)
        nodes.append(
            Node(name=configure.node_name(role, index), role=role, host=host, port=int(port or default))
        )
    return nodes


def _require_whole(config: Config) -> None:
    needed = _without_external(config, _SINGLE)
    for role in _SINGLE:
        if role in needed and not config.nodes_of(role):
            raise NodeFailed(f"a cluster needs a {role}; pass --{role} HOST")
        if role not in needed and config.nodes_of(role):
            raise NodeFailed(f"pass either --{role} or your own {role} with --set external.…, not both")
    voters = len(config.nodes_of("etcd"))
    if len(config.nodes_of("ledger")) > 1 and voters < 3:
        raise NodeFailed(
            f"a replicated ledger needs at least 3 etcd nodes, not {voters}; pass --etcd HOST for each"
        )
    for one, other in itertools.permutations(config.nodes, 2):
        if one.host == other.host and one.port <= other.port < one.port + PORTS[one.role]:
            raise NodeFailed(
                f"{one.name} takes {PORTS[one.role]} ports from {one.port}, so {other.name} needs others"
            )


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
