"""Each coordinator queries every node of a replicated ledger once a second, on connections of their own.

So the nodes can tell a primary that is cut off from the coordinators from a service that has none running.
"""

import asyncio
import contextlib

import psycopg
from psycopg.conninfo import make_conninfo

from kinmul.config import Config, Node
from kinmul.ledger import connect

_NAME = "kinmul heartbeat"
_EVERY_S = 1
_PER_CONNECTION = 5  # beats; a node that takes no new connections is of no use either
_HEARD = """
SELECT EXISTS (SELECT FROM pg_stat_activity
               WHERE application_name = %s AND state_change > now() - make_interval(secs => %s))
"""


async def send(config: Config) -> None:
    """Runs until cancelled, if the ledger is replicated."""
    if connect.is_replicated(config):
        await asyncio.gather(*(_send_to(config, node) for node in config.nodes_of("ledger")))


async def _send_to(config: Config, node: Node) -> None:
    options = {"application_name": _NAME, "target_session_attrs": "any", "connect_timeout": "10"}
    dsn = make_conninfo(connect.dsn_of(config, (node,)), **options)
    while True:
        with contextlib.suppress(psycopg.Error, OSError):
            connection = await psycopg.AsyncConnection.connect(dsn, autocommit=True)
            try:
                while True:
                    for _ in range(_PER_CONNECTION):
                        await connection.execute("SELECT 1")
                        await asyncio.sleep(_EVERY_S)
                    former = connection  # which shows the last beat until the next has a connection
                    connection = await psycopg.AsyncConnection.connect(dsn, autocommit=True)
                    await former.close()
            finally:
                await connection.close()
        await asyncio.sleep(_EVERY_S)


def heard(config: Config, node: Node, within_s: float) -> bool | None:
    """Whether any coordinator has lately reached that node. None if the node does not answer."""
    dsn = connect.dsn_of_node(config, node)
    with contextlib.suppress(psycopg.Error), connect.with_deadline(dsn, 3) as connection:
        [(found,)] = connection.execute(_HEARD, [_NAME, within_s])
        return bool(found)
    return None
