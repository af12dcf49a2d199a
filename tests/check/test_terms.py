"""Freivalds' test of sums of terms."""

from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec import structs

from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.marker_lists import Lists
from kinmul.arithmetic.coding import encode
from kinmul.check import codings, freivalds, terms, trial
from kinmul.check.library import usable_paths
from kinmul.check.sums import Sums
from kinmul.data.packing import pack
from kinmul.errors import KinmulError
from kinmul.protocol.tasks import Audit
from kinmul.worker import service
from kinmul.worker.resources.turns import Effort
from kinmul.worker.tasks import auditing
from tests.check.jobs import JOBS, Rig


def sketch(codes, weights):
    each = [Sums(weights, coding, codes.shape[1]) for coding in codings.EACH_GENOTYPE]
    for sums in each:
        sums.add(0, [pack(codes)])
    return freivalds.Sketch(weights, np.hstack([sums.sketch().sums for sums in each]))


@pytest.mark.parametrize("path", usable_paths())
def test_the_largest_terms_weights_and_tiles_do_not_overflow(path, monkeypatch):
    monkeypatch.setenv("KINMUL_CHECK", path)
    rows, markers, term = 16_384, 4099, (1 << 31) - 1
    side = sketch(np.full((rows, markers), 2, np.uint8), np.full((freivalds.TRIALS, rows), 255, np.uint8))
    for sign in (1, -1):
        wanted = sign * term * markers * (255 * rows) ** 2
        assert (
            terms.expected(side, side, np.full((3, 3, markers), sign * term, np.int32))
            == [wanted] * freivalds.TRIALS
        )


def test_the_start_up_test_fails_if_sums_of_terms_are_kept_in_64_bits(monkeypatch):
    honest = terms.expected
    monkeypatch.setattr(terms, "expected", lambda *each: [(x + 2**63) % 2**64 - 2**63 for x in honest(*each)])
    with pytest.raises(trial.WrongSums, match="terms"):
        trial.prove()


async def test_a_checker_makes_each_limb_once_for_all_tiles(tmp_path, monkeypatch):
    monkeypatch.setattr(service, "Heap", lambda _: None)
    monkeypatch.setattr(terms, "of_relationship", made := Mock(wraps=terms.of_relationship))
    rig = Rig(JOBS["grm"], tmp_path)
    await rig.start()
    assert [await rig.check(tile) for tile in await rig.make_tiles()] == ["done"] * 4
    assert made.call_count == len(rig.plan.rounding.bounds)


@pytest.mark.parametrize("spoiled", [None, 4, 5])
async def test_an_audit_blames_the_spare_whose_sum_of_terms_is_wrong_and_nobody_else(
    spoiled, tmp_path, monkeypatch
):
    right = encode.terms_reply

    def reply(code, point, *arguments):
        layers = right(code, point, *arguments)
        layers[0][3, 5] ^= point == spoiled
        return layers

    monkeypatch.setattr(service, "Heap", lambda _: None)  # it would retune this process's allocator
    rig = Rig(JOBS["grm parity"], tmp_path)
    await rig.start()
    with monkeypatch.context() as while_making:
        while_making.setattr(encode, "terms_reply", reply)
        await rig.make_tiles()
    assert await rig.check(1) == ("wrong" if spoiled else "done")
    ending = await auditing.audit(rig.context, Audit(200, 0, 1, rig.replies, 1, rig.made[1]), Effort(0))
    assert [fault.task for fault in ending.get("faults", ())] == ([spoiled] if spoiled else [])
    assert ending["status"] == ("short" if spoiled else "done")


@pytest.mark.parametrize("job", ["grm groups", "grm groups textbook"])
@pytest.mark.parametrize("path", usable_paths())
async def test_the_groups_matrices_are_right_from_any_replies(job, path, tmp_path, monkeypatch):
    monkeypatch.setattr(service, "Heap", lambda _: None)
    monkeypatch.setenv("KINMUL_CHECK", path)
    rig = Rig(replace(JOBS[job], markers=2003), tmp_path)
    await rig.start()
    for tile, digest in (await rig.make_tiles()).items():
        assert rig.is_right(tile, digest) and await rig.check(tile) == "done"


@pytest.mark.parametrize("fault", ["lists", "weight", "variance", "markers", "reducer"])
async def test_no_tile_passes_with_spoilt_lists_or_divisors_or_the_wrong_groups(fault, tmp_path, monkeypatch):
    monkeypatch.setattr(service, "Heap", lambda _: None)
    rig = Rig(replace(JOBS["grm groups"], markers=2003), tmp_path)
    await rig.start()
    rounding = rig.context.plan.rounding
    if fault == "lists":
        rig.context.packed_lists = Lists(*np.full((2, 2003), 0.5), np.zeros(2003, np.uint8)).pack()
    elif fault == "reducer":
        honest = GrmReducer._of_each_matrix
        monkeypatch.setattr(GrmReducer, "_of_each_matrix", lambda *each: list(honest(*each))[::-1])
    else:
        *others, last = rounding.divisors
        structs.force_setattr(
            rounding, "divisors", (*others, structs.replace(last, **{fault: getattr(last, fault) + 1}))
        )
    with pytest.raises(KinmulError, match={"lists": "damaged", "reducer": "bug"}.get(fault, "do not follow")):
        await rig.make_tiles()
        await rig.check(0)
