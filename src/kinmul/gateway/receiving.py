"""The route by which a gateway takes uploads.

PUT /uploads/UPLOAD/SAMPLES/MARKERS/CHUNK
    200 once the store has the chunk. 400 if the body is not such a chunk, or lacks the digest in its header;
    403 if it is too large; 404 if the upload has ended; 424 if the store denies it; 507 if there is no room;
    503 to try again. It may bring further chunks, as `protocol/runs.py` says.
HEAD of the same
    200 with the proof that this is the gateway which the URL was signed for.
"""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import AsyncIterator
from http import HTTPStatus
from itertools import accumulate, pairwise
from urllib.parse import parse_qsl

from aiohttp import web

from kinmul.data import chunks
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.gateway.signing import Signer, chunk_path
from kinmul.gateway.uploading import Intake, Sent
from kinmul.ledger.records.upload_chunks import Upload
from kinmul.net import http
from kinmul.net.listener import Listener
from kinmul.net.proof import PROOF_HEADER
from kinmul.protocol import runs
from kinmul.protocol.models import DIGEST_HEADER
from kinmul.store.client import Denied

# Requests in memory, of each user and of all. So no user's stalled uploads hold up another's.
AT_ONCE_PER_USER, AT_ONCE = 32, 128
RUNS_PER_USER, RUNS_AT_ONCE = 8, 16
LARGE_PER_USER, LARGE_AT_ONCE = 1, 2  # a large chunk is one sample, of up to 128 MiB
PROMPT_S = 0.25
STALLED_S = 60.0  # an uploader who sends nothing for so long loses the connection
_STATUS = {"bad-input": 400, "unauthorized": 403, "not-found": 404, "no-room": 507}
_WRONG_URL = "this URL is wrong or expired, or its gateway has restarted"


class _Lane:
    """Bounds the requests of one size."""

    def __init__(self, per_user: int, of_all: int) -> None:
        self.turns: dict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(per_user))
        self.places = asyncio.Semaphore(of_all)


class Receiver:
    def __init__(self, signer: Signer, intake: Intake, listener: Listener) -> None:
        self._signer, self._intake, self._listener = signer, intake, listener
        self._usual, self._runs = _Lane(AT_ONCE_PER_USER, AT_ONCE), _Lane(RUNS_PER_USER, RUNS_AT_ONCE)
        self._large = _Lane(LARGE_PER_USER, LARGE_AT_ONCE)

    def routes(self) -> list[web.RouteDef]:
        path = "/uploads/{upload}/{samples}/{markers}/{chunk}"
        return [web.put(path, self._serve), web.head(path, self._serve)]

    async def _serve(self, request: web.Request) -> web.Response:
        try:
            if (user := self._signer.user_of(request.path, request.query)) is None:
                raise Refused("unauthorized", _WRONG_URL)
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
        path, further = request.match_info, runs.read(request.headers.get(runs.HEADER, ""))
        upload = Upload(user, path["upload"], int(path["samples"]), int(path["markers"]))
        for each in further:
            signed = chunk_path(upload.id, upload.samples, upload.markers, each.chunk)
            if self._signer.user_of(signed, dict(parse_qsl(each.query))) != user:
                raise Refused("unauthorized", _WRONG_URL)
        numbers = [int(path["chunk"]), *(each.chunk for each in further)]
        sent = [(request.content_length or 0) - sum(each.size for each in further)]
        sent += [each.size for each in further]
        sizes = [chunks.chunk_bytes(upload.samples, upload.markers, number) for number in numbers]
        for size, given in zip(sizes, sent, strict=True):
            if not 0 < given <= size:
                raise Refused(
                    "unauthorized", f"this URL takes a body that states its length, of at most {size:,} bytes"
                )
        if further and (len(sizes) > runs.MOST_CHUNKS or sum(sizes) > runs.MOST_BYTES):
            most = f"{runs.MOST_CHUNKS} chunks and {runs.MOST_BYTES:,} bytes"
            raise Refused("unauthorized", f"a request takes at most {most}")
        lane = self._runs if further else self._large if sizes[0] > chunks.CHUNK_BYTES else self._usual
        claimed = [request.headers.get(DIGEST_HEADER), *(each.digest for each in further)]
        async with lane.turns[user], _received(request, lane.places) as body:
            parts = (memoryview(body)[start:end] for start, end in pairwise(accumulate(sent, initial=0)))
            await self._intake.take(upload, list(map(Sent, numbers, parts, claimed)))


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
