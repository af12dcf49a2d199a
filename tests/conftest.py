from collections.abc import Iterator

import pytest
from hypothesis import HealthCheck, settings

from tests.cluster import Cluster, free_segments, running

# Timings belong in benchmarks: a busy machine must not fail a property.
settings.register_profile("untimed", settings.default, suppress_health_check=list(HealthCheck))
settings.load_profile("untimed")


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """Four workers, shared by a file's tests. A file that needs another kind overrides this fixture."""
    with running(workers=4) as started:
        yield started


def pytest_sessionfinish() -> None:
    free_segments()
