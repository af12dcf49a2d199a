"""Calls to the coordinators."""

import math
import os
import random
import ssl
from collections.abc import Mapping
from functools import cache
from typing import Any, TypeVar, cast

import httpx
from pydantic import BaseModel, TypeAdapter, ValidationError

from kinmul import wire
from kinmul.client.failover import LATE_S, Failover, Gateways, TryAgain, address
from kinmul.errors import Refused

T = TypeVar("T")
Asked = TypeVar("Asked", bound=wire.Asked)

PATIENCE_S = 75.0  # outlasts a failover of the ledger, or the restart of a lone coordinator
SILENCE_S = 30.0  # a connection that carries nothing for so long is given up


class RefusedOnRepeat(Refused):
    """Refused after an earlier try went unanswered, and so may itself have taken effect."""


def ask(model: type[Asked], **fields: object) -> Asked:
    """A request's body, refused here as the service would refuse it."""
    try:
        return model(**fields)
    except ValidationError as error:
        faults = (
            f"{'.'.join(map(str, e['loc']))}={e['input']!r:.60}: {e['msg']}" for e in error.errors()[:5]
        )
        raise Refused("bad-input", "; ".join(faults)) from None


def exchange(http: httpx.Client, method: str, url: str, **options: Any) -> httpx.Response:
    """One request. Any trouble that may pass becomes `TryAgain`."""
    try:
        return http.request(method, url, **options)
    except httpx.RequestError as error:
        if "CERTIFICATE_VERIFY_FAILED" in str(error):
            raise Refused(
                "unauthorized",
                f"the certificate of {address(url)} is not trusted ({error}); "
                "set KINMUL_CA to the file that holds the cluster's authority",
            ) from None
        raise TryAgain(str(error) or type(error).__name__) from error


class Service:
    """The coordinators as one, and the connections that a client's threads share."""

    def __init__(self, url: str, token: str, *, ca: str | os.PathLike | None, patience_s: float) -> None:
        self.url = url
        self.patience_s = patience_s
        self._trust = _trust(ca)
        self._http, self._pid = self._connections(), os.getpid()
        self.gateways = Gateways()
        self._urls = _coordinators(url)
        self._token, self._ca = token, ca
        self._failover = Failover("coordinator", grudge_s=math.inf)
        if not (token and token.isascii() and token.isprintable() and " " not in token):
            raise Refused("unauthorized", "no usable token; set KINMUL_TOKEN to the one that you were given")

    def __reduce__(self) -> tuple:
        """Connections do not travel: a process that is sent a table (by Dask, say) makes its own."""
        return _reconnect, (self.url, self._token, self._ca, self.patience_s)

    @property
    def http(self) -> httpx.Client:
        if self._pid != os.getpid():  # a forked child on its parent's sockets would be given others' answers
            self._http, self._pid = self._connections(), os.getpid()
        return self._http

    def call(
        self,
        answer: type[T],
        method: str,
        path: str,
        body: BaseModel | None = None,
        *,
        query: Mapping[str, object] | None = None,
        work_s: float = 0,
        patience_s: float = math.inf,
    ) -> T:
        """`work_s` is how long a healthy coordinator may take over this call."""
        options = {
            "content": body and body.model_dump_json(exclude_defaults=True),
            "params": {name: value for name, value in (query or {}).items() if value is not None},
            "headers": {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"},
            "timeout": httpx.Timeout(SILENCE_S + 4 * work_s, connect=SILENCE_S),
        }
        tries: list[str] = []

        def attempt(url: str) -> T:
            tries.append(url)
            response = exchange(self.http, method, f"{url}/v1{path}", **options)
            if not response.is_success:
                raise _error(response, RefusedOnRepeat if len(tries) > 1 else Refused)
            return _reader(cast(Any, answer)).validate_json(response.content or b"null")

        patience_s = min(patience_s, self.patience_s + 4 * work_s)
        return self._failover.first_answer(self._urls, attempt, late_s=LATE_S + work_s, patience_s=patience_s)

    def delete(self, path: str) -> None:
        try:
            self.call(type(None), "DELETE", path)
        except RefusedOnRepeat as refusal:
            if refusal.reason != "not-found" or self._exists(path):
                raise

    def _connections(self) -> httpx.Client:
        limits = httpx.Limits(max_connections=None, max_keepalive_connections=None, keepalive_expiry=4)
        return httpx.Client(verify=self._trust, timeout=SILENCE_S, limits=limits)

    def _exists(self, path: str) -> bool:
        try:
            self.call(object, "GET", path)
        except Refused as refusal:
            if refusal.reason != "not-found":
                raise
            return False
        return True


@cache
def _reconnect(url: str, token: str, ca: str | os.PathLike | None, patience_s: float) -> Service:
    return Service(url, token, ca=ca, patience_s=patience_s)


@cache
def _reader(answer: Any) -> TypeAdapter:
    return TypeAdapter(answer)


def _coordinators(url: str) -> list[str]:
    urls = [part.strip().rstrip("/") for part in url.split(",") if part.strip()]
    if not urls or not all(each.startswith(("http://", "https://")) for each in urls):
        raise Refused(
            "bad-input",
            f"{url!r} names no service; set KINMUL_URL to http://HOST:PORT or https://HOST:PORT, "
            "with commas between several (`kinmul up` writes it to cluster.json)",
        )
    random.SystemRandom().shuffle(urls)  # so that clients spread over the coordinators
    return urls


def _trust(ca: str | os.PathLike | None) -> ssl.SSLContext:
    context = ssl.create_default_context()  # an operator's own S3 may have a public certificate
    if ca:
        try:
            context.load_verify_locations(ca)
        except OSError as error:
            raise Refused("bad-input", f"KINMUL_CA: {ca} is no readable PEM certificate ({error})") from None
    return context


def _error(response: httpx.Response, refusal: type[Refused]) -> Exception:
    try:
        problem = wire.Problem.model_validate_json(response.content)
    except ValidationError:
        status = f"HTTP {response.status_code} {response.reason_phrase}"
        if response.is_server_error or response.status_code in (408, 429):
            return TryAgain(status)
        return Refused("bad-input", f"{address(str(response.url))} answered {status}; is KINMUL_URL right?")
    if problem.reason == "unavailable":
        return TryAgain(problem.message)
    return refusal(problem.reason, problem.message)
