"""N911: two store nodes go on without the third if the ledger shows that their disks are current."""

import asyncio
import contextlib
from functools import partial

import pytest
from msgspec.structs import replace

from kinmul.bundled.ceph import pairs, reports, rules
from kinmul.integrity import agreement, marks
from kinmul.ledger.ledger import Ledger
from kinmul.store.client import Store
from tests.cluster import wait_until
from tests.store.rig import DEADLINE_S, Stores, fill, unreadable
from tests.store.test_catching_up import copy_disk, put_old_disk_back

A, B, C = "store-0", "store-1", "store-2"


@contextlib.asynccontextmanager
async def with_a_ledger(root, count):
    stores = Stores.of(root, count, ledger=True)
    apart = (
        replace(each, host="127.0.0.2") if each.role == "ledger" else each for each in stores.config.nodes
    )
    stores.config = replace(stores.config, nodes=tuple(apart))
    with stores:
        await (ledger := Ledger(stores.config)).migrate()
        ledger.close()
        yield stores


@pytest.fixture
async def stores(tmp_path):
    async with with_a_ledger(tmp_path, 3) as stores:
        yield stores


async def confirmed(stores, name):
    objects = await fill(store := Store(stores.config, deadline_s=DEADLINE_S), name, 20)
    await agreement.patiently(marks.approve, stores.config, store)
    await agreement.patiently(marks.mark, stores.config, store)
    return objects


def await_going_on_without(stores, name):
    wait_until(
        lambda: rules.serve_without(stores.node(name), reports.of_all(stores.config)),
        "two to serve",
        DEADLINE_S,
    )


@pytest.mark.parametrize(("ending", "back"), [("kill", [A, B]), ("stop", [A, B]), ("kill", [B])])
async def test_two_serve_again_and_the_third_catches_up_when_it_returns(stores, ending, back):
    """The ledger ends first, so both have its last mark."""
    objects = await confirmed(stores, "before")
    for name in "ledger-0", *back, C:
        getattr(stores, ending)(name)
    stores.start("ledger-0")
    for name in back:
        stores.spawn(name)
    objects |= await confirmed(stores, "without the third")
    assert await unreadable(Store(stores.config), objects) == []
    stores.spawn(C)
    wait_until(lambda: sum(each.votes for each in reports.of_all(stores.config).values()) == 3, "its vote")
    stores.kill(C)  # its monitor now knows more than the two did when they went on
    stores.start(C)
    stores.kill(A)
    assert await unreadable(Store(stores.config), objects) == []


async def test_so_do_two_of_which_one_had_left_before_the_last_change(stores):
    """N1664."""
    objects = await confirmed(stores, "before")
    stores.stop(A)
    objects |= await confirmed(stores, "without the first")
    for name in "ledger-0", B, C:
        stores.stop(name)
    stores.start("ledger-0")
    for name in A, B:
        stores.spawn(name)
    objects |= await confirmed(stores, "without the third")
    assert await unreadable(Store(stores.config), objects) == []


@pytest.mark.parametrize("is_idle", [False, True])
async def test_an_old_disk_and_a_node_that_was_away_wait_for_the_third(stores, is_idle):
    objects = await confirmed(stores, "before")
    copy_disk(stores, A)
    before = await asyncio.to_thread(last_mark := partial(pairs.last_mark, stores.config))
    stores.kill(B)
    if not is_idle:
        objects |= await confirmed(stores, "without the second")
    await asyncio.to_thread(wait_until, lambda: last_mark() != before, "a new mark")
    stores.kill(A, C)
    put_old_disk_back(stores, A)
    for name in A, B:
        stores.spawn(name)
    wait_until(
        lambda: all("lacks the ledger's last mark" in stores.output(name) for name in (A, B)), "verdicts"
    )
    assert not any(each.monitor_started for each in reports.of_all(stores.config).values())
    stores.start(C)
    assert await unreadable(Store(stores.config), objects) == []


async def test_a_third_node_that_has_decided_more_does_not_overrule_what_the_two_have_stored(stores):
    """The ledger is away meanwhile, so the copy still has the last mark."""
    objects = await confirmed(stores, "before")
    copy_disk(stores, A)
    stores.kill("ledger-0", B)
    await_going_on_without(stores, B)
    stores.kill(A, C)
    stores.start("ledger-0")
    put_old_disk_back(stores, A)
    for name in A, B:
        stores.spawn(name)
    objects |= await confirmed(stores, "without the third")
    stores.spawn(C)
    wait_until(lambda: stores.waiting_for(C).startswith("an operator"), "it to stay out")
    stores.kill(C)
    stores.empty(C)
    stores.start(C)
    assert await unreadable(Store(stores.config), objects) == []
