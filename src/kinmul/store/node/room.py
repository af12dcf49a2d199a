"""Whether a store node takes one more object. Bytes count from their admission, not from their arrival."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator

from kinmul.config import MIB
from kinmul.errors import Unavailable
from kinmul.store.gateway import Full

REOPENING_BYTES = MIB  # or a full node would open and close with every log that comes and goes
WAIT_S = 10


class Room:
    """However many write at once, the node passes its limit by less than one object."""

    def __init__(self, free_bytes: Callable[[], int]) -> None:
        self.full = True
        self._free_bytes = free_bytes
        self._changed = threading.Condition()
        self._under_way = 0
        self._unpromised = 0  # what was free at the last measurement, less all that may have come since
        self.measure()

    def measure(self) -> None:
        with self._changed:
            free = self._free_bytes()
            self.full = free <= (REOPENING_BYTES if self.full else 0)
            self._unpromised = free - self._under_way

    @contextlib.contextmanager
    def taken(self, size: int) -> Iterator[None]:
        with self._changed:
            self._await_room()
            self._unpromised -= size
            self._under_way += size
        try:
            yield
        finally:
            with self._changed:
                self._under_way -= size
                self._changed.notify_all()

    def _await_room(self) -> None:
        """Writes under way may fail, or be counted twice, so only a measurement makes the node full."""
        deadline = time.monotonic() + WAIT_S
        while not self.full and self._unpromised <= 0:
            self.measure()
            if (
                not self.full
                and self._unpromised <= 0
                and not self._changed.wait(deadline - time.monotonic())
            ):
                raise Unavailable(f"the last of the room is promised to {self._under_way:,} bytes under way")
        if self.full:
            raise Full
