"""What a raylet runs to host an actor. Ray's own launcher would import Ray only to start Python again."""

import gc
import runpy
import signal
import sys
import time

_DOZE_S = 0.25
_AWAKE_S = 0.015


def _doze(*_: object) -> None:
    """Ray wakes the main thread 100 times a second to look for signals: most of what an idle worker costs.

    The thread's only other duty is to pass on actor calls, which are rare and can wait this long.
    """
    time.sleep(_DOZE_S)
    signal.setitimer(signal.ITIMER_REAL, _AWAKE_S)


def settle() -> None:
    """For when the actor has started. What it has made by then is there to stay."""
    gc.freeze()
    gc.enable()
    signal.setitimer(signal.ITIMER_REAL, _AWAKE_S)


if __name__ == "__main__":
    gc.disable()
    signal.signal(signal.SIGALRM, _doze)
    sys.argv.remove("--language=PYTHON")
    runpy.run_module("ray._private.workers.default_worker", run_name="__main__")
