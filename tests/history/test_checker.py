"""The checker can fail: a real, clean record is doctored in one way at a time."""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

import pytest

from tests.cluster import Cluster, wait_until
from tests.history import backups, growth, promises, truth
from tests.history.audit import audit
from tests.history.load import Habits, loaded
from tests.history.record import Call, Fault, History, read
from tests.history.recorder import Recorder

BATCHES = [truth.Recipe(1, 3, 96), truth.Recipe(2, 4, 96)]


class Forgery:
    """A copy of the record, and in it a table job that was computed, read and left alone."""

    def __init__(self, events: list[Call | Fault]) -> None:
        self.events, history = list(events), History(events)
        self.job = next(
            life
            for life in history.jobs.values()
            if not (life.last["reused"] or life.submission.sent["reducer"] != "table")
            and not promises.given_up(history, life.id, float("inf"))
            and not history.tried("lend", life.id)
            and not any(history.tried(op, life.submission.sent["a"]) for op in ("delete-cohort", "unshare"))
        )
        self.submission, self.user = self.job.submission, self.job.submission.user
        self.cohort = history.cohorts[self.submission.sent["a"]]
        self.private = next(call for call in history.cohorts.values() if not call.sent["shared"])
        self.workers = history.setting["workers"]
        self.accepted, self.after = self.job.reports[0].end, history.calls[-1].end + 1

    def add(self, op: str, sent: dict, outcome: str = "ok", got: Any = None, **more: Any) -> None:
        """Later than all else, unless `at` says when."""
        self.after += 1
        at = more.get("at", self.after)
        self.events.append(Call(op, more.get("user", self.user), sent, at, at + 0.1, outcome, got))

    def ask(self, op: str, outcome: str = "ok", got: Any = None, **more: Any) -> None:
        self.add(op, {"job": self.job.id, "block": None}, outcome, got, **more)

    def report(self, **changes: Any) -> None:
        self.ask("status", got=self.job.last | changes)

    def submit(self, outcome: str = "ok", got: Any = None, **changes: Any) -> None:
        self.add("submit", self.submission.sent | changes, outcome, got)

    def drop(self, op: str, name: str, value: str) -> None:
        self.events = [one for one in self.events if (one.op, one.sent.get(name)) != (op, value)]

    def always(self, **changes: Any) -> None:
        self.events = [
            replace(one, got=one.got | changes) if one in self.job.reports else one for one in self.events
        ]

    def one_entry_off(self) -> None:
        a, b = promises.recipes(History(self.events), self.submission)
        table = truth.product(truth.genotypes(a), truth.genotypes(b))
        table[-1, 0] += 1
        self.ask("read", got=truth.fingerprint(table))

    def grow(self, op: str, outcome: str = "ok", got: Any = None) -> None:
        for each, batch, samples in ("first batch", BATCHES[0], 3), ("append", BATCHES[1], 7):
            self.add(each, {"name": "grown", "batch": batch}, got=samples)
        self.add(op, {"name": "grown", "batch": BATCHES[1]}, outcome, got)

    def stall(self, down: dict[str, str]) -> None:
        self.events.append(Fault("freeze", down, self.accepted - 1, self.after + 200))
        self.ask("status", got=self.job.last | {"state": "running"}, at=self.after + 100)

    def stall_while_workers_come_and_go(self) -> None:
        for second in range(0, int(self.after - self.accepted) + 100, 10):
            at = self.accepted + second
            self.events.append(Fault("kill", {self.workers[second // 10 % 2]: "worker"}, at, at + 9))
        self.ask("status", got=self.job.last | {"state": "running"}, at=self.after + 100)

    def stand_still(self) -> None:
        self.add("submit", self.submission.sent, "unavailable", at=self.after + 100)
        self.add("audit", {}, at=self.after + 200)

    def fail_to_upload(self) -> None:
        for second in range(0, 100, 10):
            at = self.after + second
            self.events.append(Call("upload", self.user, self.cohort.sent, at, at + 15, "unavailable", None))

    def read_a_matrix(self, *changes: dict[str, Any]) -> None:
        self.submit(got=self.job.last | {"id": "j-new", "key": "new"}, key="new", reducer="grm")
        for change in changes:
            self.add("read", {"job": "j-new"}, got={"bits": "0", "error": 0, "declared": 6e-8} | change)

    def lose_the_head(self) -> None:
        self.events.append(Fault("kill", {"head-0": "head"}, self.after, self.after + 10))
        self.report(tiles={"total": 1, "archived": 1})
        self.ask("read", "unavailable")

    def visit(self, status: int, *earlier: str) -> None:
        for op in ("lend", *earlier):
            self.add(op, {"subject": "c-lent"})
        self.add("visit", {"subject": "c-lent"}, got=status)

    def log(self, change: Callable[[list], list]) -> None:
        self.add("audit-log", {}, got=change(History(self.events).of("audit-log")[-1].got))

    def pass_on(self) -> None:
        self.add("unshare", {"cohort": self.cohort.got["id"]})
        self.add("lend", {"subject": self.job.id}, user="eve")

    def use_after(self, op: str, user: str) -> None:
        self.add(op, {"cohort": self.cohort.got["id"]})
        self.user = user
        self.new_job("done")

    def new_job(self, state: str, plan: dict | None = None, **options: Any) -> None:
        got = self.job.last | {"plan": self.job.last["plan"] | (plan or {})}
        got |= {"id": "j-new", "key": "new", "state": state, "waiting_for": None}
        self.submit(got=got, key="new", options={"reuse": False, **options})
        self.add("status", {"job": "j-new"}, got=got, at=self.after + 30)


DOCTORED: dict[Callable, dict[str, Callable[[Forgery], Any]]] = {
    promises.accepted_jobs_end: {
        "was lost": lambda it: it.ask("status", "not-found"),
        "had not ended": lambda it: it.always(state="running"),
        "was done, and then": lambda it: it.report(state="running"),
        "nobody cancelled": lambda it: it.always(state="cancelled"),
        "made the jobs": lambda it: it.submit(got=it.job.last | {"id": "j-second"}),
        "another job was returned": lambda it: it.submit(got=it.job.last, key="other"),
        "a retry did not": lambda it: it.submit("too-few-workers", "4"),
        "two things": lambda it: it.add("misuse-key", it.submission.sent),
        "nobody submitted": lambda it: it.add("inventory", {}, got={"jobs": {"j-x": "x"}, "cohorts": {}}),
    },
    promises.tables_are_exact: {
        "WRONG": Forgery.one_entry_off,
        "more than its bound": lambda it: it.read_a_matrix({"error": 7e-8}),
        "'declared': 2e-07": lambda it: it.read_a_matrix({"declared": 2e-7}),
        "a matrix changed": lambda it: it.read_a_matrix({}, {"bits": "1"}),
        "other markers": lambda it: it.add("mismatch", it.submission.sent),
        "other inputs": lambda it: it.ask("provenance", got=["0", "0"]),
    },
    promises.lost_workers_are_outlived: {
        "failed": lambda it: it.always(state="failed"),
        "stalled": lambda it: it.stall({it.workers[0]: "worker"}),
        "s, with only": Forgery.stall_while_workers_come_and_go,
        "did not come back": lambda it: it.add("absent", {}, got=it.workers[:1]),
        "too few spares": lambda it: it.new_job(
            "done", plan={"scheme": "polynomial", "p": 3, "q": 3, "workers": 10}
        ),
    },
    promises.versions_are_kept_apart: {
        "several plans": lambda it: it.report(plan=it.job.last["plan"] | {"digest": "other"}),
        "two owners": lambda it: (it.report(owner="one"), it.report(owner="another")),
        "epoch fell": lambda it: it.report(epoch=0),
        "was honest": lambda it: it.add("quarantined", {}, got={it.workers[0]: "wrong reply"}),
    },
    promises.nothing_is_half_run: {
        "afresh": lambda it: (it.new_job("done"), it.add("status", {"job": "j-new"}, got=reused(it), at=2e9)),
        "asked for": lambda it: it.new_job("done", workers=17),
        "split both": lambda it: it.new_job("done", plan={"p": 1}, split_both=True),
        "done in part": lambda it: it.report(stripes_done=0),
        "before it was done": lambda it: (it.ask("manifest", got=200), it.report(state="running")),
        "too few workers": lambda it: it.new_job("running", p=5, q=5),
        "without a reason": lambda it: it.new_job("queued"),
        "without cause": lambda it: it.submit("too-few-workers", "4", key="new"),
        "no-room": lambda it: it.submit("no-room", "full", key="new"),
        "though it was refused": lambda it: (
            it.submit("too-few-workers", "4", key="new"),
            it.add("status", {"job": "j-new"}, got=it.job.last | {"key": "new"}),
        ),
    },
    promises.confirmed_data_stays: {
        "was never archived": lambda it: it.drop("archived", "job", it.job.id),
        "tiles were archived, and then": lambda it: [
            it.report(tiles=it.job.last["tiles"] | {"archived": count}) for count in (1, 0)
        ],
        "was called archived": lambda it: it.report(tiles={"total": 2, "archived": 1}),
        "did not leave the store": lambda it: it.ask("erase", got=[200, 200]),
        "needed no worker": Forgery.lose_the_head,
        "no upload was answered": Forgery.fail_to_upload,
        "table was lost": lambda it: it.ask("read", "corrupt"),
        "no table": lambda it: it.ask("read", "failed"),
        "the table of": lambda it: it.drop("read", "job", it.job.id),
        "the cohort": lambda it: it.add("upload", it.cohort.sent, got={"id": "c-new"}, at=it.accepted),
        "cohort was lost": lambda it: it.add("cohort", {"cohort": it.cohort.got["id"]}, "not-found"),
        "cohort changed": lambda it: it.add("cohort", {"cohort": it.cohort.got["id"]}, got={"digest": "0"}),
        "deleted job came back": lambda it: (it.ask("delete"), it.report()),
        "cancelled job went on": lambda it: (it.ask("cancel"), it.report(state="running")),
        "stripes were committed": lambda it: it.report(stripes_done=0),
        "deleted cohort was used": lambda it: it.use_after("delete-cohort", it.user),
        "added twice": lambda it: it.grow("append", got=11),
        "WRONG for 2 to 2": lambda it: it.grow("grown table", got=growth.table_of(BATCHES[:1])),
        "has grown was lost": lambda it: it.grow("grown table", "not-found"),
        "grown did not read back": lambda it: it.grow("append", got=7),
        "stood still": Forgery.stand_still,
        "nothing was wrong": lambda it: it.ask("status", "unavailable", at=it.accepted),
        "no fault excuses": lambda it: it.ask("status", "unauthorized"),
    },
    promises.data_is_private: {
        "let in: eve's trespass": lambda it: it.add("trespass", {"forged": False}, got=200, user="eve"),
        "let in: eve's cohort": lambda it: it.add("cohort", {"cohort": it.private.got["id"]}, user="eve"),
        "after it was taken back": lambda it: it.visit(200, "take-back"),
        "a share did not work": lambda it: it.visit(404),
        "acted as the owner": lambda it: it.add("overstep", {}, got=204),
        "were passed on": Forgery.pass_on,
        "refused without cause": lambda it: it.add("lend", {"subject": "c-lent"}, "not-found"),
        "lacks 'read'": lambda it: it.log(lambda entries: [one for one in entries if one[1] != "read"]),
        "eve got at": lambda it: it.log(lambda entries: [*entries, ["eve", "read", it.job.id]]),
        "the store let in": lambda it: it.add("misuse-url", {}, got=204),
        "another's cohort was used": lambda it: it.use_after("unshare", "eve"),
        "never asked for": lambda it: it.add(
            "submit", it.submission.sent | {"key": "new"}, got=reused(it) | {"id": "j-new"}, user="eve"
        ),
        "eve was shown": lambda it: it.add(
            "inventory", {}, got={"jobs": {it.job.id: it.job.last["key"]}, "cohorts": {}}, user="eve"
        ),
    },
}


def reused(forgery: Forgery) -> dict[str, Any]:
    return forgery.job.last | {"key": "new", "reused": True}


@pytest.fixture(scope="module")
def record(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> list[Call | Fault]:
    recorder = Recorder(tmp_path_factory.mktemp("history") / "record.jsonl")
    with loaded(
        cluster.url, cluster.token, recorder, replicated=False, habits=Habits(200), pause_s=0.05
    ) as load:
        wait_until(lambda: len(load.jobs) >= 80, "80 jobs")
    audit(cluster.url, cluster.token, recorder)
    return read(recorder.path)


def test_the_record_is_clean_before_it_is_doctored(record: list[Call | Fault]) -> None:
    assert not promises.broken(History(record))
    assert set(DOCTORED) == set(promises.PROMISES)


@pytest.mark.parametrize(("promise", "words"), [(one, words) for one in DOCTORED for words in DOCTORED[one]])
def test_a_doctored_record_is_found_out(record: list[Call | Fault], promise: Callable, words: str) -> None:
    forgery = Forgery(record)
    DOCTORED[promise][words](forgery)
    assert any(words in evidence for evidence in promise(History(forgery.events)))


def test_a_job_may_wait_for_the_only_ledger(record: list[Call | Fault]) -> None:
    forgery = Forgery(record)
    forgery.stall({"ledger-0": "ledger"})
    assert not list(promises.lost_workers_are_outlived(History(forgery.events)))


def test_an_upload_may_be_refused_while_the_store_is_full(record: list[Call | Fault]) -> None:
    forgery = Forgery(record)
    forgery.add("upload", forgery.cohort.sent, "no-room", "full")
    assert set(promises.broken(History(forgery.events))) == {"nothing_is_half_run", "confirmed_data_stays"}
    full = Fault("full disk", {"store-0": "store"}, forgery.after - 1, forgery.after + 1)
    assert not promises.broken(History([*forgery.events, full]))


def test_a_restored_cluster_must_have_what_was_there_before_the_backup(record: list[Call | Fault]) -> None:
    forgery = Forgery(record)
    forgery.add("backup", {})
    forgery.ask("delete")  # too late to excuse the loss
    forgery.events = list(backups.as_of_the_backup(History(forgery.events)))
    assert not promises.broken(History(forgery.events))
    forgery.ask("read", "not-found")
    assert any("table was lost" in one for one in promises.confirmed_data_stays(History(forgery.events)))


def test_a_record_without_an_audit_does_not_pass(record: list[Call | Fault]) -> None:
    found = promises.broken(History(one for one in record if one.op != "audit"))
    assert {"accepted_jobs_end", "confirmed_data_stays"} <= set(found)
