"""Objects as SeaweedFS keeps them: the bytes are a needle in a volume, and the filer has the name.

They are written here, not through its S3 gateway, which takes the MD5 of every byte four times over.
"""

import json
import time
from collections.abc import AsyncIterator, Sequence
from http import HTTPStatus

import aiohttp

from kinmul.errors import Unavailable
from kinmul.store.node.calls import CALL_S, Calls, Chunk
from kinmul.store.node.labels import Label
from kinmul.store.node.tally import NEVER, IntakeTally

MAX_OBJECT_BYTES = 256 << 20  # the volume server's own limit


class Needles:
    def __init__(self, calls: Calls, volume_http: str, tally: IntakeTally) -> None:
        self._calls = calls
        self._http = aiohttp.ClientSession(
            f"http://{volume_http}",
            connector=aiohttp.TCPConnector(limit=0),  # the intake bounds them
            timeout=aiohttp.ClientTimeout(sock_connect=CALL_S, sock_read=CALL_S),
        )
        self._tally = tally
        self._under_way: set[Label] = set()
        self._in_doubt_since_ns = NEVER

    async def aclose(self) -> None:
        await self._http.close()

    async def put(self, key: str, size: int, pieces: Sequence[bytes], *, exclusive: bool) -> bool:
        """Returns once bytes and name are on disk. False if `exclusive` and the key is taken."""
        if not size:
            return await self._calls.name(key, [], exclusive=exclusive)
        assigned = await self._calls.assign(key, size)
        label = Label(time.time_ns(), assigned.file_id, key)
        self._under_way.add(label)
        self._hold_off_the_sweep()
        try:
            await self._upload(label, assigned.auth, size, pieces)
            return await self._name(label, size, exclusive=exclusive)
        finally:
            self._under_way.remove(label)
            self._hold_off_the_sweep()

    def _hold_off_the_sweep(self) -> None:
        began = (label.began_ns for label in self._under_way)
        self._tally.awaiting_name_since_ns = min([self._in_doubt_since_ns, *began])

    async def _upload(self, label: Label, token: str, size: int, pieces: Sequence[bytes]) -> None:
        headers = {
            "Authorization": f"Bearer {token}",
            "Content-Disposition": f'inline; filename="{label}"',
            "Content-Length": str(size),
            "Content-Type": "application/octet-stream",
        }
        try:
            # Not PUT, which aiohttp would try again with what is left of the pieces.
            async with self._http.post(
                f"/{label.file_id}", data=_one_by_one(pieces), headers=headers
            ) as response:
                answer = await response.read()
        except aiohttp.ClientError as error:
            raise Unavailable(f"the bytes of {label.key} were not stored: {error}") from error
        if response.status != HTTPStatus.CREATED or json.loads(answer).get("size") != size:
            raise Unavailable(f"the volume server did not store {label.key}: {answer[:200]!r}")

    async def _name(self, label: Label, size: int, *, exclusive: bool) -> bool:
        chunk = Chunk(label.file_id, size, label.began_ns)
        try:
            named = await self._calls.name(label.key, [chunk], exclusive=exclusive)
        except BaseException:  # the name may yet be recorded, for as long as this filer runs
            self._in_doubt_since_ns = min(self._in_doubt_since_ns, label.began_ns)
            raise
        if not named:
            await self._calls.free(label.file_id)
        return named


async def _one_by_one(pieces: Sequence[bytes]) -> AsyncIterator[bytes]:
    """Joining them would be one more copy."""
    for piece in pieces:
        yield piece
