from collections.abc import Iterator

import pytest

from tests.cluster import Cluster, running


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    """Four workers, shared by a file's tests. A file that needs another kind overrides this fixture."""
    with running(workers=4) as started:
        yield started
