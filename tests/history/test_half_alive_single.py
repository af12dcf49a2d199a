import pytest

from tests.history.episodes import MARKS
from tests.history.half_alive import hold_to_the_promises

pytestmark = MARKS


def test_the_default_cluster_keeps_every_promise_while_every_role_is_half_alive(
    pytestconfig: pytest.Config,
) -> None:
    hold_to_the_promises(
        pytestconfig,
        {"worker", "coordinator", "head", "ledger", "store"},
        ["worker/cut", "worker/cut:coordinator"],
    )
