"""The HTTP routes of a job of several steps, from both sides.

POST /steps/JOB/DIGEST
    The body is an `Ask` with that digest, so the pool's signature covers it. 200 with the sums, whose
    checksum is in a header; 503 with the reason why there are none.
GET /steps/JOB/CHECKSUM
    200 with the thin matrix that has this checksum; 404 if it has not come here in a second.
"""

import asyncio
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import NamedTuple

import msgspec
from aiohttp import web
from xxhash import xxh3_128_hexdigest

from kinmul.data.chunks import digest
from kinmul.errors import KinmulError, Unavailable
from kinmul.net import http
from kinmul.net.policy import Attempt, Unreachable
from kinmul.protocol.steps import Ask
from kinmul.protocol.tasks import Address
from kinmul.worker.peers import endpoint

LONGEST_S = 120.0  # after which a request is sent anew, since a broken link may have lost it
_SAID = "Kinmul-Sums"  # the digest of the request that they answer, their checksum and their CPU time

checksum = xxh3_128_hexdigest
_decode_ask = msgspec.msgpack.Decoder(Ask).decode


class Reply(NamedTuple):
    sums: http.Bytes
    checksum: str
    cpu_s: float


class Links:
    """Each call raises `Unavailable` unless the answer is whole and belongs to its request."""

    def __init__(self, client: http.HttpClient) -> None:
        self._client = client.unbounded()  # a leader has at most one request at a time for each point

    async def multiply(self, holder: Address, ask: Ask) -> Reply:
        body = msgspec.msgpack.encode(ask)
        reply = await self._request(holder, "POST", f"/steps/{ask.job}/{digest(body)}", body)
        said, _, cpu_s = reply.headers.get(_SAID, "").rpartition(" ")
        if said != f"{digest(body)} {(found := checksum(reply.body))}":
            raise Unavailable(f"the reply of {holder.name} was damaged on its way")
        return Reply(reply.body, found, float(cpu_s))

    async def thin(self, source: Address, job: str, wanted: str) -> http.Bytes:
        reply = await self._request(source, "GET", f"/steps/{job}/{wanted}")
        if checksum(reply.body) != wanted:
            raise Unavailable(f"a thin matrix from {source.name} was damaged on its way")
        return reply.body

    async def _request(
        self, peer: Address, method: str, target: str, body: bytes | None = None
    ) -> http.Reply:
        try:
            async with asyncio.timeout(LONGEST_S):
                reply = await self._client.request(Attempt(endpoint(peer)), method, target, body)
        except (Unreachable, TimeoutError) as error:
            raise Unavailable(f"{peer.name} did not answer: {error}") from None
        if reply.status != HTTPStatus.OK:
            why = bytes(reply.body[:300]).decode(errors="replace")
            raise Unavailable(f"{peer.name} answered {reply.status}: {why}")
        return reply


def routes(
    multiply: Callable[[Ask], Awaitable[Reply]], thin: Callable[[str, str], Awaitable[http.Bytes | None]]
) -> dict[tuple[str, str], http.Handler]:
    async def post_ask(request: web.Request) -> http.Reply:
        if (named := digest(body := await request.read())) != request.match_info["name"]:
            return http.Reply(HTTPStatus.BAD_REQUEST)
        try:
            reply = await multiply(_decode_ask(body))
        except KinmulError as error:
            return http.Reply(HTTPStatus.SERVICE_UNAVAILABLE, str(error).encode())
        return http.Reply(HTTPStatus.OK, reply.sums, {_SAID: f"{named} {reply.checksum} {reply.cpu_s}"})

    async def get_thin(request: web.Request) -> http.Reply:
        found = await thin(request.match_info["job"], request.match_info["name"])
        return http.Reply(HTTPStatus.NOT_FOUND) if found is None else http.Reply(HTTPStatus.OK, found)

    return {("POST", "/steps/{job}/{name}"): post_ask, ("GET", "/steps/{job}/{name}"): get_thin}
