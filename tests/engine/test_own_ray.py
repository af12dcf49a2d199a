"""kinmul on a Ray cluster that somebody else started with plain `ray start`, and that outlives it."""

import contextlib
import json
import os
import secrets
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import psutil
import pytest

from kinmul.engine import stock
from kinmul.ledger.records import members
from kinmul.supervision import ports
from tests import logs, matrices
from tests.cluster import Cluster, kill_tree, running, thread_heaps, tree, wait_until
from tests.ops.products import multiplies

HOST = "127.0.0.2"  # Ray would replace 127.0.0.1 by the machine's outside address


class Ray:
    """Its options only keep several nodes on one machine, and the other tests, out of each other's way."""

    def __init__(self, folder: Path) -> None:
        self.env = {"RAY_AUTH_MODE": "token", "RAY_AUTH_TOKEN": secrets.token_hex(16), "OMP_NUM_THREADS": "1"}
        self.env |= stock.without_outside_calls(folder)
        self.nodes: list[psutil.Popen] = []
        self._folder = folder
        port = next(ports.free_blocks())
        self.address = f"{HOST}:{port}"
        self._start("--head", f"--port={port}", f"--ray-client-server-port={port + 1}", "--num-cpus=0")

    def add(self) -> psutil.Popen:
        return self._start(f"--address={self.address}", "--num-cpus=2")

    def run(self, code: str) -> str:
        program = f"import ray; ray.init({self.address!r}); print({code})"
        return subprocess.check_output([sys.executable, "-c", program], env=os.environ | self.env, text=True)

    def _start(self, *options: str) -> psutil.Popen:
        folder, port = self._folder / str(len(self.nodes)), next(ports.free_blocks(30))
        argv = [
            Path(sys.executable).with_name("ray"),
            "start",
            "--block",
            f"--node-ip-address={HOST}",
            *options,
        ]
        argv += [f"--temp-dir={folder}", f"--min-worker-port={port}", f"--max-worker-port={port + 29}"]
        with (log := folder.with_suffix(".log")).open("w") as output:
            node = psutil.Popen(
                [*argv, "--disable-usage-stats"], env=os.environ | self.env, stdout=output, stderr=output
            )
        self.nodes.append(node)
        wait_until(lambda: "Ray runtime started" in log.read_text(), "a Ray node")
        return node


@contextlib.contextmanager
def own_ray(nodes: int = 2) -> Iterator[Ray]:
    folder = Path(tempfile.mkdtemp(prefix="ray-"))  # pytest's own path is too long for Ray's sockets
    started = Ray(folder)
    try:
        with logs.watched(folder):
            for _ in range(nodes):
                started.add()
            yield started
    finally:
        for node in started.nodes:
            kill_tree(node)
        shutil.rmtree(folder)


@pytest.fixture
def ray() -> Iterator[Ray]:
    with own_ray() as started:
        yield started


def live_by_node(cluster: Cluster, ray: Ray) -> list[int] | None:
    """How many workers each of Ray's nodes hosts, once all that are listed are live."""
    workers = cluster.connect().workers()
    node_of = {process.pid: index for index, node in enumerate(ray.nodes) for process in tree(node)}
    hosted = Counter(node_of.get(worker.pid) for worker in workers)
    settled = all(worker.state in ("live", "slow") for worker in workers) and None not in hosted
    return [hosted[index] for index in range(len(ray.nodes))] if settled else None


def waits_for_a_second_machine(job) -> bool:
    report = job.report()
    assert report["state"] == "queued", "one machine may check its own work"
    return "another machine" in (report["waiting_for"] or "")


@pytest.mark.parametrize("nodes", [1, 2])
def test_workers_that_ray_has_dropped_are_waited_for_and_keep_their_names_and_caches(tmp_path, nodes):
    """A single node has only restarted, though under a new ID. One that follows two is not both."""
    with own_ray(nodes) as ray:
        options = [
            "--ray",
            ray.address,
            "--set",
            "external.trust_ray_users=true",
            "--set",
            f"external.ray_directory={tmp_path}",
        ]
        with running(workers=4, options=options, env=ray.env) as cluster:
            client = cluster.connect()
            cohort = client.upload(genotypes := np.random.default_rng(0).integers(0, 3, (50, 200), np.int8))
            names, caches = {each.name for each in client.workers()}, set(tmp_path.glob("*/*/cache"))
            for node in ray.nodes[1:]:
                kill_tree(node)
            wait_until(
                lambda: ray.run("sum(n['Alive'] for n in ray.nodes())").strip() == "1", "Ray's verdict"
            )
            ray.run("ray.get(ray.remote(num_cpus=0)(lambda: 0).remote())")  # the driver has heard by now
            job = client.submit(cohort, p=1, q=2, workers=4)

            ray.add()
            hosted = [0] * (nodes + 1) + [4]
            if nodes > 1:
                wait_until(lambda: live_by_node(cluster, ray) == hosted, "the workers to move")
                wait_until(lambda: len(members.machines_that_left(cluster.config)) == 2, "both to count")
                wait_until(lambda: waits_for_a_second_machine(job), "the job to wait for a second machine")
                for machine in members.machines_that_left(cluster.config):
                    client.forget_worker(machine)
            assert np.array_equal(job.result(timeout=120)[:], genotypes.astype(np.int64) @ genotypes.T)
            wait_until(lambda: live_by_node(cluster, ray) == hosted, "the workers to be back")
            assert {each.name for each in client.workers()} == names
            assert set(tmp_path.glob("*/*/cache")) == caches
            assert len(caches) == 4


def test_fewer_workers_on_a_new_node_wait_for_the_former_ones_and_erase_what_those_left(tmp_path):
    with own_ray() as ray:
        options = [
            "--ray",
            ray.address,
            "--set",
            "external.trust_ray_users=true",
            "--set",
            f"external.ray_directory={tmp_path}",
        ]
        options += ["--set", "policy.erase_within_s=10"]
        with running(workers=4, options=options, env=ray.env) as cluster:
            cluster.kill()
            for node in ray.nodes[1:]:
                kill_tree(node)
            for tiles in tmp_path.glob("*/*/tiles"):
                (tiles / f"deleted.{'ab' * 32}").write_bytes(b"entries")
            wait_until(
                lambda: ray.run("sum(n['Alive'] for n in ray.nodes())").strip() == "1", "Ray's verdict"
            )
            ray.add()
            cluster.start(*options, "--workers", "2", env=ray.env)
            client = cluster.connect()
            job = client.submit(client.upload(calls := matrices.cohort(50, 200, 1)))
            wait_until(lambda: waits_for_a_second_machine(job), "the job to wait for a second machine")
            gone = {each.machine for each in client.workers() if each.state == "down"}
            for machine in {*gone, *members.machines_that_left(cluster.config)}:
                client.forget_worker(machine)
            assert np.array_equal(job.result(timeout=120)[:], matrices.product(calls, calls))
            wait_until(lambda: not list(tmp_path.glob("*/*/tiles/deleted.*")), "the tiles to go")


def test_workers_follow_rays_nodes_and_leave_with_kinmul(ray):
    with running(
        workers=6,
        coordinators=2,
        options=["--ray", ray.address, "--set", "external.trust_ray_users=true"],
        env=ray.env,
    ) as cluster:
        assert {node.role for node in cluster.nodes} == {"coordinator", "ledger", "store"}
        assert live_by_node(cluster, ray) == [0, 3, 3]
        assert multiplies(cluster, p=2, q=2, workers=6)
        assert [thread_heaps(psutil.Process(each.pid)) for each in cluster.connect().workers()] == 6 * [0]

        psutil.Process(killed := cluster.connect().workers()[0].pid).kill()
        wait_until(lambda: killed not in [each.pid for each in cluster.connect().workers()], "Ray's restart")

        ray.add()
        wait_until(lambda: live_by_node(cluster, ray) == [0, 2, 2, 2], "the new node to be taken up")
        assert multiplies(cluster, p=2, q=2, workers=6)

        kill_tree(ray.nodes[1])
        assert multiplies(cluster)
        wait_until(lambda: live_by_node(cluster, ray) == [0, 0, 3, 3], "the lost node to be let go")

        pids = {each.pid for each in cluster.connect().workers()}
        cluster["coordinator-1"].stop()
        assert all(map(psutil.pid_exists, pids)), "a driver that was not the last has removed the workers"
        cluster["coordinator-1"].restart()

        cluster["coordinator-0"].restart()
        assert multiplies(cluster, p=2, q=2, workers=6)
        assert ray.env["RAY_AUTH_TOKEN"] not in json.dumps([node.argv for node in cluster.nodes])
    assert ray.run("ray.util.list_named_actors(all_namespaces=True)").strip() == "[]"
    assert ray.run("ray.get(ray.remote(lambda: 6 * 7).remote())").strip() == "42"
