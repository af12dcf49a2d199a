"""The guide and the files in deploy/ keep up with the commands."""

import os
import shlex
import signal
import sys
from pathlib import Path

import msgspec
import psutil

from kinmul.config import Config
from kinmul.ledger.records import members
from tests.cluster import kill_tree, running, signal_all, tree, wait_until

ROOT = Path(__file__).parents[2]
COMMAND = Path(sys.executable).with_name("kinmul")


def test_the_guide_explains_every_setting():
    guide = (ROOT / "docs/operating.md").read_text()
    sections = [
        field for field in msgspec.structs.fields(Config) if isinstance(field.default, msgspec.Struct)
    ]
    settings = [f"{section.name}.{key}" for section in sections for key in section.default.__struct_fields__]
    assert settings
    assert [setting for setting in settings if f"`{setting}`" not in guide] == []


def test_the_unit_and_the_slurm_script_each_add_a_worker_that_leaves_on_sigterm(tmp_path):
    """Neither systemd nor Slurm runs here: this takes the unit's command, and stands in for srun."""
    (tmp_path / "srun").write_text('#!/bin/sh\nwhile [ "$1" != bash ]; do shift; done\nexec "$@"\n')
    (tmp_path / "srun").chmod(0o755)
    slurm = {
        "SLURM_CPUS_PER_TASK": "1",
        "SLURM_MEM_PER_CPU": "1000",
        "SLURM_JOB_ID": "7",
        "SLURM_PROCID": "0",
    }
    env = {**os.environ, **slurm, "PATH": f"{tmp_path}:{os.environ['PATH']}", "TMPDIR": str(tmp_path)}
    with running(workers=0) as cluster:
        config = cluster.dir / "cluster.pool.toml"
        unit = (ROOT / "deploy/kinmul@.service").read_text().partition("ExecStart=")[2].splitlines()[0]
        here = {
            "/opt/kinmul/.venv/bin/kinmul": COMMAND,
            "/etc/kinmul/cluster.toml": config,
            "/var/lib/kinmul/%i": tmp_path / "worker",
            "%i": "worker",
            "$OPTIONS": "--set=worker.cores=2",
        }
        workers = [
            psutil.Popen([here.get(word, word) for word in shlex.split(unit)]),
            psutil.Popen(["bash", ROOT / "deploy/workers.sbatch", COMMAND, config], env=env),
        ]
        try:
            wait_until(lambda: list(cluster.states().values()) == ["live"] * 2, "both workers")
            assert {member.cores for member in members.registered(cluster.config)} == {1, 2}
            workers[0].terminate()
            signal_all(tree(workers[1])[::-1], signal.SIGTERM)  # scancel signals every process of the job
            assert [worker.wait(60) for worker in workers] == [0, 0]
            wait_until(lambda: members.registered(cluster.config) == [], "the ledger to forget them")
            assert [path for path in tmp_path.glob("kinmul-*") if path.is_dir()] == []
        finally:
            for worker in workers:
                kill_tree(worker)
