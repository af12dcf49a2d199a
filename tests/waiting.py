"""Waits that say, when they run out, what they saw and whether the machine stood still."""

import collections
import functools
import sys
import threading
from collections.abc import Callable
from time import monotonic, process_time, sleep
from types import FrameType
from typing import Any

BEAT_S = 0.25
STANDSTILL_S = 2
MOST_CALLS, MOST_CHARACTERS = 4, 1500

_standstills: list[tuple[float, float]] = []  # when each ended, and its length


def wait_until(
    ready: Callable[[], Any], what: str, timeout_s: float = 120, despite: tuple[type[Exception], ...] = ()
) -> Any:
    """The first true value of `ready`. An exception of a type in `despite` counts as false."""
    start_heartbeat()
    began = monotonic()
    while True:
        try:
            if seen := ready():
                return seen
        except despite as error:
            seen = error
        if monotonic() > began + timeout_s:
            raise timed_out(what, began, seen, *_look_again(ready))
        sleep(0.1)


def timed_out(what: str, began: float, seen: object, *details: str) -> TimeoutError:
    """The error for a wait that began at this `time.monotonic()`."""
    summary = f"waited {monotonic() - began:.0f} s for {what}, and last saw {seen!r}"
    return TimeoutError("\n".join([summary, standstills_since(began), *details]))


def _look_again(ready: Callable[[], Any]) -> list[str]:
    """What the functions that `ready` calls return now, since most conditions give only False."""
    code = getattr(ready, "__code__", None)
    results: collections.deque[tuple[str, object]] = collections.deque(maxlen=MOST_CALLS)

    def is_part(frame: FrameType | None) -> bool:
        return bool(code and frame and frame.f_code.co_qualname.startswith(code.co_qualname))

    def note(frame: FrameType, event: str, result: object) -> None:
        if event == "return" and is_part(frame.f_back) and not is_part(frame):
            results.append((frame.f_code.co_qualname, result))

    sys.setprofile(note)
    try:
        ready()
    except Exception as error:
        results.append(("the condition", error))
    finally:
        sys.setprofile(None)
    return [f"Asked once more, {name} gave {result!r}"[:MOST_CHARACTERS] for name, result in results]


def standstills_since(began: float) -> str:
    sleep(2 * BEAT_S)  # so that the heartbeat has noted one that ended just now
    if lengths := [length for ended, length in _standstills if ended > began]:
        return f"The machine stood still for {sum(lengths):.0f} s meanwhile, {max(lengths):.0f} s at a time."
    return "The machine did not stand still meanwhile."


@functools.cache
def start_heartbeat() -> None:
    threading.Thread(target=_beat, name="heartbeat", daemon=True).start()


def _beat() -> None:
    """Time in which this process computed is no standstill: another thread may have held the GIL."""
    before = monotonic() - process_time()
    while True:
        sleep(BEAT_S)
        now = monotonic() - process_time()
        if (gap := now - before - BEAT_S) > STANDSTILL_S:
            _standstills.append((monotonic(), gap))
        before = now
