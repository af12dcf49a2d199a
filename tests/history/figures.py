"""What a record covered, and what the faults cost. Reported, not asserted."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from statistics import median
from typing import Any

from tests.history.promises import audit_start
from tests.history.record import History


def figures(history: History) -> dict[str, Any]:
    lives = [life for life in history.jobs.values() if life.submission.start < audit_start(history)]
    seen_done = ([call.end for call in life.reports if call.got["state"] == "done"] for life in lives)
    ends = sorted(times[0] for times in seen_done if times and times[0] < audit_start(history))
    return {
        "jobs": len(lives),
        "last seen": Counter(life.last["state"] for life in lives),
        "reused": sum(life.last["reused"] for life in lives),
        "taken over": sum(life.last["epoch"] > 1 for life in lives),
        "cohorts": len(history.cohorts),
        "reads compared": sum(call.ok for call in history.of("read")),
        "calls": Counter(call.outcome for call in history.calls),
        "faults": len(history.faults),
        "faults by kind": Counter(fault.kind for fault in history.faults),
        "faults by role": Counter(role for fault in history.faults for role in set(fault.nodes.values())),
        "quarantines lifted": sum(call.ok for call in history.of("release")),
        "takeover_s, at most": spread(list(takeovers(history))),
        "longest with no job done, s": round(max((b - a for a, b in pairwise(ends)), default=0), 1),
    }


def takeovers(history: History) -> Iterator[float]:
    """From the loss of a coordinator (the ledger whole) until a client saw a job in another's hands."""
    for life in history.jobs.values():
        if not (seen := next((call for call in life.reports if call.got["epoch"] > 1), None)):
            continue
        near = history.faults_during(life.submission.start, seen.end, recovery_s=10)
        losses = [fault for fault in near if fault.named("coordinator") - {seen.got["owner"]}]
        if losses and not any(fault.named("ledger") or fault.named("etcd") for fault in near):
            yield seen.end - max(losses[0].start, life.submission.start)


def spread(values: list[float]) -> dict[str, float]:
    if not values:
        return {"count": 0}
    return {"count": len(values), "median": round(median(values), 1), "most": round(max(values), 1)}
