"""`kinmul node`: finding out which node this is, and running it in the foreground."""

import fcntl
import hashlib
import importlib
import logging
import os
import resource
import socket
import stat
import time
from pathlib import Path

from msgspec.structs import replace

from kinmul.config import Config, Node, Role, require_in_range
from kinmul.ops import sizing
from kinmul.supervision import logs, ports
from kinmul.supervision.children import NodeFailed

log = logging.getLogger(__name__)

FIRST_WORKER_PORT = 7500
_LOCK = "node.lock"
_LOCK_WAIT_S = 5  # a supervisor that was just killed may not have let go yet


def run(config: Config, node: Node, directory: Path) -> None:
    require_in_range(node, "--")  # a worker's comes from the command line
    occupy(directory)
    os.chdir(directory)
    for port in node.ports[:: ports.BLOCK]:
        ports.claim(port)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)  # a worker connects to each of its peers
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    logs.configure(node.name, "node", echo=True)
    log.info("starting as a %s at %s:%d", node.role, node.host, node.port)
    if node.role not in ("head", "worker") and not config.secrets.admin_token:
        raise NodeFailed(f"a {node.role} needs the whole cluster.toml, not the part for heads and workers")
    importlib.import_module(f"kinmul.ops.nodes.{node.role}_node").run(config, node, directory)
    log.info("stopped")


def identify(
    config: Config,
    role: Role,
    directory: Path,
    *,
    name: str | None,
    host: str | None,
    port: int | None,
    workers: int | None,
) -> Node:
    """The listed node that is meant, or a new worker."""
    listed = config.nodes_of(role)
    meant = [node for node in listed if node.name == name]
    if not meant and role == "worker":
        if config.external.ray_address:
            raise NodeFailed("this cluster's workers run on your own Ray; add a machine with `ray start`")
        host = host or _own_address(config)
        name = name or _worker_name(host, directory)
        workers = workers or _usual_workers(config, directory, name)
        node = Node(name=name, role=role, host=host, port=0, workers=workers)
        free = ports.first_free(range(FIRST_WORKER_PORT, 10_000, ports.BLOCK), len(node.ports))
        return replace(node, port=port or next(free))
    if host or port:
        raise NodeFailed("--host and --port are for workers that the configuration does not list")
    meant = meant if name else [node for node in listed if ports.can_bind(0, node.host)]
    if len(meant) != 1:
        known = ", ".join(f"{node.name} at {node.host}" for node in listed) or "none"
        raise NodeFailed(f"cannot tell which {role} this is; pass --name. The configuration lists {known}")
    return meant[0]


def _usual_workers(config: Config, directory: Path, name: str) -> int:
    """A node that has run a single worker keeps to that, since more would have other names.

    The worker's quarantine goes by its name, and so does the ledger's list of witnesses.
    """
    if (directory / name / "tiles").exists():
        return 1
    return sizing.workers_of_node(sizing.Machine.here(directory), config.worker)


def _own_address(config: Config) -> str:
    """The address from which this machine reaches the head. No packet is sent."""
    head = config.nodes_of("head")[0]
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        try:
            probe.connect((head.host, head.port))
        except OSError as error:
            raise NodeFailed(f"no route to {head.name} at {head.host} ({error}); pass --host") from None
        return str(probe.getsockname()[0])


def _worker_name(host: str, directory: Path) -> str:
    """A name that is unique, and the same at every start, so that a restart does not end a quarantine."""
    mark = hashlib.sha256(f"{host}:{directory}".encode()).hexdigest()[:6]
    return f"{socket.gethostname().split('.')[0]}-{mark}"


def occupy(directory: Path, withheld: int = 0o077) -> None:
    """Makes the folder, and keeps others out of it for as long as this process lives.

    A folder that exists loses the `withheld` permissions: Ray makes its sockets writable by everybody.
    """
    os.umask(0o077)  # caches and stores hold genotypes
    directory.mkdir(parents=True, exist_ok=True)
    _make_private(directory, withheld)
    _lock(directory / _LOCK)


def _make_private(directory: Path, withheld: int) -> None:
    status = directory.stat()
    remedy = "use a folder inside it as --dir, and move what kinmul has stored there"
    if status.st_uid not in (0, os.geteuid()):
        raise NodeFailed(f"{directory} belongs to another account; run as that, or `chown -R` the folder")
    if status.st_mode & stat.S_ISVTX and status.st_mode & stat.S_IWOTH:  # such as /tmp
        raise NodeFailed(f"{directory} is for all accounts of this machine; {remedy}")
    if status.st_mode & withheld:
        try:
            directory.chmod(stat.S_IMODE(status.st_mode) & ~withheld)
        except PermissionError:  # it is root's, and a group that root has chosen may stay
            if status.st_mode & withheld & stat.S_IRWXO:
                raise NodeFailed(f"other accounts can enter {directory}; {remedy}") from None


def require_vacant(parent: Path) -> None:
    """Refuses if a node runs in any folder of `parent`, as one that was restarted by hand may."""
    for path in parent.glob(f"*/{_LOCK}"):
        os.close(_lock(path))


def try_lock(path: Path) -> int | None:
    """The open file, which holds the lock until it is closed. None if another process holds it."""
    file = os.open(path, os.O_WRONLY | os.O_CREAT, 0o600)
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        os.close(file)
        return None
    return file


def _lock(path: Path) -> int:
    deadline = time.monotonic() + _LOCK_WAIT_S
    while (file := try_lock(path)) is None:
        if time.monotonic() > deadline:
            raise NodeFailed(f"another kinmul process runs in {path.parent}; stop it, or use another --dir")
        time.sleep(0.1)
    return file
