"""Giving a replica a copy of the primary's data. What it held before stays until that is whole and synced.

Patroni deletes before it copies, and `pg_rewind` overwrites in place, so neither is allowed to do this.
"""

import contextlib
import logging
import secrets
import shutil
from pathlib import Path

from kinmul import disks
from kinmul.bundled.postgres import patroni
from kinmul.bundled.postgres import server as postgres
from kinmul.bundled.postgres.etcd import Etcd
from kinmul.bundled.postgres.server import Server
from kinmul.config import MIB, Node
from kinmul.errors import Unavailable
from kinmul.ledger.replicas import positions
from kinmul.supervision.children import Child, Children

log = logging.getLogger(__name__)

_POLL_S = 0.5
_STALLED_POLLS = 240  # the primary's checkpoint and our sync each add nothing to the draft
_LOG_BYTES = 32 * MIB  # a copy comes with a segment of the log, and goes on in the next


def has_room(server: Server, size: int) -> bool:
    """Whether a copy of that size would fit. One that does not would fill a disk that etcd may share."""
    needed, free = size + _LOG_BYTES, shutil.disk_usage(server.directory).free
    if free < needed:
        complaint = "a copy of the primary's data needs %d MiB in %s, and %d are free; make room there"
        log.warning(complaint, needed // MIB, server.directory, free // MIB)
    return free >= needed


def copy(server: Server, children: Children, etcd: Etcd, primary: Node) -> bool:
    """Replaces the data, or leaves it as it was and returns False.

    Our PostgreSQL must have ended. The copy then holds every commit that was confirmed on our word.
    """
    # A name of its own, since a process of a copy that was killed may still be writing.
    draft = server.directory / f"{postgres.DRAFT}-{secrets.token_hex(4)}"
    account = patroni.account(server)
    user, source = account.pop("username"), {"host": primary.host, "port": str(primary.port)}
    environment = {f"PG{key.upper()}": value for key, value in (account | source).items()}
    environment |= {"PGTARGETSESSIONATTRS": "primary", "PGCONNECT_TIMEOUT": "10"}
    program = postgres.programs(server.config) / "pg_basebackup"
    argv = postgres.unprivileged(program, "-D", draft, "-U", user, "-w", "-Xstream", "--checkpoint=fast")
    try:
        child = children.start("copy", argv, env=environment, grace_s=0)
        _await(child, children, etcd, primary, draft)
        (draft / "standby.signal").touch()
        (suspect := server.directory / positions.SUSPECT).touch()
        disks.sync(draft / "standby.signal", draft, suspect)
        draft.rename(server.replacement)
    except (Unavailable, OSError) as error:
        log.warning("the data was not copied, and stays as it was: %s", error)
        return False
    finally:
        children.stop_all()
        shutil.rmtree(draft, ignore_errors=True)
    server.finish_replacing()
    log.info("copied the data from %s", primary.name)
    return True


def _await(child: Child, children: Children, etcd: Etcd, primary: Node, draft: Path) -> None:
    """Returns once the draft is synced. Gives up if the primary is deposed, since an election needs us."""
    size = stalls = 0
    while stalls < _STALLED_POLLS:
        children.pause(_POLL_S)
        if child.process.poll():
            raise Unavailable(child.last_words())
        ended, leader = child.process.returncode == 0, None
        with contextlib.suppress(Unavailable):
            leader = patroni.leader(etcd) or ""
        if leader not in (None, primary.name):
            raise Unavailable(f"{primary.name} is no longer the primary")
        if ended and leader:
            return
        before, size = size, postgres.bytes_in(draft / "base")
        stalls = 0 if size > before else stalls + 1
    raise Unavailable(f"nothing has come from {primary.name} for {_STALLED_POLLS * _POLL_S:.0f} s")
