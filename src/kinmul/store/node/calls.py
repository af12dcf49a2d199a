"""The four gRPC calls that a node makes to its own SeaweedFS, with only the fields that it uses.

The numbers are those of filer.proto and volume_server.proto in the pinned release.
"""

import os
import time
from dataclasses import dataclass, field
from typing import Annotated, TypeVar

# The node forks only to exec, and gRPC's preparations for a fork would hold up every write.
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")

import grpc
from pure_protobuf.annotations import Field
from pure_protobuf.message import BaseMessage

from kinmul.config import Tls
from kinmul.errors import Unavailable

M = TypeVar("M", bound=BaseMessage)

CALL_S = 60
_NO_SUCH_ENTRY = "no entry is found in filer store"
_ALREADY_GONE = ("already deleted", "not found")
_ALREADY_EXISTS = 5  # of FilerError


@dataclass
class Chunk(BaseMessage):
    file_id: Annotated[str, Field(1)] = ""
    size: Annotated[int, Field(3)] = 0
    modified_ts_ns: Annotated[int, Field(4)] = 0


@dataclass
class _Attributes(BaseMessage):
    file_size: Annotated[int, Field(1)] = 0
    mtime: Annotated[int, Field(2)] = 0
    file_mode: Annotated[int, Field(3)] = 0o660
    mime: Annotated[str, Field(7)] = "application/octet-stream"


@dataclass
class _Entry(BaseMessage):
    name: Annotated[str, Field(1)] = ""
    chunks: Annotated[list[Chunk], Field(3)] = field(default_factory=list)
    attributes: Annotated[_Attributes | None, Field(4)] = None


@dataclass
class Assignment(BaseMessage):
    file_id: Annotated[str, Field(1)] = ""
    auth: Annotated[str, Field(5)] = ""
    error: Annotated[str, Field(8)] = ""


@dataclass
class _Assign(BaseMessage):
    count: Annotated[int, Field(1)]
    path: Annotated[str, Field(6)]
    expected_data_size: Annotated[int, Field(10)]


@dataclass
class _Create(BaseMessage):
    directory: Annotated[str, Field(1)]
    entry: Annotated[_Entry, Field(2)]
    o_excl: Annotated[bool, Field(3)]


@dataclass
class _Created(BaseMessage):
    error: Annotated[str, Field(1)] = ""
    error_code: Annotated[int, Field(3)] = 0


@dataclass
class _Lookup(BaseMessage):
    directory: Annotated[str, Field(1)]
    name: Annotated[str, Field(2)]


@dataclass
class _Found(BaseMessage):
    entry: Annotated[_Entry, Field(1)]


@dataclass
class _Delete(BaseMessage):
    file_ids: Annotated[list[str], Field(1)]


@dataclass
class _Deletion(BaseMessage):
    error: Annotated[str, Field(3)] = ""


@dataclass
class _Deletions(BaseMessage):
    results: Annotated[list[_Deletion], Field(1)]


@dataclass(frozen=True)
class Wiring:
    """How to reach the parts of one run of a node's SeaweedFS. Addresses are HOST:PORT."""

    bucket: str
    filer_grpc: str
    volume_grpc: str
    volume_http: str
    tls: Tls


class Calls:
    """Each raises `Unavailable` unless it has a definite answer."""

    def __init__(self, wiring: Wiring) -> None:
        tls = wiring.tls
        credentials = grpc.ssl_channel_credentials(
            tls.authority.encode(), tls.key.encode(), tls.certificate.encode()
        )
        self._filer, self._volume_server = (
            grpc.aio.secure_channel(address, credentials, [("grpc.enable_http_proxy", 0)])
            for address in (wiring.filer_grpc, wiring.volume_grpc)
        )
        self._root = f"/buckets/{wiring.bucket}"

    async def aclose(self) -> None:
        await self._filer.close()
        await self._volume_server.close()

    async def assign(self, key: str, size: int) -> Assignment:
        assigned = await self._ask_filer("AssignVolume", _Assign(1, f"{self._root}/{key}", size), Assignment)
        if assigned.error:
            raise Unavailable(f"no volume takes {key}: {assigned.error}")
        return assigned

    async def name(self, key: str, chunks: list[Chunk], *, exclusive: bool) -> bool:
        """False if the key is taken and must not be replaced."""
        directory, _, name = f"{self._root}/{key}".rpartition("/")
        entry = _Entry(name, chunks, _Attributes(sum(chunk.size for chunk in chunks), int(time.time())))
        created = await self._ask_filer("CreateEntry", _Create(directory, entry, exclusive), _Created)
        if created.error and created.error_code != _ALREADY_EXISTS:
            raise Unavailable(f"{key} was not recorded: {created.error}")
        return not created.error

    async def file_ids(self, key: str) -> list[str]:
        """No ids if the filer says that it has no such key. A damaged database gives another error."""
        directory, _, name = f"{self._root}/{key}".rpartition("/")
        try:
            found = await self._ask_filer("LookupDirectoryEntry", _Lookup(directory, name), _Found)
        except Unavailable as error:
            if _NO_SUCH_ENTRY in str(error):
                return []
            raise
        return [chunk.file_id for chunk in found.entry.chunks]

    async def free(self, file_id: str) -> None:
        method = "volume_server_pb.VolumeServer/BatchDelete"
        for result in (await _call(self._volume_server, method, _Delete([file_id]), _Deletions)).results:
            if result.error and result.error not in _ALREADY_GONE:
                raise Unavailable(f"{file_id} was not freed: {result.error}")

    async def _ask_filer(self, method: str, request: BaseMessage, reply: type[M]) -> M:
        return await _call(self._filer, f"filer_pb.SeaweedFiler/{method}", request, reply)


async def _call(channel: grpc.aio.Channel, method: str, request: BaseMessage, reply: type[M]) -> M:
    try:
        return reply.loads(await channel.unary_unary(f"/{method}")(bytes(request), timeout=CALL_S))
    except grpc.aio.AioRpcError as error:
        raise Unavailable(f"{method}: {error.details()}") from error
