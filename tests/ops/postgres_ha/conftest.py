from collections.abc import Iterator

import pytest

from tests.ops.ledgers import Ledgers, configuration, running


@pytest.fixture(scope="module")
def shared(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Ledgers]:
    with running(configuration(3), tmp_path_factory.mktemp("ledgers")) as started:
        yield started


@pytest.fixture
def ledgers(shared: Ledgers) -> Iterator[Ledgers]:
    """Three replicas and three etcd nodes, all in good health. The test fails unless they can regain it."""
    yield shared
    shared.revive()
