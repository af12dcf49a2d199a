"""When nothing moved, and whether the faults then in force were an excuse."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from tests.history.record import ENDED, Fault, History, Life

STALL_S = 60  # these jobs take seconds


def idle_spans(history: History) -> list[tuple[float, float]]:
    """The times under load between one computed table and the next, as clients saw them."""
    under_load = [call.end for call in history.of("submit") if call.start < history.audited]
    computed = (life for life in history.jobs.values() if not life.last["reused"])
    seen_done = ([call.end for call in life.reports if call.got["state"] == "done"] for life in computed)
    last = under_load[-1]
    return list(pairwise([*sorted(times[0] for times in seen_done if times and times[0] < last), last]))


def waiting_span(life: Life) -> tuple[float, float]:
    """From its acceptance until it was last seen unfinished."""
    accepted = life.reports[0].end
    return accepted, max([accepted, *(call.start for call in life.reports if call.got["state"] not in ENDED)])


def unexcused(history: History, start: float, end: float, lost_workers: int) -> Iterator[str]:
    """Long parts of the span with at most `lost_workers` away, and the other faults bearable and unchanged.

    Workers that come and go do not restart the clock, since on a large pool some always do.
    """
    if end - start <= STALL_S:
        return
    faults = history.faults_during(start, end, recovery_s=0)
    changes = {time for fault in faults for time in (fault.start, fault.end) if start < time < end}
    restarts = {time for fault in faults if not _only_workers(fault) for time in (fault.start, fault.end)}
    since = start
    for earlier, later in pairwise([start, *sorted(changes), end]):
        now = [fault for fault in faults if fault.start < later and earlier < fault.end]
        if earlier in restarts:
            since = earlier
        if not _bearable(now, lost_workers, history.setting["replicated"]):
            since = later
        elif later - since > STALL_S:
            yield f"from {since:.0f} for {later - since:.0f} s, with only {described(now)}"
            return


def described(faults: list[Fault]) -> list[str]:
    workers = {name for fault in faults for name in fault.named("worker")}
    others = [
        f"{fault.kind} of {', '.join(name for name in fault.nodes if name not in workers)}"
        for fault in faults
        if not _only_workers(fault)
    ]
    return [*others, f"{len(workers)} workers struck"]


def _only_workers(fault: Fault) -> bool:
    return set(fault.nodes.values()) == {"worker"}


def _bearable(faults: list[Fault], lost_workers: int, replicated: bool) -> bool:
    down = Counter({name: role for fault in faults for name, role in fault.nodes.items()}.values())
    return down.pop("worker", 0) <= lost_workers and max(down.values(), default=0) <= int(replicated)
