"""What a record covered, and what the faults cost. Reported, not asserted."""

from collections import Counter
from collections.abc import Iterator
from statistics import median
from typing import Any

from tests.history import stalls
from tests.history.record import History, Life
from tests.history.truth import Recipe


def figures(history: History) -> dict[str, Any]:
    lives = [life for life in history.jobs.values() if life.submission.start < history.audited]
    computed = [life for life in lives if life.last["state"] == "done" and not life.last["reused"]]
    idle = stalls.idle_spans(history)
    return {
        "jobs": len(lives),
        "last seen": Counter(life.last["state"] for life in lives),
        "reused": sum(life.last["reused"] for life in lives),
        "computed": Counter(code(life) for life in computed),
        "by reducer": Counter(life.submission.sent["reducer"] for life in lives),
        "of real size": Counter(
            size(history, life) for life in computed if history.is_of_real_size(life.submission)
        ),
        "done, and then computed again": sum(map(computed_again, computed)),
        "computed and taken over": Counter(code(life) for life in computed if life.last["epoch"] > 1),
        "taken over": sum(life.last["epoch"] > 1 for life in lives),
        "cohorts": len(history.cohorts),
        "reads compared": sum(call.ok for call in history.of("read")),
        "calls": Counter(call.outcome for call in history.calls),
        "shares taken back": sum(call.ok for call in history.of("take-back")),
        "filtered cohorts": sum(bool(Recipe(*call.sent["recipe"]).maf) for call in history.cohorts.values()),
        "exits of nodes": Counter(call.user for call in history.of("exit")),
        "faults": len(history.faults),
        "faults by kind": Counter(fault.kind.split(" by ")[0] for fault in history.faults),
        "faults by role": Counter(role for fault in history.faults for role in set(fault.nodes.values())),
        "quarantines lifted": sum(call.ok for call in history.of("release")),
        "takeover_s, at most": spread(list(takeovers(history))),
        "seconds under load, and with bearable faults": [
            round(seconds)
            for seconds in (idle[-1][1] - idle[0][0], bearable_s(history, idle[0][0], idle[-1][1]))
        ],
        "longest with no job done": longest(history, idle),
        "longest unfinished": longest(
            history, [span for life in lives for span in stalls.waiting_spans(history, life)]
        ),
        "longest with no upload": longest(history, stalls.futile_spans(history.of("upload")), 2),
        "longest with no read": longest(history, stalls.futile_spans(history.of("read")), 2),
    }


def size(history: History, life: Life) -> str:
    (rows, markers), (columns, _) = (upload.got["shape"] for upload in history.inputs(life.submission))
    return f"{rows} x {columns} x {markers}"


def computed_again(life: Life) -> bool:
    return len({call.got["epoch"] for call in life.reports if call.got["state"] == "done"}) > 1


def bearable_s(history: History, start: float, end: float) -> float:
    parts = stalls.bearable_parts(history, start, end, stalls.spare_workers(history))
    return sum(later - earlier for earlier, later in parts)


def code(life: Life) -> str:
    plan = life.last["plan"]
    if plan["scheme"] == "uncoded":
        return "uncoded"
    if "p" in life.submission.sent["options"]:
        return "given, 16 x 16" if plan["p"] == plan["q"] == 16 else "given, small"
    return "planned, in groups" if plan["teams"] > 1 else "planned, one group"


def longest(history: History, spans: list[tuple[float, float]], count: int = 5) -> list[str]:
    return [
        f"{end - start:.1f} s from {start:.0f}, {bearable_s(history, start, end):.1f} s of them bearable: "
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
