"""What a coordinator makes of the drivers' lists of workers."""

from types import SimpleNamespace

from msgspec.structs import replace

from kinmul.config import External, Node
from kinmul.engine import client
from kinmul.engine.messages import Roster
from kinmul.ops import configure
from kinmul.protocol.members import Member

NODE = Node(name="coordinator-0", role="coordinator", host="127.0.0.1", port=7000)


def member(name: str) -> Member:
    texts = dict.fromkeys(("name", "machine", "host", "actor", "node_start", "version", "kernel"), name)
    return Member(**texts, **dict.fromkeys(("port", "pid", "protocol", "cores", "rate", "memory_bytes"), 1))


def test_a_lost_worker_is_forgotten_only_after_a_driver_has_missed_it_for_long(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(client, "time", SimpleNamespace(monotonic=lambda: clock.now))
    engine = client.Engine(replace(configure.fresh([]), external=External(ray_address="ray:6379")), NODE)
    running, lost = members = [member("running"), member("lost")]

    def departed_after(seconds: float) -> list[Member]:
        clock.now += seconds
        return engine.departed(members)

    assert departed_after(0) == departed_after(10 * client.FORGET_S) == []  # the head is away

    engine._connections["driver"] = SimpleNamespace(roster=Roster([running], []))
    engine._merge_rosters()
    assert departed_after(0) == departed_after(client.FORGET_S - 1) == []
    assert departed_after(1) == [lost]


def test_a_head_that_was_cut_off_does_not_bring_back_workers_that_have_moved():
    engine = client.Engine(configure.fresh([]), NODE)
    former, moved = (replace(member("worker"), actor=actor) for actor in ("former", "moved"))
    for head, worker, age_s in ("standby", moved, 30), ("cut off", former, 3600):
        roster = SimpleNamespace(running=[worker], ages_s={worker.actor: age_s})
        engine._connections[head] = SimpleNamespace(roster=roster)
        engine._merge_rosters()
    assert engine.members == {"worker": moved}
