"""The cohorts and questions of the stored cluster. Both versions run this, so it uses only what both have."""

import hashlib

import numpy as np

import kinmul
from tests import matrices


def in_runs(samples, seed):
    """Each sample is repeated, so that a dense answer of many tiles is small when it is stored."""
    return np.repeat(matrices.cohort(40, 400, seed), 53, axis=0)[:samples]


def with_twins():
    """Few tiles have a pair of them, so most tiles of a sparse answer are empty."""
    calls = matrices.cohort(2000, 400, 4)
    calls[[7, 900, 1500, 1999]] = calls[[3, 10, 1100, 0]]
    return calls


COHORTS = {
    "leeds": in_runs(2000, 1),
    "york": in_runs(1900, 2),
    "hull": in_runs(300, 3),
    "twins": with_twins(),
    "gaps": np.where(np.arange(2000 * 400).reshape(2000, 400) % 1009 == 0, 3, with_twins()).astype(np.int8),
}
QUESTIONS = {
    "dense": {"a": "leeds", "b": "york"},
    "symmetric": {"a": "leeds"},
    "textbook": {"a": "hull", "b": "york", "p": 1, "q": 2, "basis": "lagrange"},
    "sparse": {"a": "twins", "reducer": "above", "minimum": 580},
    "all kinship": {"a": "hull", "reducer": "kinship"},
    "close kinship": {"a": "twins", "reducer": "kinship", "minimum": 0.2},
    "close kinship over gaps": {"a": "gaps", "reducer": "kinship", "minimum": 0.2, "missing": "pairwise"},
    "grm": {"a": "hull", "reducer": "grm"},
    "vanraden": {"a": "hull", "reducer": "grm", "method": "vanraden"},
    "sparse grm": {"a": "gaps", "reducer": "grm", "minimum": 0.7, "missing": "pairwise"},
}


def entries(result):
    if isinstance(result, kinmul.Table | kinmul.RelationshipMatrix):
        return result[:]
    return result.read()


def fingerprint(result):
    found = entries(result)
    return [*found.shape, hashlib.sha256(np.ascontiguousarray(found).tobytes()).hexdigest()]
