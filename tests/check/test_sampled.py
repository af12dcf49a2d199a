"""The check of a sampled screen, and the maker's rounding, against the rule in exact arithmetic."""

import math
from fractions import Fraction

import numpy as np
import pytest
from msgspec.structs import replace

from kinmul.check import freivalds, inequalities, library, pairs, sampled
from kinmul.check.inequalities import UNIT, Goal
from kinmul.protocol import bitpacking
from tests.check.screens import Screen, counts_of, packed

MARKERS = 9003
KING = np.array([[0, 0, -2, 0], [0, 1, 0, 0], [-2, 0, 0, 0], [0, 0, 0, 0]])
SCORES = {"kinship": KING, "above": np.outer([0, 1, 2, 0], [0, 1, 2, 0])}


def _cohorts() -> list[np.ndarray]:
    """Some of B share from nothing to most with A's sample of the same number, so they straddle the cut."""
    rng = np.random.default_rng(0)
    frequencies = abs(rng.integers(2, size=MARKERS) - 0.005 * 100 ** rng.random(MARKERS))
    a, b = (rng.binomial(2, frequencies, (samples, MARKERS)) for samples in (45, 70))
    b[:45] = np.where(rng.random(a.shape) < np.linspace(0, 0.9, 45)[:, None], a, b[:45])
    return [np.where(rng.random(side.shape) < 0.02, 3, side) for side in (a, b)]


A, B = _cohorts()
ROWS = packed(A, B)
STRANGERS = int(np.median((A % 3) @ (B % 3).T))
SCREENS = {
    "kinship": Screen.of("kinship", 0.3, counts_of(B), 0.6),
    "above": Screen.of("above", STRANGERS + 900, counts_of(B), 0.7),
}


@pytest.fixture(params=library.usable_paths(), autouse=True)
def every_path(request, monkeypatch):
    monkeypatch.setenv("KINMUL_CHECK", request.param)


@pytest.fixture(params=SCREENS)
def screen(request):
    return SCREENS[request.param]


def exactly(screen: Screen) -> tuple[np.ndarray, np.ndarray]:
    """P, and by how much each pair's P + B₁ + B₂ is above the cut."""
    table, drawn, everywhere = screen.table, screen.drawn(), np.arange(MARKERS)
    lines = [table.lines[each] for each in screen.classes]
    weights = drawn * [line.weight for line in lines]
    product = np.array([(SCORES[screen.kind][row, B] * weights).sum(axis=1) for row in A])
    terms = np.array([line.margins for line in lines]) + drawn[:, None] * [line.centres for line in lines]
    own = [terms[everywhere, side].sum(axis=1) for side in (A, B)]
    least = math.ceil(screen.minimum) * (screen.kind == "above")
    cut = Fraction(table.mu * least - UNIT * 90 * Fraction(math.log(2)), table.lam)
    return product, (UNIT * product + own[0][:, None] + own[1]).astype(object) / Fraction(UNIT) - cut


def as_packed(entries: np.ndarray) -> bitpacking.Packed:
    room = memoryview(bytearray(bitpacking.most_bytes(entries.shape)))
    return bitpacking.read(room[: bitpacking.pack(entries, room)[0]], entries.shape)


@pytest.mark.parametrize("step", [1 << 20, 2048, 4500])
def test_both_sides_keep_all_that_the_exact_rule_keeps_and_hardly_more(screen, step):
    (product, room), (made, makers) = exactly(screen), screen.make(ROWS)
    draw = screen.checks_draw()
    bands = screen.bands(draw, ROWS, step)
    assert np.array_equal(made, product) and freivalds.passes(made, *bands, draw.expected)
    checkers = np.zeros(made.shape, bool)
    checkers[tuple(sampled.survivors(made, *bands).T)] = True
    assert 10 < (room > 0).sum() < 200
    for kept in makers, checkers:
        assert kept[room > 0].all() and not kept[room < -2].any()
    if found := draw.search(as_packed(made), *bands):
        assert found[0] and sorted(found[1].tolist()) == np.argwhere(checkers).tolist()
    else:
        assert library.path() == "numpy"


def test_a_pair_that_is_barely_above_the_cut_survives(screen):
    """Every pair is given the least product that the exact rule keeps."""
    (product, room), draw = exactly(screen), screen.checks_draw()
    least = (product + (-room) // 1 + 1).astype(np.int32)
    assert len(sampled.survivors(least, *screen.bands(draw, ROWS))) == least.size
    assert screen.make(ROWS, least)[1].all()


@pytest.mark.parametrize("error", [1, -1, 1 << 16, -1 << 31])
def test_one_wrong_entry_fails(screen, error):
    product, draw = screen.make(ROWS)[0], screen.checks_draw()
    product[44:, 69] += np.int32(error)
    bands = screen.bands(draw, ROWS)
    assert not freivalds.passes(product, *bands, draw.expected)
    assert not (draw.search(as_packed(product), *bands) or [False])[0]


def test_the_product_of_another_draw_fails(screen):
    other, draw = screen.seeded(np.random.default_rng(1)).make(ROWS)[0], screen.checks_draw()
    assert not freivalds.passes(other, *screen.bands(draw, ROWS), draw.expected)


def test_a_draw_of_no_marker_keeps_every_pair(screen):
    none = screen.but(lines=tuple(replace(x, chance=0, margins=(1 << 30,) * 4) for x in screen.table.lines))
    (product, makers), draw = none.make(ROWS), none.checks_draw()
    bands = none.bands(draw, ROWS)
    assert freivalds.passes(product, *bands, draw.expected)
    assert makers.all() and len(sampled.survivors(product, *bands)) == product.size


def _with_line(screen: Screen, nth: int, **fields) -> Screen:
    lines = list(screen.table.lines)
    lines[nth] = replace(lines[nth], **fields)
    return screen.but(lines=tuple(lines))


def test_no_margin_of_the_designed_table_can_be_lowered_by_three_parts_in_eight_million(screen):
    for nth in (0, 17, 40):
        for lower in 3 * np.eye(4, dtype=int):
            margins = tuple((screen.table.lines[nth].margins - lower).tolist())
            with pytest.raises(ValueError, match="inequalities"):
                _with_line(screen, nth, margins=margins).checks_draw()


SPOILED = {
    "a smaller chance": lambda s: _with_line(s, 20, chance=s.table.lines[20].chance - 64),
    "a chance above one": lambda s: _with_line(s, 20, chance=1 << 17, margins=(1 << 30,) * 4),
    "a weight that could overflow": lambda s: _with_line(s, 20, weight=5, margins=(1 << 30,) * 4),
    "a margin that could overflow": lambda s: _with_line(s, 20, margins=(1 << 70,) * 4),
    "a larger lambda": lambda s: s.but(lam=s.table.lam + (1 << 16)),
    "a huge lambda": lambda s: s.but(lam=1 << 200),
    "a negative lambda": lambda s: s.but(lam=-s.table.lam),
    "a negative mu": lambda s: s.but(mu=-1),
    "too few lines": lambda s: s.but(lines=s.table.lines[:-1]),
    "one seed": lambda s: s.but(seeds=s.table.seeds[:1] * 2),
    "a short seed": lambda s: s.but(seeds=(s.table.seeds[0], "00")),
}


@pytest.mark.parametrize("how", SPOILED)
def test_a_spoiled_table_is_refused(screen, how):
    with pytest.raises(ValueError):
        SPOILED[how](screen).checks_draw()


def test_a_table_for_a_higher_kinship_is_refused():
    screen = SCREENS["kinship"]
    with pytest.raises(ValueError, match="inequalities"):
        Screen("kinship", 0.2999, screen.classes, screen.table).checks_draw()


@pytest.mark.parametrize("minimum", [0, 5e-324, 0.0442, 0.1, 1 / 3, 0.5 - 2**-54, 0.5, 0.7, math.inf])
def test_every_kept_pair_of_few_markers_has_no_negative_excess(minimum):
    """Pairs whose kinship is not a number, and those that only rounding lifts to the minimum, count too."""
    hethet, ibs0, first, second = np.indices((31, 8, 25, 25)).reshape(4, -1)
    distance, fewer = 4 * ibs0 + first + second, hethet + np.minimum(first, second)
    with np.errstate(all="ignore"):
        kept = ~((2 * fewer - distance) / (4 * fewer) < minimum) | ~(0.5 - distance / (4 * fewer) < minimum)
    g = Goal.of("kinship", minimum).excess
    excess = hethet * g(1, 1) + ibs0 * g(0, 2) + first * g(1, 0) + second * g(2, 1)
    assert kept.any() and (excess[kept] >= 0).all()
    assert all(g(a, b) == 0 for a, b in [(0, 0), (2, 2), (0, 3), (1, 3), (2, 3), (3, 3)])


def test_the_bound_is_never_looser_than_promised():
    assert inequalities.BITS == 90 and Goal.of("kinship", 0.1).cut(UNIT, 0, 90) < -90 * math.log(2) * UNIT


def test_a_changed_row_is_not_taken_for_the_bands():
    screen = SCREENS["kinship"]
    [band], rows = screen.bands(screen.checks_draw(), ROWS[:1]), ROWS[0].copy()
    own = np.array([17, 40])
    assert band.has_rows(0, own, rows[own]) and not band.has_rows(0, own, rows[own + 1])
    rows[40, -1] ^= 1
    assert not band.has_rows(0, own, rows[own])


def test_single_entries_are_multiplied():
    some = np.array([[0, 0], [44, 69], [3, 7]])
    wanted = ((A % 3) @ (B % 3).T)[tuple(some.T)]
    assert np.array_equal(pairs.multiply([[ROWS[0]], [ROWS[1][:9], ROWS[1][9:]]], some)[:, 0], wanted)
