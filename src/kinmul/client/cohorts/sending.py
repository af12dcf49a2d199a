"""Sends an upload's chunks to the gateways, by signed URLs and past those that are down or late."""

import itertools
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import httpx

from kinmul.client.transport.service import ServiceConnection, address, translating
from kinmul.data import chunks
from kinmul.errors import Refused, Unavailable
from kinmul.net.policy import LOOK_S, MAX_BACKOFF_S, Attempt, TryAgain, Unreachable
from kinmul.net.proof import GatewayGuard
from kinmul.protocol import models, runs

BATCH = 128  # chunks signed at once
# Bytes after each of which a transfer reports progress and asks if it is still wanted, until the link has
# shown that it takes whole chunks promptly.
PART = 1 << 18
# Every byte saved counts on a link or a store that is slower than this. Shorter waits may be a cold start.
SLOW_BYTES_S, SLOW_S = 150e6, 0.4


class _Stale(Unreachable):
    """The URL has expired, its gateway has restarted, or the upload has ended. A coordinator knows which."""


class _RunRefused(Exception):
    """Sent singly, its chunks pass an earlier gateway or a proxy's limit, or show which one is bad."""


class Part(NamedTuple):
    chunk: int
    data: chunks.Bytes  # which may be compressed
    digest: str


class _Failures:
    """Measures for how long the gateways have failed one request.

    Sending the body again counts as progress, so the policy's own timeout would never end the request.
    """

    def __init__(self) -> None:
        self.gateways: set[str] = set()  # that have failed it
        self.seconds = 0.0  # since the first failure, without the time spent sending or suspended
        self._awake_s, self._looked_at = 0.0, time.monotonic()  # since the latest failure

    def look(self) -> None:
        """Is called every `LOOK_S` while this process runs."""
        before, self._looked_at = self._looked_at, time.monotonic()
        self._awake_s += min(self._looked_at - before, 2 * LOOK_S)

    def add(self, attempt: Attempt) -> None:
        """The first seconds of sending do count, so that a body which always fails at its end is given up."""
        sending_s = max(0, attempt.heard_at - attempt.began)
        if self.gateways:
            self.seconds += max(self._awake_s - sending_s, min(self._awake_s, MAX_BACKOFF_S))
        self.gateways.add(attempt.endpoint)
        self._awake_s = 0


class Sender:
    def __init__(self, service: ServiceConnection, upload: models.Upload) -> None:
        self._service, self._upload = service, upload
        self.is_slow = False  # whether little got through while the latest chunk was under way
        self.takes_runs = True
        self._is_closed, self._part = False, PART
        self._signing, self._runs = threading.Lock(), itertools.count()
        self._signed: dict[int, list[list[str]]] = {}  # by batch
        self._unsigned_because: Unavailable | None = None  # the latest failure to sign

    def close(self) -> None:
        """Breaks off the chunks that are under way, which could long hold up an interrupted command."""
        self._is_closed = True

    def put(self, chunk: int, data: chunks.Bytes, digest: str) -> None:
        """Returns once the store has the chunk. `data` may be compressed."""
        self._put(Part(chunk, data, digest))

    def put_run(self, run: Sequence[Part]) -> None:
        """Sends chunks of one `BATCH`, in one request if that is possible."""
        if run[1:] and self.takes_runs:
            try:
                return self._put(*run)
            except _RunRefused:
                self.takes_runs = False
        for part in run:
            self.put(*part)
        return None

    def _put(self, first: Part, *further: Part) -> None:
        chunk, data, digest = first
        connections, began, failures = self._service.connections, time.monotonic(), _Failures()
        # On a slow link or a busy store, every chunk takes long.
        timeout_s = self._service.timeout_s + 4 * connections.uploads.hedge_delay_s
        damaged, sent_before = 0, connections.uploaded_bytes

        def look() -> None:
            if self._is_closed:
                raise InterruptedError
            failures.look()

        def send(attempt: Attempt) -> None:
            nonlocal damaged
            batch = self._batch_of(chunk)
            at = next((at for at, each in enumerate(batch[0]) if address(each) == attempt.endpoint), 0)
            url, *more_urls = (batch[part.chunk % BATCH][at] for part in (first, *further))
            try:
                status, text = _exchange(
                    connections.sending,
                    url,
                    data,
                    digest,
                    attempt,
                    timeout_s,
                    self._part,
                    lambda: self._is_closed,
                    list(zip(more_urls, further, strict=True)),
                )
                if further and httpx.codes.is_client_error(status):
                    raise _RunRefused
                if status in (httpx.codes.FORBIDDEN, httpx.codes.NOT_FOUND):
                    raise _Stale(text or "it does not take this URL")
                if status == httpx.codes.INSUFFICIENT_STORAGE:
                    raise Refused("no-room", text)
                if status == httpx.codes.FAILED_DEPENDENCY:
                    raise Refused("unauthorized", text)
                if status == httpx.codes.BAD_REQUEST and (damaged := damaged + 1) > 2:
                    raise Refused("bad-input", f"{text}; the network or this machine's memory may be faulty")
                if not httpx.codes.is_success(status):
                    raise TryAgain(f"HTTP {status}: {text}")
            except TryAgain as error:
                if isinstance(error, _Stale):
                    self._forget(chunk, batch)
                failures.add(attempt)
                if failures.seconds > timeout_s and failures.gateways >= set(gateways):
                    raise Unavailable(
                        f"no gateway took chunk {chunk:,} in {timeout_s:.0f} s ({error})"
                    ) from None
                raise

        gateways = [*map(address, signed := self._batch_of(chunk)[chunk % BATCH])]
        turn = (next(self._runs) if further else chunk) % len(gateways)
        # Each is listed twice, since a second attempt may reach another of its processes.
        connections.uploads.call_blocking(
            2 * (gateways[turn:] + gateways[:turn]),
            send,
            timeout_s=timeout_s,
            frozen_at=connections.watching_gateways(signed),
            look=look,
        )
        connections.uploaded_bytes += sum(len(part.data) for part in (first, *further))
        seconds = time.monotonic() - began
        self.is_slow = seconds > max(SLOW_S, (connections.uploaded_bytes - sent_before) / SLOW_BYTES_S)
        self._part = PART if self.is_slow else chunks.CHUNK_BYTES

    def _batch_of(self, chunk: int) -> list[list[str]]:
        """Returns, for each chunk of its batch, a URL at each gateway."""
        batch, earlier = chunk // BATCH, self._unsigned_because
        if not (signed := self._signed.get(batch)):
            with self._signing:
                if (failure := self._unsigned_because) and failure is not earlier:
                    raise Unavailable(str(failure))  # or each thread in turn would wait a whole timeout
                signed = self._signed.get(batch) or self._sign(batch)
        return signed

    def _sign(self, batch: int) -> list[list[str]]:
        numbers = range(batch * BATCH, min((batch + 1) * BATCH, self._upload.chunks))
        path, asked = f"/uploads/{self._upload.id}/urls", models.Chunks(chunks=list(numbers))
        try:
            self._signed[batch] = urls = self._service.call(models.Urls, "POST", path, asked).urls
        except Unavailable as error:
            self._unsigned_because = error
            raise
        self._signed.pop(batch - 2, None)
        return urls

    def _forget(self, chunk: int, stale: list[list[str]]) -> None:
        """Has the chunk's batch signed anew, unless another thread has seen to that."""
        if self._signed.get(chunk // BATCH) is stale:
            self._signed.pop(chunk // BATCH, None)


@dataclass
class _Repeatable:
    """A body that can be sent again, if a connection turns out to have been closed."""

    parts: Callable[[], Iterator[Any]]

    def __iter__(self) -> Iterator[Any]:
        return self.parts()


def _exchange(
    http: httpx.Client,
    url: str,
    data: chunks.Bytes,
    digest: str,
    attempt: Attempt,
    timeout_s: float,
    part: int,
    is_closed: Callable[[], bool],
    further: Sequence[tuple[str, Part]],
) -> tuple[int, str]:
    """Sends one PUT, and returns its status and text.

    `further` are the other chunks of a run, each with its URL.
    """
    bodies = [data, *(each.data for _, each in further)]

    def parts() -> Iterator[Any]:
        for body in bodies:
            for at in range(0, len(body), part):
                if attempt.abandoned or is_closed():
                    raise Unreachable("it is no longer wanted")
                yield memoryview(body)[at : at + part]
                attempt.progress()

    url, _, proof = url.partition("#")
    headers = {"Content-Length": str(sum(map(len, bodies))), models.DIGEST_HEADER: digest}
    if further:
        headers[runs.HEADER] = runs.write(
            runs.Further(each.chunk, len(each.data), each.digest, urlsplit(own).query)
            for own, each in further
        )
    guard = {"trace": GatewayGuard(proof, timeout_s)} if url.startswith("http:") else {}
    extensions = {"timeout": httpx.Timeout(timeout_s).as_dict(), **guard}
    request = httpx.Request("PUT", url, content=_Repeatable(parts), headers=headers, extensions=extensions)
    try:
        with translating(url):
            reply = http.send(request)
    finally:
        bodies.clear()  # httpx keeps the request in a cycle, so each chunk would otherwise need fresh memory
    return reply.status_code, reply.text[:400]
