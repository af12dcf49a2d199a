"""A coordinator's process: the API, the runner and the upkeep, on one event loop."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterator

import uvicorn

from kinmul.api import app, upkeep
from kinmul.api.examiner import Examiner
from kinmul.api.service import Service
from kinmul.config import Config, Node
from kinmul.coordinator.runner import Runner
from kinmul.errors import Refused, Unavailable
from kinmul.ledger import Ledger
from kinmul.mesh.links import Links
from kinmul.store.client import Store
from kinmul.tls import api_context

log = logging.getLogger(__name__)


class _Server(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        """Signals are the caller's. Nothing needs winding down, since a coordinator may die at any time."""
        yield


async def serve(config: Config, node: Node, links: Links) -> None:
    """Runs until cancelled. It listens at once, and answers 503 until it has reached the ledger."""
    ledger, store = Ledger(config), Store(config)
    runner = Runner(config, node.name, ledger, store, links)
    service = Service(config, node.name, ledger, store, runner, Examiner(store))
    try:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(_http(service, node).serve())
            await _migrate(ledger)
            service.migrated.set()
            tasks.create_task(runner.run())
            for chore in (upkeep.relay_endings, upkeep.collect, upkeep.scrub, upkeep.inspect):
                tasks.create_task(_repeat(chore, service))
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
    settings.ssl = api_context(service.config)
    return _Server(settings)


async def _migrate(ledger: Ledger) -> None:
    said = None
    while True:
        try:
            return await ledger.migrate()
        except Unavailable as error:
            if str(error) != said:
                log.info("waiting: %s", said := str(error))
        await asyncio.sleep(0.2)


async def _repeat(chore: Callable[[Service], Awaitable[float]], service: Service) -> None:
    """A chore that fails must not take the API and the running jobs down with it."""
    while True:
        rest_s = 5.0
        try:
            rest_s = await chore(service)
        except (Unavailable, Refused) as error:
            log.warning("%s is put off: %s", chore.__name__, error)
        except Exception:
            log.exception("%s failed", chore.__name__)
        await asyncio.sleep(rest_s)
