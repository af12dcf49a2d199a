"""A tally with the longest lists of weights keeps within a small worker's memory."""

import asyncio
import tracemalloc

import numpy as np

from kinmul.protocol import count_sums, numbers
from kinmul.protocol.tasks import CountCalls
from kinmul.worker.requests.deriving import Derivations
from tests.scheduling.examples import cohort


async def test_two_tallies_of_three_lists_of_the_most_markers_take_under_a_quarter_of_a_gibibyte(monkeypatch):
    async def one_uncalled_sample(*_):
        yield np.full((1, markers // 4), 255, np.uint8)

    monkeypatch.setattr(Derivations, "_rows", one_uncalled_sample)
    markers, worker = numbers.MOST_MARKERS, Derivations(None)
    weights = tuple(numbers.compress(np.full(markers, each)) for each in (-1, 0, 7))
    request = CountCalls(cohort(1, markers), numbers.compress([0]), weights=weights)
    tracemalloc.start()
    try:
        answers = await asyncio.gather(*(worker.count_with_checksum(request) for _ in range(2)))
        assert tracemalloc.get_traced_memory()[1] < 256 << 20
    finally:
        tracemalloc.stop()
    for answer in answers:
        tallies = np.frombuffer(answer[: -count_sums.BYTES], "<i8")
        assert (tallies / markers).tolist() == [0, 0, 0, 0, 1, 0, 0, 1, 7]
