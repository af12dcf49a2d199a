"""`kinmul init` and `kinmul node`, as the guide uses them. Loopback addresses stand in for machines."""

import socket
import ssl
import subprocess
from pathlib import Path

import httpx
import psutil
import pytest
from msgspec.structs import replace

from kinmul import tls
from kinmul.config import load
from kinmul.launch import certificates, layout, ports
from kinmul.ledger import members
from tests.cluster import KINMUL, Cluster, kill_tree, wait_until
from tests.launch.products import multiplies

HAS_TLS_POSTGRES = any(Path("/usr/lib/postgresql").glob("*/bin/postgres"))


def init(out: Path, *options: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*KINMUL, "init", "--out", str(out), *options], capture_output=True, text=True)


def test_tls_is_on_beyond_loopback_unless_declined(tmp_path):
    cases = {"a": ["--host", "db.example"], "b": ["--host", "127.0.0.1"], "c": ["--host", "x", "--no-tls"]}
    for name, options in cases.items():
        done = init(tmp_path / name, *options)
        assert load(tmp_path / name).secrets.admin_token not in done.stderr + done.stdout
    assert [load(tmp_path / name).tls is not None for name in cases] == [True, False, False]


def test_three_ledgers_get_an_etcd_each_and_an_own_store_needs_no_node(tmp_path):
    own = "external.store_endpoint=https://s3.example"
    assert init(tmp_path / "c", "--host", "a", "--ledger", "a,b,c", "--set", own).returncode == 0
    config = load(tmp_path / "c")
    assert [node.host for node in config.nodes_of("etcd")] == ["a", "b", "c"]
    assert config.nodes_of("store") == ()


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        (["--head", "a"], "pass --ledger"),
        (["--host", "a", "--ledger", "a,b"], "at least 3 etcd"),
        (["--host", "a", "--head", "a:7003"], "coordinator-0 takes 10 ports"),
        (["--host", "a", "--head", "a:b"], "neither HOST nor HOST:PORT"),
    ],
)
def test_a_cluster_that_could_not_work_is_refused(tmp_path, options, complaint):
    done = init(tmp_path / "c", *options)
    assert (done.returncode, (tmp_path / "c").exists()) == (1, False)
    assert complaint in done.stderr


def test_secrets_are_never_overwritten(tmp_path):
    init(tmp_path / "c", "--host", "a")
    before = (tmp_path / "c").read_text()
    assert init(tmp_path / "c", "--host", "a").returncode == 1
    assert (tmp_path / "c").read_text() == before


@pytest.mark.parametrize("secure", [False, True], ids=["plain", "tls"])
def test_nodes_started_in_any_order_on_several_addresses_run_a_job(tmp_path, secure):
    if secure and not HAS_TLS_POSTGRES:
        pytest.skip("TLS needs Debian's postgresql")
    path, blocks = tmp_path / "cluster.toml", ports.free_blocks()
    roles = ["coordinator", "head", "ledger", "store"]
    places = [f"--{role}=127.0.0.{index + 2}:{next(blocks)}" for index, role in enumerate(roles)]
    assert init(path, *places, *["--tls"] * secure).returncode == 0
    config, cluster = load(path), Cluster(tmp_path)
    cluster.url, cluster.token = layout.urls(config)[0], config.secrets.admin_token
    cluster.ca = str(tmp_path / "cluster.ca.pem") if secure else None
    workers = [["worker", "--set", "worker.cores=1", *more] for more in ([], [], ["--host", "127.0.0.9"])]
    nodes = [
        psutil.Popen([*KINMUL, "node", *words, "--config", "cluster.toml", "--dir", str(index)], cwd=tmp_path)
        for index, words in enumerate(workers + [[role] for role in roles])
    ]
    try:
        wait_until(lambda: list(cluster.states().values()) == ["live"] * 3, "three workers")
        assert multiplies(cluster, p=1, q=3, workers=3)
        assert len({member.port for member in members.registered(config)}) == 3
        if secure:
            _turns_strangers_away(config)
        for node in nodes:
            node.terminate()
        assert [node.wait(60) for node in nodes] == [0] * len(nodes)
    finally:
        for node in nodes:
            kill_tree(node)


def _turns_strangers_away(config):
    with pytest.raises(httpx.ConnectError, match="CERTIFICATE_VERIFY_FAILED"):
        httpx.get(f"{layout.urls(config)[0]}/healthz", trust_env=False)
    other = tls.client_context(replace(config, tls=certificates.new_authority("other", [])))
    other.load_verify_locations(cadata=config.tls.authority)
    worker, head = members.registered(config)[0], config.nodes_of("head")[0]
    for address in (worker.host, worker.port), (worker.host, worker.port + 1), (head.host, head.port):
        assert _is_spoken_to(address, tls.client_context(config)), address
        assert not _is_spoken_to(address, other), address


def _is_spoken_to(address, context) -> bool:
    """Both the lane and gRPC speak first, once they have accepted the caller's certificate."""
    context.set_alpn_protocols(["h2"])
    try:
        with context.wrap_socket(socket.create_connection(address, 30)) as line:
            return bool(line.recv(1))
    except (ssl.SSLError, ConnectionError):
        return False
