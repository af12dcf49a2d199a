"""Users take turns at the ledger's connections."""

import asyncio

import pytest

from kinmul.ledger.fairness import Crowded, FairSlots, on_behalf_of


async def call(
    slots: FairSlots, user: str, served: list[str], until: asyncio.Event, wait_s: float = 60
) -> None:
    with on_behalf_of(user):
        async with slots.held(wait_s):
            served.append(user)
            await until.wait()


async def test_a_late_user_does_not_wait_behind_the_floods_of_others() -> None:
    slots, served, go = FairSlots(8), [], asyncio.Event()
    calls = [
        asyncio.create_task(call(slots, user, served, go)) for user in ["eve"] * 99 + ["mal"] * 99 + ["bob"]
    ]
    await asyncio.sleep(0)
    assert served == ["eve"] * 6 + ["mal"] * 2
    go.set()
    await asyncio.gather(*calls)
    assert served[8] == "bob"


async def test_calls_that_give_up_or_are_cancelled_keep_no_slot() -> None:
    slots, served, go = FairSlots(3), [], asyncio.Event()
    first, waiting, next_one = (asyncio.create_task(call(slots, "eve", served, go)) for _ in range(3))
    await asyncio.sleep(0)
    with pytest.raises(Crowded, match="one of 3 connections, of which your other requests hold 1"):
        await call(slots, "eve", served, go, wait_s=0.01)
    waiting.cancel()
    first.cancel()
    await asyncio.sleep(0)
    next_one.cancel()  # between being given the slot and using it
    await asyncio.wait([first, waiting, next_one])
    served.clear()
    calls = [asyncio.create_task(call(slots, user, served, go)) for user in ("eve", "ann", "bob", "cy")]
    await asyncio.sleep(0)
    assert served == ["eve", "ann", "bob"]
    go.set()
    await asyncio.gather(*calls)
