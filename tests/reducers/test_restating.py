"""A bug in a reducer is the same on a maker and its checker, and still no wrong tile passes."""

from dataclasses import replace

import numpy as np
import pytest

from kinmul.analyses.above import AboveReducer
from kinmul.analyses.centring import Centring
from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.interface import ExactTile
from kinmul.analyses.kinds import BY_KIND
from kinmul.analyses.kinship import KinshipReducer
from kinmul.analyses.pc_relate import PcRelate, PcRelateMatrix
from kinmul.data.packing import pack
from kinmul.errors import KinmulError
from kinmul.worker import service
from kinmul.worker.tasks import restating
from tests.check.jobs import JOBS, Rig

DENSE = "grm", "grm parity"
SPARSE = "raw missing", "kinship", "screen", "crowded", "above", "above most", "grm screen"


def with_a_wrong_value(found):
    values = found[found.dtype.names[-1]] if found.dtype.names else found
    values += 1 if values.dtype.kind == "i" else 1e-7
    return found


BUGS = {
    "a wrong value": with_a_wrong_value,
    "a record lost": lambda found: found[:-1],
    "a record twice": lambda found: np.concatenate([found, found[-1:]]),
}


def spoil(monkeypatch, reducer, bug):
    sound = reducer.reduce
    monkeypatch.setattr(reducer, "reduce", lambda *given: BUGS[bug](sound(*given)))


@pytest.mark.parametrize(
    ("job", "bug"),
    [(job, "a wrong value") for job in DENSE + SPARSE] + [(job, "a record lost") for job in SPARSE],
)
async def test_a_checker_does_not_pass_a_tile_that_its_own_reducer_spoils_alike(
    tmp_path, monkeypatch, job, bug
):
    monkeypatch.setattr(service, "Heap", lambda _: None)  # it would retune this process's allocator
    spoil(monkeypatch, BY_KIND[JOBS[job].reducer], bug)
    await (rig := Rig(replace(JOBS[job], markers=9001), tmp_path)).start()
    assert not rig.is_right(0, (await rig.make_tiles())[0])
    with pytest.raises(KinmulError, match="bug in kinmul"):
        await rig.check(0)


CALLS = np.random.default_rng(0).integers(3, size=(200, 41))
CALLS[:2] = CALLS[0] & 2  # inbred duplicates, whose kinship is no number
BY_MARKER, BY_SAMPLE = ((CALLS[:, :, None] == np.arange(4)).sum(axis=axis) for axis in (0, 1))
CENTRING = Centring.of(BY_MARKER)
TOTALS = CENTRING.totals(pack(CALLS))


def tile_for(reducer):
    codings, rows = reducer.codings(has_missing=False), range(200, 400)
    products = [np.pad(np.array(left)[CALLS] @ np.array(right)[CALLS].T, (0, 8)) for left, right in codings]
    tile = ExactTile(products, rows, rows, 41, [BY_SAMPLE] * 2, None, CENTRING, [TOTALS] * 2)
    if not isinstance(reducer, PcRelate):
        return tile
    pairs = np.transpose(np.triu_indices(200, not reducer.has_diagonal))
    return replace(
        tile, recounted=np.hstack([pairs, np.random.default_rng(0).integers(9, size=(len(pairs), 7))])
    )


@pytest.mark.parametrize("bug", BUGS)
@pytest.mark.parametrize(
    "reducer",
    [
        AboveReducer(-1),
        AboveReducer(49.5),
        KinshipReducer(0.1, within=True, lists_calls=True),
        KinshipReducer(0.1, rounded_twice=True),
        KinshipReducer(new_from=(390, 380)),
        GrmReducer(method="vanraden"),
        GrmReducer(0.3, method="vanraden"),
        PcRelate(),
        PcRelate(0.25),
        PcRelateMatrix(0.5),
    ],
    ids=repr,
)
def test_every_option_of_a_reducer_is_stated_twice(monkeypatch, reducer, bug):
    restating.require_right(reducer, tile := tile_for(reducer), reducer.laid_out(tile))
    spoil(monkeypatch, type(reducer), bug)
    with pytest.raises(KinmulError, match="row 200 and column 200"):
        restating.require_right(reducer, tile, reducer.laid_out(tile))


def test_so_is_the_centring():
    row = pack(CALLS)[-1]
    restating.require_centring(CENTRING, BY_MARKER, row, TOTALS[-1])
    for centring, total in (CENTRING, TOTALS[-1] + 1), (replace(CENTRING, squares=1), TOTALS[-1]):
        with pytest.raises(KinmulError, match="centring"):
            restating.require_centring(centring, BY_MARKER, row, total)
