"""Whoever listens at the port of a stopped worker or store of a default cluster hears no request (N161)."""

import asyncio
import contextlib
import ssl
from unittest.mock import Mock

import httpx
import pytest
from msgspec.structs import replace
from obstore.exceptions import GenericError

from kinmul.bundled.ceph import bucket
from kinmul.config import Node
from kinmul.net import certificates, tls
from kinmul.net.http import HttpClient, HttpServer, signature
from kinmul.net.policy import Unreachable
from kinmul.ops import configure
from kinmul.store.connection import connect
from kinmul.worker.peers import plain_paths

HOST, PATH, SECRET = "127.0.0.1", "/chunks/private", b"genotypes"
CONFIG = configure.fresh([])


@pytest.fixture(params=["plain", "with a certificate of its own"])
async def impostor(request, tmp_path):
    """Its port. It must have been called, and have heard at most the beginning of a handshake."""
    heard, context = asyncio.Queue(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    own = certificates.from_secret("a guess", HOST)
    (tmp_path / "own.pem").write_text(own.key + own.certificate)
    context.load_cert_chain(tmp_path / "own.pem")

    async def listen(reader, writer):
        said = b""
        with contextlib.closing(writer), contextlib.suppress(OSError):
            if request.param != "plain":
                await writer.start_tls(context)
            said = await reader.read(1 << 16)
        heard.put_nowait(said)

    async with await asyncio.start_server(listen, HOST, 0) as server:
        yield server.sockets[0].getsockname()[1]
        said = await asyncio.wait_for(heard.get(), 60)
    assert said[:1] in (b"", b"\x16") and SECRET not in said and b"private" not in said


async def test_at_a_workers_port(impostor):
    peer = HttpClient(CONFIG.secrets.pool_key, tls.pool_context(CONFIG.for_pool()))
    with pytest.raises(Unreachable):
        await peer.request(Mock(endpoint=f"{HOST}:{impostor}"), "PUT", PATH, SECRET)
    await peer.close()


async def test_at_a_stores_port(impostor):
    config = replace(CONFIG, nodes=(Node(name="store-0", role="store", host=HOST, port=impostor),))
    with pytest.raises(GenericError):
        await connect(config, config.store_urls[0]).put_async("private", SECRET)


async def test_at_the_port_where_a_ceph_node_makes_its_bucket(impostor):
    config = replace(CONFIG, nodes=(node := Node(name="store-0", role="store", host=HOST, port=impostor),))
    with pytest.raises(httpx.ConnectError):
        await asyncio.to_thread(bucket._put, config, node, "private", "a policy")


async def test_a_worker_obeys_no_signed_request_that_comes_without_the_pools_certificate():
    served, key = [], CONFIG.secrets.pool_key
    worker = HttpServer(
        key, tls.pool_context(CONFIG, server=True), {("GET", PATH): served.append}, plain=plain_paths(CONFIG)
    )
    port, uncertified = (
        await worker.start(HOST, 0),
        ssl.create_default_context(cadata=tls.for_ray(CONFIG).authority),
    )
    request = f"GET {PATH} HTTP/1.1\r\nHost: w\r\nAuthorization: {signature(key, 'GET', PATH)}\r\n\r\n"
    for context in None, uncertified:
        reader, writer = await asyncio.open_connection(HOST, port, ssl=context)
        with contextlib.closing(writer), contextlib.suppress(OSError):
            writer.write(request.encode())
            assert (await reader.read(12)) in (b"", b"HTTP/1.1 403")
    await worker.close()
    assert not served
