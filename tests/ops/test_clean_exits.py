"""A raylet ends cleanly when its head gives it up, which may happen again and again while a link is down."""

from unittest.mock import Mock

import pytest

from kinmul.engine.messages import Status
from kinmul.ops.nodes import worker_node
from kinmul.supervision.children import NodeFailed


@pytest.mark.parametrize("cleanly", [True, False])
def test_only_failed_starts_of_ray_end_a_node(monkeypatch, cleanly):
    monkeypatch.setattr(worker_node, "stock", Mock())
    monkeypatch.setattr(
        worker_node, "Drivers", lambda _: Mock(status=lambda *_: Status("a", 1, 1, False, None))
    )
    monkeypatch.setattr(worker_node.ray_node, "start_ray", lambda *_: Mock(alive=cleanly))
    monkeypatch.setattr(worker_node, "_raylet_has_ended", lambda _: True)
    supervisor, ended = worker_node._Supervisor(Mock(), Mock()), False
    try:
        for _ in range(20):
            supervisor._run_under(Mock(), "a", "start")
    except NodeFailed:
        ended = True
    assert ended != cleanly
