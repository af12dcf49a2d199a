"""How the supervisors of etcd hear from each other when etcd itself has no majority."""

import contextlib
import socket
import threading
from collections.abc import Iterable
from typing import Literal

from kinmul.config import Node
from kinmul.launch.replication.credentials import Credentials

State = Literal["waiting", "member"]

_TIMEOUT_S = 1


class RollCall:
    """Tells `state` to whoever calls the node's third port with the cluster's credentials."""

    def __init__(self, node: Node, credentials: Credentials) -> None:
        self.state: State = "waiting"
        self._server = credentials.context(server=True)
        self._client = credentials.context(server=False)
        self._listener = socket.create_server((node.host, node.port + 2))
        threading.Thread(target=self._answer, daemon=True).start()

    def states(self, nodes: Iterable[Node]) -> set[str]:
        """What these nodes say; one that does not answer adds "absent"."""
        return {self._ask(node) for node in nodes}

    def _ask(self, node: Node) -> str:
        with (
            contextlib.suppress(OSError),
            socket.create_connection((node.host, node.port + 2), _TIMEOUT_S) as plain,
            self._client.wrap_socket(plain, server_hostname=node.host) as link,
        ):
            return link.recv(16).decode() or "absent"
        return "absent"

    def _answer(self) -> None:
        while True:
            with contextlib.suppress(OSError), self._listener.accept()[0] as plain:
                plain.settimeout(_TIMEOUT_S)
                with self._server.wrap_socket(plain, server_side=True) as link:
                    link.sendall(self.state.encode())
                    link.recv(256)  # closing with bytes unread would reset the connection, answer and all
