"""Who is chosen as a witness, and whose word counts, in pools larger than `test_every_order.py` can try."""

import itertools
import random
from types import SimpleNamespace

import pytest

from kinmul.integrity import pool_witness
from tests.integrity import test_every_order
from tests.integrity.test_every_order import State
from tests.open_bugs.marker import BugShows, open_bug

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


@pytest.mark.parametrize("racks", ["010101", "000111", "000001", "001", "000012", "0000000011", "012012012"])
async def test_changes_are_confirmed_without_the_store_and_any_one_rack(pool, racks):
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
    assert await state.serve("abcd", "up", changes=True) and state.rows.bystanders == (*"abcd",)
    await state.serve(NAMES, "up", changes=False)
    assert not await state.serve(NAMES, "up", changes=False)


async def after_a_power_cut(*, went_back):
    """If it went back, the ledger lacks a change that a, b and c knew of, and a has gone back with it."""
    state = await in_service(NAMES)
    state.copy_disk(stopped=False)
    before = state.remembered
    if went_back:
        assert await confirms_without_the_store(state, "abc")
        put_back(state, "a", before)
    state.restart("crash", "old" if went_back else "own", "restarts")
    assert state.lacks == went_back
    state.lacks = False  # or `serve` would fail by itself
    return state


@open_bug("N1662")
async def test_an_old_ledger_does_not_answer_on_the_word_of_a_witness_that_went_back_with_it():
    state = await after_a_power_cut(went_back=True)
    if await state.serve("adef", "up", changes=False):
        raise BugShows


async def test_the_nodes_that_are_up_then_hold_the_same_as_after_a_mere_power_cut():
    def held(state):
        known = {key: number for key, number in state.remembered.items() if key[0] in "adef"}
        return vars(state.rows), state.marks - {"something was confirmed"}, state.seen, known

    old, sound = [await after_a_power_cut(went_back=each) for each in (True, False)]
    assert held(old) == held(sound)
    assert await sound.serve("adef", "up", changes=False)
    assert not await old.serve("abdef", "up", changes=False)
