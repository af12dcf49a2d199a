"""Short synchronous connections, for supervisors: a thousand of them must not each hold one open."""

import contextlib
from collections.abc import Iterator
from typing import Any

import psycopg

from kinmul.config import Config
from kinmul.errors import Unavailable
from kinmul.ledger.connect import briefly, dsn

_DEADLINE_S = 4


@contextlib.contextmanager
def visit(config: Config, deadline_s: float = _DEADLINE_S) -> Iterator[psycopg.Connection[Any]]:
    """A connection in autocommit mode. Any failure is `Unavailable`, also tables that are not there yet."""
    try:
        with briefly(dsn(config), deadline_s) as connection:
            yield connection
    except psycopg.Error as error:
        raise Unavailable(f"the ledger did not answer: {' '.join(str(error).split())}") from None
