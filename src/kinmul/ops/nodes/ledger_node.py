"""A ledger node: PostgreSQL alone, or one of several replicas."""

import contextlib
import os
import threading
from pathlib import Path

from kinmul.bundled.postgres import damage, erasing
from kinmul.bundled.postgres.server import Server
from kinmul.config import Config, Node
from kinmul.ledger.connect import AUTHENTICATION, NOTHING_FROM_HOME
from kinmul.ops import sizing
from kinmul.supervision import history
from kinmul.supervision.children import Child, Children, NodeFailed, Stopping, require_alive


def run(config: Config, node: Node, directory: Path) -> None:
    # For Patroni, the standbys and PostgreSQL's tools.
    os.environ["PGREQUIREAUTH"] = AUTHENTICATION
    os.environ |= {f"PG{name.upper()}": value for name, value in NOTHING_FROM_HOME.items()}
    server = Server(config, node, directory.resolve(), sizing.Machine.here(directory).memory_bytes)
    server.ready.unlink(missing_ok=True)
    server.finish_replacing()
    erasing.keep_erasing(server)
    with Children(directory / "logs") as children:
        if len(config.nodes_of("ledger")) == 1:
            with contextlib.suppress(Stopping):
                _run_alone(server, children)
            children.stop_all()
            with contextlib.suppress(OSError):
                os.rmdir(config.ledger_socket)
            damage.examine_commit_log(server)
        else:
            from kinmul.bundled.postgres.replica import Replica

            Replica(server, children).run()


def damaged_and_alone(config: Config, cluster: Path, directory: Path | None) -> Server | None:
    """Returns the only ledger if it has set its data aside. Its folder is `directory`, or in `cluster`."""
    if len(nodes := config.nodes_of("ledger")) != 1:
        return None
    server = Server(config, nodes[0], (directory or cluster / nodes[0].name).resolve())
    return server if server.first_loss() else None


def advice(server: Server) -> str:
    return (
        f"{server.first_loss()}, and no other node has a sound copy. It may answer wrongly, so check the "
        "disk, and restore a backup (docs/backup.md). To go on with this disk, run `kinmul accept-loss "
        f"--config FILE --dir {server.directory}` as the ledger's account"
    )


def _run_alone(server: Server, children: Children) -> None:
    server.clear_stale_lock(children)
    damage.examine_stopped(server)
    _refuse_if_damaged(server)
    if not server.has_data:
        history.refuse_if_emptied(server.config, server.node, server.directory)
        server.create()
    history.record(server.config, server.node, server.directory)
    postgres = _start(server, children)
    server.ready.touch()
    threading.Thread(target=damage.keep_examining, args=(server,), daemon=True).start()
    while True:
        _refuse_if_damaged(server)
        if server.search_request.exists() or (postgres.alive and server.has_lost_its_socket):
            children.stop(postgres)
            postgres = _start(server, children)
        require_alive([postgres])
        children.pause(1)


def _start(server: Server, children: Children) -> Child:
    damage.examine_if_requested(server)
    _refuse_if_damaged(server)
    postgres = server.start(children, "postgres")
    children.wait_for("PostgreSQL to recover", lambda: server.says("ready"), postgres, timeout_s=3600)
    return postgres


def _refuse_if_damaged(server: Server) -> None:
    if server.damage.exists():
        raise NodeFailed(advice(server))
