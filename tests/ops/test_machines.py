"""`kinmul init` and `kinmul node`, as the guide uses them. Loopback addresses stand in for machines."""

import contextlib
import socket
import ssl
import subprocess
from pathlib import Path

import httpx
import psutil
import pytest
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from msgspec.structs import replace

from kinmul.config import load
from kinmul.ledger.records import members
from kinmul.net import certificates, tls
from kinmul.ops import layout
from kinmul.ops.admin import admin_client
from kinmul.ops.nodes.ray_node import self_certified
from kinmul.supervision import ports
from tests import needs
from tests.cluster import KINMUL, Cluster, kill_tree, tree, wait_until
from tests.ops.products import multiplies

HAS_TLS_POSTGRES = any(Path("/usr/lib/postgresql").glob("*/bin/postgres"))


def init(out: Path, *options: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*KINMUL, "init", "--out", str(out), *options], capture_output=True, text=True)


def test_tls_is_on_beyond_loopback_unless_declined(tmp_path):
    cases = {"a": ["--host", "db.example"], "b": ["--host", "127.0.0.1"], "c": ["--host", "x", "--no-tls"]}
    for name, options in cases.items():
        done = init(tmp_path / name, *options)
        assert load(tmp_path / name).secrets.admin_token not in done.stderr + done.stdout
    assert [load(tmp_path / name).tls is not None for name in cases] == [True, False, False]


@pytest.mark.parametrize("ledgers", ["a,b,c", "a,b,c,d"])
def test_three_ledgers_get_an_etcd_each_and_an_own_store_needs_no_node(tmp_path, ledgers):
    own = "external.store_endpoint=https://s3.example"
    assert init(tmp_path / "c", "--host", "a", "--ledger", ledgers, "--set", own).returncode == 0
    config = load(tmp_path / "c")
    assert [node.host for node in config.nodes_of("etcd")] == ["a", "b", "c"]
    assert config.nodes_of("store") == ()


@pytest.mark.parametrize("count", [3, 4, 5, 8])
def test_any_one_of_the_machines_that_hold_every_role_may_be_lost(tmp_path, count):
    needs.ceph()
    machines = [f"m{number}" for number in range(count)]
    done = init(tmp_path / "c.toml", "--machines", ",".join(machines))
    assert done.returncode == 0 and "account of their own" in done.stderr
    config = load(tmp_path / "c.toml")
    assert load(tmp_path / "c.pool.toml").shared_machines
    assert [node.host for node in config.nodes_of("store")] == machines
    assert sorted(node.host for node in config.gateways) == machines
    for role, least in {"ledger": min(count, 4), "etcd": 3, "head": 2, "coordinator": 2}.items():
        hosts = [node.host for node in config.nodes_of(role)]
        assert len(set(hosts)) == len(hosts) >= least
    ledgers = {node.host for node in config.nodes_of("ledger")}
    beside_a_ledger = {node.role for node in config.nodes if node.host in ledgers}
    assert count < 8 or beside_a_ledger == {"ledger", "store", "gateway"}


def test_on_shared_machines_a_role_can_be_placed_by_hand_or_be_the_operators_own(tmp_path):
    own = "external.store_endpoint=https://s3.example"
    assert (
        init(tmp_path / "c", "--machines", "a,b,c", "--coordinator", "b:8000,d", "--set", own).returncode == 0
    )
    config = load(tmp_path / "c")
    assert [node.host for node in config.gateways] == ["b", "d", "a", "c"]
    assert config.nodes_of("store") == ()


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        (["--head", "a"], "pass --ledger"),
        (["--machines", "a,b"], "three or more different"),
        (["--machines", "a,b,c,a"], "three or more different"),
        (["--machines", "a,b,c:7000"], "without ports"),
        (["--machines", "a,b,c", "--host", "a"], "not both"),
        (["--host", "a", "--ledger", "a,b"], "at least 3 etcd"),
        (["--host", "a", "--head", "a:7001"], "coordinator-0 takes 3 ports"),
        (["--host", "a", "--head", "a:b"], "neither HOST nor HOST:PORT"),
        (["--host", "a", "--set", "external.ray_address=a:6379"], "pass --head"),
        (["--host", "127.0.0.1", "--set", "external.ray_address=127.0.0.1:6379"], "pass --head"),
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


def test_another_name_with_the_same_stem_overwrites_neither_the_pools_file_nor_the_authority(tmp_path):
    init(tmp_path / "cluster.toml", "--host", "a")
    before = {file: file.read_bytes() for file in tmp_path.iterdir()}
    done = init(tmp_path / "cluster.new", "--host", "a")
    assert {file: file.read_bytes() for file in tmp_path.iterdir()} == before
    assert done.returncode == 1 and "cluster.pool.toml" in done.stderr


@pytest.mark.parametrize("secure", [False, True], ids=["plain", "tls"])
def test_nodes_started_in_any_order_on_several_addresses_run_a_job(tmp_path, secure):
    if secure and not HAS_TLS_POSTGRES:
        pytest.skip(needs.packages("postgresql"))
    path, blocks = tmp_path / "cluster.toml", ports.free_blocks()
    roles = ["coordinator", "head", "ledger", "store"]
    places = [f"--{role}=127.0.0.{index + 2}:{next(blocks)}" for index, role in enumerate(roles)]
    assert init(path, *places, *["--tls"] * secure).returncode == 0
    config, cluster = load(path), Cluster(tmp_path)
    cluster.url, cluster.token = layout.urls(config)[0], config.secrets.admin_token
    cluster.ca = str(tmp_path / "cluster.ca.pem") if secure else None
    workers = [["worker", "--set", "worker.cores=1", *more] for more in ([], [], ["--host", "127.0.0.9"])]
    files = dict.fromkeys(roles, "cluster.toml") | dict.fromkeys(("head", "worker"), "cluster.pool.toml")
    nodes = [
        psutil.Popen(
            [*KINMUL, "node", *words, "--config", files[words[0]], "--dir", str(index)], cwd=tmp_path
        )
        for index, words in enumerate(workers + [[role] for role in roles])
    ]
    try:
        wait_until(lambda: list(cluster.states().values()) == ["live"] * 3, "three workers")
        assert multiplies(cluster, p=1, q=3, workers=3)
        assert len({member.port for member in members.registered(config)}) == 3
        if secure:
            _turns_strangers_away(config)
            _holds_no_secret_of_the_service(config, tmp_path, [*nodes[:3], nodes[3 + roles.index("head")]])
        for node in nodes:
            node.terminate()
        assert [node.wait(60) for node in nodes] == [0] * len(nodes)
    finally:
        for node in nodes:
            kill_tree(node)


def _turns_strangers_away(config):
    with pytest.raises(httpx.ConnectError, match="CERTIFICATE_VERIFY_FAILED"):
        httpx.get(f"{layout.urls(config)[0]}/healthz", trust_env=False)
    config = self_certified(config, config.nodes_of("coordinator")[0])
    other = tls.pool_context(replace(config, pool_tls=certificates.new_authority("other", [])))
    other.load_verify_locations(cadata=config.pool_tls.authority)
    worker, head = members.registered(config)[0], config.nodes_of("head")[0]
    for address in [(node.host, node.port + offset) for node in (worker, head) for offset in (0, 1)]:
        assert _is_spoken_to(address, tls.pool_context(config)), address
        assert not _is_spoken_to(address, other), address


def _is_spoken_to(address, context) -> bool:
    """gRPC speaks first, once it has accepted the caller's certificate, and HTTP answers a request."""
    context.set_alpn_protocols(["h2"])
    try:
        with context.wrap_socket(socket.create_connection(address, 30)) as connection:
            if not connection.selected_alpn_protocol():
                connection.sendall(b"GET / HTTP/1.1\r\nHost: kinmul\r\n\r\n")
            return bool(connection.recv(1))
    except (ssl.SSLError, ConnectionError):
        return False


def _holds_no_secret_of_the_service(config, folder, ray_nodes):
    """Neither in its files, nor in the environment or arguments of any of its processes."""
    texts = []
    for process in [process for node in ray_nodes for process in tree(node)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            texts.append(str(process.environ()) + str(process.cmdline()))
    files = [file for node in ray_nodes for file in Path(node.cwd()).rglob("*") if file.is_file()]
    texts += [file.read_text(errors="replace") for file in [*files, folder / "cluster.pool.toml"]]
    assert any(config.secrets.ray_token in text for text in texts)
    keys = [pem.splitlines()[2] for pem in (config.tls.authority_key, config.tls.key)]
    keys += [config.secrets.store_secret_key, config.secrets.ceph_key]
    for secret in config.secrets.admin_token, config.secrets.ledger_password, *keys:
        assert not any(secret in text for text in texts)

    # The pool's key gets a certificate even for the API's address, but no user trusts that one.
    coordinator = config.nodes_of("coordinator")[0]
    url = f"{layout.url(config, coordinator)}/pool/certificate?host={coordinator.host}"
    with admin_client(config, 30) as http:
        assert http.post(url).status_code == 401
        issued = http.post(url, headers={"Authorization": f"Bearer {config.secrets.pool_key}"}).json()
    assert "authority_key" not in issued
    certificate = x509.load_pem_x509_certificate(issued["certificate"].encode())
    with pytest.raises((ValueError, InvalidSignature)):
        certificate.verify_directly_issued_by(x509.load_pem_x509_certificate(config.tls.authority.encode()))


def test_the_pools_file_starts_no_other_role(tmp_path):
    init(tmp_path / "cluster.toml", "--host", "127.0.0.1")
    argv = [*KINMUL, "node", "ledger", "--config", "cluster.pool.toml", "--dir", "ledger"]
    done = subprocess.run(argv, cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert done.returncode == 1
    assert "needs the whole cluster.toml" in done.stderr


@pytest.mark.parametrize("name", ["keep_tables_s", "abandon_uploads_s"])
def test_a_negative_period_is_refused_since_it_would_delete_at_once(tmp_path, name):
    """N280."""
    done = init(tmp_path / "c", "--host", "a", "--set", f"policy.{name}=-1")
    assert (done.returncode, (tmp_path / "c").exists()) == (1, False)
    assert f"{name} is -1.0, but must be from 60 to" in done.stderr
