"""One function a promise. Each yields what the record shows against it.

It knows the promises and the public interface, and nothing of how they are kept.
"""

import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import combinations

from tests.history import growth, sharing, stalls, truth
from tests.history.record import ENDED, RECOVERY_S, Call, History, Life
from tests.history.stalls import NOTICE_S, STALL_S
from tests.history.truth import Question, Recipe

SPARE_SHARE = 0.12
MATRIX_ERROR = 1e-7
FORMULA_ERROR = 1e-11  # of the checker's own floating point
UNEXPLAINED_QUEUE_S = 10


def accepted_jobs_end(history: History) -> Iterator[str]:
    """1. An accepted job is never dropped. It ends once, and a key names one job."""
    audited = history.audited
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
    yield from (f"a key stood for two things: {call}" for call in history.of("misuse-key") if call.ok)


def tables_are_exact(history: History) -> Iterator[str]:
    """2. Whatever was read equals what numpy makes of the cohorts that were sent."""
    yield from matrices_are_within_their_bounds(history)
    yield from (f"other markers were paired: {call}" for call in history.of("mismatch") if call.ok)
    reads = [call for call in history.of("read") if call.ok and not is_of_a_matrix(history, call)]
    questions = [question_of(history, call) for call in reads]
    right = truth.answers(questions)
    for call, question in zip(reads, questions, strict=True):
        if call.got != right[question]:
            yield f"WRONG, should be {right[question]}: {call}"
    for call in history.of("provenance"):
        uploads = history.inputs(history.jobs[call.sent["job"]].submission)
        if call.ok and call.got != [upload.got["digest"] for upload in uploads]:
            yield f"the provenance names other inputs: {call}"


def is_of_a_matrix(history: History, read: Call) -> bool:
    return history.jobs[read.sent["job"]].submission.sent["reducer"] == "grm"


def matrices_are_within_their_bounds(history: History) -> Iterator[str]:
    """And they have the same bits at every reading, also after a tile was computed again."""
    bits: dict[str, str] = {}
    for call in history.of("read"):
        if call.ok and is_of_a_matrix(history, call):
            if not call.got["error"] - FORMULA_ERROR <= call.got["declared"] < MATRIX_ERROR:
                yield f"WRONG by more than its bound: {call}"
            if bits.setdefault(call.sent["job"], call.got["bits"]) != call.got["bits"]:
                yield f"a matrix changed: {call}"


def question_of(history: History, read: Call) -> Question:
    submission = history.jobs[read.sent["job"]].submission
    sent, block = submission.sent, read.sent["block"]
    a, b = recipes(history, submission)
    if sent["reducer"] == "above":
        return Question(a, b, above=sent["options"]["threshold"])
    if sent["reducer"] == "kinship":
        return Question(a, b, kinship=True, within=sent["b"] is None, minimum=sent["options"].get("min"))
    return Question(a, b, block=block and tuple(block), above=read.sent.get("above"))


def recipes(history: History, submission: Call) -> list[Recipe]:
    return [Recipe(*upload.sent["recipe"]) for upload in history.inputs(submission)]


def lost_workers_are_outlived(history: History) -> Iterator[str]:
    """3. Plans have spares, no job fails, and none waits for the return of nodes that it can do without."""
    pool = len(history.setting["workers"])
    for life in history.jobs.values():
        if any(call.got["state"] == "failed" for call in life.reports):
            yield f"{life.id} failed: {life.last['error']}"
        plan = life.last["plan"]
        spares = 1 if plan["scheme"] == "uncoded" else plan["workers"] - plan["p"] * plan["q"]
        chosen = plan["scheme"] != "uncoded" and "p" not in life.submission.sent["options"]
        if chosen and not life.last["reused"] and spares < SPARE_SHARE * plan["workers"]:
            yield f"{life.id} has too few spares: {plan}"
        dispensable = max(spares, pool - plan["workers"] * plan["teams"])
        for span in stalls.waiting_spans(history, life):
            yield from (
                f"{life.id} stalled {stall}" for stall in stalls.unexcused(history, *span, dispensable)
            )
    roll_calls = history.of("absent")
    if not roll_calls or roll_calls[-1].got:
        yield f"workers did not come back by themselves: {roll_calls[-1:]}"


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
        for worker in {*history.setting["workers"], *history.pool} if call.ok else ():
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
        if not life.last["reused"] and asked.get("split_both") and min(plan["p"], plan["q"]) < 2:
            yield f"{life.id} was to split both cohorts: {plan}"
        for call in life.reports:
            state, waited = call.got["state"], call.start - life.reports[0].end
            if state == "queued" and waited > UNEXPLAINED_QUEUE_S and not call.got["waiting_for"]:
                yield f"queued without a reason: {call}"
            if state in ("running", "done") and needs(life.submission) > len(history.setting["workers"]):
                yield f"run on too few workers: {call}"
            if (
                state == "done"
                and not call.got["repairing"]
                and call.got["stripes_done"] < call.got["stripes"]
            ):
                yield f"done in part: {call}"
    for call in history.of("manifest"):
        later = (one for one in history.jobs[call.sent["job"]].reports if one.start > call.end)
        if call.got == 200 and any(one.got["state"] != "done" for one in later):
            yield f"readable before it was done: {call}"
    yield from refusals_are_just(history)


def refusals_are_just(history: History) -> Iterator[str]:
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
    if call.outcome == "no-room":
        return history.store_was_full(call.start, call.end)
    if call.outcome == "too-few-workers":
        faults = history.faults_during(call.start, call.end, NOTICE_S)
        left = set(history.setting["workers"]).difference(*(fault.named("worker") for fault in faults))
        wanted = call.sent.get("options", {}).get("workers", 2)
        return len(left) < wanted and bool(re.search(r"\d", call.got))
    if call.outcome == "not-found" and call.op == "submit":
        jobs = [life.id for life in history.jobs.values() if life.submission.sent["key"] == call.sent["key"]]
        return any(history.tried("delete", job, call.end) for job in jobs) or not all(
            must_be_usable(history, call, upload) for upload in history.inputs(call)
        )
    return False


def confirmed_data_stays(history: History) -> Iterator[str]:
    """6. Faults cost only time: tables, cohorts, progress and deletions stay, and all answers once healed."""
    audited = history.audited
    for call in history.calls:
        expected = call.outcome == "bad-input" and call.op in ("misuse-key", "mismatch", "lend")
        expected |= call.outcome == "no-room" and history.store_was_full(call.start, call.end)
        if call.outcome in ("crash", "unauthorized", "no-room", "bad-input") and not expected:
            yield f"no fault excuses {call}"
        if call.outcome == "unavailable" and (
            call.start >= audited or not stalls.may_go_unanswered(history, call)
        ):
            yield f"nothing was wrong, and yet: {call}"
    for life in history.jobs.values():
        for earlier, later in in_order(life, lambda report: report["stripes_done"]):
            fell = later.got["stripes_done"] < earlier.got["stripes_done"] and not later.got["repairing"]
            if fell and not may_have_lost_tiles(history, life, earlier, later):
                yield f"{earlier.got['stripes_done']} stripes were committed, and then: {later}"
    yield from the_service_moves(history)
    yield from only_computing_needs_the_pool(history)
    yield from deleted_tables_leave_the_store(history)
    yield from tables_stay(history, audited)
    yield from tables_are_archived(history, audited)
    yield from cohorts_stay(history, audited)
    yield from growth.batches_are_added_once(history)


def the_service_moves(history: History) -> Iterator[str]:
    spans = {"the service stood still": stalls.idle_spans(history)}
    spans |= {
        f"no {op} was answered": stalls.futile_spans(history.of(op)) for op in ("submit", "upload", "read")
    }
    for what, times in spans.items():
        for span in times:
            yield from (
                f"{what} {stall}" for stall in stalls.unexcused(history, *span, stalls.spare_workers(history))
            )


def only_computing_needs_the_pool(history: History) -> Iterator[str]:
    """Without heads and workers the API answers, and archived tables can be read."""
    for call in history.of("status", "read"):
        if call.outcome == "unavailable" and (life := history.jobs.get(call.sent["job"])):
            archived = any(is_archived(one) and one.end < call.start for one in life.reports)
            roles = {
                role for fault in history.faults_during(call.start, call.end) for role in fault.nodes.values()
            }
            if (archived or call.op == "status") and roles <= {"worker", "head"}:
                yield f"it needed no worker, and yet: {call}"


def is_archived(report: Call) -> bool:
    return report.got["state"] == "done" and report.got["tiles"]["archived"] == report.got["tiles"]["total"]


def deleted_tables_leave_the_store(history: History) -> Iterator[str]:
    yield from (
        f"it did not leave the store: {call}" for call in history.of("erase") if call.got != [200, 404]
    )


def may_have_lost_tiles(history: History, life: Life, earlier: Call, later: Call) -> bool:
    """A running job computes a tile again, under a new epoch, if both of its holders were struck.

    The record does not name them. But a worker that was down throughout held nothing, and two that were never
    away together, nor lost their disks, never left a tile without a holder. Without a head, all are away.
    """
    began = life.submission.start
    faults = history.faults_during(began, later.end, NOTICE_S)
    struck = set().union(*(fault.named("worker") for fault in faults))
    away = []
    for fault in faults:
        keeps_disk = fault.kind in ("kill", "freeze")  # a drill may end in a quarantine
        # The freeze of the absent worker is written down a little before it begins.
        if not (keeps_disk and fault.start + NOTICE_S < began and later.end < fault.end):
            back = fault.end + NOTICE_S if keeps_disk else math.inf
            away += [(name, fault.start, back) for name in fault.named("worker")]
        away += [("all", fault.start, fault.end + RECOVERY_S) for _ in fault.named("head")]
    at_once = any(a[0] != b[0] and a[1] < b[2] and b[1] < a[2] for a, b in combinations(away, 2))
    return later.got["epoch"] > earlier.got["epoch"] and len(struck) >= 2 and at_once


def tables_are_archived(history: History, audited: float) -> Iterator[str]:
    """In the end every table is archived, and what was archived stays so."""
    archived = {call.sent["job"] for call in history.of("archived") if call.ok and call.start >= audited}
    yield from nothing_is_called_archived_early(history)
    for life in history.jobs.values():
        if life.last["state"] == "done" and life.id not in archived and not history.tried("delete", life.id):
            yield f"the table of {life.id} was never archived"
        for earlier, later in in_order(life, lambda report: report["tiles"]["archived"]):
            before, tiles = earlier.got["tiles"]["archived"], later.got["tiles"]
            if (
                later.got["state"] in ("running", "done")
                and not before <= tiles["archived"] <= tiles["total"]
            ):
                yield f"{before} tiles were archived, and then: {later}"


def nothing_is_called_archived_early(history: History) -> Iterator[str]:
    """Neither by `wait(archived=True)`, nor by `kinmul archive`, which speaks of all that was done."""
    said = {call.sent["job"]: call.end for call in reversed(history.of("archived")) if call.ok}
    drains = [call for call in history.of("archive") if call.ok]
    for life in history.jobs.values():
        done = min((call.end for call in life.reports if call.got["state"] == "done"), default=math.inf)
        since = min([said.get(life.id, math.inf), *(drain.end for drain in drains if done < drain.start)])
        for call in life.reports:
            if call.start > since and not is_archived(call):
                yield f"it was called archived at {since:.2f}, and then: {call}"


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
        elif call.outcome == "failed" and not given_up(history, job, call.end):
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
        if call.outcome == "not-found" and must_be_usable(history, call, upload):
            yield f"a cohort was lost: {call}"
    for call in first_tries(history):
        if any(history.confirmed("delete-cohort", one.got["id"], call.start) for one in history.inputs(call)):
            yield f"a deleted cohort was used: {call}"


def first_tries(history: History) -> list[Call]:
    """Of each job, the submission that began first: it cannot have been accepted earlier."""
    by_start = sorted(history.of("submit"), key=lambda call: -call.start)
    first = {call.sent["key"]: call for call in by_start}
    return [first[life.submission.sent["key"]] for life in history.jobs.values()]


def data_is_private(history: History) -> Iterator[str]:
    """7. What is not yours does not exist for you."""
    for call in history.of("trespass"):
        if call.ok and call.got != (401 if call.sent["forged"] else 404):
            yield f"let in: {call}"
    for call in history.of("misuse-url"):
        if call.ok and call.got not in (None, 403):
            yield f"the store let in: {call}"
    for call in history.of("cohort"):
        if call.ok and not may_use(history, call, history.cohorts[call.sent["cohort"]]):
            yield f"let in: {call}"
    for call in first_tries(history):
        if not all(may_use(history, call, upload) for upload in history.inputs(call)):
            yield f"another's cohort was used: {call}"
    yield from reuse_stays_with_its_user(history)
    yield from sharing.shares_open_and_close(history)
    yield from sharing.all_is_logged(history)
    for call in history.of("inventory"):
        if call.ok:
            jobs = [
                job for job, key in call.got["jobs"].items() if history.keys.get(key, call).user != call.user
            ]
            known = [cohort for cohort in call.got["cohorts"] if cohort in history.cohorts]
            if shown := jobs + [one for one in known if not may_use(history, call, history.cohorts[one])]:
                yield f"{call.user} was shown {shown}"


def reuse_stays_with_its_user(history: History) -> Iterator[str]:
    """Or a job that is done at once would tell that somebody else has the same genotypes."""
    asked = defaultdict(list)
    for call in history.of("submit"):
        asked[call.user, frozenset(recipes(history, call))].append(call)
    for life in history.jobs.values():
        own = life.submission
        alike = asked[own.user, frozenset(recipes(history, own))]
        if life.last["reused"] and not any(
            call.sent["key"] != own.sent["key"] and call.start < life.reports[0].end for call in alike
        ):
            yield f"{life.id} reused a table that its user never asked for"


def may_use(history: History, call: Call, upload: Call) -> bool:
    """Whether the cohort may have been open to the caller at some time during the call."""
    withdrawn = history.confirmed("unshare", upload.got["id"], call.start)
    return upload.user == call.user or (upload.sent["shared"] and not withdrawn)


def must_be_usable(history: History, call: Call, upload: Call) -> bool:
    """Whether it was there, and open to the caller, all through the call."""
    cohort = upload.got["id"]
    shared = upload.sent["shared"] and not history.tried("unshare", cohort, call.end)
    return (upload.user == call.user or shared) and not history.tried("delete-cohort", cohort, call.end)


def given_up(history: History, job: str, before: float) -> bool:
    return history.tried("cancel", job, before) or history.tried("delete", job, before)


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


def broken(
    history: History, promises: Sequence[Callable[[History], Iterator[str]]] = PROMISES
) -> dict[str, list[str]]:
    """The evidence, by promise. Empty if all were kept."""
    found = {promise.__name__: list(promise(history)) for promise in promises}
    return {name: evidence for name, evidence in found.items() if evidence}
