"""How `kinmul up` and `kinmul node worker` divide a machine."""

import pytest

from kinmul.config import GIB, Node, WorkerSettings
from kinmul.ops import configure, sizing
from kinmul.ops.nodes import node
from kinmul.ops.sizing import Machine
from kinmul.planning import planner
from kinmul.planning.plan import Request
from tests.scheduling.examples import cohort, pool

UNSET = WorkerSettings()
CORES = 2, 3, 4, 8, 9, 16, 32, 33, 48, 64, 96, 128, 192


def machine(cores, gib_per_core=4, disk_gib=4000):
    return Machine(cores, int(cores * gib_per_core * GIB), disk_gib * GIB)


@pytest.mark.parametrize("cores", CORES)
def test_a_whole_cluster_uses_every_core_and_can_lose_two_workers(cores):
    workers = sizing.workers_of_cluster(here := machine(cores), UNSET)
    share = sizing.share_in_cluster(here, workers, 4)
    assert share.cores <= sizing.CORES_PER_WORKER and share.cores * workers == pytest.approx(cores)
    assert share.memory_bytes * workers < 0.8 * here.memory_bytes
    views = pool(workers, share.cores, workers // 4, share.memory_bytes)
    plan = planner.plan(Request(a=cohort(100_000), b=cohort(100_000, name="b")), views)
    assert plan.slots == workers and plan.workers - plan.needed >= 2


@pytest.mark.parametrize("cores", CORES)
def test_a_node_uses_every_core_and_leaves_memory_for_a_store(cores):
    workers = sizing.workers_of_node(here := machine(cores), UNSET)
    share = sizing.share_in_node(here, workers, UNSET)
    assert workers == -(-cores // 8) and share.cores * workers == pytest.approx(cores)
    assert share.memory_bytes == int(2 * GIB * share.cores)
    assert share.memory_bytes * workers < 0.6 * here.memory_bytes
    assert (share.cache_bytes, share.tile_bytes) == (UNSET.cache_bytes, UNSET.tile_bytes)


def test_with_little_memory_there_are_fewer_workers_and_not_smaller_ones():
    here = machine(192, gib_per_core=1 / 8)
    assert (sizing.workers_of_cluster(here, UNSET), sizing.workers_of_node(here, UNSET)) == (6, 6)
    assert 2 * GIB <= sizing.share_in_node(here, 6, UNSET).memory_bytes < 0.1 * here.memory_bytes
    assert sizing.share_in_cluster(here, 6, 4).memory_bytes >= 2 * GIB
    tiny = machine(2, gib_per_core=1)
    assert (sizing.workers_of_cluster(tiny, UNSET), sizing.workers_of_node(tiny, UNSET)) == (4, 1)
    assert sizing.share_in_node(tiny, 1, UNSET).memory_bytes < GIB


@pytest.mark.parametrize("given", [WorkerSettings(cores=8), WorkerSettings(memory_bytes=24 * GIB)])
def test_a_limit_that_the_operator_gave_is_not_multiplied(given):
    here = machine(96)
    assert sizing.workers_of_node(here, given) == 1
    assert sizing.workers_of_cluster(here, given) == 4
    share = sizing.share_in_node(here, 1, given)
    assert (share.cores, share.memory_bytes) == ((8, 16 * GIB) if given.cores else (96, 24 * GIB))


def test_workers_divide_a_small_disk_unless_told_otherwise():
    share = sizing.share_in_node(machine(96, disk_gib=50), 12, UNSET)
    assert 39 * GIB < 12 * (share.cache_bytes + share.tile_bytes) <= 40 * GIB
    told = sizing.share_in_node(machine(96, disk_gib=50), 12, WorkerSettings(cache_bytes=30 * GIB))
    assert told.cache_bytes == 30 * GIB


def test_a_node_that_had_one_worker_keeps_its_name(tmp_path, monkeypatch):
    """Or an upgrade would end its quarantine."""
    monkeypatch.setattr(Machine, "here", lambda _: machine(96))
    config = configure.fresh([Node(name="head-0", role="head", host="127.0.0.1", port=7100)])

    def names():
        return node.identify(
            config, "worker", tmp_path, name="w", host=None, port=None, workers=None
        ).worker_names

    assert len(names()) == 12
    (tmp_path / "w" / "tiles").mkdir(parents=True)
    assert names() == ["w"]


V1_LINES = "4:memory:/slurm/job_7/step_0\n2:cpu,cpuacct:/slurm/job_7/step_0\n0::/\n"
NO_V1_LIMIT = {"cpu/cpu.cfs_quota_us": -1, "memory/memory.limit_in_bytes": 9223372036854771712}


@pytest.mark.parametrize(
    ("lines", "files"),
    [
        ("0::/\n", {"cpu.max": "50000 100000", "memory.max": GIB}),
        (
            "0::/system.slice/kinmul.service\n",
            {
                "system.slice/kinmul.service/cpu.max": "50000 100000",
                "system.slice/kinmul.service/memory.max": "max",
                "system.slice/cpu.max": "max 100000",
                "system.slice/memory.max": GIB,
            },
        ),
        (V1_LINES, {"cpu/cpu.cfs_quota_us": 50_000, "memory/memory.limit_in_bytes": GIB}),
        (
            V1_LINES,
            NO_V1_LIMIT
            | {
                "cpu/slurm/job_7/cpu.cfs_quota_us": 50_000,
                "cpu/slurm/job_7/cpu.cfs_period_us": 100_000,
                "memory/slurm/job_7/memory.limit_in_bytes": GIB,
                "memory/slurm/job_7/step_0/memory.limit_in_bytes": 2 * GIB,
            },
        ),
    ],
    ids=["v2 container", "v2 unit", "v1 container", "v1 job"],
)
def test_the_least_limit_of_any_cgroup_above_the_process_counts(tmp_path, monkeypatch, lines, files):
    for name, value in ({"cpu/cpu.cfs_period_us": 100_000, "own": lines.strip()} | files).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(f"{value}\n")
    monkeypatch.setattr(sizing, "CGROUPS", tmp_path)
    monkeypatch.setattr(sizing, "OWN_CGROUPS", tmp_path / "own")
    found = Machine.here(tmp_path)
    assert (found.cores, found.memory_bytes) == (0.5, GIB)
