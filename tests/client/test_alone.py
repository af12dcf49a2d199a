"""The client by itself: in a clean environment, with no C compiler, and without what only Unix has."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import kinmul
from kinmul.client.cohorts.upload import WORTH_RESUMING
from tests import matrices
from tests.client.support import write_bed

ROOT = Path(__file__).parents[2]
UV = Path(sys.executable).with_name("uv")
CLIENT = ("cli", "client", "data", "analyses", "protocol", "planning", "arithmetic", "check")
SERVER_PACKAGES = ("ray", "psycopg", "postgres", "pgserver", "patroni", "seaweedfs", "obstore", "fastapi")


def call(*command: object, status: int = 0, **options) -> str:
    done = subprocess.run(
        list(map(str, command)), capture_output=True, text=True, errors="replace", **options
    )
    assert done.returncode == status, done.stdout + done.stderr
    return done.stdout + done.stderr


@pytest.fixture(scope="module")
def installed(tmp_path_factory) -> Path:
    """The folder of programs in a new environment. The packages have the versions that are pinned."""
    source, venv = tmp_path_factory.mktemp("source"), tmp_path_factory.mktemp("venv")
    built = shutil.ignore_patterns("*.so", "*.egg-info", "__pycache__")
    shutil.copytree(ROOT / "src", source / "src", ignore=built)
    for name in ("pyproject.toml", "README.md"):
        shutil.copy(ROOT / name, source)
    call(UV, "venv", "--python", sys.executable, venv)
    pinned, no_compiler = ("--constraint", ROOT / "requirements.txt"), os.environ | {"CC": "/no/compiler"}
    call(UV, "pip", "install", "--compile-bytecode", "--python", venv, *pinned, source, env=no_compiler)
    [packages] = venv.glob("lib/python*/site-packages")
    assert not list((packages / "kinmul").rglob("*.so"))
    shutil.copy(Path(__file__).with_name("without_unix.py"), packages / "without_unix.py")
    (packages / "without_unix.pth").write_text("import without_unix\n")
    return venv / "bin"


def test_it_brings_no_part_of_the_server_and_says_so_when_asked_to_be_one(installed, tmp_path):
    listed = call(UV, "pip", "list", "--python", installed / "python").lower()
    assert "kinmul" in listed and not [name for name in SERVER_PACKAGES if f"\n{name}" in listed]
    assert "make install" in call(installed / "kinmul", "up", "--dir", tmp_path / "cluster", status=1)


def test_the_hiding_works(installed):
    for code in ("import fcntl", "import os; os.sched_getaffinity", "from signal import SIGKILL"):
        call(installed / "python", "-c", code)
        call(installed / "python", "-c", f"__package__ = 'kinmul'; {code}", status=1)


def test_it_does_a_days_work(installed, cluster, tmp_path):
    def run(*arguments: object) -> str:
        env = cluster.env | {"XDG_CACHE_HOME": str(tmp_path), "PYTHONIOENCODING": "cp1252"}
        return call(installed / "kinmul", *arguments, env=env, cwd=tmp_path)

    york = matrices.cohort(60, 90, seed=1)
    write_bed(tmp_path / "york.bed", york)
    np.save(tmp_path / "tall.npy", matrices.cohort(4096 * WORTH_RESUMING, 8, seed=2))
    assert "multiply" in run("--help")
    run("upload", "tall.npy")
    run("multiply", "york.bed", "--out", "table.npy")
    assert np.array_equal(np.load(tmp_path / "table.npy"), matrices.product(york, york))
    run("multiply", "york.bed", "--out", "table.zarr")
    run("verify", "table.zarr", "york.bed")
    run("kinship", "york.bed", "--out", "pairs.kin0")
    assert len((tmp_path / "pairs.kin0").read_text().splitlines()) == 1 + 60 * 59 // 2
    run("grm", "york.bed", "--out", "york")
    assert (tmp_path / "york.grm.bin").stat().st_size == 4 * 60 * 61 // 2


def test_no_path_through_it_calls_what_windows_lacks():
    """mypy also sees the code that no test here runs. What Linux and Windows both have, macOS has too."""
    modules = [f"src/kinmul/{name}" for name in (*CLIENT, "net/policy.py", "config.py", "disks.py")]
    options = "--platform", "win32", "--follow-imports", "silent", "--cache-dir", ".mypy_cache/win32"
    call(sys.executable, "-m", "mypy", *options, *modules, cwd=ROOT)


def test_the_reference_is_built_and_covers_the_public_names(tmp_path):
    said = call("make", "--assume-old=install", "docs", f"DOCS={tmp_path}", cwd=ROOT)
    assert "Warn" not in said
    page = (tmp_path / "kinmul.html").read_text()
    assert [name for name in (*kinmul.__all__, "Table.provenance") if f'id="{name}"' not in page] == []
    assert "<strong>timeout:</strong>" in page
