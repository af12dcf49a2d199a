"""The maker's screen and the checker's each keep exactly the pairs of the full computation."""

from dataclasses import replace

import numpy as np
import pytest

from kinmul.analyses import kinship, screen
from kinmul.analyses.interface import ExactTile
from kinmul.analyses.kinship import KinshipReducer
from kinmul.arithmetic.kernel import Stop, count_codes
from kinmul.arithmetic.kernel import pairs as makers
from kinmul.check import library
from kinmul.check import pairs as checkers
from kinmul.data.chunks import MAX_MARKERS
from kinmul.data.packing import pack
from kinmul.worker import service
from kinmul.worker.tasks import screening
from tests.check.jobs import JOBS, Rig
from tests.client.support import MISSING
from tests.reducers.families import related_cohort
from tests.reducers.test_kinship_counts import count_directly, reduce


def awkward(seed, has_missing):
    """Near copies of all degrees, samples with no heterozygous call or only such, and any share missing."""
    draw = np.random.default_rng(seed)
    markers = int(np.exp(draw.uniform(0, 7)))
    calls = draw.binomial(2, draw.uniform(0, draw.random(), markers), (40, markers))
    calls[20:] = np.where(draw.random((20, markers)) < np.linspace(0, 1, 20)[:, None], calls[20:], calls[:20])
    calls[[1, 21]], calls[2], calls[3] = calls[1] & 2, 1, 2
    if has_missing:
        calls[draw.random(calls.shape) < draw.choice([0, 0, 0.01, 0.3, 0.9, 1], (40, 1))] = 3
        calls[20, calls[0] != 1] = 3  # all its missing calls come out of the other's norm: the bound is tight
    return calls


def screened_by_both(tile, minimum, has_missing):
    coding = KinshipReducer().codings(has_missing=has_missing)[0][0]
    return (
        screen.survivors(tile, minimum, has_missing=has_missing, within=False),
        checkers.candidates(tile.products[0], coding, tile.counts, tile.markers, minimum),
    )


@pytest.mark.parametrize("has_missing", [False, True])
@pytest.mark.parametrize("seed", range(20))
def test_no_pair_is_lost_at_any_pairs_own_kinship(seed, has_missing):
    calls = awkward(seed, has_missing)
    everyone, counts = reduce(calls, calls, has_missing=has_missing), count_codes(pack(calls))
    coded = np.array(KinshipReducer().codings(has_missing=has_missing)[0][0], np.int32)[calls]
    tile = ExactTile(
        [np.pad(coded @ coded.T, (0, 3))], range(40), range(40), calls.shape[1], (counts, counts)
    )
    values, lines = kinship.coefficients(everyone), everyone.view("<i4").reshape(40, 40, 7)
    for minimum in (*np.unique(values[values >= 0]), 1e-300, 0.0442, 0.5, 0.51, 1e308):
        for pairs in screened_by_both(tile, float(minimum), has_missing):
            kept = KinshipReducer(minimum).reduce(replace(tile, recounted=lines[*pairs.T]))
            assert np.array_equal(kept, everyone[~(values < minimum)])


@pytest.mark.parametrize("missing", [0.005, 0.02, 0.03, 0.045, 0.1])
def test_a_plan_screens_where_few_strangers_survive(missing):
    draw, markers = np.random.default_rng(0), 30_000
    calls = draw.binomial(2, draw.uniform(0.05, 0.95, markers), (100, markers))
    calls[draw.random(calls.shape) < missing] = 3
    coded, counts = np.array([-1, 0, 1, 0], np.float32)[calls], count_codes(pack(calls))
    tile = ExactTile([(coded @ coded.T).astype(np.int32)], range(100), range(100), markers, (counts, counts))
    few = len(screen.survivors(tile, 0.0442, has_missing=True, within=True)) < 4950 / 32
    assert screen.pays(0.0442, markers, missing) == few


def test_the_most_markers_do_not_overflow_a_screen():
    counts = np.eye(3, 4, dtype=np.int64) * MAX_MARKERS
    product = (np.outer(range(3), range(3)) * MAX_MARKERS).astype(np.int32)
    tile = ExactTile([product], range(3), range(3), MAX_MARKERS, (counts, counts))
    for pairs in screened_by_both(tile, 0.001, False):
        assert pairs.tolist() == [[0, 0], [1, 1], [2, 2]]


@pytest.mark.parametrize("markers", [1, 63, 64, 65, 511, 512, 513, 1500, 70_001])
def test_every_path_recounts_as_a_direct_count_does(markers, monkeypatch):
    draw = np.random.default_rng(markers)
    calls, pairs = draw.integers(0, 4, (70, markers)), draw.integers(0, 70, (30, 2))
    calls[:4], pairs[:16] = np.arange(4)[:, None], list(np.ndindex(4, 4))
    expected, parts = [count_directly(*calls[pair]) for pair in pairs], np.split(pack(calls), [9, 50])
    for path in makers.usable_paths():
        np.testing.assert_array_equal(
            makers.count_pairs(parts, parts, pairs, markers, Stop(), path), expected
        )
    for path in library.usable_paths():
        monkeypatch.setenv("KINMUL_CHECK", path)
        np.testing.assert_array_equal(checkers.recount([parts, parts], pairs), expected)


@pytest.fixture
def rig_of(monkeypatch, tmp_path_factory):
    monkeypatch.setattr(service, "Heap", lambda _: None)  # it would retune this process's allocator

    async def start(job):
        rig = Rig(JOBS[job], tmp_path_factory.mktemp("worker"))
        await rig.start()
        return rig

    return start


@pytest.mark.parametrize(
    ("job", "completed"),
    [("screen", 0), ("screen parity", 0), ("screen outliers", 0), ("crowded", 4), ("crowded textbook", 2)],
)
async def test_only_crowded_tiles_get_all_products_and_an_unscreened_plan_gives_the_same_bits(
    job, completed, rig_of, monkeypatch
):
    calls, other_products = [], screening.other_products
    monkeypatch.setattr(screening, "other_products", lambda *given: calls.append(1) or other_products(*given))
    screened = await rig_of(job)
    monkeypatch.setattr(screen, "pays", lambda *_: False)
    whole = await rig_of(job)
    assert screened.plan.screened and not whole.plan.screened
    assert await screened.make_tiles() == await whole.make_tiles() and len(calls) == completed


def drop_a_pair(recounted):
    return recounted[1:]


def hide_a_pair(products):
    products[1][0, 0] += 9000  # its NSNP, which makes the two look far apart
    return products


@pytest.mark.parametrize(
    ("job", "step", "spoil"),
    [("screen parity", "recount", drop_a_pair), ("crowded", "other_products", hide_a_pair)],
)
async def test_a_maker_that_loses_a_pair_is_caught_and_blamed(job, step, spoil, rig_of, monkeypatch):
    rig, honest = await rig_of(job), getattr(screening, step)

    async def faulty(*given):
        return spoil(await honest(*given))

    with monkeypatch.context() as patch:
        patch.setattr(screening, step, faulty)
        await rig.make_tiles()
    assert [(await rig.check(tile), await rig.audit(tile)) for tile in range(4)] == [("wrong", "wrong")] * 4


@pytest.mark.parametrize("code", [{}, {"p": 2, "q": 1, "workers": 3, "basis": "lagrange"}], ids=str)
def test_a_screened_job_lists_the_pairs_of_a_whole_one(cluster, code):
    client, draw = cluster.connect(), np.random.default_rng(0)
    calls = np.tile(related_cohort("large families", markers=9001).calls.astype(np.int8), (3, 1))
    calls[:300], calls[700:703] = calls[0], calls[700] & 2
    calls[draw.random(calls.shape) < draw.choice([0.002, 0.5, 1], (len(calls), 1), p=[0.98, 0.01, 0.01])] = (
        MISSING
    )
    cohort = client.upload(calls, missing="pairwise")
    everyone = client.kinship(cohort, missing="pairwise").result(120).read()
    values = kinship.coefficients(everyone)
    minimum = float(values[values > 0.0884].min())
    result = client.kinship(cohort, min=minimum, missing="pairwise", reuse=False, **code).result(120)
    assert len(result.provenance["plan"]["products"]) == 1 and "screened" in result.provenance["methods"]
    assert np.array_equal(result.read(), everyone[~(values < minimum)])
