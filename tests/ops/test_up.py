"""`kinmul up`: what it describes, what it keeps, and what it leaves behind."""

import json
import os
import re
import signal
import socket
import stat
import subprocess
import time
import types

import numpy as np
import psutil
import pytest

from kinmul import disks
from kinmul.ops import doctor
from kinmul.ops.configure import with_settings
from kinmul.supervision.children import alive
from kinmul.supervision.private_files import save_config
from tests import health, logs
from tests.cluster import KINMUL, Cluster, command_line, local_configuration, of_those_left, tree, wait_until
from tests.ops.products import multiplies


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """In a folder whose path is far too long for a Unix socket, and has a space."""
    directory = tmp_path_factory.mktemp("up") / ("long " * 30).strip()
    directory.mkdir()
    started = Cluster(directory)
    try:
        with logs.watched(directory), health.checked(started):
            started.start("--workers", "3", "--set", "policy.quota_bytes=1e9")
            yield started
            started.stop()
    finally:
        started.kill()


def test_the_description_is_private_and_all_workers_are_live_when_it_appears(cluster):
    assert list(cluster.states().values()) == ["live"] * 3
    for name in "cluster.json", "cluster.toml", "cluster.pool.toml":
        assert stat.S_IMODE((cluster.dir / name).stat().st_mode) == 0o600
    assert not any(node.dir.stat().st_mode & 0o077 for node in cluster.nodes)
    assert {node.role for node in cluster.nodes} == {"worker", "coordinator", "head", "ledger", "store"}
    assert multiplies(cluster)


def test_the_export_lines_that_it_prints_can_be_pasted_into_a_shell(cluster):
    output = cluster.dir / "up.log"
    wait_until(lambda: "Ctrl-C stops" in output.read_text(), "the welcome")
    exports = [line for line in output.read_text().splitlines() if line.lstrip().startswith("export ")]
    script = "\n".join([*exports, 'echo "$KINMUL_URL" "$KINMUL_TOKEN"'])
    shell = subprocess.run(["bash", "-c", script], capture_output=True, text=True, timeout=60)
    assert (shell.stdout.split(), shell.stderr) == ([cluster.url, cluster.token], "")


def test_the_description_names_the_workers_that_each_node_hosts(cluster):
    hosted = {name: node for node in cluster.nodes for name in node.workers}
    for worker in cluster.connect().workers():
        assert worker.pid in [process.pid for process in hosted.pop(worker.name).processes()]
    assert not hosted


def test_every_node_listens_on_its_own_ports_and_on_loopback_only(cluster):
    for node in cluster.nodes:
        lists = of_those_left(lambda process: process.net_connections("inet"), node.processes())
        sockets = [one for held in lists for one in held]
        addresses = [one.laddr for one in sockets if one.status == "LISTEN"]
        if node.role == "ledger":  # it has a Unix socket instead
            assert not addresses
            continue
        assert node.ports[0] in [address.port for address in addresses], node.name
        assert {address.port for address in addresses} <= set(node.ports), node.name
        assert {address.ip.removeprefix("::ffff:") for address in addresses} == {"127.0.0.1"}, node.name


def test_the_workers_share_the_machine_and_settings_are_kept(cluster):
    assert cluster.config.worker.cores * 3 == pytest.approx(len(os.sched_getaffinity(0)))
    assert cluster.config.policy.quota_bytes == 10**9


def test_a_second_up_or_node_in_the_same_folder_is_refused(cluster):
    for argv in [*KINMUL, "up", "--dir", str(cluster.dir)], cluster.workers[0].argv:
        second = subprocess.run(argv, capture_output=True, text=True, timeout=60)
        assert second.returncode == 1
        assert "another kinmul process runs in" in second.stderr
    assert (cluster.dir / "cluster.json").exists()


def test_the_doctor_finds_nothing_wrong_until_something_is(cluster):
    def problems() -> dict[str, list[str]]:
        argv = [*KINMUL, "doctor", "--json", "--config", str(cluster.dir / "cluster.toml")]
        done = subprocess.run(argv, capture_output=True, text=True, timeout=120)
        found = {check: told for check, told in json.loads(done.stdout).items() if told}
        assert done.returncode == bool(found)
        assert ("keeps no checksums" in done.stderr) != disks.filesystem(cluster.dir).has_checksums
        # A scratch folder may well be on a file system that is not durable.
        return {check: told for check, told in found.items() if "not durable" not in told[0]}

    assert problems() == {}
    cluster.workers[0].kill()
    cluster.wait_for_state("down", cluster.workers[0])
    cluster["head-0"].kill()
    found = problems()
    assert found.keys() == {"ports", "head", "coordinators", "workers"}
    assert "kinmul node head --name head-0" in found["ports"][0]
    assert "worker-000" in found["workers"][0]
    cluster.revive()


def test_the_doctor_notices_a_wrong_clock_and_a_cache_too_large(cluster, monkeypatch):
    monkeypatch.setattr(doctor, "time", types.SimpleNamespace(time=lambda: time.time() + 3600))
    config = with_settings(cluster.config, ["worker.cache_bytes=1e18"])
    found = doctor.examine(config, cluster.dir / "cluster.toml", cluster.dir)
    assert [problem.split("'")[0] for problem in found["clocks"]] == ["coordinator-0", "store-0"]
    assert "worker.cache_bytes" in found["this machine"][-1]


def test_it_restarts_nothing_stops_everything_and_carries_on_with_other_workers(cluster):
    lost = cluster.workers[2]
    lost.kill()
    wait_until(lambda: f"{lost.name} exited" in (cluster.dir / "up.log").read_text(), "`up` to notice")
    cluster.wait_for_state("down", lost)
    samples = np.arange(600, dtype=np.int8).reshape(20, 30) % 3
    cohort, token, taken = cluster.connect().upload(samples).id, cluster.token, cluster["head-0"].ports[0]
    assert not any(str(lost.dir) in command_line(process) for process in tree(cluster.up))
    cluster["head-0"].stop()
    cluster.workers[0].stop()  # `up` does not know a node that an earlier test restarted
    cluster.workers[1].freeze()
    processes = tree(cluster.up)
    cluster.up.send_signal(signal.SIGINT)
    assert cluster.up.wait(120) == 0
    assert not any(map(alive, processes))
    assert not (cluster.dir / "cluster.json").exists()

    with socket.create_server(("127.0.0.1", taken)):
        cluster.start("--workers", "2")
    assert (cluster.token, len(cluster.workers), cluster.config.policy.quota_bytes) == (token, 2, 10**9)
    client = cluster.connect()
    table = client.submit(client.cohort(cohort), client.cohort(cohort)).result(timeout=120)
    assert np.array_equal(table[:], samples.astype(np.int64) @ samples.T.astype(np.int64))


def test_options_with_which_it_cannot_start_are_not_remembered(cluster):
    cluster.stop()
    before, option = cluster.config, "external.ledger_dsn=host=127.0.0.1 port=1"
    with psutil.Popen([*KINMUL, "up", "--dir", str(cluster.dir), "--set", option]) as up:
        try:
            wait_until(lambda: cluster.config.external.ledger_dsn and len(tree(up)) > 2, "its nodes")
        finally:
            up.terminate()
    assert cluster.config == before
    cluster.start()


def test_tls_is_refused_for_a_ledger_that_its_postgresql_cannot_read(tmp_path):
    save_config(local_configuration({"ledger": 1, "coordinator": 1}), saved := tmp_path / "cluster.toml")
    before = saved.read_text()
    (data := tmp_path / "ledger-0" / "data").mkdir(parents=True)
    (data / "PG_VERSION").write_text("99\n")
    argv = [*KINMUL, "up", "--dir", str(tmp_path), "--tls"]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=60)
    assert done.returncode == 1 and re.search(
        "Run it without --tls|TLS needs the distribution's", done.stderr
    )
    assert saved.read_text() == before


def test_no_node_outlives_a_killed_up(cluster):
    processes = tree(cluster.up)
    cluster.up.kill()
    wait_until(lambda: not any(map(alive, processes)), "the nodes to end")
    cluster.start()


@pytest.mark.parametrize(
    ("setting", "complaint"),
    [
        ("policy.qouta_bytes=1", "qouta_bytes"),
        ("policy.quota_bytes=much", "Expected `int`"),
        ("x", "KEY=VALUE"),
    ],
)
def test_a_bad_setting_is_refused_before_anything_starts(tmp_path, setting, complaint):
    argv = [*KINMUL, "up", "--dir", str(tmp_path), "--set", setting]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=60)
    assert done.returncode == 1
    assert complaint in done.stderr
    assert not (tmp_path / "cluster.toml").exists()
