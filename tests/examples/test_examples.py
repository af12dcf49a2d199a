import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import psutil
import pytest
import zarr

from tests import matrices, needs
from tests.client.support import write_bed

EXAMPLES = Path(__file__).parents[2] / "examples"
COHORTS = {
    "hull": matrices.cohort(25, 300, 1),
    "leeds": matrices.cohort(40, 300, 2),
    "york": matrices.cohort(70, 300, 3),
}
R_PACKAGES = "r-base-core r-cran-httr r-cran-jsonlite r-cran-digest r-cran-rcpp libblosc-dev g++"
R_NEEDS = 'for (p in c("httr", "jsonlite", "digest", "Rcpp")) loadNamespace(p)'
# The limit on a file's size begins only with the table, since the compiler needs room before that.
R_FULL_DISK = """write.table <- function(...) {
  system(paste("prlimit --fsize=10 --pid", Sys.getpid()))
  utils::write.table(...)
}
"""


def run(command, folder, env):
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    env = os.environ | env | {"PATH": path, "XDG_CACHE_HOME": str(folder / "cache")}
    done = subprocess.run(command, cwd=folder, env=env, capture_output=True, text=True, timeout=350)
    assert done.returncode == 0, done.stderr
    return done.stdout


def has_r():
    tools = shutil.which("Rscript") and shutil.which("g++") and Path("/usr/include/blosc.h").exists()
    return tools and subprocess.run(["Rscript", "-e", R_NEEDS], capture_output=True).returncode == 0


@pytest.fixture
def data(tmp_path):
    (tmp_path / "data").mkdir()
    return {name: write_bed(tmp_path / "data" / f"{name}.bed", calls) for name, calls in COHORTS.items()}


def with_missing_calls(name, path):
    """Writes the cohort again with some calls blanked, and returns all cohorts as a product sees them."""
    blank = np.random.default_rng(0).random(COHORTS[name].shape) < 0.05
    write_bed(path, np.where(blank, -127, COHORTS[name].astype(np.int8)))
    return COHORTS | {name: COHORTS[name] * ~blank}


def test_the_demo_works_and_leaves_nothing_running(tmp_path):
    shown = run([sys.executable, EXAMPLES / "demo.py"], tmp_path, {"DEMO_UNDER_TEST": str(tmp_path)})
    assert "entries equal numpy's" in shown
    environments = (process.info["environ"] or {} for process in psutil.process_iter(["environ"]))
    assert not any(env.get("DEMO_UNDER_TEST") == str(tmp_path) for env in environments)


def test_the_python_example_finds_the_largest_entry(cluster, data, tmp_path):
    shown = run([sys.executable, EXAMPLES / "related.py", data["york"], data["leeds"]], tmp_path, cluster.env)
    expected = matrices.product(COHORTS["york"], COHORTS["leeds"])
    row, column = np.unravel_index(expected.argmax(), expected.shape)
    assert shown.split() == [f"york{row}", f"leeds{column}", str(expected.max())]


def test_the_r_example_reads_a_table_over_http(cluster, data, tmp_path):
    if not has_r():
        pytest.skip(needs.packages(R_PACKAGES))
    cohorts = with_missing_calls("york", data["york"])
    for name, path in data.items():
        cluster.connect().upload(path, name, missing="pairwise")
    for a, b in [("york", "hull"), ("hull", "york"), ("leeds", "leeds")]:  # plain, transposed, symmetric
        run(["Rscript", EXAMPLES / "multiply.R", a, b, "table.tsv"], tmp_path, cluster.env)
        cells = np.loadtxt(tmp_path / "table.tsv", str, delimiter="\t")
        assert (cells[1, 0], cells[0, 1]) == (f"{a}0", f"{b}0")
        assert np.array_equal(cells[1:, 1:].astype(int), matrices.product(cohorts[a], cohorts[b]))


def test_the_r_example_keeps_the_samples_apart_in_any_locale(cluster, tmp_path):
    if not has_r():
        pytest.skip(needs.packages(R_PACKAGES))
    calls = COHORTS["hull"][:3]
    path = write_bed(tmp_path / "a.bed", calls)
    path.with_suffix(".fam").write_text("f1 1 0 0 0 -9\nf2 1 0 0 0 -9\nf2 José 0 0 0 -9\n", "utf-8")
    cohorts = [cluster.connect().upload(each).id for each in (path, calls)]
    run(["Rscript", EXAMPLES / "multiply.R", *cohorts, "table.tsv"], tmp_path, cluster.env | {"LC_ALL": "C"})
    cells = np.loadtxt(tmp_path / "table.tsv", str, delimiter="\t", encoding="utf-8")
    assert cells[1:, 0].tolist() == ["f1:1", "f2:1", "f2:José"]
    assert np.array_equal(cells[1:, 1:].astype(int), matrices.product(calls, calls))


def test_the_r_example_keeps_the_earlier_table_if_the_disk_is_full(cluster, tmp_path):
    if not has_r():
        pytest.skip(needs.packages(R_PACKAGES))
    small = cluster.connect().upload(COHORTS["hull"][:3]).id  # its table is written only on closing the file
    (tmp_path / "table.tsv").write_text("earlier")
    (profile := tmp_path / "profile.R").write_text(R_FULL_DISK)
    command = ["sh", "-c", 'trap "" XFSZ; exec Rscript "$@"', "sh", EXAMPLES / "multiply.R", small, small]
    with pytest.raises(AssertionError, match="closing connection"):
        run([*command, "table.tsv"], tmp_path, cluster.env | {"R_PROFILE_USER": str(profile)})
    assert (tmp_path / "table.tsv").read_text() == "earlier"


@needs.program("snakemake")
def test_the_snakemake_example_makes_and_verifies_every_table(cluster, data, tmp_path):
    cohorts = with_missing_calls("york", data["york"])
    run(["snakemake", "--cores", "2", "--snakefile", EXAMPLES / "Snakefile"], tmp_path, cluster.env)
    assert len(list(tmp_path.glob("tables/*/*.verified.json"))) == 3
    table = zarr.open(tmp_path / "tables/hull/york.zarr")
    assert np.array_equal(table[:], matrices.product(cohorts["hull"], cohorts["york"]))


@needs.program("snakemake")
def test_the_snakemake_example_makes_a_table_again_after_a_sample_swap_is_corrected(cluster, data, tmp_path):
    data["hull"].unlink()
    command = ["snakemake", "--cores", "2", "--snakefile", EXAMPLES / "Snakefile"]
    run(command, tmp_path, cluster.env)
    fam = data["york"].with_suffix(".fam")
    first, second, *others = fam.read_text().splitlines(keepends=True)
    fam.write_text("".join([second, first, *others]))
    run(command, tmp_path, cluster.env)
    assert zarr.open(tmp_path / "tables/leeds/york.zarr").attrs["column_samples"][:2] == ["york1", "york0"]
