"""A gateway's process, and its routes for readers. `receiving.py` has uploads, and `granting.py` workers.

GET /tables/TABLE/segments/SEGMENT/tiles/TILE
    200 with the stored tile; 404 if it is missing, and 500 if it has rotted; 503 while it is out of reach.
GET /tables/TABLE/bundle/SEGMENT.TILE,... and /tables/TABLE/bundle/START/STOP
    A bundle of tiles, or of whole segments: see `protocol/bundles.py`.
"""

import asyncio
import logging
import socket
import time
from collections import defaultdict
from http import HTTPStatus
from pathlib import Path

from aiohttp import web

from kinmul.config import Config, Node
from kinmul.errors import Corrupt, Unavailable
from kinmul.gateway import bundles, processes
from kinmul.gateway.granting import Grantor
from kinmul.gateway.packing import Packer
from kinmul.gateway.patience import PatientDatabase
from kinmul.gateway.read_times import ReadTimes
from kinmul.gateway.reading import Reader, Wanted
from kinmul.gateway.receiving import Receiver
from kinmul.gateway.signing import Signer
from kinmul.gateway.uploading import Intake
from kinmul.ledger.records.segments import Segments
from kinmul.net import http, tls
from kinmul.net.listener import Listener
from kinmul.store.client import Missing, Store

log = logging.getLogger(__name__)

ANNOUNCE_EVERY_S = 1.0
WAIT_S = 60.0  # outlasts the recomputing of a segment, and not the timeout of a simple client
AT_ONCE_PER_USER = 32  # requests that hold bytes, so that no user's stalled downloads hold up another's

# The signature is the only credential, so any page may send it.
_HEADERS = {
    "Access-Control-Allow-Origin": "*",
    "Cache-Control": "no-store",
    "Content-Type": "application/octet-stream",
    "X-Content-Type-Options": "nosniff",
}


async def serve(
    config: Config, node: Node, node_start: str, port: socket.socket, folder: Path, is_first: bool
) -> None:
    """Runs until cancelled. The first of a gateway's processes archives for a coordinator in `folder`."""
    database, store = PatientDatabase(config, size=4), Store(config)
    segments, intake = Segments(database), Intake(config, node, database)
    reader = Reader(config, segments, store, processes.count(config, node))
    await (gateway := Gateway(Signer(config, node_start), segments, reader, intake)).listen(
        config, node, port, Grantor(config, database, store)
    )
    if is_first:
        await Packer(reader, store).listen(folder)
    while is_first and node.role == "gateway":  # a coordinator announces its own
        try:
            await segments.announce_gateway(node.name, node_start)
        except Exception as error:  # also before a coordinator has made the ledger's tables
            log.warning("the coordinators cannot be told of this gateway: %s", error)
        await asyncio.sleep(ANNOUNCE_EVERY_S)
    await gateway.read_times.send(folder)


class Gateway:
    def __init__(self, signer: Signer, segments: Segments, reader: Reader, intake: Intake) -> None:
        self._signer, self._segments, self._reader = signer, segments, reader
        self._listener, self.read_times = Listener(), ReadTimes()
        self._receiver = Receiver(signer, intake, self._listener)
        self._turns: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(AT_ONCE_PER_USER))

    async def listen(self, config: Config, node: Node, port: socket.socket, grantor: Grantor) -> None:
        app = web.Application()
        app.router.add_get(r"/tables/{table}/segments/{segment}/tiles/{tile}", self._serve, allow_head=False)
        app.add_routes(self._receiver.routes())
        app.add_routes(web.get(route, self._serve, allow_head=False) for route in bundles.ROUTES)
        app.add_routes(grantor.routes(self._listener))
        app.router.add_route("*", "/{path:.*}", _forbid)
        await (runner := http.app_runner(app)).setup()
        assert runner.server
        self._listener.optional_tls = tls.pool_context(config, server=True)  # workers always use TLS
        self._listener.accept(port, runner.server, tls.api_context(config, node.host))

    async def _serve(self, request: web.Request) -> web.StreamResponse:
        if (user := self._signer.user_of(request.path, request.query)) is None:
            return await _forbid(request)
        try:
            with self._listener.serving(request.get_extra_info("peername"), user):
                return await (self._tile if "tile" in request.match_info else self._bundle)(request, user)
        except Missing as error:
            return _refusal(HTTPStatus.NOT_FOUND, str(error))
        except Corrupt as error:
            return _refusal(HTTPStatus.INTERNAL_SERVER_ERROR, str(error))
        except Unavailable as error:
            return _refusal(HTTPStatus.SERVICE_UNAVAILABLE, str(error))

    async def _tile(self, request: web.Request, user: str) -> web.StreamResponse:
        """A request that waits for silent holders gives up its turn meanwhile."""
        path, deadline = request.match_info, time.monotonic() + WAIT_S
        while found := await self._segments.named(path["table"], [int(path["segment"])]):
            wanted = [Wanted(found[0], int(path["tile"]))]
            async with self._turns[user]:
                with self.read_times.measuring():
                    [outcome] = await self._reader.read(wanted, 0, user)
                if isinstance(outcome, bytes):
                    return await http.send(request, http.Reply(HTTPStatus.OK, outcome, _HEADERS))
            if isinstance(outcome, Corrupt) or time.monotonic() >= deadline:
                raise outcome
            await self._reader.read(wanted, deadline - time.monotonic(), user)
        raise Missing("the table was deleted")

    async def _bundle(self, request: web.Request, user: str) -> web.StreamResponse:
        async with self._turns[user]:
            with self.read_times.measuring():
                body = await bundles.read(self._segments, self._reader, request.match_info, user)
            return await http.send(request, http.Reply(HTTPStatus.OK, body, _HEADERS))


async def _forbid(_: web.Request) -> web.Response:
    return _refusal(HTTPStatus.FORBIDDEN, "this URL is wrong or expired, or its gateway has restarted")


def _refusal(status: HTTPStatus, message: str) -> web.Response:
    return web.Response(
        status=status, body=message.encode(), headers=_HEADERS | {"Content-Type": "text/plain"}
    )
