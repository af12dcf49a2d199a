"""Asking something again and again without ever waiting for it."""

import logging
import threading
import time
from collections.abc import Callable
from typing import Generic, TypeVar

import httpx

from kinmul.errors import Unavailable

log = logging.getLogger(__name__)

T = TypeVar("T")


class Poll(Generic[T]):
    """Asks again and again, in a thread of its own. `value` is None unless the last attempt was answered."""

    def __init__(self, ask: Callable[[], T], every_s: float, *, once: bool = False) -> None:
        self.value: T | None = None
        self._stopped = False
        threading.Thread(target=self._run, args=(ask, every_s, once), daemon=True).start()

    def stop(self) -> None:
        self._stopped = True

    def _run(self, ask: Callable[[], T], every_s: float, once: bool) -> None:
        while not (self._stopped or (once and self.value)):
            try:
                self.value = ask()
            except (httpx.HTTPError, Unavailable):
                self.value = None
            except Exception as error:  # if this thread ended, its last answer would stand for ever
                log.warning("an answer could not be read: %r", error)
                self.value = None
            time.sleep(every_s)
