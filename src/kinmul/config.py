"""A cluster's configuration file: its nodes, secrets and settings."""

import re
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any, Literal, get_args
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from kinmul.errors import KinmulError

Role = Literal["worker", "coordinator", "head", "ledger", "store", "etcd", "gateway"]

MIB = 1 << 20
GIB = 1 << 30

# A node owns this many consecutive ports, starting at its `port`, and more for the workers that it hosts.
PORTS: dict[Role, int] = {
    "worker": 16,
    "coordinator": 3,
    "head": 20,
    "ledger": 2,
    "store": 9,
    "etcd": 3,
    "gateway": 1,
}

# A worker or driver serves on one port, and Ray needs three: it cannot reuse a killed process's for a minute.
_PORTS_PER_PROCESS = 4


class BadSetting(KinmulError):
    """A setting is unknown, of the wrong type, or out of its range."""


@dataclass(frozen=True)
class Range:
    """The values that a number in the configuration may have. Every number is annotated with one."""

    least: float
    most: float
    zero: str = ""  # what 0 means, if it is allowed beside the range

    def __contains__(self, value: float) -> bool:
        return self.least <= value <= self.most or (value == 0 and bool(self.zero))

    def __str__(self) -> str:
        return f"from {self.least:,} to {self.most:,}" + (f", or 0 ({self.zero})" if self.zero else "")


_CENTURY_S = 36525 * 86400  # PostgreSQL, Python and Go can all add it to today's date, or take it away
_TO_USE_S = 60  # a table, token or upload that lasted less would be gone while its owner was using it
_MOST_BYTES = 1 << 60  # a few such sizes still add up within the ledger's 64 bits
_MOST_WORKER_BYTES = 1 << 48  # and so do these, of as many as `_MOST_WORKERS`
_MOST_WORKERS = 10_000
_MOST_CORES = 4096
_MOST_AT_ONCE = 1_000_000_000  # jobs or streams; it fits the ledger's 32 bits


class Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """A table of the file. A misspelt key is an error, not a silent default."""


class Node(Section, frozen=True, kw_only=True):
    """One process tree. `port` is the one its users call: the API, a worker's, SQL, S3 or Ray's."""

    name: str
    role: Role
    host: str
    port: Annotated[int, Range(1, 65535)]
    workers: Annotated[int, Range(1, _MOST_WORKERS)] = 1  # that a node of the role "worker" hosts
    drivers: Annotated[int, Range(1, 100)] = 1  # that a head runs; each keeps its own share of the workers
    rack: str = ""  # of a worker node, in place of `worker.rack`

    @property
    def ports(self) -> range:
        processes = len(self.worker_names) + self.drivers - 1
        return range(self.port, self.port + PORTS[self.role] + _PORTS_PER_PROCESS * processes)

    @property
    def driver_ports(self) -> list[int]:
        """The first driver has the node's second port, and any others have its last."""
        return [self.port + 1, *self.ports[len(self.ports) - self.drivers + 1 :]]

    @property
    def gateway_port(self) -> int:
        """Of a coordinator's node, or a further gateway's."""
        return self.port + 2 * (self.role == "coordinator")

    @property
    def worker_names(self) -> list[str]:
        if self.role != "worker":
            return []
        return [self.name] if self.workers == 1 else [f"{self.name}-{slot}" for slot in range(self.workers)]


class Secrets(Section, frozen=True, kw_only=True):
    admin_token: str = ""
    ledger_password: str = ""
    ceph_key: str = ""  # from which a replicated store derives all its inner keys
    store_access_key: str = ""
    store_secret_key: str = ""
    # Heads and workers get only these:
    ray_token: str
    pool_key: str  # for requests to workers and to the driver, and for a worker's to a gateway

    def __repr__(self) -> str:
        return "Secrets(...)"


class Tls(Section, frozen=True, kw_only=True):
    """PEM texts: an authority, and a certificate from it."""

    authority: str
    authority_key: str = ""
    certificate: str = ""
    key: str = ""
    api_certificate_file: str = ""  # the operator's own for the API, on the coordinators' disks
    api_key_file: str = ""

    def __repr__(self) -> str:
        return "Tls(...)"


class WorkerSettings(Section, frozen=True, kw_only=True):
    # A fraction says that workers share a core.
    cores: Annotated[float, Range(1 / _MOST_WORKERS, _MOST_CORES, "a share of the machine's")] = 0
    # For inputs, replies and decoding, beyond the interpreter itself.
    memory_bytes: Annotated[int, Range(32 * MIB, _MOST_WORKER_BYTES, "a share of the machine's")] = 0
    cache_bytes: Annotated[int, Range(0, _MOST_BYTES)] = 20 * GIB  # on disk
    tile_bytes: Annotated[int, Range(MIB, _MOST_WORKER_BYTES)] = 20 * GIB  # on disk, until they are archived
    # Shares input chunks, as hard links, with the nodes whose folders lie beside its own. With 16 workers on
    # a machine, it cut the unwritten data from 10 GB to at most 3. It is off since a node usually has its
    # machine to itself, and its own workers always share. Turn it on for several nodes on one disk, as
    # `kinmul up` does. See journal/slow-runs.md.
    share_cache: bool = False
    # Between two workers. Over slower links, a job gets fewer workers.
    link_bytes_s: Annotated[float, Range(100_000, 10**13)] = 500e6
    rack: str = ""  # machines with the same one may be lost together

    @property
    def working_bytes(self) -> int:
        """The memory to use: `memory_bytes`, or 2 GiB if no node has set that, as on your own Ray."""
        return self.memory_bytes or 2 * GIB


class StoreSettings(Section, frozen=True, kw_only=True):
    capacity_bytes: Annotated[int, Range(MIB, _MOST_BYTES, "the whole disk")] = 0  # of each bundled node
    # How long one of four or more nodes may be away before its copies are remade.
    repair_after_s: Annotated[float, Range(1, _CENTURY_S)] = 600


class PolicySettings(Section, frozen=True, kw_only=True):
    # Plans only codes with p, q >= 2, as the textbook has them. No gain in time was measured. It is off since
    # it took 3.93 s against 2.26, and 1.89 times the CPU of not coding, at 616449f. Turn it on if every job
    # must use such a code. See journal/race-of-the-codes.md.
    split_both: bool = False
    running_jobs: Annotated[int, Range(1, _MOST_AT_ONCE)] = 64  # for each coordinator
    running_jobs_per_user: Annotated[int, Range(1, _MOST_AT_ONCE)] = 12
    # On a pool of so many workers, further processes run a coordinator's jobs.
    deputies_from_workers: Annotated[int, Range(1, _MOST_AT_ONCE)] = 64
    queued_jobs_per_user: Annotated[int, Range(1, _MOST_AT_ONCE)] = 2000
    # Stored for each user; 0 is no limit. It gives each a share of the store, a gain that was not
    # measured. It is off since no figure suits every site. Set it when users compete for room. See
    # journal/capacity-of-the-first-design.md.
    quota_bytes: Annotated[int, Range(1, _MOST_BYTES, "no limit")] = 0
    # The room for all users, at most. With it, jobs wait for room instead of filling the store. It is off
    # since the bundled store measures its own. Set it for your own S3. See journal/jobs-wait-for-room.md.
    store_bytes: Annotated[int, Range(1, _MOST_BYTES, "as measured")] = 0
    # A job is done only when its whole table is in the store, so a done table needs no worker. It is off
    # since jobs end later: 1.62 s against 1.38 for 15,000 samples, and more for large tables. Turn it on if
    # workers often lose their disks or all stop together. See journal/archiving-behind-the-job.md.
    wait_for_archive: bool = False
    # While more is unarchived, jobs wait to start.
    archive_backlog_bytes: Annotated[int, Range(1, _MOST_BYTES, "follows worker.tile_bytes")] = 0
    # Tiles on their way at once: to the store, and from it to all readers.
    archive_streams: Annotated[int, Range(1, _MOST_AT_ONCE, "follows the size of the store")] = 0
    read_streams: Annotated[int, Range(1, _MOST_AT_ONCE, "follows the size of the store")] = 0
    # 0 keeps tables until they are deleted. A period frees room, of which 120 jobs an hour were estimated to
    # take 0.5 TB an hour. It is off since it deletes confirmed results. Set it if users fetch their tables
    # promptly and the store fills. See journal/capacity-of-the-first-design.md.
    keep_tables_s: Annotated[float, Range(_TO_USE_S, _CENTURY_S, "for ever")] = 0
    # Of new tokens, unless the administrator gives one; 0 is for ever. It limits what a leaked token is
    # worth, a gain that was not measured. It is off since scripts stop when their token ends. Set it if your
    # site requires credentials to expire. See journal/shares-and-the-audit-log.md.
    token_lifetime_s: Annotated[float, Range(_TO_USE_S, _CENTURY_S, "for ever")] = 0
    abandon_uploads_s: Annotated[float, Range(_TO_USE_S, _CENTURY_S)] = 86400
    # After it, no disk holds the genotypes of a deleted cohort.
    erase_within_s: Annotated[float, Range(1, _CENTURY_S)] = 86400
    # How long a tile or cohort may go unread before it is checked.
    scrub_every_s: Annotated[float, Range(1, _CENTURY_S, "never")] = 86400


class External(Section, frozen=True, kw_only=True):
    """An operator's own Ray, PostgreSQL or S3, used in place of the bundled nodes when set."""

    ray_address: str = ""
    ray_workers: Annotated[int, Range(1, _MOST_WORKERS, "one on each node that has CPUs")] = 0
    # That each worker reserves, so that Ray gives them to no other job. The gain was not measured. It is off
    # since idle workers would keep those CPUs from Ray's other users. Set it if their jobs slow the workers.
    # See journal/stock-ray.md.
    ray_cpus: Annotated[float, Range(0.0001, _MOST_CORES, "none")] = 0
    # Lets a coordinator run on one of that Ray's nodes, which saves setting up a head. It is off since Ray's
    # users can then read every secret. Turn it on for a Ray that only you use. See
    # journal/bugs/N913-rays-users-read-the-token.md.
    trust_ray_users: bool = False
    ray_directory: str = ""  # for the workers' caches and logs on its nodes; by default a temporary folder
    gateway_urls: tuple[
        str, ...
    ] = ()  # one for each of `Config.gateways`, if users reach them through a proxy
    ledger_dsn: str = ""
    store_endpoint: str = ""
    store_endpoints: tuple[str, ...] = ()  # further URLs of the same bucket
    store_authority: str = ""  # PEM text, if the system does not trust the endpoints' certificates
    store_region: str = "us-east-1"
    store_proxy: str = ""  # the URL of a proxy through which nodes call the store
    store_virtual_hosted: bool = False  # calls https://BUCKET.HOST and not https://HOST/BUCKET
    store_credentials_command: tuple[str, ...] = ()  # prints temporary keys, which replace those in `secrets`

    @property
    def store_urls(self) -> list[str]:
        """Empty if the bundled store is used."""
        urls = (self.store_endpoint, *self.store_endpoints)
        return list(dict.fromkeys(url.rstrip("/") for url in urls if url))


class Config(Section, frozen=True, kw_only=True):
    cluster_id: str
    nodes: tuple[Node, ...]  # workers need not be listed
    secrets: Secrets
    bucket: str = "kinmul"
    shared_machines: bool = False  # the services run beside the workers, as `kinmul init --machines` has them
    tls: Tls | None = None  # for the API, the gateways, the ledger and the store; see `net/tls.py`
    pool_tls: Tls | None = None  # for Ray and the workers; each node is issued its own when it starts
    # `init` sets this under --no-tls if the ledger is beyond loopback. It is off for a cluster that was made
    # without it, whose PostgreSQL has no TLS. See journal/the-ledger-is-not-overheard.md.
    ledger_tls: bool = False
    ledger_socket: str = (
        ""  # the folder of the only ledger's Unix socket, which `up` sets. It has no port then
    )
    worker: WorkerSettings = WorkerSettings()
    store: StoreSettings = StoreSettings()
    policy: PolicySettings = PolicySettings()
    external: External = External()

    def nodes_of(self, role: Role) -> tuple[Node, ...]:
        return tuple(node for node in self.nodes if node.role == role)

    def for_pool(self) -> "Config":
        """All that heads and workers may know, since whoever takes over one of them can read it."""
        return replace(
            self,
            secrets=Secrets(ray_token=self.secrets.ray_token, pool_key=self.secrets.pool_key),
            tls=self.tls and Tls(authority=self.tls.authority),
            ledger_tls=False,
            ledger_socket="",
            external=replace(self.external, ledger_dsn="", store_credentials_command=()),
        )

    @property
    def gives_workers_the_key(self) -> bool:
        """Whether this is a file for the pool that has the store's key, as those of earlier versions do."""
        has_key = self.secrets.store_secret_key or self.external.store_credentials_command
        return bool(has_key) and not self.secrets.admin_token

    @property
    def gateways(self) -> tuple[Node, ...]:
        """The nodes that run one."""
        return self.nodes_of("coordinator") + self.nodes_of("gateway")

    @property
    def runs_ceph(self) -> bool:
        return len(self.nodes_of("store")) > 1

    @property
    def store_urls(self) -> list[str]:
        """The equivalent endpoints of the bucket: the operator's, or else the bundled nodes'."""
        return self.external.store_urls or [f"https://{n.host}:{n.port}" for n in self.nodes_of("store")]

    def bucket_url(self, endpoint: str) -> str:
        """The URL under which one of `store_urls` has the bucket's objects."""
        if self.external.store_virtual_hosted and self.external.store_urls:
            return endpoint.replace("://", f"://{self.bucket}.", 1)
        return f"{endpoint}/{self.bucket}"


def require_in_range(section: Section, prefix: str = "") -> None:
    """Raises `BadSetting` if a number in this section, or in one within it, is outside its `Range`."""
    for field in msgspec.structs.fields(section):
        name, value = prefix + field.name, getattr(section, field.name)
        for allowed in get_args(field.type):
            if isinstance(allowed, Range) and value not in allowed:
                raise BadSetting(f"{name} is {value}, but must be {allowed}")
        for inner in value if isinstance(value, tuple) else (value,):
            if isinstance(inner, Section):
                require_in_range(inner, f"{name}.")
    if isinstance(section, Node) and section.ports[-1] > 65535:
        raise BadSetting(f"{section.name} takes {len(section.ports)} ports, and {section.port} is too high")


def parse(tables: dict[str, Any]) -> Config:
    """Converts what a file or the command line says, and checks every name, type and range."""
    try:
        config = msgspec.convert(tables, Config)
    except msgspec.ValidationError as error:
        raise BadSetting(str(error)) from None
    require_in_range(config)
    _require_fitting_endpoints(config.external)
    return config


def _require_fitting_endpoints(external: External) -> None:
    for url in filter(None, (*external.store_urls, external.store_proxy)):
        if not re.match(r"https?://[\w\[]", url):
            raise BadSetting("the store's endpoints and its proxy must begin with http:// or https://")
    for url in external.store_urls if external.store_virtual_hosted else ():
        if re.fullmatch(r"[\d.]+|.*:.*", urlsplit(url).hostname or ""):
            raise BadSetting(f"external.store_virtual_hosted needs a host's name, and {url} has an address")


def load(path: Path) -> Config:
    try:
        config = parse(_without_retired(_refuse_outdated(path, tomllib.loads(path.read_text()))))
    except (tomllib.TOMLDecodeError, BadSetting) as error:
        raise KinmulError(f"{path}: {error}; docs/settings.md lists the settings") from None
    if config.runs_ceph and config.secrets.admin_token and not config.secrets.ceph_key:
        raise _outdated(path, "fe26d86")  # its store nodes are a SeaweedFS cluster
    return config


def _without_retired(tables: dict[str, Any]) -> dict[str, Any]:
    """A file of an earlier version may have a setting that no longer exists, and no job depends on it."""
    if isinstance(policy := tables.get("policy"), dict):
        policy.pop("one_task_in_a_crowd", None)
    return tables


def _refuse_outdated(path: Path, tables: dict[str, Any]) -> dict[str, Any]:
    """Refuses a file of commit 3f03ce4, before a node can change data that has yet to be backed up by it."""
    if isinstance(secrets := tables.get("secrets"), dict) and "lane_key" in secrets:
        raise _outdated(path, "3f03ce4")
    return tables


def _outdated(path: Path, commit: str) -> KinmulError:
    return KinmulError(
        f"{path} belongs to a cluster of an earlier kinmul, which this one cannot run; nothing was "
        f"changed. Run `kinmul backup` with that version (commit {commit}), make a new cluster with this "
        "one, and `kinmul restore` into it. docs/backup.md has the steps"
    )
