"""The client for large bodies between nodes: chunks, pieces and segments.

pyqwest shakes hands, decrypts and reads in threads of its own, without Python's lock. So the event loop goes
on answering, even while a decoder opens hundreds of connections. It speaks to `http.HttpServer`, with the
same certificates and signatures. Small requests are cheaper by `http.HttpClient`.
See journal/cheap-bytes-between-workers.md.
"""

import asyncio
import contextlib
import itertools
import os
from bisect import bisect_right
from collections import defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from http import HTTPStatus
from typing import Any, NamedTuple, cast

import numpy as np
import pyqwest
from numpy.typing import NDArray

from kinmul.net import http, movers
from kinmul.net.policy import Attempt, Unreachable
from kinmul.net.tls import PoolContext

# pyqwest otherwise starts a thread for every core, in each of the hundreds of workers on a machine.
os.environ.setdefault("TOKIO_WORKER_THREADS", "2")

# Every certificate of the pool has this name. pyqwest always tests the name, so a peer is called by this one
# at its own address. That is enough, since the pool's authority signs for no stranger.
_ANY_NODE = "localhost"
_MOST_LOOSE = 4 << 20  # of a body's bytes, that may lie in pyqwest's buffers and so take memory twice
_SLACK = 1.1  # on a silence, so that its timer need not be set anew for each part of a body
FAILURES = OSError, ValueError, pyqwest.ReadError, pyqwest.WriteError, pyqwest.RemoteProtocolError
# Options for a transport that does nothing by itself.
PLAIN_HTTP: Mapping[str, Any] = {
    "use_system_dns": True,  # which has nothing to set up
    "http_version": pyqwest.HTTPVersion.HTTP1,
    "connect_timeout": None,
    "follow_redirects": False,
    **dict.fromkeys(("enable_gzip", "enable_brotli", "enable_zstd", "enable_otel"), False),
}


class Body:
    """A reply's bytes. They arrive in small parts, which a mover joins without the interpreter's lock."""

    def __init__(self, sizes: Sequence[int] = (0,)) -> None:
        """The body is cut into items of these sizes, each with memory of its own."""
        if min(sizes) < 0:
            raise ValueError("the reply's parts are longer than it is")
        self._sizes, self._ends = sizes, list(itertools.accumulate(sizes))
        self._items: list[NDArray[np.uint8]] = []
        self._loose: deque[http.Bytes] = deque()
        self._arrived = self._joined = 0

    @property
    def is_complete(self) -> bool:
        return self._arrived == self._ends[-1]

    async def add(self, part: http.Bytes) -> bool:
        """Returns whether this part has completed an item, and another is to follow."""
        if self._arrived - self._joined >= _MOST_LOOSE:
            await movers.run(self.join)
        end = self._ends[min(bisect_right(self._ends, self._arrived), len(self._ends) - 1)]
        self._loose.append(part)
        self._arrived += len(part)
        if self._arrived > self._ends[-1]:
            raise ValueError("the reply does not state its length")
        return end <= self._arrived < self._ends[-1]

    def join(self) -> list[memoryview]:
        """Returns the items."""
        # A growing heap takes page faults. Only for zeros does numpy release the interpreter meanwhile.
        self._items = self._items or [np.zeros(size, np.uint8) for size in self._sizes]
        while self._loose:
            at, part = bisect_right(self._ends, self._joined), np.frombuffer(self._loose.popleft(), np.uint8)
            if len(part):
                place = self._items[at][self._joined - self._ends[at] :][: len(part)]
                place[:] = part[: len(place)]
                self._joined += len(place)
                self._loose.appendleft(part[len(place) :].data)
        return [item.data.toreadonly() for item in self._items]

    async def whole(self) -> http.Bytes:
        """Returns the only item."""
        return bytes(self.join()[0]) if self._arrived <= http.SMALL else (await movers.run(self.join))[0]


class Answer(NamedTuple):
    """A `http.Reply` whose body is not joined yet."""

    status: int
    body: Body
    headers: Mapping[str, str] = {}


class BulkClient:
    """Connections to the pool's workers, opened when first needed.

    Unless it is `bounded`, the caller must bound its requests itself.
    """

    def __init__(self, key: str, tls: PoolContext | None, *, bounded: bool = True) -> None:
        def places(count: int) -> contextlib.AbstractAsyncContextManager[object]:
            return asyncio.Semaphore(count) if bounded else contextlib.nullcontext()

        self._key, self._credentials = key, tls.credentials if tls else None
        self._transports: dict[str, pyqwest.HTTPTransport] = {}  # by host
        self._places = places(http.MAX_ASKING)
        self._places_at: dict[str, contextlib.AbstractAsyncContextManager[object]]  # by endpoint
        self._places_at = defaultdict(lambda: places(http.MAX_ASKING_ONE_PEER))

    async def request(
        self,
        attempt: Attempt,
        method: str,
        target: str,
        body: http.Bytes | None = None,
        silence_s: float | None = None,
        has_room: Callable[[int], bool] = lambda _: True,
    ) -> http.Reply:
        """As `exchange`, with the body in one piece."""
        answer = await self.exchange(attempt, method, target, body, silence_s, has_room)
        return http.Reply(answer.status, await answer.body.whole(), answer.headers)

    async def exchange(
        self,
        attempt: Attempt,
        method: str,
        target: str,
        body: http.Bytes | None = None,
        silence_s: float | None = None,
        has_room: Callable[[int], bool] = lambda _: True,
        cut: Callable[[int, Mapping[str, str]], Sequence[int]] = lambda size, _: [size],
    ) -> Answer:
        """One exchange with the attempt's endpoint, which is IP:PORT. `target` must be quoted already.

        Raises `Unreachable` if no answer comes, or if nothing arrives for `silence_s`. If `has_room` denies
        the size of a 200's body, that is left unread, and the status is 507.

        `cut` gives the sizes of the body's items, from its size and the headers. The attempt is late only if
        one item is.
        """
        host, _, port = attempt.endpoint.rpartition(":")
        url = f"{'https' if self._credentials else 'http'}://{_ANY_NODE}:{port}{target}"
        headers = pyqwest.Headers([("Authorization", http.signature(self._key, method, target))])
        request = pyqwest.Request(method, url, headers, None if body is None else bytes(body))
        try:
            async with (
                self._places_at[attempt.endpoint],
                self._places,
                asyncio.timeout(silence_s and _SLACK * silence_s) as silence,
                await self._transport(host).execute(request) as response,
            ):
                size = int(response.headers.get("Content-Length", "0"))
                if response.status == HTTPStatus.OK and not has_room(size):
                    return Answer(HTTPStatus.INSUFFICIENT_STORAGE, Body())
                stated, clock = cast(Mapping[str, str], response.headers), asyncio.get_running_loop().time
                found = Body(cut(size, stated))
                async for part in response.content:
                    attempt.progress(postpone_backup=await found.add(part))
                    if silence_s and not silence.expired() and (silence.when() or 0) < clock() + silence_s:
                        silence.reschedule(clock() + _SLACK * silence_s)
                if not found.is_complete:
                    raise ValueError("the reply is shorter than it states")
                return Answer(response.status, found, stated)
        except (*FAILURES, MemoryError) as error:
            cause = str(error).rpartition("): ")[2]  # without the URL, whose host would mislead
            raise Unreachable(cause or type(error).__name__) from error

    async def close(self) -> None:
        while self._transports:
            await self._transports.popitem()[1].aclose()

    def _transport(self, host: str) -> pyqwest.HTTPTransport:
        if host not in self._transports:
            own = self._credentials
            self._transports[host] = pyqwest.HTTPTransport(
                tls_ca_cert=own.authority.encode() if own else None,
                tls_cert=own.certificate.encode() if own else None,
                tls_key=own.key.encode() if own else None,
                dns_overrides={_ANY_NODE: [host]},
                proxy=pyqwest.Proxy("http://unused.invalid", no_proxy=_ANY_NODE),  # in place of HTTPS_PROXY
                pool_idle_timeout=None,  # the server closes them, so a frozen one is sent nothing more
                pool_max_idle_per_host=http.MAX_ASKING,
                **PLAIN_HTTP,
            )
        return self._transports[host]
