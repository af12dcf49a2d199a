"""The schema in which a replicated store keeps its object names. SeaweedFS owns the table in it."""

import contextlib
from typing import Any, NamedTuple, Self

from psycopg import Connection, Error

from kinmul.config import Config
from kinmul.ledger.connect import cut_after, dsn, short_connection

SCHEMA = "kinmul_store"

# With these keepalives the server frees the lock of a machine that has lost its power within half a minute.
_TAKE_LOCK = """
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


class RepairLock:
    """One store node at a time holds it. A `with` block tries to take it, and releases it at its end."""

    def __init__(self, config: Config) -> None:
        self._config = config
        self._connection: Connection[Any] | None = None

    def __enter__(self) -> Self:
        self.try_to_take()
        return self

    def __exit__(self, *_: object) -> None:
        self.release()

    def try_to_take(self) -> None:
        """It does not wait for another holder."""
        if self._connection is None:
            with contextlib.suppress(Error):
                self._connection = Connection.connect(dsn(self._config), autocommit=True, connect_timeout=2)
                if not _is_true(self._connection, _TAKE_LOCK):
                    self.release()

    def is_held(self) -> bool:
        """A failover of the ledger ends the lock, and another node may take it.

        So ask again before each step that would do harm if another node had repaired meanwhile.
        """
        return self._connection is not None and _is_true(self._connection, _STILL_PRIMARY)

    def release(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None


def _is_true(connection: Connection[Any], query: str) -> bool:
    with contextlib.suppress(Error), cut_after(connection, 4):
        row = connection.execute(query).fetchone()
        return bool(row and row[0])
    return False
