"""A coordinator's process: the API, the runner and maintenance, on one event loop."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import Awaitable, Callable, Iterator
from functools import partial, wraps
from pathlib import Path

import uvicorn

from kinmul.config import MIB, Config, Node
from kinmul.coordinator import maintenance, scrub
from kinmul.coordinator.api import app, completion
from kinmul.coordinator.api.gate import SERVING
from kinmul.coordinator.api.parsing import BoundedProtocol
from kinmul.coordinator.jobs.pulse import Pulse
from kinmul.coordinator.jobs.watchdog import noted_crash
from kinmul.coordinator.results.examiner import Examiner
from kinmul.coordinator.results.gateways import Gateways
from kinmul.coordinator.runner import Runner
from kinmul.coordinator.service import Service
from kinmul.engine.client import Engine
from kinmul.errors import Unavailable
from kinmul.gateway import read_times
from kinmul.gateway.packing import OwnGateway
from kinmul.gateway.reading import Reader
from kinmul.integrity import marks, worker_witness
from kinmul.integrity.memory import Memory
from kinmul.integrity.number_file import FILE
from kinmul.integrity.pool_witness import PoolWitness
from kinmul.integrity.witness import Witness
from kinmul.ledger import Ledger
from kinmul.ledger.connect import is_replicated
from kinmul.ledger.replicas import heartbeats
from kinmul.loops import keep_doing
from kinmul.net.listener import Listener
from kinmul.net.tls import api_context
from kinmul.store.client import Store
from kinmul.supervision import history

log = logging.getLogger(__name__)


class _Server(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        """Signals are the caller's. Nothing needs winding down, since a coordinator may die at any time."""
        yield

    async def startup(self, sockets: list[socket.socket] | None = None) -> None:
        """Listens through a `Listener`, so that no caller can use up the descriptors."""
        await super().startup(sockets=[])
        config, self._listener = self.config, Listener()
        state = {SERVING: self._listener.serving}
        protocol = partial(BoundedProtocol, config, self.server_state, state)
        self._listener.start(config.host, config.port, protocol, config.ssl, reserved=True)


async def serve(config: Config, node: Node, node_start: str, folder: Path, directory: Path) -> None:
    """Runs until cancelled. It listens at once, and answers 503 until it has reached the ledger.

    `folder` is shared with the node's supervisor, and is emptied when the node starts. `directory` is kept.
    """
    ledger, store = Ledger(config), Store(config)
    ledger.guard()
    engine = Engine(config, node)
    runner = Runner(config, node.name, ledger, store, engine, OwnGateway(folder))
    coordinators = [each.name for each in config.nodes_of("coordinator")]
    memory = Memory(ledger.marks, directory, history.outside(config, node, directory, FILE))
    pool = PoolWitness(config, node.host, ledger.marks, worker_witness.Caller(config), runner)
    witness = Witness(
        ledger.marks, store, memory, node.name, coordinators, None if is_replicated(config) else pool
    )
    pulse = Pulse(config, node.name)
    gateways = Gateways(config, node, node_start, ledger.segments, lambda name: name in pulse.silent_s)
    reader = Reader(config, ledger.segments, store)
    service = Service(config, node.name, ledger, store, runner, Examiner(store), witness, gateways, reader)
    try:
        with runner.watchdog.watching(folder), read_times.receiving(folder, service.metrics.read_took):
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(_http(service, node).serve())
                tasks.create_task(engine.run())
                tasks.create_task(heartbeats.send(config))
                await _open_the_ledger(service)
                tasks.create_task(_repeat(maintenance.compare, service))
                tasks.create_task(_repeat(maintenance.watch, service))
                if len(coordinators) > 1:
                    tasks.create_task(_repeat(maintenance.hear_witnesses, service))
                    tasks.create_task(_repeat(maintenance.report_to_witnesses, service))
                if crash := noted_crash(folder):
                    await runner.report(crash)
                service.migrated.set()
                service.offload.prepare(MIB, completion.read)  # or the first upload would wait a second
                tasks.create_task(runner.deputies.run(node, folder))
                tasks.create_task(runner.run())
                if len(coordinators) > 1:
                    tasks.create_task(pulse.run())
                    tasks.create_task(runner.relieve_the_silent(pulse))
                for task in (
                    maintenance.relay_endings,
                    maintenance.learn_from_jobs,
                    maintenance.claim_bucket,
                    maintenance.announce_gateway,
                    maintenance.collect,
                    maintenance.OrphanScan().scan_for_orphans,
                    scrub.scrub_tiles,
                    scrub.scrub_cohorts,
                    maintenance.inspect,
                ):
                    tasks.create_task(_repeat(task, service))
    finally:
        ledger.close()


def _http(service: Service, node: Node) -> uvicorn.Server:
    settings = uvicorn.Config(
        app.create(service),
        host=node.host,
        port=node.port,
        lifespan="off",
        ws="none",
        log_config=None,
        log_level="warning",
        access_log=False,
        server_header=False,
        proxy_headers=False,
        timeout_keep_alive=75,  # longer than clients keep theirs, so that it is they who close
    )
    settings.load()
    settings.ssl = api_context(service.config, node.host)
    return _Server(settings)


async def _open_the_ledger(service: Service) -> None:
    """Migrates it. If it is a copy, that is on record when this returns."""
    said = None
    while True:
        try:
            await service.ledger.migrate()
            return await marks.settle(service.ledger.marks, service.store, service.config)
        except Unavailable as error:
            if str(error) != said:
                log.info("waiting: %s", said := str(error))
        await asyncio.sleep(0.2)


async def _repeat(task: Callable[[Service], Awaitable[float]], service: Service) -> None:
    """A maintenance task that fails must not take the API and the running jobs down with it."""

    @wraps(task)  # so that the log names it
    async def round_and_rest() -> None:
        await asyncio.sleep(await task(service))

    await keep_doing(round_and_rest, retry_s=5)
