"""Where a cluster's nodes go: on this machine for `kinmul up`, or on given machines for `kinmul init`."""

import ipaddress
import itertools
import re
import shutil
import subprocess
from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from kinmul.bundled import store_folders
from kinmul.bundled.ceph.programs import require_installed
from kinmul.bundled.postgres import server as postgres
from kinmul.config import Config, Node, Role, load
from kinmul.net import certificates
from kinmul.ops import configure, sizing
from kinmul.supervision import ports
from kinmul.supervision.children import NodeFailed

DEFAULT_WORKER_NODES = 4
DEFAULT_PORTS: dict[Role, int] = {
    "coordinator": 7000,
    "head": 7100,
    "ledger": 7200,
    "store": 7300,
    "etcd": 7400,
    "gateway": 7002,
}
_REPLICATED: dict[Role, int] = {"etcd": 3, "ledger": 3, "store": 3, "head": 2, "coordinator": 2}
# The fewest that elect a primary after a power cut without one of them. `kinmul up` has only one machine.
_LEDGERS = 4
_SINGLE: dict[Role, int] = {"ledger": 1, "store": 1, "head": 1, "coordinator": 1}


def on_this_machine(
    path: Path,
    *,
    workers: int | None,
    worker_nodes: int | None,
    coordinators: int | None,
    drivers: int | None,
    replicated: bool,
    tls: bool,
    settings: list[str],
    racks: int | None = None,
) -> Config:
    """The configuration for `kinmul up`, carrying on from the one at `path` if there is one."""
    if path.exists():
        config = load(path)
        counts = dict(Counter(node.role for node in config.nodes))
        counts.setdefault("head", (_REPLICATED if "etcd" in counts else _SINGLE)["head"])  # after `--ray`
        if replicated and "etcd" not in counts:
            raise NodeFailed(f"{path.parent} holds a cluster that is not replicated; use another --dir")
    else:
        config = configure.fresh([])
        counts = dict(_REPLICATED if replicated else _SINGLE)
    machine = sizing.Machine.here(path.parent)
    if workers is None:
        given = configure.with_settings(config, settings).worker
        workers = worker_count(config) if path.exists() else sizing.workers_of_cluster(machine, given)
        worker_nodes = worker_nodes or counts.get("worker")
    counts["worker"] = min(workers, worker_nodes or DEFAULT_WORKER_NODES)
    counts["coordinator"] = coordinators or counts["coordinator"]
    if tls and not config.tls:
        config = replace(config, tls=certificates.new_authority(config.cluster_id, []))
    config = replace(config, worker=sizing.share_in_cluster(machine, max(1, workers), counts["worker"]))
    config = configure.with_settings(config, settings)
    if (external := config.external).ray_address:
        folder = external.ray_directory or str(path.parent / "ray-workers")
        config = replace(config, external=replace(external, ray_workers=workers, ray_directory=folder))
    else:
        config = replace(config, external=replace(external, ray_workers=0))
    drivers = drivers or max((node.drivers for node in config.nodes), default=1)
    nodes = _placed(config, _without_external(config, counts), workers, drivers)
    config = replace(config, nodes=_in_racks(list(nodes), racks, config.nodes))
    is_alone = len(config.nodes_of("ledger")) == 1
    config = replace(config, ledger_socket=postgres.socket_folder(path.parent) if is_alone else "")
    _require_secrets_beyond_rays_reach(config)
    for node in config.nodes_of("store"):
        store_folders.require_usable(config, path.parent / node.name)
    for node in config.nodes_of("ledger"):
        _require_readable_ledger(config, path.parent / node.name / "data", path)
    if config.runs_ceph and not config.store.capacity_bytes:
        share = shutil.disk_usage(path.parent).free // 8  # three of these, beside the workers' half
        config = replace(config, store=replace(config.store, capacity_bytes=share))
    return config


def _in_racks(nodes: Sequence[Node], racks: int | None, before: Sequence[Node]) -> tuple[Node, ...]:
    """Deals the worker nodes among so many racks, or among as many as there were `before`."""
    if racks and racks > (count := sum(node.role == "worker" for node in nodes)):
        raise NodeFailed(f"--racks {racks} needs as many worker nodes of kinmul's own, and there are {count}")
    racks = racks or len({node.rack for node in before} - {""})
    names = itertools.cycle([f"rack-{number}" for number in range(racks)] or [""])
    return tuple(replace(node, rack=next(names)) if node.role == "worker" else node for node in nodes)


def on_machines(
    addresses: Mapping[Role, Sequence[str]],
    rest: str | None,
    *,
    machines: Sequence[str] = (),
    drivers: int,
    tls: bool | None,
    names: list[str],
    settings: list[str],
) -> Config:
    """The configuration for `kinmul init`.

    An address is HOST or HOST:PORT. Roles without one go to `rest`, or are spread over `machines`, which also
    run the workers. The certificate also covers `names`.
    """
    addresses = dict(addresses)
    config = replace(configure.fresh([]), shared_machines=bool(machines))
    external = configure.with_settings(config, (one for one in settings if one.startswith("external.")))
    if machines and rest:
        raise NodeFailed("pass either --host or --machines, not both")
    if machines:
        addresses |= _spread(external, machines, addresses)
    for role in _without_external(external, _SINGLE):
        addresses[role] = addresses[role] or ([rest] if rest else [])
    if len(addresses["ledger"]) > 1:
        beside = [address.split(":")[0] for address in addresses["ledger"]]
        # A fourth etcd node would outlive no more faults than three do.
        addresses["etcd"] = addresses["etcd"] or (beside[:3] if len(beside) == _LEDGERS else beside)
    nodes = (node for role in addresses for node in _addressed(role, addresses[role]))
    config = replace(config, nodes=tuple(_with_drivers(node, drivers) for node in nodes))
    hosts = [node.host for node in config.nodes]
    if tls or (tls is None and not all(map(_is_loopback, hosts))):
        config = replace(config, tls=certificates.new_authority(config.cluster_id, [*hosts, *names]))
    elif not all(_is_loopback(node.host) for node in config.nodes_of("ledger")):
        config = replace(config, ledger_tls=True)
    config = configure.with_settings(config, settings)
    _require_valid(config)
    _require_secrets_beyond_rays_reach(config)
    return config


def _spread(
    config: Config, machines: Sequence[str], given: Mapping[Role, Sequence[str]]
) -> dict[Role, Sequence[str]]:
    """Returns machines for the roles that were not `given` any, so that any one machine may be lost.

    Every machine has a node of the store, and a gateway. Ceph's monitors and etcd are on the first three,
    and the ledgers on the last ones. So from seven machines on, the loss of the ledger's primary is not
    followed by a wait for etcd. See journal/a-whole-machine-is-lost.md.
    """
    if len(set(machines)) < max(3, len(machines)) or any(":" in machine for machine in machines):
        raise NodeFailed("--machines takes three or more different hosts, without ports")
    coordinators = given["coordinator"] or [machines[3 % len(machines)], machines[2]]
    with_gateway = {address.partition(":")[0] for address in coordinators}
    places: dict[Role, Sequence[str]] = {
        "store": machines,
        "ledger": machines[-_LEDGERS:],
        "etcd": [] if given["ledger"] else machines[:3],
        "head": machines[:2],
        "coordinator": coordinators,
        "gateway": [machine for machine in machines if machine not in with_gateway],
    }
    needed = _without_external(config, dict.fromkeys(places, 1))
    return {role: given[role] or places[role] for role in needed}


def url(config: Config, node: Node) -> str:
    return f"{'https' if config.tls else 'http'}://{node.host}:{node.port}"


def urls(config: Config) -> list[str]:
    return [url(config, node) for node in config.nodes_of("coordinator")]


def worker_count(config: Config) -> int:
    return config.external.ray_workers + sum(node.workers for node in config.nodes_of("worker"))


def _require_secrets_beyond_rays_reach(config: Config) -> None:
    """Without a head, a coordinator runs the driver, and so has to be one of the operator's Ray nodes."""
    if config.external.ray_address and not (config.nodes_of("head") or config.external.trust_ray_users):
        raise NodeFailed(
            "every user of that Ray could read the administrator's token, and so all cohorts. Use `kinmul "
            "init`, and pass --head with one of your Ray's nodes, for the driver to run on. Or, if you trust "
            "them all with that, pass --set external.trust_ray_users=true"
        )


def _require_readable_ledger(config: Config, data: Path, saved: Path) -> None:
    """TLS takes the distribution's PostgreSQL, and no major version reads another's data."""
    program = postgres.programs(config) / "postgres"
    if not (data / "PG_VERSION").exists():
        return
    written = (data / "PG_VERSION").read_text(errors="replace").strip()
    said = subprocess.run([program, "--version"], capture_output=True, text=True, timeout=60).stdout
    if not (version := re.search(r"\d+", said)) or version[0] == written:
        return
    if not config.tls:
        remedy = "If it was made with --tls, pass that"
    elif saved.exists() and load(saved).tls:
        remedy = f"If it was made without --tls, delete the table [tls] from {saved}"
    else:
        remedy = "Run it without --tls, and restore its backup into a new --dir that has --tls"
    raise NodeFailed(
        f"{data} was written by PostgreSQL {written}, which {program} (version {version[0]}) cannot read; "
        f"nothing was changed. {remedy}, or put PostgreSQL {written} first on PATH and use --tls"
    )


def _without_external(config: Config, counts: dict[Role, int]) -> dict[Role, int]:
    own = {"ledger": config.external.ledger_dsn, "store": config.external.store_urls}
    own |= dict.fromkeys(("head", "worker"), config.external.ray_address)
    return {
        role: count for role, count in counts.items() if not own.get("ledger" if role == "etcd" else role)
    }


def _placed(config: Config, counts: Mapping[Role, int], workers: int, drivers: int) -> list[Node]:
    """Nodes keep their ports, unless something else took them while the cluster was down."""
    former, nodes = {node.name: node.port for node in config.nodes}, []
    for role, count in counts.items():
        for index in range(count):
            name = configure.node_name(role, index)
            hosted = len(range(index, workers, count)) if role == "worker" else 1
            node = Node(
                name=name, role=role, host=configure.LOOPBACK, port=former.get(name, 0), workers=hosted
            )
            node = _with_drivers(node, drivers)
            if node.port and not ports.take(node.port, len(node.ports)):
                if role in ("etcd", "ledger", "store") and count > 1:
                    raise NodeFailed(
                        f"ports {node.port} and up are in use, but the other nodes know {name} by them"
                    )
                node = replace(node, port=0)
            nodes.append(node)
    if not all(node.port for node in nodes if node.role == "ledger") and counts.get("store") == 1:
        # A ledger in another folder and on another port passes for a clone if it has the same bucket's URL.
        nodes = [replace(node, port=0) if node.role == "store" else node for node in nodes]
    return [
        node if node.port else replace(node, port=next(ports.free_blocks(len(node.ports)))) for node in nodes
    ]


def _with_drivers(node: Node, drivers: int) -> Node:
    return replace(node, drivers=drivers) if node.role == "head" else node


def _addressed(role: Role, addresses: Sequence[str]) -> list[Node]:
    nodes: list[Node] = []
    for index, address in enumerate(addresses):
        host, _, port = address.partition(":")
        if not re.fullmatch(r"[\w.-]+", host) or not (port or "0").isdigit():
            raise NodeFailed(f"--{role} {address} is neither HOST nor HOST:PORT (IPv6 is not supported)")
        default = DEFAULT_PORTS[role] + 2 * ports.BLOCK * sum(node.host == host for node in nodes)
        nodes.append(
            Node(name=configure.node_name(role, index), role=role, host=host, port=int(port or default))
        )
    return nodes


def _require_valid(config: Config) -> None:
    needed = _without_external(config, _SINGLE)
    for role in _SINGLE:
        if role in needed and not config.nodes_of(role):
            raise NodeFailed(f"a cluster needs a {role}; pass --{role} HOST")
        # On an operator's own Ray, a node of the role "head" runs only the driver.
        if role not in needed and role != "head" and config.nodes_of(role):
            raise NodeFailed(f"pass either --{role} or your own {role} with --set external.…, not both")
    if len(config.nodes_of("store")) == 2:
        raise NodeFailed("a replicated store needs at least 3 nodes, not 2; pass --store HOST for each")
    if config.runs_ceph:
        require_installed()
    voters = len(config.nodes_of("etcd"))
    if len(config.nodes_of("ledger")) > 1 and voters < 3:
        raise NodeFailed(
            f"a replicated ledger needs at least 3 etcd nodes, not {voters}; pass --etcd HOST for each"
        )
    for one, other in itertools.permutations(config.nodes, 2):
        if one.host == other.host and other.port in one.ports:
            raise NodeFailed(
                f"{one.name} takes {len(one.ports)} ports from {one.port}, so {other.name} needs others"
            )


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
