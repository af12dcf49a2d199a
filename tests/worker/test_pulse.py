import random

import pytest

from kinmul.scheduling.health import STALLED
from kinmul.worker.resources.pulse import BEAT_S, Pulse

SLICE_S = 0.02


def mean_stalled(slowdown: float, own_cpu_s: float) -> float:
    """Of a process that may run for one slice in every `slowdown`."""
    pulse, draw, now, total = Pulse(), random.Random(1), 0.0, 0.0
    for _ in range(1000):
        asked_s, period_s = BEAT_S * draw.uniform(0.5, 1.5), SLICE_S * slowdown
        phase_s = (now + asked_s) % period_s
        slept_s = asked_s + (period_s - phase_s if phase_s > SLICE_S else 0.001)
        pulse.observe(asked_s, slept_s, own_cpu_s)
        now, total = now + slept_s, total + pulse.stalled
    return total / 1000


@pytest.mark.parametrize("slowdown", [2, 5, 30])
def test_an_idle_worker_notices_many_short_stalls(slowdown):
    assert mean_stalled(slowdown, own_cpu_s=0.001) > 1.5 * STALLED


@pytest.mark.parametrize(("slowdown", "own_cpu_s"), [(1, 0.001), (2, 0.05)])
def test_neither_timers_nor_a_workers_own_work_make_it_look_stalled(slowdown, own_cpu_s):
    assert mean_stalled(slowdown, own_cpu_s) < STALLED / 2
