"""At a loose bound, each screen loses adversarial pairs no more often than it may. Naive margins lose more.

The pairs just reach the threshold, and most are built against the table: from the pairs of codes at which
its inequalities are tight. They go through the real draw, gather, margins, kernel and rule.
"""

import numpy as np
import pytest
from msgspec.structs import replace

from kinmul.analyses.kinds import BY_KIND
from kinmul.analyses.sampling import CERTAIN, UNIT
from kinmul.check import inequalities
from kinmul.client.verify import rescreen
from tests.check.screens import Screen, counts_of, packed

MARKERS, RATE, BITS, DRAWS = 4000, 0.3, 4, 800
ALLOWED = DRAWS >> BITS
KINDS = ["relative", "tight", "missing", "few", "rare"] * 8
HETS = 5  # a cell is 4 · one code + the other

_rng = np.random.default_rng(0)
FREQUENCIES = abs(_rng.integers(2, size=MARKERS) - 0.01 * 50 ** _rng.random(MARKERS))
PEOPLE = np.where(_rng.random((300, MARKERS)) < 0.01, 3, _rng.binomial(2, FREQUENCIES, (300, MARKERS)))
MINIMUM = {"kinship": 0.0442, "above": int(np.median((PEOPLE % 3) @ (PEOPLE % 3).T)) + 400}


def adversaries(kind: str, slack: np.ndarray) -> list[np.ndarray]:
    """Packed rows, of which those with the same number are a pair. `slack` is (markers, 16)."""
    rng, criterion = np.random.default_rng(1), BY_KIND[kind](MINIMUM[kind]).criterion()
    excess, rarity, found = criterion.excess.ravel(), abs(FREQUENCIES - 0.5), []
    for how in KINDS:
        liking = np.log(rng.dirichlet([0.5] * 16)) - slack / rng.choice([1e-4, 0.003, 0.03])
        if how == "missing":
            liking[:, [3, 7, 11, 12, 13, 14]] = np.log(0.1 * rng.random(6))
        if how == "few":  # nearly all markers are idle, so that the sum is far from normal
            liking[:, 0] += rng.choice([2, 5, 7])
        if how == "rare":  # all that they share is rare
            liking[:, HETS] = np.where(rarity > 0.42, 0, -1e6)
        low, high = -12, 12
        for _ in range(16):  # the chances are tilted until their mean reaches the threshold
            tilted = liking + np.sinh(middle := (low + high) / 2) * excess
            chances = np.exp((tilted - tilted.max(axis=1, keepdims=True)).clip(-50))
            chances /= chances.sum(axis=1, keepdims=True)
            low, high = (middle, high) if (chances @ excess).sum() < criterion.least else (low, middle)
        if how == "relative":
            a, b, c, d = rng.random((4, MARKERS)) < FREQUENCIES
            chances = np.eye(16)[4 * (1 * a + b) + np.where(rng.random(MARKERS) < 0.15, a, c) + d]
        bounds = chances.cumsum(axis=1)
        cells = (bounds < rng.random((MARKERS, 1))).sum(axis=1).clip(0, 15)
        # Markers are changed until the pair just reaches the threshold.
        order = np.argsort(-rarity) if how == "rare" else rng.permutation(MARKERS)
        total, best = excess[cells].sum() - criterion.least, excess.argmax()
        for marker in order:
            if total < 0 or 0 < excess[cells[marker]] <= total:
                cell = best if total < 0 else 0
                total, cells[marker] = total + excess[cell] - excess[cells[marker]], cell
        assert 0 <= excess[cells].sum() - criterion.least < 4
        found.append(cells)
    return packed(*np.divmod(found, 4))


def slack_of(kind, lam, mu, chances, weights, centres, margins) -> np.ndarray:
    """Of each class's 16 inequalities, in units of the excess."""
    criterion, q = BY_KIND[kind](MINIMUM[kind]).criterion(), chances[:, None, None]
    scores = weights[:, None, None] * criterion.scores + centres[:, :, None] + centres[:, None]
    needed = np.log(1 - q + q * np.exp(-lam * scores)) + mu * criterion.excess
    return (lam * (margins[:, :, None] + margins[:, None]) - needed).reshape(-1, 16) / mu


@pytest.fixture(scope="module", params=MINIMUM)
def contest(request) -> tuple[Screen, list[np.ndarray]]:
    screen = Screen.of(request.param, MINIMUM[request.param], counts_of(PEOPLE), RATE, BITS)
    table = screen.table
    q, w, v, u = (
        np.array([getattr(x, name) for x in table.lines]) for name in table.lines[0].__struct_fields__
    )
    slack = slack_of(screen.kind, table.lam / UNIT, table.mu / UNIT, q / CERTAIN, w, v / UNIT, u / UNIT)
    return screen, adversaries(screen.kind, slack[screen.classes])


def test_the_maker_and_the_checker_keep_the_bound(contest, monkeypatch):
    (screen, rows), rng, lost = contest, np.random.default_rng(2), np.zeros((2, len(KINDS)), int)
    screen.checks_draw()
    monkeypatch.setattr(inequalities, "hold", lambda *_: True)  # they are proved now, and take long
    for _ in range(DRAWS):
        screen = screen.seeded(rng)
        product, survives = screen.make(rows)
        left, right = screen.bands(screen.checks_draw(), rows)
        lost += ~survives.diagonal(), product.diagonal() + left.shares + right.shares < 1
    assert lost.max(axis=1).min() > 0 and lost.max() <= ALLOWED


@pytest.mark.parametrize("contest", ["kinship"], indirect=True)
def test_naive_margins_break_the_bound_and_the_checker_refuses_them(contest):
    """They are right on average, but leave out the term for the draw's variance."""
    (screen, rows), rng = contest, np.random.default_rng(2)
    table, criterion, lines = screen.table, BY_KIND[screen.kind](screen.minimum).criterion(), []
    for line in table.lines:
        scores = UNIT * line.weight * criterion.scores + np.add.outer(line.centres, line.centres)
        needed = UNIT * table.mu / table.lam * criterion.excess - line.chance / CERTAIN * scores
        margins = np.array(line.margins)
        for code in [*range(4)] * 2:
            others = np.delete(needed[code] - margins, code)
            margins[code] = np.ceil(max(needed[code, code] / 2, others.max()))
        lines.append(replace(line, margins=tuple(np.minimum(margins, line.margins).tolist())))
    naive = screen.but(lines=tuple(lines))
    lost = sum(~naive.seeded(rng).make(rows)[1].diagonal() for _ in range(DRAWS))
    assert lost.max() > 2 * ALLOWED
    with pytest.raises(ValueError, match="inequalities"):
        naive.checks_draw()


@pytest.mark.parametrize("kind", MINIMUM)
def test_verify_keeps_the_bound(kind, monkeypatch):
    goal = (rescreen.Goal.of_kinship if kind == "kinship" else rescreen.Goal.of_entries)(MINIMUM[kind])
    table = rescreen.Table(goal, counts_of(PEOPLE).T, RATE, BITS)
    own = table.chances, table.weights, table.centres / 2**24, table.margins / 2**24
    slack = slack_of(kind, *table.factors, *own)
    assert slack.min() > 0
    rows, lost = adversaries(kind, slack[table.classes]), np.zeros(len(KINDS), int)
    monkeypatch.setattr(rescreen, "urandom", np.random.default_rng(2).bytes)
    for _ in range(DRAWS):
        draw = rescreen.Draw(table)
        lost += ~draw.survivors(*rows, tuple(map(draw.own_scores, rows))).diagonal()
    assert 0 < lost.max() <= ALLOWED
