"""The Python processes of coordinators, heads and workers. Each imports only what it needs."""

import contextlib
import gc
import hashlib
import itertools
import logging
import os
import socket
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from ipaddress import ip_address
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
import uvloop
from msgspec.structs import replace

from kinmul.config import Config
from kinmul.engine.placement import Placement
from kinmul.ops.nodes.node import try_lock
from kinmul.ops.nodes.ray_node import PRIVATE, SETUP_VARIABLE, Setup
from kinmul.ops.nodes.worker_node import former_workers, tile_folders
from kinmul.supervision import logs
from kinmul.worker.segments.leftovers import empty_cache

if TYPE_CHECKING:
    from kinmul.worker.service import Site, Worker

_SETTLE_S = 10  # for a machine's workers to start
# How long a leaving node waits for a store that takes no tile. By default Slurm kills 30 s after it signals,
# and the folder must be deleted by then. The nodes of `kinmul up` keep their tiles for the next start.
_STALLED_S, _STALLED_UNDER_UP_S = 20, 4


def coordinator(setup: Setup) -> None:
    from kinmul.coordinator.main import serve

    logs.configure(setup.node.name, "coordinator")
    _collect_rarely()
    uvloop.run(serve(setup.config, setup.node, setup.node_start, PRIVATE, Path(setup.directory)))


def gateway(setup: Setup) -> None:
    from kinmul.gateway import processes
    from kinmul.gateway.server import serve

    logs.configure(setup.node.name, "gateway")
    _collect_rarely()
    is_first, port = processes.fork(setup.config, setup.node)
    uvloop.run(serve(setup.config, setup.node, setup.node_start, port, PRIVATE, is_first))


def driver(setup: Setup) -> None:
    from kinmul.engine.driver import run
    from kinmul.ops.nodes.programs import start_worker  # by its module's name, which the workers can import

    logs.configure(setup.node.name, setup.driver_name)
    _collect_rarely()
    uvloop.run(run(setup.config, setup.node, setup.driver, start_worker))


def last_tiles(setup: Setup) -> None:
    from kinmul.ops.nodes.last_tiles import archive

    logging.basicConfig(format="%(message)s")  # the supervisor logs it
    logging.getLogger("kinmul").setLevel(logging.INFO)
    stalled_s = _STALLED_UNDER_UP_S if setup.node in setup.config.nodes else _STALLED_S
    if not uvloop.run(archive(setup.config, tile_folders(setup), until=setup.until, stalled_s=stalled_s)):
        sys.exit(1)


def _collect_rarely() -> None:
    """By default Python looks for cycles after every 700 new objects, and a large job has millions."""
    gc.freeze()
    gc.set_threshold(50_000, 10, 10)


async def start_worker(placement: Placement) -> "Worker":
    """Runs in the worker's actor."""
    from kinmul.worker.resources import ceiling
    from kinmul.worker.service import Worker

    config, site = (
        _on_foreign_node(placement, placement.config) if placement.config else _on_own_node(placement)
    )
    os.umask(0o077)  # the cache holds genotypes
    site.directory.mkdir(parents=True, exist_ok=True)
    os.chdir(site.directory)
    logs.configure(site.name, "worker")
    memory_bytes = ceiling.begin(site.directory, placement.start, config.worker.working_bytes)
    worker = Worker(replace(config, worker=replace(config.worker, memory_bytes=memory_bytes)), site)
    await worker.start()
    # Plans suit the smallest worker, so one that has learnt of a shortage would slow every job by saying so.
    worker.member = replace(worker.member, memory_bytes=config.worker.working_bytes)
    if placement.config:
        looks = site.directory.parent, max(_SETTLE_S, config.policy.erase_within_s / 4), worker.look_after
        threading.Thread(target=_empty_vacant_caches, args=looks, daemon=True).start()
    gc.freeze()  # the objects made so far live as long as the worker, so the collector can skip them
    return worker


def _on_own_node(placement: Placement) -> tuple[Config, "Site"]:
    from kinmul.worker.service import Site

    setup, name = _setup(), placement.name
    node, ip = setup.node, socket.gethostbyname(setup.node.host)
    machine = node.name if ip_address(ip).is_loopback else ip  # on loopback, nodes stand for machines
    port, directory = node.port + node.worker_names.index(name), Path(setup.directory, name)
    former = former_workers(node, directory.parent) if name == node.worker_names[0] else ()
    return setup.config, Site(
        name,
        machine,
        setup.node_start,
        ip,
        port,
        directory,
        setup.config.worker.cores,
        former=former,
        rack=node.rack,
    )


def _on_foreign_node(placement: Placement, config: Config) -> tuple[Config, "Site"]:
    from kinmul.worker.service import Site

    # If the service is on loopback, the workers are on its machine, and Ray's nodes stand for machines.
    local = ip_address(socket.gethostbyname(config.nodes_of("coordinator")[0].host)).is_loopback
    machine = placement.start if local else placement.node.ip
    ip = "127.0.0.1" if local else socket.gethostbyname(placement.node.ip)  # which Ray also lets be a name
    root = Path(config.external.ray_directory or Path(tempfile.gettempdir(), f"kinmul-{config.cluster_id}"))
    root.mkdir(mode=0o700, parents=True, exist_ok=True)
    if root.lstat().st_uid != os.getuid():
        raise PermissionError(
            f"{root} belongs to another user; set external.ray_directory to a private folder"
        )
    mark = hashlib.sha256(placement.node.ip.encode()).hexdigest()[:6]
    directory = _vacant_folder(root / f"{placement.node.hostname.split('.')[0]}-{mark}")
    cores = config.worker.cores or placement.cores
    return config, Site(directory.name, machine, placement.start, ip, 0, directory, cores, temporary=True)


def _vacant_folder(machine: Path) -> Path:
    """Locks one for as long as this process lives, by preference one that an earlier worker left behind.

    A worker is named after its folder. Ray gives a node a new ID at every start, and a name made from that
    would end a quarantine and abandon a cache full of genotypes each time.
    """
    folders = itertools.chain(
        sorted(machine.glob(f"{machine.name}-*")),
        (machine / f"{machine.name}-{n}" for n in itertools.count()),
    )
    return next(filter(_try_to_lock, folders))


def _empty_vacant_caches(machine: Path, every_s: float, look_after: Callable[[list[Path]], None]) -> None:
    """Those of workers that were killed, and that nobody has replaced. Their tiles may still be needed."""
    while True:
        time.sleep(every_s)
        vacant = []
        for folder in machine.glob(f"{machine.name}-*"):
            with contextlib.suppress(OSError):
                if (lock := try_lock(folder / "worker.lock")) is not None:
                    os.close(lock)  # at once, or a worker that starts now would take another name
                    empty_cache(folder)
                    vacant.append(folder)
        with contextlib.suppress(OSError):
            look_after(vacant)


def _try_to_lock(folder: Path) -> bool:
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    return try_lock(folder / "worker.lock") is not None


def _setup() -> Setup:
    return msgspec.json.decode(Path(os.environ[SETUP_VARIABLE]).read_bytes(), type=Setup)


if __name__ == "__main__":
    {each.__name__: each for each in (coordinator, driver, gateway, last_tiles)}[sys.argv[1]](_setup())
