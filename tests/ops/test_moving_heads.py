"""Workers go on without their head, and their nodes join the next one at quiet moments, a few at a time."""

import signal
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from kinmul.config import Node
from kinmul.engine import stock, turns
from kinmul.engine.messages import Status
from kinmul.ops.nodes import worker_node
from kinmul.ops.nodes.ray_node import Setup

HEAD = Node(name="head-0", role="head", host="127.0.0.1", port=1)
NODE = Node(name="worker-0", role="worker", host="127.0.0.1", port=100, workers=2)


def test_only_a_few_nodes_have_a_turn_and_one_that_dies_keeps_it_only_for_a_while(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(turns, "time", SimpleNamespace(monotonic=lambda: clock.now))
    queue = turns.Turns()
    assert [queue.take(node, joined=1) for node in "aba"] == [True, False, True]
    queue.give_back("a")
    assert [queue.take(node, joined=16) for node in "bcd"] == [True, True, False]
    clock.now += turns.TURN_S
    assert queue.take("d", joined=1)


class Stayed(Exception):
    pass


def seconds_until_moving(monkeypatch, *, cores=0.0, turn=True, running=True, ray=stock.RAY_VERSION):
    """Of a node whose head has restarted. None if it stays for an hour."""
    clock = SimpleNamespace(now=0.0)

    def pause(seconds):
        clock.now += seconds
        if clock.now > 3600:
            raise Stayed

    process, raylet = Mock(cpu_times=lambda: (cores * clock.now, 0)), Mock()
    drivers = Mock(status=lambda *_: Status("new", 1, 1, False, None, ray=ray), take_turn=lambda *_: turn)
    monkeypatch.setattr(worker_node, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(worker_node, "tree", lambda _: [process])
    monkeypatch.setattr(worker_node, "_raylets", lambda _: [raylet])
    monkeypatch.setattr(worker_node, "Drivers", lambda _: drivers)
    monkeypatch.setattr(worker_node, "_raylet_has_ended", lambda _: False)
    monkeypatch.setattr(worker_node.ray_node, "start_ray", lambda *_: Mock(alive=True))
    monkeypatch.setattr(worker_node.ports, "listens", lambda _, port: running or port == NODE.port)
    setup = Setup(Mock(nodes_of=lambda _: [HEAD]), NODE, "")
    try:
        reason = worker_node._Supervisor(Mock(pause=pause), setup)._run_under(HEAD, "old", "start")
    except Stayed:
        return None
    assert reason == "head-0 has restarted"
    raylet.send_signal.assert_called_with(signal.SIGSTOP)
    return clock.now


@pytest.mark.parametrize(
    ("case", "seconds"),
    [
        ({}, 4),
        ({"cores": 2}, 304),
        ({"turn": False}, None),
        ({"ray": "1.0"}, None),
        ({"running": False, "turn": False, "cores": 2}, 2),
    ],
    ids=["quiet", "busy", "not its turn", "another Ray", "a worker has ended"],
)
def test_when_a_node_restarts_its_workers_for_a_new_head(monkeypatch, case, seconds):
    assert seconds_until_moving(monkeypatch, **case) == seconds
