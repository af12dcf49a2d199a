"""A backup under load, and the record that a cluster restored from it must be true to (docs/backup.md)."""

import subprocess
import time
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import kinmul
from tests.cluster import KINMUL
from tests.history.record import Call, Fault, History
from tests.history.recorder import Recorder

CHANGES = ("submit", "cancel", "delete", "delete-cohort", "unshare", "lend", "take-back", "append")
TRIES = 5


def command(recorder: Recorder, op: str, *arguments: str | Path) -> Call:
    def act() -> str:
        done = subprocess.run([*KINMUL, op, *arguments], capture_output=True, text=True)
        if done.returncode:
            raise kinmul.Unavailable(done.stderr[-1000:])
        return done.stdout

    return recorder.call(op, "operator", {}, act)


def back_up(recorder: Recorder, config: Path, folder: Path) -> bool:
    """A backup that a fault has interrupted is run again. Afterwards the archive is drained."""
    made = any(command(recorder, "backup", folder, "--config", config, "--json").ok for _ in range(TRIES))
    command(recorder, "archive", "--config", config)
    return made


def as_of_the_backup(history: History) -> Iterator[Call | Fault]:
    """What was confirmed before it began must be there. What was asked for while it ran may or may not be."""
    backup = next(call for call in history.of("backup") if call.ok)
    yield from (fault for fault in history.faults if fault.start < backup.end)
    for call in history.calls:
        if call.end <= backup.start or call is backup:
            yield call
        elif call.start < backup.end and call.op in CHANGES:
            yield replace(call, outcome="unavailable", got="during the backup")
        elif call.start < backup.end and call.op == "upload" and call.ok:
            yield replace(call, sent=call.sent | {"unsure": True})
            yield replace(call, op="delete-cohort", sent={"cohort": call.got["id"]}, outcome="unavailable")


def restore(history: History, recorder: Recorder, config: Path, folder: Path, workers: list[str]) -> bool:
    """Into a fresh cluster with these workers, and with a record of its own, which is then to be audited."""
    for event in as_of_the_backup(history):
        recorder.write(event)
    since = next(call for call in history.of("backup") if call.ok).start
    restored = command(recorder, "restore", folder, "--config", config, "--keep-access", "--json")
    lost = dict.fromkeys(history.setting["workers"], "worker") | {"all ledgers": "ledger"}
    recorder.write(Fault("all is lost", lost, since, time.time()))
    recorder.call("new pool", "operator", {}, lambda: workers)
    return restored.ok
