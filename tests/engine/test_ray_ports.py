"""Ray's token is the right to run code on every worker, so no call may do without it."""

import contextlib
import importlib
import pkgutil

import grpc
import httpx
import psutil
import pytest
import ray.core.generated

from kinmul.net import tls
from tests.cluster import running

SHUT = {grpc.StatusCode.UNAUTHENTICATED, grpc.StatusCode.UNIMPLEMENTED}


@pytest.fixture(scope="module")
def cluster():
    with running(workers=1) as started:
        yield started


def all_methods() -> list[str]:
    names = [
        one.name for one in pkgutil.iter_modules(ray.core.generated.__path__) if one.name.endswith("_pb2")
    ]
    files = [importlib.import_module(f"ray.core.generated.{name}").DESCRIPTOR for name in names]
    services = [service for file in files for service in file.services_by_name.values()]
    return [f"/{service.full_name}/{method.name}" for service in services for method in service.methods]


def outcome(channel: grpc.Channel, method: str, token: str | None) -> grpc.StatusCode:
    try:
        metadata = [("authorization", f"Bearer {token}")] if token else []
        list(channel.unary_stream(method)(b"", timeout=30, metadata=metadata))
    except grpc.RpcError as error:
        return error.code()
    return grpc.StatusCode.OK


def listening(cluster) -> dict[int, str]:
    """Each open port of Ray's nodes, and the program behind it."""
    found = {}
    for process in [each for node in cluster.role("head") + cluster.workers for each in node.processes()]:
        with contextlib.suppress(psutil.NoSuchProcess):
            ports = [one.laddr.port for one in process.net_connections("inet") if one.status == "LISTEN"]
            found |= dict.fromkeys(ports, " ".join(process.cmdline()[:3]))
    return found


def http_ports(cluster) -> dict[str, list[int]]:
    (head,), (worker,) = cluster.role("head"), cluster.workers
    agents = [port for port, program in listening(cluster).items() if "RuntimeEnvAgent" in program]
    return {"kinmul": [head.ports[1], worker.ports[0]], "metrics": [head.ports[3]], "agents": agents}


def ray_channels(cluster) -> list[grpc.Channel]:
    ports = sorted(
        listening(cluster).keys() - {port for some in http_ports(cluster).values() for port in some}
    )
    ports.sort(key=lambda port: port != cluster.role("head")[0].ports[0])
    assert len(ports) == 8  # the control store, Ray Client, the driver, the actor, and two for each raylet
    own = tls.for_ray(cluster.config)
    shown = grpc.ssl_channel_credentials(
        *(each.encode() for each in (own.authority, own.key, own.certificate))
    )
    return [
        grpc.secure_channel(f"127.0.0.1:{port}", shown, [("grpc.enable_http_proxy", 0)]) for port in ports
    ]


def test_the_ports_that_speak_http_do_nothing_without_a_key(cluster):
    ports = http_ports(cluster)
    assert len(ports["agents"]) == 2
    trust = tls.pool_context(cluster.config)
    for port in ports["kinmul"] + ports["agents"]:
        url = f"{'https' if port in ports['kinmul'] else 'http'}://127.0.0.1:{port}"
        for path in "calls", "nodes/any", "get_or_create_runtime_env":
            for headers in {}, {"Authorization": f"Bearer {cluster.token}"}:
                answer = httpx.post(f"{url}/{path}", headers=headers, verify=trust, trust_env=False)
                assert answer.status_code in (401, 403), (port, path)


def test_no_method_on_any_port_answers_without_the_token(cluster):
    methods = all_methods()
    assert "/ray.rpc.CoreWorkerService/PushTask" in methods
    for channel in ray_channels(cluster):
        for token in None, cluster.token:
            outcomes = {method: outcome(channel, method, token) for method in methods}
            assert {method: code for method, code in outcomes.items() if code not in SHUT} == {}


def test_the_token_opens_them(cluster):
    head = ray_channels(cluster)[0]
    method = "/ray.rpc.NodeInfoGcsService/GetClusterId"
    assert outcome(head, method, None) == grpc.StatusCode.UNAUTHENTICATED
    assert outcome(head, method, cluster.config.secrets.ray_token) == grpc.StatusCode.OK
