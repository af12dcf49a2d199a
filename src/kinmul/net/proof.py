"""How a coordinator or gateway without TLS shows that it is one, before it is sent a token or genotypes.

Any account of a machine can listen on a free port. So each connection begins with a challenge, whose answer
takes the token's hash. The answer also describes the connection as the coordinator sees it, which shows
whether something has passed the challenge on. That may be a proxy, but not at a coordinator's own address,
and not one that a stranger runs on the caller's machine.
"""

import hashlib
import hmac
import ipaddress
import operator
import os
import re
import secrets
import socket
from abc import ABC, abstractmethod
from collections.abc import Sequence
from http.client import HTTPException, HTTPResponse
from types import SimpleNamespace
from typing import Any
from urllib.parse import urlencode

import httpx
import msgspec

from kinmul.net import owners

Address = tuple[str, int]

ID_DIGITS = 16  # of a token's hash, which name it in a challenge; the other 192 bits stay secret
PAGE_PASS = re.compile(rf"page\.(\w{{{ID_DIGITS}}})((?:[0-9a-f]{{2}}){{1,1000}})")  # the ID, and the token
ROOT = "kinmul_root"  # a request's extension: the path under which a proxy has put the service
PROOF_HEADER = "Kinmul-Proof"  # of a gateway's answer to a HEAD of an upload's URL
_LONGEST_ANSWER = 1 << 16
_PRIVILEGED_PORTS = 1024
_UNPROVED = (
    "what listens there is another program, another cluster or an earlier kinmul, so it got no token; "
    "is KINMUL_URL right?"
)
_RELAYED = (
    "something relays this connection, which may be an impostor or a NAT on the coordinator's machine, so it "
    "got no token; use a tunnel to another port, or a cluster with TLS"
)


class Challenge(msgspec.Struct, frozen=True):
    """The query of `GET /healthz`. It and the answer use no headers, which a proxy may drop."""

    challenge: str
    token_id: str
    host: str  # that the caller has connected to
    port: int


class View(msgspec.Struct, frozen=True):
    """The connection as the coordinator sees it."""

    client: Address
    server: Address
    network: str
    account: int


class Answer(msgspec.Struct, frozen=True):
    view: View
    proof: str


def token_hash(token: str) -> str:
    """Tokens are 256 random bits, so there is nothing for a slow or salted hash to protect."""
    return hashlib.sha256(token.encode()).hexdigest()


def unsealed(sealed: bytes, hashed: str, run: str) -> str:
    """The token in a web page's pass, if that was made for the coordinator's process which drew `run`.

    A browser cannot put a challenge on its connections, so `coordinator/web/api.js` encrypts the token. It
    takes the token to make a pass, and its hash to open one.
    """
    pad = hashlib.pbkdf2_hmac("sha256", hashed.encode(), run.encode(), 1, len(sealed))
    return bytes(map(operator.xor, sealed, pad)).decode(errors="replace")


def answer(hashed: str, asked: Challenge, client: Sequence[Any], server: Sequence[Any]) -> bytes:
    view = View((client[0], client[1]), (server[0], server[1]), owners.network(), os.geteuid())
    return msgspec.json.encode(Answer(view, _proof(hashed, asked, view)))


def _proof(hashed: str, asked: Challenge, view: View) -> str:
    return hmac.digest(hashed.encode(), msgspec.json.encode(["coordinator", asked, view]), "sha256").hex()


class NotACoordinator(httpx.ConnectError):
    """The listener took the challenge for a request that it serves, as a web server does."""


class ChallengingClient(httpx.Client):
    """Over plain HTTP, it sends a bearer token only on a connection whose listener has proved itself.

    If the challenge gets an error, as for a token that nobody knows, that is the request's answer.
    """

    def __init__(self, *, allow_proxy: bool, **options: Any) -> None:
        super().__init__(**options)
        self._allow_proxy = allow_proxy

    def send(self, request: httpx.Request, **options: Any) -> httpx.Response:
        if request.url.scheme == "http" and "Authorization" in request.headers:
            request.extensions["trace"] = _TokenGuard(request, self._allow_proxy)
        try:
            return super().send(request, **options)
        except _Declined as declined:
            return httpx.Response(declined.args[0], content=declined.args[1], request=request)


class _Declined(Exception):
    """Holds the status and the body."""


class _Guard(ABC):
    """Follows one request, and steps in before it is written to a new connection."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._new: socket.socket | None = None

    def __call__(self, event: str, details: dict[str, Any]) -> None:
        if event.endswith((".connect_tcp.complete", ".start_tls.complete")):
            self._new = details["return_value"].get_extra_info("socket")
        elif event.endswith(".send_request_headers.started") and self._new:
            self._challenge(self._new, details["request"])

    def admit(self, connection: socket.socket, request: httpx.Request) -> None:
        """Examines a new connection for a transport other than httpx's own, which does so by its trace."""
        target = SimpleNamespace(target=request.url.raw_path)
        self._challenge(connection, SimpleNamespace(url=target, headers=request.headers.raw))

    def _challenge(self, connection: socket.socket, request: Any) -> None:
        try:
            connection.settimeout(self._timeout_s)
            self._examine(connection, request)
        except (OSError, HTTPException) as error:
            raise httpx.ConnectError(str(error) or type(error).__name__) from error

    @abstractmethod
    def _examine(self, connection: socket.socket, request: Any) -> None:
        """Raises unless the request may be written to this connection."""

    def _send(
        self, connection: socket.socket, request: Any, method: str, target: bytes
    ) -> tuple[HTTPResponse, bytes]:
        """Makes a request of its own, which goes where `request` will. Raises unless it succeeds."""
        kept = [
            b"%b: %b" % each for each in request.headers if each[0].lower().startswith((b"host", b"proxy-"))
        ]
        connection.sendall(b"\r\n".join([b"%b %b HTTP/1.1" % (method.encode(), target), *kept, b"", b""]))
        with HTTPResponse(connection, method=method) as response:
            response.begin()
            body = response.read(_LONGEST_ANSWER)
        if response.status >= httpx.codes.MULTIPLE_CHOICES:
            raise _Declined(response.status, body)
        return response, body

    def _reconnect(self, connection: socket.socket, far: Address) -> None:
        """For a proxy that takes one request on a connection."""
        with socket.create_connection(far, self._timeout_s) as again:
            os.dup2(again.fileno(), connection.fileno(), inheritable=False)


class GatewayGuard(_Guard):
    """The `trace` of an upload. `proof` is its URL's fragment, which is never sent.

    Only the gateway that the URL was signed for can give the proof. Its node holds the port for as long as
    its key lasts, so whoever else listens there has nobody to pass the question on to.
    """

    def __init__(self, proof: str, timeout_s: float) -> None:
        super().__init__(timeout_s)
        self._proof = proof

    def _examine(self, connection: socket.socket, request: Any) -> None:
        far = connection.getpeername()[:2]
        response, _ = self._send(connection, request, "HEAD", request.url.target)
        given = response.getheader(PROOF_HEADER, "").encode(errors="replace")
        if not (self._proof and hmac.compare_digest(given, self._proof.encode())):
            raise ConnectionError("what listens there is not this service's gateway, so it got no genotypes")
        if response.will_close:
            self._reconnect(connection, far)


class _TokenGuard(_Guard):
    def __init__(self, request: httpx.Request, allow_proxy: bool) -> None:
        super().__init__(request.extensions["timeout"]["read"])
        self._url, self._allow_proxy = request.url, allow_proxy
        self._hashed = token_hash(request.headers["Authorization"].removeprefix("Bearer "))
        path = request.url.raw_path
        self._root: bytes = request.extensions.get(ROOT, path[: max(0, path.find(b"/v1/"))])

    def _examine(self, connection: socket.socket, request: Any) -> None:
        near, far = connection.getsockname()[:2], connection.getpeername()[:2]
        # The user has named a proxy in HTTP_PROXY or ALL_PROXY, and so chosen to trust it.
        named = not request.url.target.startswith(b"/") or far[1] != (self._url.port or 80)
        called = (self._url.host, self._url.port or 80) if named else far
        asked = Challenge(secrets.token_hex(16), self._hashed[:ID_DIGITS], *called)
        view, closes = self._ask(connection, request, asked)
        same_network = view.network == owners.network()
        # Every machine has the loopback addresses, so a tunnel's two ends can have the same one.
        at_its_address = view.server == far and (same_network or not _is_loopback(far))
        if at_its_address:
            # A router may have changed the address of a caller on another machine.
            routed = not (same_network or owners.is_local(view.client[0], view.server[0]))
            if closes or not (view.client == near or routed):
                raise ConnectionError(_RELAYED)
            return
        if not self._allow_proxy:
            raise ConnectionError(_RELAYED)
        if closes:
            self._reconnect(connection, far)
        if not named and far[1] >= _PRIVILEGED_PORTS:
            _require_trusted(owners.account_at(connection), view.account if same_network else 0)

    def _ask(self, connection: socket.socket, request: Any, asked: Challenge) -> tuple[View, bool]:
        """Also says whether the listener closes the connection after its answer."""
        target, query = request.url.target, urlencode(msgspec.structs.asdict(asked)).encode()
        origin = b"" if target.startswith(b"/") else b"http://" + self._url.netloc
        response, body = self._send(
            connection, request, "GET", b"%b%b/healthz?%b" % (origin, self._root, query)
        )
        try:
            given = msgspec.json.decode(body, type=Answer)
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            raise NotACoordinator(_UNPROVED) from None
        if not hmac.compare_digest(given.proof.encode(), _proof(self._hashed, asked, given.view).encode()):
            raise ConnectionError(_UNPROVED)
        return given.view, bool(response.will_close)


def _is_loopback(address: Address) -> bool:
    return ipaddress.ip_address(address[0]).is_loopback


def _require_trusted(account: int | None, coordinators: int) -> None:
    if account is not None and account not in (0, os.geteuid(), coordinators):
        raise ConnectionError(
            f"another account of this machine (uid {account}) stands between you and the coordinator, so it "
            "got no token; a proxy needs https, a port below 1024, or your account or the coordinator's"
        )
