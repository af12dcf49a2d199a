"""Gives kinmul's matrix files to the programs that read them.

It needs a service (KINMUL_URL), and Debian's gemma, plink1.9, r-cran-matrix and r-cran-data.table.
Run it from the repository's root, with `python -m experiments.other_programs.read_matrices`.
"""

import contextlib
import subprocess
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np
import pandas as pd

import kinmul
from tests.genotypes.writers import study, write
from tests.pc_relate.plain import families

PEOPLE, MARKERS = 300, 5000
READ_IN_R = """
write.table(as.matrix(Matrix::readMM("saige.grm.mtx")), "matrix.txt", row.names = FALSE, col.names = FALSE)
ids <- data.table::fread("saige.grm.mtx.sampleIDs.txt", header = FALSE, colClasses = "character")
writeLines(ids[[1]], "ids.txt")
"""


def run(words: str) -> None:
    subprocess.run(words.split(), check=True, capture_output=True)


def cohort(name: str, missing: float) -> Path:
    """Each sample's phenotype is a weighted sum of its genotypes, with noise."""
    data, random = study(PEOPLE, MARKERS), np.random.default_rng(0)
    data = replace(data, calls=families(PEOPLE, MARKERS, missing))
    data = data.take(columns=(data.calls == 1).any(axis=0))
    traits = data.calls % 3 @ random.normal(0, 0.03, len(data.markers)) + random.normal(size=PEOPLE)
    path = write(data, Path(f"{name}.bed"))
    lines = (f"f{iid} {iid} 0 0 1 {trait}\n" for iid, trait in zip(data.samples, traits, strict=True))
    path.with_suffix(".fam").write_text("".join(lines))
    return path


def gemma() -> None:
    kinmul.grm(cohort("whole", 0)).save("ours", format="gemma")
    run("gemma -bfile whole -gk 2 -maf 0 -o own")
    run("gemma -bfile whole -k ours.grm.txt -eigen -o read")
    centring = np.eye(PEOPLE) - 1 / PEOPLE
    values = np.linalg.eigvalsh(centring @ kinmul.grm("whole.bed").to_numpy() @ centring)
    print("GEMMA's eigenvalues of it differ by", np.abs(np.loadtxt("output/read.eigenD.txt") - values).max())
    found = []
    for matrix in "ours.grm.txt", "output/own.sXX.txt":
        run(f"gemma -bfile whole -k {matrix} -lmm 1 -o tested")
        found.append(np.log10(pd.read_csv("output/tested.assoc.txt", sep="\t")["p_wald"]))
    print("its log P correlates with that from its own matrix by", np.corrcoef(found)[0, 1])


def plink_1(path: Path) -> None:
    kinmul.grm(path, missing="pairwise").save("gcta")
    run(f"plink1.9 --memory 1000 --bfile {path.stem} --make-grm-bin --out theirs")
    for ending in "bin", "N.bin":
        ours, theirs = (np.fromfile(f"{name}.grm.{ending}", "<f4") for name in ("gcta", "theirs"))
        print(f"PLINK 1.9's .grm.{ending} differs by", np.abs(ours - theirs).max())
    kept = []
    for name in "gcta", "theirs":
        run(f"plink1.9 --memory 1000 --grm-bin {name} --rel-cutoff 0.3 --out {name}-kept")
        kept.append(Path(f"{name}-kept.grm.id").read_text().splitlines())
    print(f"--rel-cutoff keeps {len(kept[0])} samples; the same from both files: {kept[0] == kept[1]}")


def saiges_readers(path: Path) -> None:
    whole = kinmul.grm(path, missing="pairwise").to_numpy()
    kinmul.grm(path, missing="pairwise", sparse=0.05).save("saige", format="saige")
    Path("read.R").write_text(READ_IN_R)
    run("Rscript read.R")
    print("R's matrix differs by", np.abs(np.loadtxt("matrix.txt") - whole * (whole >= 0.05)).max())
    print("its IDs are right:", Path("ids.txt").read_text().split() == [f"s{row}" for row in range(PEOPLE)])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        gemma()
        plink_1(with_gaps := cohort("gaps", 0.02))
        saiges_readers(with_gaps)
