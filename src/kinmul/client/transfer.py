"""Chunks to and from the store, by signed URLs and through whichever gateway answers."""

import logging
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import islice
from typing import TypeVar

import httpx

from kinmul import wire
from kinmul.client.failover import Declined, TryAgain
from kinmul.client.service import Service, exchange
from kinmul.errors import Refused
from kinmul.genotypes import chunks

T = TypeVar("T")
R = TypeVar("R")

Progress = Callable[[int, int], None]  # told how many of how many are done

STREAMS = 8
BATCH = 128  # chunks signed at once
_BINARY = {"Content-Type": "application/octet-stream"}

# httpx logs every URL, and a signed one opens a chunk to whoever reads the log.
logging.getLogger("httpx").addFilter(lambda record: "X-Amz-Signature" not in record.getMessage())


class DeclinedByAll(Exception):
    """Every gateway answers, and none will serve the request."""


class _Expired(Exception):
    """The URLs were signed too long ago."""


def in_parallel(work: Callable[[T], R], items: Sequence[T], progress: Progress | None = None) -> Iterator[R]:
    """Results in order. Only a few are held at a time, so memory does not grow with the items."""
    pool = ThreadPoolExecutor(STREAMS, thread_name_prefix="kinmul-chunk")
    ahead = 3 * STREAMS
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


class Transfer:
    """Moves chunks of one upload or table. Those in `order` have their URLs signed in batches, at `path`."""

    def __init__(self, service: Service, path: str, order: Iterable[int]) -> None:
        self._service, self._path = service, path
        self._signing = threading.Lock()
        self._unsigned = dict.fromkeys(order)
        self._signed: dict[int, list[str]] = {}

    def put(self, chunk: int, data: bytes) -> None:
        def judge(response: httpx.Response) -> None:
            if b"<Code>AccessDenied</Code>" in response.content:  # how a gateway with a full disk says so
                raise Declined("takes no more")
            if not response.is_success:
                raise TryAgain(f"HTTP {response.status_code}")

        try:
            self._request("PUT", chunk, data, judge)
        except DeclinedByAll:
            raise Refused(
                "no-room", "the store is full; delete cohorts or tables that are no longer needed"
            ) from None

    def get(self, chunk: int, digest: str) -> bytes:
        """Bytes that have this digest, or else `DeclinedByAll`."""

        def judge(response: httpx.Response) -> bytes:
            if response.status_code in (httpx.codes.NOT_FOUND, httpx.codes.INTERNAL_SERVER_ERROR):
                raise Declined(f"is missing (HTTP {response.status_code})")
            if not response.is_success:
                raise TryAgain(f"HTTP {response.status_code}")
            if not intact(response.content, digest):
                raise Declined("fails its hash")
            return response.content

        return self._request("GET", chunk, None, judge)

    def _request(
        self, method: str, chunk: int, data: bytes | None, judge: Callable[[httpx.Response], T]
    ) -> T:
        try:
            return self._race(method, self._urls(chunk), data, judge, may_have_expired=True)
        except _Expired:
            return self._race(method, self._urls(chunk), data, judge, may_have_expired=False)

    def _race(
        self,
        method: str,
        urls: list[str],
        data: bytes | None,
        judge: Callable[[httpx.Response], T],
        *,
        may_have_expired: bool,
    ) -> T:
        declined: set[str] = set()

        def attempt(url: str) -> T:
            try:
                response = _exchange(self._service.http, method, url, data)
                if response.is_client_error and b"expired" in response.content.lower():
                    raise (
                        _Expired if may_have_expired else TryAgain("its clock is ahead of the coordinators'")
                    )
                return judge(response)
            except Declined as why:
                declined.add(url)
                if declined.issuperset(urls):
                    raise DeclinedByAll(str(why)) from None
                raise

        return self._service.gateways.first_answer(urls, attempt, self._service.patience_s)

    def _urls(self, chunk: int) -> list[str]:
        """They are handed out once, so whoever comes back gets a fresh signature."""
        with self._signing:
            if chunk not in self._signed:
                batch = list(dict.fromkeys([chunk, *islice(self._unsigned, BATCH)]))
                signed = self._service.call(wire.Urls, "POST", self._path, wire.Chunks(chunks=batch))
                self._signed.update(zip(batch, signed.urls, strict=True))
                for each in batch:
                    self._unsigned.pop(each, None)
            return self._signed.pop(chunk)


def _exchange(http: httpx.Client, method: str, url: str, data: bytes | None) -> httpx.Response:
    try:
        return exchange(http, method, url, content=data, headers=_BINARY if data else None)
    except TryAgain as error:
        # A gateway that notices rot after it has sent the headers can only hang up.
        if method == "GET" and "without sending complete message body" in str(error):
            raise Declined("is cut short") from None
        raise
