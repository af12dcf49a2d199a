"""The port through which a store node takes every write. It speaks S3's PutObject and nothing else."""

import asyncio
import logging
from http import HTTPStatus
from typing import get_args
from xml.sax.saxutils import escape

from aiohttp import web

from kinmul import tls
from kinmul.config import MIB, Config, Node
from kinmul.errors import Unavailable
from kinmul.store import keys, signatures
from kinmul.store.gateway import IDLE_S, INTAKE_PORT, Full, Identity, access_key
from kinmul.store.node import room
from kinmul.store.node.budget import Budget
from kinmul.store.node.calls import Calls, Wiring
from kinmul.store.node.needles import MAX_OBJECT_BYTES, Needles
from kinmul.store.node.tally import IntakeTally, Tally
from kinmul.store.signatures import Denied

log = logging.getLogger(__name__)

REQUEST_S = 600
SILENCE_S = 60
BACKLOG = 1024
AT_ONCE = 8  # in SeaweedFS. The rest wait here, where they can still be dropped
HELD_BYTES = 128 * MIB

# aiohttp quotes a malformed request in its log, and that may be a signed URL.
logging.getLogger("aiohttp.server").addFilter(
    lambda record: "X-Amz-Signature" not in logging.Formatter().format(record)
)


async def serve(config: Config, node: Node, wiring: Wiring, tally: Tally, index: int) -> None:
    """For ever. A node's intakes share one port, and the kernel deals the connections out among them."""
    own = tally.intakes[index]
    intake = _Intake(config, Needles(Calls(wiring), wiring.volume_http, own), tally, own)
    server = web.Server(
        intake.answer,
        access_log=None,
        auto_decompress=False,
        keepalive_timeout=2 * IDLE_S,
        read_bufsize=MIB // 4,
    )
    listener = await asyncio.get_running_loop().create_server(
        server,
        node.host,
        node.port + INTAKE_PORT,
        ssl=tls.store_context(config),
        backlog=BACKLOG,
        reuse_port=True,
    )
    await listener.serve_forever()


class _Intake:
    def __init__(self, config: Config, needles: Needles, tally: Tally, own: IntakeTally) -> None:
        self._config = config
        self._needles = needles
        self._tally = tally
        self._own = own
        self._identities = {access_key(config, identity): identity for identity in get_args(Identity)}
        # One each, so that slow uploaders cannot keep out the service, nor either of them the keepers.
        self._memory = {identity: Budget(HELD_BYTES) for identity in get_args(Identity)}
        self._turns = asyncio.Semaphore(AT_ONCE)

    async def answer(self, request: web.BaseRequest) -> web.Response:
        try:
            async with asyncio.timeout(REQUEST_S):
                answer = await self._put(request)
                await request.release()  # a client that is still sending would see only a broken connection
        except (TimeoutError, ConnectionError):
            return _error(HTTPStatus.REQUEST_TIMEOUT, "RequestTimeout", "the body did not arrive")
        return answer

    async def _put(self, request: web.BaseRequest) -> web.Response:
        try:
            identity, key, size = self._permitted(request)
            async with self._memory[identity].holding(size):
                stored = await self._store(request, key, size, await _body(request))
        except Denied as denial:
            return _error(HTTPStatus.FORBIDDEN, denial.code, str(denial))
        except Full:
            return _error(HTTPStatus.FORBIDDEN, "AccessDenied", "this store node is full")
        except Unavailable as error:
            if request.transport:  # or else the writer gave up, as it does whenever another node is faster
                log.info("a write failed: %s", error)
            return _error(HTTPStatus.SERVICE_UNAVAILABLE, "ServiceUnavailable", "see the store node's log")
        if not stored:
            return _error(HTTPStatus.PRECONDITION_FAILED, "PreconditionFailed", "the key is taken")
        return web.Response(headers={"ETag": '"none"'})  # obstore insists on one

    async def _store(self, request: web.BaseRequest, key: str, size: int, body: list[bytes]) -> bool:
        if key.startswith(keys.NODE):  # a node must be able to say that it is full, however busy it is
            return await self._needles.put(key, size, body, exclusive=False)
        async with self._turns, room.taken(self._tally, self._own, size):
            if not request.transport:
                raise ConnectionAbortedError("the writer has gone")
            stored = await self._needles.put(key, size, body, exclusive="if-none-match" in request.headers)
        self._own.stored_objects += stored
        return stored

    def _permitted(self, request: web.BaseRequest) -> tuple[Identity, str, int]:
        """The writer, the key and the size."""
        size = request.content_length
        if request.method != "PUT" or size is None or size > MAX_OBJECT_BYTES:
            raise Denied(
                "InvalidRequest", f"this port takes a PUT of up to {MAX_OBJECT_BYTES:,} stated bytes"
            )
        headers = {name.lower(): value for name, value in request.headers.items()}
        signer = signatures.signer_of(request.raw_path, headers, self._config.secrets.store_secret_key)
        identity = self._identities.get(signer)
        if identity is None or not (self._tally.serving or identity == "keeper"):
            raise Denied("InvalidAccessKeyId", "this store node does not know the key, or is catching up")
        bucket, _, key = request.path.removeprefix("/").partition("/")
        if bucket != self._config.bucket or (identity == "uploader" and not keys.is_staged(key)):
            raise Denied("InvalidRequest", "this signature does not reach that key")
        return identity, key, size


async def _body(request: web.BaseRequest) -> list[bytes]:
    """Read before the write gets its turn, so that a frozen or slow writer holds up nobody."""
    pieces = []
    while not request.content.at_eof():
        async with asyncio.timeout(SILENCE_S):
            pieces.append((await request.content.readchunk())[0])
    return pieces


def _error(status: HTTPStatus, code: str, message: str) -> web.Response:
    text = f"<Error><Code>{code}</Code><Message>{escape(message)}</Message></Error>"
    return web.Response(status=status, text=text, content_type="application/xml")
