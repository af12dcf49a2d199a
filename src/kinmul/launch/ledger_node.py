"""A ledger node: PostgreSQL alone, or one of several replicas."""

import signal
from pathlib import Path

from kinmul.config import Config, Node
from kinmul.launch import history
from kinmul.launch.children import Children
from kinmul.launch.postgres import Server


def run(config: Config, node: Node, directory: Path) -> None:
    server = Server(config, node, directory.resolve())
    server.ready.unlink(missing_ok=True)
    with Children(directory / "logs") as children:
        if len(config.nodes_of("ledger")) == 1:
            _run_alone(server, children)
        else:
            from kinmul.launch.replication.replica import Replica

            Replica(server, children).run()


def _run_alone(server: Server, children: Children) -> None:
    if not server.has_data:
        history.refuse_if_emptied(server.config, server.node, server.directory)
        server.create()
    history.record(server.config, server.node, server.directory)
    server.clear_stale_lock(children)
    settings = server.settings() | {"listen_addresses": server.node.host, "port": str(server.node.port)}
    postgres = children.start(
        "postgres", server.command(settings), stop_signal=signal.SIGINT, death_signal=signal.SIGQUIT
    )
    children.wait_for("PostgreSQL to recover", lambda: server.says("ready"), postgres, timeout_s=3600)
    server.ready.touch()
    children.watch(postgres)
