from collections.abc import Iterator

import pytest
from hypothesis import HealthCheck, settings
from threadpoolctl import threadpool_limits

from tests.cluster import Cluster, free_segments, running

# Timings belong in benchmarks: a busy machine must not fail a property.
settings.register_profile("untimed", settings.default, deadline=None, suppress_health_check=list(HealthCheck))
settings.load_profile("untimed")

# These start first, or the run would end with one of them alone. `pytest --durations=30` finds them.
LONGEST = (
    "history/test_replicated.py",
    "test_safeguards.py",
    "history/test_single.py",
    "kernel/test_product.py",
    "worker/test_rot.py",
    "api/test_erasure.py",
    "launch/test_rejoining.py",
    "launch/test_standby_head.py",
    "store/test_single.py",
    "store/test_room.py",
    "store/test_replicated.py",
    "coordinator/test_changing_pool.py",
    "worker/test_drills.py",
    "coordinator/test_blame.py",
)


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """Four workers, shared by a file's tests. A file that needs another kind overrides this fixture."""
    with running(workers=4) as started:
        yield started


def pytest_configure() -> None:
    threadpool_limits(2)  # BLAS's threads spin for each other, and a busy machine then slows them tenfold


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items.sort(key=lambda item: not item.path.as_posix().endswith(LONGEST))


def pytest_sessionfinish() -> None:
    free_segments()
