"""A ledger node: PostgreSQL."""

import signal
import subprocess
from pathlib import Path

from kinmul.config import Config, Node
from kinmul.launch import postgres


def run(config: Config, node: Node, directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    data = directory.resolve() / "data"
    if not data.exists():
        postgres.create(config, data)
    (data / "postmaster.pid").unlink(missing_ok=True)
    settings = postgres.SETTINGS | {"listen_addresses": node.host, "port": node.port}
    options = [f"--{name}={value}" for name, value in settings.items()]
    server = subprocess.Popen(postgres.unprivileged(postgres.programs() / "postgres", "-D", data, *options))
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: server.send_signal(signal.SIGINT))
    if server.wait():
        raise SystemExit(f"PostgreSQL ended with status {server.returncode}")
