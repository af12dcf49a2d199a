"""Whether a store node takes one more object. Bytes count from their admission, not from their arrival."""

import contextlib
import threading
from collections.abc import Callable, Iterator

from kinmul.store.gateway import Full


class Room:
    """However many write at once, the node passes its limit by less than one object."""

    def __init__(self, free_bytes: Callable[[], int]) -> None:
        self._free_bytes = free_bytes
        self._lock = threading.Lock()
        self._admitted = 0  # bytes, ever
        self._ended = 0
        self._limit = free_bytes()

    def measure(self) -> int:
        """The free bytes. A write under way may count twice until the next time, but none is missed."""
        ended = self._ended
        free = self._free_bytes()
        self._limit = ended + free
        return free

    @contextlib.contextmanager
    def taken(self, size: int) -> Iterator[None]:
        with self._lock:
            if self._admitted >= self._limit:
                raise Full
            self._admitted += size
        try:
            yield
        finally:
            with self._lock:
                self._ended += size
