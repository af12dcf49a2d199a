"""Uploads a cohort: packs, compresses and sends a few chunks at a time, and resumes after an interruption."""

import os
import re
import threading
import time
import uuid
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from functools import partial
from operator import itemgetter
from pathlib import Path
from typing import Any

from kinmul.builds import this_build
from kinmul.client.cohorts.sending import BATCH, Part, Sender
from kinmul.client.transport import ids
from kinmul.client.transport.service import FAULTY_COORDINATOR, ServiceConnection, validated
from kinmul.client.transport.transfer import Progress
from kinmul.data import chunks
from kinmul.data.cohorts.chromosomes import needed_pedigree
from kinmul.data.cohorts.source import Source
from kinmul.data.history import CLIENT
from kinmul.data.labels import Marker
from kinmul.errors import Corrupt, KinmulError, Refused, Unavailable
from kinmul.protocol import label_digests, label_limits, models, runs

# A stream idles for a round trip and the store's own delay after each chunk. If that is 0.3 s, 350 MB/s need
# 75 of them. On a slow link or store, so many would only lengthen the queue.
FIRST_STREAMS, STREAMS, FAST_STREAMS = 16, 48, 96
HELD_BYTES = 128 << 20  # by all streams, which matters where one sample is larger than the usual chunk
LEAST_IN_RUNS = 1 << 16  # bytes of a chunk. A cohort of smaller ones is soon sent anyway
SAVING_ON_SLOW_LINKS = 0.03
SAMPLED_EVERY = 16  # chunks, to see whether they have become worth compressing
WORTH_RESUMING = 8  # chunks
CONFIRMED_BYTES_S = 50e6  # a cautious guess, which only decides when another coordinator is asked as well
LOOK_AGAIN_S = 10.0
ANNOUNCERS = 3  # calls at once, so that one slow chunk does not keep the next from being confirmed
ANNOUNCED = 256  # chunks in one call

# Is told of an upload, and returns the order for its chunks. That may jump only from one `BATCH` to another.
Began = Callable[[models.Upload], Sequence[int]]


def _in_order(upload: models.Upload) -> Sequence[int]:
    return range(upload.chunks)


def upload(
    service: ServiceConnection,
    source: Source,
    *,
    name: str | None,
    shared: bool,
    progress: Progress | None,
    markers_of: models.CohortInfo | None = None,
    began: Began = _in_order,
) -> models.CohortInfo:
    """`markers_of` is a cohort that is known to have the source's marker labels, which are then not sent."""
    # Made first, so that a bad name or too many labels are refused before any chunk is sent.
    fields = {"name": name, "shared": shared, "markers_of": markers_of and markers_of.id}
    labels = labels_of(source, omit_markers=bool(markers_of))
    whole = validated(models.Completion, digests=[], labels=labels, **fields)
    completion, id_blocks = ids.set_apart(whole)
    label_limits.refuse_too_large(completion.labels)
    is_long = chunks.chunk_count(source.samples, source.markers) >= WORTH_RESUMING
    with remembered_key(source, completion) if is_long else nullcontext(uuid.uuid4().hex) as key:
        first = chunks.digest(source.packed(*next(source.spans())).ravel().data)
        request = models.NewUpload(
            key=key,
            samples=source.samples,
            markers=source.markers,
            first_chunk=first,
            parent=source.made_from,
            temporary=source.temporary,
        )
        cohort = Uploader(service, source, request, id_blocks, began).run(completion, progress)
    unsent = {"markers": markers_of.label_digests["markers"]} if markers_of else {}
    return with_labels(service, cohort, label_digests.of_labels(whole.labels) | unsent, is_own=True)


def has_markers(cohort: models.CohortInfo, labels: models.Labels) -> bool:
    return cohort.label_digests.get("markers") == label_digests.of_markers(labels.markers).get("markers")


def with_labels(
    service: ServiceConnection, cohort: models.CohortInfo, digests: dict[str, str], *, is_own: bool
) -> models.CohortInfo:
    """The cohort, if its labels have these digests. `is_own` says that no other call was given it."""
    if cohort.label_digests == digests:
        return cohort
    remedy = "delete it, "
    if is_own:
        with suppress(KinmulError):
            service.delete(f"/cohorts/{cohort.id}")
            remedy = "it was deleted, so "
    raise Corrupt(f"cohort {cohort.id} has other labels than were sent; {remedy}{FAULTY_COORDINATOR}")


def abandon(service: ServiceConnection, upload: models.Upload) -> None:
    """Frees its space and quota before it expires, unless another request has made a cohort of it."""
    with suppress(KinmulError):
        service.change("DELETE", f"/uploads/{upload.id}")


class _Arrivals:
    """Names the chunks that an earlier cohort has, so that they are copied while the rest are being sent."""

    def __init__(self, service: ServiceConnection, upload_id: str, earlier: str | None) -> None:
        self._call = partial(service.call, type(None), "POST", f"/uploads/{upload_id}/arrived")
        self._earlier = earlier
        self._waiting: list[models.ArrivedChunk] = []
        self._lock = threading.Lock()
        self._threads = ThreadPoolExecutor(ANNOUNCERS, thread_name_prefix="kinmul-arrivals")

    def add(self, number: int, digest: str) -> None:
        with self._lock:
            self._waiting.append(models.ArrivedChunk(chunk=number, digest=digest))
        with suppress(RuntimeError):  # it is closed, since another chunk has failed
            self._threads.submit(self._announce)

    def close(self) -> None:
        """The completion confirms whatever is left, so nothing here is waited for, and no failure matters."""
        self._threads.shutdown(wait=False, cancel_futures=True)

    def _announce(self) -> None:
        with self._lock:
            batch, self._waiting = self._waiting[:ANNOUNCED], self._waiting[ANNOUNCED:]
        if batch:
            body = models.Arrived(chunks=batch, earlier=self._earlier)
            self._call(
                body, work_s=2 + len(batch) * chunks.CHUNK_BYTES / CONFIRMED_BYTES_S, timeout_s=LOOK_AGAIN_S
            )


class Uploader:
    def __init__(
        self,
        service: ServiceConnection,
        source: Source,
        request: models.NewUpload,
        id_blocks: Sequence[bytes] = (),
        began: Began = _in_order,
    ) -> None:
        self._service, self._source, self._request, self._began = service, source, request, began
        self._spans, self._id_blocks = list(source.spans()), id_blocks
        self.digests = [""] * len(self._spans)
        self.further_work_s = 0.0  # that the completion may take, besides its chunks
        self._compresses = True  # until a chunk turns out not to be worth it

    def run(self, completion: models.Completion, progress: Progress | None) -> models.CohortInfo:
        """Starts afresh if an earlier, interrupted run has completed this upload with other genotypes."""
        if not (upload := self._begin_or_resume()).cohort:
            cohort = self.finish(upload, completion, progress)
            if cohort.digest == chunks.cohort_digest(cohort.samples, cohort.markers, self.digests):
                return cohort
        self._request = self._request.model_copy(update={"key": uuid.uuid4().hex})
        return self.finish(self._begin_or_resume(), completion, progress)

    def finish(
        self, upload: models.Upload, completion: models.Completion, progress: Progress | None
    ) -> models.CohortInfo:
        def report(done: int, total: int) -> None:
            raise_failure()
            if progress:
                progress(done, total)

        try:
            with ids.sending(self._service, upload.id, completion.ids, self._id_blocks) as raise_failure:
                self._send_all(upload, report)
            self._source.last_check()
            return self._complete(upload, completion)
        except Refused:
            abandon(self._service, upload)
            # Another request may have completed it meanwhile. Without an answer, nobody knows.
            with suppress(Refused):
                return self._service.call(models.CohortInfo, "GET", f"/cohorts/{upload.id}")
            raise

    def _begin_or_resume(self) -> models.Upload:
        return self._service.call(models.Upload, "POST", "/uploads", self._request)

    def _packed(self, number: int) -> memoryview:
        return self._source.packed(*self._spans[number]).ravel().data

    def _send_all(self, upload: models.Upload, progress: Progress | None) -> None:
        """Chunks that are not sent are still hashed: the service compares its own with this source's."""
        sender, order = Sender(self._service, upload), self._began(upload)
        # A reader may take long to reach other rows, so it is asked for them a batch before each jump.
        jumps = {
            order[at - BATCH]: order[at]
            for at in range(BATCH, len(order), BATCH)
            if order[at] != order[at - 1] + 1
        }
        staged, stored = set(upload.staged), set(upload.earlier.digests if upload.earlier else ())
        with closing(
            _Arrivals(self._service, upload.id, upload.earlier.id if upload.earlier else None)
        ) as arrivals:

            def send(*numbers: int) -> None:
                run = []
                for number in numbers:
                    self.digests[number] = digest = chunks.digest(packed := self._packed(number))
                    if number not in staged and digest not in stored:
                        run.append(self._part(sender, number, packed))
                    elif number not in staged and upload.chunks > 1:
                        arrivals.add(number, digest)
                sender.put_run(run)
                if numbers[0] in jumps:
                    self._packed(jumps[numbers[0]])

            with closing(sender):
                self._for_each(sender, send, order, progress)

    def _send_again(self, upload: models.Upload, numbers: Sequence[int]) -> None:
        sender = Sender(self._service, upload)

        def send(*numbers: int) -> None:
            for number in numbers:
                self.digests[number] = chunks.digest(packed := self._packed(number))
                sender.put(*self._part(sender, number, packed))

        with closing(sender):
            self._for_each(sender, send, numbers)

    def _part(self, sender: Sender, number: int, packed: memoryview) -> Part:
        data: chunks.Bytes = packed
        if sender.is_slow or self._compresses or number % SAMPLED_EVERY == 0:
            least_saving = SAVING_ON_SLOW_LINKS if sender.is_slow else chunks.WORTHWHILE_SAVING
            data = chunks.compress(packed, self._source.markers, least_saving)
            self._compresses = data is not packed
        return Part(number, data, self.digests[number])

    def _runs(self, sender: Sender, numbers: Sequence[int], size: int) -> Iterator[Sequence[int]]:
        """Cuts the numbers into requests. Chunks go singly until the link has shown that it is fast."""
        longest = min(runs.MOST_CHUNKS, runs.MOST_BYTES // size) if size >= LEAST_IN_RUNS else 1
        at = 0
        while at < len(numbers):
            is_fast = longest > 1 and at >= 2 * FIRST_STREAMS and sender.takes_runs and not sender.is_slow
            run = numbers[at : at + (min(longest, BATCH - numbers[at] % BATCH) if is_fast else 1)]
            at += len(run)
            yield run

    def _for_each(
        self,
        sender: Sender,
        send: Callable[..., None],
        numbers: Sequence[int],
        progress: Progress | None = None,
    ) -> None:
        """A late chunk holds up only its own stream. Streams are added as chunks arrive, so that little goes
        over a slow link uncompressed. A run takes a stream for each of its chunks.
        """
        size = chunks.chunk_bytes(self._source.samples, self._source.markers, 0)
        most = max(2, min(FAST_STREAMS, HELD_BYTES // size))
        pool, window = ThreadPoolExecutor(most, "kinmul-chunk"), threading.Semaphore(min(most, FIRST_STREAMS))
        sending: deque[tuple[Future[None], int]] = deque()
        done, streams, counting = 0, min(most, FIRST_STREAMS), threading.Lock()

        def release(count: int, _: object) -> None:
            nonlocal streams
            with counting:
                wanted = min(most, STREAMS if sender.is_slow else FAST_STREAMS)
                streams += (change := max(-count, min(count, wanted - streams)))
            if count + change:
                window.release(count + change)

        def report(wait: bool) -> None:
            nonlocal done
            while sending and (wait or sending[0][0].done()):
                future, count = sending.popleft()
                future.result()
                done += count
                if progress:
                    progress(done, len(numbers))

        try:
            for run in self._runs(sender, numbers, size):
                for _ in run:
                    window.acquire()
                report(wait=False)
                sending.append((future := pool.submit(send, *run), len(run)))
                future.add_done_callback(partial(release, len(run)))
            report(wait=True)
        finally:
            pool.shutdown(wait=False, cancel_futures=True)

    def _complete(self, upload: models.Upload, completion: models.Completion) -> models.CohortInfo:
        """Sends again what the store has lost meanwhile, or what went with the earlier cohort."""
        path, everything = f"/uploads/{upload.id}/complete", range(upload.chunks)
        work_s = 2 + self._source.samples * chunks.row_bytes(self._source.markers) / CONFIRMED_BYTES_S
        work_s += self.further_work_s
        deadline = time.monotonic() + self._service.timeout_s + 4 * work_s
        # If all are there and some are wrong, an earlier run may have sent another version of the file.
        suspects = [some for some in (upload.staged, everything) if some]
        earlier, seen = upload.earlier and upload.earlier.id, upload
        while True:
            fields = {"digests": self.digests, "earlier": earlier, "namings": seen.namings}
            body = completion.model_copy(update=fields)
            try:
                return self._service.call(
                    models.CohortInfo, "POST", path, body, work_s=work_s, timeout_s=LOOK_AGAIN_S + 4 * work_s
                )
            except (Refused, Unavailable) as error:
                refusal = error.reason if isinstance(error, Refused) else None
                if refusal not in (None, "bad-input") or time.monotonic() > deadline:
                    raise
                if (seen := self._begin_or_resume()).cohort:
                    return seen.cohort
                if models.NAME_GIVEN_SINCE in str(error):  # this caller still waits, so it is not late
                    continue
                again = set(everything).difference(seen.staged)
                if refusal and not again:
                    if not (suspects and models.SEND_AGAIN in str(error)):
                        raise
                    again = set(suspects.pop(0))
                self._send_again(upload, sorted(again))
                earlier = None


def lists_of(markers: list[Marker] | None) -> dict[str, list[Any]]:
    """The fields of a `models.Markers`."""
    if not markers:
        return {}
    fields = ("names", "chromosomes", "positions", "counted", "other")
    # `zip` would make an iterator for each marker, and Python would search them all for cycles many times.
    lists = {field: list(map(itemgetter(place), markers)) for place, field in enumerate(fields)}
    if not markers[0].counted:  # a DataFrame or DataArray, which may have only names
        lists = {field: values for field, values in lists.items() if any(values)}
    return lists


def labels_of(source: Source, *, omit_markers: bool = False) -> models.Labels:
    labels = source.labels
    return validated(
        models.Labels,
        samples=labels.samples and list(labels.samples),
        families=labels.families and list(labels.families),
        pedigree=needed_pedigree(source),
        markers=validated(models.Markers, **lists_of(None if omit_markers else labels.markers)),
        alignment=source.report or None,
        sources=list(source.files),
        steps=[step._asdict() for step in source.after(CLIENT, this_build(), {}).steps],
    )


@contextmanager
def remembered_key(source: Source, completion: models.Completion) -> Iterator[str]:
    """The upload's key. It is kept in a file until the upload ends, for the next try with the same source.

    Tries share a key only if they agree on labels, name and sharing, since either's completion may count.
    """
    key = uuid.uuid4().hex
    import filelock  # only here, since it slows the start of every command

    described = f"{source.samples} {source.markers} ".encode()
    fingerprint = chunks.digest(
        described + label_digests.quick_json(completion) + source.packed(0, 64).tobytes()
    )
    path = Path(os.environ.get("XDG_CACHE_HOME") or "~/.cache", "kinmul", "uploads", fingerprint).expanduser()
    lock = path.with_suffix(".lock")
    with ExitStack() as stack:
        try:
            path.parent.mkdir(parents=True, exist_ok=True, mode=0o700)
            stack.enter_context(filelock.FileLock(lock, blocking=False))
            path.touch()
            if re.fullmatch(b"[0-9a-f]{32}", earlier := path.read_bytes()):  # a power cut can leave zeros
                key = earlier.decode()
            path.write_text(key)
            noted = True
        except OSError:  # no writable home, or the same source is being uploaded this moment
            noted = False
        yield key
        if noted:
            path.unlink(missing_ok=True)
            with suppress(OSError):  # Windows refuses while it is open, and removes it with the lock
                lock.unlink()
