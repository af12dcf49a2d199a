"""Several users together leave descriptors for the others."""

import contextlib
import itertools
import resource
from unittest.mock import Mock

import pytest

from kinmul.errors import Unavailable
from kinmul.net.listener import Listener


@pytest.mark.parametrize("busy", [False, True], ids=["idle", "busy"])
def test_five_users_hold_little_over_half_of_the_descriptors(monkeypatch, busy):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (1000, 1000))
    listener, served = Listener(), []
    with contextlib.ExitStack() as requests:
        for peer in itertools.product("abcde", range(250)):
            listener._anonymous[peer] = (connection := Mock(fileno=lambda: 3)), 0
            with contextlib.suppress(Unavailable), contextlib.ExitStack() as brief:
                (requests if busy else brief).enter_context(listener.serving(peer, peer[0]))
                served.append(connection)
        assert 500 <= sum(not each.shutdown.called for each in served) < 600
        with listener.serving(("f", 0), "f"):
            pass
