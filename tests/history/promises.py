"""One function a promise. Each yields what the record shows against it.

It knows the promises and the public interface, and nothing of how they are kept.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise

from tests.history import truth
from tests.history.record import ENDED, Call, Fault, History, Life
from tests.history.truth import Recipe

STALL_S = 60  # these jobs take a second or so
UNEXPLAINED_QUEUE_S = 10
NOTICE_S = 20  # for so long after its return a worker may still be taken for lost


def accepted_jobs_end(history: History) -> Iterator[str]:
    """1. An accepted job is never dropped. It ends once, and a key names one job."""
    audited = audit_start(history)
    last_word = {call.sent["job"]: call for call in history.of("status") if call.start >= audited}
    for life in history.jobs.values():
        call = last_word.get(life.id)
        if not call or (
            not history.tried("delete", life.id) and not (call.ok and call.got["state"] in ENDED)
        ):
            yield f"{life.id} had not ended when all was healed: {call}"
        for earlier, later in in_order(life, lambda report: report["state"] in ENDED):
            if earlier.got["state"] in ENDED and later.got["state"] != earlier.got["state"]:
                yield f"{life.id} was {earlier.got['state']}, and then: {later}"
        for call in life.reports:
            if call.got["state"] == "cancelled" and not given_up(history, life.id, call.end):
                yield f"nobody cancelled it: {call}"
    for call in history.of("status", "cancel"):
        if call.outcome == "not-found" and not history.tried("delete", call.sent["job"], call.end):
            yield f"an accepted job was lost: {call}"
    yield from one_job_a_key(history)


def one_job_a_key(history: History) -> Iterator[str]:
    jobs: dict[str, set[str]] = defaultdict(set)
    for call in history.of("submit"):
        key = call.sent["key"]
        if call.ok:
            jobs[key].add(call.got["id"])
            if (call.got["key"], call.got["a"]) != (key, call.sent["a"]):
                yield f"another job was returned: {call}"
        elif call.answered and jobs[key] and not any(history.tried("delete", job) for job in jobs[key]):
            yield f"a retry did not give the job that was accepted: {call}"
    for call in history.of("inventory"):
        for job, key in call.got["jobs"].items() if call.ok else ():
            jobs[key].add(job)
    yield from (f"the key {key} made the jobs {ids}" for key, ids in jobs.items() if len(ids) > 1)
    yield from (f"nobody submitted {ids}" for key, ids in jobs.items() if key not in history.keys)


def tables_are_exact(history: History) -> Iterator[str]:
    """2. Whatever was read equals what numpy makes of the cohorts that were sent."""
    reads = [call for call in history.of("read") if call.ok]
    with ThreadPoolExecutor(8) as pool:
        for call, right in zip(reads, pool.map(partial(right_answer, history), reads), strict=True):
            if call.got != right:
                yield f"WRONG, should be {right}: {call}"


def right_answer(history: History, read: Call) -> str:
    sent = history.jobs[read.sent["job"]].submission.sent
    a, b = (Recipe(*history.cohorts[one].sent["recipe"]) for one in (sent["a"], sent["b"] or sent["a"]))
    if sent["kinship"]:
        return truth.pairs(a, b, sent["b"] is None, sent["options"].get("min"))
    return truth.table(a, b, read.sent["block"] and tuple(read.sent["block"]))


def lost_workers_are_outlived(history: History) -> Iterator[str]:
    """3. No job fails, and none waits for the return of nodes that it can do without."""
    changes = sorted(time for fault in history.faults for time in (fault.start, fault.end))
    for life in history.jobs.values():
        if any(call.got["state"] == "failed" for call in life.reports):
            yield f"{life.id} failed: {life.last['error']}"
        accepted = life.reports[0].end
        waited = max((call.start for call in life.reports if call.got["state"] not in ENDED), default=0)
        if waited - accepted <= STALL_S:
            continue
        for start, end in pairwise(
            [accepted, *(time for time in changes if accepted < time < waited), waited]
        ):
            faults = history.faults_during(start, end, recovery_s=0)
            if end - start > STALL_S and bearable(history, life, faults):
                yield f"{life.id} stalled from {start:.0f} for {end - start:.0f} s, with only {faults}"


def bearable(history: History, life: Life, faults: list[Fault]) -> bool:
    down = Counter({name: role for fault in faults for name, role in fault.nodes.items()}.values())
    workers, plan = down.pop("worker", 0), life.last["plan"]
    spares = 1 if plan["scheme"] == "uncoded" else plan["workers"] - plan["p"] * plan["q"]
    return workers <= spares and max(down.values(), default=0) <= (1 if history.setting["replicated"] else 0)


def versions_are_kept_apart(history: History) -> Iterator[str]:
    """4. A mixed decode would show under promise 2. Seen here: one plan, one owner an epoch, just blame."""
    for life in history.jobs.values():
        if len({call.got["plan"]["digest"] for call in life.reports}) > 1:
            yield f"{life.id} had several plans"
        owners = {(call.got["epoch"], call.got["owner"]) for call in life.reports if call.got["owner"]}
        if len(owners) > len(dict(owners)):
            yield f"{life.id} had two owners in one epoch: {owners}"
        for earlier, later in in_order(life, lambda report: report["epoch"]):
            if later.got["epoch"] < earlier.got["epoch"]:
                yield f"the epoch fell from {earlier.got['epoch']}: {later}"
    drills = [fault for fault in history.faults if fault.kind.startswith("drill")]
    free_at: dict[str, float] = defaultdict(float)
    for call in history.of("quarantined"):
        for worker in history.setting["workers"] if call.ok else ():
            if worker not in call.got:
                free_at[worker] = call.start
            elif not any(
                worker in drill.nodes and drill.start < call.end and free_at[worker] < drill.end + STALL_S
                for drill in drills
            ):
                yield f"{worker} was honest: {call}"


def nothing_is_half_run(history: History) -> Iterator[str]:
    """5. A job runs as it was asked to, or waits or is refused with a reason. No refusal is without cause."""
    for life in history.jobs.values():
        asked, plan = life.submission.sent["options"], life.last["plan"]
        if life.last["reused"] and not asked["reuse"]:
            yield f"{life.id} was to be computed afresh"
        if not life.last["reused"] and any(asked[name] != plan[name] for name in asked.keys() & plan.keys()):
            yield f"{life.id} asked for {asked} and got {plan}"
        for call in life.reports:
            state, waited = call.got["state"], call.start - life.reports[0].end
            if state == "queued" and waited > UNEXPLAINED_QUEUE_S and not call.got["waiting_for"]:
                yield f"queued without a reason: {call}"
            if state in ("running", "done") and needs(life.submission) > len(history.setting["workers"]):
                yield f"run on too few workers: {call}"
    tries: dict[str, list[Call]] = defaultdict(list)
    for call in history.of("submit"):
        tries[call.sent["key"]].append(call)
    for life in history.jobs.values():
        if all(call.answered and not call.ok for call in tries[life.submission.sent["key"]]):
            yield f"{life.id} exists though it was refused: {life.submission}"
    for call in history.of("submit", "upload"):
        if call.answered and not call.ok and not refusal_has_cause(history, call):
            yield f"refused without cause: {call}"


def needs(submission: Call) -> int:
    options = submission.sent.get("options", {})
    return options["p"] * options["q"] if "p" in options else 2


def refusal_has_cause(history: History, call: Call) -> bool:
    if call.outcome == "too-few-workers":
        faults = history.faults_during(call.start, call.end, NOTICE_S)
        left = set(history.setting["workers"]).difference(*(fault.named("worker") for fault in faults))
        wanted = call.sent.get("options", {}).get("workers", 2)
        return len(left) < wanted and bool(re.search(r"\d", call.got))
    if call.outcome == "not-found" and call.op == "submit":
        jobs = [life.id for life in history.jobs.values() if life.submission.sent["key"] == call.sent["key"]]
        return any(history.tried("delete", job, call.end) for job in jobs) or any(
            history.tried("delete-cohort", call.sent[side], call.end) for side in "ab"
        )
    return False


def confirmed_data_stays(history: History) -> Iterator[str]:
    """6. Faults cost only time: tables, cohorts, progress and deletions stay, and all answers once healed."""
    audited = audit_start(history)
    for call in history.calls:
        if call.outcome in ("crash", "unauthorized", "no-room", "bad-input"):
            yield f"no fault excuses {call}"
        if call.outcome == "unavailable" and (
            call.start >= audited or not history.faults_during(call.start, call.end)
        ):
            yield f"nothing was wrong, and yet: {call}"
    for life in history.jobs.values():
        for earlier, later in in_order(life, lambda report: report["stripes_done"]):
            if later.got["stripes_done"] < earlier.got["stripes_done"] and not later.got["repairing"]:
                yield f"{earlier.got['stripes_done']} stripes were committed, and then: {later}"
    yield from tables_stay(history, audited)
    yield from cohorts_stay(history, audited)


def tables_stay(history: History, audited: float) -> Iterator[str]:
    read_back = {call.sent["job"] for call in history.of("read") if call.ok and call.start >= audited}
    for life in history.jobs.values():
        if life.last["state"] == "done" and life.id not in read_back and not history.tried("delete", life.id):
            yield f"the table of {life.id} did not read back"
    for call in history.of("read", "status"):
        job = call.sent["job"]
        if call.ok and history.confirmed("delete", job, call.start):
            yield f"a deleted job came back: {call}"
        if call.ok and call.op == "status" and call.got["state"] not in ENDED:
            if history.confirmed("cancel", job, call.start):
                yield f"a cancelled job went on: {call}"
        elif call.op == "read" and call.outcome in ("corrupt", "not-found"):
            if not history.tried("delete", job, call.end):
                yield f"a table was lost: {call}"
        elif call.outcome == "job-failed" and not given_up(history, job, call.end):
            yield f"no table: {call}"


def cohorts_stay(history: History, audited: float) -> Iterator[str]:
    reads = [call for call in history.of("read") if call.ok]
    submissions = (history.jobs[call.sent["job"]].submission for call in reads)
    probed = {call.sent["a"] for call in submissions if call.start >= audited}
    for cohort, upload in history.cohorts.items():
        if upload.end < audited and cohort not in probed and not history.tried("delete-cohort", cohort):
            yield f"the cohort {cohort} did not read back"
    for call in history.of("cohort"):
        cohort = call.sent["cohort"]
        upload = history.cohorts[cohort]
        if call.ok and (call.got != upload.got or history.confirmed("delete-cohort", cohort, call.start)):
            yield f"a cohort changed or came back: {call}"
        lost = call.outcome == "not-found" and not history.tried("delete-cohort", cohort, call.end)
        if lost and may_use(call.user, upload):
            yield f"a cohort was lost: {call}"


def data_is_private(history: History) -> Iterator[str]:
    """7. What is not yours does not exist for you."""
    for call in history.of("trespass"):
        if call.ok and call.got != (401 if call.sent["forged"] else 404):
            yield f"let in: {call}"
    for call in history.of("cohort"):
        if call.ok and not may_use(call.user, history.cohorts[call.sent["cohort"]]):
            yield f"let in: {call}"
    for call in history.of("inventory"):
        if call.ok:
            jobs = [
                job for job, key in call.got["jobs"].items() if history.keys.get(key, call).user != call.user
            ]
            known = [cohort for cohort in call.got["cohorts"] if cohort in history.cohorts]
            if shown := jobs + [one for one in known if not may_use(call.user, history.cohorts[one])]:
                yield f"{call.user} was shown {shown}"


def may_use(user: str, upload: Call) -> bool:
    return upload.user == user or upload.sent["shared"]


def given_up(history: History, job: str, before: float) -> bool:
    return history.tried("cancel", job, before) or history.tried("delete", job, before)


def audit_start(history: History) -> float:
    """Never, if there was none: then nothing counts as ended or read back."""
    return max((call.start for call in history.of("audit")), default=float("inf"))


def in_order(life: Life, level: Callable[[dict], int]) -> Iterator[tuple[Call, Call]]:
    """Each report, after the one of highest `level` among those that were back before it was asked for."""
    returned, best = iter(life.reports), None
    following = next(returned, None)
    for later in sorted(life.reports, key=lambda call: call.start):
        while following and following.end < later.start:
            best = following if not best or level(following.got) > level(best.got) else best
            following = next(returned, None)
        if best:
            yield best, later


PROMISES = (
    accepted_jobs_end,
    tables_are_exact,
    lost_workers_are_outlived,
    versions_are_kept_apart,
    nothing_is_half_run,
    confirmed_data_stays,
    data_is_private,
)


def broken(history: History) -> dict[str, list[str]]:
    """The evidence, by promise. Empty if all were kept."""
    found = {promise.__name__: list(promise(history)) for promise in PROMISES}
    return {name: evidence for name, evidence in found.items() if evidence}
