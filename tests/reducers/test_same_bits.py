"""Every reducer gives the bits that it always has, whichever instructions the CPU offers.

A lost tile must be recomputed to its recorded hash, perhaps years later and on other hardware.
"""

import json
import os
import subprocess
import sys
from typing import get_args

import numpy as np
from blake3 import blake3

from kinmul.analyses import storage
from kinmul.analyses.above import AboveReducer
from kinmul.analyses.centring import Centring
from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.interface import ExactTile, Kind
from kinmul.analyses.kinds import BY_KIND, OF_SEVERAL_STEPS
from kinmul.analyses.kinship import KinshipReducer
from kinmul.analyses.table import TableReducer
from kinmul.analyses.terms import Rounding, choose_rounding
from kinmul.arithmetic import kernel
from kinmul.check import codings
from kinmul.data.packing import pack

MARKERS = 500
# Each with whether its cohort has missing calls, and the hash of its tile.
CASES = [
    (TableReducer(), False, "6e5967f35786ea65"),
    (AboveReducer(510), False, "03adc87370534d56"),
    (KinshipReducer(), False, "e2bcad258fb060ff"),
    (KinshipReducer(-0.5, within=True), True, "dd0abfa0c793f365"),
    (GrmReducer(), True, "58312edf715f63c9"),
    (GrmReducer(0.05, method="vanraden"), False, "a1943d41eee1b2b7"),
]


def tile_hash(reducer, has_missing, rounding=None):
    noise = np.frombuffer(blake3(b"genotypes").digest(90 * MARKERS), np.uint8).reshape(90, MARKERS)
    calls = noise % (3 + has_missing)
    calls[:2] &= 2  # no heterozygous calls, which makes infinities and NaNs on the way
    products = [
        np.pad(np.array(left)[calls] @ np.array(right)[calls].T, (0, 6)).astype(np.int32)
        for left, right in reducer.codings(has_missing=has_missing)
    ]
    centring, totals = None, ()
    by_marker = (calls[:, :, None] == np.arange(4)).sum(axis=0)
    if reducer.centres(has_missing=has_missing) and not rounding:
        centring = Centring.of(by_marker)
        totals = [centring.totals(pack(calls))] * 2
    elif reducer.has_terms:
        terms = reducer.terms(by_marker)
        rounding, rows = rounding or choose_rounding(terms, ""), [pack(calls), 6]
        sums = [kernel.sum_terms(rows, [rows], [limb]) for limb in rounding.limbs(terms)]
        products = sums + products * has_missing
    counts = (calls[:, :, None] == np.arange(4)).sum(axis=1)
    rows = range(96, 186)
    tile = ExactTile(products, rows, rows, MARKERS, (counts, counts), rounding, centring, totals)
    return blake3(storage.lay_out(reducer.reduce(tile)).tobytes()).hexdigest(8)


def hashes():
    return [tile_hash(reducer, has_missing) for reducer, has_missing, _ in CASES]


def test_every_reducer_gives_its_recorded_bits():
    assert hashes() == [recorded for *_, recorded in CASES]


def test_so_do_the_plans_that_an_earlier_planner_made():
    rounding = Rounding(counts="", fraction_bits=40, limb_bits=23, bounds=(2 * 10**9,) * 2, error=1e-12)
    assert tile_hash(GrmReducer(), True, rounding) == "570d407d314f3236"
    assert tile_hash(GrmReducer(0.05, method="vanraden"), False, rounding) == "e19562be002aaafe"


def test_so_it_does_without_any_of_the_cpus_optional_instructions():
    optional = np.show_config("dicts")["SIMD Extensions"].get("found", [])
    env = os.environ | {"NPY_DISABLE_CPU_FEATURES": " ".join(optional), "OPENBLAS_CORETYPE": "Nehalem"}
    done = subprocess.run(
        [sys.executable, "-m", "tests.reducers.test_same_bits"], env=env, capture_output=True, check=True
    )
    assert json.loads(done.stdout) == [recorded for *_, recorded in CASES]


def test_a_new_reducer_is_listed_and_the_check_asks_for_the_same_products():
    assert set(BY_KIND) == set(get_args(Kind)) - set(OF_SEVERAL_STEPS)
    for reducer, has_missing, _ in CASES:
        centred = reducer.centres(has_missing=has_missing)
        required = codings.required(reducer.kind, has_missing=has_missing, centred=centred)
        assert list(reducer.codings(has_missing=has_missing)) == required


if __name__ == "__main__":
    print(json.dumps(hashes()))
