"""An HTTP client for asking one particular coordinator, where `kinmul.connect` would fail over to another."""

import secrets
import socket
import ssl
from functools import partial
from typing import Any

import httpx

from kinmul.config import Config
from kinmul.net import proof

_LONGEST_ANSWER = 4096


def admin_client(config: Config, timeout_s: float) -> httpx.Client:
    trust = ssl.create_default_context()  # the API may show the operator's own certificate
    if config.tls:
        trust.load_verify_locations(cadata=config.tls.authority)
    token = config.secrets.admin_token

    def guard(request: httpx.Request) -> None:
        if request.url.scheme == "http" and "Authorization" in request.headers:
            request.extensions["trace"] = partial(_challenge_when_connected, token, timeout_s)

    return httpx.Client(
        headers={"Authorization": f"Bearer {token}"},
        verify=trust,
        trust_env=False,
        timeout=timeout_s,
        event_hooks={"request": [guard]},
    )


def _challenge_when_connected(token: str, timeout_s: float, event: str, details: dict[str, Any]) -> None:
    if event != "connection.connect_tcp.complete":
        return
    connection = details["return_value"].get_extra_info("socket")
    try:
        connection.settimeout(timeout_s)
        _challenge(connection, token)
    except OSError as error:
        connection.close()
        raise httpx.ConnectError(str(error)) from error


def _challenge(connection: socket.socket, token: str) -> None:
    challenge, heard = secrets.token_hex(16), b""
    expected = proof.answer(token, challenge, connection.getsockname(), connection.getpeername())
    request = f"GET /healthz HTTP/1.1\r\nHost: kinmul\r\n{proof.CHALLENGE}: {challenge}\r\n\r\n"
    connection.sendall(request.encode())
    while b"\r\n\r\n" not in heard and len(heard) < _LONGEST_ANSWER and (part := connection.recv(1024)):
        heard += part
    if f"\r\n{proof.PROOF}: {expected}\r\n".encode() not in heard:
        raise ConnectionError(
            "what listens there is another program, another cluster or an earlier kinmul, so it got no token"
        )
