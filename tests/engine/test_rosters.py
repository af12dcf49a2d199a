"""What a coordinator makes of the drivers' lists of workers."""

from types import SimpleNamespace

from msgspec.structs import replace

from kinmul.config import Node
from kinmul.engine import client
from kinmul.engine.messages import RosterChanges
from kinmul.ops import configure
from kinmul.protocol.members import Member

NODE = Node(name="coordinator-0", role="coordinator", host="127.0.0.1", port=7000)


def member(name: str) -> Member:
    texts = dict.fromkeys(("name", "machine", "host", "actor", "node_start", "version", "kernel"), name)
    return Member(**texts, **dict.fromkeys(("port", "pid", "protocol", "cores", "rate", "memory_bytes"), 1))


def hear(engine: client.Engine, driver: str, changes: RosterChanges) -> None:
    engine._rosters.setdefault(driver, client._Roster()).apply(changes)
    engine._note_change()


def test_a_head_that_was_cut_off_does_not_bring_back_workers_that_have_moved():
    engine = client.Engine(configure.fresh([]), NODE)
    former, moved = (replace(member("worker"), actor=actor) for actor in ("former", "moved"))
    for head, worker, age_s in ("standby", moved, 30), ("cut off", former, 3600):
        hear(engine, head, RosterChanges([worker], {worker.actor: age_s}))
    assert engine.members == {"worker": moved}


def test_a_worker_outlasts_its_driver_for_as_long_as_its_connection_is_open():
    """The ledger may still list its earlier process."""
    engine, workers = client.Engine(configure.fresh([]), NODE), list(map(member, ("open", "shut", "left")))
    hear(engine, "driver", RosterChanges(workers))
    assert list(engine.members.values()) == workers
    engine._lines = {each.actor: SimpleNamespace(is_open=each.name != "shut") for each in workers}
    del engine._rosters["driver"]
    hear(engine, "standby", RosterChanges(departed=["left"]))
    assert list(engine.members) == ["open"]
