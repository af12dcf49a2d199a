"""The route by which a gateway takes uploads.

PUT /uploads/UPLOAD/SAMPLES/MARKERS/CHUNK
    200 once the store has the chunk. 400 if the body is not such a chunk, or lacks the digest in its header;
    403 if it is too large; 404 if the upload has ended; 507 if there is no room; 503 to try again.
HEAD of the same
    200 with the proof that this is the gateway which the URL was signed for.
"""

import asyncio
import contextlib
from collections import defaultdict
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

# Chunks in memory. Each user has turns of their own, so that no user's stalled uploads hold up another's.
AT_ONCE_PER_USER = 32
LARGE_AT_ONCE = 2  # of all users: chunks of one sample of up to 128 MiB, once they have arrived
STALLED_S = 60.0  # an uploader who sends nothing for so long loses the connection
_STATUS = {"bad-input": 400, "unauthorized": 403, "not-found": 404, "no-room": 507}


class Receiver:
    def __init__(self, signer: Signer, intake: Intake, listener: Listener) -> None:
        self._signer, self._intake, self._listener = signer, intake, listener
        self._turns: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(AT_ONCE_PER_USER))
        self._large_turns: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._large = asyncio.Semaphore(LARGE_AT_ONCE)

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
        async with (self._large_turns if is_large else self._turns)[user]:
            try:
                body = await http.receive(request, STALLED_S)
            except (TimeoutError, ConnectionError):
                raise Unavailable("the body did not arrive") from None
            async with self._large if is_large else contextlib.nullcontext():
                await self._intake.take(upload, number, body, request.headers.get(DIGEST_HEADER))
