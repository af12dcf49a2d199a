"""Makes the archive 359f8457.tar.xz. Run it in a checkout of that commit, with that checkout's Python:

    PYTHONPATH=. .venv/bin/python PATH/TO/make_matrices.py 359f8457.tar.xz

It is laid out as `make_prepared.py` describes, and has what version 0.3.0 was the first to store.
"""

import sys
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from make_prepared import PAIRWISE, main

import kinmul
from tests.roads import truth


def fill(ada, files):
    panel = ada.upload(files / "panel.bed", "panel")
    gaps = ada.upload(files / "first.bed", "gaps", **PAIRWISE)
    both = ada.merge(gaps, files / "second.bed", "both", **PAIRWISE)
    names, random = [marker.name for marker in truth.everybody().markers], np.random.default_rng(2)
    weights = pd.Series(random.uniform(0.5, 2, len(names)), names)
    components = kinmul.pca(gaps, client=ada, pcs=2, **PAIRWISE)
    return {
        "table.npy": kinmul.multiply(panel, client=ada),
        "merged.kin0": kinmul.kinship(both, client=ada, min=0.1, **PAIRWISE),
        "sampled.kin0": kinmul.kinship(panel, client=ada, min=0.1, screen="sampled"),
        "filled.kin0": kinmul.kinship(panel, files / "few.vcf.gz", client=ada, align=True, absent="ref"),
        "plain.grm.bin": kinmul.grm(panel, client=ada),
        "weighted.grm.bin": kinmul.grm(panel, client=ada, weights=weights),
        "vanraden.grm.bin": kinmul.grm(both, client=ada, method="vanraden", **PAIRWISE),
        "mean.grm.bin": kinmul.grm(both, client=ada, method="vanraden", missing="mean", weights=weights),
        "gaps.eigenvec": components,
        "placed.eigenvec": kinmul.project(files / "second.bed", components, client=ada, **PAIRWISE),
    }


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="kinmul-") as scratch:
        main(Path(scratch), sys.argv[1], fill)
