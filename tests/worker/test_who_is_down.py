"""A worker spares the peers that no coordinator reaches."""

from unittest.mock import Mock

from kinmul.protocol.tasks import Assignment
from kinmul.worker import service


async def test_a_peer_is_down_only_while_every_coordinator_says_so():
    worker = service.Worker(Mock(), Mock(former=()))
    worker._equipment, worker._watch = Mock(tiles=Mock(holdings=tuple)), Mock()
    said = [("one", "ab", "ab"), ("two", "bc", "b"), ("one", "abc", "bc"), ("two", "", "")]
    for sequence, (coordinator, down, spared) in enumerate(said):
        await worker._sync(Assignment(coordinator, sequence, 0, (), down=tuple(down)))
        assert worker._equipment.peers.down == set(spared)
