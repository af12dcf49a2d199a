"""What every request passes first: its token, then the bounds on what one user can make a coordinator hold.

It stands before FastAPI, which would read and parse a stranger's body before asking who sent it.
"""

import asyncio
import hashlib
import hmac
import json
import secrets
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from starlette.requests import ClientDisconnect, Request
from starlette.responses import Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from kinmul import wire
from kinmul.api.service import Service
from kinmul.config import MIB
from kinmul.errors import Refused, Unavailable
from kinmul.ledger.users import ADMIN, User

BODY_BYTES = MIB // 16
LABELS_BYTES = 128 * MIB  # the body that completes an upload: about three million markers
BODY_DEADLINE_S = 120
REQUESTS_PER_USER = 2048

_OPEN = ("/", "/healthz", "/openapi.json")


def new_token() -> str:
    return f"km_{secrets.token_urlsafe(32)}"


def token_hash(token: str) -> str:
    """Tokens are 256 random bits, so there is nothing for a slow or salted hash to protect."""
    return hashlib.sha256(token.encode()).hexdigest()


def problem(reason: str, message: str, status: int | None = None) -> Response:
    headers = {"unauthorized": {"WWW-Authenticate": "Bearer"}, "unavailable": {"Retry-After": "1"}}
    body = json.dumps({"reason": reason, "message": message})  # as ASCII, since it may quote broken Unicode
    return Response(body, status or wire.STATUS[reason], headers.get(reason), "application/json")


class Budget:
    """An amount that requests hold while they are served. One user can take a third of the whole."""

    def __init__(self, what: str, per_user: int) -> None:
        self._what, self._per_user = what, per_user
        self._held: Counter[str] = Counter()

    @contextmanager
    def holding(self, user: str, amount: int) -> Iterator[None]:
        if self._held[user] + amount > self._per_user or self._held.total() + amount > 3 * self._per_user:
            raise Unavailable(f"this coordinator holds as many {self._what} as it may; try again shortly")
        self._held[user] += amount
        try:
            yield
        finally:
            self._held[user] -= amount


class Gate:
    def __init__(self, app: ASGIApp, service: Service) -> None:
        self._app, self._service = app, service
        self._admin_hash = token_hash(service.config.secrets.admin_token)
        self._requests = Budget("requests", REQUESTS_PER_USER)
        self._bytes = Budget("bytes of requests", LABELS_BYTES)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        began, status = time.monotonic(), 0

        async def answer(message: Message) -> None:
            nonlocal status
            status = message.get("status", status)
            await send(message)

        try:
            await self._pass(scope, receive, answer)
        except ClientDisconnect:
            return
        except (Refused, Unavailable) as error:
            reason = error.reason if isinstance(error, Refused) else "unavailable"
            self._service.metrics.refusals.labels(reason).inc()
            await problem(reason, str(error))(scope, receive, answer)
        route = getattr(scope.get("route"), "name", "none")
        self._service.metrics.requests.labels(route, status).observe(time.monotonic() - began)

    async def _pass(self, scope: Scope, receive: Receive, send: Send) -> None:
        if scope["path"] in _OPEN or scope["path"].startswith("/web/"):
            await self._app(scope, receive, send)
            return
        request = Request(scope, receive)
        request.state.user = user = await self._user_of(request)
        with self._requests.holding(user.name, 1), ExitStack() as held:
            unread = [await self._body_of(request, user, held)]

            async def replay() -> Message:
                return {"type": "http.request", "body": unread.pop()} if unread else await receive()

            await self._app(scope, replay, send)

    async def _user_of(self, request: Request) -> User:
        scheme, _, token = request.headers.get("authorization", "").partition(" ")
        if scheme.lower() != "bearer" or not token.strip():
            raise Refused("unauthorized", "no token was sent; set KINMUL_TOKEN to the one you were given")
        if not self._service.migrated.is_set():
            raise Unavailable(f"{self._service.name} is starting, and has not yet reached the ledger")
        hashed = token_hash(token.strip())
        if hmac.compare_digest(hashed, self._admin_hash):
            return ADMIN
        if user := await self._service.ledger.users.holder_of(hashed):
            return user
        raise Refused("unauthorized", "the token is unknown or was revoked; ask an administrator for one")

    async def _body_of(self, request: Request, user: User, held: ExitStack) -> bytes:
        limit = LABELS_BYTES if request.scope["path"].endswith("/complete") else BODY_BYTES
        body = bytearray()
        try:
            async with asyncio.timeout(BODY_DEADLINE_S):
                async for part in request.stream():
                    if len(body) + len(part) > limit:
                        raise Refused("bad-input", f"the request's body is over its limit of {limit:,} bytes")
                    held.enter_context(self._bytes.holding(user.name, len(part)))
                    body += part
        except TimeoutError:
            raise Unavailable(f"the request's body did not arrive within {BODY_DEADLINE_S} s") from None
        return bytes(body)
