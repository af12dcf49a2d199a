"""Answers S3's requests to get, put, copy, list and delete objects. Bodies pass through piece by piece."""

import asyncio
import base64
import contextlib
import errno
import hashlib
import logging
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from email.utils import formatdate
from functools import partial
from typing import TypeVar
from urllib.parse import unquote

from aiohttp import web

from kinmul.bundled.folder import messages
from kinmul.bundled.folder.access import Access
from kinmul.bundled.folder.files import PIECE, Reader
from kinmul.bundled.folder.messages import Refusal
from kinmul.bundled.folder.objects import Draft, NoSuchKey, Objects
from kinmul.bundled.folder.room import Room
from kinmul.net.listener import Listener
from kinmul.store.keys import MARKS

log = logging.getLogger(__name__)

T = TypeVar("T")

READERS, WRITERS = 16, 32  # threads. They are apart so that no read waits behind writes that are being synced
PAGE = 1000
LATER_PAGE = 10_000  # unless the caller names a size. Each page reads and sorts its whole folder again
TICK_S, SILENT_TICKS = 30, 4  # for a silent caller. Ticks are counted, since this node may be paused
_LISTING = {
    "list-type",
    "prefix",
    "delimiter",
    "start-after",
    "continuation-token",
    "max-keys",
    "encoding-type",
}
_SIGNING = {
    f"X-Amz-{x}" for x in ("Algorithm", "Credential", "Date", "Expires", "SignedHeaders", "Signature")
}
_CORS = {"Access-Control-Allow-Origin": "*", "Access-Control-Expose-Headers": "*"}
_PREFLIGHT = {"Access-Control-Allow-Methods": "GET, HEAD, PUT", "Access-Control-Allow-Headers": "*"}
_ROTTED = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)


class _Exchange:
    """One request: its body as it arrives, and for how long the caller has kept us waiting."""

    def __init__(self, request: web.BaseRequest) -> None:
        self.request, self.left = request, request.content_length or 0
        self.headers = {name.lower(): value for name, value in request.headers.items()}
        self.silent_ticks: int | None = None  # None while it is the caller who waits
        self._invited = "expect" not in self.headers
        self._hashes = {}
        if len(sha256 := self.headers.get("x-amz-content-sha256", "")) == 64:
            self._hashes[hashlib.sha256()] = bytes.fromhex(sha256)
        if md5 := self.headers.get("content-md5"):
            self._hashes[hashlib.md5(usedforsecurity=False)] = base64.b64decode(md5)

    async def piece(self) -> bytes:
        """The next piece of the body. The last is given only if the whole has the hashes that it claims."""
        if not self._invited:
            self._invited = True
            await self.request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        parts, rest = [], max(0, self.left - PIECE)
        while self.left > rest:
            self.silent_ticks = 0
            if not (part := await self.request.content.read(self.left - rest)):
                raise ConnectionResetError
            parts.append(part)
            self.left -= len(part)
        self.silent_ticks, piece = None, b"".join(parts)
        for hashed, claimed in self._hashes.items():
            hashed.update(piece)
            if not self.left and hashed.digest() != claimed:
                raise Refusal(400, "BadDigest", "The body does not have the hash that its header gives")
        return piece

    async def skip_body(self) -> None:
        """Most callers read no answer before they have sent everything."""
        self._hashes.clear()
        while self.left and self._invited:
            await self.piece()


class Gateway:
    def __init__(self, bucket: str, objects: Objects, room: Room, access: Access, listener: Listener) -> None:
        self._bucket, self._objects, self._room = bucket, objects, room
        self._access, self._listener = access, listener
        self._readers, self._writers = ThreadPoolExecutor(READERS), ThreadPoolExecutor(WRITERS)
        self._open: set[_Exchange] = set()

    async def answer(self, request: web.BaseRequest) -> web.StreamResponse:
        if request.method == "OPTIONS":  # a browser's preflight is not signed
            return _last(web.Response(headers=_CORS | _PREFLIGHT))
        try:
            exchange = _Exchange(request)
            self._access.require(request.method, request.raw_path, request.query, exchange.headers)
            if "transfer-encoding" in exchange.headers:
                raise Refusal(411, "MissingContentLength", "A body must state its length")
        except (Refusal, ValueError) as error:
            return _last(_failure(error))
        self._listener.vouch_for(request.get_extra_info("peername"))
        self._open.add(exchange)
        try:
            return await self._obey(exchange)
        except (Refusal, NoSuchKey, ValueError, OSError) as error:
            with contextlib.suppress(OSError):
                await exchange.skip_body()
            return _last(_failure(error)) if exchange.left else _failure(error)
        finally:
            self._open.remove(exchange)

    async def end_silent_exchanges(self) -> None:
        """Runs for ever. A lost machine's half of an upload would otherwise stay on the disk."""
        while True:
            await asyncio.sleep(TICK_S)
            for each in self._open:
                if each.silent_ticks is not None:
                    each.silent_ticks += 1
                    if each.silent_ticks > SILENT_TICKS and each.request.transport:
                        each.request.transport.abort()

    async def _obey(self, exchange: _Exchange) -> web.StreamResponse:
        request = exchange.request
        key, options = self._key_of(request.raw_path.partition("?")[0]), request.query.keys() - _SIGNING
        match request.method:
            case "GET" | "HEAD" if key and not options:
                return await self._get(exchange, key)
            case "PUT" if key and not options:
                return await self._put(exchange, key)
            case "DELETE" if key and not options:
                await _on(self._writers, self._objects.delete, [key])
                return web.Response(status=204)
            case "POST" if not key and options == {"delete"}:
                keys = messages.keys_to_delete(await exchange.piece())
                await _on(self._writers, self._objects.delete, keys)
                return _document(messages.deleted(keys))
            case "GET" if not key and "list-type" in options and options <= _LISTING:
                return _document(await _on(self._readers, self._page, request.query))
            case "GET" if not key and options == {"versioning"}:
                return _document("<VersioningConfiguration/>")
        raise Refusal(403, "AccessDenied", "This store only gets, puts, copies, lists and deletes objects")

    def _key_of(self, path: str) -> str:
        bucket, _, key = unquote(path).removeprefix("/").partition("/")
        if bucket != self._bucket:
            raise Refusal(403, "AccessDenied", "This store has another bucket")
        return key

    def _page(self, query: Mapping[str, str]) -> str:
        prefix, after = query.get("prefix", ""), query.get("continuation-token", query.get("start-after", ""))
        most = max(1, min(PAGE, int(query.get("max-keys", PAGE))))
        if "continuation-token" in query and "max-keys" not in query:
            most = LATER_PAGE
        return messages.page(self._objects.listing(prefix, after), prefix, query.get("delimiter", ""), most)

    async def _get(self, exchange: _Exchange, key: str) -> web.StreamResponse:
        with contextlib.ExitStack() as stack:

            def begin(wait: bool) -> tuple[Reader, tuple[int, int] | None, memoryview]:
                reader = stack.enter_context(contextlib.closing(self._objects.open(key, wait)))
                part = messages.byte_range(exchange.headers.get("range", ""), reader.size)
                return reader, part, reader.piece(*part or (0, reader.size), wait)

            reader, part, piece = await self._read(begin)
            start, end = part or (0, reader.size)
            headers = _CORS | {
                "Accept-Ranges": "bytes",
                "Content-Type": "application/octet-stream",
                "Content-Length": str(end - start),
                "ETag": messages.etag(reader.tag),
                "Last-Modified": formatdate(reader.status.st_mtime, usegmt=True),
            }
            if part:
                headers["Content-Range"] = f"bytes {start}-{end - 1}/{reader.size}"
            if len(piece) == end - start or exchange.request.method == "HEAD":
                return web.Response(status=206 if part else 200, body=bytes(piece), headers=headers)
            response = web.StreamResponse(status=206 if part else 200, headers=headers)
            try:
                await response.prepare(exchange.request)
                while True:
                    exchange.silent_ticks = 0
                    await response.write(piece)
                    exchange.silent_ticks = None
                    if (start := start + len(piece)) == end:
                        return response
                    await asyncio.sleep(0)  # or a fast reader would keep the others waiting
                    piece = await self._read(partial(reader.piece, start, end))
            except OSError as error:  # the status has been sent, so the body is cut short
                _refusal(error)
                return _last(response)

    async def _read(self, work: Callable[[bool], T]) -> T:
        """Reads here if all is in memory. Handing that to a thread would cost more than doing it."""
        try:
            return work(False)
        except BlockingIOError:
            return await _on(self._readers, work, True)

    async def _put(self, exchange: _Exchange, key: str) -> web.Response:
        replace = exchange.headers.get("if-none-match") != "*"
        if source := exchange.headers.get("x-amz-copy-source"):
            tag = await _on(self._writers, self._copy, self._key_of(source), key, replace)
            return _document(messages.copied(tag))
        draft: Draft | None = None

        def write(piece: bytes) -> str | None:
            nonlocal draft
            # A full store still witnesses changes, such as the deletions that make room.
            self._room.admit_more() if draft or key.startswith(MARKS) else self._room.admit()
            draft = draft or self._objects.draft(key)
            draft.write(piece)
            if exchange.left:
                return None
            with contextlib.closing(draft) as whole:
                draft = None
                return self._objects.commit(whole, replace=replace)

        try:
            while not (written := await _on(self._writers, write, await exchange.piece())):
                pass
        finally:
            if draft:
                await _on(self._writers, draft.close)
        return web.Response(headers=_CORS | {"ETag": messages.etag(written)})

    def _copy(self, source: str, key: str, replace: bool) -> str:
        self._room.admit()
        with contextlib.closing(self._objects.open(source)) as reader:
            return self._objects.put(key, reader.pieces(), replace=replace)


def _on(threads: ThreadPoolExecutor, work: Callable[..., T], *arguments: object) -> asyncio.Future[T]:
    return asyncio.get_running_loop().run_in_executor(threads, work, *arguments)


def _document(text: str, status: int = 200) -> web.Response:
    return web.Response(status=status, body=text.encode(), content_type="application/xml", headers=_CORS)


def _last(response: web.StreamResponse) -> web.StreamResponse:
    response.force_close()
    return response


def _failure(error: Exception) -> web.Response:
    refusal = _refusal(error)
    return _document(refusal.document, refusal.status)


def _refusal(error: Exception) -> Refusal:
    """Puts an error in S3's terms, and logs it if it is the disk's. Only a 500 or a 404 blames the object."""
    match error:
        case Refusal():
            return error
        case NoSuchKey():
            return Refusal(404, "NoSuchKey", "The specified key does not exist")
        case FileExistsError():
            return Refusal(412, "PreconditionFailed", "The object exists")
        case ValueError():
            return Refusal(400, "InvalidArgument", "The key or a parameter is not valid")
        case ConnectionError():
            return Refusal(503, "ServiceUnavailable", "A connection was lost")
        case OSError(errno=errno.ENOSPC | errno.EDQUOT):
            return Refusal(507, "QuotaExceeded", "The store is full")
    log.error("the disk failed a request: %s", error)
    if isinstance(error, OSError) and error.errno in _ROTTED:
        return Refusal(500, "InternalError", "The object is damaged")
    return Refusal(503, "ServiceUnavailable", "The store cannot use its disk")
