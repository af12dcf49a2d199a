"""A ledger node: PostgreSQL alone, or one of several replicas."""

import contextlib
import os
import threading
from pathlib import Path

from kinmul.bundled.postgres import damage, erasing
from kinmul.bundled.postgres.server import Server
from kinmul.config import Config, Node
from kinmul.ledger.connect import AUTHENTICATION
from kinmul.supervision import history
from kinmul.supervision.children import Children, Stopping, require_alive


def run(config: Config, node: Node, directory: Path) -> None:
    os.environ["PGREQUIREAUTH"] = AUTHENTICATION  # for Patroni, the standbys and PostgreSQL's tools
    server = Server(config, node, directory.resolve())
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


def _run_alone(server: Server, children: Children) -> None:
    server.clear_stale_lock(children)
    damage.examine_stopped(server)
    server.refuse_if_damaged()
    if not server.has_data:
        history.refuse_if_emptied(server.config, server.node, server.directory)
        server.create()
    history.record(server.config, server.node, server.directory)
    postgres = server.start(children, "postgres")
    children.wait_for("PostgreSQL to recover", lambda: server.says("ready"), postgres, timeout_s=3600)
    server.ready.touch()
    threading.Thread(target=damage.keep_examining, args=(server,), daemon=True).start()
    while True:
        require_alive([postgres])
        server.refuse_if_damaged()
        children.pause(1)
