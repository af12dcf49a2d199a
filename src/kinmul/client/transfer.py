"""Chunks to and from the store, by signed URLs and through whichever gateway answers."""

import logging
import math
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import islice
from typing import TypeVar

import httpx

from kinmul import wire
from kinmul.client.failover import Failover, TryAgain, address
from kinmul.client.service import Service, exchange
from kinmul.errors import Refused, Unavailable
from kinmul.genotypes import chunks

T = TypeVar("T")
R = TypeVar("R")

Progress = Callable[[int, int], None]  # told how many of how many are done

STREAMS = 8
BATCH = 128  # chunks signed at once
GRUDGE_S = 30.0  # a gateway that failed gets its share of requests again after this
LEAST_LATE_S = 1.5

# httpx logs every URL, and a signed one opens a chunk to whoever reads the log.
logging.getLogger("httpx").addFilter(lambda record: "X-Amz-Signature" not in record.getMessage())


class Unreadable(Exception):
    """The gateways answer, but not with the chunk."""


class _Expired(Exception):
    """A gateway turned down the URL's signature."""


def in_parallel(work: Callable[[T], R], items: Iterable[T]) -> Iterator[R]:
    """Results in order. Only a few are held at a time, so memory does not grow with the items."""
    pool = ThreadPoolExecutor(STREAMS, thread_name_prefix="kinmul-chunk")
    pending: deque[Future[R]] = deque()
    try:
        for item in items:
            pending.append(pool.submit(work, item))
            if len(pending) > 3 * STREAMS:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


class Transfer:
    """Moves some chunks of one upload or table. `order` lists them, so that URLs are signed in batches."""

    def __init__(self, service: Service, gateways: "Gateways", path: str, order: Sequence[int]) -> None:
        self._service, self._gateways, self._path, self._order = service, gateways, path, order
        self._signing = threading.Lock()
        self._signed: dict[int, list[str]] = {}
        self._places = {chunk: place for place, chunk in enumerate(order)}

    def put(self, chunk: int, data: bytes) -> None:
        def attempt(url: str) -> None:
            response = self._exchange("PUT", url, content=data)
            if response.status_code == httpx.codes.INSUFFICIENT_STORAGE:
                raise Refused("no-room", "the store is full; delete cohorts or tables that you no longer need")
            if not response.is_success:
                raise TryAgain(f"HTTP {response.status_code}")

        self._through_gateways(chunk, attempt)

    def get(self, chunk: int, digest: str) -> bytes:
        """Bytes that have this digest, or else `Unreadable`."""
        faults: list[str] = []

        def attempt(url: str) -> bytes:
            try:
                response = self._exchange("GET", url)
            except TryAgain as error:
                # A store that notices rot after it has sent the headers can only hang up.
                if not isinstance(error.__cause__, httpx.RemoteProtocolError):
                    raise
                fault = "is cut short"
            else:
                if response.is_success and intact(response.content, digest):
                    return response.content
                fault = "fails its hash" if response.is_success else f"is missing (HTTP {response.status_code})"
            faults.append(address(url))
            if faults.count(address(url)) > 2:  # by now the other gateways have had their turns
                raise Unreadable(fault)
            raise TryAgain(f"the chunk {fault}")

        return self._through_gateways(chunk, attempt)

    def _exchange(self, method: str, url: str, content: bytes | None = None) -> httpx.Response:
        response = exchange(self._service.http, method, url, content=content)
        if response.status_code == httpx.codes.FORBIDDEN:
            raise _Expired(address(url))
        return response

    def _through_gateways(self, chunk: int, attempt: Callable[[str], T]) -> T:
        deadline, rest_s = time.monotonic() + self._service.patience_s, 0.05
        while True:
            try:
                return self._gateways.first_answer(self._urls(chunk), attempt, self._service.patience_s)
            except _Expired as gateway:
                if time.monotonic() > deadline:
                    raise Unavailable(
                        f"the store at {gateway} turns down freshly signed URLs; "
                        "its keys or its clock differ from the coordinators'"
                    ) from None
                time.sleep(rest_s)
                rest_s = min(2 * rest_s, 2)

    def _urls(self, chunk: int) -> list[str]:
        """Each is handed out once, so whoever comes back for it gets a fresh signature."""
        with self._signing:
            if chunk not in self._signed:
                place = self._places.pop(chunk, len(self._order))
                following = (c for c in islice(self._order, place, place + BATCH) if c in self._places)
                batch = [chunk, *following]
                signed = self._service.call(wire.Urls, "POST", self._path, wire.Chunks(chunks=batch))
                self._signed.update(zip(batch, signed.urls, strict=True))
                for each in batch:
                    self._places.pop(each, None)
            return self._signed.pop(chunk)


class Gateways:
    """What a client has learnt of the store: which gateways fail, and how long a chunk takes on this link."""

    def __init__(self) -> None:
        self._failover = Failover("gateway of the store", GRUDGE_S)
        self._recent_s: deque[float] = deque([1.0], maxlen=16)

    def first_answer(self, urls: list[str], attempt: Callable[[str], T], patience_s: float) -> T:
        # Late is relative: on a slow link a fixed limit would send every chunk twice, and slow it further.
        recent_s = sorted(self._recent_s.copy())
        late_s = max(LEAST_LATE_S, 4 * recent_s[len(recent_s) // 2])
        # Even a lone gateway is worth asking twice, since it may turn to another copy.
        urls = urls * math.ceil(2 / len(urls))
        began = time.monotonic()
        answer = self._failover.first_answer(urls, attempt, late_s=late_s, patience_s=patience_s + 4 * late_s)
        self._recent_s.append(time.monotonic() - began)
        return answer


def intact(data: bytes, digest: str) -> bool:
    return chunks.digest(data) == digest
