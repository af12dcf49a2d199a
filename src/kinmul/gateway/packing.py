"""Archiving through a gateway: small segments as one object, and those whose holders cannot reach the store.

Only the gateway's own coordinator asks for that, over a socket in their node's private folder.
"""

from collections.abc import Sequence
from functools import cached_property
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from kinmul.data.chunks import digest
from kinmul.errors import Corrupt, KinmulError, Refused, Unavailable
from kinmul.gateway.reading import Reader, Wanted
from kinmul.ledger.records.segments import StoredSegment
from kinmul.protocol.tiles import Copied
from kinmul.store import keys
from kinmul.store.client import Changed, Store

SOCKET = "gateway.sock"
DEADLINE_S = 180  # beyond those of the store's calls
LARGEST_REQUEST = 16 << 20


class Request(msgspec.Struct, frozen=True):
    segments: list[StoredSegment]
    packed: bool  # as one object, in this order, without those that no holder sends


class Packer:
    """The gateway's side."""

    def __init__(self, reader: Reader, store: Store) -> None:
        self._reader, self._store = reader, store

    async def listen(self, folder: Path) -> None:
        app = web.Application(client_max_size=LARGEST_REQUEST)
        app.router.add_post("/archive", self._answer)
        await (runner := web.AppRunner(app, access_log=None)).setup()
        await web.UnixSite(runner, folder / SOCKET).start()

    async def _answer(self, request: web.Request) -> web.Response:
        asked = msgspec.msgpack.decode(await request.read(), type=Request)
        return web.Response(body=msgspec.msgpack.encode(await self.archive(asked)))

    async def archive(self, request: Request) -> Copied:
        stored: list[int] = []
        lacking: list[int] = []
        no_room = unavailable = ""
        try:
            if request.packed:
                return await self._pack(request.segments)
            for position, segment in enumerate(request.segments):
                (stored if await self._copy(segment) else lacking).append(position)
        except Refused as refusal:
            no_room = str(refusal)
        except KinmulError as error:
            unavailable = str(error)
        return Copied(tuple(stored), tuple(lacking), no_room, unavailable)

    async def _pack(self, segments: Sequence[StoredSegment]) -> Copied:
        outcomes = await self._reader.read_once([Wanted(each) for each in segments])
        found = {at: data for at, data in enumerate(outcomes) if isinstance(data, bytes)}
        lacking = tuple(at for at in range(len(segments)) if at not in found)
        if not found:
            return Copied(lacking=lacking)
        pack, start = b"".join(found.values()), 0
        key = keys.table_tile(segments[0].table_id, name := digest(pack))
        for at, data in found.items():  # after naming it, so that the name is that of the right bytes
            if digest(pack[start : (start := start + len(data))]) != segments[at].digest:
                raise Changed(key)
        await self._store.put(key, pack, check=True)
        return Copied(tuple(found), lacking, pack=name)

    async def _copy(self, segment: StoredSegment) -> bool:
        """Does what a holder would. False if no holder sends the segment, and the store has it not."""
        store, key = self._store, keys.table_tile(segment.table_id, segment.digest)
        stored = await store.has(key)  # it waits out the store's outage, which says nothing about the holders
        if not (stored or segment.holders):
            return False
        [data] = await self._reader.read_once([Wanted(segment)])
        if not isinstance(data, bytes):
            try:
                data = await store.get_checked(key, segment.digest)
            except Corrupt:
                return False
        await store.put(key, data, check=True)
        return True


class OwnGateway:
    """The coordinator's side."""

    def __init__(self, folder: Path) -> None:
        self._socket = str(folder / SOCKET)

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        connector, timeout = aiohttp.UnixConnector(self._socket), aiohttp.ClientTimeout(DEADLINE_S)
        return aiohttp.ClientSession(connector=connector, timeout=timeout, raise_for_status=True)

    async def archive(self, request: Request) -> Copied:
        try:
            async with self._session.post(
                "http://gateway/archive", data=msgspec.msgpack.encode(request)
            ) as reply:
                return msgspec.msgpack.decode(await reply.read(), type=Copied)
        except (aiohttp.ClientError, OSError) as error:
            raise Unavailable(f"this node's gateway does not answer: {error!r}") from error
