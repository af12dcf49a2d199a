"""Cohorts made of families, by Mendel's rules."""

import numpy as np

from tests.genotypes.writers import Study, study


class Pedigree:
    """Everybody has two haplotypes, and markers are inherited independently."""

    def __init__(self, markers: int, seed: int = 0, *, rare: bool = False) -> None:
        self.draw = np.random.default_rng(seed)
        low, high = np.log([0.01, 0.5])
        self._frequencies = (
            np.exp(self.draw.uniform(low, high, markers)) if rare else self.draw.uniform(0.05, 0.95, markers)
        )
        self.people: list[np.ndarray] = []

    def founder(self) -> int:
        return self.add(self.draw.random((2, len(self._frequencies))) < self._frequencies)

    def child(self, *parents: int) -> int:
        which = self.draw.random((2, len(self._frequencies))) < 0.5
        return self.add(np.array([np.where(which[n], *self.people[each]) for n, each in enumerate(parents)]))

    def add(self, haplotypes: np.ndarray) -> int:
        self.people.append(haplotypes)
        return len(self.people) - 1

    def family(self, generations: int, most_children: int) -> None:
        """Each child has children with somebody from outside the family."""
        parents = [self.founder()]
        for _ in range(generations):
            couples = [(parent, self.founder()) for parent in parents]
            parents = [
                self.child(*couple)
                for couple in couples
                for _ in range(self.draw.integers(1, most_children + 1))
            ]

    def village(self, size: int, generations: int) -> None:
        """Parents are drawn at random from the generation before, so families overlap without end."""
        parents = [self.founder() for _ in range(size)]
        for _ in range(generations):
            parents = [self.child(*self.draw.choice(parents, 2, replace=False)) for _ in range(size)]

    def study(self) -> Study:
        calls = np.array(self.people).sum(axis=1, dtype=np.uint8)
        return Study(calls, [f"s{row}" for row in range(len(calls))], study(1, calls.shape[1]).markers)


def related_cohort(kind: str, seed: int = 0, markers: int = 6000) -> Study:
    """Two in three of the people, in no order."""
    pedigree = Pedigree(markers, seed)
    if kind == "village":
        pedigree.village(150, 4)
    while len(pedigree.people) < 700:
        pedigree.family(*{"large families": (4, 4), "sibships": (1, 12)}[kind])
    count = len(pedigree.people)
    return pedigree.study().take(pedigree.draw.permutation(count)[: count * 2 // 3])
