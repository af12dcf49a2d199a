"""When nothing moved, and whether the faults then in force were an excuse.

Faults are bearable while each service role lacks at most one replica, and few enough workers are struck.
The clock of a stall stands still while they are not. No fault sets it back.
"""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import pairwise

from tests.history.record import ENDED, RECOVERY_S, Call, Fault, History, Life

Span = tuple[float, float]

# The guides give a failover at most 20 s. So one fault explains no wait of STALL_S, and a failover of ledger,
# store, head and coordinator in turn none of MOST_S.
STALL_S = 60
MOST_S = 90
NOTICE_S = (
    20  # a worker's loss is noticed within this, and for so long after its return it may be taken for lost
)
WITHOUT_THE_POOL = (
    "status",
    "cancel",
    "inventory",
    "lend",
    "take-back",
    "unshare",
    "replace-token",
    "audit-log",
)
# These are single HTTP requests to one coordinator. Unlike a client's calls, they try no other.
AT_ONE_ADDRESS = ("visit", "overstep", "trespass", "manifest", "misuse-url")


def idle_spans(history: History) -> list[Span]:
    """The times under load between one computed table and the next, as clients saw them."""
    under_load = [call.end for call in history.of("submit") if call.start < history.load_ended]
    computed = (life for life in history.jobs.values() if not life.last["reused"])
    seen_done = ([call.end for call in life.reports if call.got["state"] == "done"] for life in computed)
    last = under_load[-1]
    return list(pairwise([*sorted(times[0] for times in seen_done if times and times[0] < last), last]))


def waiting_spans(history: History, life: Life) -> list[Span]:
    """From its acceptance until it was last seen unfinished. A job of real size need only advance."""
    unfinished = [call for call in life.reports if call.got["state"] not in ENDED]
    steps = [life.reports[0].end]
    if history.is_of_real_size(life.submission):
        steps += [now.end for before, now in pairwise(unfinished) if _advanced(before, now)]
    return list(pairwise([*steps, max([steps[-1], *(call.start for call in unfinished)])]))


def _advanced(before: Call, now: Call) -> bool:
    return now.got["stripes_done"] > before.got["stripes_done"]


def futile_spans(calls: Iterable[Call]) -> list[Span]:
    """The times in which such calls were under way all along, and none was answered."""
    spans: list[Span] = []
    answered = 0.0
    for call in sorted(calls, key=lambda call: call.end):
        if call.outcome == "unavailable":
            start = max(call.start, answered)
            while spans and spans[-1][1] > answered and spans[-1][1] + 1 >= start:
                start = min(start, spans.pop()[0])
            spans.append((start, call.end))
        elif call.ok:
            answered = call.end
    return spans


def bearable_parts(history: History, start: float, end: float, lost_workers: int) -> Iterator[Span]:
    faults = history.faults_during(start, end, recovery_s=0)
    changes = {time for fault in faults for time in (fault.start, fault.end) if start < time < end}
    for earlier, later in pairwise([start, *sorted(changes), end]):
        now = [fault for fault in faults if fault.start < later and earlier < fault.end]
        if _bearable(now, lost_workers, history.setting["replicated"]):
            yield earlier, later


def unexcused(history: History, start: float, end: float, lost_workers: int) -> Iterator[str]:
    """A stall is MOST_S of bearable faults in all, or STALL_S of them in which only workers change."""
    if end - start <= STALL_S:
        return
    faults = history.faults_during(start, end, recovery_s=0)
    failovers = {time for fault in faults if not _only_workers(fault) for time in (fault.start, fault.end)}
    in_all = calm = 0.0
    for earlier, later in bearable_parts(history, start, end, lost_workers):
        in_all += later - earlier
        calm = later - earlier + (0 if earlier in failovers else calm)
        if in_all > MOST_S or calm > STALL_S:
            yield f"from {start:.0f} for {in_all:.0f} s, with only {described(faults)}"
            return


def may_go_unanswered(history: History, call: Call) -> bool:
    """Whether faults of the nodes that the call needs are an excuse for `Unavailable`.

    A bearable fault is one only while the service adapts to its beginning or its end, however long it lasts.
    """
    if call.op in AT_ONE_ADDRESS and "Connection refused" in str(call.got):
        in_force = history.faults_during(call.start, call.end, recovery_s=0)
        if any(fault.kind == "kill" and fault.named("coordinator") for fault in in_force):
            return True
    unneeded = {"head", "worker"} if call.op in WITHOUT_THE_POOL else set()
    faults = [one for one in history.faults_during(call.start, call.end) if {*one.nodes.values()} - unneeded]
    for fault in faults:
        adapting_s = NOTICE_S if _only_workers(fault) else RECOVERY_S
        if any(call.start - adapting_s < change < call.end for change in (fault.start, fault.end)):
            return True
    together = ([one for one in faults if one.start <= fault.start < one.end] for fault in faults)
    return not all(_bearable(now, spare_workers(history), history.setting["replicated"]) for now in together)


def spare_workers(history: History) -> int:
    """How many the service as a whole must do without."""
    return max(1, len(history.setting["workers"]) // 4)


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
    # The guides say that one full store node stops all writes.
    if any(fault.fills("store") for fault in faults):
        return False
    down = Counter({name: role for fault in faults for name, role in fault.nodes.items()}.values())
    return down.pop("worker", 0) <= lost_workers and max(down.values(), default=0) <= int(replicated)
