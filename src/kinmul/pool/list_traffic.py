"""Limits the marker lists that are on their way to workers. See journal/sending-marker-lists.md.

A job's lists may take megabytes, and travel in the calls that also show a worker to be alive. Sent to all
workers at once, they would share the coordinator's link, and no call would be answered in time.
"""

SMALL_BYTES = 64 << 10  # shorter lists go at once
MOST_BYTES = 16 << 20  # on their way at a time, unless one job's lists are longer
ARRIVAL_S = 5.0  # after which their worker is overdue, and no longer holds up the others


class ListTraffic:
    def __init__(self) -> None:
        self._sent: dict[str, tuple[int, float]] = {}  # by worker: the bytes, and when they are due
        self._waiting: dict[str, int] = {}  # the bytes for each worker, in the order of their asking

    def admit(self, name: str, size: int, now: float) -> bool:
        """Whether lists of this size may go to the worker now. If not, `next_workers` will name it."""
        if size <= SMALL_BYTES:
            return True
        if not _fits(size, self._under_way(now)):
            self._waiting[name] = size
            return False
        self._sent[name] = size + self._sent.get(name, (0, 0))[0], now + ARRIVAL_S
        return True

    def due_at(self, name: str) -> float:
        """When this worker should have its lists, or 0 if none are on their way to it."""
        return self._sent.get(name, (0, 0))[1]

    def ended(self, name: str) -> None:
        self._sent.pop(name, None)

    def next_workers(self, now: float) -> list[str]:
        """Those that have waited longest, as far as there is room for their lists."""
        names, taken = [], self._under_way(now) if self._waiting else 0
        for name, size in list(self._waiting.items()):
            if not _fits(size, taken):
                break
            names.append(name)
            taken += self._waiting.pop(name)
        return names

    def _under_way(self, now: float) -> int:
        return sum(size for size, due_at in self._sent.values() if due_at > now)


def _fits(size: int, taken: int) -> bool:
    return not taken or taken + size <= MOST_BYTES
