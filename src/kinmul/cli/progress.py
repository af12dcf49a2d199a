"""One line on stderr that shows how far a step has come."""

import os
import sys
import threading
import time
from typing import Self

from kinmul.cli.messages import printable, remark

SHOWN_AFTER_S = 0.3  # a shorter step needs no bar, and importing Rich takes a tenth of a command's start
LOGGED_EVERY_S = 60.0  # without a terminal, as in a batch job


class ProgressLine:
    """A terminal shows it as a moving bar. If it `stays`, its last state is printed, even to a file."""

    def __init__(self, doing: str, *, stays: bool = True) -> None:
        self._doing, self._stays, self._began = doing, stays, time.monotonic()
        self._state: tuple[int, int | None, str] = 0, None, ""
        self._ended = threading.Event()
        self._drawing = threading.Thread(target=self._draw, name="kinmul-progress", daemon=True)

    def __enter__(self) -> Self:
        self._drawing.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._ended.set()
        self._drawing.join()
        if self._stays:
            self._print()

    def _print(self) -> None:
        line = f"{self._doing} ({time.monotonic() - self._began:.1f} s) {self._state[2]}".rstrip()
        remark(printable(line))

    def update(self, done: int, total: int, note: str) -> None:
        self._state = done, total, note

    def _draw(self) -> None:
        if self._ended.wait(SHOWN_AFTER_S):
            return
        if not (sys.stderr.isatty() or os.environ.get("TTY_COMPATIBLE") == "1"):
            while not self._ended.wait(LOGGED_EVERY_S):
                self._print()
            return
        from rich import console, progress

        with progress.Progress(
            progress.TextColumn("{task.description}", markup=False),
            progress.BarColumn(bar_width=24),
            progress.TimeElapsedColumn(),
            progress.TextColumn("{task.fields[note]}", markup=False),
            console=console.Console(stderr=True),
            redirect_stdout=False,
            auto_refresh=False,
            transient=True,
        ) as bars:
            task = bars.add_task(self._doing, total=None, note="")
            while not self._ended.is_set():
                done, total, note = self._state
                bars.update(task, completed=done, total=total, note=note, refresh=True)
                self._ended.wait(0.1)
