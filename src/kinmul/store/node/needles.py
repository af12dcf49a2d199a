"""Objects as SeaweedFS keeps them: the bytes are a needle in a volume, and the filer has the name.

They are written here, not through its S3 gateway, which takes the MD5 of every byte four times over.
"""

import json
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass
from http import HTTPStatus
from typing import Self
from urllib.parse import quote, unquote

import aiohttp
from xxhash import xxh3_64_hexdigest

from kinmul.errors import Unavailable
from kinmul.store.node.calls import CALL_S, Assignment, Attributes, Calls, Chunk, Entry

MAX_OBJECT_BYTES = 256 << 20  # the volume server's own limit


@dataclass(frozen=True)
class Needle:
    file_id: str
    key: str

    @property
    def label(self) -> str:
        """It is kept with the bytes, but outside their checksum, so it has one of its own."""
        text = f"{self.file_id}-{quote(self.key, safe='')}"
        return f"{xxh3_64_hexdigest(text.encode())}-{text}"

    @classmethod
    def labelled(cls, label: str) -> Self | None:
        """None if the label is damaged, or not ours."""
        file_id, _, key = label.partition("-")[2].partition("-")
        needle = cls(file_id, unquote(key))
        return needle if needle.label == label else None


class Needles:
    """It serves one run of SeaweedFS."""

    def __init__(self, calls: Calls, volume_server: str, bucket: str) -> None:
        self._calls = calls
        self._http = aiohttp.ClientSession(
            f"http://{volume_server}",
            connector=aiohttp.TCPConnector(limit=0),  # the intake bounds them
            timeout=aiohttp.ClientTimeout(sock_connect=CALL_S, sock_read=CALL_S),
        )
        self._root = f"/buckets/{bucket}"
        self._awaiting_name: set[str] = set()

    async def aclose(self) -> None:
        await self._http.close()
        await self._calls.close()

    async def put(self, key: str, size: int, pieces: AsyncIterator[bytes], *, exclusive: bool) -> bool:
        """Returns once bytes and name are on disk. False if `exclusive` and the key is taken."""
        if not size:
            return await self._name(key, [], exclusive=exclusive)
        assigned = await self._calls.assign(f"{self._root}/{key}", size)
        self._awaiting_name.add(assigned.file_id)
        try:
            await self._upload(assigned, key, size, pieces)
        except BaseException:
            self._awaiting_name.discard(assigned.file_id)
            raise
        # If this gets no answer the name may yet be recorded, so the needle goes on waiting.
        named = await self._name(key, [Chunk(assigned.file_id, size, time.time_ns())], exclusive=exclusive)
        self._awaiting_name.discard(assigned.file_id)
        if not named:
            await self._calls.free(assigned.file_id)
        return named

    async def free_if_nameless(self, needle: Needle) -> bool:
        """Asks what every reader asks. A needle that its own key does not lead to can never be read again."""
        if needle.file_id in self._awaiting_name:
            return False
        entry = await self._calls.look_up(*self._place(needle.key))
        if entry and any(chunk.file_id == needle.file_id for chunk in entry.chunks):
            return False
        await self._calls.free(needle.file_id)
        return True

    async def _upload(self, assigned: Assignment, key: str, size: int, pieces: AsyncIterator[bytes]) -> None:
        headers = {
            "Authorization": f"Bearer {assigned.auth}",
            "Content-Disposition": f'inline; filename="{Needle(assigned.file_id, key).label}"',
            "Content-Length": str(size),
            "Content-Type": "application/octet-stream",
        }
        try:
            # Not PUT, which aiohttp would try again with what is left of the pieces.
            async with self._http.post(f"/{assigned.file_id}", data=pieces, headers=headers) as response:
                answer = await response.read()
        except aiohttp.ClientError as error:
            raise Unavailable(f"the bytes of {key} were not stored: {error}") from error
        if response.status != HTTPStatus.CREATED or json.loads(answer).get("size") != size:
            raise Unavailable(f"the volume server did not store {key}: {answer[:200]!r}")

    async def _name(self, key: str, chunks: list[Chunk], *, exclusive: bool) -> bool:
        directory, name = self._place(key)
        attributes = Attributes(sum(chunk.size for chunk in chunks), int(time.time()))
        return await self._calls.create(directory, Entry(name, chunks, attributes), exclusive=exclusive)

    def _place(self, key: str) -> tuple[str, str]:
        directory, _, name = f"{self._root}/{key}".rpartition("/")
        return directory, name
