"""Writes the record. Its readers, in record.py, import nothing of kinmul's."""

import json
import threading
import time
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path
from typing import Any

import kinmul
from tests.blackbox.calls import outcome_of
from tests.history.record import Call, Fault


class Recorder:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._lock = threading.Lock()

    def write(self, event: Call | Fault) -> None:
        with self._lock, self.path.open("a") as file:
            file.write(json.dumps(asdict(event)) + "\n")

    def call(self, op: str, user: str, sent: dict[str, Any], act: Callable[[], Any]) -> Call:
        start = time.time()
        try:
            outcome, got = "ok", act()
        except kinmul.Refused as refusal:
            outcome, got = refusal.reason, repr(refusal)
        except Exception as error:
            outcome, got = outcome_of(error), repr(error)
        call = Call(op, user, sent, start, time.time(), outcome, got)
        self.write(call)
        return call
