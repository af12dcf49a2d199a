"""The few calls to etcd that the supervisors make, through its JSON gateway."""

import base64
import http.client
import json
from collections.abc import Sequence
from typing import Any

from kinmul.config import Node
from kinmul.errors import Unavailable
from kinmul.launch.replication.credentials import Credentials

_TIMEOUT_S = 1


class Etcd:
    """Each call tries the member that answered last, then the others, and raises `Unavailable`."""

    def __init__(self, members: Sequence[Node], credentials: Credentials) -> None:
        self.members = tuple(members)
        self._context = credentials.context(server=False)

    def call(self, method: str, **request: object) -> Any:
        members, refusals = self.members, []
        for index, member in enumerate(members):
            try:
                answer = self._ask(member, method, request)
            except (OSError, ValueError, http.client.HTTPException) as error:
                refusals.append(f"{member.name}: {error}")
            else:
                self.members = members[index:] + members[:index]
                return answer
        raise Unavailable(f"etcd did not answer {method} ({'; '.join(refusals)})")

    def read(self, prefix: str) -> dict[str, str]:
        """Keys, less the prefix, and their values. Only a member in touch with a majority answers."""
        found = self.call("kv/range", **_range(prefix)).get("kvs", [])
        return {_decode(item["key"]).removeprefix(prefix): _decode(item.get("value", "")) for item in found}

    def put(self, key: str, value: str, lease: str = "0") -> None:
        self.call("kv/put", key=_encode(key), value=_encode(value), lease=lease)

    def delete_prefix(self, prefix: str) -> None:
        self.call("kv/deleterange", **_range(prefix))

    def delete_if(
        self, key: str, value: str, *, absent: str | None = None, put_instead: str | None = None
    ) -> bool:
        """Deletes `key` if it holds `value` while the key `absent` does not exist, which it may then fill."""
        conditions = [{"key": _encode(key), "target": "VALUE", "value": _encode(value)}]
        changes = [{"request_delete_range": {"key": _encode(key)}}]
        if absent is not None:
            conditions.append({"key": _encode(absent), "target": "CREATE", "create_revision": "0"})
            if put_instead is not None:
                changes.append({"request_put": {"key": _encode(absent), "value": _encode(put_instead)}})
        return bool(self.call("kv/txn", compare=conditions, success=changes).get("succeeded"))

    def grant(self, seconds: int) -> str:
        return str(self.call("lease/grant", TTL=seconds)["ID"])

    def renew(self, lease: str) -> bool:
        """False if the lease has lapsed."""
        return int(self.call("lease/keepalive", ID=lease)["result"].get("TTL", 0)) > 0

    def _ask(self, member: Node, method: str, request: dict[str, object]) -> Any:
        link = http.client.HTTPSConnection(
            member.host, member.port, timeout=_TIMEOUT_S, context=self._context
        )
        try:
            link.request("POST", f"/v3/{method}", json.dumps(request))
            response = link.getresponse()
            answer = json.loads(response.read())
        finally:
            link.close()
        if response.status != 200 or "error" in answer:
            raise ValueError(answer.get("error") or answer)
        return answer


def _range(prefix: str) -> dict[str, str]:
    return {"key": _encode(prefix), "range_end": _encode(prefix[:-1] + chr(ord(prefix[-1]) + 1))}


def _encode(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def _decode(text: str) -> str:
    return base64.b64decode(text).decode()
