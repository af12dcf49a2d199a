"""What a record covered, and what the faults cost. Reported, not asserted."""

from collections import Counter
from collections.abc import Iterator
from statistics import median
from typing import Any

from tests.history import stalls
from tests.history.record import History, Life


def figures(history: History) -> dict[str, Any]:
    lives = [life for life in history.jobs.values() if life.submission.start < history.audited]
    computed = [life for life in lives if life.last["state"] == "done" and not life.last["reused"]]
    return {
        "jobs": len(lives),
        "last seen": Counter(life.last["state"] for life in lives),
        "reused": sum(life.last["reused"] for life in lives),
        "computed": Counter(code(life) for life in computed),
        "computed and taken over": Counter(code(life) for life in computed if life.last["epoch"] > 1),
        "taken over": sum(life.last["epoch"] > 1 for life in lives),
        "cohorts": len(history.cohorts),
        "reads compared": sum(call.ok for call in history.of("read")),
        "calls": Counter(call.outcome for call in history.calls),
        "faults": len(history.faults),
        "faults by kind": Counter(fault.kind for fault in history.faults),
        "faults by role": Counter(role for fault in history.faults for role in set(fault.nodes.values())),
        "quarantines lifted": sum(call.ok for call in history.of("release")),
        "takeover_s, at most": spread(list(takeovers(history))),
        "longest with no job done": longest(history, stalls.idle_spans(history)),
        "longest unfinished": longest(history, [stalls.waiting_span(life) for life in lives]),
    }


def code(life: Life) -> str:
    plan = life.last["plan"]
    if plan["scheme"] == "uncoded":
        return "uncoded"
    if "p" in life.submission.sent["options"]:
        return "given, 16 x 16" if plan["p"] == plan["q"] == 16 else "given, small"
    return "planned, in teams" if plan["teams"] > 1 else "planned, one team"


def longest(history: History, spans: list[tuple[float, float]], count: int = 5) -> list[str]:
    return [
        f"{end - start:.1f} s from {start:.0f}: "
        + "; ".join(stalls.described(history.faults_during(start, end, recovery_s=0)))
        for start, end in sorted(spans, key=lambda span: span[0] - span[1])[:count]
    ]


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
