"""The cluster of `kinmul init --machines`, whose machines hold every role and are struck whole."""

import contextlib
import os
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import psutil
import pytest

from benchmarks.shared_machines import Machines
from tests import logs, needs
from tests.cluster import Cluster, Node, free_segments, run_small_job
from tests.history import short
from tests.history.record import Fault, History, read
from tests.history.recorder import Recorder
from tests.history.unarchived import struck
from tests.ops.sick_ledgers import own_network

KINDS = "partition", "kill", "freeze", "empty disk"
ROLES = {"worker", "coordinator", "head", "ledger", "etcd", "store"}


@contextlib.contextmanager
def started(machines: Machines) -> Iterator[tuple[Cluster, dict[str, list[Node]]]]:
    """Yields the cluster, and the nodes of each machine. The first three machines hold every role."""
    cluster, held, three = Cluster(machines.folder), defaultdict(list), ",".join(list(machines.hosts)[:3])
    options = [f"--{role}={three}" for role in ("ledger", "coordinator", "head")]
    settings = "worker.cores=1", "worker.memory_bytes=6e8", "store.capacity_bytes=2e9"
    (cluster.dir / "logs").mkdir()
    try:
        for role, name, address, argv in machines.lay_out(2, [*options, *(f"--set={s}" for s in settings)]):
            with (cluster.dir / "logs" / f"{name}.log").open("ab") as output:
                process = psutil.Popen(argv, stdout=output, stderr=output)
            node = Node(
                name, role, cluster.dir / name, [], argv, process, os.environ, [name] * (role == "worker")
            )
            cluster.nodes.append(node)
            held[address].append(node)
        cluster.url, cluster.token, cluster.ca = machines.variables().values()
        cluster.await_healthy()
        yield cluster, held
    finally:
        cluster.kill()
        free_segments()
        for host in machines.hosts.values():
            host.close()


def lose_the_primarys_machine(
    machines: Machines, cluster: Cluster, held: dict[str, list[Node]], recorder: Recorder, kind: str
) -> None:
    """It stays away until the others have taken several uploads, and computed and archived their tables."""
    address = machines.primary()

    def await_tables() -> None:
        with cluster.connect() as client:
            for _ in range(5):
                run_small_job(client)

    if kind == "partition":
        start = time.time()
        with machines.hosts[address].cut():
            await_tables()
    else:
        with struck(recorder, kind, held[address]):
            await_tables()
    machines.await_data()
    if kind == "partition":
        recorder.write(Fault(kind, {node.name: node.role for node in held[address]}, start, time.time()))
    cluster.wait_for_state("live", *cluster.workers[:-1])


@pytest.mark.timeout(900)
def test_every_promise_is_kept_while_machines_that_hold_every_role_are_lost(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    needs.ceph()
    path = tmp_path / "record.jsonl"
    with own_network(), tempfile.TemporaryDirectory(prefix="kinmul-test-") as name, logs.watched(Path(name)):
        Path(name).chmod(0o755)  # under root, PostgreSQL runs as another user
        monkeypatch.setenv("no_proxy", "*")
        monkeypatch.setenv("KINMUL_CA", f"{name}/cluster.ca.pem")
        with started(machines := Machines(Path(name), 4)) as (cluster, held):

            def strike(recorder: Recorder, absent: Node) -> None:
                absent.freeze()
                for kind in KINDS:
                    lose_the_primarys_machine(machines, cluster, held, recorder, kind)

            short.record(cluster, strike, path, replicated=True, seed=1)
    short.judge(path)
    assert [each.kind for each in History(read(path)).faults if {*each.nodes.values()} == ROLES] == [*KINDS]
