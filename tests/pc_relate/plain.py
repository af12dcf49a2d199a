"""Admixed families, and PC-Relate in plain float64 as Conomos et al. (2016) define it."""

import numpy as np

BOUND = 1e-5  # on a kinship, at these tests' sizes. journal/pc-relate.md has the bound for any input


def families(samples, markers, missing=0.01, seed=0, lowest=0.05, groups=3):
    """Of each ten people the last three are two children of the first two, and a grandchild by the third."""
    rng = np.random.default_rng(seed)
    base = np.exp(rng.uniform(np.log(lowest), np.log(0.95), markers))
    own = rng.dirichlet([0.2] * groups, samples) @ rng.beta(base * 9, (1 - base) * 9, (groups, markers))
    calls = rng.binomial(2, own * (1 - 1e-12)).astype(np.uint8)
    for top in range(0, samples - 9, 10):
        for child, parents in ((7, [0, 1]), (8, [0, 1]), (9, [2, 7])):
            calls[top + child] = rng.binomial(1, calls[np.add(parents, top)] / 2).sum(axis=0)
    calls[rng.random(calls.shape) < missing] = 3
    return calls


def planted(samples):
    related = (0, 7), (0, 8), (0, 9), (1, 7), (1, 8), (1, 9), (2, 9), (7, 8), (7, 9), (8, 9)
    return {(top + one, top + other) for top in range(0, samples - 9, 10) for one, other in related}


def founders(samples):
    return np.arange(samples) % 10 < 7


def filled(calls, design):
    """The training samples' calls, with what docs/pc-relate.md says that a missing one stands for."""
    called, basis = calls < 3, np.linalg.qr(design)[0] * np.sqrt(len(design))
    uncalled = np.square(basis[:, 1:]).T @ ~called / len(design)
    if not (np.sqrt(np.square(uncalled).mean(axis=1)) > 0.0447).any():
        return np.where(called, calls, (calls * called).sum(axis=0) / np.maximum(called.sum(axis=0), 1))
    basis, whole = basis[:, :17], calls.astype(float)
    ridge = np.diag(np.sqrt(4 * (basis**4).mean(axis=0)))[1:]
    for column, has in zip(whole.T, called.T, strict=True):
        fit = np.linalg.lstsq(np.vstack([basis[has], ridge]), np.pad(column[has], (0, len(ridge))))[0]
        column[~has] = basis[~has] @ fit
    return whole


def kinships(calls, scores, trains, counted=True):
    called, design = calls < 3, np.column_stack([np.ones(len(calls)), scores])
    own = design @ np.linalg.lstsq(design[trains], filled(calls[trains], design[trains]))[0] / 2
    counts = called & counted & (own > 0.01) & (own < 0.99)
    residuals, deviations = (calls - 2 * own) * counts, np.sqrt(own * (1 - own) * counts)
    with np.errstate(invalid="ignore"):
        return residuals @ residuals.T / (4 * deviations @ deviations.T)
