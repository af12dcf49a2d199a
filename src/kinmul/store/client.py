"""One bucket of any S3, behind one or more equivalent endpoints. Replication and repair are the store's job.

A key of data ends in the digest of its bytes. So every write is safe to repeat, and there are no
versions to reconcile.
"""

import asyncio
import contextlib
import hashlib
import os
import random
import re
import secrets
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterator, Sequence
from functools import lru_cache, partial
from typing import Literal, TypeVar

import obstore
from obstore.exceptions import AlreadyExistsError, BaseError
from obstore.store import S3Store
from xxhash import xxh3_128_hexdigest

from kinmul.config import MIB, Config
from kinmul.data import chunks
from kinmul.errors import Corrupt, Refused, Unavailable
from kinmul.net import s3_errors
from kinmul.net.policy import POLL_S, Attempt, Policy, TryAgain, Unreachable
from kinmul.store import credentials
from kinmul.store.connection import KEPT, connect, near_endpoints
from kinmul.store.keys import PROBES, digest_of, holds, places_of

# obstore otherwise starts a thread for every core, in each of the hundreds of workers on a machine.
os.environ.setdefault("TOKIO_WORKER_THREADS", "2")

T = TypeVar("T")
Data = bytes | bytearray | memoryview
Mode = Literal["create", "overwrite"]

DEADLINE_S = 60
MIN_HEDGE_DELAY_S = 0.1  # an idle store answers in tens of milliseconds
# obstore cannot report a write's progress, so a write is given the time that it would take at this rate.
# It is what 1 GB/s leaves each of the 16 writes that 1,000 workers may have in flight.
SLOWEST_BYTES_S = 62_500
# A healthy endpoint can hang on a frozen server behind it, and so can the next attempt, until the store has
# noticed. So a request may be retried once it has been silent for this share of its deadline.
SILENT_SHARE = 1 / 8
ATTEMPTS_PER_ENDPOINT = 3  # that may be open at once; each may reach another server behind it
WRITES_AT_ONCE = 16
DELETE_BATCH = 100
LAST_TRY_SHARE = 1 / 3  # of the deadline, for an object that could not be read although others can
# Keys that are looked up to show that every part of the store serves, and the time for all of them. They
# miss a given one of the bundled Ceph's 32 placement groups with a chance of (31/32)^128, which is 2%.
LOOKUPS, LOOKUPS_S = 128, 5.0
GIVEN_UP_S = 30.0  # for which an input chunk is not tried again, so that its job hears the same from all
PROBE = f"{PROBES}health"
_STATUS = re.compile(r"status code: (\d{3}) ")
# MinIO answers 503 SlowDownRead if it has too few sound parts of an object. Throttling is SlowDown.
_BROKEN = ("<Code>InternalError<", "IncompleteBody", "<Code>SlowDownRead<")


class Missing(Corrupt):
    """Nothing is stored under the key."""


class Mismatch(Corrupt):
    """The store returned the object without an error, but it has another digest."""


class Changed(Unavailable):
    """The writer's own buffer no longer has its digest, and the store may hold those bytes."""

    def __init__(self, key: str) -> None:
        super().__init__(f"{key} changed in a machine's memory before it was stored; try again")


class GivenUp(Corrupt):
    """The store keeps failing at this object alone. Unlike one that is missing, it may yet come back."""


class Denied(Refused):
    """The bucket's policy forbids the request."""

    def __init__(self) -> None:
        advice = "ask the operator to check the bucket's policy, and to run `kinmul doctor`"
        super().__init__("unauthorized", f"the store denied the upload (AccessDenied); {advice}")


class Broken(TryAgain):
    """The endpoint tried to send the object and failed: it reported an error, or cut the body short."""


class Exists(TryAgain):
    """A write that was to create an object has found one there."""


class NotNow(TryAgain):
    """The endpoint declined the request, as when it throttles a prefix. The object may well be sound."""


class _TooShort(TryAgain):
    """The object ends before the bytes that were asked for."""


class Bucket:
    """Single requests to one endpoint, signed with the store's key. Each raises what `failure` returns."""

    def __init__(self, s3: S3Store) -> None:
        self.s3 = s3

    async def download(self, attempt: Attempt, key: str, size: int | None = None) -> bytes:
        with _translating(key):
            response = await obstore.get_async(self.s3, key)
            require_size(key, response.meta["size"], size)
            parts = []
            async for part in response.stream(MIB // 4):
                parts.append(part)
                attempt.progress()
            return b"".join(parts)

    async def part(self, key: str, start: int, end: int) -> bytes:
        with _translating(key):
            return bytes(await obstore.get_range_async(self.s3, key, start=start, end=end))

    async def write(self, key: str, data: Data, mode: Mode) -> str | None:
        """Returns the object's ETag."""
        try:
            return (await obstore.put_async(self.s3, key, data, mode=mode, use_multipart=False))["e_tag"]
        except AlreadyExistsError:
            raise Exists(f"{key} was being written by another") from None  # the next attempt reads it
        except BaseError as error:
            if mode == "overwrite" or "501 Not Implemented" not in str(error):
                raise
            return await self.write(key, data, "overwrite")  # this S3 has no conditional writes


class Store:
    """Use it from one event loop. A call that makes no progress for `deadline_s` raises `Unavailable`."""

    def __init__(
        self,
        config: Config,
        *,
        deadline_s: float = DEADLINE_S,
        endpoints: Sequence[str] = (),
        for_uploads: bool = False,
    ) -> None:
        """With `for_uploads` a denial is not waited out, since a user waits: it raises `Denied`."""
        self._for_uploads = for_uploads
        self.bytes_sent = 0  # the bodies of all writes that were begun, repeats included
        self.bytes_confirmed = 0  # of those, each object once, when its `put` has succeeded
        self.cluster_id = config.cluster_id
        self.config, self._deadline_s = config, deadline_s
        self._endpoints = list(endpoints or config.store_urls)
        # The one on this machine is asked first. That spares the link, and it is not lost without its caller.
        self._near = near_endpoints(config)
        self._is_folder = not (config.external.store_urls or config.runs_ceph)
        self._may_be_seaweed = bool(config.external.store_urls)
        self._obeys_conditions = not config.external.store_urls  # another might replace a sound object
        # A folder stays until its prefix is deleted, and a listing can have 1,000 keys, so it is made once.
        self._listed: deque[str] = deque(maxlen=256)
        self._given_up_until: dict[str, float] = {}
        kept = WRITES_AT_ONCE if for_uploads else KEPT
        self._connect = lru_cache(len(self._endpoints))(partial(connect, config, kept=kept))
        policy = partial(Policy, "endpoint of the store", min_delay_s=MIN_HEDGE_DELAY_S)
        # A gateway with a copy of its own may be the only one that does not wait for a frozen server.
        self._reads, self._listings = policy(ask_all_first=True), policy()
        self._writes = policy(in_flight=WRITES_AT_ONCE)

    async def put(self, key: str, data: Data, *, check: bool = False, checksum: str = "") -> None:
        """Returns once the store has confirmed the object. Raises `Refused` if the store is full.

        An object that matches the digest in its key is left alone. So work that is repeated sends nothing
        again, and a faulty writer cannot replace a sound object.

        With `check` it also makes sure that the store has bytes with the key's digest, or these very bytes if
        the key has none. It raises `Changed` if `data` has changed since the caller hashed it. Whatever
        will be called stored must be written so.

        `checksum` is for an object that is probably new. It is `checksum_of(data)`, taken before the caller
        tested the digest. Then nothing is hashed again, and a bundled store is not asked for it first.
        """
        sent, sending = False, 0

        async def write(bucket: Bucket, attempt: Attempt) -> None:
            if checksum and not sent and self._obeys_conditions:
                with contextlib.suppress(Exists):
                    await send(bucket, attempt, "create")
                    return
            if mode := await _write_mode(bucket, attempt, key, data, check=check):
                await send(bucket, attempt, mode)
            elif self._may_be_seaweed:
                await _restore_folder(bucket, key)

        async def send(bucket: Bucket, attempt: Attempt, mode: Mode) -> None:
            nonlocal sent, sending
            slow = time.monotonic() - attempt.began > attempt.hedge_delay_s
            while slow and sending:  # this endpoint is slow too, so wait for the attempt that is sending
                await asyncio.sleep(POLL_S)
            sending += 1
            try:
                if sent or self._writes.failed_at(attempt.endpoint):  # one byte shows if writes work again
                    await bucket.write(PROBE, b"?", "overwrite")
                sent, self.bytes_sent = True, self.bytes_sent + len(data)
                etag = await bucket.write(key, data, mode)
            finally:
                sending -= 1
            if check and not await _arrived(bucket, attempt, key, data, etag, checksum):
                raise TryAgain(f"{key} was damaged on its way")  # the next attempt replaces it
            folder = key.rpartition("/")[0]
            if self._may_be_seaweed and not (key.startswith(PROBES) or folder in self._listed):
                await _restore_folder(bucket, key)
                self._listed.append(folder)

        await self._call(self._writes, key, write, len(data) / SLOWEST_BYTES_S)
        self.bytes_confirmed += len(data) * sent

    async def get(self, key: str) -> bytes:
        return await self._call(self._reads, key, partial(self._read, key=key))

    async def get_range(self, key: str, start: int, end: int) -> bytes:
        """These bytes of an object, or fewer if it is too short. The caller checks them."""

        async def read(bucket: Bucket, _: Attempt) -> bytes:
            try:
                return await bucket.part(key, start, end)
            except (Broken, _TooShort) as error:
                raise Mismatch(key) from error

        with contextlib.suppress(Mismatch):
            return await self._call(self._reads, key, read)
        return (await self._read_or_give_up(key, None, None))[
            start:end
        ]  # which tells rot from a passing fault

    async def has(self, key: str) -> bool:
        """Whether the first byte of an object can be read. A HEAD would succeed on its name alone."""

        async def look(bucket: Bucket, _: Attempt) -> bool:
            for place in places_of(key):
                with contextlib.suppress(Missing, Broken):
                    await bucket.part(place, 0, 1)
                    return True
            return False

        return await self._call(self._listings, key, look)

    async def get_checked(self, key: str, digest: str) -> bytes:
        """Bytes that have this digest, or else `Corrupt`, `Mismatch` or `Missing`."""
        return await _from_any_place(key, lambda place: self._read_or_give_up(place, digest, None))

    async def get_chunk(self, key: str, digest: str, size: int = chunks.LARGEST_CHUNK) -> chunks.Chunk:
        """As `get_checked`, for an input chunk that is at most `size` bytes when it is expanded."""

        async def read(place: str) -> chunks.Chunk:
            stored = await self._read_or_give_up(place, None, size)
            if chunk := await asyncio.to_thread(chunks.expand, stored, digest, size):
                return chunk
            raise Mismatch(f"the store's copy of {place} fails its hash")

        return await _from_any_place(key, read)

    async def keys(self, prefix: str) -> list[str]:
        async def listing(bucket: Bucket, attempt: Attempt) -> list[str]:
            found: list[str] = []
            async for page in obstore.list(bucket.s3, prefix, chunk_size=1000):
                found += (entry["path"] for entry in page)
                attempt.progress(postpone_backup=True)
            return sorted(found)

        return await self._call(self._listings, prefix, listing)

    async def page(self, prefix: str, after: str, limit: int) -> list[str]:
        """The keys that follow `after`. There are fewer than `limit` only at the end."""

        async def listing(bucket: Bucket, _: Attempt) -> list[str]:
            async for page in obstore.list(bucket.s3, prefix, offset=after or None, chunk_size=limit):
                return [entry["path"] for entry in page]
            return []

        return await self._call(self._listings, prefix, listing)

    async def delete(self, keys: Sequence[str]) -> None:
        """None of the keys may ever be written again."""

        async def delete(bucket: Bucket, _: Attempt) -> None:
            await obstore.delete_async(bucket.s3, list(keys))

        await self._call(self._listings, keys[0], delete)

    async def delete_prefix(self, prefix: str, permit: Callable[[], Awaitable[None]] | None = None) -> None:
        """`permit` is awaited before each request that deletes objects, also a repeated one."""
        if not prefix.strip("/"):
            raise ValueError("an empty prefix would delete the whole store")

        async def delete(bucket: Bucket, attempt: Attempt) -> None:
            async for page in obstore.list(bucket.s3, prefix, chunk_size=DELETE_BATCH):
                if permit:
                    await permit()
                    attempt.progress(postpone_backup=True)  # it may have had to ask the store too
                await obstore.delete_async(bucket.s3, [entry["path"] for entry in page])
                attempt.progress(postpone_backup=True)
            await obstore.delete_async(bucket.s3, [prefix.rstrip("/")])  # some stores list an empty folder

        await self._call(self._listings, prefix, delete)

    async def _bucket(self, endpoint: str) -> Bucket:
        """The connections to one endpoint. They are made anew when the keys have been renewed."""
        await credentials.ready(self.config)
        return Bucket(self._connect(endpoint, credentials.current(self.config)))

    def _afresh(self, deadline_s: float) -> "Store":
        """The same store, over new connections."""
        return Store(self.config, deadline_s=deadline_s, endpoints=self._endpoints)

    async def _call(
        self,
        policy: Policy,
        key: str,
        operation: Callable[[Bucket, Attempt], Awaitable[T]],
        extra_s: float = 0,
    ) -> T:
        async def send(attempt: Attempt) -> T:
            try:
                with _translating(key):
                    return await operation(await self._bucket(attempt.endpoint), attempt)
            except TryAgain as error:
                if self._for_uploads and "HTTP 403 AccessDenied" in str(error):
                    raise Denied from error
                raise

        shuffled = random.sample(self._endpoints, len(self._endpoints))
        order = ATTEMPTS_PER_ENDPOINT * sorted(shuffled, key=lambda endpoint: endpoint not in self._near)
        silence_s = SILENT_SHARE * self._deadline_s + extra_s / 2  # a large write is silent while it is sent
        return await policy.call(order, send, timeout_s=self._deadline_s + extra_s, silence_s=silence_s)

    async def _read_or_give_up(self, key: str, digest: str | None, size: int | None) -> bytes:
        """Reads an object, and raises `GivenUp` if the store fails at it while it serves other objects.

        A replicated store may fail at an object for a while, or for ever, and does not say which. A tile
        can be computed again, so it is given up as soon as every endpoint has failed at it. Giving up an
        input fails its job. So an input is tried for a whole deadline, and then once more over new
        connections, and so is a tile that some endpoint says nothing about.
        """
        failures: set[type[TryAgain]] = set()
        evidence = _Evidence(self._endpoints, self.serves_others)

        async def read(bucket: Bucket, attempt: Attempt) -> bytes:
            try:
                return await self._read(bucket, attempt, key, digest, size)
            except TryAgain as error:
                failures.add(type(error))
                is_broken_tile = isinstance(error, Broken) and _is_tile(key)
                if is_broken_tile and await evidence.blames_object(attempt.endpoint):
                    raise GivenUp(f"the store cannot read {key}, though it serves other objects") from error
                raise

        if time.monotonic() >= self._given_up_until.get(key, 0):
            try:
                return await self._call(self._reads, key, read)
            except Unavailable:
                if self._is_folder or not digest_of(key) or NotNow in failures:
                    raise
                fresh = self._afresh(LAST_TRY_SHARE * self._deadline_s)
                if not await fresh.serves_others():
                    raise
            failures.clear()
            try:
                return await fresh._call(fresh._reads, key, read)
            except Unavailable:
                # Ceph holds the writes of an unfound object as it holds the reads. So a tile on which the
                # store is silent is not given up: it could not be replaced, and the attempts would fill the
                # gateways.
                is_at_fault = NotNow not in failures and (Broken in failures or _is_input(key))
                if not (is_at_fault and await fresh.serves_others()):
                    raise
            if _is_input(key):  # a tile may be written again at any moment
                now, before = time.monotonic(), self._given_up_until.items()
                self._given_up_until = {each: at for each, at in before if at > now} | {key: now + GIVEN_UP_S}
        seconds = (1 + LAST_TRY_SHARE) * self._deadline_s
        raise GivenUp(f"the store could not read {key} in {seconds:.0f} s, though it serves other objects")

    async def serves_others(self) -> bool:
        async def look_up(keys: Iterator[str]) -> None:
            for key in keys:
                with contextlib.suppress(Missing):
                    await self.get(key)

        keys = iter([PROBE, *(f"{PROBES}{secrets.token_hex(8)}" for _ in range(LOOKUPS))])
        try:
            async with asyncio.timeout(LOOKUPS_S):
                with contextlib.suppress(Refused):  # a full store can still read
                    await self.put(PROBE, b"?")
                ends = await asyncio.gather(*(look_up(keys) for _ in range(8)), return_exceptions=True)
        except (TimeoutError, Unavailable):
            return False
        return not any(ends)

    async def _read(
        self, bucket: Bucket, attempt: Attempt, key: str, digest: str | None = None, size: int | None = None
    ) -> bytes:
        try:
            data = await bucket.download(attempt, key, size)
        except Broken:
            if not self._is_folder:
                raise  # a replica may be away, and a replicated store repairs its own objects
            data = await _read_again(bucket, attempt, key, size)
        if digest is not None and not holds(key, data, digest):
            raise Mismatch(f"the store's copy of {key} fails its hash")
        return data


class _Evidence:
    """Collects the failed reads of one object, to tell a damaged object from a failing store."""

    def __init__(self, endpoints: Sequence[str], serves_others: Callable[[], Awaitable[bool]]) -> None:
        self._endpoints, self._serves_others = set(endpoints), serves_others
        self._failed: set[str] = set()  # the endpoints that have failed since the store was last tested
        self._was_healthy = False  # at that test

    async def blames_object(self, failed_endpoint: str) -> bool:
        """Records a failure. True once every endpoint has failed between two tests that the store passed."""
        self._failed.add(failed_endpoint)
        if self._failed != self._endpoints:
            return False
        was_healthy, self._was_healthy = self._was_healthy, False
        self._was_healthy = await self._serves_others()
        self._failed.clear()
        return was_healthy and self._was_healthy


def _is_input(key: str) -> bool:
    return key.startswith("cohorts/")


def _is_tile(key: str) -> bool:
    return key.startswith("tables/")


async def _from_any_place(key: str, read: Callable[[str], Awaitable[T]]) -> T:
    """The first sound copy. A write that lost its race was never checked, so it may be damaged."""
    errors = []
    for place in places_of(key):
        try:
            return await read(place)
        except Corrupt as error:
            errors.append(error)
    raise min(errors, key=lambda error: (not isinstance(error, GivenUp), isinstance(error, Missing)))


async def again_if_changed(read_and_put: Callable[[], Awaitable[T]]) -> T:
    """On an S3 without conditional writes, the spoilt bytes may have replaced another writer's sound ones."""
    with contextlib.suppress(Changed):
        return await read_and_put()
    return await read_and_put()


async def _write_mode(bucket: Bucket, attempt: Attempt, key: str, data: Data, *, check: bool) -> Mode | None:
    """None if what is stored should stay. Only bytes that match the key's digest may replace others."""
    if not (digest := digest_of(key)):
        return "overwrite"
    try:
        if holds(key, await bucket.download(attempt, key), digest):
            return None
    except Missing:
        return "create"
    except Broken:  # it may have rotted
        return "overwrite" if holds(key, data, digest) else "create"
    if holds(key, data, digest):
        return "overwrite"
    if check:
        raise Changed(key)
    return None


async def _restore_folder(bucket: Bucket, key: str) -> None:
    """Makes sure that an object which was written is also listed.

    SeaweedFS records an object before its folder. If it is killed in between, the object can be read but is
    in no listing. If its disk fills in between, it even confirms the write. A new object in the folder
    brings that back, unless it meets the same fault.
    """
    folder = key.rpartition("/")[0]

    async def is_listed() -> bool:
        return bool(await anext(aiter(obstore.list(bucket.s3, f"{folder}/", chunk_size=1)), None))

    if not folder or await is_listed():
        return
    await bucket.write(marker := f"{folder}/{secrets.token_hex(8)}", b"?", "overwrite")
    restored = await is_listed()
    await obstore.delete_async(bucket.s3, marker)
    if not restored:
        raise TryAgain(f"the store has not recorded the folder of {key}")


async def _arrived(
    bucket: Bucket, attempt: Attempt, key: str, data: Data, etag: str | None, checksum: str
) -> bool:
    """Whether the store has `data`. Most answer a write with its MD5, and the folder with its XXH3.

    From the others it is read back. That shows only that the store has what the buffer holds now. So the
    buffer is tested after it, by the checksum that it had when it was sound, or else by its digest.
    """
    kind, _, given = (etag or "").strip('"').rpartition("-")
    if checksum and (kind, given) == ("xxh3", checksum):
        return True
    same = given == await asyncio.to_thread(checksum_of if kind == "xxh3" else _md5, data)
    same = same or await bucket.download(attempt, key) == data
    if checksum and await asyncio.to_thread(checksum_of, data) == checksum:
        return same
    if (digest := digest_of(key)) and not await asyncio.to_thread(holds, key, data, digest):
        raise Changed(key)
    return same


def require_size(key: str, found: int, most: int | None) -> None:
    if most is not None and found > most:
        raise Corrupt(f"{key} has {found:,} bytes, which is over {most:,}")


def checksum_of(data: Data) -> str:
    return xxh3_128_hexdigest(data)


def _md5(data: Data) -> str:
    return hashlib.md5(data, usedforsecurity=False).hexdigest()


async def _read_again(bucket: Bucket, attempt: Attempt, key: str, size: int | None) -> bytes:
    """Tells a rotted object from a passing fault, for which a single node gives the same error.

    The object is at fault if it fails again while the node can write and read another, before and after.
    """

    async def prove_health() -> None:
        with contextlib.suppress(Refused), _translating(PROBE):  # a full store can still read
            await bucket.write(PROBE, b"?", "overwrite")
        try:
            await bucket.download(attempt, PROBE)
        except Missing:
            raise TryAgain(f"{key} could not be read") from None

    await prove_health()
    try:
        return await bucket.download(attempt, key, size)
    except Broken as error:
        await prove_health()
        raise Corrupt(f"the store cannot read its only copy of {key}") from error


def failure(key: str, status: int, text: str) -> Exception:
    """What a store's error means. `text` holds the body of its answer, and `status` is 0 if it gave none."""
    summary = text.partition("\n")[0][:300]
    if status == 404:
        if "NoSuchBucket" in text:  # it says nothing about the object
            return TryAgain("the bucket does not exist")
        if s3_errors.code(text) != "NoSuchKey":  # nor does a proxy that has no route to the store
            return NotNow(f"{key}: HTTP 404 without NoSuchKey, as from a proxy")
        return Missing(f"the store does not hold {key}")
    if s3_errors.is_full(status, text):
        return s3_errors.no_room(key)
    if 300 <= status < 500:
        summary = f"{key}: {s3_errors.describe(status, text)}"
    if status == 500 or any(sign in text for sign in _BROKEN):
        return Broken(summary)
    if status == 416 or "InvalidRange" in text:
        return _TooShort(summary)
    is_declined = 300 <= status < 500 or status == 503
    return (NotNow if is_declined else TryAgain)(summary)


@contextlib.contextmanager
def _translating(key: str) -> Iterator[None]:
    """obstore gives an error's status and S3 code only in its text."""
    try:
        yield
    except FileNotFoundError as error:
        raise failure(key, 404, str(error)) from error
    except BaseError as error:
        if "kind: Connect" in (text := str(error)):
            untrusted = "InvalidCertificate" in text
            raise Unreachable("its certificate is not trusted" if untrusted else "no connection") from error
        status = int(found[1]) if (found := _STATUS.search(text)) else 0
        raise failure(key, status, text) from error
