"""Tiles from the gateways, by signed URLs and through whichever gateway answers."""

import contextlib
import logging
import math
import secrets
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

import httpx

from kinmul.client.transport.service import ServiceConnection, address, translating
from kinmul.data import chunks
from kinmul.errors import Refused, Unavailable
from kinmul.net.policy import Attempt, TryAgain
from kinmul.protocol import models

T = TypeVar("T")
R = TypeVar("R")

Progress = Callable[[int, int], None]  # told how many of how many are done

STREAMS = 16  # a stream idles for a round trip and the store's own delay before each chunk
_RESTARTED = b"has restarted"  # which ends all URLs of a gateway, and without TLS of the single store
BATCH = 128  # chunks signed at once
SIGNED_PER_STREAM = 16  # at most, so that a slow download uses its URLs before they expire
PART = 1 << 18  # bytes, after each of which a transfer reports progress and asks if it is still wanted

# httpx logs every URL, and a signed one opens a chunk to whoever reads the log.
logging.getLogger("httpx").addFilter(lambda record: "signature=" not in record.getMessage().lower())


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


class _Streams:
    """A limit on the requests under way, which may change.

    They start in the order in which they came, since their results are wanted in that order.
    """

    def __init__(self) -> None:
        self.limit = STREAMS
        self._came = self._ended = 0
        self._changed = threading.Condition()

    def set_limit(self, limit: int) -> None:
        with self._changed:
            self.limit = limit
            self._changed.notify_all()

    @contextlib.contextmanager
    def one(self) -> Iterator[None]:
        with self._changed:
            self._came = number = self._came + 1
            self._changed.wait_for(lambda: number <= self._ended + self.limit)
        try:
            yield
        finally:
            with self._changed:
                self._ended += 1
                self._changed.notify_all()


class Transfer:
    """Fetches tiles of one table. Their URLs are signed at `path`, in batches of the next in `order`."""

    def __init__(self, service: ServiceConnection, path: str, order: Iterable[int] = ()) -> None:
        self._service, self._path = service, path
        self._signing = threading.Lock()
        self._unsigned = dict.fromkeys(order)
        self._signed: dict[int, list[str]] = {}
        self._authority = ""
        self._unsigned_because: Unavailable | None = None  # the latest failure to sign
        # A few tiles are fetched at once. A long download keeps to the share that the service gives it.
        self._download = secrets.token_hex(8) if len(self._unsigned) > STREAMS else None
        self._streams, self._renew_at = _Streams(), math.inf

    def get(self, chunk: int, digest: str) -> bytes:
        """Bytes that have this digest, or else `Unreadable`."""

        def judge(status: int, body: bytes) -> bytes:
            if status == httpx.codes.NOT_FOUND:
                raise Unreadable("is missing (HTTP 404)")
            if status == httpx.codes.INTERNAL_SERVER_ERROR:
                raise _Broken("is missing or fails its hash (HTTP 500)")
            if not httpx.codes.is_success(status):
                raise TryAgain(f"HTTP {status}: {_text(body):.200}")
            if not intact(body, digest):
                raise Unreadable("fails its hash")
            return body

        running_out = self._unsigned and 0 < len(self._signed) < self._batch // 2
        if (running_out or time.monotonic() > self._renew_at) and self._signing.acquire(blocking=False):
            threading.Thread(target=self._sign_ahead, name="kinmul-signing", daemon=True).start()
        return self._request("GET", chunk, None, judge)

    def post(self, data: bytes) -> bytes:
        """The answer to a request, where `path` signs only one list of URLs."""

        def judge(status: int, body: bytes) -> bytes:
            if status == httpx.codes.NOT_FOUND:
                raise Refused("not-found", _text(body))
            if not httpx.codes.is_success(status):
                raise TryAgain(f"HTTP {status}: {_text(body):.200}")
            return body

        return self._request("POST", 0, data, judge)

    @property
    def _batch(self) -> int:
        return min(BATCH, SIGNED_PER_STREAM * self._streams.limit)

    def _request(
        self,
        method: str,
        chunk: int,
        data: bytes | None,
        judge: Callable[[int, bytes], T],
        *,
        signings: int = 1,
    ) -> T:
        urls, connections = self._urls(chunk), self._service.connections
        http, broken = connections.trusting(self._authority), []
        # On a slow link or a busy store, every chunk takes long.
        timeout_s = self._service.timeout_s + 4 * connections.chunks.hedge_delay_s

        def send(attempt: Attempt) -> T:
            try:
                status, body = _exchange(
                    http, method, urls[attempt.slot % len(urls)], data, attempt, timeout_s
                )
                expired = httpx.codes.is_client_error(status) and b"expired" in body.lower()
                if expired and _RESTARTED in body and 2**signings < self._service.timeout_s:
                    raise _Expired
                if signings == 1 and (expired or status == httpx.codes.FORBIDDEN):
                    raise _Expired  # Ceph RGW answers an expired URL only with "AccessDenied"
                if expired:
                    raise TryAgain("its clock is ahead of the coordinators'")
                return judge(status, body)
            except _Broken as fault:
                broken.append(fault)
                if len(broken) >= min(2, len(urls)):
                    raise Unreadable(str(fault)) from None
                raise

        try:  # each is listed twice, since a second attempt may reach another server behind the endpoint
            with self._streams.one():
                return connections.chunks.call_blocking(2 * [*map(address, urls)], send, timeout_s=timeout_s)
        except _Expired:
            time.sleep(2 ** (signings - 1) - 1)  # a coordinator's clock may be behind the store's
            return self._request(method, chunk, data, judge, signings=signings + 1)

    def _urls(self, chunk: int) -> list[str]:
        """A chunk's signed URLs. They are handed out only once, so a retry gets a fresh signature."""
        if urls := self._signed.pop(chunk, None):
            return urls
        earlier = self._unsigned_because
        with self._signing:
            while chunk not in self._signed:
                if (failure := self._unsigned_because) and failure is not earlier:
                    raise Unavailable(str(failure))  # or each thread in turn would wait a whole timeout
                self._sign(list(dict.fromkeys([chunk, *list(self._unsigned)[: self._batch]])))
            return self._signed.pop(chunk)

    def _sign_ahead(self) -> None:
        """Signs the next batch early, so that the link does not idle. If that fails, `_urls` tries again."""
        try:
            with contextlib.suppress(Exception):
                # Once all are signed, one is signed again, only to renew this download's share.
                batch = list(self._unsigned)[: max(1, self._batch - len(self._signed))]
                if batch := batch or list(self._signed)[-1:]:
                    self._sign(batch)
        finally:
            self._signing.release()

    def _sign(self, batch: list[int]) -> None:
        try:
            asked = models.TileRequest(chunks=batch, download=self._download)
            signed = self._service.call(models.Urls, "POST", self._path, asked)
        except Unavailable as error:
            self._unsigned_because = error
            raise
        self._authority = signed.authority
        if signed.streams:
            self._streams.set_limit(signed.streams)
            self._renew_at = time.monotonic() + models.RENEW_STREAMS_S
        for each, urls in zip(batch, signed.urls, strict=True):
            self._unsigned.pop(each, None)
            self._signed[each] = urls


def _exchange(
    http: httpx.Client, method: str, url: str, data: bytes | None, attempt: Attempt, timeout_s: float
) -> tuple[int, bytes]:
    """The status and body of one request."""
    content, headers = None, {}
    if data is not None:
        content = _watched((data[at : at + PART] for at in range(0, len(data), PART)), attempt)
        headers = {"Content-Type": "application/octet-stream", "Content-Length": str(len(data))}
    with (
        translating(url),
        http.stream(method, url, content=content, headers=headers, timeout=timeout_s) as reply,
    ):
        try:
            body = b"".join(_watched(reply.iter_bytes(), attempt))
        except httpx.RemoteProtocolError:  # a store that notices rot after the headers can only hang up
            if data is None:
                raise _Broken("is cut short") from None
            raise
    return reply.status_code, body


def _text(body: bytes) -> str:
    return body.decode(errors="replace")


def _watched(parts: Iterable[bytes], attempt: Attempt) -> Iterator[bytes]:
    for part in parts:
        if attempt.abandoned:
            raise TryAgain("another attempt was faster")
        yield part
        attempt.progress()
