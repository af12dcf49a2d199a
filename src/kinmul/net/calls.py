"""A coordinator's calls to one worker, over a WebSocket that it keeps open on that worker's port.

`worker/steps/links.py` has calls between workers.
"""

import asyncio
import contextlib
import itertools
import logging
from collections import Counter
from collections.abc import Awaitable, Callable
from urllib.parse import quote

import aiohttp
import msgspec
from aiohttp import web
from yarl import URL

from kinmul.errors import Corrupt, KinmulError, Reason, Refused, Unavailable
from kinmul.net import http

log = logging.getLogger(__name__)

ROUTE = "/calls/{actor}"
LARGEST_MESSAGE = 64 << 20
CONNECT_S = 5.0
HANDSHAKE_S = 0.005  # about the CPU that a new connection costs its caller
# A coordinator closes a connection whose ping goes unanswered for half as long. A worker's pings only rid it
# of dead connections, so it waits longer, and a coordinator that was paused still has its own.
HEARTBEAT_S, WORKERS_HEARTBEAT_S = 10, 120
# A caller that gives up cannot take its call back. Each method may have so many under way, or counts that
# hang on a slow disk would cut a worker off from its jobs.
UNANSWERED_CALLS = 64

Socket = aiohttp.ClientWebSocketResponse[bool]


class Call(msgspec.Struct, frozen=True):
    number: int
    method: str
    payload: bytes


class Answer(msgspec.Struct, frozen=True, omit_defaults=True):
    number: int
    payload: bytes = b""
    error: str | None = None
    refusal: Reason | None = None
    corrupt: bool = False

    @classmethod
    def failed(cls, number: int, error: KinmulError) -> "Answer":
        refusal = error.reason if isinstance(error, Refused) else None
        return cls(number, error=str(error), refusal=refusal, corrupt=isinstance(error, Corrupt))

    def result(self) -> bytes:
        if self.error is None:
            return self.payload
        if self.refusal:
            raise Refused(self.refusal, self.error)
        raise (Corrupt if self.corrupt else Unavailable)(self.error)


_encode = msgspec.msgpack.Encoder().encode
_decode_call = msgspec.msgpack.Decoder(Call).decode
_decode_answer = msgspec.msgpack.Decoder(Answer).decode


class Line:
    """The caller's end, for one process of one worker. It connects whenever a call needs that."""

    def __init__(
        self,
        client: aiohttp.ClientSession,
        key: str,
        endpoint: str,
        actor: str,
        dialling: asyncio.Lock,
        lost: Callable[[], None],
        route: str = ROUTE,
    ) -> None:
        """`client` must have the pool's TLS, and all lines share `dialling`.

        `lost` is called whenever an open connection ends.
        """
        target = route.format(actor=quote(actor, safe=""))
        self._url = URL(f"https://{endpoint}{target}", encoded=True)
        self._headers = {"Authorization": http.signature(key, "GET", target)}
        self._client, self._actor, self._dialling, self._lost = client, actor, dialling, lost
        self._socket: Socket | None = None
        self._connection: asyncio.Task[None] | None = None
        self._tried = asyncio.Event()  # the latest attempt to connect has ended, either way
        self._waiting: dict[int, asyncio.Future[Answer]] = {}
        self._numbers = itertools.count()

    @property
    def is_open(self) -> bool:
        return self._socket is not None

    async def call(self, method: str, payload: bytes, timeout_s: float) -> bytes:
        """The worker's answer.

        Raises the `Refused` or `Corrupt` that the worker raised, and `Unavailable` for any other failure,
        after which the call may or may not have run.
        """
        number = next(self._numbers)
        message = _require_small(_encode(Call(number, method, payload)), "a call to a worker")
        self._waiting[number] = asyncio.get_running_loop().create_future()
        try:
            async with asyncio.timeout(timeout_s):
                await (self._socket or await self._connected()).send_bytes(message)
                return (await self._waiting[number]).result()
        except (TimeoutError, ConnectionError) as error:
            raise Unavailable(f"{self._actor} did not answer: {type(error).__name__}") from None
        finally:
            del self._waiting[number]

    def close(self) -> None:
        if self._connection:
            self._connection.cancel()

    async def _connected(self) -> Socket:
        if self._connection is None:
            self._tried = asyncio.Event()
            self._connection = asyncio.create_task(self._listen())
        await self._tried.wait()
        if self._socket is None:
            raise ConnectionError
        return self._socket

    async def _listen(self) -> None:
        socket = None
        try:
            # One in each turn of the loop. A thousand at once would stop it for seconds, and all time out.
            async with self._dialling:
                await asyncio.sleep(0)
            async with asyncio.timeout(CONNECT_S):
                socket = self._socket = await self._client.ws_connect(
                    self._url, headers=self._headers, heartbeat=HEARTBEAT_S, max_msg_size=LARGEST_MESSAGE
                )
            self._tried.set()
            async for frame in socket:
                self._deliver(_decode_answer(frame.data))  # a TypeError if it reports a broken connection
        except (TimeoutError, OSError, TypeError, aiohttp.ClientError, msgspec.DecodeError) as error:
            log.debug("No connection to %s: %r", self._actor, error)
        finally:
            self._socket = self._connection = None
            self._tried.set()
            for number in self._waiting:
                self._deliver(Answer(number, error=f"lost the connection to {self._actor}"))
            if socket:
                self._lost()
                await socket.close()

    def _deliver(self, answer: Answer) -> None:
        if (waiting := self._waiting.get(answer.number)) and not waiting.done():
            waiting.set_result(answer)


class Answerer:
    """The worker's end, for all coordinators. A call runs to its end even if its caller has gone."""

    def __init__(
        self,
        actor: str,
        handle: Callable[[str, bytes], Awaitable[bytes]],
        most: int | None = None,
    ) -> None:
        self._actor, self._handle, self._most = actor, handle, most
        self._unanswered: Counter[str] = Counter()  # by method
        self._tasks: set[asyncio.Task[None]] = set()

    async def serve(self, request: web.Request) -> web.StreamResponse:
        if request.match_info["actor"] != self._actor:
            raise web.HTTPNotFound(text="that worker has restarted since")
        socket = web.WebSocketResponse(heartbeat=WORKERS_HEARTBEAT_S, max_msg_size=LARGEST_MESSAGE)
        with contextlib.suppress(ConnectionError):  # the caller gave up while this worker was paused
            await socket.prepare(request)
            async for frame in socket:
                if frame.type == aiohttp.WSMsgType.BINARY:
                    self._tasks.add(task := asyncio.create_task(self._answer(socket, frame.data)))
                    task.add_done_callback(self._tasks.discard)
            return socket
        return web.Response()

    async def _answer(self, socket: web.WebSocketResponse, message: bytes) -> None:
        call = _decode_call(message)
        try:
            answer = _require_small(_encode(Answer(call.number, await self._run(call))), "a worker's answer")
        except KinmulError as error:
            answer = _encode(Answer.failed(call.number, error))
        except Exception as error:
            log.exception("The call %r failed.", call.method)
            answer = _encode(Answer(call.number, error=f"{call.method!r} failed: {error!r}"))
        with contextlib.suppress(
            ConnectionError
        ):  # the coordinator has gone, and knows that its calls failed
            await socket.send_bytes(answer)

    async def _run(self, call: Call) -> bytes:
        if self._unanswered[call.method] >= (most := self._most or UNANSWERED_CALLS):
            raise Unavailable(f"{self._actor} has left {most} calls of {call.method!r} unanswered")
        self._unanswered[call.method] += 1
        try:
            return await self._handle(call.method, call.payload)
        finally:
            self._unanswered[call.method] -= 1


def _require_small(message: bytes, what: str) -> bytes:
    """The other end would close the connection, which all calls to that worker share."""
    if len(message) >= LARGEST_MESSAGE:
        raise Unavailable(f"{what} has {len(message):,} bytes, and must have under {LARGEST_MESSAGE:,}")
    return message
