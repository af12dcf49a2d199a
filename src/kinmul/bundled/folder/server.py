"""One of the processes that serve the folder. It inherits its socket, its tally and its settings."""

import logging
import socket
import ssl
import sys
from pathlib import Path

import msgspec
import uvloop
from aiohttp import web
from aiohttp.http import HttpProcessingError

from kinmul import disks
from kinmul.bundled.folder.access import Access
from kinmul.bundled.folder.files import PIECE
from kinmul.bundled.folder.gateway import Gateway
from kinmul.bundled.folder.layout import Layout
from kinmul.bundled.folder.objects import Objects
from kinmul.bundled.folder.room import Room, Tally
from kinmul.net.listener import BACKLOG, Listener

IDLE_S = 120
LINGER_S = 2  # closing on unread bytes resets the connection, and the caller may lose its refusal


class Settings(msgspec.Struct, frozen=True, kw_only=True):
    directory: str
    bucket: str
    capacity_bytes: int
    access_key: str
    secret_key: str
    certificate: str  # with its key


async def serve(settings: Settings, port: socket.socket, tally: Tally) -> None:
    layout, listener = Layout(Path(settings.directory)), Listener()
    gateway = Gateway(
        settings.bucket,
        Objects(layout.objects, layout.drafts, tally),
        Room(layout.objects, settings.capacity_bytes, tally),
        Access(settings.access_key, settings.secret_key),
        listener,
    )
    server = web.Server(
        gateway.answer,
        access_log=None,
        auto_decompress=False,
        keepalive_timeout=IDLE_S,
        lingering_time=LINGER_S,
        max_line_size=4096,
        max_headers=32,
        max_field_size=2048,
        read_bufsize=PIECE,
    )
    port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)  # for the last run's closed connections
    port.listen(BACKLOG)
    listener.accept(port, server, _tls(settings.certificate))
    await gateway.end_silent_exchanges()


def _tls(certificate: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(f"/proc/self/fd/{disks.memory_file(certificate.encode())}")
    return context


def _is_ours(record: logging.LogRecord) -> bool:
    """A stranger's malformed request is no fault of the store's."""
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


def main(settings: int, port: int, tally: int) -> None:
    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger("aiohttp.server").addFilter(_is_ours)
    decoded = msgspec.json.decode(Path(f"/proc/self/fd/{settings}").read_bytes(), type=Settings)
    uvloop.run(serve(decoded, socket.socket(fileno=port), Tally(tally)))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
