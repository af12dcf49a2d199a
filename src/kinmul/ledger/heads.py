"""Which of Ray's heads is the current one."""

from dataclasses import asdict, dataclass

from kinmul.config import Config
from kinmul.ledger.visit import visit


@dataclass(frozen=True)
class Head:
    name: str
    address: str
    incarnation: str  # Ray's cluster ID, new at every start


@dataclass(frozen=True)
class Lease:
    holder: Head
    beat: int


_OFFER = """
INSERT INTO head (name, address, incarnation) VALUES (%(name)s, %(address)s, %(incarnation)s)
ON CONFLICT (one) DO UPDATE
SET name = excluded.name, address = excluded.address, incarnation = excluded.incarnation, beat = head.beat + 1
WHERE head.name = excluded.name OR head.beat = %(lapsed)s
"""
_READ = "SELECT name, address, incarnation, beat FROM head"


def current(config: Config) -> Head | None:
    with visit(config) as connection:
        row = connection.execute(_READ).fetchone()
    return Head(*row[:3]) if row else None


def offer(config: Config, head: Head, *, lapsed: Lease | None = None) -> Lease:
    """Takes or renews the lease if it is free, ours, or still `lapsed`. Returns it as it is then."""
    with visit(config) as connection:
        connection.execute(_OFFER, {**asdict(head), "lapsed": lapsed.beat if lapsed else None})
        ((name, address, incarnation, beat),) = connection.execute(_READ).fetchall()
    return Lease(Head(name, address, incarnation), beat)
