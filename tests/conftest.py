from collections.abc import Iterator
from pathlib import Path

import numpy  # noqa: F401 (`threadpool_limits` reaches only a BLAS that is loaded)
import pytest
from hypothesis import HealthCheck, settings
from threadpoolctl import threadpool_limits

from kinmul.supervision import ports
from tests.cluster import Cluster, free_segments, running

# Timings belong in benchmarks: a busy machine must not fail a property.
settings.register_profile(
    "untimed", settings.default, deadline=None, suppress_health_check=list(HealthCheck), print_blob=True
)
settings.load_profile("untimed")

# These start first, or the run would end with one of them alone. `pytest --durations=30` finds them.
LONGEST = (
    "history/test_half_alive_replicated.py",
    "history/test_half_alive_single.py",
    "store/test_on_machines.py",
    "ops/test_rejoining.py",
    "test_safeguards.py",
    "check/test_mutants.py",
    "worker/test_drills.py",
    "history/test_replicated.py",
    "store/test_successive_faults.py",
    "store/test_catching_up.py",
    "store/test_operating.py",
    "store/test_late_requests.py",
    "store/test_room.py",
    "api/test_erasure.py",
    "archive/test_waiting.py",
    "ceph/test_history.py",
    "coordinator/test_changing_pool.py",
    "api/test_fuzzing.py",
    "scheduling/test_simulated.py",
    "coordinator/test_carrying_on.py",
    "store/test_replicated.py",
    "store/test_erasing.py",
    "history/test_unarchived.py",
    "worker/test_rot.py",
    "ceph/test_rgw.py",
    "archive/test_surviving.py",
    "ops/test_standby_head.py",
    "history/test_single.py",
    "store/test_single.py",
    "worker/test_common_bug.py",
    "store/test_power_cuts.py",
    "worker/test_limits.py",
    "folder/test_conversion.py",
    "store/test_access.py",
)


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """Four workers, shared by a file's tests. A file that needs another kind overrides this fixture."""
    with running(workers=4) as started:
        yield started


@pytest.fixture(scope="module", autouse=True)
def _ports_are_given_back() -> Iterator[None]:
    """A claim lasts as long as its process, and the whole suite would come near to using up the ports."""
    yield
    while ports._claims:
        ports._claims.popitem()[1].close()


def pytest_configure(config: pytest.Config) -> None:
    """BLAS's threads spin for each other, so a busy machine slows them tenfold.

    A quick run uses every core.
    """
    threadpool_limits(1 if config.option.quick else 2)


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    places = {Path(__file__).parent / name: place for place, name in enumerate(LONGEST)}
    items.sort(key=lambda item: places.get(item.path, len(places)))


def pytest_sessionfinish() -> None:
    free_segments()
