"""When a leader's lease is ended early, and when it is kept."""

import threading
from unittest.mock import Mock

import pytest

from kinmul.bundled.postgres import leases, patroni, silence
from tests.ops.ledgers import configuration


class FakeEtcd(dict):
    def __init__(self):
        self.call = Mock()

    def put(self, key, value, lease="0"):
        self[key] = value

    def read(self, prefix):
        return {key.removeprefix(prefix): value for key, value in self.items() if key.startswith(prefix)}


@pytest.fixture
def rig():
    config, etcd = configuration(3), FakeEtcd()
    leader, standby, _ = (node.name for node in config.nodes_of("ledger"))
    etcd.put(patroni.LEADER_KEY, leader)
    return etcd, leader, silence.Watch(config, standby, etcd)


def test_a_leader_that_gives_neither_sign_of_life_loses_its_lease(rig):
    etcd, leader, watch = rig
    silence.beat(etcd, leader, "42")
    assert [watch.poll() for _ in range(silence.SILENT_POLLS + 1)] == [None] * silence.SILENT_POLLS + [leader]
    etcd.call.assert_called_once_with("lease/revoke", ID="42")


@pytest.mark.parametrize("alive", ["supervisor", "postgresql", "an earlier version, which never beats"])
def test_one_sign_of_life_now_and_then_is_enough(rig, alive):
    etcd, leader, watch = rig
    for turn in range(10):
        if alive == "supervisor" or (alive == "postgresql" and not turn):
            silence.beat(etcd, leader, "42")
        watch.answers[leader] += alive == "postgresql"
        assert not any(watch.poll() for _ in range(silence.SILENT_POLLS))
    etcd.call.assert_not_called()


def test_a_lease_is_renewed_while_the_leaders_other_calls_hang():
    config, etcd = configuration(3), Mock()
    renewed, never = threading.Event(), threading.Event()

    def call(method, **request):
        if etcd.call.call_count > 3:
            renewed.set()
            never.wait()  # a lease's threads have no end
        return {"ID": "42", "result": {"TTL": 4}}

    etcd.for_one_thread.return_value = etcd
    etcd.call.side_effect = call
    etcd.read.side_effect = lambda prefix: never.wait() if prefix == patroni.LEADER_KEY else {}
    leases.Lease(Mock(config=config, node=config.nodes_of("ledger")[0]), etcd)
    assert renewed.wait(60)
