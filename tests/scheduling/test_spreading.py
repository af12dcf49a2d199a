from collections import Counter

from kinmul.data.chunks import digest
from kinmul.pool.spreading import Homes, Routes
from kinmul.protocol.tasks import Address

POOL = [Address(f"worker-{n}", "", n) for n in range(110)]
HOMES = Homes(POOL)


def digests(count, cohort=0):
    return [digest(f"{cohort}/{n}".encode()) for n in range(count)]


def test_only_the_first_home_starts_at_the_store_and_any_other_reader_has_several_sources():
    for chunk in digests(20):
        first, second = HOMES.of(chunk, 2)
        routes = {each: Routes(HOMES, each.name, 1000).to(chunk) for each in POOL}
        assert (routes.pop(first), routes.pop(second)) == ((), (first,))
        assert all(set(route[:2]) == {first, second} for route in routes.values())


def test_a_worker_that_leaves_moves_only_its_own_chunks():
    fewer = Homes(POOL[1:])
    for chunk in digests(500):
        assert fewer.of(chunk, 2) == tuple(each for each in HOMES.of(chunk, 3) if each != POOL[0])[:2]


def test_no_two_workers_ask_each_other_even_if_they_disagree_about_the_pool():
    views = {
        each: Homes([other for other in POOL[:9] if other.port != (each.port + 1) % 9]) for each in POOL[:10]
    }
    for chunk in digests(50):
        rank = Homes(POOL[:10]).of(chunk, 10).index
        for each, homes in views.items():
            asked = *homes.above(each.name, chunk), *Routes(homes, each.name, 3).to(chunk)
            assert all(rank(peer) < rank(each) for peer in asked)


def test_no_link_serves_much_more_of_a_small_cohort_than_each_reader_takes():
    def busiest(cohort):
        chunks = digests(16, cohort)
        readers = [Routes(HOMES, each.name, 16, chunks) for each in POOL]
        served = Counter(route[0] for reader in readers for chunk in chunks if (route := reader.to(chunk)))
        return max(served.values())

    assert sum(map(busiest, range(10))) / 10 < 3 * 16


def in_racks(pool, racks):
    return [Address(each.name, "", each.port, f"r{each.port % racks}") for each in pool]


def test_a_chunks_homes_are_in_as_many_racks_as_there_are():
    for racks in 1, 2, 3, 14:
        homes = Homes(in_racks(POOL, racks))
        for chunk in digests(300):
            assert len({each.rack for each in homes.of(chunk, 3)}) == min(3, racks)


def test_racks_let_nobody_wait_for_a_lower_rank_whatever_it_knows_of_the_pool():
    pool = in_racks(POOL[:12], 3)
    for chunk in digests(50):
        rank = [each.name for each in Homes(POOL[:12]).of(chunk, 12)].index
        for each in pool:
            homes = Homes([other for other in pool if other.port != (each.port + 1) % 12])
            asked = *homes.above(each.name, chunk), *Routes(homes, each.name, 6).to(chunk)
            assert all(rank(peer.name) < rank(each.name) for peer in asked)
