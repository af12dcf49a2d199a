"""Middleware that checks each request's token, and limits the memory that one user's requests can take.

It runs before FastAPI, which would read and parse a stranger's body before asking who sent it.
"""

import asyncio
import base64
import hmac
import json
import re
import secrets
import socket
import string
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from contextlib import (
    AbstractAsyncContextManager,
    ExitStack,
    asynccontextmanager,
    contextmanager,
    nullcontext,
    suppress,
)
from functools import cache

import msgspec
from starlette.datastructures import Headers
from starlette.requests import ClientDisconnect, Request
from starlette.responses import Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from kinmul.config import MIB, Node
from kinmul.coordinator.api import earlier_clients, route_limits
from kinmul.coordinator.api.route_limits import AT_ONCE, BODY_BYTES, Limits, Queue
from kinmul.coordinator.service import Service
from kinmul.coordinator.user_limits import Queued, Turn, Turns
from kinmul.errors import Refused, Unavailable
from kinmul.integrity import marks
from kinmul.ledger.access.audit import read_entries
from kinmul.ledger.access.users import ADMIN, User
from kinmul.ledger.database import servers_reached
from kinmul.ledger.fairness import on_behalf_of
from kinmul.net import proof
from kinmul.net.proof import token_hash
from kinmul.protocol import models
from kinmul.protocol.label_limits import LABELS_BYTES

BODY_DEADLINE_S = 120
REQUESTS_PER_USER = 2048
WITNESS_PATIENCE_S = 0.5  # for which a long answer keeps its turn while it waits for witnesses
SERVING = "serving"  # in a request's state: `Listener.serving`, which charges a connection to its user

_STRANGERS = "(strangers)"  # all tokens that are not known yet share one user's turns at the ledger
_REMEMBERED_TOKENS, _LIST_TOKENS_EVERY_S = 10_000, 1.0
_TOKEN_ID = re.compile(f"[0-9a-f]{{{proof.ID_DIGITS}}}")
_UNKNOWN = "the token is unknown or was revoked; ask an administrator for one"
_OPEN = ("/", "/healthz", "/openapi.json", "/pool/certificate")  # the last checks the pool's key itself
_BASE64 = f"{string.ascii_letters}{string.digits}+/=\\".encode()  # some writers of JSON escape the slash
_SUBMISSION = "POST /v1/jobs"  # it stores nothing that cannot be computed again, except in the ledger
_NEW_KEY = "POST /v1/keys"


def new_token(unguessable: bytes = b"") -> str:
    return "km_" + base64.urlsafe_b64encode(unguessable or secrets.token_bytes(32)).decode().rstrip("=")


def problem(reason: str, message: str, status: int | None = None) -> Response:
    headers = {"unauthorized": {"WWW-Authenticate": "Bearer"}, "unavailable": {"Retry-After": "1"}}
    body = json.dumps({"reason": reason, "message": message})  # as ASCII, since it may quote broken Unicode
    return Response(body, status or models.STATUS[reason], headers.get(reason), "application/json")


class RequestLimit:
    """Limits something that requests hold while they are served. One user may hold a third of the total.

    A sixteenth of that is left to each however full the total is, so that a few users cannot keep all out.
    """

    def __init__(self, unit: str, per_user: int) -> None:
        self._unit, self._per_user = unit, per_user
        self._held: Counter[str] = Counter()

    @contextmanager
    def holding(self, user: str, amount: int) -> Iterator[None]:
        is_full = self._held.total() + amount > 3 * self._per_user
        if self._held[user] + amount > (self._per_user // 16 if is_full else self._per_user):
            raise Unavailable(
                f"the server's request buffer is full ({self._per_user:,} {self._unit} for each user and "
                f"{3 * self._per_user:,} in all); retry shortly"
            )
        self._held[user] += amount
        try:
            yield
        finally:
            self._held[user] -= amount


class RequestGate:
    def __init__(self, app: ASGIApp, service: Service) -> None:
        self._app, self._service = app, service
        self._admin_hash = token_hash(service.config.secrets.admin_token)
        self._requests = RequestLimit("requests", REQUESTS_PER_USER)
        self._bytes = RequestLimit("bytes", LABELS_BYTES)
        # Ordinary bodies are counted apart, or three users' half-sent completions would keep all others out.
        self._first_bytes = RequestLimit("bytes", REQUESTS_PER_USER * BODY_BYTES)
        self._large_answers = Turns()
        self._next_listing_at = 0.0
        self._turns: dict[tuple[Queue, str], asyncio.Semaphore] = {}
        self._last_holders: dict[str, str] = {}  # by a token's hash; it grants nothing but a place in a queue
        self._hashes: dict[str, str] = {}  # by their first digits, for challenges
        self._run = secrets.token_hex(16)  # see `proof.unsealed`

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        began, status = time.monotonic(), 0

        async def answer(message: Message) -> None:
            nonlocal status
            status = message.get("status", status)
            await _send_in_pieces(send, message)

        try:
            await self._pass(scope, receive, answer)
        except ClientDisconnect:
            return
        except (Refused, Unavailable) as error:
            reason = error.reason if isinstance(error, Refused) else "unavailable"
            self._service.metrics.refusals.labels(reason).inc()
            is_admin = hmac.compare_digest(scope["state"].get("token_hash", ""), self._admin_hash)
            response = problem(reason, str(error) if is_admin else marks.for_anybody(str(error)))
            if isinstance(error, Queued):
                response.headers[models.QUEUED_HEADER] = "1"
            await response(scope, receive, answer)
        self._service.metrics.answered(scope.get("route"), status, time.monotonic() - began)

    async def _pass(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["path"] == "/healthz" and "challenge" in Request(scope).query_params:
            await (await self._prove(Request(scope)))(scope, receive, send)
            return
        if scope["path"] == "/web/run":
            await Response(self._run, headers={"Cache-Control": "no-store"})(scope, receive, send)
            return
        if scope["path"] in _OPEN or scope["path"].startswith("/web/"):
            await self._app(scope, receive, send)
            return
        request = Request(scope, receive)
        earlier_clients.refuse(request)
        servers_reached.set(set())
        read_entries.set(set())
        request.state.user = user = await self._user_of(request)
        with self._requests.holding(user.name, 1), on_behalf_of(user.name), ExitStack() as held:
            if serving := scope["state"].get(SERVING):
                held.enter_context(serving(scope["client"], user.name))
            limits = route_limits.of(_request_line(scope))
            body = await self._body_of(request, user, limits, held)
            async with (
                self._turn_in(limits.queue, user.name) as turn,
                _waiting_for_store(limits.store_wait_s),
            ):
                request.state.turn = turn
                witnessing = await self._serve(request, body, send, limits, may_drop=bool(turn))
                if turn and witnessing:
                    await turn.released_during(witnessing)
                    await self._serve(request, body, send, limits, may_drop=False)

    async def _serve(
        self, request: Request, body: bytes, send: Send, limits: Limits, *, may_drop: bool
    ) -> asyncio.Task[None] | None:
        """Runs the route, and sends its answer once what it did or read has been witnessed.

        Witnesses that are away take seconds to give up on, and no request may hold its turn for so long. A
        long answer may not wait in memory without one. So it is dropped, and this returns the witnessing.
        """
        service, user, turn = self._service, request.state.user.name, request.state.turn
        read, line = read_entries.get(), _request_line(request.scope)
        unread, late = [body], list[asyncio.Task[None]]()

        async def replay() -> Message:
            return {"type": "http.request", "body": unread.pop()} if unread else await request.receive()

        async def confirm(message: Message) -> None:
            has_succeeded = message.get("status", 400) < 400
            if has_succeeded and line == _NEW_KEY:
                # A cohort's deletion needs a key, and may be the only way to make room in the store.
                await service.witness.witnessed_if_possible()
            elif has_succeeded and limits.confirms:
                await service.witness.witnessed(is_job=line == _SUBMISSION)
            elif has_succeeded and read and may_drop and not _is_short(message):
                witnessing = asyncio.create_task(service.witness.reads_witnessed(user, read))
                late.extend((await asyncio.wait([witnessing], timeout=WITNESS_PATIENCE_S))[1])
                if not late:
                    witnessing.result()
            elif has_succeeded and read:
                if turn and _is_short(message):
                    turn.give_back()
                await service.witness.reads_witnessed(user, read)
            if not late:
                await send(message)

        await self._app(request.scope, replay, confirm)
        return late[0] if late else None

    def _turn_in(self, queue: Queue | None, user: str) -> AbstractAsyncContextManager[Turn | None]:
        if queue is None:
            return nullcontext()
        if queue is Queue.LARGE_ANSWERS:
            return self._large_answers.of(user)
        return self._turns.setdefault((queue, user), asyncio.Semaphore(AT_ONCE[queue]))

    async def _prove(self, request: Request) -> Response:
        try:
            asked = msgspec.convert(dict(request.query_params), proof.Challenge, strict=False)
        except msgspec.ValidationError as error:
            raise Refused("bad-input", f"the challenge is malformed: {error}") from None
        client, server = request.scope["client"], request.scope["server"]
        if (asked.host, asked.port) != tuple(server[:2]):
            for node in self._service.config.nodes_of("coordinator"):
                if node.name != self._service.name and await _is_at(node, asked.host, asked.port):
                    raise Unavailable(f"another program has taken {node.name}'s port, and got no token")
        hashed = await self._hash_of(asked.token_id)
        return Response(proof.answer(hashed, asked, client, server), headers={"Cache-Control": "no-store"})

    async def _hash_of(self, token_id: str) -> str:
        if token_id == self._admin_hash[: proof.ID_DIGITS]:
            return self._admin_hash
        if not (hashed := self._hashes.pop(token_id, None)) and _TOKEN_ID.fullmatch(token_id):
            self._require_started()
            await self._service.ledger.marks.admit(None)
            with on_behalf_of(_STRANGERS):
                hashed = await self._service.ledger.users.hash_beginning(token_id)
        if not hashed:
            raise await self._unknown_token()
        self._hashes[token_id] = hashed
        if len(self._hashes) > _REMEMBERED_TOKENS:
            del self._hashes[next(iter(self._hashes))]
        return hashed

    async def _hash_behind(self, offered: str) -> str:
        """The hash of a token, or of the one that a page's pass stands for."""
        if not (parts := proof.PAGE_PASS.fullmatch(offered)):
            return token_hash(offered)
        hashed = await self._hash_of(parts[1])
        token = proof.unsealed(bytes.fromhex(parts[2]), hashed, self._run)
        if not hmac.compare_digest(token_hash(token), hashed):
            raise Refused("unauthorized", "the coordinator has restarted; sign in again")
        return hashed

    def _require_started(self) -> None:
        if not self._service.migrated.is_set():
            raise Unavailable(f"{self._service.name} is starting, and has not yet reached the ledger")

    async def _user_of(self, request: Request) -> User:
        scheme, _, token = request.headers.get("authorization", "").partition(" ")
        if scheme.lower() != "bearer" or not token.strip():
            raise Refused("unauthorized", "no token was sent; set KINMUL_TOKEN to the one you were given")
        self._require_started()
        request.state.token_hash = hashed = await self._hash_behind(token.strip())
        await self._service.ledger.marks.admit(None)
        if hmac.compare_digest(hashed, self._admin_hash):
            return ADMIN
        with on_behalf_of(self._last_holders.get(hashed, _STRANGERS)):
            user = await self._service.ledger.users.holder_of(hashed, self._service.witness.witnessed)
        self._last_holders.pop(hashed, None)
        if user:
            self._last_holders[hashed] = user.name
            if len(self._last_holders) > _REMEMBERED_TOKENS:
                del self._last_holders[next(iter(self._last_holders))]
            return user
        raise await self._unknown_token()

    async def _unknown_token(self) -> Refused:
        """It may be one of a flood. So all real ones are noted, and no user's first request waits in that."""
        if (now := time.monotonic()) >= self._next_listing_at:
            self._next_listing_at = now + _LIST_TOKENS_EVERY_S
            self._last_holders = await self._service.ledger.users.holders(_REMEMBERED_TOKENS)
            self._hashes = {hashed[: proof.ID_DIGITS]: hashed for hashed in self._last_holders}
        return Refused("unauthorized", _UNKNOWN)

    async def _body_of(self, request: Request, user: User, limits: Limits, held: ExitStack) -> bytes:
        if "content-length" not in request.headers and "transfer-encoding" not in request.headers:
            return b""
        body, beside_lists = bytearray(), 0
        try:
            async with asyncio.timeout(BODY_DEADLINE_S):
                async for part in request.stream():
                    _refuse_above(limits.body_bytes + limits.list_bytes, len(body) + len(part))
                    if limits.list_bytes:  # megabytes of any other JSON would stall the event loop
                        beside_lists += len(part.translate(None, _BASE64))
                        _refuse_above(limits.body_bytes, beside_lists, " beside its lists in Base64")
                    buffer = self._first_bytes if len(body) + len(part) <= BODY_BYTES else self._bytes
                    held.enter_context(buffer.holding(user.name, len(part)))
                    body += part
        except TimeoutError:
            raise Unavailable(f"the request's body did not arrive within {BODY_DEADLINE_S} s") from None
        return bytes(body)


async def _is_at(node: Node, host: str, port: int) -> bool:
    return port == node.port and host in await asyncio.to_thread(_addresses, node.host)


@cache
def _addresses(host: str) -> set[str]:
    with suppress(OSError):
        return {host, *(str(found[4][0]) for found in socket.getaddrinfo(host, None))}
    return {host}


def _refuse_above(limit: int, size: int, which: str = "") -> None:
    if size > limit:
        raise Refused("bad-input", f"the request's body is over its limit of {limit:,} bytes{which}")


@asynccontextmanager
async def _waiting_for_store(seconds: float | None) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(seconds) as deadline:
            yield
    except TimeoutError:
        if deadline.expired():
            raise Unavailable(f"the store did not answer in {seconds:g} s") from None
        raise


def _is_short(start: Message) -> bool:
    """Whether a response is complete, and so short that it needs no turn to limit its memory."""
    length = Headers(raw=start["headers"]).get("content-length")
    return length is not None and int(length) <= BODY_BYTES


def _request_line(scope: Scope) -> str:
    return f"{scope['method']} {scope['path']}"


async def _send_in_pieces(send: Send, message: Message) -> None:
    """Sends a large response in pieces, so that a client which stops reading cannot keep it in memory."""
    body = message.get("body", b"")
    if len(body) <= MIB:
        await send(message)
        return
    try:
        async with asyncio.timeout(BODY_DEADLINE_S):
            for start in range(0, len(body), MIB):
                await send({"type": message["type"], "body": body[start : start + MIB], "more_body": True})
            await send({**message, "body": b""})
    except TimeoutError:
        raise ClientDisconnect from None
