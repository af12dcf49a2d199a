"""Tiles from the gateways, by signed URLs and through whichever gateway answers."""

import contextlib
import itertools
import logging
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple, TypeVar

import httpx

from kinmul.client.transport.service import ServiceConnection, address, translating
from kinmul.data import chunks
from kinmul.net.policy import Attempt, TryAgain, Withdrawn
from kinmul.protocol import models

T = TypeVar("T")
R = TypeVar("R")

Progress = Callable[[int, int], None]  # told how many of how many are done

STREAMS = 16  # a stream idles for a round trip and the store's own delay before each chunk
_RESTARTED = b"has restarted"  # which ends all URLs of a gateway
LAP_S = 1.0  # for which two attempts at the same bytes are compared

# These log every URL, and a signed one opens a chunk to whoever reads the log.
for _name in "httpx", "pyqwest", "pyqwest.access":
    logging.getLogger(_name).addFilter(lambda record: "signature=" not in record.getMessage().lower())


class Unreadable(Exception):
    """The store answers, but not with the chunk."""


class _Broken(TryAgain):
    """A store answers a read in this way both for a rotted object and for a passing fault of its own."""


class _Expired(Exception):
    """The URLs may have been signed too long ago."""


def in_parallel(work: Callable[[T], R], items: Sequence[T], progress: Progress | None = None) -> Iterator[R]:
    """Results in order. Only a few are held at a time, so memory does not grow with the items."""
    pool = ThreadPoolExecutor(STREAMS, thread_name_prefix="kinmul-chunk")
    ahead = 2 * STREAMS
    try:
        pending: deque[Future[R]] = deque(pool.submit(work, item) for item in items[:ahead])
        for done in range(len(items)):
            result = pending.popleft().result()
            pending.extend(pool.submit(work, item) for item in items[done + ahead : done + ahead + 1])
            if progress:
                progress(done + 1, len(items))
            yield result
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


def intact(data: bytes, digest: str) -> bool:
    return chunks.digest(data) == digest


class _Standing(NamedTuple):
    time: float
    own: int  # the bytes that an attempt has received
    leader: int  # the most that any has


class Race:
    """The attempts of one request, which all fetch the same bytes.

    A backup helps if the gateway is slow. If the reader's own link is slow, the backup only takes a share of
    that. So an attempt withdraws if it is behind another, and was not twice as fast during the last lap.
    """

    def __init__(self) -> None:
        self._received: dict[int, int] = {}  # by slot, the bytes of each attempt that is under way

    def run(self, parts: Iterable[bytes], attempt: Attempt) -> Iterator[bytes]:
        """Passes on an attempt's parts for as long as they are wanted."""
        received, lap = 0, None
        try:
            for part in parts:
                if attempt.abandoned:
                    raise TryAgain("another attempt was faster")
                yield part
                attempt.progress()
                received += len(part)
                self._received[attempt.slot] = received
                now = _Standing(attempt.heard_at, received, max(self._received.copy().values()))
                lap = lap or now
                if now.time >= lap.time + LAP_S:
                    if now.own < now.leader and now.own - lap.own < 2 * (now.leader - lap.leader):
                        raise Withdrawn
                    lap = now
        finally:
            self._received.pop(attempt.slot, None)


class Transfer:
    """Fetches from the gateways. `path` signs the URLs of a single tile."""

    def __init__(
        self, service: ServiceConnection, path: str, look: Callable[[], None] = lambda: None
    ) -> None:
        """Each request calls `look` a few times a second, and ends if that raises."""
        self._service, self._path, self._look = service, path, look
        self._bundles = itertools.count()

    def get(self, chunk: int, digest: str, *, signings: int = 1) -> bytes:
        """One tile's bytes, which have this digest, or else `Unreadable`."""

        def judge(status: int, body: bytes) -> bytes:
            expired = httpx.codes.is_client_error(status) and b"expired" in body.lower()
            if expired and _RESTARTED in body and 2**signings < self._service.timeout_s:
                raise _Expired
            if signings == 1 and (expired or status == httpx.codes.FORBIDDEN):
                raise _Expired
            if expired:
                raise TryAgain("its clock is ahead of the coordinators'")
            if status == httpx.codes.NOT_FOUND:
                raise Unreadable("is missing (HTTP 404)")
            if status == httpx.codes.INTERNAL_SERVER_ERROR:
                raise _Broken("is missing or fails its hash (HTTP 500)")
            if not httpx.codes.is_success(status):
                raise TryAgain(f"HTTP {status}: {_text(body):.200}")
            if not intact(body, digest):
                raise Unreadable("fails its hash")
            return body

        asked = models.TileRequest(chunks=[chunk])
        signed = self._service.call(models.Urls, "POST", self._path, asked, look=self._look)
        try:
            return self._request(signed.urls[0], judge, signed.authority)
        except _Expired:
            for _ in range(2 ** (signings - 1) - 1):  # a coordinator's clock may be behind the gateway's
                self._look()
                time.sleep(1)
            return self.get(chunk, digest, signings=signings + 1)

    def bundle(self, urls: list[str]) -> bytes:
        """Unchecked. It is empty if its URLs are refused, as after a restart, or it is cut off twice."""

        def judge(status: int, body: bytes) -> bytes:
            if httpx.codes.is_server_error(status):
                raise TryAgain(f"HTTP {status}: {_text(body):.200}")
            return body if httpx.codes.is_success(status) else b""

        turn = next(self._bundles) % len(urls)  # so that a long read uses every gateway's link and cores
        with contextlib.suppress(Unreadable):
            return self._request(urls[turn:] + urls[:turn], judge)
        return b""

    def _request(self, urls: list[str], judge: Callable[[int, bytes], T], authority: str = "") -> T:
        connections = self._service.connections
        http, broken, race = connections.trusting(authority), [], Race()
        # On a slow link or a busy store, every request takes long.
        timeout_s = self._service.timeout_s + 4 * connections.chunks.hedge_delay_s

        def send(attempt: Attempt) -> T:
            try:
                return judge(*_exchange(http, urls[attempt.slot % len(urls)], attempt, timeout_s, race))
            except _Broken as fault:
                broken.append(fault)
                if len(broken) >= min(2, len(urls)):
                    raise Unreadable(str(fault)) from None
                raise

        # Each is listed twice, since a second attempt may reach another server behind the endpoint.
        return connections.chunks.call_blocking(
            2 * [*map(address, urls)],
            send,
            timeout_s=timeout_s,
            frozen_at=connections.watching_gateways(urls),
            look=self._look,
        )


def _exchange(
    http: httpx.Client, url: str, attempt: Attempt, timeout_s: float, race: Race
) -> tuple[int, bytes]:
    """The status and body of one request."""
    with translating(url), http.stream("GET", url, timeout=timeout_s) as reply:
        try:
            body = b"".join(race.run(reply.iter_bytes(), attempt))
        except httpx.RemoteProtocolError:
            raise _Broken("is cut short") from None
    return reply.status_code, body


def _text(body: bytes) -> str:
    return body.decode(errors="replace")
