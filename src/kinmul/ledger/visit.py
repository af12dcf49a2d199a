"""Short synchronous connections, for supervisors: a thousand of them must not each hold one open."""

import contextlib
import os
import socket
import threading
from collections.abc import Iterator
from typing import Any

import psycopg

from kinmul.config import Config
from kinmul.errors import Unavailable
from kinmul.ledger.connect import dsn

_DEADLINE_S = 4


@contextlib.contextmanager
def visit(config: Config) -> Iterator[psycopg.Connection[Any]]:
    """A connection in autocommit mode. Any failure is `Unavailable`, also tables that are not there yet."""
    try:
        with (
            psycopg.connect(dsn(config), autocommit=True, connect_timeout=2) as connection,
            socket.socket(fileno=os.dup(connection.fileno())) as line,
        ):
            # A frozen server's kernel goes on acknowledging, so no timeout of TCP's would ever fire.
            alarm = threading.Timer(_DEADLINE_S, _hang_up, [line])
            alarm.start()
            try:
                yield connection
            finally:
                alarm.cancel()
                alarm.join()
    except psycopg.Error as error:
        raise Unavailable(f"the ledger did not answer: {' '.join(str(error).split())}") from None


def _hang_up(line: socket.socket) -> None:
    with contextlib.suppress(OSError):
        line.shutdown(socket.SHUT_RDWR)
