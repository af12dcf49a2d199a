"""A primary whose disk is full or hangs gives way, and rejoins by itself when the disk is well again."""

from collections.abc import Iterator

import pytest

from tests.ops.ledgers import configuration, running
from tests.ops.sick_ledgers import OnImages, await_successor, await_trusted, images


@pytest.fixture(scope="module")
def shared(tmp_path_factory: pytest.TempPathFactory) -> Iterator[OnImages]:
    config, root = configuration(3), tmp_path_factory.mktemp("ledgers")
    with images(root, config.nodes_of("ledger")), running(config, root, OnImages) as started:
        yield started


@pytest.mark.parametrize("fault", [OnImages.full, OnImages.hung])
def test_a_primary_with_a_sick_disk_gives_way(ledgers: OnImages, fault) -> None:
    await_trusted(ledgers)
    primary, *_ = ledgers.roles()
    with ledgers.under_load():
        ledgers.write(5)
        with fault(ledgers, primary):
            await_successor(ledgers, primary)
    ledgers.await_whole()
    assert ledgers.processes[primary].poll() is None
