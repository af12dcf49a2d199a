"""Ray's token is the right to run code on every worker, so no call may do without it."""

import importlib
import pkgutil

import grpc
import pytest
import ray.core.generated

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


def ray_channels(cluster) -> list[grpc.Channel]:
    nodes = cluster.role("head") + cluster.role("coordinator") + cluster.workers
    ports = [
        one.laddr.port
        for node in nodes
        for process in node.processes()
        for one in process.net_connections("inet")
        if one.status == "LISTEN" and (node.role == "head" or one.laddr.port != node.ports[0])
    ]
    assert len(ports) == 7
    return [grpc.insecure_channel(f"127.0.0.1:{port}", [("grpc.enable_http_proxy", 0)]) for port in ports]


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
