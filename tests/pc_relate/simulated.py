"""Random cohorts whose true kinships and ancestries are known.

A cohort has up to five populations of 1 to 400 people. Some are inbred or very diverse, and some have admixed
people or hybrids. A few of each have a child and a grandchild, so that lost relatives show.
"""

from dataclasses import dataclass

import numpy as np

KINDS = "plain", "arrays", "linked"
BLOCK, PIECE = 10, 50  # markers that are in linkage disequilibrium, and that are inherited together


@dataclass
class Cohort:
    calls: np.ndarray  # 3 is missing
    shares: np.ndarray  # (samples, populations): each sample's true ancestry
    frequencies: np.ndarray  # (populations, markers)
    kinship: np.ndarray


@dataclass
class Person:
    gametes: tuple
    shares: np.ndarray
    parents: tuple = ()
    inbreeding: float = 0
    typed: bool = True


class Pedigree:
    def __init__(self, rng, frequencies, *, linked):
        self.rng, self.frequencies, self.linked = rng, frequencies.astype("f"), linked
        self.people = []

    def founder(self, maternal, paternal, inbreeding=0.0, *, typed=True):
        """Takes each gamete's shares of the populations, and returns the new person's number."""
        one, other = self._gamete(maternal), self._gamete(paternal)
        other = np.where(self._uniform(PIECE) < inbreeding, one, other)
        return self._add(Person((one, other), (maternal + paternal) / 2, (), inbreeding, typed))

    def child(self, mother, *, typed=True):
        """The father is a stranger of her ancestry, who is not in the cohort."""
        shares = self.people[mother].shares
        parents = mother, self.founder(shares, shares, typed=False)
        gametes = [np.where(self._uniform(PIECE) < 0.5, *self.people[each].gametes) for each in parents]
        return self._add(Person(tuple(gametes), shares, parents, typed=typed))

    def cohort(self):
        kinship = np.zeros((len(self.people),) * 2)
        for row, person in enumerate(self.people):
            if person.parents:
                kinship[row, :row] = kinship[:row, row] = kinship[list(person.parents), :row].mean(axis=0)
            kinship[row, row] = (1 + person.inbreeding) / 2
        rows = [row for row, person in enumerate(self.people) if person.typed]
        calls = np.array([sum(self.people[row].gametes) for row in rows], np.uint8)
        shares = np.array([self.people[row].shares for row in rows])
        return Cohort(calls, shares, self.frequencies, kinship[np.ix_(rows, rows)])

    def _add(self, person):
        self.people.append(person)
        return len(self.people) - 1

    def _gamete(self, shares):
        draws = self._uniform(1)
        if self.linked:
            draws = np.where(self._uniform(1) < 0.7, self._uniform(BLOCK), draws)
        return (draws < shares.astype("f") @ self.frequencies).astype(np.uint8)

    def _uniform(self, run):
        """A number for each marker. With linkage, so many neighbours have the same."""
        run = run if self.linked else 1
        return self.rng.random(self.frequencies.shape[1] // run, "f").repeat(run)


def cohort(kind, seed):
    """With "arrays", some people have only 5% to 60% of the markers."""
    rng = np.random.default_rng([seed, KINDS.index(kind)])
    pedigree = Pedigree(rng, _frequencies(rng), linked=kind == "linked")
    for members in _groups(rng, pedigree):
        for mother in rng.permutation(members)[: min(1 + len(members) // 20, 4)].tolist():
            pedigree.child(mother)
            pedigree.child(pedigree.child(mother, typed=False))
    made = pedigree.cohort()
    samples, markers = made.calls.shape
    missing = rng.choice([0, 0.005, 0.02, 0.2]) * rng.choice([1, 1, 1, 3], (samples, 1))
    made.calls[rng.random(made.calls.shape, "f") < missing] = 3
    if kind == "arrays":
        of_one_population = made.shares[:, rng.integers(len(made.frequencies))] > 0.5
        among = of_one_population if rng.random() < 0.6 else True
        on_it = among & (rng.random(samples) < rng.choice([0.3, 0.6, 0.9, 1.0]))
        made.calls[np.ix_(on_it, rng.random(markers) > rng.choice([0.05, 0.15, 0.3, 0.6]))] = 3
    return made


def _frequencies(rng):
    markers, count = rng.choice([10_000, 20_000, 30_000]), rng.integers(1, 6)
    base = np.exp(rng.uniform(np.log(rng.choice([0.01, 0.05])), np.log(0.95), markers))
    rows = []
    for nth in range(count):
        start = np.clip(rows[rng.integers(nth)], 1e-4, 1 - 1e-4) if nth and rng.random() < 0.4 else base
        size = 1 / rng.choice([0.005, 0.02, 0.05, 0.1, 0.15, 0.25]) - 1  # of which these are the Fst
        rows.append(rng.beta(start * size, (1 - start) * size))
    frequencies = np.array(rows)
    if count > 1 and rng.random() < 0.35:  # the last population has many alleles that the others lack
        own = rng.random(markers) < rng.uniform(0.1, 0.4)
        frequencies[:, own], frequencies[-1, own] = rng.choice([0, 0.005]), rng.beta(1.5, 8, own.sum())
    return frequencies


def _groups(rng, pedigree):
    def some(least, most):
        return range(int(np.exp(rng.uniform(np.log(least), np.log(most)))))

    home, *others = np.eye(len(pedigree.frequencies))
    groups = [[pedigree.founder(home, home) for _ in some(20, 400)]]
    for abroad in others:
        inbreeding = rng.choice([0, 0, 0, 0.1, 0.4, 1.0])
        groups.append([pedigree.founder(abroad, abroad, inbreeding) for _ in some(1, 80)])
        mixing = rng.random()
        if mixing < 0.12:
            groups.append([pedigree.founder(home, abroad) for _ in some(1, 40)])
        elif mixing < 0.4:
            mixes = [home + (abroad - home) * rng.uniform(0.1, 0.9) for _ in some(1, 40)]
            groups.append([pedigree.founder(each, each) for each in mixes])
    return groups
