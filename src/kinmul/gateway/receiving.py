"""The route by which a gateway takes uploads.

PUT /uploads/UPLOAD/SAMPLES/MARKERS/CHUNK
    200 once the store has the chunk. 400 if the body is not such a chunk, or lacks the digest in its header;
    403 if it is too large; 404 if the upload has ended; 424 if the store denies it; 507 if there is no room;
    503 to try again.
HEAD of the same
    200 with the proof that this is the gateway which the URL was signed for.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator
from http import HTTPStatus

from aiohttp import web

from kinmul.data import chunks
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.gateway.signing import Signer
from kinmul.gateway.uploading import Intake
from kinmul.ledger.records.upload_chunks import Upload
from kinmul.net import http
from kinmul.net.listener import Listener
from kinmul.net.proof import PROOF_HEADER
from kinmul.protocol.models import DIGEST_HEADER
from kinmul.store.client import Denied

# Chunks in memory. Each user has turns of their own, so that no user's stalled uploads hold up another's.
AT_ONCE_PER_USER = 32
AT_ONCE, LARGE_AT_ONCE = 128, 2  # of all users. A large chunk is one sample, of up to 128 MiB
PROMPT_S = 0.25
STALLED_S = 60.0  # an uploader who sends nothing for so long loses the connection
_STATUS = {"bad-input": 400, "unauthorized": 403, "not-found": 404, "no-room": 507}


class Receiver:
    def __init__(self, signer: Signer, intake: Intake, listener: Listener) -> None:
        self._signer, self._intake, self._listener = signer, intake, listener
        self._turns: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(AT_ONCE_PER_USER))
        self._large_turns: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._places, self._large_places = asyncio.Semaphore(AT_ONCE), asyncio.Semaphore(LARGE_AT_ONCE)

    def routes(self) -> list[web.RouteDef]:
        path = "/uploads/{upload}/{samples}/{markers}/{chunk}"
        return [web.put(path, self._serve), web.head(path, self._serve)]

    async def _serve(self, request: web.Request) -> web.Response:
        try:
            if (user := self._signer.user_of(request.path, request.query)) is None:
                raise Refused("unauthorized", "this URL is wrong or expired, or its gateway has restarted")
            with self._listener.serving(request.get_extra_info("peername"), user):
                if request.method == "HEAD":
                    proof = self._signer.proof(request.query["signature"])
                    return web.Response(headers={PROOF_HEADER: proof, "Cache-Control": "no-store"})
                await self._take(request, user)
            return web.Response()
        except Denied as denial:  # a 403 would only have the uploader ask for a new URL
            return web.Response(status=HTTPStatus.FAILED_DEPENDENCY, text=denial.message)
        except Refused as refusal:
            return web.Response(status=_STATUS[refusal.reason], text=refusal.message)
        except (Unavailable, Corrupt) as error:
            return web.Response(status=HTTPStatus.SERVICE_UNAVAILABLE, text=str(error))

    async def _take(self, request: web.Request, user: str) -> None:
        path = request.match_info
        upload, number = (
            Upload(user, path["upload"], int(path["samples"]), int(path["markers"])),
            int(path["chunk"]),
        )
        size = chunks.chunk_bytes(upload.samples, upload.markers, number)
        if not 0 < (request.content_length or 0) <= size:
            raise Refused(
                "unauthorized", f"this URL takes a body that states its length, of at most {size:,} bytes"
            )
        is_large = size > chunks.CHUNK_BYTES
        turns, places = (self._large_turns, self._large_places) if is_large else (self._turns, self._places)
        async with turns[user], _received(request, places) as body:
            await self._intake.take(upload, number, body, request.headers.get(DIGEST_HEADER))


@contextlib.asynccontextmanager
async def _received(request: web.Request, places: asyncio.Semaphore) -> AsyncIterator[bytes]:
    """The body, with one of the `places`. It is left unread until there is one, as when the store is slow.

    A body that is slow to come gives up its place meanwhile, so that nobody can hold them all.
    """
    reading: asyncio.Task[bytes] | None = None
    try:
        async with places:
            reading = asyncio.create_task(_read(request))
            if (await asyncio.wait([reading], timeout=PROMPT_S))[0]:
                yield reading.result()
                return
        body = await reading
        async with places:
            yield body
    finally:
        if reading:
            reading.cancel()


async def _read(request: web.Request) -> bytes:
    try:
        return await http.receive(request, STALLED_S)
    except (TimeoutError, ConnectionError):
        raise Unavailable("the body did not arrive") from None
