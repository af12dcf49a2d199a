"""Fetching the chunks of an unfinished upload, for a job that is expected to read them here.

It pauses while this worker runs a long job, whose chunks it could evict. A pool nearly always runs some short
job, so it goes on beside those: their chunks are the cache's newest, and on the links it comes last.
What it has fetched is dropped again unless a job comes for that cohort.
"""

import asyncio
import contextlib
import logging
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from kinmul.data import chunks
from kinmul.errors import KinmulError
from kinmul.planning.plan import CohortFacts
from kinmul.pool.spreading import Routes
from kinmul.protocol.tasks import Expect
from kinmul.worker.inputs.cache import DiskCache, stored_name
from kinmul.worker.inputs.rows import Input, Inputs
from kinmul.worker.resources.turns import Effort

log = logging.getLogger(__name__)

LAST_RANK = 1e12  # a job's rank is a time, in seconds since 1970
AT_A_TIME = 256  # chunks, so that several have the same home and can share a request
KEPT_S = 60.0  # after the last word about an upload
CACHE_SHARE = 0.9  # for all uploads together, with the chunks of theirs whose home this worker is
LOOK_S = 0.05


@dataclass
class _Upload:
    cohort: CohortFacts  # of which only the ID and the shape are known
    digests: list[str]  # empty for the chunks that this worker has not been told of
    heard_at: float = 0
    waiting: deque[int] = field(default_factory=deque)
    fetched: set[str] = field(default_factory=set)  # the digests that are here only for this upload
    has_job: bool = False

    @property
    def chunk_bytes(self) -> int:
        return chunks.chunk_bytes(self.cohort.samples, self.cohort.markers, 0)


class Expectations:
    def __init__(self, name: str, inputs: Inputs, disk: DiskCache, runs_long_job: Callable[[], bool]) -> None:
        self._name, self._inputs, self._disk, self._runs_long_job = name, inputs, disk, runs_long_job
        self._uploads: dict[str, _Upload] = {}
        self._heard = asyncio.Event()

    def hear(self, hint: Expect) -> None:
        if (upload := self._uploads.get(hint.upload)) is None:
            samples, markers = hint.samples, hint.markers
            cohort = CohortFacts(
                id=hint.upload, digest="", samples=samples, markers=markers, max_square_norm=0
            )
            upload = self._uploads[hint.upload] = _Upload(cohort, [""] * chunks.chunk_count(samples, markers))
        upload.heard_at = time.monotonic()
        for number, digest in hint.chunks:
            if not (upload.has_job or upload.digests[number]):
                upload.digests[number] = digest
                upload.waiting.append(number)
        self._heard.set()

    def job_came(self, *cohorts: CohortFacts) -> None:
        """From now on the job fetches for itself, and its chunks stay as any others do."""
        for upload in filter(None, map(self._uploads.get, {each.id for each in cohorts})):
            counts = upload.cohort.id, len(upload.fetched), len(upload.waiting)
            log.info("a job for %s finds %d chunks fetched ahead, and %d not yet", *counts)
            upload.has_job = True
            upload.waiting.clear()
            upload.fetched.clear()

    async def run(self) -> None:
        while True:
            await self._heard.wait()
            await self._drop_forsaken()
            # A store node may share this disk, and the upload waits for its syncs.
            self._disk.writes_steadily = not all(each.has_job for each in self._uploads.values())
            turns = [each for each in self._uploads.values() if each.waiting and self._room_for(each)]
            if not turns or self._runs_long_job():
                await asyncio.sleep(LOOK_S)
            for upload in turns:
                if not self._runs_long_job():
                    await self._fetch_some(upload)
            if not self._uploads:
                self._heard.clear()

    def _room_for(self, upload: _Upload) -> int:
        """The number of its chunks that may still be fetched."""
        homes, taken = self._inputs.homes, 0.0
        for each in self._uploads.values():
            at_home = homes.count(count := len(each.digests)) * count / max(1, len(homes.pool))
            taken += (len(each.fetched) + at_home) * each.chunk_bytes
        return max(0, int(CACHE_SHARE * self._disk.limit - taken) // upload.chunk_bytes)

    async def _fetch_some(self, upload: _Upload) -> None:
        count = min(AT_A_TIME, len(upload.waiting), self._room_for(upload))
        numbers = [upload.waiting.popleft() for _ in range(count)]
        upload.fetched.update(each for n in numbers if not self._holds(each := upload.digests[n]))
        routes = Routes(self._inputs.homes, self._name, len(upload.digests))
        source = Input(upload.cohort, upload.digests, routes, by_bands=True)
        fetching = asyncio.create_task(self._inputs.prefetch(source, numbers, Effort(LAST_RANK)))
        try:
            while not (fetching.done() or upload.has_job or self._runs_long_job()):
                await asyncio.wait([fetching], timeout=LOOK_S)
            if fetching.done():
                with contextlib.suppress(KinmulError):  # the job then fetches them
                    fetching.result()
            elif not upload.has_job:
                upload.waiting.extendleft(reversed(numbers))
        finally:
            fetching.cancel()

    def _holds(self, digest: str) -> bool:
        """Unlike `Inputs.has`, it takes over no file of a neighbour's."""
        on_disk = self._disk.holds(digest) or self._disk.holds(stored_name(digest))
        return on_disk or bool(self._inputs.memory.get(digest))

    async def _drop_forsaken(self) -> None:
        for upload in list(self._uploads.values()):
            if time.monotonic() > upload.heard_at + KEPT_S:
                del self._uploads[upload.cohort.id]
                await asyncio.to_thread(self._inputs.forget, upload.fetched)
