"""check.py FOLDER: holds a record against kinmul's promises, and prints a line for each.

Each promise yields None for an observation that agrees with it, and a text for one that does not.
A call takes effect between its t0 and t1, or, if it was not answered, at any later time or never.
"""

import json
import math
import os
import sys
from collections import Counter, defaultdict
from functools import cached_property
from pathlib import Path

os.environ.setdefault("OPENBLAS_NUM_THREADS", "2")  # more only spin on a busy machine

import numpy as np
import truth

UNKNOWN = ("unavailable", "timeout", "crash", "hung")
RANK = {"queued": 0, "running": 1, "done": 2, "failed": 2, "cancelled": 2}
GRM_ERROR = 1e-7
FAILOVER_S = 75  # the client's default patience
WORKERS_STALL_S = 60  # if only workers fail
ROOM_NOTICED_S = 30  # for so long after a disk was full, `no-room` is still true enough
URL_LIFE_S = 900
START_KNOWN_S = 120  # for so long after a gateway has started, other nodes may still sign for its last start
PROMISES = {}
VERDICTS = {}  # by question and answer, so that nothing is computed twice


def promise(number, title):
    return lambda function: PROMISES.setdefault(number, (title, function))[1]


def ok(call):
    return call.get("outcome") == "ok"


def end(call):
    return math.inf if call["outcome"] in UNKNOWN else call["t1"]


def show(call, why=""):
    what = call.get("target") or call.get("request") or call.get("recipe") or call.get("role") or ""
    ending = (
        ""
        if ok(call)
        else f" -> {call.get('outcome')} {call.get('reason') or ''} {call.get('error', '')[-300:]}"
    )
    when = f"{call['t0']:.1f}-{call['t1']:.1f} s, {call['clock']}"
    return f"{why} [{when}: {call.get('user', '')} {call['op']} {what}{ending}]"


def unless(good, call, why=""):
    return None if good else show(call, why)


class History:
    def __init__(self, lines, folder):
        self.folder, self.lines = folder, sorted(lines, key=lambda line: line["t0"])
        self.by_op, self.about = defaultdict(list), defaultdict(list)
        for line in self.lines:
            self.by_op[line["op"]].append(line)
            self.about[line["op"], line.get("target")].append(line)
        self.cohorts, self.jobs = {}, {}  # the call that first returned each
        for things, ops in ((self.cohorts, ("upload", "filter")), (self.jobs, ("submit",))):
            for call in sorted(self.answered(*ops), key=lambda call: call["t1"]):
                things.setdefault(call["got"]["id"], call)
        self.things, self.keys = self.cohorts | self.jobs, defaultdict(list)
        for call in self.by_op["submit"]:
            self.keys[call["user"], call["key"]].append(call)

    def calls(self, *ops):
        return [call for op in ops for call in self.by_op[op]]

    def answered(self, *ops):
        return list(filter(ok, self.calls(*ops)))

    def subjects(self, call):
        """The cohorts or the job that a call needs."""
        named = (
            [call["request"]["a"], call["request"]["b"]]
            if call["op"] == "submit"
            else [call.get("parent") or call.get("target")]
        )
        return [id for id in named if id in self.things]

    def uses(self):
        return [
            call
            for call in self.calls("submit", "filter", "find", "count", "look", "finish", "read")
            if self.subjects(call)
        ]

    def repeats_key(self, call):
        """It is answered for its key's job, whatever has become of the cohorts. P38 judges it."""
        return call["op"] == "submit" and len(self.keys[call["user"], call["key"]]) > 1

    def recipes(self, job):
        request = self.jobs[job]["request"]
        return tuple(
            truth.frozen(self.cohorts[id]["recipe"]) for id in (request["a"], request["b"] or request["a"])
        )

    # What may, and what must, have been so during a call

    def as_of(self, call):
        """A restored cluster has the state of some moment during its backup, which is the last one."""
        return self.last_backup if call.get("due") == "restored" else call

    @cached_property
    def last_backup(self):
        return [each for each in self.by_op["command"] if (each["words"][0], each["code"]) == ("backup", 0)][
            -1
        ]

    def tried(self, op, id, call):
        return any(each["t0"] < self.as_of(call)["t1"] for each in self.about[op, id])

    def goes_with_parent(self, id):
        made = self.things[id]
        return made["op"] == "filter" and (not made["name"] or self.borrowed(id))

    def borrowed(self, id):
        made = self.things[id]
        return made["op"] == "filter" and self.things[made["parent"]]["user"] != made["user"]

    def maybe_gone(self, id, call):
        made, call = self.things[id], self.as_of(call)
        if self.tried("delete", id, call) or (
            self.goes_with_parent(id) and self.maybe_gone(made["parent"], call)
        ):
            return True
        return self.borrowed(id) and not self.is_open(
            made["parent"], made["user"], {"t0": made["t0"], "t1": call["t1"]}, surely=True
        )

    def surely_deleted(self, id, call):
        if any(ok(each) and each["t1"] < self.as_of(call)["t0"] for each in self.about["delete", id]):
            return True
        return self.goes_with_parent(id) and self.surely_deleted(self.things[id]["parent"], call)

    def is_on(self, id, to, call, surely):
        changes = [each for each in self.about["share", id] if each["to"] == to]
        ons, offs = ([each for each in changes if each["on"] == on] for on in (True, False))
        if surely:
            return any(
                ok(on)
                and on["t1"] < call["t0"]
                and not any(off["t0"] < call["t1"] and end(off) > on["t0"] for off in offs)
                for on in ons
            )
        return any(
            on["t0"] < call["t1"]
            and not any(ok(off) and off["t0"] > end(on) and off["t1"] < call["t0"] for off in offs)
            for on in ons
        )

    def is_open(self, id, user, call, surely):
        """Whether the user had the thing throughout the call (`surely`), or else may have had it at some
        moment.
        """
        made, call = self.things[id], self.as_of(call)
        if made["user"] == user:
            return surely or not self.borrowed(id) or self.is_open(made["parent"], user, call, surely)
        group = f"{made['user']}:lab"
        through_group = self.is_on(id, group, call, surely) and self.is_on(group, user, call, surely)
        return through_group or any(self.is_on(id, to, call, surely) for to in (user, "*"))

    def entitled(self, call):
        """Whether the call's subjects certainly existed and were the caller's to use."""
        return all(
            not self.maybe_gone(id, call) and self.is_open(id, call["user"], call, surely=True)
            for id in self.subjects(call)
        )

    def excused(self, call):
        cancelled = (
            call["outcome"] == "failed"
            and "cancelled" in call["error"]
            and self.tried("cancel", call["target"], call)
        )
        return (
            cancelled
            or self.lacked_room(call)
            or (call["outcome"] not in UNKNOWN and not self.entitled(call))
        )

    def lacked_room(self, call):
        spells = (
            self.faults_between(call["t0"] - ROOM_NOTICED_S, call["t1"])
            if call.get("reason") == "no-room"
            else []
        )
        return any(spell["how"] == "full" and spell["role"] in ("store", "worker") for spell in spells)

    def faults_between(self, t0, t1):
        return [fault for fault in self.by_op["fault"] if fault["t0"] < t1 and fault["t1"] > t0]

    def owed(self, *headings):
        for call in self.lines:
            if call.get("due") in headings and not (call["op"] == "submit" and call["invalid"]):
                away = (
                    [f"{each['node']} {each['how']}" for each in self.faults_between(call["t0"], call["t1"])]
                    if not ok(call)
                    else []
                )
                yield unless(ok(call) or self.excused(call), call, f"{call['due']} {away}")

    @cached_property
    def reports(self):
        """For each job, the calls that returned its report."""
        reports = defaultdict(list)
        for call in self.answered("submit", "look", "finish", "cancel"):
            reports[call["got"]["id"]].append(call)
        return reports

    def successions(self):
        """Pairs of reports on one job, of which the second was asked for after the first had been given."""
        for calls in self.reports.values():
            for later in calls:
                if earlier := [call for call in calls if call["t1"] < later["t0"]]:
                    yield max(earlier, key=lambda call: call["t0"]), later

    def epoch(self, job):
        return max(call["got"]["epoch"] for call in self.reports[job])

    # The answers, computed again

    @cached_property
    def reads(self):
        """Every read, with "wrong" set to what is wrong with it, or None."""
        reads = self.answered("read")
        for read in sorted(reads, key=lambda read: str(self.recipes(read["target"]))):
            request, got = self.jobs[read["target"]]["request"], read["got"]
            read["reducer"] = request.get("reducer", "table")
            within = request["b"] in (None, request["a"])
            question = (
                self.recipes(read["target"]),
                read["reducer"],
                request.get("minimum"),
                request.get("method") or "gcta",
                within,
            )
            case = (
                question,
                truth.frozen([got.get(name) for name in ("block", "threshold", "digest", "array")]),
            )
            if case not in VERDICTS:
                VERDICTS[case] = self._fault_of(got, *question)
            read["wrong"] = VERDICTS[case] and show(read, VERDICTS[case])
        return reads

    def _fault_of(self, got, recipes, reducer, least, method, within):
        if reducer == "grm":
            return self._fault_of_matrix(
                np.load(self.folder / "arrays" / f"{got['array']}.npy"), recipes[0], method, least
            )
        if reducer == "kinship":
            wanted = truth.pairs(*recipes, within, least)
        elif reducer == "above" or "threshold" in got:
            wanted = truth.entries_from(*recipes, least if reducer == "above" else got["threshold"] + 1)
        else:
            wanted = [truth.table(*recipes)[tuple(slice(*each) for each in got["block"])]]
        return (
            None
            if truth.digest(*wanted) == got["digest"]
            else f"wrong {reducer}: {got['size']} entries, {wanted[0].size} expected"
        )

    @staticmethod
    def _fault_of_matrix(got, recipe, method, cutoff):
        wanted, markers = truth.relationships(recipe, method)
        if cutoff is not None:
            at, listed = (got["row"], got["column"]), np.zeros(wanted.shape, bool)
            listed[at] = True
            lower, diagonal = np.tri(len(wanted), dtype=bool), np.eye(len(wanted), dtype=bool)
            must, may = (diagonal | lower & (wanted >= cutoff + slack) for slack in (GRM_ERROR, -GRM_ERROR))
            if (
                listed.sum() != got.size
                or (must & ~listed).any()
                or (listed & ~may).any()
                or (got["markers"] != markers[at]).any()
            ):
                return "a sparse matrix has the wrong entries"
            got, wanted = got["value"], wanted[at]
        close = got.shape == wanted.shape and np.allclose(got, wanted, rtol=0, atol=GRM_ERROR, equal_nan=True)
        return None if close else "a relationship matrix is off by more than 1e-7"

    def verdicts(self, test):
        return [read["wrong"] for read in self.reads if test(read)]

    def lives_through(self, read, spell):
        return spell["t0"] < read["t1"] and spell["t1"] > self.jobs[read["target"]]["t0"]

    def computed_during(self, spells):
        """The verdicts on the reads of jobs that were first seen done after one of these spells began, and
        accepted before it ended.
        """
        done = {
            job: min((call["t1"] for call in calls if call["got"]["state"] == "done"), default=math.inf)
            for job, calls in self.reports.items()
        }
        return self.verdicts(
            lambda read: any(
                self.lives_through(read, spell) and spell["t0"] < done[read["target"]] for spell in spells
            )
        )

    def kept(self, test):
        """A user who is entitled to a thing is never told that it is missing or corrupt."""
        for call in filter(test, self.uses()):
            if call["outcome"] not in UNKNOWN and self.entitled(call) and not self.repeats_key(call):
                yield unless(call["outcome"] != "corrupt" and call.get("reason") != "not-found", call, "lost")

    def own(self, call):
        return all(self.things[id]["user"] == call["user"] for id in self.subjects(call))


@promise(1, "an accepted job is never dropped")
def accepted_jobs(h):
    yield from h.kept(lambda call: call["op"] in ("look", "finish") and h.own(call))
    for stock in h.answered("stock"):
        for id, made in h.jobs.items():
            if made["user"] == stock["user"] and made["t1"] < stock["t0"] and not h.maybe_gone(id, stock):
                yield unless(id in stock["got"]["jobs"], made, f"{id} is not listed at the end")


@promise(2, "every product is exact")
def exact_tables(h):
    return h.verdicts(lambda read: read["reducer"] == "table" and read["how"] == "whole")


@promise(3, "a job completes without N - pq of its workers")
def spares(h):
    return h.owed("spares", "wide")


@promise(4, "no decode mixes versions or points (jobs taken over, or under such drills)")
def decodes(h):
    yield from h.verdicts(lambda read: h.epoch(read["target"]) > 1)
    yield from h.computed_during([drill for drill in h.by_op["drill"] if drill["drill"] != "miscompute"])


@promise(5, "too few workers: queued or refused, with a reason")
def too_few_workers(h):
    for call in h.calls("submit"):
        if call["invalid"] == "too-few-workers" and call["outcome"] not in UNKNOWN and h.entitled(call):
            yield unless(
                call.get("reason") == "too-few-workers" or h.lacked_room(call),
                call,
                "a code larger than the pool",
            )
    for look in h.answered("look"):
        if look["due"] == "no workers":
            yield unless(
                look["got"]["state"] == "queued" and look["got"]["waiting_for"],
                look,
                f"with no worker: {look['got']}",
            )


@promise(6, "a fault never costs a right answer (jobs computed under one)")
def right_under_faults(h):
    return h.computed_during(h.by_op["fault"])


@promise(7, "no answer from an old or empty disk (calls in the 20 s after its return)")
def old_disks(h):
    returns = [fault["t1"] for fault in h.by_op["fault"] if fault["how"] in ("old", "empty")]

    def soon_after(call):
        return any(moment < call["t1"] and call["t0"] < moment + 20 for moment in returns)

    yield from h.kept(soon_after)
    yield from h.verdicts(soon_after)
    yield from (
        unless(not ok(call), call, "back from the dead") for call in on_deleted(h) if soon_after(call)
    )


@promise(8, "confirmed data is never lost")
def confirmed_data(h):
    yield from h.kept(h.own)
    yield from h.owed("audit")
    for stock in h.answered("stock"):
        for id, made in h.cohorts.items():
            if made["user"] == stock["user"] and not h.maybe_gone(id, stock):
                yield unless(id in stock["got"]["cohorts"], made, f"{id} is not listed at the end")


def closed(h, ever_shared):
    """The calls on what was certainly not open to the caller, and whether each was turned away."""
    for call in h.uses() + [call for call in h.answered("trespass") if not call["owners_only"]]:
        shut = [id for id in h.subjects(call) if not h.is_open(id, call["user"], call, surely=False)]
        if not shut or call["outcome"] in UNKNOWN or h.repeats_key(call):
            continue
        if ever_shared == any(h.about["share", id] or h.borrowed(id) for id in shut):
            status = call.get("got", {}).get("status", 0)
            yield unless(
                call["outcome"] == "refused" or status in (404, 503),
                call,
                f"{shut} was not theirs {call.get('route', '')}",
            )


@promise(9, "nobody reads what was not shared")
def privacy(h):
    return closed(h, ever_shared=False)


@promise(10, "nothing waits for one worker's machine")
def without_a_worker(h):
    return h.owed("without worker", "without a machine")


@promise(11, "blocks and large entries are exact")
def partial_reads(h):
    return h.verdicts(lambda read: read["how"] != "whole" or read["reducer"] == "above")


@promise(12, "kinship is exact")
def kinship(h):
    return h.verdicts(lambda read: read["reducer"] == "kinship")


@promise(13, "a relationship matrix is within 1e-7, and always the same")
def matrices(h):
    first = {}
    for read in h.reads:
        if read["reducer"] == "grm":
            same = first.setdefault(read["target"], read["got"]["array"]) == read["got"]["array"]
            yield read["wrong"] or unless(same, read, "other bits than before")


@promise(14, "filters and counts are right")
def filters(h):
    hashes = {}
    for call in sorted(
        h.answered("upload", "filter", "count"),
        key=lambda call: str(h.cohorts.get(call.get("target"), call)["recipe"]),
    ):
        recipe, got = truth.frozen(h.cohorts.get(call.get("target"), call)["recipe"]), call["got"]
        calls = truth.genotypes(recipe)
        if call["op"] == "count":
            yield unless(got["digest"] == truth.digest(truth.counts(calls)), call, "wrong counts")
        else:
            same_hash = hashes.setdefault(recipe, got["digest"]) == got["digest"]
            yield unless(
                same_hash and (tuple(got["shape"]), got["missing"]) == (calls.shape, (calls < 0).sum()),
                call,
                f"wrong cohort {got}",
            )


@promise(15, "sample IDs and provenance are the job's own")
def labels(h):
    for read in h.reads:
        request = h.jobs[read["target"]]["request"]
        sides = [h.cohorts[id] for id in (request["a"], request["b"] or request["a"])]
        ids = [
            np.array([f"{side['tag']}_{row}" for row in truth.kept_rows(side["recipe"])]) for side in sides
        ]
        hashes = [side["got"]["digest"] for side in sides]
        yield unless(
            (read["got"]["samples"], read["got"]["provenance"]) == (truth.digest(*ids), hashes),
            read,
            "other IDs or hashes",
        )


@promise(16, "a job has the code that it named")
def codes(h):
    for call in h.answered("submit"):
        if named := {name: value for name, value in call["request"].items() if name in call["got"]["plan"]}:
            yield unless(named.items() <= call["got"]["plan"].items(), call, f"got {call['got']['plan']}")


@promise(17, "reuse only if allowed, of the same user's same contents")
def reuse(h):
    def contents(call):
        request = call["request"]
        sides = frozenset(h.cohorts[id]["got"]["digest"] for id in h.subjects(call))
        return call["user"], sides, request.get("reducer"), request.get("minimum")

    asked = defaultdict(list)
    for call in h.calls("submit"):
        asked[contents(call)].append(call)
    for call in h.jobs.values():
        if call["got"]["reused"]:
            before = any(
                other["key"] != call["key"] and other["t0"] < call["t1"] for other in asked[contents(call)]
            )
            yield unless(before and call["request"].get("reuse", True), call, "reused")


@promise(18, "one faulty machine gets nothing wrong accepted")
def faulty_machine(h):
    return h.computed_during(h.by_op["drill"])


@promise(19, "no honest worker is quarantined")
def quarantines(h):
    for call in h.answered("workers"):
        drilled = {
            name for drill in h.by_op["drill"] if drill["t0"] < call["t1"] for name in drill["workers"]
        }
        yield from (
            unless(not why, call, f"{name}: {why}")
            for name, (_, why) in call["got"].items()
            if name not in drilled
        )


@promise(24, "a done table outlives its holders (unarchived tables whose holders were struck)")
def holders(h):
    unarchived = {job for note in h.by_op["holders struck"] for job in note["jobs"]}
    yield from filter(None, h.owed("holders"))
    yield from h.verdicts(lambda read: read["target"] in unarchived)


@promise(25, "tables are archived, stay so, and are then readable without workers")
def archive(h):
    def archived(call):
        return (
            call["got"]["state"] == "done"
            and call["got"]["tiles"]["archived"] == call["got"]["tiles"]["total"]
        )

    yield from (
        unless(archived(later), later, "no longer archived")
        for earlier, later in h.successions()
        if archived(earlier)
    )
    yield from h.owed("no workers")
    for call in h.calls("finish"):
        if call["archived"] and call["due"] == "calm":
            yield unless("archived" not in call.get("error", "") or h.excused(call), call, "not archived")


@promise(26, "a job never goes back, and hands over no result before it is done")
def progress(h):
    for earlier, later in h.successions():
        was, now = earlier["got"], later["got"]
        state = RANK[was["state"]] < RANK[now["state"]] or was["state"] == now["state"]
        spells = (
            h.faults_between(h.jobs[now["id"]]["t0"] - 30, later["t1"])
            if now["stripes_done"] < was["stripes_done"]
            else None
        )
        stripes = spells is None or RANK[now["state"]] == 2 != RANK[was["state"]] or len(spells) > 0
        values = [(each["state"], each["epoch"], each["stripes_done"]) for each in (was, now)]
        yield unless(
            state and stripes and was["epoch"] <= now["epoch"], later, f"state, epoch, stripes: {values}"
        )
    for read in h.answered("read"):
        later = [call for call in h.reports[read["target"]] if call["t0"] > read["t1"]]
        states = {call["got"]["state"] for call in later if call.get("due") != "restored"}
        yield unless(states <= {"done"}, read, f"it was read, and afterwards it was {states}")


def on_deleted(h):
    calls = (call for call in h.uses() if call["outcome"] not in UNKNOWN and not h.repeats_key(call))
    return [call for call in calls if any(h.surely_deleted(id, call) for id in h.subjects(call))]


@promise(27, "deleting and cancelling stay done")
def stays_done(h):
    yield from (unless(call["outcome"] == "refused", call, "it was deleted") for call in on_deleted(h))
    for cancel in h.answered("cancel"):
        for read in h.about["read", cancel["target"]] if cancel["got"]["state"] == "cancelled" else []:
            if cancel["t1"] < h.as_of(read)["t0"] and read["outcome"] not in UNKNOWN:
                yield unless(not ok(read), read, "it was cancelled")
    yield from (unless(RANK[call["got"]["state"]] == 2, call, "it goes on") for call in h.answered("cancel"))
    for stock in h.answered("stock"):
        for id in {*stock["got"]["jobs"], *stock["got"]["cohorts"]} & h.things.keys():
            yield unless(not h.surely_deleted(id, stock), stock, f"{id} is listed although it was deleted")


@promise(28, "the only ledger or store refuses an emptied disk")
def emptied(h):
    return [
        None if note["refused"] else f"{note['node']} did not refuse at {note['clock']}"
        for note in h.by_op["emptied"]
    ]


@promise(33, "no job fails, or is cancelled unasked")
def no_failures(h):
    for job, calls in h.reports.items():
        bad = [
            call
            for call in calls
            if call["got"]["state"] == "failed"
            or (
                call["got"]["state"] == "cancelled"
                and not (h.tried("cancel", job, call) or h.tried("delete", job, call))
            )
        ]
        bad += [
            call
            for op in ("read", "finish")
            for call in h.about[op, job]
            if call["outcome"] == "failed" and not h.excused(call)
        ]
        yield show(bad[0], str(bad[0].get("got", {}).get("error"))) if bad else None


@promise(34, "the replicated layout goes on without any one node")
def without_a_node(h):
    if not h.by_op["start"][0]["replicated"]:
        return
    headings = [f"without {role}" for role in ("coordinator", "head", "ledger", "etcd", "store", "a machine")]
    yield from h.owed(*headings)
    for call in h.answered("upload"):
        if call["due"] in headings:
            away = [f"{each['node']} {each['how']}" for each in h.faults_between(call["t0"], call["t1"])]
            yield unless(call["t1"] - call["t0"] < FAILOVER_S, call, f"a small upload had to wait for {away}")


@promise(35, "after faults everything comes back and ends by itself")
def recovery(h):
    yield from h.owed("calm")
    yield from (unless(ok(call), call) for call in h.calls("ready", "rejoin"))
    yield from (
        f"{note['node']} exited by itself with {note['code']} before {note['clock']}"
        for note in h.by_op["exited"]
    )
    yield from (show(call) for call in h.lines if call.get("outcome") == "hung")


@promise(38, "one key, one job")
def one_key(h):
    for calls in h.keys.values():
        accepted = list(filter(ok, calls))
        if len(calls) > 1 and accepted:
            first = min(accepted, key=lambda call: call["t1"])
            id = first["got"]["id"]
            for call in calls:
                if call["request"] != first["request"]:
                    yield unless(not ok(call), call, "another request under the key")
                elif ok(call):
                    yield unless(
                        call["got"]["id"] == id and not h.surely_deleted(id, call),
                        call,
                        f"the key gave {id} before",
                    )
                elif call["outcome"] == "refused" and first["t1"] < call["t0"]:
                    yield unless(h.maybe_gone(id, call), call, f"a repeat of {id} was refused")


@promise(39, "a refusal has a cause and changes nothing; only documented errors")
def refusals(h):
    for call in h.lines:
        if call.get("outcome") == "crash":
            yield show(call)
        elif call.get("outcome") == "refused":
            shrunk = call["reason"] == "too-few-workers" and pool_was_smaller(h, call)
            meant = (
                call.get("invalid") == call["reason"]
                or h.repeats_key(call)
                or (call["op"] == "find" and not h.subjects(call))
            )
            second_deletion = call["op"] == "delete" and len(h.about["delete", call["target"]]) > 1
            no_member = (
                call["op"] == "share" and call["reason"] == "not-found" and ":" in call["target"] + call["to"]
            )
            gone = not h.entitled(call) if call["op"] != "delete" else h.goes_with_parent(call["target"])
            yield unless(
                shrunk or meant or second_deletion or no_member or gone or h.lacked_room(call),
                call,
                "no cause",
            )
        elif call.get("invalid") == "bad-input" and ok(call):
            yield show(call, "should have been refused")
    for stock in h.answered("stock"):
        user = stock["user"]
        for id, key in stock["got"]["jobs"].items():
            asked = id in h.jobs or any(call["outcome"] in UNKNOWN for call in h.keys[user, key])
            yield unless(asked, stock, f"{id} exists although its key {key} was refused")
        unanswered = sum(
            call["user"] == user and call["outcome"] in UNKNOWN for call in h.calls("upload", "filter")
        )
        strangers = stock["got"]["cohorts"].keys() - h.cohorts.keys()
        yield unless(len(strangers) <= unanswered, stock, f"nobody stored {strangers}")


def pool_was_smaller(h, call):
    """A worker that is stopped politely leaves the list, and one in quarantine does not count."""
    stopped = [fault for fault in h.by_op["fault"] if fault["role"] == "worker" and fault["how"] == "stop"]
    return any(
        spell["t0"] < call["t1"] and call["t0"] < spell["t1"] + 120 for spell in stopped + h.by_op["drill"]
    )


@promise(40, "a name means the cohort that was last given it")
def names(h):
    for find in h.calls("find"):
        if find["target"] not in h.things and find["outcome"] not in UNKNOWN:
            given = [
                call
                for call in h.calls("upload")
                if call["name"] == find["target"] and call["t0"] < find["t1"]
            ]
            confirmed = [call["got"]["id"] for call in given if ok(call)]
            unsure = any(call["outcome"] in UNKNOWN for call in given)
            if ok(find):
                good = [find["got"]["id"]] == confirmed[-1:] or (
                    unsure and find["got"]["id"] not in h.cohorts
                )
            else:
                good = unsure or not confirmed or h.maybe_gone(confirmed[-1], find)
            yield unless(good, find, f"found {find.get('got')}, last given to {confirmed[-1:]}")


@promise(43, "a share works, and ends when it is taken back")
def shares(h):
    yield from h.kept(lambda call: not h.own(call))
    yield from closed(h, ever_shared=True)


@promise(44, "only the owner acts, and administrators get nothing")
def owners(h):
    for call in h.answered("trespass"):
        # What its owner has shared with everybody is open to an administrator, as to any other user.
        id = call["target"]
        shut = h.surely_deleted(id, call) or not h.is_open(id, "admin", call, surely=False)
        if call["owners_only"] or (call["user"] == "admin" and shut):
            yield unless(
                call["got"]["status"] in (400, 401, 404, 503),
                call,
                f"{call['route']} gave {call['got']['status']}",
            )


@promise(58, "jobs run on while no head is there")
def without_a_head(h):
    return h.owed("no head")


@promise(59, "a crowd of tiny jobs is exact")
def crowds(h):
    yield from filter(None, h.owed("crowd"))
    yield from h.verdicts(lambda read: read.get("due") == "crowd")


@promise(60, "an upload passes a gateway, and is whole once it is confirmed")
def through_gateways(h):
    yield from filter(None, h.owed("uploaded"))
    yield from h.verdicts(lambda read: read["due"] == "uploaded")


@promise(61, "sparse answers end exactly, though they wait for room, start again or are split")
def growing_answers(h):
    yield from filter(None, h.owed("grown"))
    yield from h.verdicts(lambda read: read["due"] == "grown")


@promise(70, "a lost rack loses no done table, and stalls no job")
def without_a_rack(h):
    yield from h.owed("no rack")
    yield from h.verdicts(lambda read: read["due"] == "no rack")


@promise(71, "a deputy's jobs end exactly, though it is killed or frozen")
def without_a_deputy(h):
    yield from h.owed("no deputy")
    yield from h.computed_during([fault for fault in h.by_op["fault"] if fault["role"] == "deputy"])


@promise(47, "the audit log has everything")
def audit_log(h):
    entries = {tuple(entry) for stock in h.answered("stock") for entry in stock["got"]["audit"]}
    short, logged = {entry[:3] for entry in entries}, {stock["user"] for stock in h.answered("stock")}
    deleted = {subject for _, action, subject in short if action == "delete"}
    for call in h.answered("upload", "filter", "submit", "read", "delete", "share"):
        if call["due"] == "restored":
            continue
        user, op, subject = (
            call["user"],
            call["op"].replace("filter", "upload"),
            call.get("target") or call["got"].get("id"),
        )
        if op == "submit":
            found = all(
                (user, "use", id, subject) in entries or h.things[id]["user"] not in logged
                for id in h.subjects(call)
            )
        elif op == "share":
            found = not call["on"] or ":" in subject or (user, "share", subject, call["to"]) in entries
        else:
            found = subject in deleted if op == "delete" else (user, op, subject) in short
        if logged and (op == "submit" or subject not in h.things or h.things[subject]["user"] in logged):
            yield unless(found, call, "not in the audit log")


@promise(29, "the store's writes are synced (calls after a power cut on what was confirmed before it)")
def synced(h):
    cuts = [fault for fault in h.by_op["fault"] if (fault["role"], fault["how"]) == ("store", "power")]

    def across_a_cut(call):
        return any(h.things[id]["t1"] < cut["t0"] < call["t0"] for cut in cuts for id in h.subjects(call))

    yield from h.kept(across_a_cut)
    yield from h.verdicts(across_a_cut)


@promise(31, "a backup holds all that was confirmed before it began")
def backed_up(h):
    return h.kept(lambda call: call["due"] == "restored")


@promise(32, "a restore gives everything back")
def restored(h):
    yield from h.owed("restored")
    yield from h.verdicts(lambda read: read["due"] == "restored")


@promise(41, "limits hold, and `no-room` is said only while there is none")
def room(h):
    return [unless(h.lacked_room(call), call) for call in h.lines if call.get("reason") == "no-room"]


@promise(50, "a gateway's URL gives its tile, until its node starts again")
def gateways(h):
    for call in sorted(h.answered("tile"), key=lambda call: str(h.recipes(call["target"]))):
        got, signed = call["got"], call["signed"]
        if got["status"] == 200:
            sides = zip(h.recipes(call["target"]), got["block"], strict=True)
            wanted = truth.product(
                *(np.maximum(truth.genotypes(each)[slice(*span)], 0) for each, span in sides)
            )
            outlived = signed["t1"] < got["node_started"] < call["t0"]
            yield unless(truth.digest(wanted) == got["digest"], call, "a wrong tile") or unless(
                not outlived, call, "it outlived its gateway"
            )
        elif got["status"] == 403:
            restarted = got["node_started"] > signed["t0"] - START_KNOWN_S * (not signed["by_its_node"])
            yield unless(restarted or call["t1"] > signed["t0"] + URL_LIFE_S - 1, call, "refused too soon")
        elif got["status"] != 503:
            yield unless(h.maybe_gone(call["target"], call), call, f"{got['status']} {got['said']}")


@promise(51, "a result that lies on the workers is read without the store")
def without_the_store(h):
    yield from filter(None, h.owed("store away"))
    yield from h.verdicts(lambda read: read["due"] == "store away")


@promise(52, "segments of several tiles, and packs, are exact, also when computed again")
def segments(h):
    several = {note["target"] for note in h.by_op["segments"] if note["segments"] < note["tiles"]}
    return h.verdicts(lambda read: read["target"] in several)


@promise(53, "a job is accepted without the store, and its loss is noticed")
def witnesses(h):
    return h.owed("unmarked")


@promise(54, "the folder store keeps what it confirmed, and shows no part of an object")
def folder_store(h):
    for get in h.calls("get"):
        [put], removals = h.about["put", get["target"]], h.about["remove", get["target"]]
        possible = [put["digest"]] * (not any(map(ok, removals))) + [None] * (not ok(put) or bool(removals))
        yield unless(ok(get) and get["got"]["digest"] in possible, get, f"{get.get('got')}, not {possible}")


@promise(55, "the screen loses no pair (kinship whose minimum is high enough for it)")
def screen(h):
    def is_screened(read):
        request = h.jobs[read["target"]]["request"]
        if read["reducer"] != "kinship" or request.get("minimum") is None:
            return False
        sides = [h.cohorts[id]["got"] for id in (request["a"], request["b"] or request["a"])]
        missing = sum(side["missing"] / math.prod(side["shape"]) for side in sides) / 2
        return request["minimum"] > 2 / math.sqrt(sides[0]["shape"][1]) + missing

    return h.verdicts(is_screened)


@promise(141, "after a power cut, four ledgers return without one machine")
@promise(150, "and so does the store")
def without_a_dead_machine(h):
    yield from h.owed("dead machine")
    yield from h.verdicts(lambda read: read["due"] == "dead machine")


@promise(148, "a reader does not wait for frozen, dead or cut off holders")
def without_holders(h):
    yield from filter(None, h.owed("stalled holders"))
    for read in h.reads:
        if read["due"] == "stalled holders":
            yield read["wrong"] or unless(read["t1"] - read["t0"] < WORKERS_STALL_S, read, "it stalled")


@promise(74, "16 x 16 of 300 is exact without 44 of its workers")
def wide_codes(h):
    yield from filter(None, h.owed("wide"))
    yield from h.verdicts(lambda read: read["due"] == "wide")


for number, title in {
    20: "`verify` finds what is wrong",
    21: "files are read as plink2 reads them, or refused",
    22: "`--align` is right, and likely mistakes are refused",
    23: "a download gets its name only when it is complete",
    30: "a lost tile is computed again",
    36: "small jobs pass large ones",
    37: "the archive is drained, and an upload carries on",
    42: "exit codes and Ctrl-C",
    45: "only a valid token works",
    46: "a signed URL reaches one key in one way",
    48: "what is deleted leaves the store",
    49: "every port wants a credential",
    56: "an erasure fails colleagues' unfinished jobs",
    57: "a restore ends all access",
    62: "quality reports and filters of a stored cohort are exact",
    63: "principal components are right, and always the same bits",
    64: "an append happens once and wholly, and its versions keep what they share",
    65: "a job that adopts tiles gives a fresh job's answer",
    66: "a view is exact, private, and becomes a copy that outlives its parent",
    67: "an aligned lookup is exact",
    68: "millions of markers fit, and are exact",
    69: "PC-Relate loses no pair, and always has the same bits",
    72: "a folder of SeaweedFS is converted whole, also through power cuts",
    138: "matrices between cohorts, or with frequencies, weights or groups, equal their formula",
    139: "a merged cohort has both cohorts' calls, and ends with a colleague's share",
    140: "`verify` takes its options from the provenance",
    142: "no worker holds the store's key",
    143: "a new ledger beyond loopback takes no connection in the clear",
    144: "a killed worker leaves the list after two minutes",
    145: "usage counts every job that has ended, and an administrator reads no result",
    146: "a sampled screen gives the pairs and entries of a full one",
    147: "a download during its job, or a resumed one, is exact or has no name",
    149: "with fixed frequencies, a grown cohort's matrix is a fresh job's",
}.items():
    promise(number, title)(lambda h: [])  # only trials observe these


def trials(h, number):
    for trial in h.by_op["trial"]:
        if trial["promise"] == number:
            yield None if trial["held"] else f"{trial['what']}, at {trial['clock']}: {trial['seen']}"


def load(folder):
    return [json.loads(line) for line in (folder / "record.jsonl").read_text().splitlines()]


def judge(h, numbers=PROMISES):
    """For each promise, the number of observations and the evidence against it."""
    found = {number: [*PROMISES[number][1](h), *trials(h, number)] for number in sorted(numbers)}
    return {number: (len(each), list(filter(None, each))) for number, each in found.items()}


def totals(h):
    def tally(things):
        return ", ".join(f"{name} {count}" for name, count in sorted(Counter(things).items()))

    def kind(fault):
        return f"{fault['role']} {fault['how'].partition(':')[0]}{' in part' * (':' in fault['how'])}"

    calls, made, faults = [line for line in h.lines if "outcome" in line], h.jobs.values(), h.by_op["fault"]
    waits = [call["t1"] - call["t0"] for call in calls if call.get("due") and ok(call)]
    seconds = sum(note["t0"] for note in h.by_op["faults over"]) - h.by_op["episode"][0]["t0"]
    reused, taken_over = sum(call["got"]["reused"] for call in made), sum(h.epoch(job) > 1 for job in h.jobs)
    commands = (f"{each['words'][0]} (exit {each['code']})" for each in h.by_op["command"])
    yield f"{h.by_op['start'][0]}"
    yield f"seconds of faults: {seconds:.0f}; longest call that was owed and answered: {max(waits):.1f} s"
    yield f"calls: {len(calls)}: {tally(call['outcome'] for call in calls)}"
    yield f"cohorts: {len(h.cohorts)}; jobs: {len(h.jobs)}; reused: {reused}; taken over: {taken_over}"
    yield f"  {tally(call['request'].get('reducer', 'table') for call in made)}"
    yield f"  {tally(call['got']['plan']['basis'] for call in made)}"
    yield f"reads compared: {len(h.reads)}, with {sum(read['got']['size'] for read in h.reads):,} entries"
    yield f"trials: {len(h.by_op['trial'])}; commands: {tally(commands)}"
    yield f"episodes: {tally(note['name'] for note in h.by_op['episode'])}"
    yield f"faults: {len(faults)}: {tally(map(kind, faults))}"
    yield from (f"{note['name']}: {tally(note['met'])}" for note in h.by_op["script"])
    yield from (f"COULD NOT TRY {note['what']}: {note['error']}" for note in h.by_op["not tried"])


def main(folder):
    h = History(load(folder), folder)
    print(*totals(h), sep="\n")
    results = judge(h)
    for number, (count, against) in results.items():
        verdict = (
            f"BROKEN in {len(against)} of {count}"
            if against
            else f"held, {count} observations"
            if count
            else "not observed"
        )
        print(f"P{number:<3}{PROMISES[number][0]}: {verdict}", *(f"\n      {text}" for text in against[:6]))
    return 1 if any(against for _, against in results.values()) else 2 if h.by_op["not tried"] else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])))
