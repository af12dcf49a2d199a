import sys
import time

import psutil
import pytest

from benchmarks import impair, load, nodes
from benchmarks.spells import Spell

FAMILY = ["sh", "-c", f"'{sys.executable}' -c 'import time; time.sleep(300)' & wait"]


def eventually(condition):
    deadline = time.monotonic() + 30
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.005)


def statuses(machine):
    return [process.status() for process in nodes.processes(machine)]


def for_long(impairment):
    return [Spell(0, impairment, time.time(), time.time() + 300, slowdown=3)]


@pytest.fixture
def machine(tmp_path):
    started = [nodes.Node("worker", FAMILY, tmp_path / "log") for _ in range(2)]
    eventually(lambda: len(nodes.processes(started)) == 4)
    yield started
    nodes.stop(started)


def test_a_pause_stops_every_process_of_the_machine_until_it_ends(machine):
    with nodes.impairing({0: machine}, for_long("paused")):
        eventually(lambda: statuses(machine) == [psutil.STATUS_STOPPED] * 4)
    eventually(lambda: psutil.STATUS_STOPPED not in statuses(machine))


def test_a_slowed_machine_stops_and_runs_by_turns(machine):
    with nodes.impairing({0: machine}, for_long("slowed")):
        for _ in range(2):
            eventually(lambda: statuses(machine) == [psutil.STATUS_STOPPED] * 4)
            eventually(lambda: psutil.STATUS_STOPPED not in statuses(machine))


def test_a_reboot_replaces_every_process(machine):
    old = set(nodes.processes(machine))
    with nodes.impairing({0: machine}, for_long("rebooting")):
        eventually(lambda: not any(node.alive for node in machine))
    eventually(lambda: len(set(nodes.processes(machine)) - old) == 4)
    assert [node.exits for node in machine] == [0, 0]


def test_the_parent_of_a_machine_logs_its_load_and_stops_its_nodes(tmp_path, monkeypatch):
    monkeypatch.setattr(impair.signal, "signal", lambda *_: None)  # pytest keeps its own handlers
    now = time.time()
    words = f"--machine 1 --machines 2 --nodes 2 --until {now + 3} --every 0.2 --impair {now}:{now + 2}"
    script = f"echo $$ > {tmp_path}/pid-{{machine}}-{{slot}}; exec sleep 300"
    impair.main([*words.split(), "--logs", str(tmp_path), "--", "sh", "-c", script])
    assert load.figures(tmp_path / "load-1.jsonl", 0, float("inf"))["a worker's peak, GB"] > 0
    for slot in range(2):
        pid = int((tmp_path / f"pid-1-{slot}").read_text())
        assert not psutil.pid_exists(pid) or psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
