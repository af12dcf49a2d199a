"""The store as a worker uses it: by signed URLs. It can neither list, replace nor delete."""

import contextlib
from collections.abc import AsyncIterator, Mapping
from http import HTTPStatus

import pyqwest

from kinmul.config import Config
from kinmul.errors import Unavailable
from kinmul.net import bulk, s3_errors
from kinmul.net.policy import Attempt, TryAgain, Unreachable
from kinmul.store import client
from kinmul.store.client import DEADLINE_S, PROBE, Bucket, Data, Mode, NotNow, Store
from kinmul.store.connection import EVERY_HOST, KEPT
from kinmul.store.permits import ONLY_CREATE, NotPermitted, Permit, Permits


class SignedStore(Store):
    """It retries, hedges and tells rot from an outage just as `Store` does."""

    def __init__(self, config: Config, permits: Permits, *, deadline_s: float = DEADLINE_S) -> None:
        super().__init__(config, deadline_s=deadline_s)
        self.permits = permits
        self._may_be_seaweed = False  # a gateway writes to that, and looks after its folders
        self._buckets = {url: _SignedBucket(config, url, permits) for url in self._endpoints}

    async def _bucket(self, endpoint: str) -> Bucket:
        return self._buckets[endpoint]

    def _afresh(self, deadline_s: float) -> Store:
        return SignedStore(self.config, self.permits, deadline_s=deadline_s)


class _SignedBucket(Bucket):
    def __init__(self, config: Config, endpoint: str, permits: Permits) -> None:
        self._external, self._endpoint, self._permits = config.external, endpoint, permits
        self._transports: dict[str, pyqwest.HTTPTransport] = {}  # by authority, which changes with the key

    async def download(self, attempt: Attempt, key: str, size: int | None = None) -> bytes:
        permit = await self._permit(key)
        async with self._send(key, permit, "GET", {}) as response:
            client.require_size(key, int(response.headers.get("content-length", "0")), size)
            return await _body(response, attempt)

    async def part(self, key: str, start: int, end: int) -> bytes:
        permit = await self._permit(key)
        async with self._send(key, permit, "GET", {"range": f"bytes={start}-{end - 1}"}) as response:
            body = await _body(response)
            return body if response.status == HTTPStatus.PARTIAL_CONTENT else body[start:end]

    async def write(self, key: str, data: Data, mode: Mode) -> str | None:
        permit = await self._permit(key, len(data))
        if not permit.may_write:
            raise NotPermitted(f"{key} belongs to no table or cohort; it may have been deleted")
        if (
            permit.create and key == PROBE
        ):  # a write that is refused since it exists has reached the disks too
            with contextlib.suppress(client.Exists):
                await self._create(key, permit, data)
            return None
        if permit.create and mode == "create":
            return await self._create(key, permit, data)
        reply = await self._permits.write(key, data)
        if reply.status == HTTPStatus.CONFLICT:
            raise client.Changed(key)
        if reply.status == HTTPStatus.INSUFFICIENT_STORAGE:
            raise s3_errors.no_room(key)
        return reply.headers["ETag"]

    async def _create(self, key: str, permit: Permit, data: Data) -> str | None:
        async with self._send(key, permit, "PUT", ONLY_CREATE, bytes(data)) as response:
            await _body(response)  # so that the connection is kept
            return response.headers.get("etag")

    async def _permit(self, key: str, size: int = 0) -> Permit:
        try:
            permit = await self._permits.get(key, size, self._endpoint)
        except Unavailable as error:
            raise NotNow(f"{key}: no URL was signed: {error}") from error  # which does not blame the object
        if self._endpoint not in permit.read:
            raise NotNow(f"the gateways sign no URL for {key} at this endpoint; is cluster.pool.toml old?")
        return permit

    @contextlib.asynccontextmanager
    async def _send(
        self, key: str, permit: Permit, method: str, headers: Mapping[str, str], body: bytes | None = None
    ) -> AsyncIterator[pyqwest.Response]:
        """Gives a response that has succeeded. No error names the URL, since its reader could use it."""
        url = (permit.read if method == "GET" else permit.create)[self._endpoint]
        transport, answered = self._transport(permit.authority or self._external.store_authority), False
        try:
            async with await transport.execute(
                pyqwest.Request(method, url, pyqwest.Headers(headers.items()), body)
            ) as response:
                answered = True
                if response.status in (HTTPStatus.PRECONDITION_FAILED, HTTPStatus.CONFLICT):
                    raise client.Exists(f"{key} was being written by another")
                if response.status >= HTTPStatus.MULTIPLE_CHOICES:
                    code = s3_errors.code((await _body(response)).decode(errors="replace"))
                    raise client.failure(key, response.status, f"HTTP {response.status} <Code>{code}</Code>")
                yield response
        except bulk.FAILURES as error:
            cause = str(error).rpartition("): ")[2].partition("X-Amz-")[0]
            if answered and "end of file before message length reached" in str(error):
                raise client.Broken(f"{key}: the store cut its answer short") from None
            raise (Unreachable if isinstance(error, ConnectionError) else TryAgain)(cause) from None

    def _transport(self, authority: str) -> pyqwest.HTTPTransport:
        if authority in self._transports:
            return self._transports[authority]
        proxy = self._external.store_proxy
        uses_tls = any(url.startswith("https:") for url in (self._endpoint, proxy or ""))
        try:
            self._transports[authority] = pyqwest.HTTPTransport(
                tls_ca_cert=authority.encode() or None,
                tls_include_system_certs=bool(self._external.store_urls) and uses_tls,
                # pyqwest obeys HTTP_PROXY and its like unless it is given a proxy.
                proxy=proxy or pyqwest.Proxy(self._endpoint, no_proxy=EVERY_HOST),
                pool_idle_timeout=30,
                pool_max_idle_per_host=KEPT,
                **bulk.PLAIN_HTTP,
            )
        except RuntimeError as error:
            remedy = "install the package ca-certificates on its machine, or set external.store_authority"
            raise Unreachable(f"a worker has no certificates to trust ({error}); {remedy}") from None
        return self._transports[authority]


async def _body(response: pyqwest.Response, attempt: Attempt | None = None) -> bytes:
    parts = []
    async for part in response.content:
        parts.append(part)
        if attempt:
            attempt.progress()
    return b"".join(parts)
