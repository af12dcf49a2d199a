"""The model of a pool runs the real scheduling, so it also holds what that moves under traffic."""

from benchmarks import dry_traffic

TRAFFIC = ["--jobs", "100", "--seconds", "33"]
MOST_BYTES = 150e9  # it was 199e9 while jobs were planned as if alone, and is now about 110e9


def test_every_job_ends_under_impairments_and_a_shared_cache_saves_bytes():
    apart, shared = (dry_traffic.main([*TRAFFIC, "--impair", *more]) for more in ([], ["--shared-cache"]))
    assert sum(map(len, shared.seconds.values())) == sum(map(len, shared.seats.values())) >= 100
    assert shared.moved.total() < apart.moved.total() < MOST_BYTES
