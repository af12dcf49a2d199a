"""Makes the archive 5be2bace.tar.xz. Run it in a checkout of that commit, with that checkout's Python:

    PYTHONPATH=. .venv/bin/python PATH/TO/make_prepared.py 5be2bace.tar.xz

`cluster/` is a folder of `kinmul up` that was killed, and `backup/` was made just before. `files/` has the
genotypes that its cohorts came from. `facts.json` names the jobs, and has a fingerprint of each result as
that version saved it.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np
from make import KEPT, anonymous
from prepared import fingerprint

import kinmul
from tests.cluster import KINMUL, Cluster, free_segments
from tests.genotypes.writers import counting_other_alleles, variant_sites, write
from tests.roads import truth

PAIRWISE = {"missing": "pairwise"}


def write_files(folder):
    """A register in three batches, a smaller array, a few genomes, and genomes that were merged."""
    data, random = truth.everybody(), np.random.default_rng(1)
    failed = (
        random.random(data.calls.shape) < np.where(np.arange(truth.PEOPLE) % 20 == 19, 0.2, 0.004)[:, None]
    )
    typed = replace(data, calls=np.where(failed, 3, data.calls))
    snps = [marker.name for marker in data.take(columns=truth.is_snp(data)).markers]

    def on_a_smaller_array(some):
        some, swapped = some.take(columns=np.arange(truth.SITES) % 8 > 0), set(snps[::9])
        markers = [
            each._replace(counted=each.other, other=each.counted) if each.name in swapped else each
            for each in some.markers
        ]
        return replace(counting_other_alleles(some, swapped), markers=markers)

    write(typed.take(slice(80)), folder / "first.bed")
    write(typed.take(slice(80, 120)), folder / "second.bed")
    write(on_a_smaller_array(typed.take(slice(120, None))), folder / "third.bed")
    write(data.take(slice(10, None)), folder / "panel.bed")
    write(variant_sites(data.take(slice(3))), folder / "few.vcf.gz")
    merged = data.take(slice(40))
    write(replace(merged, calls=np.where(merged.calls > 0, merged.calls, 3)), folder / "merged.vcf.gz")


def fill(ada, files):
    ada.upload(files / "first.bed", "register", mind=0.05, **PAIRWISE)
    ada.append("register", files / "second.bed", **PAIRWISE)
    register = ada.append("register", files / "third.bed", align=True, mind=0.05, **PAIRWISE)
    view = register.filter(remove=["s5", "s85"], maf=0.05)
    panel = ada.upload(files / "panel.bed", "panel")
    merged = ada.upload(files / "merged.vcf.gz", "merged", absent="ref")
    return {
        "grown.kin0": kinmul.kinship(register, client=ada, min=0.1, **PAIRWISE),
        "filled.kin0": kinmul.kinship(panel, files / "few.vcf.gz", client=ada, align=True, absent="ref"),
        "aligned.kin0": kinmul.kinship(
            panel, files / "third.bed", client=ada, align=True, maf=0.1, **PAIRWISE
        ),
        "merged.kin0": kinmul.kinship(merged, client=ada),
        "view.grm.bin": kinmul.grm(view, client=ada, **PAIRWISE),
        "panel.eigenvec": kinmul.pca(panel, client=ada, pcs=2, train=[f"s{row}" for row in range(10, 130)]),
        "adjusted.kin0": kinmul.kinship(panel, client=ada, method="pc-relate", min=0.1),
    }


def main(folder, target, fill=fill):
    (cluster := Cluster(folder / "cluster")).dir.mkdir()
    (files := folder / "files").mkdir()
    write_files(files)
    try:
        cluster.start("--workers=3", "--worker-nodes=3")
        ada = cluster.connect(token := cluster.connect().add_user("ada"))
        results = fill(ada, files)
        for job in ada.jobs():
            job.wait(120, archived=True)
        facts = {
            "token": token,
            "jobs": {name: result.outline.job for name, result in results.items()},
            "saved": {name: fingerprint(result, folder / name) for name, result in results.items()},
        }
        (folder / "facts.json").write_text(json.dumps(facts, indent=1))
        config = cluster.dir / "cluster.toml"
        subprocess.run([*KINMUL, "backup", folder / "backup", "--config", config], check=True)
    finally:
        cluster.kill()
        free_segments()
    with tarfile.open(target, "w:xz", preset=9) as archive:
        for pattern in ("facts.json", "files", "backup", *(f"cluster/{each}" for each in KEPT)):
            for path in sorted(folder.glob(pattern)):
                archive.add(path, path.relative_to(folder), filter=anonymous)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="kinmul-") as scratch:
        main(Path(scratch), sys.argv[1])
