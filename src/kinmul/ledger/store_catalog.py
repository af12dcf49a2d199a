"""The schema in which a replicated store keeps its object names. SeaweedFS owns the table in it."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from psycopg import Connection, Error

from kinmul.config import Config
from kinmul.ledger.connect import cut_after, dsn, short_connection

SCHEMA = "kinmul_store"

# With these keepalives the server frees the lock of a machine that has lost its power within half a minute.
_TAKE_TURN = """
SELECT pg_try_advisory_lock(hashtext('kinmul store repair')), set_config('tcp_keepalives_idle', '10', false),
    set_config('tcp_keepalives_interval', '5', false), set_config('tcp_keepalives_count', '3', false)
"""

# The lock lasts as long as its connection. A deposed primary may still answer, but no standby confirms its
# writes, so this one, which touches no table, would not return.
_STILL_PRIMARY = "SELECT pg_logical_emit_message(true, 'kinmul', '') IS NOT NULL"


class Primary(NamedTuple):
    """One server's address, since SeaweedFS cannot choose among several."""

    hostname: str
    port: int
    database: str
    username: str
    password: str
    sslmode: str
    sslrootcert: str


def find_primary(config: Config) -> Primary:
    """Makes the schema if it is not there. Raises `Unavailable` while there is no primary."""
    with short_connection(config) as connection:
        if connection.execute("SELECT to_regnamespace(%s)", [SCHEMA]).fetchone() == (None,):
            connection.execute(f"CREATE SCHEMA IF NOT EXISTS {SCHEMA}")
        info, options = connection.info, connection.info.get_parameters()
        tls = options.get("sslmode", "prefer"), options.get("sslrootcert", "")
        return Primary(info.host, info.port, info.dbname, info.user, info.password, *tls)


@contextlib.contextmanager
def turn_to_repair(config: Config) -> Iterator[Callable[[], bool]]:
    """Gives a test that is true for one store node at a time, until its block ends. It does not wait.

    A failover of the ledger ends the turn, and another node may take it. So ask again before each step
    that would do harm if another node had repaired meanwhile.
    """
    with contextlib.ExitStack() as stack:
        taken = False
        with contextlib.suppress(Error):
            connection = Connection.connect(dsn(config), autocommit=True, connect_timeout=2)
            stack.callback(connection.close)
            taken = _is_true(connection, _TAKE_TURN)
        yield lambda: taken and _is_true(connection, _STILL_PRIMARY)


def _is_true(connection: Connection[Any], query: str) -> bool:
    with contextlib.suppress(Error), cut_after(connection, 4):
        row = connection.execute(query).fetchone()
        return bool(row and row[0])
    return False
