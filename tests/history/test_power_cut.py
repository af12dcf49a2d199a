"""Four machines lose their power under load, and one of them does not return. Nobody types a command.

The cluster begins with three ledgers, and gets its fourth under load, by the steps of docs/operating.md.
The dead machine is drawn anew in each run. KINMUL_DEAD_MACHINE=2 chooses it.
"""

import dataclasses
import json
import os
import random
import signal
import time
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from kinmul.ops import configure
from kinmul.supervision import ports
from tests.cluster import Cluster, Node, running, signal_all, wait_until
from tests.history.faults import caught_up
from tests.history.record import Fault, History, read
from tests.history.recorder import Recorder
from tests.history.short import judge, record

MACHINES = 4
PATIENCE_S = 300
HALF_A_LINE = (json.JSONDecodeError,)  # of the record, which is read while the load writes it


def restart_in_order(node: Node, recorder: Recorder) -> None:
    start = time.time()
    node.stop()
    node.restart()
    wait_until(lambda: caught_up(node), f"{node.name} to catch up", PATIENCE_S)
    recorder.write(Fault("kill", {node.name: node.role}, start, time.time()))


def add_a_ledger(cluster: Cluster, recorder: Recorder) -> None:
    config, like = cluster.config, cluster["ledger-0"]
    added = replace(config.nodes_of("ledger")[0], name="ledger-3", port=next(ports.free_blocks()))
    configure.save_with_pool(replace(config, nodes=(*config.nodes, added)), cluster.dir / "cluster.toml")
    for role in "coordinator", "store", "ledger":
        for node in cluster.role(role):
            restart_in_order(node, recorder)
    argv = [word.replace(like.name, added.name) for word in like.argv]
    ended = psutil.Popen(["true"])
    ended.wait()
    new = dataclasses.replace(like, name=added.name, dir=cluster.dir / added.name, argv=argv, process=ended)
    cluster.nodes.append(new)
    new.restart()
    wait_until(lambda: caught_up(new), "the fourth ledger to catch up", PATIENCE_S)


def services_of(cluster: Cluster, machine: int) -> list[Node]:
    """Each has a ledger and a store node. Three have etcd, two a head, and the two others a coordinator."""
    names = {f"{role}-{machine}" for role in ("ledger", "store", "etcd", "head")}
    return [node for node in cluster.nodes if node.name in {*names, f"coordinator-{machine - 2}"}]


def cut_the_power(cluster: Cluster, recorder: Recorder, dead: list[Node], absent: Node) -> float:
    """Returns the seconds from the power's return until a job was accepted. `absent` stays frozen."""
    struck = [node for node in cluster.nodes if node is not absent]
    cut_at = time.time()
    signal_all([each for node in struck for each in node.processes()], signal.SIGSTOP)  # all at one moment
    for node in struck:
        node.kill()
    back_at = time.time()
    for node in struck:
        if node not in dead:
            node.restart()

    def accepted_at() -> float | None:
        calls = (each for each in read(recorder.path) if not isinstance(each, Fault))
        return min((c.end for c in calls if c.op == "submit" and c.ok and c.end > back_at), default=None)

    served_at = wait_until(accepted_at, "a job to be accepted", PATIENCE_S, despite=HALF_A_LINE)
    recorder.write(Fault("power cut", {node.name: node.role for node in struck}, cut_at, served_at))
    return served_at - back_at


def await_new_results(recorder: Recorder) -> None:
    """Until cohorts that were uploaded after this moment have given five results."""
    since = time.time()

    def results() -> int:
        history = History(read(recorder.path))
        new = (life for life in history.jobs.values() if history.inputs(life.submission)[0].start > since)
        return sum(life.last["state"] == "done" for life in new)

    wait_until(lambda: results() >= 5, "results from new cohorts", PATIENCE_S, despite=HALF_A_LINE)


@pytest.mark.timeout(900)  # as the other histories of several faults have
def test_the_service_returns_by_itself_without_any_one_machine_and_keeps_every_promise(
    tmp_path: Path,
) -> None:
    machine = int(os.environ.get("KINMUL_DEAD_MACHINE", random.randrange(MACHINES)))
    with running(workers=6, replicated=True, stores=MACHINES) as cluster:

        def strike(recorder: Recorder, absent: Node) -> None:
            absent.freeze()
            add_a_ledger(cluster, recorder)
            dead, start = services_of(cluster, machine), time.time()
            seconds = cut_the_power(cluster, recorder, dead, absent)
            print(f"Without machine {machine}, a job was accepted {seconds:.0f} s after the power's return.")
            await_new_results(recorder)
            for node in dead:
                node.restart()
            for node in cluster.role("ledger") + cluster.role("store"):
                wait_until(lambda node=node: caught_up(node), f"{node.name} to catch up", PATIENCE_S)
            recorder.write(Fault("kill", {node.name: node.role for node in dead}, start, time.time()))

        record(cluster, strike, tmp_path / "record.jsonl", replicated=True, seed=machine)
    judge(tmp_path / "record.jsonl")
