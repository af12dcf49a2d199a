"""Who is chosen as a witness, and whose word counts, in pools larger than `test_every_order.py` can try."""

import itertools
import random
from types import SimpleNamespace

import pytest

from kinmul.integrity import pool_witness
from tests.integrity import test_every_order
from tests.integrity.test_every_order import State

NAMES = "abcdef"


def worker(name, rack="", machine=None):
    return SimpleNamespace(name=name, actor=name, host=name, machine=machine or name, rack=rack, protocol=19)


@pytest.fixture(autouse=True)
def pool(monkeypatch):
    monkeypatch.setattr("kinmul.integrity.witness.AWAY_AFTER_S", 0)
    monkeypatch.setattr(test_every_order, "WORKERS", workers := {name: worker(name) for name in NAMES})
    return workers


async def in_service(*arrivals):
    state = State(most_numbers=99, most_restarts=99)
    for up in *arrivals, arrivals[-1]:
        assert await state.serve(up, "up", changes=False)
    return state


async def confirms_without_the_store(state, up):
    await state.serve(up, "away", changes=True)
    return "something was confirmed" in state.marks


async def gone_back():
    """The ledger has crashed and lacks a change that only its witnesses know. With their old disks."""
    state = await in_service(NAMES)
    state.copy_disk(stopped=False)
    before = state.remembered
    assert await confirms_without_the_store(state, NAMES)
    state.restart("crash", "old", "restarts")
    return state, before


def put_back(state, names, disks):
    kept = {key: number for key, number in state.remembered.items() if key[0] not in names}
    state.remembered = disks | kept


@pytest.mark.parametrize("racks", ["012012", "001122", "012012012", "0123", "0000001122"])
async def test_changes_are_confirmed_without_the_store_and_any_one_of_three_racks(pool, racks):
    pool.clear()
    pool |= {name: worker(name, rack) for name, rack in zip("abcdefghij", racks, strict=False)}
    luck = random.Random(0)
    for lost, _ in itertools.product(sorted({*racks}), range(10)):
        state = await in_service(*itertools.accumulate(luck.sample([*pool], len(pool))))
        assert await confirms_without_the_store(state, [name for name in pool if pool[name].rack != lost])


def test_the_choice_comes_to_rest_while_the_pool_does_not_change():
    luck = random.Random(0)
    for _ in range(500):
        machines, racks = luck.choices(range(luck.randint(1, 9)), k=luck.randint(1, 20)), luck.randint(1, 8)
        workers = [worker(f"w{index}", f"r{each % racks}", f"m{each}") for index, each in enumerate(machines)]
        choices = [pool_witness.choose(luck.sample(workers, luck.randint(1, len(workers))))]
        for _ in range(2):
            ranked = sorted(workers, key=lambda each: (each.name not in choices[-1], each.name))
            choices.append(pool_witness.choose(ranked))
        assert choices[-1] == choices[-2]


async def test_witnesses_with_empty_disks_do_not_outvote_the_others():
    state, _ = await gone_back()
    put_back(state, "abcd", {})
    for up in "abcd", "abcd", NAMES:
        assert not await state.serve(up, "up", changes=False)
    assert state.rows.recalled


async def test_a_sound_ledger_is_used_once_all_are_heard_though_none_remembers():
    state = await in_service(NAMES)
    state.restart("crash", "own", "restarts")
    put_back(state, NAMES, {})
    assert await state.serve(NAMES, "up", changes=False)


@pytest.mark.parametrize("store", ["up", "away"])
async def test_witnesses_with_empty_disks_catch_up_without_any_change_and_then_vote(store):
    state = await in_service(NAMES)
    put_back(state, NAMES, {})
    await state.serve(NAMES, store, changes=False)
    state.restart("crash", "own", "restarts")
    assert await state.serve("abcd", "up", changes=False)


async def test_a_witness_that_returns_after_it_was_dismissed_still_shows_the_loss(monkeypatch):
    monkeypatch.setattr(pool_witness, "ABSENT_S", 0)
    state, old_disks = await gone_back()
    put_back(state, "abcd", old_disks)
    state.lacks = False  # as far as any node that is up can know
    assert await state.serve("abcd", "up", changes=True) and state.rows.witnesses == (*"abcd",)
    await state.serve(NAMES, "up", changes=False)
    assert not await state.serve(NAMES, "up", changes=False)


def subsets(names):
    return ["".join(each) for size in range(len(names) + 1) for each in itertools.combinations(names, size)]


def lay_out(pool, machines):
    """Each digit is a worker, on the machine of that number. Returns the workers of each machine."""
    pool.clear()
    pool |= {name: worker(name, machine=machine) for name, machine in zip(NAMES, machines, strict=False)}
    return ["".join(name for name in pool if pool[name].machine == each) for each in sorted({*machines})]


async def old_ledgers(state, names):
    """Yields each set of workers that can confirm a change without the store, and a ledger that lacks it."""
    state.copy_disk(stopped=False)
    for told in subsets(names):
        if await confirms_without_the_store(after := state.fork(), told):
            after.restart("crash", "old", "restarts")
            assert after.lacks
            yield told, after


async def assert_never_answers(state, disks, names):
    """Whichever one disk has gone back too or is empty, and whoever is up."""
    for disk, up in itertools.product(disks, subsets(names)):
        (old := state.fork()).put_back(disk)
        put_back(empty := state.fork(), disk, {})
        assert not await old.serve(up, "up", changes=False)
        assert not await empty.serve(up, "up", changes=False)


@pytest.mark.parametrize(
    ("machines", "fewest"),
    [
        ("0", None),
        ("01", 2),
        ("012", 3),
        ("0123", 3),
        ("01234", 4),
        ("012345", 4),
        ("000000", None),
        ("000001", None),
        ("000111", 6),
        ("001122", 5),
        ("001123", 4),
        ("001234", 4),
    ],
)
async def test_an_old_ledger_never_answers_though_any_one_witnesss_disk_went_back_too(pool, machines, fewest):
    disks, sizes = lay_out(pool, machines), []
    async for told, state in old_ledgers(await in_service("".join(pool)), pool):
        sizes.append(len(told))
        await assert_never_answers(state, disks, pool)
    assert min(sizes, default=None) == fewest


@pytest.mark.parametrize(("former", "new"), [("ab", "abcde"), ("abc", "bcd"), ("abc", "de"), ("abcd", "ab")])
async def test_nor_does_one_that_still_names_the_former_witnesses(monkeypatch, former, new):
    monkeypatch.setattr(pool_witness, "ABSENT_S", 0)
    state, names, tried = await in_service(former), sorted({*former, *new}), 0
    state.copy_disk(stopped=False)
    earlier = state.old
    await state.serve(new, "full", changes=False)
    assert (state.rows.former_witnesses, state.rows.witnesses) == ((*former,), (*new,))
    async for _, lacking in old_ledgers(state, names):
        await assert_never_answers(lacking, names, names)
        lacking.old = earlier[0], True
        lacking.restart("crash", "old", "restarts")
        await assert_never_answers(lacking, names, names)
        tried += 1
    assert tried


@pytest.mark.parametrize("machines", ["0", "01", "012", "000000", "000111", "012345"])
async def test_while_the_store_is_up_a_change_needs_no_witness(pool, monkeypatch, machines):
    monkeypatch.setattr("kinmul.integrity.witness.AWAY_AFTER_S", 600)
    lay_out(pool, machines)
    state = await in_service("".join(pool))
    for up in subsets(pool):
        await (after := state.fork()).serve(up, "up", changes=True)
        assert "something was confirmed" in after.marks


@pytest.mark.parametrize("size", range(1, 7))
async def test_a_sound_ledger_that_has_crashed_needs_only_a_majority(pool, size):
    lay_out(pool, "012345"[:size])
    state = await in_service("".join(pool))
    state.restart("crash", "own", "restarts")
    for up in subsets(pool):
        assert await state.fork().serve(up, "up", changes=False) == (2 * len(up) > size)


async def after_a_power_cut(*, went_back):
    """If it went back, the ledger lacks a change that a to d knew of, and a and b have gone back with it."""
    state = await in_service(NAMES)
    state.copy_disk(stopped=False)
    before = state.remembered
    if went_back:
        assert await confirms_without_the_store(state, "abcd")
        put_back(state, "ab", before)
    state.restart("crash", "old" if went_back else "own", "restarts")
    assert state.lacks == went_back
    state.lacks = False  # or `serve` would fail by itself
    return state


async def test_the_stated_limit_with_two_old_witnesses_the_nodes_hold_the_same_as_after_a_mere_power_cut():
    def held(state):
        known = {key: number for key, number in state.remembered.items() if key[0] in "abef"}
        return vars(state.rows), state.marks - {"something was confirmed"}, state.seen, known

    old, sound = [await after_a_power_cut(went_back=each) for each in (True, False)]
    assert held(old) == held(sound)
    assert await sound.serve("abef", "up", changes=False)
    assert not await old.serve("abcef", "up", changes=False)
