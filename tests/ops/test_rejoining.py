"""Workers, coordinators and the head come back by themselves, or by their argv."""

import json
import signal
import socket

import psutil
import pytest

from kinmul.config import load
from kinmul.ledger.connect import short_connection
from kinmul.ledger.records import members
from kinmul.ops import configure, doctor
from kinmul.ops.nodes.ray_node import Drivers
from kinmul.supervision import ports
from kinmul.supervision.children import alive
from tests import matrices
from tests.cluster import Cluster, Node, command_line, of_those_left, running, wait_until
from tests.ops.products import multiplies


@pytest.fixture(scope="module")
def cluster():
    with running(workers=3) as started:
        yield started


def actors(cluster: Cluster) -> dict[str, str]:
    return {member.name: member.actor for member in members.registered(cluster.config)}


def part(node: Node, mark: str) -> psutil.Process:
    commands = ((process, command_line(process)) for process in node.processes()[1:])
    return next(process for process, words in commands if mark in words[0] + words[-1])


def comes_back(cluster: Cluster, worker: Node, old_actor: str) -> None:
    wait_until(lambda: actors(cluster).get(worker.name, old_actor) != old_actor, "a new actor")
    cluster.wait_for_state("live", worker)


def test_a_worker_starts_without_the_help_of_any_other_node_but_the_head(cluster):
    """Placing its actor must not pass through another raylet, which may be frozen."""
    worker, *others = cluster.workers
    for node in others:
        node.freeze()
    try:
        for _ in range(4):
            old = actors(cluster)[worker.name]
            worker.restart()
            wait_until(lambda old=old: actors(cluster)[worker.name] != old, "a new actor", timeout_s=45)
    finally:
        for node in others:
            node.thaw()


def test_a_worker_comes_back_after_each_of_many_quick_kills(cluster):
    """Ray refuses ports on which connections of the killed process still linger."""
    worker = cluster.workers[0]
    for _ in range(3):
        old = actors(cluster)[worker.name]
        worker.restart()
        wait_until(lambda old=old: actors(cluster)[worker.name] != old, "a new actor", timeout_s=45)
        cluster.wait_for_state("live", worker)
    assert multiplies(cluster, p=1, q=3, workers=3)


def test_a_killed_workers_process_leaves_its_port_free_for_ray(cluster):
    """Or a dozen kills in a minute would use up its node's ports, and it would stay away for another."""
    worker = cluster.workers[0]
    old, process = actors(cluster)[worker.name], worker.actor()
    [port] = {each.laddr.port for each in process.net_connections() if each.status == "LISTEN"} - {
        worker.ports[0]
    }
    process.kill()
    wait_until(lambda: actors(cluster)[worker.name] != old, "a new actor", timeout_s=45)
    with socket.socket() as as_ray_tries_it:
        as_ray_tries_it.bind(("127.0.0.1", port))
    cluster.wait_for_state("live", worker)


def test_a_node_that_ray_has_dropped_rejoins_by_itself(cluster):
    worker = cluster.workers[0]
    old = actors(cluster)[worker.name]
    worker.freeze()
    wait_until(
        lambda: Drivers(cluster.config).status(cluster.config.nodes_of("head")[0]).nodes == 3,
        "Ray to drop it",
    )
    worker.thaw()
    comes_back(cluster, worker, old)
    assert multiplies(cluster, p=1, q=3, workers=3)


def test_an_emptied_worker_comes_back_at_its_address_with_its_new_environment(cluster):
    worker = cluster.workers[1]
    old = actors(cluster)[worker.name]
    worker.wipe()
    worker.restart({"KINMUL_DRILL": ""})
    comes_back(cluster, worker, old)
    (member,) = [one for one in members.registered(cluster.config) if one.name == worker.name]
    assert member.port == worker.ports[0]
    inherited = part(worker, "raylet").environ()
    assert (inherited["KINMUL_DRILL"], inherited["OPENBLAS_NUM_THREADS"]) == ("", "1")


@pytest.mark.parametrize("victim", ["raylet", "ray::WorkerActor"])
def test_a_worker_replaces_a_ray_process_that_dies(cluster, victim):
    """A raylet also ends by itself on thawing, if it was frozen for so long that the head wrote it off."""
    worker = cluster.workers[2]
    old = actors(cluster)[worker.name]
    part(worker, victim).kill()
    comes_back(cluster, worker, old)


def test_a_worker_replaces_a_raylet_that_ends_cleanly_before_it_was_seen_to_join(cluster):
    worker = cluster.workers[2]
    old = actors(cluster)[worker.name]
    worker.restart()
    wait_until(
        lambda: any("--block" in command_line(each) for each in worker.processes()), "Ray to be started"
    )
    worker.process.send_signal(signal.SIGSTOP)  # only the supervisor, so that it misses the joining
    try:
        comes_back(cluster, worker, old)
        old, raylet = actors(cluster)[worker.name], part(worker, "raylet")
        raylet.terminate()
        wait_until(lambda: not alive(raylet), "the raylet to end")
        cluster.wait_for_state("down", worker)
    finally:
        worker.process.send_signal(signal.SIGCONT)
    comes_back(cluster, worker, old)


def test_a_thawed_worker_carries_on_as_it_was(cluster):
    worker, before = cluster.workers[0], actors(cluster)
    worker.freeze()
    cluster.wait_for_state("down", worker)
    assert multiplies(cluster)
    worker.thaw()
    cluster.wait_for_state("live", worker)
    assert actors(cluster) == before


def test_a_worker_that_the_ledger_has_lost_registers_again(cluster):
    worker, before = cluster.workers[0], actors(cluster)
    with short_connection(cluster.config) as connection:
        connection.execute("DELETE FROM members WHERE name = %s", [worker.name])
    wait_until(lambda: actors(cluster) == before, "its registration", timeout_s=70)


def test_sigterm_takes_a_worker_out_of_the_pool_and_leaves_no_process_or_secret(cluster):
    worker = cluster.workers[1]
    processes = worker.processes()
    worker.stop()
    assert not any(map(alive, processes))
    wait_until(lambda: worker.name not in actors(cluster), "the ledger to forget it")
    assert not (worker.dir / "run").exists()
    worker.restart()


def test_no_process_outlives_a_killed_supervisor(cluster):
    for node in cluster.workers[1], cluster["coordinator-0"], cluster["head-0"]:
        processes = node.processes()
        node.process.send_signal(signal.SIGKILL)
        wait_until(lambda processes=processes: not any(map(alive, processes)), "the orphans to end")
        node.restart()


@pytest.mark.parametrize("victim", ["raylet", "gcs_server", "driver"])
def test_the_head_replaces_a_process_that_dies_and_the_api_outlives_it(cluster, victim):
    api, before = part(cluster["coordinator-0"], "coordinator"), actors(cluster)
    part(cluster["head-0"], victim).kill()
    for worker in cluster.workers:
        comes_back(cluster, worker, before[worker.name])
    assert multiplies(cluster)
    assert alive(api)


def test_jobs_run_while_the_head_is_frozen_and_its_thaw_disturbs_nobody(cluster):
    head, before = cluster["head-0"], actors(cluster)
    head.freeze()
    try:
        assert multiplies(cluster, p=1, q=3, workers=3)
    finally:
        head.thaw()
    assert multiplies(cluster, p=1, q=3, workers=3)
    assert actors(cluster) == before


def test_the_api_serves_while_the_head_is_dead_and_all_join_it_when_it_returns_empty(cluster):
    head, client, before = cluster["head-0"], cluster.connect(), actors(cluster)
    a = matrices.cohort(50, 700, 3)
    cohort, exact = client.upload(a), matrices.product(a, a)
    finished = client.submit(cohort)
    finished.wait(100, archived=True)
    head.wipe()
    for worker in cluster.workers:  # only a head can start them again
        worker.actor().kill()
    cluster.wait_for_state("down")
    assert (client.job(finished.id).result()[:] == exact).all()
    waiting = client.submit(cohort, reuse=False)
    sleeper = cluster.workers[0]
    sleeper.freeze()  # so that it sleeps through the head's absence
    head.restart()
    for worker in cluster.workers[1:]:
        comes_back(cluster, worker, before[worker.name])
    sleeper.thaw()
    comes_back(cluster, sleeper, before[sleeper.name])
    assert (waiting.result(timeout=100)[:] == exact).all()
    assert multiplies(cluster, p=1, q=3, workers=3)


def test_a_job_outlives_a_head_wiped_in_mid_job(cluster):
    head, client, before = cluster["head-0"], cluster.connect(), actors(cluster)
    a = matrices.cohort(300, 2000, 1)
    cohort, code = client.upload(a), {"p": 1, "q": 3, "workers": 3, "reuse": False}
    with cluster.holding("check"):
        job = client.submit(cohort, **code)
        wait_until(lambda: any(span.kind == "multiply" for span in job.timeline()), "the first replies")
        head.wipe()
        head.restart()
        for worker in cluster.workers:
            comes_back(cluster, worker, before[worker.name])
        assert job.state != "done"
    assert (job.result(timeout=150)[:] == matrices.product(a, a)).all()


def test_a_coordinator_that_starts_while_there_is_no_head_finds_the_workers(cluster):
    before = actors(cluster)
    cluster["head-0"].kill()
    cluster["coordinator-0"].wipe()
    cluster["coordinator-0"].restart()
    cluster.wait_for_state("live")
    assert multiplies(cluster, p=1, q=3, workers=3)
    cluster["head-0"].restart()

    def all_have_moved() -> bool:
        assert sum(not ports.listens("127.0.0.1", each.ports[0]) for each in cluster.workers) <= 1
        return not set(actors(cluster).values()) & set(before.values())

    wait_until(all_have_moved, "the nodes to join the new head, one at a time")
    cluster.wait_for_state("live")
    assert multiplies(cluster)


def test_the_head_shows_no_metrics_of_rays_to_strangers(cluster):
    head = cluster.config.nodes_of("head")[0]
    assert not ports.listens(head.host, head.port + 3)
    assert not any("monitor.py" in " ".join(command_line(each)) for each in cluster["head-0"].processes())


def test_no_head_or_worker_has_the_stores_key_and_doctor_checks_the_store_without_it(cluster):
    assert multiplies(cluster)
    key, pool = cluster.config.secrets.store_secret_key, cluster.dir / "cluster.pool.toml"
    nodes = cluster.workers + cluster.role("head")
    files = [pool, *(file for node in nodes for file in node.dir.rglob("*") if file.is_file())]
    known = of_those_left(lambda file: file.read_bytes(), files)
    for node in nodes:
        known += of_those_left(lambda each: str((each.cmdline(), each.environ())).encode(), node.processes())
    assert sum(cluster.config.secrets.pool_key.encode() in each for each in known) > len(nodes)
    assert not any(key.encode() in each for each in known)
    findings = doctor.examine(load(pool), pool, None)
    assert findings["store"] == findings["configuration"] == []
    earlier = configure.with_settings(load(pool), [f"secrets.store_secret_key=k{key}"])
    assert "withdraw it" in doctor.examine(earlier, pool, None)["configuration"][0]


def test_logs_are_json_and_name_jobs_but_no_secret(cluster):
    assert multiplies(cluster)
    records = [
        json.loads(line) for log in cluster.dir.rglob("logs/*.jsonl") for line in log.read_text().splitlines()
    ]
    assert all({"time", "level", "node", "message"} <= record.keys() for record in records)
    assert any("job" in record for record in records)
    secrets = cluster.config.secrets
    logs = [log for log in cluster.dir.rglob("*") if log.suffix in (".log", ".jsonl") and "logs" in log.parts]
    logs += [log for log in cluster.dir.glob("*/ray-session*/session_2*/logs/*") if log.is_file()]
    public = of_those_left(lambda log: log.read_text(errors="replace"), logs)
    for node in cluster.workers + cluster.role("coordinator") + cluster.role("head"):
        public += [" ".join(command_line(process)) for process in node.processes()]
    for name in set(secrets.__struct_fields__) - {"store_access_key"}:  # a user name, in every signed URL
        assert not any(getattr(secrets, name) in text for text in public), name
