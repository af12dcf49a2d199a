"""What one machine gets wrong leads to an audit, and not to a failed job or a blamed checker."""

from dataclasses import replace

import msgspec
import pytest

from kinmul.protocol.tasks import Audit, Check
from kinmul.worker import service
from kinmul.worker.resources.turns import Effort
from kinmul.worker.tasks import auditing, tile_tasks
from tests.check.jobs import JOBS, Rig


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "Heap", lambda _: None)  # it would retune this process's allocator
    rig = Rig(replace(JOBS["raw"], markers=500, primes=(65521,)), tmp_path)
    await rig.start()
    return rig


async def audit(rig):
    ending = await auditing.audit(rig.context, Audit(200, 0, 1, (rig.made[1],), 1, rig.made[1]), Effort(0))
    return ending["status"], [(fault.task, fault.kind) for fault in ending.get("faults", ())]


def off_by_the_primes(rig):
    def spoil(entries):
        entries[0, 0] += rig.plan.primes[0]
        return entries

    assert len(rig.plan.primes) == 1
    return spoil


async def test_an_entry_that_is_off_by_the_codes_prime_is_laid_to_its_maker(rig):
    rig.equipment.drill.product = off_by_the_primes(rig)
    await rig.make_tiles()
    assert (await audit(rig))[0] == "error"  # since the auditor is no better
    del rig.equipment.drill.product
    assert (await rig.check(1), await audit(rig)) == ("wrong", ("short", [(rig.made[1].task, "wrong")]))


async def test_a_flipped_bit_in_a_tiles_length_is_laid_to_its_maker(rig):
    rig.equipment.drill.stored = lambda data: data[:7] + bytes([data[7] ^ 128]) + data[8:]
    await rig.make_tiles()
    del rig.equipment.drill.stored
    assert (await rig.check(1), await audit(rig)) == ("wrong", ("short", [(rig.made[1].task, "wrong")]))


@pytest.mark.parametrize("damage", [{"checksum": 1}, {"digest": "0" * 64}], ids=str)
async def test_a_checker_says_that_a_tile_was_damaged_on_its_way(rig, damage):
    await rig.make_tiles()
    rig.equipment.drill.answer = lambda piece: [msgspec.structs.replace(piece, **damage)]
    ending = await tile_tasks.verify(rig.context, Check(200, 0, 1, rig.made[1], 1), Effort(0))
    assert (ending["status"], [fault.kind for fault in ending["faults"]]) == ("wrong", ["spoiled"])
