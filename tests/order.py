"""A pytest plugin that decides when each file runs, and in which of xdist's processes.

A cluster mostly waits for timers, but needs its cores at once when they run out. So only `--clusters`
processes take any file. The others take only files that compute, each of which needs one core.
"""

from pathlib import Path

import pytest
from xdist.scheduler import LoadFileScheduling
from xdist.workermanage import WorkerController

TESTS = Path(__file__).parent

# Paths under tests/, or their beginnings. These start first, or the run would end with one of them alone.
# `make test` prints each file's time.
LONGEST = (
    "store/test_catching_up.py",
    "test_safeguards.py",
    "check/test_mutants.py",
    "store/test_operating.py",
    "ops/postgres_ha/test_busy.py",
    "store/test_passing_faults.py",
    "ops/test_rejoining.py",
    "history/test_half_alive_replicated.py",
    "history/test_power_cut.py",
    "store/test_all_but_one.py",
    "store/test_two_of_three.py",
    "ops/postgres_ha/test_four_nodes.py",
    "store/test_successive_faults.py",
    "history/test_half_alive_single.py",
    "store/test_late_requests.py",
    "worker/test_drills.py",
    "archive/test_waiting.py",
    "coordinator/test_changing_pool.py",
    "engine/test_own_ray.py",
    "ops/postgres_ha/test_old_disks.py",
    "store/test_room.py",
    "history/test_replicated.py",
    "history/test_whole_machines.py",
    "history/test_last_changes.py",
    "history/test_lost_tiles.py",
    "roads/",
    "steps/test_job.py",
    "ceph/test_history.py",
    "api/test_fuzzing.py",
    "pc_relate/test_job.py",
    "deploy/test_installing.py",
    "ops/test_standby_head.py",
    "history/test_unarchived.py",
    "archive/test_surviving.py",
    "ceph/test_rgw.py",
    "api/test_erasure.py",
    "coordinator/test_last_machine.py",
    "coordinator/test_carrying_on.py",
    "history/test_single.py",
    "examples/",
    "upgrade/",
    "store/",
    "worker/",
    "ops/",
    "backup/",
    "growing/",
    "gateway/",
    "folder/test_conversion.py",
    "ledger/test_long_history.py",
    "steps/",
    "kernel/",
    "scheduling/test_simulated.py",
    "scheduling/",
)
COMPUTING = (
    "budgets/",
    "check/",
    "coding/",
    "genotypes/",
    "integrity/test_every_election.py",
    "integrity/test_every_order.py",
    "integrity/test_four_ledgers.py",
    "integrity/test_two_ledgers.py",
    "kernel/",
    "planning/",
    "scheduling/",
    "steps/test_pca.py",
    "steps/test_thin.py",
    "store/test_every_cut.py",
    "test_safeguards.py",
)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--clusters", type=int, help="With -n: further processes take only files that compute.")


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    starts = [f"{TESTS}/{name}" for name in LONGEST] + [""]
    items.sort(
        key=lambda item: next(at for at, start in enumerate(starts) if str(item.path).startswith(start))
    )


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_make_scheduler(config: pytest.Config, log) -> LoadFileScheduling | None:
    return LimitedClusters(config, log) if config.option.clusters else None


class LimitedClusters(LoadFileScheduling):
    def __init__(self, config: pytest.Config, log) -> None:
        super().__init__(config, log)
        self._with_clusters: set[WorkerController] = set()

    def _assign_work_unit(self, node: WorkerController) -> None:
        """Files that compute are left to the other processes for as long as there is anything else to do."""
        self._with_clusters.intersection_update(self.nodes)  # one may have crashed
        if len(self._with_clusters) < self.config.option.clusters:
            self._with_clusters.add(node)
        only_computes = node not in self._with_clusters
        if file := next((file for file in self.workqueue if _computes(file) == only_computes), None):
            self.workqueue.move_to_end(file, last=False)
        if only_computes and not file:
            node.shutdown()
        else:
            super()._assign_work_unit(node)


def _computes(file: str) -> bool:
    return file.removeprefix("tests/").startswith(COMPUTING)
