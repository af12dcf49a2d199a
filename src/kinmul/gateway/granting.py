"""What a gateway does for the workers, which do not hold the store's key (`store/permits.py`).

POST /pool/permits
    Signed URLs to read and to create the objects that are named.
PUT /pool/objects/KEY
    200 once the store has sound bytes there; 409 if the body lacks the key's digest; 507 if there is no room.

Both need TLS and the pool's key. Nothing is listed, so a worker reaches only objects whose names it was told,
and each name holds a random ID and a digest. It may create only under a table or cohort that the ledger has,
so that whatever it writes is erased with that.
"""

import asyncio
import re
import time
from collections.abc import Collection
from functools import partial
from http import HTTPStatus

import msgspec
from aiohttp import web
from msgspec.structs import replace

from kinmul.config import GIB, Config
from kinmul.errors import KinmulError, Refused, Unavailable
from kinmul.ledger import schema
from kinmul.ledger.database import Database
from kinmul.ledger.records.garbage import live_prefixes
from kinmul.net import http
from kinmul.net.listener import Listener
from kinmul.net.policy import TryAgain
from kinmul.store import connection, credentials, keys
from kinmul.store.client import PROBE, Changed, Store, checksum_of
from kinmul.store.permits import ASK, ONLY_CREATE, WRITE, Permit, Wanted
from kinmul.store.signatures import Signer

LIFE_S = 86_400  # for so long after the last gateway has stopped, a worker that leaves can archive its tiles
LIVE_S = 5.0  # for which a table or cohort is taken to be there still
TRUSTED_S = 60.0  # for which an operator's store is taken to behave as it did
WRITES_AT_ONCE, LARGEST = 8, GIB  # that pass through this process

_DATA = re.compile(r"(cohorts|tables)/[\w-]+/(\d/)?[0-9a-f]{64}", re.ASCII)
_OTHER = re.compile(rf"{keys.OWN_MARKER}|{PROBE}|{keys.PROBES}[0-9a-f]{{16}}")


class Grantor:
    def __init__(self, config: Config, database: Database, store: Store) -> None:
        self._config, self._database, self._store = config, database, store
        self._live, self._live_until = set[str](), 0.0
        self._limits_urls: bool | None = None  # whether the store passed its last test
        self._test_at = 0.0
        self._writes = asyncio.Semaphore(WRITES_AT_ONCE)

    def routes(self, listener: Listener) -> list[web.RouteDef]:
        async def serve(handler: http.Handler, request: web.Request) -> web.StreamResponse:
            if not (request.secure and http.is_signed(self._config.secrets.pool_key, request)):
                return web.Response(status=HTTPStatus.FORBIDDEN)
            listener.vouch_for(request.get_extra_info("peername"))
            try:
                return await http.send(request, await handler(request))
            except (KinmulError, TryAgain, msgspec.DecodeError, TimeoutError, ConnectionError) as error:
                return web.Response(status=HTTPStatus.SERVICE_UNAVAILABLE, text=str(error))

        sign, write = partial(serve, self._sign), partial(serve, self._write)
        return [web.post(ASK, sign), web.put(WRITE + "{key:.+}", write)]

    async def _sign(self, request: web.Request) -> http.Reply:
        config, wanted = self._config, msgspec.msgpack.decode(await request.read(), type=Wanted)
        writable = await self._writable([key for key, size in wanted.sizes.items() if size > 0])
        direct = bool(writable) and await self._may_sign_writes()
        await credentials.ready(config)
        signers = {url: Signer(config, url, LIFE_S) for url in config.store_urls if url in wanted.endpoints}
        good_s = min(LIFE_S, credentials.current(config).left_s)
        authority = "" if config.external.store_urls else connection.authority_of(config)
        permits = dict.fromkeys(wanted.sizes, Permit(good_s))
        for key in filter(lambda key: _DATA.fullmatch(key) or _OTHER.fullmatch(key), wanted.sizes):
            name, size = key, wanted.sizes[key]
            if key == keys.OWN_MARKER:
                name = keys.LEDGERS + (await schema.identity(self._database)).name
            read = {url: signer.url("GET", name) for url, signer in signers.items()}
            permits[key] = Permit(good_s, read, {}, key in writable, authority)
            if key in writable and direct:
                create = {url: signer.url("PUT", key, size, ONLY_CREATE) for url, signer in signers.items()}
                permits[key] = replace(permits[key], create=create)
            elif size:  # so that one which is saved is soon asked for again
                permits[key] = replace(permits[key], good_s=TRUSTED_S)
        return http.Reply(HTTPStatus.OK, msgspec.msgpack.encode(permits))

    async def _write(self, request: web.Request) -> http.Reply:
        key, size = request.match_info["key"], request.content_length or 0
        if not (0 < size <= (1 if key == PROBE else LARGEST) and await self._writable([key])):
            raise Unavailable(f"a worker may not write {size:,} bytes to {key}")
        async with self._writes:
            data = await http.receive(request)
            checksum = await asyncio.to_thread(checksum_of, data)
            try:
                if key != PROBE and not await asyncio.to_thread(keys.holds, key, data, keys.digest_of(key)):
                    raise Changed(key)
                await self._store.put(key, data, check=True)
            except Changed:
                return http.Reply(HTTPStatus.CONFLICT)
            except Refused:
                return http.Reply(HTTPStatus.INSUFFICIENT_STORAGE)
        return http.Reply(HTTPStatus.OK, headers={"ETag": f"xxh3-{checksum}"})

    async def _writable(self, names: Collection[str]) -> set[str]:
        """Returns those of the keys that a worker may create."""
        if time.monotonic() > self._live_until:
            self._live, self._live_until = set(), time.monotonic() + LIVE_S
        live, prefixes = self._live, {key: keys.prefix_of(key) for key in names if _DATA.fullmatch(key)}
        if unknown := set(prefixes.values()) - live:
            live |= await live_prefixes(self._database, unknown)
        return {key for key in names if key == PROBE or prefixes.get(key) in live}

    async def _may_sign_writes(self) -> bool:
        """Whether a URL to create can do nothing else. An operator's store has to show that."""
        if not self._config.external.store_urls:
            return True
        if time.monotonic() > self._test_at:
            self._test_at, self._test = time.monotonic() + TRUSTED_S, asyncio.create_task(self._test_store())
        if self._limits_urls is None:
            await asyncio.wait([self._test])
        return bool(self._limits_urls)

    async def _test_store(self) -> None:
        try:
            self._limits_urls = await connection.probe(self._config, self._config.store_urls, _only_creates)
        except Unavailable:
            self._limits_urls = bool(self._limits_urls)  # the last verdict stands


async def _only_creates(endpoint: connection.Endpoint) -> bool:
    """Tries to replace an object with a URL to create it, by a write and by a copy."""
    key, source = f"{keys.PROBES}once", {"x-amz-copy-source": f"/{endpoint.config.bucket}/{PROBE}"}
    first = [await endpoint.send("PUT", each, signed=ONLY_CREATE) for each in (PROBE, key)]
    again = await endpoint.send("PUT", key, signed=ONLY_CREATE)
    copy = await endpoint.send("PUT", key, signed=ONLY_CREATE, unsigned=source)
    if any(each.is_server_error and each.status_code != 501 for each in (*first, again, copy)):
        raise TryAgain("the store failed")
    is_seaweed = "SeaweedFS" in again.headers.get("Server", "")  # which may leave a write out of its listings
    return again.status_code == HTTPStatus.PRECONDITION_FAILED and copy.is_client_error and not is_seaweed
