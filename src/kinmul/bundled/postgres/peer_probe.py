"""How the supervisors of etcd hear from each other when etcd itself has no majority."""

import contextlib
import json
import socket
import threading

from kinmul.config import Node
from kinmul.supervision.credentials import Credentials

_TIMEOUT_S = 1


class PeerProbe:
    """Serves `status` on the node's third port to holders of the cluster's credentials, and asks others."""

    def __init__(self, node: Node, credentials: Credentials) -> None:
        self.status: dict[str, str] = {}
        self._server, self._client = credentials.context(server=True), credentials.context(server=False)
        self._listener = socket.create_server((node.host, node.port + 2))
        threading.Thread(target=self._serve, daemon=True).start()

    def ask(self, node: Node) -> dict[str, str]:
        """That node's status, which is empty if it does not answer."""
        with (
            contextlib.suppress(OSError, ValueError),
            socket.create_connection((node.host, node.port + 2), _TIMEOUT_S) as plain,
            self._client.wrap_socket(plain, server_hostname=node.host) as connection,
        ):
            return dict(json.loads(connection.recv(4096)))
        return {}

    def _serve(self) -> None:
        while True:
            with contextlib.suppress(OSError), self._listener.accept()[0] as plain:
                plain.settimeout(_TIMEOUT_S)
                with self._server.wrap_socket(plain, server_side=True) as connection:
                    connection.sendall(json.dumps(self.status).encode())
                    connection.recv(256)  # closing with bytes unread would reset it and lose the answer
