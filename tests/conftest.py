from collections.abc import Iterator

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


def pytest_sessionfinish() -> None:
    free_segments()
