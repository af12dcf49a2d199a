"""The maker's side of the sampled screen: its table, its draw, its product, its rule and its pilot.

The test of the bound itself is in tests/check.
"""

import itertools
from decimal import Decimal, localcontext
from fractions import Fraction

import numpy as np
import pytest
from msgspec.structs import replace

from kinmul.analyses import sampling_pilot
from kinmul.analyses.above import AboveReducer
from kinmul.analyses.kinship import KinshipReducer
from kinmul.analyses.pc_relate import PcRelate
from kinmul.analyses.sampling import CERTAIN, LN2, UNIT, Drawn, draw
from kinmul.analyses.sampling_design import by_class, classify, design, spread_rows
from kinmul.arithmetic import kernel
from kinmul.arithmetic.kernel import Share, Stop, chosen, pairs
from kinmul.data.chunks import chunk_rows
from kinmul.data.packing import count_by_marker, pack

SEEDS = "11" * 32, "22" * 32
REDUCERS = KinshipReducer(0.0442), KinshipReducer(0.7), AboveReducer(9000), AboveReducer(2**31)


def strangers(samples, markers, missing=0.01, seed=0):
    random = np.random.default_rng(seed)
    rare = np.exp(random.uniform(np.log(0.001), np.log(0.5), markers))
    calls = random.binomial(2, np.where(random.random(markers) < 0.5, rare, 1 - rare), (samples, markers))
    return np.where(random.random(calls.shape) < missing, 3, calls).astype(np.uint8)


def table_for(calls, reducer, rate):
    counts = count_by_marker(pack(calls), calls.shape[1])
    classes = classify(counts)
    return replace(
        design(reducer.criterion(), by_class(counts, classes), rate).sampling, seeds=SEEDS
    ), classes


@pytest.mark.parametrize("reducer", REDUCERS)
@pytest.mark.parametrize(("rate", "missing"), [(0.001, 0), (0.26, 0.01), (1, 0.5), (0.5, 1)])
def test_every_table_meets_its_inequalities_in_fifty_digits(reducer, rate, missing):
    table, criterion = table_for(strangers(40, 9001, missing), reducer, rate)[0], reducer.criterion()
    with localcontext(prec=50):
        lam, mu = Decimal(table.lam) / UNIT, Decimal(table.mu) / UNIT
        assert lam > 0 and mu >= 0
        for line, a, b in itertools.product(table.lines, range(4), range(4)):
            q, centres = Decimal(line.chance) / CERTAIN, Decimal(line.centres[a] + line.centres[b]) / UNIT
            score = line.weight * int(criterion.scores[a, b]) + centres
            left = (1 - q + q * (-lam * score).exp()).ln() + mu * Decimal(criterion.excess[a, b])
            assert left < lam * (line.margins[a] + line.margins[b]) / UNIT
            assert 0 <= q <= 1 and max(map(abs, line.centres + line.margins)) <= 1 << 30
        assert Fraction(Decimal(2).ln()) < LN2


def test_only_positive_minimums_of_king_and_of_above_have_a_criterion():
    others = KinshipReducer(), KinshipReducer(0), KinshipReducer(-0.1), AboveReducer(0), PcRelate(0.1)
    assert not any(each.criterion() for each in others)


def test_a_draw_has_its_chances_and_changes_with_either_seed_and_either_cohort():
    table, classes = table_for(strangers(40, 50_000), REDUCERS[0], 0.3)
    drawn = draw(table, classes, ["a", "b"])
    assert abs(drawn.mean() - table.share) < 0.01
    assert np.array_equal(drawn, draw(table, classes, ["a", "b"]))
    others = [draw(table, classes, digests) for digests in (["a", "c"], ["c", "b"])]
    others += [draw(replace(table, seeds=(each, "33" * 32)), classes, ["a", "b"]) for each in SEEDS]
    assert all((drawn & each).sum() < 0.35 * drawn.sum() for each in others)
    with pytest.raises(ValueError, match="two machines"):
        draw(replace(table, seeds=SEEDS[:1] * 2), classes, ["a", "b"])


@pytest.mark.parametrize("path", chosen.usable(), ids=lambda each: each.name())
@pytest.mark.parametrize("reducer", REDUCERS[::2])
@pytest.mark.parametrize(
    ("markers", "span", "rate"), [(1, 4, 0.001), (70_003, 70_004, 0.3), (40_003, 17_000, 1)]
)
def test_product_margins_and_rule_are_as_defined(monkeypatch, path, reducer, markers, span, rate):
    monkeypatch.setattr(kernel, "reorder", path.reorder)
    calls, criterion = strangers(23, markers), reducer.criterion()
    table, classes = table_for(calls, reducer, rate)
    is_drawn, spans = draw(table, classes, []), [range(markers)[at:][:span] for at in range(0, markers, span)]
    drawn = Drawn(table, classes, is_drawn, spans)
    gathered, margins = drawn.empty_rows(23), np.zeros(23, np.int64)
    for some in spans:
        rows = [*np.split(pack(calls[:, some]), [9]), 5]
        drawn.gather(rows, some, gathered)
        margins += drawn.margins(rows, some)
    shares = [Share([rows], [1], criterion.coding) for rows in ([gathered[:10], 6], [gathered])]
    product = path.product_of_runs(*shares, drawn.levels)

    _, weights, centres, own = (
        np.array(each)[classes] for each in zip(*map(astuple, table.lines), strict=True)
    )
    assert np.array_equal(product[:10], criterion.scores[calls[:10, None], calls] @ (weights * is_drawn))
    assert not product[10:].any()
    assert np.array_equal(margins, (own + centres * is_drawn[:, None])[range(markers), calls].sum(axis=1))

    cut = UNIT * (table.mu * criterion.least - UNIT * table.bits * LN2) / table.lam
    last_discarded = (int(cut // 1) - margins[:, None] - margins) // UNIT
    left, right = drawn.bars([margins] * 2, criterion.least)
    assert np.isin(last_discarded + 1 - (left[:, None] + right), [0, 1]).all()


def astuple(line):
    return line.chance, line.weight, line.centres, line.margins


@pytest.mark.parametrize("path", pairs.usable_paths())
@pytest.mark.parametrize("markers", [1, 511, 1025])
def test_single_entries_are_the_tables(path, markers):
    calls, wanted = strangers(7, markers, 0.2), np.argwhere(np.ones((7, 7)))
    dosages = (calls % 3).astype(np.int64)
    found = pairs.multiply_pairs([pack(calls)], [pack(calls)], wanted, markers, Stop(), path)
    assert np.array_equal(found.reshape(7, 7), dosages @ dosages.T)


@pytest.mark.parametrize("markers", [1, 9001, 175_000, 8_000_000])
@pytest.mark.parametrize("samples", [range(1), range(513), range(1_000_003), range(99_990, 100_700)])
def test_spread_rows_are_few_and_each_run_lies_in_one_chunk(samples, markers):
    runs, step = spread_rows(samples, markers, 0.5), chunk_rows(markers)
    rows = [row for run in runs for row in run]
    assert rows == sorted(set(rows)) and 0 < len(rows) <= 512 and rows[0] in samples and rows[-1] in samples
    assert runs == [samples] or all(run and run[0] // step == run[-1] // step for run in runs)


def test_all_versions_of_this_protocol_must_find_these_classes():
    """A maker and its checker would otherwise draw different markers."""
    assert spread_rows(range(100_000), 175_000)[:2] == [range(32), range(6240, 6272)]
    counts = np.array(
        [[0, 0, 0, 9], [9, 0, 0, 0], [98, 2, 0, 0], [25, 50, 25, 3], [1, 18, 81, 0], [0, 0, 9, 0]]
    )
    assert classify(counts).tolist() == [0, 0, 3, 23, 34, 24]


def piloted(calls, minimum):
    sides = np.split(pack(calls), 2)
    classes = classify(counts := count_by_marker(sides[0], calls.shape[1]))
    criterion = KinshipReducer(minimum).criterion()
    return sampling_pilot.choose(criterion, by_class(counts, classes), classes, sides, Stop())


def test_the_pilot_draws_more_where_strangers_are_harder_to_rule_out():
    easy, gappy = (piloted(strangers(400, 60_000, missing), 0.177) for missing in (0, 0.15))
    assert easy.share < gappy.share < 0.4 and max(easy.survivors, gappy.survivors) < 0.002
    assert piloted(strangers(1, 60_000).repeat(400, axis=0), 0.177).survivors == 1
