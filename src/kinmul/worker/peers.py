"""The HTTP routes between workers, from both sides.

GET /chunks/COHORT/DIGEST[?wait][&rank=RANK][&along=DIGEST,...]
    200 with an input chunk as it is stored; 202 while this worker is still fetching it, so ask again, with
    `wait`; 404 if it cannot. It may add any of the chunks in `along`. A header then has the size of each of
    those, which is zero if it was left out.
POST /chunks/COHORT/DIGEST
    202: this worker is a home of that chunk, and now fetches it.
GET /kept/DIGEST
    204 if this worker has that chunk, and otherwise 404.
GET /pieces/JOB/PLAN/EPOCH/STRIPE/TILE/POINT/TASK[?rank=RANK]
    200 with a piece of a reply, whose tag and checksum are in a header; 202 while it is being made; 404 if
    the reply is gone.
GET /alive
    204.
GET /sample/SIZE
    200 with so many bytes, to test a link.
GET /store-traffic
    The bytes that this worker has sent to the store, and those that the store has confirmed.

A body that is asked for with a job's rank waits for its turn on the sender's link (`resources/link.py`).
The coordinators' calls come to the same port (`net/calls.py`).
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Collection, Mapping, Sequence
from http import HTTPStatus

import msgspec
from aiohttp import web

from kinmul.config import Config
from kinmul.data import chunks
from kinmul.errors import KinmulError, Unavailable
from kinmul.net import http, movers
from kinmul.net.bulk import BulkClient
from kinmul.net.policy import Attempt, Declined, Policy, Unreachable
from kinmul.protocol import tasks
from kinmul.protocol.replies import WHOLE, Piece, Tag
from kinmul.protocol.tasks import Address
from kinmul.store.client import Store
from kinmul.worker.resources.link import Link
from kinmul.worker.resources.room import Claim

COMING_S = 0.1  # a worker that is still fetching a chunk says so this often, or it would look frozen
COOL_DOWN_S = 5.0
IDLE_LINK_S = 0.02  # twice what a chunk takes at 1 Gbit/s
OFFER_S = 2.0
LONGEST_TURN_WAIT_S = 0.5  # of a body, so that its reader does not take this worker for frozen
PROBE_S = 5.0  # after which a probe is sent anew, since a broken link may have lost it
# A piece that has begun to come may take this many timeouts, and the time of its bytes at this rate.
TRICKLE_TIMEOUTS, SLOWEST_BYTES_S = 10, 1e6
LONGEST_PIECE_S = 90.0  # of those timeouts, so that its sender is named before the task is given up as hung
# Of one sample, and of all that a worker fetches for a probe. A link that only trickles does not carry one.
SAMPLE_BYTES, ALL_SAMPLES_BYTES = 1 << 20, 16 << 20
MAX_PIECES = 4096  # asked for at once; the tasks that a worker has in hand bound them
MOST_ALONG, MOST_ALONG_BYTES = 7, 8 << 20  # further chunks in a reply
_ALONG = "Kinmul-Along"
_PIECES = "Kinmul-Pieces"  # a `_Label` for each piece in the body. A sound worker sends one

Along = dict[str, chunks.Chunk | None]  # further chunks to ask for by their digests, and those that have come


class _Label(tasks.Message, frozen=True):
    """A `Piece`, with the size of its data in place of that."""

    tag: Tag
    checksum: int
    size: int
    digest: str = ""
    cpu_s: float = 0
    voucher: str = ""


_decode_labels = msgspec.json.Decoder(list[_Label]).decode


class StillComing(KinmulError):
    """Only the job's owner knows whether that piece should exist by now."""


def plain_paths(config: Config) -> tuple[str, ...]:
    """In a cluster without an authority of its own, pieces alone travel without TLS.

    That halves the cost of their bytes. A request for a piece is of no use once that task has ended, and what
    comes back is checked. See journal/tls-between-all-nodes.md.
    """
    return () if config.pool_tls else ("/pieces/",)


def endpoint(peer: Address) -> str:
    return f"{peer.host}:{peer.port}"


class Peers:
    """The other workers, as this one asks them."""

    def __init__(self, client: http.HttpClient, *, plain_pieces: bool = False) -> None:
        self._client, self._for_chunks = client, BulkClient(client.key, client.tls)
        self.down: frozenset[str] = frozenset()  # the names of those that answer no coordinator
        # One frozen peer can hold up every chunk on its way, so the bucket covers two tasks' transfers.
        # Fetches must not queue: two workers might each wait for a chunk that is in the other's queue.
        self.chunks = Policy(
            "peer",
            min_delay_s=0.05,
            idle_s=IDLE_LINK_S,
            burst=12,
            cool_down_s=COOL_DOWN_S,
            in_flight=http.MAX_ASKING,
        )
        self._offers = Policy("peer", min_delay_s=OFFER_S, in_flight=http.MAX_ASKING // 8)
        # These wait for products to end, so they must not take each other's places, or those of chunks.
        self._waiting = BulkClient(client.key, client.tls, bounded=False)
        self._for_pieces = BulkClient(client.key, None, bounded=False) if plain_pieces else self._waiting
        self._for_probes = client.unbounded()
        # The bucket covers the 44 spare points of the largest code, 256 of 300.
        self.pieces = Policy(
            "peer", min_delay_s=0.05, burst=64, cool_down_s=COOL_DOWN_S, in_flight=MAX_PIECES
        )
        # A systematic code's replies are asked for before they exist, so their latency is kept apart.
        self._coming = Policy("peer", min_delay_s=0.05, cool_down_s=COOL_DOWN_S, in_flight=MAX_PIECES)

    async def close(self) -> None:
        for client in self._client, self._for_chunks, self._waiting, self._for_pieces, self._for_probes:
            await client.close()

    def cool_down(self, peer: Address) -> None:
        for policy in (self.chunks, self.pieces):
            policy.cool_down(endpoint(peer))

    def is_cooling(self, peer: Address) -> bool:
        return any(policy.failed_at(endpoint(peer)) for policy in (self.chunks, self.pieces))

    async def chunk(
        self,
        attempt: Attempt,
        cohort: str,
        digest: str,
        silence_s: float,
        wait: bool,
        rank: float | None = None,
        along: Along | None = None,
    ) -> chunks.Chunk | None:
        """Returns the chunk once it has matched its digest, and fills in those of `along` that do.

        None while the peer is still fetching it. It says so at once, or with `wait` after `COMING_S`.
        """
        further = along or {}
        target = f"/chunks/{cohort}/{digest}{_query(rank, wait=wait, along=further)}"
        status, body, _ = await self._for_chunks.exchange(attempt, "GET", target, None, silence_s, cut=_cut)
        if status == HTTPStatus.ACCEPTED:
            return None
        if status != HTTPStatus.OK:
            raise Declined(f"HTTP {status}")
        digests = digest, *further
        chunk, *others = await movers.run(lambda: list(map(chunks.expand, body.join(), digests)))
        further.update(zip(further, others, strict=False))
        if not chunk:
            raise Declined("sent a chunk that fails its hash")
        return chunk

    async def keeps(self, peer: Address, digest: str) -> Address | None:
        """That peer, if it has this chunk already."""
        with contextlib.suppress(Unreachable):
            reply = await self._client.request(Attempt(endpoint(peer)), "GET", f"/kept/{digest}")
            return peer if reply.status == HTTPStatus.NO_CONTENT else None
        return None

    async def segment(self, peer: Address, job: str, digest: str, size: int) -> http.Bytes:
        """Unchecked. Raises `Unavailable` if the peer does not send it."""
        target = f"/segments/{job}/{digest}.0.{size}"
        with contextlib.suppress(Unreachable):
            reply = await self._waiting.request(Attempt(endpoint(peer)), "GET", target, None, PROBE_S)
            if reply.status == HTTPStatus.OK:
                return reply.body
        raise Unavailable(f"{peer.name} did not send the segment")

    async def probe(self, peer: Address) -> bool:
        """Whether it answers. This must not queue behind the chunks that are asked of it."""
        try:
            await self._for_probes.request(Attempt(endpoint(peer)), "GET", "/alive", None, PROBE_S)
        except Unreachable:
            return False
        return True

    async def reach(self, peers: Sequence[Address]) -> list[bool]:
        """Whether each of them sends a sample in time."""
        size = min(SAMPLE_BYTES, ALL_SAMPLES_BYTES // max(1, len(peers)))
        turns = asyncio.Semaphore(tasks.PROBES_AT_ONCE)

        async def sends(peer: Address) -> bool:
            with contextlib.suppress(Unreachable, TimeoutError):
                async with turns, asyncio.timeout(tasks.PROBE_S):
                    reply = await self._waiting.request(Attempt(endpoint(peer)), "GET", f"/sample/{size}")
                    return reply.status == HTTPStatus.OK
            return False

        return await asyncio.gather(*map(sends, peers))

    async def offer(self, home: Address, cohort: str, digest: str) -> bool:
        """Tells a home of a new chunk to fetch it. False if it may not have heard."""

        async def send(attempt: Attempt) -> http.Reply:
            if home.name in self.down:
                raise Declined("it is down")
            return await self._client.request(attempt, "POST", f"/chunks/{cohort}/{digest}")

        try:
            reply = await self._offers.call([endpoint(home)], send, timeout_s=OFFER_S)
        except Unavailable:
            return False
        return reply.status == HTTPStatus.ACCEPTED

    async def piece(
        self, peer: Address, tag: Tag, timeout_s: float, claim: Claim | None = None, rank: float | None = None
    ) -> list[Piece]:
        """Empty if it is gone. Raises `StillComing` if the peer keeps saying that it is coming.

        A `claim` takes room only once the piece exists. If there is none, the piece stays with its maker, and
        is asked for again when there is.

        Raises `Unavailable` if the peer is silent, or `msgspec.DecodeError` if the answer is unreadable.
        """
        has_room = claim.ask if claim else lambda _: True
        reply = await self._ask_for_piece(peer, tag, timeout_s, has_room, rank)
        if claim and reply.status == HTTPStatus.INSUFFICIENT_STORAGE:
            await claim.settled.wait()
            reply = await self._ask_for_piece(peer, tag, timeout_s, has_room, rank)
        if reply.status == HTTPStatus.ACCEPTED:
            raise StillComing(peer.name)
        return _unpack(reply) if reply.status == HTTPStatus.OK else []

    async def _ask_for_piece(
        self, peer: Address, tag: Tag, timeout_s: float, has_room: Callable[[int], bool], rank: float | None
    ) -> http.Reply:
        target = "/".join(["/pieces", *map(str, msgspec.structs.astuple(tag))]) + _query(rank)
        limit, waits_until = asyncio.timeout(None), time.monotonic() + tasks.COMING_S

        def begins(size: int) -> bool:
            if (room := has_room(size)) and limit.when() is None:
                allowed_s = min(TRICKLE_TIMEOUTS * timeout_s, LONGEST_PIECE_S) + size / SLOWEST_BYTES_S
                limit.reschedule(asyncio.get_running_loop().time() + allowed_s)
            return room

        async def send(attempt: Attempt) -> http.Reply:
            overdue = False  # when it asked: this process may have been paused before it read the answer
            while (
                reply := await self._for_pieces.request(attempt, "GET", target, has_room=begins)
            ).status == HTTPStatus.ACCEPTED:
                attempt.progress(postpone_backup=True)
                if overdue:
                    return reply
                overdue = time.monotonic() > waits_until
            if reply.status not in (HTTPStatus.OK, HTTPStatus.NOT_FOUND, HTTPStatus.INSUFFICIENT_STORAGE):
                raise Unreachable(f"HTTP {reply.status}")
            return reply

        try:
            policy = self._coming if tag.tile == WHOLE else self.pieces
            async with limit:
                return await policy.call([endpoint(peer)], send, timeout_s=timeout_s)
        except TimeoutError:
            self.cool_down(peer)
            raise Unavailable(f"{peer.name} sends only a trickle") from None
        except Unavailable:
            self.cool_down(peer)
            raise


def routes(
    chunk: Callable[[str, str, float], Awaitable[http.Bytes | None]],
    pieces: Callable[[Tag], Awaitable[list[Piece] | None]],
    store: Store,
    has: Callable[[str], bool] = lambda _: False,
    link: Link | None = None,
    along: Callable[[list[str]], Awaitable[tuple[list[int], http.Bytes]]] | None = None,
) -> dict[tuple[str, str], http.Handler]:
    """`chunk` takes the cohort, the digest and how long it may wait, and gives None if that is too short.

    `along` takes the digests of further chunks, and gives their sizes and their bytes end to end.
    """

    def in_turn(request: web.Request, reply: http.Reply) -> http.Reply:
        rank = request.query.get("rank")
        turn = link.turn(float(rank), most_s=LONGEST_TURN_WAIT_S) if link and rank else None
        return reply._replace(turn=turn)

    async def get_chunk(request: web.Request) -> http.Reply:
        path, wait_s = request.match_info, COMING_S * ("wait" in request.query)
        try:
            data = await chunk(path["cohort"], path["digest"], wait_s)
        except KinmulError:
            return http.Reply(HTTPStatus.NOT_FOUND)
        if data is None:
            return http.Reply(HTTPStatus.ACCEPTED)
        if not (along and "along" in request.query):
            return in_turn(request, http.Reply(HTTPStatus.OK, data))
        sizes, rest = await along(request.query["along"].split(",")[:MOST_ALONG])
        return in_turn(
            request, http.Reply(HTTPStatus.OK, data, {_ALONG: " ".join(map(str, sizes))}, rest=rest)
        )

    async def post_chunk(request: web.Request) -> http.Reply:
        if not has(request.match_info["digest"]):
            await get_chunk(request)
        return http.Reply(HTTPStatus.ACCEPTED)

    async def get_kept(request: web.Request) -> http.Reply:
        return http.Reply(
            HTTPStatus.NO_CONTENT if has(request.match_info["digest"]) else HTTPStatus.NOT_FOUND
        )

    async def get_piece(request: web.Request) -> http.Reply:
        job, plan, *numbers = (request.match_info[name] for name in Tag.__struct_fields__)
        if (answer := await pieces(Tag(job, plan, *map(int, numbers)))) is None:
            return http.Reply(HTTPStatus.ACCEPTED)
        return in_turn(request, _pack(answer)) if answer else http.Reply(HTTPStatus.NOT_FOUND)

    async def get_alive(_: web.Request) -> http.Reply:
        return http.Reply(HTTPStatus.NO_CONTENT)

    async def get_sample(request: web.Request) -> http.Reply:
        return http.Reply(HTTPStatus.OK, bytes(min(SAMPLE_BYTES, int(request.match_info["size"]))))

    async def get_traffic(_: web.Request) -> http.Reply:
        counts = {"bytes_sent": store.bytes_sent, "bytes_confirmed": store.bytes_confirmed}
        return http.Reply(HTTPStatus.OK, msgspec.json.encode(counts), {"Content-Type": "application/json"})

    return {
        ("GET", "/pieces/" + "/".join(f"{{{name}}}" for name in Tag.__struct_fields__)): get_piece,
        ("GET", "/chunks/{cohort}/{digest:[0-9a-f]{64}}"): get_chunk,
        ("GET", "/kept/{digest:[0-9a-f]{64}}"): get_kept,
        ("GET", "/alive"): get_alive,
        ("GET", "/sample/{size:[0-9]{1,9}}"): get_sample,
        ("GET", "/store-traffic"): get_traffic,
        ("POST", "/chunks/{cohort}/{digest:[0-9a-f]{64}}"): post_chunk,
    }


def _query(rank: float | None, *, wait: bool = False, along: Collection[str] = ()) -> str:
    parts = ["wait"] * wait + ([] if rank is None else [f"rank={rank:f}"])
    if along:
        parts.append("along=" + ",".join(along))
    return "?" * bool(parts) + "&".join(parts)


def _cut(size: int, headers: Mapping[str, str]) -> list[int]:
    """Returns the sizes of a reply's chunks. Raises `ValueError` if the header is damaged."""
    further = [int(each) for each in headers.get(_ALONG, "").split()]
    return [size - sum(further), *further]


def _pack(pieces: list[Piece]) -> http.Reply:
    described = msgspec.json.encode(
        [_Label(p.tag, p.checksum, len(p.data), p.digest, p.cpu_s, p.voucher) for p in pieces]
    )
    body = pieces[0].data if len(pieces) == 1 else b"".join(piece.data for piece in pieces)
    return http.Reply(HTTPStatus.OK, body, {_PIECES: described.decode()})


def _unpack(reply: http.Reply) -> list[Piece]:
    pieces, rest = [], memoryview(reply.body)
    for each in _decode_labels(reply.headers.get(_PIECES, "").encode(errors="replace")):
        pieces.append(
            Piece(each.tag, each.checksum, rest[: each.size], each.digest, each.cpu_s, each.voucher)
        )
        rest = rest[each.size :]
    return pieces
