"""The service and the main job, installed as a package and run far from this checkout."""

import shutil
import sys

import numpy as np
import pytest

import tests.cluster
from kinmul.builds import this_build
from tests import matrices
from tests.client.test_alone import ROOT, UV, call


def wheel(source):
    call(UV, "build", source)  # by way of a source archive, so that must be complete too
    [built] = source.glob("dist/*.whl")
    return built.as_uri()


def git_url(source):
    author = ["-c", "user.name=test", "-c", "user.email=test@example.org"]
    for words in (["init"], ["add", "."], [*author, "commit", "--message", "all"]):
        call("git", *words, cwd=source)
    return f"git+{source.as_uri()}"


@pytest.mark.parametrize("packaged", [wheel, git_url])
def test_the_main_job_runs(packaged, tmp_path, monkeypatch):
    source, venv = tmp_path / "source", tmp_path / "venv"
    built = shutil.ignore_patterns("*.so", "*.egg-info", "__pycache__")
    shutil.copytree(ROOT / "src", source / "src", ignore=built)
    for name in ("pyproject.toml", "README.md"):
        shutil.copy(ROOT / name, source)
    monkeypatch.chdir(tmp_path)
    call(UV, "venv", "--python", sys.executable, venv)
    wanted = "--constraint", ROOT / "requirements.txt", f"kinmul[server] @ {packaged(source)}"
    call(UV, "pip", "install", "--python", venv, *wanted)
    shutil.rmtree(source)
    [package] = venv.glob("lib/*/site-packages/kinmul")
    assert len(list(package.rglob("*.so"))) == (ROOT / "pyproject.toml").read_text().count("ext-modules]]")
    command = venv / "bin/kinmul"
    assert call(command, "--version").strip() == this_build()
    np.save("a.npy", a := matrices.cohort(300, 2000, 1))
    np.save("b.npy", b := matrices.cohort(200, 2000, 2))
    monkeypatch.setattr(tests.cluster, "KINMUL", [str(command)])
    with tests.cluster.running(workers=3) as cluster:
        assert all(str(node.argv[0]).startswith(str(venv)) for node in cluster.nodes)
        call(command, "multiply", "a.npy", "b.npy", "--out", "table.npy", env=cluster.env)
    assert np.array_equal(np.load("table.npy"), matrices.product(a, b))
