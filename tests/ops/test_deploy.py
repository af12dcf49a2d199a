"""The guide and the files in deploy/ keep up with the commands."""

import os
import shlex
import signal
import sys
import time
from pathlib import Path

import msgspec
import numpy as np
import psutil
import pytest

from kinmul.config import MIB, Config
from kinmul.ledger.records import members
from kinmul.ops.configure import fresh, with_settings
from tests import matrices
from tests.archive.support import done_but_unarchived
from tests.cluster import kill_tree, running, signal_all, tree, wait_until

ROOT = Path(__file__).parents[2]
COMMAND = Path(sys.executable).with_name("kinmul")


def test_the_guide_explains_every_setting():
    guide = (ROOT / "docs/settings.md").read_text()
    sections = [
        field for field in msgspec.structs.fields(Config) if isinstance(field.default, msgspec.Struct)
    ]
    settings = [f"{section.name}.{key}" for section in sections for key in section.default.__struct_fields__]
    assert settings
    assert [setting for setting in settings if f"`{setting}`" not in guide] == []


def stand_in(program, script):
    if not program.exists():
        program.write_text(f"#!/bin/sh\n{script}\n")
        program.chmod(0o755)


def slurm_task(tmp_path, config, number=0, command=COMMAND, scratch="25G", **variables):
    """Runs the script as Slurm would, with stand-ins for srun and squeue."""
    stand_in(tmp_path / "srun", 'while [ "$1" != bash ]; do shift; done; exec "$@"')
    stand_in(tmp_path / "squeue", f"echo {scratch}")
    slurm = {"CPUS_PER_TASK": 1, "JOB_ID": 7, "PROCID": number, **(variables or {"MEM_PER_CPU": 1000})}
    env = {**os.environ, "PATH": f"{tmp_path}:{os.environ['PATH']}", "TMPDIR": str(tmp_path)}
    env |= {f"SLURM_{name}": str(value) for name, value in slurm.items()}
    return psutil.Popen(["bash", ROOT / "deploy/workers.sbatch", command, config], env=env)


@pytest.mark.parametrize(
    ("memory", "memory_mib"), [({"MEM_PER_CPU": 1000}, 2000), ({"MEM_PER_NODE": 12000}, 3000)]
)
@pytest.mark.parametrize(("scratch", "scratch_mib"), [("25G", 25 * 1024), ("1500M", 1500), ("0", 25 * 1024)])
def test_the_tasks_on_a_machine_share_what_the_job_has_asked_for(
    tmp_path, memory, memory_mib, scratch, scratch_mib
):
    stand_in(command := tmp_path / "node", f'echo "$@" > {tmp_path}/words')
    task = slurm_task(tmp_path, "pool.toml", 0, command, scratch, CPUS_PER_TASK=2, CPUS_ON_NODE=8, **memory)
    assert task.wait(60) == 0
    words = (tmp_path / "words").read_text().split()
    worker = with_settings(fresh([]), [word for word in words if word.startswith("worker.")]).worker
    assert worker.cores == 2 and 0.5 < worker.memory_bytes / (memory_mib * MIB) < 0.8
    assert 0.8 < 4 * (worker.cache_bytes + worker.tile_bytes) / (scratch_mib * MIB) < 1


def test_the_unit_and_the_slurm_script_each_add_a_worker_that_leaves_on_sigterm(tmp_path):
    """Neither systemd nor Slurm runs here: this takes the unit's command, and stands in for srun."""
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
            slurm_task(tmp_path, config),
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


@pytest.mark.parametrize("head", ["stays", "dies"])
def test_a_preempted_allocation_archives_its_tiles_before_its_folders_go(tmp_path, head):
    """N321: every process is signalled, twice, and the store is slow. No worker is left to compute again."""
    with running(workers=0) as cluster:
        [store] = cluster.role("store")
        tasks = [slurm_task(tmp_path, cluster.dir / "cluster.pool.toml", number) for number in range(2)]
        try:
            wait_until(lambda: list(cluster.states().values()) == ["live"] * 2, "both workers")
            client, calls = cluster.connect(), matrices.cohort(300, 400, 1)
            cohort = client.upload(calls)
            client.submit(cohort).wait(120, archived=True)  # fills the caches
            store.freeze()
            try:
                job = done_but_unarchived(cluster, cohort, cohort)
                if head == "dies":
                    cluster["head-0"].kill()
                for _ in range(2):
                    signal_all([process for task in tasks for process in tree(task)[::-1]], signal.SIGTERM)
                    time.sleep(3)
            finally:
                store.thaw()
            assert [task.wait(60) for task in tasks] == [0, 0]
        finally:
            for task in tasks:
                kill_tree(task)
        assert [path for path in tmp_path.glob("kinmul-*") if path.is_dir()] == []
        assert np.array_equal(job.result(60, archived=True)[:], matrices.product(calls, calls))
