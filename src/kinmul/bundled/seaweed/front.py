"""The single store's public port. It lets a request's body reach the gateway only if the request is signed.

SeaweedFS reads up to 10 MiB of some bodies before it looks at their signature, and takes any number of
connections. It has no setting for either. Bytes pass through here unchanged, and the gateway still decides
what is allowed.
"""

import asyncio
import re
import ssl
import sys
import time
from email.utils import formatdate
from pathlib import Path
from typing import cast

import msgspec
import uvloop

from kinmul.net.listener import Listener
from kinmul.store import signatures

SOCKET = "s3.sock"  # the gateway's, in the node's private folder
LONGEST_HEAD = 16 << 10  # as at Ceph's gateways
LONGEST_UPLOAD_HEAD = 4 << 10  # SeaweedFS stores some of an upload's headers, and no quota counts them
LINGER_S = 0.5  # closing on unread bytes resets the connection, and the caller may lose its answer
FLUSH_S = 120  # for a caller to take the last of an answer
TICK_S, SILENT_TICKS = 30, 4  # for a silent connection. Ticks are counted, since this node may be paused
_REQUEST = re.compile(r"([A-Z]+) (\S+) HTTP/1\.[01]((?:\r\n[\w.-]+:[^\r\n]*)*)\r\n\r\n", re.ASCII)
_UNSIGNED = "<Error><Code>SignatureDoesNotMatch</Code><Message>No valid signature</Message></Error>"
_EXPIRED = "<Error><Code>ExpiredToken</Code><Message>Request has expired</Message></Error>"


class Settings(msgspec.Struct, frozen=True):
    host: str
    port: int
    secret_key: str
    certificate_file: str  # empty without TLS


class _Gateway(asyncio.Protocol):
    """One caller's connection to the gateway."""

    def __init__(self, caller: "_Caller") -> None:
        self._caller = caller

    def data_received(self, data: bytes) -> None:
        if not self._caller.ending:
            self._caller.silent_ticks = 0
            self._caller.transport.write(data)

    def pause_writing(self) -> None:
        self._caller.read(False)

    def resume_writing(self) -> None:
        self._caller.read(True)

    def connection_lost(self, _: Exception | None) -> None:
        self._caller.end()


class _Caller(asyncio.Protocol):
    def __init__(self, listener: Listener, secret_key: str) -> None:
        self._listener, self._secret_key = listener, secret_key
        self._gateway: asyncio.Transport | None = None
        self._connecting: asyncio.Task[None] | None = None
        self._unsent: list[bytes] = []  # until the gateway is connected
        self._timers: list[asyncio.TimerHandle] = []
        self._head = b""
        self._body_left: float = 0
        self._deaf = self.ending = False
        self.silent_ticks = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._tick()

    def _tick(self) -> None:
        """The gateway ends no connection on its private socket, so that of a lost machine would stay."""
        if self.silent_ticks > SILENT_TICKS:
            self.transport.abort()
        self.silent_ticks += 1
        self._ticking = asyncio.get_running_loop().call_later(TICK_S, self._tick)

    def data_received(self, data: bytes) -> None:
        self.silent_ticks = 0
        while data and not self._deaf:
            if self._body_left:
                size = int(min(self._body_left, len(data)))
                self._body_left -= size
                self._send(data[:size])
                data = data[size:]
                continue
            searched, data = max(0, len(self._head) - 3), self._head + data
            if (end := data.find(b"\r\n\r\n", searched, LONGEST_HEAD)) >= 0:
                self._head = b""
                self._admit(data[: end + 4])
                data = data[end + 4 :]
            elif len(data) < LONGEST_HEAD and data[:1].isupper():  # a TLS handshake would wait for ever
                self._head, data = data, b""
            else:
                self._refuse("400 Bad Request")

    def _admit(self, head: bytes) -> None:
        if not (request := _REQUEST.fullmatch(head.decode("latin-1"))):
            return self._refuse("400 Bad Request")
        if request[1] == "PUT" and len(head) > LONGEST_UPLOAD_HEAD:
            return self._refuse("400 Bad Request")
        headers: dict[str, str] = {}
        for line in request[3].split("\r\n")[1:]:
            name, _, value = line.partition(":")
            name, value = name.lower(), value.strip(" \t")
            headers[name] = f"{headers[name]},{value}" if name in headers else value
        if not re.fullmatch("[0-9]{1,18}", length := headers.get("content-length", "0")):
            return self._refuse("400 Bad Request")
        chunked = "transfer-encoding" in headers
        until = signatures.signed_until(self._secret_key, request[1], request[2], headers)
        # Nothing after a chunked body is examined, so that takes the key itself and not just a signed URL.
        if time.time() <= until and (not chunked or "authorization" in headers):
            self._listener.vouch_for(self.transport.get_extra_info("peername"))
            self._body_left = float("inf") if chunked else int(length)
            return self._send(head)
        if chunked or int(length):
            return self._refuse("403 Forbidden", _EXPIRED if 0 < until < time.time() else _UNSIGNED)
        self._deaf = True  # a browser's preflight is not signed, so a stranger gets one answer
        first, _, rest = head.partition(b"\r\n")
        return self._send(first + b"\r\nConnection: close\r\n" + rest)

    def _refuse(self, status: str, body: str = "") -> None:
        headers = f"Date: {formatdate(usegmt=True)}\r\nAccess-Control-Allow-Origin: *\r\nConnection: close"
        answer = f"HTTP/1.1 {status}\r\n{headers}\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        self.transport.write(answer.encode())
        self.end()

    def _send(self, data: bytes) -> None:
        if self._gateway:
            if not self._gateway.is_closing():
                self._gateway.write(data)
            return
        self._unsent.append(data)
        if not self._connecting:
            self.read(False)
            self._connecting = asyncio.create_task(self._connect())

    async def _connect(self) -> None:
        try:
            gateway, _ = await asyncio.get_running_loop().create_unix_connection(
                lambda: _Gateway(self), SOCKET
            )
        except OSError:
            self.end()
            return
        self._gateway, unsent, self._unsent = gateway, b"".join(self._unsent), []
        if self.ending:
            gateway.abort()
        else:
            self.read(True)
            self._send(unsent)

    def read(self, wanted: bool) -> None:
        if not self.transport.is_closing():
            (self.transport.resume_reading if wanted else self.transport.pause_reading)()

    def pause_writing(self) -> None:
        if self._gateway and not self._gateway.is_closing():
            self._gateway.pause_reading()

    def resume_writing(self) -> None:
        if self._gateway and not self._gateway.is_closing():
            self._gateway.resume_reading()

    def end(self) -> None:
        """Lets the caller have what was written to it, and then closes."""
        if self.ending:
            return
        self._leave_gateway()
        if not self.transport.is_closing():
            self.read(True)
            if self.transport.can_write_eof():
                self.transport.write_eof()
            later = asyncio.get_running_loop().call_later
            self._timers = [later(LINGER_S, self.transport.close), later(FLUSH_S, self.transport.abort)]

    def connection_lost(self, _: Exception | None) -> None:
        self._leave_gateway()
        for timer in self._ticking, *self._timers:
            timer.cancel()

    def _leave_gateway(self) -> None:
        """What is still unsent is dropped, so a request never arrives later than it would have."""
        self._deaf = self.ending = True
        if self._gateway:
            self._gateway.abort()


async def serve(settings: Settings) -> None:
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER) if settings.certificate_file else None
    if tls:
        tls.load_cert_chain(settings.certificate_file)
    while True:  # until then, callers are refused as by a store that is down
        try:
            (await asyncio.open_unix_connection(SOCKET))[1].close()
            break
        except OSError:
            await asyncio.sleep(0.02)
    listener = Listener()
    listener.start(
        settings.host, settings.port, lambda: _Caller(listener, settings.secret_key), tls, reserved=True
    )
    await asyncio.Event().wait()


if __name__ == "__main__":
    uvloop.run(serve(msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=Settings)))
