"""Nodes ignore the proxies that their environment names."""

import select
import socket

import pytest

from tests.cluster import running


@pytest.mark.parametrize("tls", [False, True], ids=["plain pieces", "tls"])
def test_no_process_of_a_cluster_calls_its_environments_proxy(tls):
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        names = "HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY"
        env = dict.fromkeys(names, f"http://127.0.0.1:{proxy.getsockname()[1]}") | {"NO_PROXY": ""}
        with running(workers=3, tls=tls, env=env | {name.lower(): env[name] for name in env}) as cluster:
            cluster.await_healthy()
        if select.select([proxy], [], [], 0)[0]:
            with proxy.accept()[0] as caller:
                pytest.fail(f"the proxy was sent {caller.recv(200)!r}")
