"""The pool's list reaches each worker as changes, however they are lost, delayed or repeated."""

import random

import pytest

from kinmul.pool import membership
from kinmul.pool.membership import Membership, MembershipCopy
from kinmul.protocol.tasks import Address


def test_one_change_to_a_large_pool_is_a_few_bytes():
    listed, copy, pool = Membership(), MembershipCopy(), [Address(f"w{n}", "host", n) for n in range(1000)]
    listed.update(pool)
    assert copy.apply(listed.changes_since(0)) and listed.changes_since(copy.version) == b""
    assert not listed.update(reversed(pool))
    listed.update(pool := [*pool[1:], Address("new", "host", 1)])
    assert len(changes := listed.changes_since(copy.version)) < 100
    assert copy.apply(changes) and set(copy.addresses) == set(pool)


@pytest.mark.parametrize("seed", range(20))
def test_a_copy_is_always_the_list_of_its_version(seed, monkeypatch):
    monkeypatch.setattr(membership, "FEWEST_REMEMBERED", 2)
    draw, listed, copy = random.Random(seed), Membership(), MembershipCopy()
    pool, versions, sent, reported = {}, {0: set()}, [], [0]
    for step in range(500):
        name = f"w{draw.randrange(step // 20, step // 20 + 6)}"
        pool[name] = Address(name, "host", draw.randrange(2))
        if draw.random() < 0.6:
            del pool[draw.choice(list(pool))]
        listed.update(pool.values())
        versions[listed.version] = set(pool.values())
        sent += filter(None, [listed.changes_since(draw.choice(reported[-3:]))])
        if draw.random() < 0.02:  # the worker has forgotten this coordinator
            copy = MembershipCopy()
        if sent and draw.random() < 0.5:
            copy.apply(draw.choice(sent[-4:]))
            reported.append(copy.version)
        assert set(copy.addresses) == versions[copy.version]
    if changes := listed.changes_since(copy.version):
        assert copy.apply(changes)
    assert set(copy.addresses) == set(pool.values())
    assert len(listed._changed_in) < 30
