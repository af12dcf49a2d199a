"""Judges a file of related pairs among the people of biobank.py.

Every planted pair, every pair of the file and some random blocks are counted again, without kinmul's code.
"""

import os
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks import biobank
from benchmarks.biobank import Biobank

BLOCKS, BLOCK = 8, 32
RECOUNTED_BYTES = 1 << 19  # of rows at a time


def judge(bank: Biobank, path: Path, minimum: float, earlier: range, later: range) -> dict[str, Any]:
    """Recounts a .kin0 file of the pairs between two ranges of people, or within one."""
    listed, lines = {}, [line.split("\t") for line in path.read_text().splitlines()[1:]]
    for _, one, _, other, *counts, kinship, _ in lines:
        listed[tuple(sorted(map(biobank.person_of, (one, other))))] = (*map(int, counts), float(kinship))
    planted = {(a, b) for a, b in biobank.planted(later.start, later.stop).tolist() if a in earlier}
    blocks = set()
    for _ in range(BLOCKS):
        rows, columns = (side[(at := random.randrange(len(side))) : at + BLOCK] for side in (earlier, later))
        blocks |= {(min(a, b), max(a, b)) for a in rows for b in columns if a != b}
    pairs, step = sorted({*planted, *listed, *blocks}), max(1, 4 * RECOUNTED_BYTES // bank.markers)
    with ThreadPoolExecutor(min(8, len(os.sched_getaffinity(0)))) as threads:
        parts = (np.array(pairs[at : at + step]).T for at in range(0, len(pairs), step))
        truth = np.concatenate(list(threads.map(lambda part: bank.recount(*part), parts))).tolist()
    due = {pair: counts for pair, counts in zip(pairs, truth, strict=True) if counts[3] >= minimum}
    faults = {
        "missed": len(due.keys() - listed),
        "false": len(listed.keys() - due) + len(lines) - len(listed),
        "miscounted": sum(
            listed[pair][:3] != due[pair][:3] or abs(listed[pair][3] - due[pair][3]) > 1e-6
            for pair in due.keys() & listed
        ),
    }
    return {
        "right": not any(faults.values()),
        "min": minimum,
        "planted": len(planted),
        "planted_below_min": len(planted - due.keys()),
        "found": len(planted & listed.keys()),
        "strangers_above_min": len(due.keys() - planted),
        "recounted": len(pairs),
        **faults,
    }
