"""The workers that have registered. Whether one is alive is for each coordinator to find out."""

import msgspec
from psycopg.rows import dict_row

from kinmul.config import Config
from kinmul.ledger.visit import visit


class Member(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    machine: str
    host: str
    port: int
    actor: str
    version: str
    protocol: int
    cores: float
    rate: float  # byte multiply-adds a second, over all its cores
    memory_bytes: int
    kernel: str
    quarantined: str | None = None  # the reason
    draining: bool = False


_REGISTER = """
INSERT INTO members (name, machine, host, port, actor, version, protocol, cores, rate, memory_bytes, kernel)
VALUES (%(name)s, %(machine)s, %(host)s, %(port)s, %(actor)s, %(version)s, %(protocol)s, %(cores)s, %(rate)s,
        %(memory_bytes)s, %(kernel)s)
ON CONFLICT (name) DO UPDATE
SET machine = excluded.machine, host = excluded.host, port = excluded.port, actor = excluded.actor,
    version = excluded.version, protocol = excluded.protocol, cores = excluded.cores, rate = excluded.rate,
    memory_bytes = excluded.memory_bytes, kernel = excluded.kernel, registered_at = now(),
    draining = members.draining AND NOT %(restarted)s
"""


def register(config: Config, member: Member, *, restarted: bool) -> None:
    """Records where a worker is. Restarting its node ends its draining, but never its quarantine."""
    with visit(config) as connection:
        connection.execute(_REGISTER, {**msgspec.structs.asdict(member), "restarted": restarted})


def registered(config: Config) -> list[Member]:
    with visit(config) as connection:
        rows = connection.cursor(row_factory=dict_row).execute("SELECT * FROM members ORDER BY name")
        return msgspec.convert(rows.fetchall(), list[Member])


def leave(config: Config, member: Member) -> None:
    with visit(config) as connection:
        connection.execute("DELETE FROM members WHERE actor = %s AND quarantined IS NULL", [member.actor])
