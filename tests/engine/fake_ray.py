"""As much of Ray as the driver uses."""

import asyncio
import threading
from types import SimpleNamespace

from msgspec.structs import fields

from kinmul.engine.messages import encode
from kinmul.engine.placement import RayNode
from kinmul.ops.configure import fresh, with_settings
from kinmul.protocol.members import Member

CONFIG = with_settings(fresh([]), ["external.ray_address=head:6379"])
NODE = RayNode("ab" * 28, "192.0.2.1", "host", {"CPU": 1})
MEMBER = Member(**{field.name: field.type() for field in fields(Member) if field.required})


class FakeRay:
    """One actor, which is created only once `may_create` is set, and archives until `archived` is."""

    def __init__(self) -> None:
        self.nodes, self.living, self.created = [NODE], 0, 0
        self.creating, self.may_create = threading.Event(), threading.Event()
        self.described, self.archived, self._drained = asyncio.Event(), asyncio.Event(), asyncio.Event()

    def remote(self, _):
        return SimpleNamespace(options=lambda **_: SimpleNamespace(remote=self._create))

    def get_runtime_context(self):
        return SimpleNamespace(get_node_id=lambda: "head")

    def kill(self, _) -> None:
        self.living -= 1

    def _create(self, *_):
        self.creating.set()
        self.may_create.wait()
        self.living, self.created = self.living + 1, self.created + 1
        calls = {"describe": self._describe, "archive": self._archive, "drain": self._drain}
        calls |= {"drained": self._drained.wait}
        return SimpleNamespace(**{name: SimpleNamespace(remote=call) for name, call in calls.items()})

    async def _describe(self) -> bytes:
        self.described.set()
        return encode(MEMBER)

    async def _archive(self) -> bool:
        await self.archived.wait()
        return False

    async def _drain(self) -> None:
        self._drained.set()
