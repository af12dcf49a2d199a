"""Tells the service what job a long upload is for, so that the workers fetch their rows meanwhile."""

import threading
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass

from kinmul.client.cohorts.sending import BATCH
from kinmul.client.transport.service import ServiceConnection, validated
from kinmul.errors import KinmulError, Unavailable
from kinmul.protocol import models

# The pause between calls grows with the upload's age, since each call reaches every worker of the job.
SHORTEST_PAUSE_S, LONGEST_PAUSE_S, PAUSE_SHARE = 0.2, 1.0, 0.05
CALL_S = 5.0
STRETCH = 8 * BATCH  # chunks that are sent in their order, since files are read fastest that way
GOLDEN_RATIO = (1 + 5**0.5) / 2


def scattered(count: int) -> list[int]:
    """Returns an order for so many chunks in which all parts of the cohort advance together.

    Otherwise the workers of the last rows would get them all at the end, faster than they can fetch them.
    """
    whole = count // STRETCH
    stretches = sorted(range(whole), key=lambda each: each * GOLDEN_RATIO % 1)
    return [n for each in (*stretches, whole) for n in range(count)[each * STRETCH :][:STRETCH]]


@dataclass
class _Upload:
    id: str = ""
    order: Sequence[int] = ()
    sent: int = 0  # of the chunks in that order, how many of the first the store has
    told: int = 0  # and how many the service has been told of


class Announcer:
    """Nothing waits for its calls, and no failure of theirs matters."""

    def __init__(
        self, service: ServiceConnection, job: Mapping[str, object], stored: Sequence[str | None]
    ) -> None:
        """`job` has an `ExpectedJob`'s fields, except its cohorts.

        `stored` has the ID of each of those, or None for one that is to be uploaded.
        """
        self._service, self._job, self._stored = service, job, stored
        self._uploads = [_Upload() for _ in range(stored.count(None))]
        self._over = threading.Event()

    def __enter__(self) -> None:
        threading.Thread(target=self._announce, name="kinmul-announcer", daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self._over.set()

    def began(self, side: int, upload: models.Upload) -> Sequence[int]:
        """Returns the order in which to send its chunks. `side` counts only the uploads."""
        self._uploads[side] = _Upload(upload.id, scattered(upload.chunks))
        return self._uploads[side].order

    def sent(self, side: int, count: int) -> None:
        self._uploads[side].sent = count

    def _announce(self) -> None:
        began, pause_s = time.monotonic(), SHORTEST_PAUSE_S
        # An earlier service refuses the route. A client that has been closed raises a RuntimeError.
        with suppress(KinmulError, RuntimeError):
            while not self._over.wait(pause_s):
                if all(each.sent for each in self._uploads):
                    with suppress(Unavailable):
                        self._tell(list(self._uploads))
                pause_s = min(LONGEST_PAUSE_S, max(pause_s, PAUSE_SHARE * (time.monotonic() - began)))

    def _tell(self, uploads: Sequence[_Upload]) -> None:
        ids = (each.id for each in uploads)
        sides = {side: stored or next(ids) for side, stored in zip("ab", self._stored, strict=False)}
        sent = {each.id: each.order[each.told : each.sent][: models.MAX_EXPECTED] for each in uploads}
        body = validated(models.Expectation, job={**self._job, **sides}, sent=sent)
        self._service.call(type(None), "POST", "/expected-jobs", body, work_s=CALL_S / 2, timeout_s=CALL_S)
        for each in uploads:
            each.told += len(sent[each.id])
