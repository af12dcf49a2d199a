"""A cluster's configuration file: its nodes, secrets and settings."""

import tomllib
from pathlib import Path
from typing import Literal

import msgspec

from kinmul.errors import KinmulError

Role = Literal["worker", "coordinator", "head", "ledger", "store", "etcd"]

MIB = 1 << 20
GIB = 1 << 30

# A node owns this many consecutive ports, starting at its `port`.
PORTS: dict[Role, int] = {"worker": 10, "coordinator": 10, "head": 1, "ledger": 2, "store": 9, "etcd": 3}


class Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """A table of the file. A misspelt key is an error, not a silent default."""


class Node(Section, frozen=True, kw_only=True):
    """One process tree. `port` is the one its users call: the API, the lane, SQL, S3 or Ray's."""

    name: str
    role: Role
    host: str
    port: int


class Secrets(Section, frozen=True, kw_only=True):
    admin_token: str
    ray_token: str
    lane_key: str
    ledger_password: str
    store_access_key: str
    store_secret_key: str

    def __repr__(self) -> str:
        return "Secrets(...)"


class Tls(Section, frozen=True, kw_only=True):
    """PEM texts: the cluster's own authority, and the certificate that its listed nodes present."""

    authority: str
    authority_key: str  # Ray checks addresses, so each of its nodes issues itself a certificate
    certificate: str
    key: str
    api_certificate_file: str = ""  # the operator's own for the API, on the coordinators' disks
    api_key_file: str = ""

    def __repr__(self) -> str:
        return "Tls(...)"


class WorkerSettings(Section, frozen=True, kw_only=True):
    cores: float = 0  # 0 takes all of the machine's; a fraction says that workers share a core
    memory_bytes: int = 2 * GIB  # for inputs, replies and decoding, beyond the interpreter itself
    cache_bytes: int = 20 * GIB  # on disk
    share_cache: bool = False  # with the workers whose folders lie beside its own
    link_bytes_s: float = 500e6  # what it can fetch from another; the slower, the fewer workers a job gets


class StoreSettings(Section, frozen=True, kw_only=True):
    capacity_bytes: int = 0  # of each bundled store node; 0 is as much as its disk holds
    intakes: int = 0  # processes that take a store node's writes; 0 is one for every two cores, up to four
    repair_after_s: float = 60  # how long a store node may be silent before its copies are made again
    scrub_bytes_per_s: int = 10 * MIB  # the pace at which a node with replicas rereads its copies


class Policy(Section, frozen=True, kw_only=True):
    split_both: bool = False  # plan only codes with p, q >= 2
    running_jobs: int = 64  # for each coordinator
    running_jobs_per_user: int = 12
    queued_jobs_per_user: int = 2000
    quota_bytes: int = 0  # stored for each user; 0 is no limit
    keep_tables_s: float = 0  # 0 keeps them until they are deleted
    abandon_uploads_s: float = 86400
    erase_within_s: float = 86400  # after which no disk holds the genotypes of a deleted cohort
    scrub_every_s: float = 86400  # how long a table's chunk may go unread before it is checked; 0 is never


class External(Section, frozen=True, kw_only=True):
    """An operator's own PostgreSQL or S3, used in place of the bundled nodes when set."""

    ledger_dsn: str = ""
    store_endpoint: str = ""
    store_region: str = "us-east-1"


class Config(Section, frozen=True, kw_only=True):
    cluster_id: str
    nodes: tuple[Node, ...]  # workers need not be listed
    secrets: Secrets
    bucket: str = "kinmul"
    tls: Tls | None = None
    worker: WorkerSettings = WorkerSettings()
    store: StoreSettings = StoreSettings()
    policy: Policy = Policy()
    external: External = External()

    def nodes_of(self, role: Role) -> tuple[Node, ...]:
        return tuple(node for node in self.nodes if node.role == role)


def load(path: Path) -> Config:
    try:
        return msgspec.convert(tomllib.loads(path.read_text()), Config)
    except (tomllib.TOMLDecodeError, msgspec.ValidationError) as error:
        raise KinmulError(f"{path}: {error}; docs/operating.md lists the settings") from None
