"""A gateway's process, and the routes that its signed URLs open. `receiving.py` has that of uploads.

GET /tables/TABLE/segments/SEGMENT/tiles/TILE
    200 with the stored tile; 404 if it is missing, and 500 if it has rotted; 503 while it is out of reach.
POST /tables/TABLE/bundle
    For a list of tiles, the small segments that have them. Both are MessagePack.
"""

import asyncio
import itertools
import time
from collections import defaultdict
from http import HTTPStatus
from pathlib import Path
from typing import Annotated

import msgspec
from aiohttp import web

from kinmul.config import MIB, Config, Node
from kinmul.errors import Corrupt, Unavailable
from kinmul.gateway.packing import Packer
from kinmul.gateway.reading import Reader, Wanted
from kinmul.gateway.receiving import Receiver
from kinmul.gateway.signing import Signer
from kinmul.gateway.uploading import Intake
from kinmul.ledger.database import Database
from kinmul.ledger.records.segments import Segments
from kinmul.net import http, tls
from kinmul.net.listener import Listener
from kinmul.protocol.segments import BUNDLE_TILES, Bundled
from kinmul.store.client import Missing, Store

WAIT_S = 60.0  # outlasts the recomputing of a segment, and not the timeout of a simple client
AT_ONCE_PER_USER = 32  # requests that hold bytes, so that no user's stalled downloads hold up another's
SMALL_SEGMENT_BYTES = MIB  # the tiles of a larger one are worth a request each
BUNDLE_BYTES = 16 * MIB

# The signature is the only credential, so any page may send it.
_HEADERS = {
    "Access-Control-Allow-Origin": "*",
    "Cache-Control": "no-store",
    "Content-Type": "application/octet-stream",
    "X-Content-Type-Options": "nosniff",
}
_Tile = Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
_decode_tiles = msgspec.msgpack.Decoder(Annotated[list[_Tile], msgspec.Meta(max_length=BUNDLE_TILES)]).decode


async def serve(config: Config, node: Node, node_start: str, folder: Path) -> None:
    """Runs until cancelled. `folder` is shared with the node's coordinator."""
    database, store = Database(config, size=4), Store(config)
    segments, intake = Segments(database), Intake(config, node, database)
    reader = Reader(config, segments, store)
    await Gateway(Signer(config, node_start), segments, reader, intake).listen(config, node)
    await Packer(reader, store).listen(folder)
    await asyncio.Future()


class Gateway:
    def __init__(self, signer: Signer, segments: Segments, reader: Reader, intake: Intake) -> None:
        self._signer, self._segments, self._reader = signer, segments, reader
        self._listener = Listener()
        self._receiver = Receiver(signer, intake, self._listener)
        self._turns: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(AT_ONCE_PER_USER))

    async def listen(self, config: Config, node: Node) -> None:
        app = web.Application()
        app.router.add_get(r"/tables/{table}/segments/{segment}/tiles/{tile}", self._serve, allow_head=False)
        app.router.add_post("/tables/{table}/bundle", self._serve)
        app.add_routes(self._receiver.routes())
        app.router.add_route("*", "/{path:.*}", _forbid)
        await (runner := http.app_runner(app)).setup()
        assert runner.server
        self._listener.start(
            node.host, node.gateway_port, runner.server, tls.api_context(config), reserved=True
        )

    async def _serve(self, request: web.Request) -> web.StreamResponse:
        if (user := self._signer.user_of(request.path, request.query)) is None:
            return await _forbid(request)
        try:
            with self._listener.serving(request.get_extra_info("peername"), user):
                return await (self._tile if request.method == "GET" else self._bundle)(request, user)
        except msgspec.DecodeError as error:
            return _refusal(HTTPStatus.BAD_REQUEST, str(error))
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
                [outcome] = await self._reader.read_once(wanted)
                if isinstance(outcome, bytes):
                    return await http.send(request, http.Reply(HTTPStatus.OK, outcome, _HEADERS))
            if isinstance(outcome, Corrupt) or time.monotonic() >= deadline:
                raise outcome
            await self._reader.read(wanted, deadline - time.monotonic())
        raise Missing("the table was deleted")

    async def _bundle(self, request: web.Request, user: str) -> web.StreamResponse:
        async with self._turns[user]:
            return await http.send(request, http.Reply(HTTPStatus.OK, await self._bundled(request), _HEADERS))

    async def _bundled(self, request: web.Request) -> bytes:
        """Leaves out what cannot be read at once. The reader learns the cause when it asks for the tile."""
        tiles = _decode_tiles(await request.read())
        found = await self._segments.with_tiles(request.match_info["table"], tiles)
        small = [each for each in found if 0 < each.size_bytes <= SMALL_SEGMENT_BYTES]
        sizes = itertools.accumulate(each.size_bytes for each in small)
        chosen = [each for each, size in zip(small, sizes, strict=True) if size <= BUNDLE_BYTES]
        outcomes = await self._reader.read([Wanted(each) for each in chosen], wait_s=0.5)
        read = zip(chosen, outcomes, strict=True)
        return msgspec.msgpack.encode(
            [Bundled(each.tile, each.index, data) for each, data in read if isinstance(data, bytes)]
        )


async def _forbid(_: web.Request) -> web.Response:
    return _refusal(HTTPStatus.FORBIDDEN, "this URL is wrong or expired, or its gateway has restarted")


def _refusal(status: HTTPStatus, message: str) -> web.Response:
    return web.Response(
        status=status, body=message.encode(), headers=_HEADERS | {"Content-Type": "text/plain"}
    )
