"""An OSD whose disk hangs goes on answering heartbeats, so Ceph would wait for it for ever."""

import contextlib
import logging
import signal
from collections.abc import Callable, Iterator

from kinmul.ops.ceph import rules
from kinmul.ops.polling import Poll

log = logging.getLogger(__name__)

TICK_S = 0.5


class Watch:
    """Freezes the node's daemons while a write to its disk hangs. To the others, it is then a silent node.

    Its thread must not touch the disk, so it logs nothing.
    """

    def __init__(self, send: Callable[[signal.Signals], None], others: Callable[[], rules.Reports]) -> None:
        self.frozen = False
        self._send, self._others = send, others
        self._waited: list[float] = []  # for the write under way, if there is one
        Poll(self._tick, TICK_S)

    @property
    def waited_s(self) -> float:
        return sum(self._waited)

    @contextlib.contextmanager
    def writing(self) -> Iterator[None]:
        self._waited = waited = [0.0]
        try:
            yield
        finally:
            self._waited = []
        if waited[0] >= rules.HUNG_AFTER_S:
            log.warning("a write to the disk took %.0f s or more", waited[0])

    def _tick(self) -> None:
        """Ticks are counted, since by the clock a node that was itself frozen would seem to have waited."""
        if waited := self._waited:
            waited[0] += TICK_S
        if self.waited_s >= rules.HUNG_AFTER_S:
            if self.frozen or (rules.can_spare_a_node(self._others()) and waited is self._waited):
                self.frozen = True
                self._send(signal.SIGSTOP)
        elif self.frozen:
            self._send(signal.SIGCONT)
            self.frozen = False
