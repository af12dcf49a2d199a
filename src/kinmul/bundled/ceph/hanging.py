"""An OSD whose disk hangs goes on answering heartbeats, so Ceph would wait for it for ever."""

import contextlib
import logging
import signal
import time
from collections import deque
from collections.abc import Callable, Iterator

from kinmul.bundled.ceph import rules
from kinmul.supervision.polling import Poll

log = logging.getLogger(__name__)

TICK_S = 0.5


class Watch:
    """Freezes the node's daemons while its disk holds up writes. To the others, it is then a silent node.

    Its thread must not touch the disk, so it logs nothing.
    """

    def __init__(self, send: Callable[[signal.Signals], None], others: Callable[[], rules.Reports]) -> None:
        self.frozen = False
        self.waited_s = 0.0  # of the last `WATCHED_S`, so that a disk which stalls again and again counts too
        self._send, self._others = send, others
        self._writing = False
        # Ticks are counted, since by the clock a node that was itself frozen would seem to have waited.
        self._ticks: deque[bool] = deque(maxlen=round(rules.WATCHED_S / TICK_S))
        Poll(self._count, TICK_S)
        Poll(self._act, TICK_S)

    @contextlib.contextmanager
    def writing(self) -> Iterator[None]:
        self._writing, began = True, time.monotonic()
        try:
            yield
        finally:
            self._writing = False
        if self.frozen and (took_s := time.monotonic() - began) > TICK_S:
            log.warning("the daemons are frozen while the disk is slow; a write took %.1f s", took_s)

    def _count(self) -> None:
        self._ticks.append(self._writing)
        self.waited_s = TICK_S * sum(self._ticks)

    def _act(self) -> None:
        limit_s = rules.SLOW_AFTER_S if self.frozen else rules.HUNG_AFTER_S
        if self.waited_s >= limit_s and rules.can_spare_a_node(self._others()):
            self.frozen = True
            self._send(signal.SIGSTOP)
        elif self.frozen:
            self._send(signal.SIGCONT)
            self.frozen = False
