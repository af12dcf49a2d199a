"""When a checker and an auditor agree with a tile's maker on what it has reduced and stored."""

from dataclasses import replace

import numpy as np
import pytest
from numcodecs import blosc

from kinmul.analyses import storage
from kinmul.analyses.kinship import KinshipReducer
from kinmul.worker import service
from tests.check.jobs import JOBS, Rig


@pytest.fixture(params=["raw missing", "parity missing"])
async def rig(request, tmp_path, monkeypatch):
    """Its tile 1 is a raw reply, or is decoded."""
    monkeypatch.setattr(service, "Heap", lambda _: None)  # it would retune this process's allocator
    rig = Rig(replace(JOBS[request.param], markers=500), tmp_path)
    await rig.start()
    return rig


@pytest.mark.parametrize("drill", ["misreduce", "misstore"])
async def test_right_products_do_not_pass_with_a_wrong_stored_form(rig, drill):
    rig.equipment.drill.name = drill
    await rig.make_tiles()
    rig.equipment.drill.name = ""
    assert (await rig.check(1), await rig.audit(1)) == ("wrong", "wrong")


async def test_an_audit_clears_the_maker_if_it_is_the_checker_that_reduces_wrongly(rig):
    await rig.make_tiles()
    rig.equipment.drill.name = "misreduce"
    assert await rig.check(1) == "wrong"
    rig.equipment.drill.name = ""
    assert await rig.audit(1) == "done"


async def test_another_version_of_the_compressor_is_no_disagreement(rig, monkeypatch):
    digests = await rig.make_tiles()
    monkeypatch.setattr(storage, "compress", lambda entries: blosc.compress(entries, b"zstd", 1))
    assert (await rig.check(1), await rig.audit(1)) == ("done", "done")
    assert await rig.equipment.tiles.get("job", digests[1])


async def test_a_reducer_that_never_repeats_itself_fails_the_job_and_blames_nobody(rig, monkeypatch):
    draw = np.random.default_rng(0)
    monkeypatch.setattr(KinshipReducer, "reduce", lambda *_: draw.integers(9, size=99, dtype=np.int32))
    await rig.make_tiles()
    assert (await rig.check(1), await rig.audit(1)) == ("wrong", "error")
