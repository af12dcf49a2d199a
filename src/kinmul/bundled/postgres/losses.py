"""Noticing that no disk of the ledger may hold its last commits, and the operator's word to go on regardless.

An election outlives one disk that has forgotten. If more are empty, that is plain to see. If they are old, it
shows only against a position that the primary had confirmed, which etcd and each node's marker remember.
"""

import contextlib
import tempfile
import time
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

from kinmul.bundled.postgres import leases
from kinmul.bundled.postgres.etcd import Etcd
from kinmul.bundled.postgres.server import Server
from kinmul.config import Config, Node
from kinmul.errors import Unavailable
from kinmul.ledger.replicas import positions, rewriting
from kinmul.ledger.replicas.positions import Position, Standby
from kinmul.supervision import credentials, history
from kinmul.supervision.private_files import write_private

# A file in the folder of a node whose data the ledger begins with, until another node has copied it.
ONLY_COPY = "only-copy"
# One with the last marks that the node's data was seen to hold, for when its PostgreSQL does not answer.
STORED_MARK = "stored-mark"
EMPTY = Standby((0, 0), suspect=True)  # the vote of a node without data
CONFIRMED = "/kinmul/confirmed/"  # for each node, the highest confirmed position that it knows of
_ACCEPTED = "/kinmul/accepted-loss"  # the leases' values when the operator spoke; any restart changes them
_LOST_UNTIL = "/kinmul/lost-until"  # when that was
REMEDY = "put the right disks back, or run `kinmul accept-loss` to go on with what is left"
_RECOVERY_S = 600
_POLL_S = 1
_NOTE_S = 2


def confirmed(etcd: Etcd) -> Position:
    """The log up to here was on a majority of the disks."""
    return divmod(max(map(int, etcd.read(CONFIRMED).values()), default=0), 1 << 64)


def publish(etcd: Etcd, name: str, position: Position) -> None:
    etcd.put(CONFIRMED + name, str(position[0] << 64 | position[1]))


def witness(etcd: Etcd, server: Server) -> None:
    """Keeps the confirmed position in this node's marker, for when etcd forgets it. Runs in a thread."""
    place = server.config, server.node, server.directory
    while True:
        with contextlib.suppress(Unavailable, OSError):
            known, own = confirmed(etcd), divmod(history.last_count(*place), 1 << 64)
            if own > known:
                publish(etcd, server.node.name, own)
            elif known > own:
                history.record_count(*place, known[0] << 64 | known[1])
            record_if_accepted(etcd, server)  # in case this node leads before the command has ended
        time.sleep(_POLL_S)


def note_marks(server: Server) -> None:
    """Keeps `STORED_MARK` up to date. Runs in a thread."""
    while True:
        with contextlib.suppress(OSError):
            own = positions.marks(server.config, server.node)
            if own and own._replace(gaps=()) != _noted_marks(server):  # only a primary's gaps count
                write_private(server.directory / STORED_MARK, " ".join(map(str, own[:5])))
        time.sleep(_NOTE_S)


def holds_more(server: Server, primary: Node) -> bool:
    """Whether this node has confirmed commits that the primary lacks, be its data in use or set aside.

    A number is replicated before its mark is made, so a stored mark that the primary never issued proves it.
    So does one that is recorded as confirmed without a mark. Any other number may be one that a deposed
    primary never confirmed, unless a coordinator misses it too.
    """
    if not (server.has_data or server.damage.exists()):
        return False
    own = positions.marks(server.config, server.node) or _noted_marks(server)
    if not own.issued:
        return False
    if (theirs := positions.marks(server.config, primary)) is None:
        raise Unavailable(f"{primary.name} did not say how far it has come")
    return is_beyond(own, theirs) or theirs.never_issued(own.confirmed)


def is_beyond(own: positions.MarksOf, theirs: positions.MarksOf) -> bool:
    return max(own.stored, min(own.issued, theirs.recalled)) > theirs.last_mark


def _noted_marks(server: Server) -> positions.MarksOf:
    try:
        numbers: list[Any] = [*map(int, (server.directory / STORED_MARK).read_text().split()[:5])]
        return positions.MarksOf(*numbers)
    except (FileNotFoundError, ValueError):
        return positions.MarksOf()


def possible_loss(voters: Mapping[str, Standby], nodes: Collection[str], reached: Position) -> str | None:
    """Why the best of a quorum of voters may lack confirmed commits. None if it cannot."""
    holders = {name for name, voter in voters.items() if voter != EMPTY}
    if len(holders) < len(nodes) - len(nodes) // 2:
        others = " and ".join(sorted({*nodes} - holders))
        return f"the ledger's last commits may have been only on the lost disks of {others}"
    if (best := max(voter.position for voter in voters.values())) < reached:
        return (
            f"the ledger had confirmed commits up to byte {reached[1]} of timeline {reached[0]}, but its "
            f"disks are old, and the newest ends at byte {best[1]} of timeline {best[0]}"
        )
    return None


def accept(etcd: Etcd) -> None:
    """It holds until any ledger node restarts, so it never covers a later loss."""
    etcd.swap({}, {_ACCEPTED: _runs(etcd), _LOST_UNTIL: str(time.time_ns() // 1000)})


def record_if_accepted(etcd: Etcd, server: Server) -> bool:
    """Returns whether the operator has accepted a loss. This node's PostgreSQL then knows of it too."""
    if not (server.has_data and (said := etcd.read(_ACCEPTED).get("")) and said == _runs(etcd)):
        return False
    server.record_loss(int(etcd.read(_LOST_UNTIL).get("", 0)))
    rewriting.reload_settings(server.config, server.node)
    return True


def await_commit(etcd: Etcd, beyond: Position) -> None:
    """A primary confirms nothing until a standby follows it, which may have to copy the data first."""
    deadline = time.monotonic() + _RECOVERY_S
    while time.monotonic() < deadline:
        with contextlib.suppress(Unavailable):
            if confirmed(etcd) > beyond:
                return
        time.sleep(0.5)
    raise Unavailable(
        f"the ledger has confirmed nothing in {_RECOVERY_S} s; when its nodes are ready, run this again"
    )


def operators_etcd(config: Config) -> Etcd:
    """For a command, which has no folder with credentials."""
    members = config.nodes_of("etcd")
    with tempfile.TemporaryDirectory() as folder:
        return Etcd(members, credentials.issue(config, members[0], Path(folder)))


def _runs(etcd: Etcd) -> str:
    return "\n".join(sorted(etcd.read(leases.PREFIX).values()))
