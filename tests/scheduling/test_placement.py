"""Which workers a job gets, and which rows each of them then reads."""

import functools
import random
from collections import Counter, defaultdict

import pytest
from msgspec.structs import replace

from kinmul.planning import planner
from kinmul.planning.plan import Request
from kinmul.scheduling import placement, regions
from kinmul.scheduling.job import JobScheduler
from tests.scheduling.examples import cohort, pool

POOL = [replace(w, link_bytes_s=120e6) for w in pool(600, cores=0.25, per_machine=4)]
PANEL, OTHER = cohort(14_000, norm=20_000), cohort(12_000, norm=20_000, name="b")


def planned(groups, **options):
    return replace(planner.plan(Request(a=PANEL, b=OTHER, **options), POOL), groups=groups)


def names(plan, workers):
    return [each.name for group in placement.choose(plan, workers, plan.groups) for each in group]


@pytest.mark.parametrize("options", [{}, {"scheme": "uncoded"}], ids=str)
def test_a_panel_returns_to_its_workers_whatever_the_other_cohort_and_a_short_backlog(options):
    plan, draw = planned(8, **options), random.Random(1)
    later = [replace(each, backlog_s=0.1 * draw.random()) for each in POOL[::-1]]
    assert names(replace(plan, b=cohort(500, name="c")), later) == names(plan, POOL)


def test_another_panel_goes_to_other_workers():
    plan = planned(8)
    assert len({*names(plan, POOL), *names(replace(plan, a=replace(PANEL, digest="c")), POOL)}) > 85


def test_a_worker_that_leaves_moves_few_others():
    plan = planned(8)
    before = names(plan, POOL)
    for gone in before[::5]:
        after = names(plan, [each for each in POOL if each.name != gone])
        assert 1 <= sum(one != other for one, other in zip(before, after, strict=True)) <= 4


@pytest.mark.parametrize("trouble", [{"slow": True}, {"live": False}], ids=str)
def test_in_a_full_pool_a_worker_that_is_unwell_moves_no_other(trouble):
    plan, workers = planned(16), pool(110)
    before = names(plan, workers)
    for unwell in before[::5]:
        after = names(plan, [replace(w, **trouble) if w.name == unwell else w for w in workers])
        assert [one for one, other in zip(before, after, strict=True) if one != other] == [unwell]


@pytest.mark.parametrize("trouble", [{"slow": True}, {"backlog_s": 60}], ids=str)
def test_a_worker_that_is_slow_or_busy_for_long_is_passed_over(trouble):
    plan = planned(8)
    usual = set(names(plan, POOL))
    assert not usual & set(names(plan, [replace(w, **trouble) if w.name in usual else w for w in POOL]))


@pytest.mark.parametrize(
    ("q", "size", "groups"), [(2, 4, 96), (14, 17, 2), (14, 17, 9), (14, 17, 27), (14, 17, 35)]
)
def test_one_machine_never_takes_two_workers_from_a_group(q, size, groups):
    plan = planned(groups, p=1, q=q, workers=size)
    for name in "abcdefgh":
        chosen = placement.choose(replace(plan, a=replace(PANEL, digest=name)), POOL, groups)
        assert len({each.name for group in chosen for each in group}) == plan.slots
        assert all(len({each.machine for each in group}) == size for group in chosen)


def test_on_a_short_pool_it_is_spares_that_are_left_out():
    chosen = placement.choose(planned(2, p=2, q=2, workers=6), POOL[:10], 2)
    assert [[each is not None for each in group] for group in chosen] == [[True] * 5 + [False]] * 2


@pytest.mark.parametrize("parts", [1, 2, 4, 6, 9, 16, 96])
def test_regions_are_equal_and_about_square(parts):
    side = 48
    found = regions.divide([(n // side, n % side, n) for n in range(side * side)], parts)
    assert sorted(n for region in found for n in region) == list(range(side * side))
    assert max(map(len, found)) - min(map(len, found)) <= 1
    bands = sum(len({n // side for n in region}) + len({n % side for n in region}) for region in found)
    assert bands <= 1.2 * 2 * side * parts**0.5


def test_a_region_begins_with_the_stripes_that_need_the_fewest_rows():
    (region,) = regions.divide([(n // 10, n % 10, n) for n in range(100)], 1)
    assert sorted(region[:9]) == [0, 1, 2, 10, 11, 12, 20, 21, 22]


def test_a_region_of_a_whole_table_begins_with_a_square_too_and_then_finishes_row_after_row():
    (region,) = regions.divide([(n // 10, n % 10, n) for n in range(100)], 1, ends_by_rows=True)
    assert sorted(region[:9]) == [0, 1, 2, 10, 11, 12, 20, 21, 22]
    assert sorted(region[:40]) == list(range(40)) and region[40:].tolist() == list(range(40, 100))


def test_a_worker_that_holds_a_quarter_of_its_rows_seldom_reads_them_again():
    (region,) = regions.divide([(n // 20 * 3072, n % 20 * 3072, n) for n in range(400)], 1)
    read = functools.lru_cache(10)(lambda side, band: None)
    for stripe in region.tolist():
        read(0, stripe // 20), read(1, stripe % 20)
    assert read.cache_info().misses < 0.45 * len(region)


def test_the_workers_of_a_machine_need_mostly_the_same_rows():
    workers = pool(600, per_machine=8)
    plan = replace(planner.plan(Request(a=cohort(200_000), b=cohort(200_000, name="b")), workers), groups=96)
    bands = defaultdict(set)
    for batch in JobScheduler("job", 1, plan, (), workers, 0).state.stripes:
        for tile in batch.tiles.values():
            for slot in batch.group.members[tile.point], *batch.group.members[4:]:
                for number in tile.index, *batch.tiles_after(tile):
                    bands[slot.machine] |= {*enumerate(plan.bands_of(number))}
    rows = [sum(plan.tile_shape[side] for side, _ in each) for each in bands.values()]
    assert max(rows) < 1.1 * 2 * 200_000 * (8 / plan.groups) ** 0.5, "both sides of eight groups' square"


def test_no_machine_has_more_than_its_share_of_the_spares():
    plan = replace(planner.plan(Request(a=PANEL, b=OTHER), workers := pool(152, per_machine=8)), groups=24)
    spares = Counter(each.machine for group in placement.choose(plan, workers, 24) for each in group[4:])
    assert max(spares.values()) == 3


def test_on_a_busy_pool_a_large_job_moves_only_as_many_workers_as_are_left_over():
    plan, draw = planned(96, p=2, q=2, workers=6), random.Random(1)
    busy = [replace(each, backlog_s=5 * draw.random()) for each in POOL]
    moved = sum(one != other for one, other in zip(names(plan, POOL), names(plan, busy), strict=True))
    assert 0 < moved <= len(POOL) - plan.slots


def test_a_job_uses_as_many_machines_links_as_it_can():
    workers = pool(600, per_machine=8)
    for groups, most in (8, 1), (24, 2):
        chosen = placement.choose(planned(groups, p=2, q=2, workers=6), workers, groups)
        assert max(Counter(each.machine for group in chosen for each in group).values()) == most


def faster(workers, factor):
    return [replace(each, rate=each.rate * factor(n)) for n, each in enumerate(workers)]


def test_rates_that_differ_by_the_noise_of_measuring_move_nobody():
    plan, draw = planned(8), random.Random(1)
    assert names(plan, faster(POOL, lambda _: draw.uniform(0.7, 1.3))) == names(plan, POOL)


@pytest.mark.parametrize("fast", [1, 2, 6, 14, 60, 100])
def test_much_faster_workers_come_first_in_groups_of_their_own_and_else_as_spares(fast):
    workers = faster(pool(120), lambda n: 10 if n < fast else 1)
    chosen = placement.choose(planned(4, p=2, q=2, workers=6), workers, 4)
    is_fast = [[each.rate > 1e12 for each in group] for group in chosen]
    assert list(map(sum, is_fast)) == [min(6, max(0, fast - 6 * group)) for group in range(4)]
    assert all(sum(group[4:]) == min(2, sum(group)) for group in is_fast)


@pytest.mark.parametrize("trouble", [{"slow": True}, {"backlog_s": 60}], ids=str)
def test_speed_does_not_make_up_for_being_unwell_or_busy(trouble):
    workers = [replace(POOL[0], rate=1000 * POOL[0].rate, **trouble), *POOL[1:]]
    assert POOL[0].name not in names(planned(8), workers)
