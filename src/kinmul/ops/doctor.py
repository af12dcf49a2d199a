"""`kinmul doctor`: what is wrong with a cluster, as seen from this machine. It changes nothing."""

import asyncio
import contextlib
import datetime
import email.utils
import ipaddress
import resource
import socket
import ssl
import stat
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
from cryptography import x509
from msgspec.structs import replace

from kinmul import __version__
from kinmul.bundled.ceph import keys, reports, rules
from kinmul.bundled.postgres import last_resort, losses, promotion
from kinmul.config import GIB, Config, Node
from kinmul.engine.messages import driver_nodes
from kinmul.errors import KinmulError, Unavailable
from kinmul.integrity import agreement, bucket, marks
from kinmul.integrity.claims import ForeignBucket
from kinmul.ledger import Ledger, connect
from kinmul.ledger.records import members, scrubbing
from kinmul.ledger.records.cohorts import OUT_OF_REACH
from kinmul.ledger.replicas import durability as ledger_durability
from kinmul.ledger.replicas import positions
from kinmul.net import tls
from kinmul.ops import layout, sizing
from kinmul.ops.admin import admin_client
from kinmul.ops.nodes import ledger_node
from kinmul.ops.nodes.ray_node import Drivers, self_certified
from kinmul.protocol.tasks import PROTOCOL
from kinmul.store import durability as store_durability
from kinmul.store import short_loop
from kinmul.store.client import PROBE, Store
from kinmul.store.permits import ASK_S, Permits
from kinmul.store.signed import SignedStore
from kinmul.supervision import ports

CLOCK_SKEW_S = 30
OPEN_FILES = 4096
_TIMEOUT_S = 3
_MOST_NAMED = 100_000
_SCRUB_SLACK_S = 60


def examine(config: Config, path: Path, directory: Path | None) -> dict[str, list[str]]:
    """The problems that each check finds, with their remedies.

    `path` is the configuration's file, and `directory` that of a worker node on this machine.
    """
    checks: dict[str, Callable[[], Iterator[str] | list[str]]] = {
        "configuration": lambda: _configuration(config, path),
        "ports": lambda: _ports(config),
        "ledger": lambda: _ledger(config, path, directory),
        "failover": lambda: _failover(config),
        "store": lambda: store_durability.problems(config),
        "bucket": lambda: _bucket(config),
        "cohorts": lambda: _cohorts(config),
        "results": lambda: _results(config),
        "scrub": lambda: _scrub(config),
        "copies": lambda: _copies(config),
        "head": lambda: _head(config),
        "coordinators": lambda: _coordinators(config),
        "workers": lambda: _workers(config),
        "clocks": lambda: _clocks(config),
        "this machine": lambda: _machine(config, directory),
    }
    if not config.secrets.admin_token:  # the pool's file, with which only these can be checked
        checks = {name: checks[name] for name in ("configuration", "this machine")}
        checks["store"] = lambda: short_loop.run(_store_for_a_worker(config))

    def problems(name: str) -> list[str]:
        try:
            return list(checks[name]())
        except (KinmulError, OSError) as error:
            return [f"could not be checked: {error}"]

    with ThreadPoolExecutor(len(checks)) as threads:
        return dict(zip(checks, threads.map(problems, checks), strict=True))


def _configuration(config: Config, path: Path) -> Iterator[str]:
    if path.stat().st_mode & stat.S_IRWXO:
        yield f"anyone on this machine may read {path} and so every cohort; run `chmod o= {path}`"
    if config.gives_workers_the_key:
        yield f"{path} still gives workers the store's key; docs/security.md says how to withdraw it"
    loopback: dict[str, bool] = {}
    for host in {node.host for node in config.nodes}:
        try:
            loopback[host] = ipaddress.ip_address(socket.gethostbyname(host)).is_loopback
        except OSError:
            yield f"{host} has no IPv4 address here; add it to DNS or /etc/hosts"
    if not all(loopback.values()):
        for host in [host for host in loopback if loopback[host]]:
            yield f"{host} means loopback here, which other machines cannot reach; correct /etc/hosts"
        if not config.tls:
            yield "genotypes and tokens cross the network in the clear; `kinmul init` without --no-tls"
        if config.nodes_of("ledger") and not tls.for_ledger(config):
            yield "the ledger is spoken to in the clear; restore its backup into a new cluster"
    if config.tls and config.tls.certificate:
        end = x509.load_pem_x509_certificate(config.tls.certificate.encode()).not_valid_after_utc
        if end - datetime.datetime.now(datetime.UTC) < datetime.timedelta(days=60):
            yield f"the cluster's certificate ends on {end:%F}; docs/security.md says how to replace it"


def _ports(config: Config) -> Iterator[str]:
    without_port = {"worker"}
    if config.ledger_socket:
        without_port.add("ledger")
    if config.external.ray_address:  # a head then runs only its drivers, which `_head` checks
        without_port.add("head")
    listed = [node for node in config.nodes if node.role not in without_port]
    absent = {node.name: node for node in _unreachable(listed)}
    for node in absent.values():
        yield (
            f"{node.name} does not listen at {node.host}:{node.port}; "
            f"run `kinmul node {node.role} --name {node.name}` there, or open the firewall"
        )
    gateways = [replace(node, port=node.gateway_port) for node in config.nodes_of("coordinator")]
    for node in _unreachable(gateways):
        if node.name not in absent:
            yield f"the gateway of {node.name} does not listen at {node.host}:{node.port}; open the firewall"


def _ledger(config: Config, path: Path, directory: Path | None) -> list[str]:
    with contextlib.suppress(PermissionError):  # the folder of a ledger that runs under another account
        if damaged := ledger_node.damaged_and_alone(config, path.parent, directory):
            return [ledger_node.advice(damaged)]
    return list(ledger_durability.problems(config))


def _failover(config: Config) -> Iterator[str]:
    """Whether the standbys alone could prove that they hold every commit."""
    if not connect.is_replicated(config):
        return
    loss = None
    with contextlib.suppress(Unavailable):  # only ledger machines need to reach etcd
        etcd = losses.operators_etcd(config)
        loss = promotion.awaited_loss(config, etcd)
        if advice := last_resort.advice(config, etcd):
            yield advice
            return
    if choice := promotion.better_disks(config, election_waits=bool(loss)):
        yield choice
        return
    if loss:
        yield f"the ledger has no primary, since {loss}; {losses.REMEDY}"
        return
    nodes = config.nodes_of("ledger")
    standbys = {node.name: standby for node in nodes if (standby := positions.standby(config, node))}
    can_confirm = len(standbys) > len(nodes) // 2  # two of four could elect, but then commit nothing
    if can_confirm and promotion.is_quorum(standbys.values(), len(nodes)):
        return
    if suspects := [name for name, standby in standbys.items() if standby.suspect]:
        reason = f"{_some(suspects)} must first catch up after a restart"
    else:
        reason = f"only {len(standbys)} of {len(nodes) - 1} standbys answer"
    yield (
        f"the ledger's primary cannot be replaced now, because {reason}; keep the primary running until "
        "this clears, or if it is lost, start it again, on an empty disk if need be"
    )


def _bucket(config: Config) -> list[str]:
    async def check() -> None:
        with contextlib.closing(Ledger(config)) as ledger:
            try:
                await bucket.require_own(ledger, Store(config, deadline_s=store_durability.ROUND_TRIP_S))
            except (ForeignBucket, marks.Mismatch):
                raise
            except Unavailable:
                if lacking := (await ledger.marks.position()).lacking:
                    raise marks.StoreBehind(lacking) from None
                raise

    try:
        short_loop.run(check())
    except ForeignBucket as error:
        return [str(error)]
    except marks.Mismatch as error:
        return [agreement.in_full(config, error)]
    except marks.Unwitnessed as error:
        return [f"{error}. If they are gone for good, run `kinmul accept-loss`; see docs/old-disks.md"]
    return []


async def _store_for_a_worker(config: Config) -> list[str]:
    async with contextlib.aclosing(Permits(config, [])) as permits:
        await SignedStore(config.for_pool(), permits, deadline_s=2 * ASK_S).put(PROBE, b"?")
    return []


def _cohorts(config: Config) -> list[str]:
    async def damaged() -> list[tuple[str, str, str]]:
        with contextlib.closing(Ledger(config)) as ledger:
            await ledger.marks.position()  # which says so if there are no tables yet
            return await ledger.cohorts.damaged(_MOST_NAMED)

    return [
        f"{owner}'s cohort {cohort} {damage}; check the store. It may be sound, and will be read again"
        if damage.startswith(OUT_OF_REACH)
        else f"{owner}'s cohort {cohort} is damaged ({damage}); have it deleted and uploaded again"
        for cohort, owner, damage in asyncio.run(damaged())
    ]


def _results(config: Config) -> list[str]:
    async def lost() -> list[tuple[str, str, str]]:
        with contextlib.closing(Ledger(config)) as ledger:
            await ledger.marks.position()
            return await ledger.tables.lost(_MOST_NAMED)

    return [
        f"{owner}'s result {job} is damaged ({error}); keep your backups until it is repaired or deleted"
        for job, owner, error in asyncio.run(lost())
    ]


def _scrub(config: Config) -> Iterator[str]:
    async def overdue() -> scrubbing.Overdue:
        with contextlib.closing(Ledger(config)) as ledger:
            await ledger.marks.position()
            return await ledger.scrubbing.overdue(1.5 * scrubbing.period_s(config.policy) + _SCRUB_SLACK_S)

    if (found := asyncio.run(overdue())).cohorts or found.tiles:
        yield (
            "stored data is overdue for being reread, so some damage may not be known yet; keep the "
            "coordinators and the store up and ask again. If this lasts, add a coordinator"
        )


def _copies(config: Config) -> Iterator[str]:
    if config.runs_ceph:
        seen = reports.of_all(config)
        yield from rules.problems(config.nodes_of("store"), seen)
        yield from keys.problems(config, seen)


def _head(config: Config) -> Iterator[str]:
    for node in driver_nodes(config):
        if not Drivers(self_certified(config, node)).all_answer(node):
            yield f"the driver on {node.name} does not answer, so no worker can start under it; restart it"


def _coordinators(config: Config) -> Iterator[str]:
    with admin_client(config, _TIMEOUT_S) as http:
        for node in config.nodes_of("coordinator"):
            url = layout.url(config, node)
            try:
                version = http.get(f"{url}/v1/service").raise_for_status().json()["version"]
                pool = http.get(f"{url}/v1/workers").raise_for_status().json()
            except httpx.HTTPError as error:
                if isinstance(error, httpx.HTTPStatusError) and marks.REMEDY in error.response.text:
                    yield f"{node.name} does not serve, since the ledger and the store disagree; see `bucket`"
                    continue
                reason = str(error).splitlines()[0] if str(error) else type(error).__name__
                yield f"{node.name} does not serve ({reason}); see logs/coordinator.jsonl in its folder"
                continue
            if version != __version__:
                yield f"{node.name} runs kinmul {version} and this machine {__version__}; upgrade the older"
            if down := [worker["name"] for worker in pool if worker["state"] == "down"]:
                yield f"{node.name} cannot reach {_some(down)}; restart them, or see `kinmul workers --help`"
            if other := [worker["name"] for worker in pool if worker["state"] == "incompatible"]:
                yield f"{node.name} cannot use {_some(other)}, which run another version; upgrade the older"


def _workers(config: Config) -> Iterator[str]:
    pool = members.registered(config)
    if len(pool) < 2:
        yield f"{len(pool)} workers have registered and a job needs 2; run `kinmul node worker`"
    elif sum(not one.draining for one in pool) < 2:
        yield "a job needs 2 workers, and too many are drained; run `kinmul workers release`"
    if len({one.machine for one in pool}) == 1 and (left := members.machines_that_left(config)):
        yield (
            f"only one machine has workers, so jobs wait for a second to check them; bring back one of "
            f"{_some(left)}, or run `kinmul workers forget MACHINE` for each that is gone for good"
        )
    for version, count in Counter(one.version for one in pool if one.version != __version__).items():
        yield f"{count} workers run kinmul {version} and this machine {__version__}; upgrade the older"
    for protocol, count in Counter(one.protocol for one in pool if one.protocol != PROTOCOL).items():
        yield f"{count} workers speak protocol {protocol} and this machine {PROTOCOL}; upgrade the older"
    for one in pool:
        if one.quarantined:
            yield f"{one.name} is quarantined: {one.quarantined}; test its machine, then release it"
    working = [one for one in pool if not one.draining]  # a drained machine may be switched off
    peers = [Node(name=one.name, role="worker", host=one.host, port=one.port) for one in working]
    if closed := [node.name for node in _unreachable(peers)]:
        yield f"no connection opens to {_some(closed)}; if they run, open their ports in the firewall"


def _clocks(config: Config) -> Iterator[str]:
    """Coordinators sign URLs with their time, and the store checks that against its own."""
    trust = ssl.create_default_context(cadata=tls.for_store(config).authority)
    with (
        admin_client(config, _TIMEOUT_S) as api,
        httpx.Client(verify=trust, trust_env=False, timeout=_TIMEOUT_S) as store,
    ):
        del api.headers["Authorization"]
        asked = [(node, api, layout.url(config, node)) for node in config.nodes_of("coordinator")]
        asked += [(node, store, config.store_urls[n]) for n, node in enumerate(config.nodes_of("store"))]
        for node, http, url in asked:
            try:
                theirs = email.utils.parsedate_to_datetime(http.get(url).headers["date"])
            except (httpx.HTTPError, KeyError, ValueError):
                continue  # another check names it
            if abs(skew := theirs.timestamp() - time.time()) > CLOCK_SKEW_S:
                yield f"{node.name}'s clock is {skew:+.0f} s from this machine's; run NTP on every machine"


def _machine(config: Config, directory: Path | None) -> Iterator[str]:
    if (files := resource.getrlimit(resource.RLIMIT_NOFILE)[1]) < OPEN_FILES:
        yield f"a process may open {files} files, too few for a large pool; raise it to {OPEN_FILES} or more"
    if directory is None:
        return
    machine, workers = sizing.Machine.here(directory), max(1, len(list(directory.glob("*/tiles"))))
    settings, memory = sizing.share_in_node(machine, workers, config.worker), machine.memory_bytes
    if settings.memory_bytes > memory:
        yield f"worker.memory_bytes is {_gib(settings.memory_bytes)} of {_gib(memory)}; lower it"
    kept = [file for name in ("cache", "tiles") for file in directory.glob(f"*/{name}/*")]
    room = machine.free_disk_bytes + sum(file.stat().st_size for file in kept)
    if (needed := workers * (settings.cache_bytes + settings.tile_bytes)) > room:
        yield (
            f"worker.cache_bytes and worker.tile_bytes come to {_gib(needed)} for the workers here "
            f"({workers}), and {directory} has {_gib(room)}; lower them"
        )


def _unreachable(nodes: list[Node]) -> list[Node]:
    with ThreadPoolExecutor(100) as threads:
        answers = threads.map(lambda node: ports.listens(node.host, node.port), nodes)
        return [node for node, listens in zip(nodes, answers, strict=True) if not listens]


def _some(names: list[str]) -> str:
    return ", ".join(names[:5]) + (f" and {len(names) - 5} more" if len(names) > 5 else "")


def _gib(size: int) -> str:
    return f"{size / GIB:.1f} GiB"
