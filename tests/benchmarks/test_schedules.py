import math
import statistics
from collections import Counter
from dataclasses import replace

import pytest

from benchmarks import results, spells, workload

TRAFFIC = workload.Traffic(seed=1, jobs=1000, seconds=360, per_class=150)


def test_traffic_has_the_promised_mix():
    fresh = [
        request for request in workload.requests(replace(TRAFFIC, per_class=0)) if request.kind == "fresh"
    ]
    smaller = [min(request.a.samples, request.b.samples) for request in fresh]
    assert sum(samples <= 5000 for samples in smaller) == pytest.approx(667, abs=50)
    assert sum(samples >= 150_000 for samples in smaller) == pytest.approx(20, abs=12)
    assert len({source for request in fresh for source in request.pair if not source.stocked}) > 100
    assert Counter(request.user for request in fresh).most_common(1)[0][1] > 5 * 1000 / workload.USERS


def test_no_pair_is_repeated_and_every_class_is_filled():
    requests = workload.requests(replace(TRAFFIC, burst=(100, 130)))
    pairs = [request.pair for request in requests]
    assert len(set(pairs)) == len(pairs)
    assert min(Counter(request.size_class for request in requests if request.kind == "fresh").values()) >= 150


def test_a_burst_is_tenfold_and_leaves_the_other_traffic_as_it_was():
    requests = workload.requests(replace(TRAFFIC, burst=(100, 136)))
    assert [request for request in requests if request.kind != "batch"] == workload.requests(TRAFFIC)
    assert sum(request.kind == "batch" for request in requests) == 900


def test_shards_part_the_traffic_and_keep_each_new_cohort_with_one_driver():
    requests = workload.requests(TRAFFIC)
    shards = [workload.shard(requests, index, 3) for index in range(3)]
    assert Counter(request for shard in shards for request in shard) == Counter(requests)
    new = [{source for request in shard for source in request.pair if not source.stocked} for shard in shards]
    assert sum(map(len, new)) == len(set().union(*new))


def test_a_changing_twentieth_is_impaired_at_every_moment():
    planned = spells.changing(200, 0.05, seed=1, start=1000, end=5000)
    for moment in range(1000, 5000, 37):
        assert len({spell.machine for spell in planned if spell.start <= moment < spell.end}) == 10
    assert statistics.median(spell.end - spell.start for spell in planned) == pytest.approx(20, rel=0.15)
    assert min(Counter(spell.impairment for spell in planned).values()) > len(planned) / 4


def test_a_frozen_rack_overrides_other_spells():
    planned = spells.frozen(spells.changing(20, 0.5, seed=1, start=0, end=300), range(10), 100, 130)
    during = [spell for spell in planned if spell.machine < 10 and spell.start < 130 and spell.end > 100]
    assert during == [spells.Spell(machine, "paused", 100, 130) for machine in range(10)]


@pytest.mark.parametrize("verdict", ["unchecked", "WRONG in 1 entries"])
def test_a_job_not_found_right_counts_as_infinite(verdict):
    good = results.Outcome(0, 0, "fresh", "small", 1, 1, 0, turnaround_s=2, verdict=results.OK)
    bad = results.Outcome(0, 0, "fresh", "small", 1, 1, 0, turnaround_s=1, verdict=verdict)
    times = [job.seconds for job in [good] * 98 + [bad] * 2]
    assert (results.percentile(times, 0.5), results.percentile(times, 0.99)) == (2, math.inf)
