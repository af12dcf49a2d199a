import pytest

from tests import needs
from tests.history.episodes import MARKS
from tests.history.half_alive import hold_to_the_promises

pytestmark = MARKS


def test_the_replicated_cluster_keeps_every_promise_while_every_role_is_half_alive(
    pytestconfig: pytest.Config,
) -> None:
    needs.ceph()
    hold_to_the_promises(
        pytestconfig,
        {"worker", "coordinator", "head", "ledger", "etcd", "store"},
        ["ledger/hang", "coordinator/cut:worker"],
        "--replicated",
    )
