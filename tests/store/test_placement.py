from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from kinmul.store.placement import COPIES, Duty, duty, ranking

NAMES = [f"store-{index}" for index in range(6)]
subsets = st.frozensets(st.sampled_from(NAMES))


def test_keys_spread_evenly_and_a_new_node_takes_only_its_share() -> None:
    keys = [f"tables/job/{index}" for index in range(6000)]
    load = Counter(name for key in keys for name in ranking(key, NAMES)[:COPIES])
    assert all(1800 < load[name] < 2200 for name in NAMES)
    assert all(ranking(key, NAMES[:-1]) == [n for n in ranking(key, NAMES) if n != NAMES[-1]] for key in keys)


@given(st.text(), subsets, st.fixed_dictionaries({name: st.tuples(subsets, subsets) for name in NAMES}))
def test_two_copies_remain_whatever_each_node_can_see(key: str, holders: frozenset[str], views: dict) -> None:
    dropping = {
        me for me, (seen, takers) in views.items() if duty(me, key, holders & seen, takers) is Duty.DROP
    }
    assert len(holders - dropping) >= min(COPIES, len(holders))


@given(st.text(), subsets.filter(bool), subsets.filter(lambda takers: len(takers) >= COPIES))
def test_repair_settles_on_exactly_two_copies(
    key: str, holders: frozenset[str], takers: frozenset[str]
) -> None:
    for _ in range(2):
        duties = {me: duty(me, key, holders, takers) for me in NAMES}
        holders |= {me for me in NAMES if duties[me] is Duty.FETCH}
        holders -= {me for me in NAMES if duties[me] is Duty.DROP}
    assert len(holders) == COPIES
