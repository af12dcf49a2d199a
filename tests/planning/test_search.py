import random
import statistics

from msgspec.structs import replace

from kinmul.planning import planner, search
from kinmul.planning.plan import CohortFacts, Request
from kinmul.planning.pool import WorkerView


def cohort(name, samples):
    return CohortFacts(
        id=name, digest=name * 64, samples=samples, markers=60_000, max_square_norm=120_000, missing=0
    )


def searches(monkeypatch, workers):
    """For each search of some random jobs: its price over the best of all, and how many it priced."""
    found, cheapest, draw = [], search.cheapest, random.Random(1)

    def compared(choices, price, groups):
        priced = []
        score, plan = cheapest(choices, lambda each: priced.append(each) or price(each), groups)
        assert score == price(plan)
        least = min(price(replace(cut, groups=count)) for cut, counts in choices for count in counts)
        found.append((score / least, len(priced)))
        return score, plan

    monkeypatch.setattr(search, "cheapest", compared)
    pool = [WorkerView(name=str(n), machine=str(n), rate=1e12, memory_bytes=2 << 30) for n in range(workers)]
    for _ in range(15):
        a, b = (cohort(name, round(500 * 400 ** draw.random())) for name in "ab")
        planner.plan(Request(a=a, b=b), pool)
    return zip(*found, strict=True)


def test_a_large_pools_plan_is_nearly_the_best_at_a_fraction_of_the_work(monkeypatch):
    ratios, priced = searches(monkeypatch, 600)
    assert statistics.median(ratios) == 1
    assert max(ratios) < 1.15
    assert statistics.mean(priced) < 200


def test_a_small_pools_plan_is_the_best(monkeypatch):
    ratios, _ = searches(monkeypatch, 20)
    assert set(ratios) == {1}
