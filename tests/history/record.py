"""The record: one JSON line for each call that a client made, and for each fault that struck."""

import json
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any

from tests.history.truth import REAL_SIZE, Matrix, Recipe

ENDED = ("done", "failed", "cancelled")
RECOVERY_S = 60  # for so long after a fault has ended it may still be blamed for a delay


@dataclass(frozen=True)
class Call:
    """`outcome` is ok, a refusal's reason, failed, corrupt, unavailable, timeout or crash."""

    op: str
    user: str
    sent: dict[str, Any]
    start: float
    end: float
    outcome: str
    got: Any

    @property
    def ok(self) -> bool:
        return self.outcome == "ok"

    @property
    def answered(self) -> bool:
        """If not, it may or may not have taken effect."""
        return self.outcome not in ("unavailable", "timeout")

    @property
    def target(self) -> str:
        """The job or cohort that it is about."""
        return self.sent.get("job") or self.sent.get("cohort") or self.sent["subject"]

    def __str__(self) -> str:
        got = str(self.got)[:400]
        return f"{self.user}'s {self.op} {self.sent} at {self.start:.2f}-{self.end:.2f}: {self.outcome} {got}"


@dataclass(frozen=True)
class Fault:
    """`nodes` maps each one struck to its role. Whoever strikes from outside writes these lines too."""

    kind: str
    nodes: dict[str, str]
    start: float
    end: float

    def named(self, role: str) -> set[str]:
        return {name for name, its in self.nodes.items() if its == role}

    def fills(self, role: str) -> bool:
        return self.kind == "full disk" and bool(self.named(role))


def read(*paths: Path) -> list[Call | Fault]:
    lines = (json.loads(line) for path in paths for line in path.read_text().splitlines())
    return [Call(**line) if "op" in line else Fault(**line) for line in lines]


@dataclass
class Life:
    """All that its owner asked and heard of one job."""

    id: str
    submission: Call
    reports: list[Call] = field(default_factory=list)

    @cached_property
    def last(self) -> dict[str, Any]:
        return max(self.reports, key=lambda call: call.start).got


class History:
    """A record, indexed. What a job should compute is taken from what was sent, never from its report."""

    def __init__(self, events: Iterable[Call | Fault]) -> None:
        events = list(events)
        self.faults = sorted((one for one in events if isinstance(one, Fault)), key=lambda one: one.start)
        self.calls = sorted((one for one in events if isinstance(one, Call)), key=lambda one: one.end)
        self.cohorts = {call.got["id"]: call for call in self.of("upload") if call.ok}
        self.keys = {call.sent["key"]: call for call in reversed(self.of("submit"))}
        self.jobs: dict[str, Life] = {}
        for call in self.of("submit", "status"):
            if call.ok and (submission := self.keys.get(call.sent.get("key", call.got["key"]))):
                job = call.sent.get("job", call.got["id"])
                self.jobs.setdefault(job, Life(job, submission)).reports.append(call)
        self._asked: dict[tuple[str, str], list[Call]] = defaultdict(list)
        for call in self.of("cancel", "delete", "delete-cohort", "unshare", "lend", "take-back"):
            self._asked[call.op, call.target].append(call)

    def of(self, *ops: str) -> list[Call]:
        return [call for call in self.calls if call.op in ops]

    @cached_property
    def setting(self) -> dict[str, Any]:
        """The users of every load, the workers' names and whether the cluster is replicated."""
        loads = [call.got for call in self.of("begin")]
        return loads[0] | {"users": [user for load in loads for user in load["users"]]}

    @property
    def pool(self) -> list[str]:
        """The workers that there should be in the end."""
        return next((call.got for call in self.of("new pool")), self.setting["workers"])

    @cached_property
    def audited(self) -> float:
        """When the audit began. Never, if there was none: then nothing counts as ended or read back."""
        return max((call.start for call in self.of("audit")), default=float("inf"))

    @cached_property
    def load_ended(self) -> float:
        return min([self.audited, *(call.start for call in self.of("restore"))])

    def is_of_real_size(self, submission: Call) -> bool:
        (rows, markers), (columns, _) = (upload.got["shape"] for upload in self.inputs(submission))
        return rows * columns * markers >= REAL_SIZE

    def matrix(self, submission: Call) -> Matrix | None:
        return Matrix.asked_for(submission.sent, Recipe(*self.inputs(submission)[0].sent["recipe"]))

    def store_was_full(self, start: float, end: float) -> bool:
        return any(fault.fills("store") for fault in self.faults_during(start, end))

    def inputs(self, submission: Call) -> tuple[Call, Call]:
        """The uploads of its two cohorts."""
        sent = submission.sent
        return self.cohorts[sent["a"]], self.cohorts[sent["b"] or sent["a"]]

    def tried(self, op: str, target: str, before: float = float("inf")) -> bool:
        return any(call.start < before for call in self._asked.get((op, target), ()))

    def confirmed(self, op: str, target: str, before: float) -> bool:
        return any(call.ok and call.end < before for call in self._asked.get((op, target), ()))

    def faults_during(self, start: float, end: float, recovery_s: float = RECOVERY_S) -> list[Fault]:
        return [fault for fault in self.faults if fault.start < end and start < fault.end + recovery_s]
