"""Compares the errors of PC-Relate's searches for ancestry, on the tests' random cohorts.

    OPENBLAS_NUM_THREADS=1 python -m experiments.pc_relate.error_rates FIRST_SEED COUNT [PROCESSES]

It takes COUNT cohorts of each kind, at about a second each. journal/what-pc-relate-takes-for-ancestry.md has
the results.
"""

import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from kinmul.analyses.steps.ancestry import VERSION
from tests.pc_relate import rates, simulated

VERSIONS = 4, VERSION


def errors(kind: str, seed: int) -> list[Counter[str]]:
    cohort = simulated.cohort(kind, seed)
    return [rates.errors(cohort, version) for version in VERSIONS]


def main(first: int, count: int, processes: int = 4) -> None:
    with ProcessPoolExecutor(processes) as pool:
        for kind in simulated.KINDS:
            totals = [Counter[str]() for _ in VERSIONS]
            for of_one_cohort in pool.map(partial(errors, kind), range(first, first + count)):
                for total, counts in zip(totals, of_one_cohort, strict=True):
                    total.update(counts)
            print(f"\n{kind:26}", *(f"{f'version {each}':>11}" for each in VERSIONS))
            for name in sorted(set().union(*totals)):
                print(f"{name:26}", *(f"{total[name]:11,}" for total in totals), flush=True)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
