"""Sending a cohort: packed, hashed and sent a few chunks at a time, and carried on after an interruption."""

import fcntl
import os
import time
import uuid
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from kinmul import wire
from kinmul.client.service import Service, ask
from kinmul.client.transfer import Progress, Transfer, in_parallel
from kinmul.errors import KinmulError, Refused, Unavailable
from kinmul.genotypes import chunks
from kinmul.genotypes.sources import Source

WORTH_RESUMING = 8  # chunks
CONFIRMED_BYTES_S = 50e6  # a cautious guess, which only decides when another coordinator is asked as well
LOOK_AGAIN_S = 10.0


def upload(
    service: Service, source: Source, *, name: str | None, shared: bool, progress: Progress | None
) -> wire.CohortInfo:
    # Made first, so that a bad name is refused before any chunk is sent.
    completion = ask(wire.Completion, digests=[], labels=_labels(source), name=name, shared=shared)
    with _key(source, completion) as key:
        return _Upload(service, source, key).run(completion, progress)


class _Upload:
    def __init__(self, service: Service, source: Source, key: str) -> None:
        self._service, self._source = service, source
        self._request = wire.NewUpload(key=key, samples=source.samples, markers=source.markers)
        self._spans = list(source.spans())
        self._digests = [""] * len(self._spans)

    def run(self, completion: wire.Completion, progress: Progress | None) -> wire.CohortInfo:
        """An interrupted run may have completed the upload, or do so meanwhile, with other genotypes."""
        if not (upload := self._look()).cohort:
            cohort = self._finish(upload, completion, progress)
            if cohort.digest == chunks.cohort_digest(cohort.samples, cohort.markers, self._digests):
                return cohort
        self._request = self._request.model_copy(update={"key": uuid.uuid4().hex})
        return self._finish(self._look(), completion, progress)

    def _finish(
        self, upload: wire.Upload, completion: wire.Completion, progress: Progress | None
    ) -> wire.CohortInfo:
        try:
            self._send(upload, range(upload.chunks), set(upload.staged), progress)
            return self._complete(upload, completion)
        except Refused:
            with suppress(KinmulError):  # left alone, it would hold space and quota until it is collected
                self._service.delete(f"/cohorts/{upload.id}")
            raise

    def _look(self) -> wire.Upload:
        return self._service.call(wire.Upload, "POST", "/uploads", self._request)

    def _send(
        self, upload: wire.Upload, numbers: Sequence[int], staged: set[int], progress: Progress | None = None
    ) -> None:
        """Chunks that are staged already are still hashed: the service compares them with this source's."""
        transfer = Transfer(
            self._service, f"/uploads/{upload.id}/urls", (n for n in numbers if n not in staged)
        )

        def send(number: int) -> str:
            data = self._source.packed(*self._spans[number]).tobytes()
            if number not in staged:
                transfer.put(number, data)
            return chunks.digest(data)

        for number, digest in zip(numbers, in_parallel(send, numbers, progress), strict=True):
            self._digests[number] = digest

    def _complete(self, upload: wire.Upload, completion: wire.Completion) -> wire.CohortInfo:
        """Staged chunks have one copy, so those that were lost with a node of the store are sent again."""
        path, everything = f"/uploads/{upload.id}/complete", range(upload.chunks)
        work_s = 2 + self._source.samples * chunks.row_bytes(self._source.markers) / CONFIRMED_BYTES_S
        deadline = time.monotonic() + self._service.patience_s + 4 * work_s
        # If all are there and some are wrong, an earlier run may have sent another version of the file.
        suspects = [some for some in (upload.staged, everything) if some]
        while True:
            body = completion.model_copy(update={"digests": self._digests})
            try:
                return self._service.call(
                    wire.CohortInfo, "POST", path, body, work_s=work_s, patience_s=LOOK_AGAIN_S + 4 * work_s
                )
            except (Refused, Unavailable) as error:
                refusal = error.reason if isinstance(error, Refused) else None
                if refusal not in (None, "bad-input") or time.monotonic() > deadline:
                    raise
                if (seen := self._look()).cohort:
                    return seen.cohort
                again = set(everything).difference(seen.staged)
                if refusal and not again:
                    if not suspects:
                        raise
                    again = set(suspects.pop(0))
                self._send(upload, sorted(again), set())


def _labels(source: Source) -> wire.Labels:
    labels, markers = source.labels, wire.Markers()
    if labels.markers:
        columns = map(list, zip(*labels.markers, strict=True))
        fields = ("names", "chromosomes", "positions", "counted", "other")
        markers = ask(wire.Markers, **dict(zip(fields, columns, strict=True)))
    return ask(
        wire.Labels,
        samples=labels.samples,
        families=labels.families,
        markers=markers,
        alignment=source.report or None,
        sources=list(source.files),
    )


@contextmanager
def _key(source: Source, completion: wire.Completion) -> Iterator[str]:
    """The upload's key. It is kept in a file until the upload ends, for the next try with the same source.

    Tries share a key only if they agree on labels, name and sharing, since either's completion may count.
    """
    key = uuid.uuid4().hex
    if chunks.chunk_count(source.samples, source.markers) < WORTH_RESUMING:
        yield key
        return
    described = f"{source.samples} {source.markers} {completion.model_dump_json()}"
    likeness = chunks.digest(described.encode() + source.packed(0, 64).tobytes())
    path = Path(os.environ.get("XDG_CACHE_HOME") or "~/.cache", "kinmul", "uploads", likeness).expanduser()
    with ExitStack() as stack:
        try:
            path.parent.mkdir(parents=True, exist_ok=True, mode=0o700)
            note = stack.enter_context(path.open("a"))
            fcntl.flock(note, fcntl.LOCK_EX | fcntl.LOCK_NB)
            key = path.read_text() or key
            path.write_text(key)
            noted = True
        except OSError:  # no writable home, or the same source is being uploaded this moment
            noted = False
        yield key
        if noted:
            path.unlink(missing_ok=True)
