"""N904 and N905: the API and the gateways with an operator's own certificate."""

import contextlib
import ssl
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from kinmul.coordinator.results.gateways import Gateways
from kinmul.net import tls
from kinmul.net.certificates import new_authority
from kinmul.ops import layout
from kinmul.supervision.private_files import save_config
from tests.client.support import run

ROLES = "head", "ledger", "store", "etcd", "gateway"


def configured(folder, coordinators, names):
    config = layout.on_machines(
        dict.fromkeys(ROLES, ()) | {"coordinator": coordinators},
        "s0",
        drivers=1,
        tls=True,
        names=[],
        settings=[],
    )
    own = new_authority("institute", names)
    (file := folder / "own.pem").write_text(own.certificate + own.key)
    return replace(config, tls=replace(config.tls, api_certificate_file=str(file))), own.authority


def shake_hands(server, name, authority):
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    caller = ssl.create_default_context(cadata=authority).wrap_bio(down, up, server_hostname=name)
    for side in [caller, server.wrap_bio(up, down, server_side=True)] * 3:
        with contextlib.suppress(ssl.SSLWantReadError):
            side.do_handshake()
    return caller.getpeercert()


@pytest.mark.parametrize("inner", ["s1", "10.0.0.1"])
def test_nodes_get_the_clusters_certificate_and_browsers_the_operators(tmp_path, inner):
    config, institute = configured(tmp_path, [inner], ["kinmul.example"])
    server = tls.api_context(config, inner)
    assert shake_hands(server, inner, config.tls.authority)
    assert shake_hands(server, "kinmul.example", institute)


def test_a_listed_name_that_the_operators_certificate_has_gets_that_one(tmp_path):
    config, institute = configured(tmp_path, ["s1.kinmul.example"], ["*.kinmul.example"])
    assert shake_hands(tls.api_context(config, "s1.kinmul.example"), "s1.kinmul.example", institute)


async def gateways_for(folder, names, called, public=()):
    config, _ = configured(folder, ["s1", "s2"], names)
    config = replace(config, external=replace(config.external, gateway_urls=public))

    async def announce_gateway(*_):
        return {node.name: "start" for node in config.gateways}

    segments = SimpleNamespace(announce_gateway=announce_gateway)
    gateways = Gateways(config, config.gateways[0], "start", segments, lambda _: False)
    await gateways.refresh()
    [urls] = gateways.urls(["/path"], "ada", called)
    return [url.partition("/path")[0] for url in urls]


@pytest.mark.parametrize(
    ("names", "called", "expected"),
    [
        (["s1", "s2"], "s1", ["s1", "s2"]),
        (["public"], "s1", ["s1", "s2"]),
        (["public"], "public", ["public"]),
    ],
)
async def test_a_user_is_sent_to_every_gateway_that_they_can_verify(tmp_path, names, called, expected):
    assert await gateways_for(tmp_path, names, called) == [f"https://{host}:7002" for host in expected]


async def test_a_user_is_sent_to_every_gateway_whose_public_address_is_set(tmp_path):
    public = "https://one:7002", "https://two:7002"
    assert await gateways_for(tmp_path, ["one", "two"], "one", public) == list(public)


def test_without_that_setting_a_certificate_that_names_no_gateway_is_refused(tmp_path):
    """R20."""
    config, _ = configured(tmp_path, ["s1", "s2"], ["one", "two"])
    save_config(config, path := tmp_path / "cluster.toml")
    argv = ["node", "coordinator", "--name", "coordinator-0", "--config", path, "--dir", tmp_path / "node"]
    assert "external.gateway_urls" in run({}, *argv, status=1).stderr
    tls.require_public_gateways(replace(config, external=replace(config.external, gateway_urls=("a", "b"))))
    for coordinators, names in (["s1", "s2"], ["s1"]), (["s1"], ["one"]):
        tls.require_public_gateways(configured(tmp_path, coordinators, names)[0])
