"""Tells the service what job a long upload is for, so that the workers fetch their rows meanwhile."""

import threading
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress

from kinmul.client.transport.service import ServiceConnection, validated
from kinmul.errors import Refused, Unavailable
from kinmul.protocol import models

# The pause between calls grows with the upload's age, since each call reaches every worker of the job.
SHORTEST_PAUSE_S, LONGEST_PAUSE_S, PAUSE_SHARE = 0.2, 1.0, 0.05
CALL_S = 5.0


class Announcer:
    """Nothing waits for its calls, and no failure of theirs matters."""

    def __init__(
        self, service: ServiceConnection, job: Mapping[str, object], stored: Sequence[str | None]
    ) -> None:
        """`job` has an `ExpectedJob`'s fields, except its cohorts.

        `stored` has the ID of each of those, or None for one that is to be uploaded.
        """
        self._service, self._job, self._stored = service, job, stored
        self._upload_ids = [""] * stored.count(None)  # for each upload, once it has begun
        self.sent = [0] * len(self._upload_ids)  # how many of its first chunks the store has
        self._over = threading.Event()

    def __enter__(self) -> None:
        threading.Thread(target=self._announce, name="kinmul-announcer", daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self._over.set()

    def began(self, side: int, upload_id: str) -> None:
        self._upload_ids[side] = upload_id

    def _announce(self) -> None:
        began, told, pause_s = time.monotonic(), [0] * len(self.sent), SHORTEST_PAUSE_S
        # An earlier service refuses the route. A client that has been closed raises a RuntimeError.
        with suppress(Refused, RuntimeError):
            while not self._over.wait(pause_s):
                if all(self.sent):
                    new = [range(*ends)[: models.MAX_EXPECTED] for ends in zip(told, self.sent, strict=True)]
                    with suppress(Unavailable):
                        self._tell(new)
                        told = [each.stop for each in new]
                pause_s = min(LONGEST_PAUSE_S, max(pause_s, PAUSE_SHARE * (time.monotonic() - began)))

    def _tell(self, new: Sequence[range]) -> None:
        uploads = iter(self._upload_ids)
        sides = {side: stored or next(uploads) for side, stored in zip("ab", self._stored, strict=False)}
        sent = dict(zip(self._upload_ids, map(list, new), strict=True))
        body = validated(models.Expectation, job={**self._job, **sides}, sent=sent)
        self._service.call(type(None), "POST", "/expected-jobs", body, work_s=CALL_S / 2, timeout_s=CALL_S)
