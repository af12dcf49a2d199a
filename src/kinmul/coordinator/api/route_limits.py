"""Every route's limits, which `gate.py` applies. A test demands a row for each route that needs a token."""

import re
from dataclasses import dataclass
from enum import Enum, auto

from kinmul.arithmetic.thin.step import MOST_TERMS
from kinmul.coordinator.cohorts.choosing import MOST_ROWS
from kinmul.coordinator.cohorts.deriving import REQUESTS_PER_USER
from kinmul.protocol.ids import MOST_SENT_BYTES
from kinmul.protocol.label_limits import LABELS_BYTES
from kinmul.protocol.models import MAX_BATCH
from kinmul.protocol.numbers import MOST_MARKERS

BODY_BYTES = 64 << 10
# The bytes that a `NumberList` takes at most. In any order, a number is four bytes in Base64 and its share of
# the frame. An ascending list takes under half a byte for each number that it could have.
SHUFFLED, ASCENDING = 6, 1
ARRIVED_CHUNK_BYTES = 128  # a number and a digest, as JSON
STORE_WAIT_S = 20.0  # a client hangs up after 30 s, and would never hear the reason


class Queue(Enum):
    """Where a request waits for its user's turn. Nothing is loaded or expanded for it before then."""

    LARGE_ANSWERS = auto()  # which grow with what is stored. `user_limits.Turns` gives these turns
    CHOICES = auto()
    COMPLETIONS = auto()
    COPIES = auto()
    EXPECTATIONS = auto()
    REPORTS = auto()
    SUMMARIES = auto()


# The requests of one user that are served at once.
AT_ONCE = {
    Queue.CHOICES: REQUESTS_PER_USER,  # a few kilobytes expand to over a hundred megabytes
    Queue.COMPLETIONS: 16,  # each may hold another cohort's labels, of up to 32 MiB
    Queue.COPIES: 16,  # each may copy a view, and hold its choice meanwhile
    Queue.EXPECTATIONS: 2,  # each calls every worker of a job
    Queue.REPORTS: 8,  # of damaged tiles. The examiner has 64 places for all users
    Queue.SUMMARIES: 2,  # each may hold a result of up to 64 MiB
}


@dataclass(frozen=True)
class Limits:
    queue: Queue | None = None
    body_bytes: int = BODY_BYTES
    list_bytes: int = 0  # that the body may have beside those, in Base64, which costs little to parse
    confirms: bool = False  # it changes something, so its answer waits until a loss of that would be noticed
    store_wait_s: float | None = None  # for a request that only reads from the store


_READ, _CHANGE, _LARGE_ANSWER = Limits(), Limits(confirms=True), Limits(Queue.LARGE_ANSWERS)
_TRAINING_BYTES, _ROWS_BYTES = SHUFFLED * MOST_TERMS, ASCENDING * MOST_ROWS

# Submissions and new uploads take a turn of `Service.turns` too, which ends before their answer is witnessed.
ROUTES = {
    "GET /v1/jobs/*": _READ,
    "POST /v1/jobs": Limits(list_bytes=_TRAINING_BYTES, confirms=True),
    "POST /v1/plans": Limits(list_bytes=_TRAINING_BYTES),
    "POST /v1/expected-jobs": Limits(Queue.EXPECTATIONS),
    "GET /v1/jobs": _LARGE_ANSWER,
    "GET /v1/queue": _LARGE_ANSWER,
    "GET /v1/shared-jobs": _LARGE_ANSWER,
    "GET /v1/jobs/*/manifest": _LARGE_ANSWER,
    "GET /v1/jobs/*/pairs": _LARGE_ANSWER,
    "GET /v1/jobs/*/summary": Limits(Queue.SUMMARIES),
    "GET /v1/jobs/*/text": _LARGE_ANSWER,
    "GET /v1/jobs/*/timeline": _LARGE_ANSWER,
    "POST /v1/jobs/*/above": _LARGE_ANSWER,
    "POST /v1/jobs/*/bundle-urls": _LARGE_ANSWER,
    "POST /v1/jobs/*/ids": _LARGE_ANSWER,
    "POST /v1/jobs/*/tiles": _LARGE_ANSWER,
    "POST /v1/jobs/*/urls": _LARGE_ANSWER,
    "POST /v1/jobs/*/corrupt": Limits(Queue.REPORTS),
    "POST /v1/jobs/*/cancel": _CHANGE,
    "DELETE /v1/jobs/*": _CHANGE,
    "POST /v1/uploads": Limits(Queue.COPIES),
    "GET /v1/uploads/*/seam": Limits(Queue.LARGE_ANSWERS, store_wait_s=STORE_WAIT_S),
    "POST /v1/uploads/*/urls": _LARGE_ANSWER,
    "POST /v1/uploads/*/arrived": Limits(body_bytes=BODY_BYTES + MAX_BATCH * ARRIVED_CHUNK_BYTES),
    "POST /v1/uploads/*/ids": Limits(Queue.CHOICES, list_bytes=2 * MOST_SENT_BYTES),
    "POST /v1/uploads/*/derive": Limits(
        Queue.CHOICES, list_bytes=_ROWS_BYTES + (SHUFFLED + ASCENDING) * MOST_MARKERS
    ),
    "POST /v1/uploads/*/complete": Limits(Queue.COMPLETIONS, LABELS_BYTES, confirms=True),
    "DELETE /v1/uploads/*": _CHANGE,
    "GET /v1/cohorts": _LARGE_ANSWER,
    "GET /v1/cohorts/*": _READ,
    "GET /v1/cohorts/*/labels": _LARGE_ANSWER,
    "POST /v1/cohorts/*/ids": _LARGE_ANSWER,
    "POST /v1/cohorts/*/counts": Limits(Queue.CHOICES, list_bytes=_ROWS_BYTES),
    "POST /v1/cohorts/*/tallies": Limits(Queue.CHOICES, list_bytes=_ROWS_BYTES + SHUFFLED * MOST_MARKERS),
    "PATCH /v1/cohorts/*": Limits(Queue.COPIES, confirms=True),
    "DELETE /v1/cohorts/*": _CHANGE,
    "PUT /v1/shares/*/*": Limits(Queue.COPIES, confirms=True),
    "DELETE /v1/shares/*": _CHANGE,
    "DELETE /v1/shares/*/*": _CHANGE,
    "GET /v1/groups": _LARGE_ANSWER,
    "PUT /v1/groups/*/members/*": _CHANGE,
    "DELETE /v1/groups/*/members/*": _CHANGE,
    "DELETE /v1/groups/*": _CHANGE,
    "GET /v1/audit": _LARGE_ANSWER,
    "GET /v1/me": _READ,
    "POST /v1/me/token": _CHANGE,
    "POST /v1/keys": _CHANGE,
    "GET /v1/usage": _READ,
    "GET /v1/users": _READ,
    "POST /v1/users": _CHANGE,
    "POST /v1/users/*/token": _CHANGE,
    "DELETE /v1/users/*/token": _CHANGE,
    "GET /v1/users/*/data": _LARGE_ANSWER,
    "DELETE /v1/users/*/data": _CHANGE,
    "GET /v1/service": _READ,
    "GET /v1/workers": _LARGE_ANSWER,
    "POST /v1/workers/*/drain": _CHANGE,
    "POST /v1/workers/*/release": _CHANGE,
    "DELETE /v1/workers/*": _CHANGE,
    "GET /metrics": _LARGE_ANSWER,
}
_ROWS = list(ROUTES.values())
_ANY_ROUTE = re.compile("|".join(f"({route.replace('*', '[^/]+')})" for route in ROUTES))


def of(request_line: str) -> Limits:
    """For a method and a path. Starlette would let a final line break pass, so this does too."""
    found = _ANY_ROUTE.fullmatch(request_line.removesuffix("\n"))
    return _ROWS[found.lastindex - 1] if found and found.lastindex else _CHANGE
