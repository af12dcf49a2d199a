"""The few calls to etcd that the supervisors make, through its JSON gateway."""

import contextlib
import copy
import json
from base64 import b64decode, b64encode
from collections.abc import Iterator, Mapping, Sequence
from http.client import HTTPException, HTTPSConnection
from typing import Any

from kinmul.config import Node
from kinmul.errors import Unavailable
from kinmul.supervision.credentials import Credentials


class Etcd:
    """Each call tries the member that answered last, then the others, and raises `Unavailable`."""

    def __init__(self, members: Sequence[Node], credentials: Credentials, host: str = "") -> None:
        """A member on the caller's own `host` is asked first, since no lost machine takes it away."""
        self.members = tuple(sorted(members, key=lambda member: member.host != host))
        self._context = credentials.context(server=False)
        self._kept: dict[Node, HTTPSConnection] | None = None

    def for_one_thread(self) -> "Etcd":
        """A copy that keeps its connections open. On a starved machine a handshake can take a second."""
        own = copy.copy(self)
        own._kept = {}
        return own

    def call(self, method: str, **request: object) -> Any:
        return self._request("POST", f"/v3/{method}", json.dumps(request))

    def knows_its_version(self) -> bool:
        """A new cluster calls itself 3.0 until all its members have answered, and Patroni believes that."""
        return self._request("GET", "/version")["etcdcluster"] not in ("not_decided", "3.0.0")

    def read(self, prefix: str) -> dict[str, str]:
        """Keys, less the prefix, and their values. Only a member in touch with a majority answers."""
        found = self.call("kv/range", **_range(prefix)).get("kvs", [])
        return {_decode(item["key"]).removeprefix(prefix): _decode(item.get("value", "")) for item in found}

    def put(self, key: str, value: str, lease: str = "0") -> None:
        self.call("kv/put", key=_encode(key), value=_encode(value), lease=lease)

    def delete_prefix(self, prefix: str) -> None:
        self.call("kv/deleterange", **_range(prefix))

    def swap(self, expected: Mapping[str, str | None], new: Mapping[str, str | None]) -> bool:
        """Atomically writes `new` if the keys hold what is `expected`. None stands for an absent key."""
        conditions = [
            {"key": _encode(key), "target": "VALUE", "value": _encode(value)}
            if value
            else {"key": _encode(key), "target": "CREATE", "create_revision": "0"}
            for key, value in expected.items()
        ]
        changes = [
            {"request_put": {"key": _encode(key), "value": _encode(value)}}
            if value
            else {"request_delete_range": {"key": _encode(key)}}
            for key, value in new.items()
        ]
        return bool(self.call("kv/txn", compare=conditions, success=changes).get("succeeded"))

    def _request(self, verb: str, path: str, body: str | None = None) -> Any:
        members, failures = self.members, []
        for index, member in enumerate(members):
            try:
                with self._connection(member) as connection:
                    connection.request(verb, path, body)
                    answer = json.load(response := connection.getresponse())
                if response.status != 200 or "error" in answer:
                    raise ValueError(answer)
                self.members = members[index:] + members[:index]
                return answer
            except (OSError, ValueError, HTTPException) as error:
                failures.append(f"{member.name}: {error}")
        raise Unavailable(f"etcd did not answer {path} ({'; '.join(failures)})")

    @contextlib.contextmanager
    def _connection(self, member: Node) -> Iterator[HTTPSConnection]:
        kept = self._kept.pop(member, None) if self._kept else None
        connection = kept or HTTPSConnection(member.host, member.port, timeout=1, context=self._context)
        with contextlib.ExitStack() as closing:
            closing.callback(connection.close)
            yield connection
            if self._kept is not None:
                self._kept[member] = connection
                closing.pop_all()


def _range(prefix: str) -> dict[str, str]:
    return {"key": _encode(prefix), "range_end": _encode(prefix[:-1] + chr(ord(prefix[-1]) + 1))}


def _encode(text: str) -> str:
    return b64encode(text.encode()).decode()


def _decode(text: str) -> str:
    return b64decode(text).decode()
