"""Calls to the coordinators."""

import math
import os
import random
import secrets
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import cache, partial
from pathlib import Path
from typing import Any, TypeVar, cast
from urllib.parse import quote, urlsplit
from urllib.request import getproxies

import httpx
from pydantic import BaseModel, TypeAdapter, ValidationError

from kinmul.builds import __version__
from kinmul.client.transport.lookout import Lookout
from kinmul.client.transport.native import NativeTransport
from kinmul.client.transport.proxies import ByEnvironment
from kinmul.errors import Refused
from kinmul.net.policy import Attempt, Busy, Policy, TryAgain, Unreachable
from kinmul.net.proof import ROOT, ChallengingClient, NotACoordinator
from kinmul.protocol import models

T = TypeVar("T")
Asked = TypeVar("Asked", bound=models.RequestBody)

TIMEOUT_S = 75.0  # outlasts a failover of the ledger, or the restart of a lone coordinator
SILENCE_S = 30.0  # a connection that carries nothing for so long is given up
MIN_HEDGE_DELAY_S = 0.4  # beyond a call's own work; a researcher may be a continent away
# Either tells this client from the earlier ones, and a proxy may replace the second.
_HEADERS = {"Content-Type": "application/json; charset=utf-8", "User-Agent": f"kinmul/{__version__}"}
FAULTY_COORDINATOR = "try again, and tell the operator, since a coordinator's memory may be faulty"


def new_attempt() -> dict[str, str]:
    """The header by which the service knows all copies of a request, also those that a proxy makes."""
    return {models.ATTEMPT_HEADER: secrets.token_hex(16)}


class RefusedOnRepeat(Refused):
    """A retry was refused. The earlier try went unanswered, so it may have taken effect."""


class _NotKinmul(Refused):
    """What answered at an address is not known to be our service. Another address may be."""


Authority = str | os.PathLike[str] | bytes | None  # a PEM file, or its contents


def validated(model: type[Asked], **fields: object) -> Asked:
    """A request's body, refused here as the service would refuse it."""
    try:
        return model(**fields)
    except ValidationError as error:
        faults = (
            f"{'.'.join(map(str, e['loc']))}={e['input']!r:.60}: {e['msg']}" for e in error.errors()[:5]
        )
        raise Refused("bad-input", "; ".join(faults)) from None


def path_of(kind: str, name: str) -> str:
    if name in ("", ".", "..") or "/" in name:  # these would name another route
        raise Refused("not-found", f"{name!r} is not the name or ID of any of the {kind.partition('/')[0]}")
    return f"/{kind}/{quote(name, safe='')}"


def address(url: str) -> str:
    """Host and port. The rest of a signed URL is a secret, and stays out of messages."""
    return urlsplit(url).netloc


@contextmanager
def translating(url: str) -> Iterator[None]:
    """Turns any trouble that may pass into `TryAgain`."""
    try:
        yield
    except httpx.RequestError as error:
        if "CERTIFICATE_VERIFY_FAILED" in str(error):
            raise _NotKinmul(
                "unauthorized",
                f"the certificate of {address(url)} is not trusted ({error}); "
                "set KINMUL_CA to the file that holds the cluster's authority",
            ) from None
        kind = Unreachable if isinstance(error, httpx.ConnectError | httpx.ConnectTimeout) else TryAgain
        raise kind(str(error) or type(error).__name__) from error


class Connections:
    """What the threads of one process share."""

    def __init__(self, trust: ssl.SSLContext) -> None:
        self.pid: int | None = os.getpid()  # None once they are closed
        self.http = _http(trust)
        # Calls are small, and many are long polls. So they get larger buckets, and hardly ever queue.
        self.calls = Policy(
            "coordinator", min_delay_s=MIN_HEDGE_DELAY_S, burst=10, cool_down_s=math.inf, in_flight=1024
        )
        self.chunks = Policy(
            "gateway or endpoint of the store",
            min_delay_s=MIN_HEDGE_DELAY_S,
            cool_down_s=30,
            ask_all_first=True,
        )
        self.sending = _bulk(trust)  # apart from downloads, since each connection is challenged first
        self.uploads = Policy(
            "gateway", min_delay_s=MIN_HEDGE_DELAY_S, cool_down_s=30, ask_all_first=True, in_flight=128
        )
        self.uploaded_bytes = 0  # which shows the rate; an update that a thread loses does no harm
        self._by_authority = {"": _bulk(trust)}
        self.lookout = Lookout(self._by_authority[""])

    def watching_gateways(self, urls: list[str]) -> Callable[[Attempt], float]:
        """The `frozen_at` of a request that has these signed URLs. A gateway refuses its probe at once."""
        probes = {each.netloc: f"{each.scheme}://{each.netloc}/healthz" for each in map(urlsplit, urls)}
        return partial(self.lookout.frozen_at, probes)

    def trusting(self, authority: str) -> httpx.Client:
        """For signed URLs. A CA that the service names is trusted for these alone, never with the token."""
        if authority not in self._by_authority:
            trust = ssl.create_default_context()
            trust.load_verify_locations(cadata=authority)
            self._by_authority[authority] = _bulk(trust)
        return self._by_authority[authority]

    def close(self) -> None:
        self.pid = None  # a table that outlives its client makes new ones
        for http in self.http, self.sending, *self._by_authority.values():
            http.close()


class ServiceConnection:
    """Calls whichever coordinator answers, over connections that a client's threads share."""

    def __init__(self, url: str, token: str, *, ca: Authority, timeout_s: float) -> None:
        self.url = url
        self.timeout_s = timeout_s
        self._trust = _trust(ca)
        self._connections = Connections(self._trust)
        self._urls = _coordinators(url)
        self._probes = {each: f"{each}/healthz" for each in self._urls}
        self._token = token
        self._ca = Path(ca).read_bytes() if ca and not isinstance(ca, bytes) else ca  # a path does not travel
        self._was_reached = False
        if not (token and token.isascii() and token.isprintable() and " " not in token):
            raise Refused("unauthorized", "no usable token; set KINMUL_TOKEN to the one that you were given")

    def __reduce__(self) -> tuple[object, ...]:
        """Connections do not travel: a process that is sent a table (by Dask, say) makes its own."""
        return _reconnect, (self.url, self._token, self._ca, self.timeout_s)

    @property
    def connections(self) -> Connections:
        if self._connections.pid != os.getpid():  # on its parent's sockets, a child would get others' answers
            self._connections = Connections(self._trust)
        return self._connections

    @property
    def http(self) -> httpx.Client:
        return self.connections.http

    def call(
        self,
        answer: type[T],
        method: str,
        path: str,
        body: BaseModel | None = None,
        *,
        query: Mapping[str, object] | None = None,
        headers: Mapping[str, str] | None = None,
        work_s: float = 0,
        timeout_s: float = math.inf,
        look: Callable[[], None] = lambda: None,
    ) -> T:
        """`work_s` is how long a healthy coordinator may take over this call. `look` is the policy's."""
        options: dict[str, Any] = {
            "content": body and body.model_dump_json(exclude_defaults=True),
            "params": {name: value for name, value in (query or {}).items() if value is not None},
            "headers": {"Authorization": f"Bearer {self._token}", **_HEADERS},
            "timeout": httpx.Timeout(SILENCE_S + 4 * work_s, connect=SILENCE_S),
        }
        options["headers"] |= headers or {}
        tries: list[str] = []
        foreign: list[str] = []  # the tries that another program has answered
        possible = set(self._urls)  # those at which no other program has answered this call

        def send(attempt: Attempt) -> T:
            tries.append(url := attempt.endpoint)
            try:
                with translating(url):
                    response = self._request(method, url, path, options, possible)
                found = _read(answer, response, RefusedOnRepeat if len(tries) > 1 else Refused)
            except _NotKinmul as refusal:
                foreign.append(url)
                possible.discard(url)
                if possible:
                    raise Unreachable(refusal.message) from None
                if self._was_reached or len(tries) > len(foreign):
                    # A proxy may answer so while its server is away. An earlier try may have taken effect.
                    raise TryAgain(refusal.message) from None
                raise Refused(refusal.reason, refusal.message) from None
            self._was_reached = True
            return found

        timeout_s = min(timeout_s, self.timeout_s + 4 * work_s)
        calls, lookout = self.connections.calls, self.connections.lookout
        if "wait" not in options["params"]:
            lookout.note_activity()
        frozen_at = partial(lookout.frozen_at, self._probes)
        return calls.call_blocking(
            self._urls, send, timeout_s=timeout_s, work_s=work_s, frozen_at=frozen_at, look=look
        )

    def _request(
        self, method: str, url: str, path: str, options: dict[str, Any], possible: set[str]
    ) -> httpx.Response:
        """Another program at every address means a wrong URL, unless the service has been reached there."""
        root = {ROOT: httpx.URL(url).raw_path.rstrip(b"/")}
        try:
            response = self.http.request(method, f"{url}/v1{path}", extensions=root, **options)
        except NotACoordinator as error:
            possible.discard(url)
            if possible or self._was_reached:
                raise
            raise Refused("bad-input", f"{address(url)} does not answer as kinmul does: {error}") from None
        possible.add(url)
        return response

    def delete(self, path: str, *, in_turn: bool = False, work_s: float = 0, **query: object) -> None:
        """`in_turn` is for a thing that its owner may go on to change, if this call gets no answer."""
        call = self.call_in_turn if in_turn else self.call
        try:
            call(type(None), "DELETE", path, query=query, work_s=work_s)
        except RefusedOnRepeat as refusal:
            if refusal.reason != "not-found" or self._exists(path):
                raise

    def change(self, method: str, path: str, work_s: float = 0) -> None:
        self.call_in_turn(type(None), method, path, work_s=work_s)

    def call_in_turn(
        self,
        answer: type[T],
        method: str,
        path: str,
        body: BaseModel | None = None,
        work_s: float = 0,
        query: Mapping[str, object] | None = None,
    ) -> T:
        """Sends a change with a key of its own, so that a try which arrives late undoes no later change."""
        deadline = time.monotonic() + self.timeout_s
        while True:
            key = self.call(models.IssuedKey, "POST", "/keys").key
            keyed = {**(query or {}), "key": key}
            try:
                return self.call(
                    answer, method, path, body, query=keyed, headers=new_attempt(), work_s=work_s
                )
            except Refused as refusal:
                if models.OVERTAKEN not in str(refusal) or time.monotonic() > deadline:
                    raise

    def _exists(self, path: str) -> bool:
        try:
            self.call(object, "GET", path)
        except Refused as refusal:
            if refusal.reason != "not-found":
                raise
            return False
        return True


@cache
def _reconnect(url: str, token: str, ca: Authority, timeout_s: float) -> ServiceConnection:
    return ServiceConnection(url, token, ca=ca, timeout_s=timeout_s)


@cache
def _reader(answer: Any) -> TypeAdapter[object]:
    return TypeAdapter(answer)


def _is_address(url: str) -> bool:
    try:
        parts = httpx.URL(url)
        return url.startswith(("http://", "https://")) and bool(parts.host) and 0 <= (parts.port or 0) < 2**16
    except (httpx.InvalidURL, ValueError):
        return False


def _coordinators(url: str) -> list[str]:
    urls = [part.strip().rstrip("/") for part in url.split(",") if part.strip()]
    if not urls or not all(map(_is_address, urls)):
        raise Refused(
            "bad-input",
            f"{url!r} names no service; set KINMUL_URL to http://HOST:PORT or https://HOST:PORT, "
            "with commas between several (`kinmul up` writes it to cluster.json)",
        )
    random.SystemRandom().shuffle(urls)  # so that clients spread over the coordinators
    return urls


def _http(trust: ssl.SSLContext) -> httpx.Client:
    return ChallengingClient(allow_proxy=True, transport=ByEnvironment(trust), timeout=SILENCE_S)


def _bulk(trust: ssl.SSLContext) -> httpx.Client:
    if getproxies().keys() & {"http", "https", "all"}:
        return _http(trust)
    return ChallengingClient(allow_proxy=False, transport=NativeTransport(trust), timeout=SILENCE_S)


class _Trust(ssl.SSLContext):
    """Trusts the system's authorities too. It reads them for its first connection, since that takes 30 ms."""

    _reading, _has_read = threading.Lock(), False

    def wrap_socket(self, *arguments: Any, **options: Any) -> ssl.SSLSocket:
        with self._reading:
            if not self._has_read:
                self.load_default_certs()
                self._has_read = True
        return super().wrap_socket(*arguments, **options)


def _trust(ca: Authority) -> ssl.SSLContext:
    context = _Trust(ssl.PROTOCOL_TLS_CLIENT)
    if ca and isinstance(ca, bytes):
        context.load_verify_locations(cadata=ca.decode("ascii", "ignore"))
    elif ca:
        try:
            context.load_verify_locations(ca)
        except OSError as error:
            raise Refused("bad-input", f"KINMUL_CA: {ca} is no readable PEM certificate ({error})") from None
    return context


def _read(answer: type[T], response: httpx.Response, refusal: type[Refused]) -> T:
    """The body of a success. Anything else is raised."""
    if not response.is_success:
        raise _error(response, refusal)
    try:
        return cast(T, _reader(cast(Any, answer)).validate_json(response.content or b"null"))
    except ValidationError as error:
        remedy = "is KINMUL_URL right, and is the service as new as this client?"
        message = f"{address(str(response.url))} does not answer as kinmul does; {remedy}"
        raise _NotKinmul("bad-input", message) from error


def _error(response: httpx.Response, refusal: type[Refused]) -> Exception:
    try:
        problem = models.Problem.model_validate_json(response.content)
    except ValidationError:
        status = f"HTTP {response.status_code} {response.reason_phrase}"
        if response.is_server_error or response.status_code in (408, 429):
            return TryAgain(status)
        return _NotKinmul(
            "bad-input", f"{address(str(response.url))} answered {status}; is KINMUL_URL right?"
        )
    if problem.reason == "unavailable":
        return (Busy if models.QUEUED_HEADER in response.headers else TryAgain)(problem.message)
    return refusal(problem.reason, problem.message)
