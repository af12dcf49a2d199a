"""No two primaries take the same timeline number."""

import shutil

from kinmul.config import Node
from kinmul.supervision import history
from tests.ops.ledgers import TIMELINE, Ledgers, until


def timeline(ledgers: Ledgers) -> int:
    return until("a primary", lambda: ledgers.ask(TIMELINE))[0]


def forget_the_log_since_the_snapshot(ledgers: Ledgers, node: Node) -> None:
    """As if it had never reached the new primary's PostgreSQL. The rest of its folder stays."""
    data = ledgers.folder(node) / "data"
    shutil.rmtree(data)
    (ledgers.root / f"old-{node.name}" / "data").rename(data)


def test_a_number_that_only_one_postgresql_has_heard_of_is_not_taken_again(ledgers: Ledgers) -> None:
    """Not even after a power cut, in which etcd forgets it."""
    former, *standbys = ledgers.roles()
    for node in standbys:
        ledgers.snapshot(node)
    ledgers.kill(former)
    taken = timeline(ledgers)
    first, *_ = ledgers.roles()
    [other] = set(standbys) - {first}
    ledgers.kill(*standbys, *ledgers.etcds)
    forget_the_log_since_the_snapshot(ledgers, other)
    ledgers.empty(first, *ledgers.etcds)
    for node in ledgers.replicas:  # or they would know that commits on that timeline are gone, and wait
        history.record_count(ledgers.config, node, ledgers.folder(node), 0)
    ledgers.revive()
    assert timeline(ledgers) > taken
    assert not ledgers.lost()
