"""What someone without a credential, or with one signed URL, can get from a store node."""

import asyncio
import contextlib
import socket
import ssl
import struct
from collections.abc import Iterator
from pathlib import Path

import httpx
import msgspec
import psutil
import pytest

from kinmul.config import PORTS
from kinmul.errors import Unavailable
from kinmul.launch import certificates
from kinmul.store import keys
from kinmul.store.client import Store
from kinmul.store.gateway import INTAKE_PORT
from tests.store.rig import Stores, chunk, fill, unreadable

NAME = "store-0"
KEY, SECRET = chunk("private", 2000)
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"


@pytest.fixture(scope="module", params=["plain", "tls"])
def stores(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Stores]:
    stores = Stores.of(tmp_path_factory.mktemp("access"), 1)
    if request.param == "tls":
        stores.config = msgspec.structs.replace(stores.config, tls=certificates.new_authority("test", []))
    with stores:
        asyncio.run(Store(stores.config).put(KEY, SECRET))
        yield stores


@pytest.fixture
def http(stores: Stores) -> Iterator[httpx.Client]:
    tls = stores.config.tls
    with httpx.Client(verify=ssl.create_default_context(cadata=tls.authority) if tls else True) as http:
        yield http


def listening(stores: Stores) -> list[tuple[str, int]]:
    sockets = [one for process in stores.family(NAME) for one in process.net_connections("inet")]
    return sorted({tuple(one.laddr) for one in sockets if one.status == psutil.CONN_LISTEN})


def file_id(stores: Stores) -> str:
    """The volume server's name for the secret, read off the disk: knowing it must not help."""
    for path in (stores.root / NAME).rglob("kinmul_*.dat"):
        content = path.read_bytes()
        if (at := content.find(SECRET)) >= 0:
            cookie, number = struct.unpack_from(">IQ", content, at - 20)
            return f"{path.stem.split('_')[1]},{number:02x}{cookie:08x}"
    raise LookupError("the secret is in no volume")


def test_only_its_own_ports_are_open_and_only_on_loopback(stores: Stores) -> None:
    node = stores.node(NAME)
    assert listening(stores) == [(node.host, node.port + offset) for offset in range(PORTS["store"])]


async def test_no_port_gives_or_changes_anything_without_a_credential(
    stores: Stores, http: httpx.Client
) -> None:
    fid = file_id(stores)
    paths = [
        "",
        "kinmul",
        "kinmul?list-type=2",
        f"kinmul/{KEY}",
        f"buckets/kinmul/{KEY}",
        fid,
        "ui/index.html",
    ]
    paths += [
        "buckets/kinmul/tables/private/",
        f"?proxyChunkId={fid}",
        "dir/assign",
        "status",
        "debug/pprof/",
    ]
    paths += [
        f"dir/lookup?fileId={fid}&read=yes",
        "col/delete?collection=kinmul",
        "submit",
        ".tus/x",
        "metrics",
    ]
    answers = []
    for host, port in listening(stores):
        scheme = (
            "https" if stores.config.tls and port - stores.node(NAME).port in (0, INTAKE_PORT) else "http"
        )
        for path in paths:
            for method in ("GET", "PUT", "POST", "DELETE"):
                with contextlib.suppress(httpx.TransportError):
                    answers.append(http.request(method, f"{scheme}://{host}:{port}/{path}", content=b"x"))
    assert any(a.status_code == 401 and a.request.url.path == f"/{fid}" for a in answers)
    telling = (SECRET, KEY[-64:].encode(), b'"fid"', b"eyJ", b"goroutine")  # every JWT starts with eyJ
    for answer in answers:
        told = (answer.content + repr(answer.headers).encode()).replace(
            answer.request.url.path[-64:].encode(), b""
        )
        assert answer.is_error or not any(sign in told for sign in telling), answer.request
        assert SECRET not in answer.content, answer.request
    assert await Store(stores.config).get(KEY) == SECRET
    assert await Store(stores.config).keys("tables/") == [KEY]


@pytest.mark.parametrize("offset", [1, 3, 5, 7])
def test_grpc_takes_neither_plain_text_nor_a_stranger(stores: Stores, offset: int) -> None:
    def greeted(context: ssl.SSLContext | None) -> bool:
        """gRPC opens with a SETTINGS frame."""
        node = stores.node(NAME)
        with (
            contextlib.suppress(OSError),
            socket.create_connection((node.host, node.port + offset), 10) as raw,
            context.wrap_socket(raw) if context else raw as line,
        ):
            line.sendall(HTTP2_PREFACE)
            return line.recv(9)[3:4] == b"\4"
        return False

    def tls(pem: str | None) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.set_alpn_protocols(["h2"])
        if pem:
            context.load_cert_chain(stores.root / pem)
        return context

    other = stores.config.tls or certificates.new_authority("stranger", [])
    (stores.root / "other.pem").write_text(other.certificate + other.key)
    assert greeted(tls(f"{NAME}/run/inner.pem"))
    assert [greeted(None), greeted(tls(None)), greeted(tls("other.pem"))] == [False] * 3


async def test_a_signed_put_writes_its_size_to_its_staging_key_and_nothing_else(
    stores: Stores, http: httpx.Client
) -> None:
    store, staged = Store(stores.config), keys.staged("mine", 0)
    [[url]] = store.upload_urls([(staged, 4)], 60)
    source, intake = f"/kinmul/{KEY}", httpx.URL(url).netloc.decode()
    gateway = httpx.URL(stores.gateway(NAME).url).netloc.decode()
    tricks = [
        http.put(url, content=b"x"),
        http.put(url, content=bytes(30_000_000)),
        http.put(url, content=iter([b"of no stated length"])),
        http.put(url.replace(intake, gateway), headers={"Host": intake}, content=b"four"),
        http.put(url.replace(staged, KEY), content=b"four"),
        http.put(url.replace(staged, f"{staged}/..%2F..%2F..%2F{KEY}"), content=b"four"),
        http.put(url.replace(staged, keys.staged("mine", 1)), content=b"four"),
        http.put(url, headers={"x-amz-copy-source": source}, content=b"four"),
        http.put(url, headers={"x-amz-rename-source": source}, content=b"four"),
        http.put(f"{url}&x-amz-copy-source={source}", content=b"four"),
        http.put(url, headers={"x-amz-acl": "public-read"}, content=b"four"),
        http.put(f"{url}&acl", content=b"four"),
        http.get(url),
        http.delete(url),
    ]
    assert [trick.request for trick in tricks if not trick.is_error] == []
    assert await store.keys(keys.STAGING) == []
    http.put(url, content=b"mine").raise_for_status()
    assert [await store.get(staged), await store.get(KEY)] == [b"mine", SECRET]
    with pytest.raises(ValueError, match="only staging"):
        store.upload_urls([(KEY, 4)], 60)


async def test_a_signed_get_reads_its_key_until_it_expires(stores: Stores, http: httpx.Client) -> None:
    store = Store(stores.config)
    [[url]], [[brief]] = await store.download_urls([KEY], 60), await store.download_urls([KEY], 1)
    assert url.startswith("https:" if stores.config.tls else "http:")
    assert http.get(url).content == SECRET
    assert http.get(url.replace(KEY, keys.STATUS)).status_code == 403
    assert http.put(url, content=b"x").status_code == 403
    async with asyncio.timeout(30):
        while http.get(brief).status_code != 403:
            await asyncio.sleep(0.2)


def test_no_secret_is_in_a_command_line_a_log_or_a_file_that_others_can_read(stores: Stores) -> None:
    directory = stores.root / NAME
    texts = [" ".join(process.cmdline()) for process in stores.family(NAME)]
    texts += [path.read_text() for path in (directory / "logs").iterdir()]
    assert not any(stores.config.secrets.store_secret_key in text for text in texts)
    assert [(directory / name).stat().st_mode & 0o077 for name in ("data", "run")] == [0, 0]


async def test_replicas_catch_up_over_tls_and_clients_trust_only_their_authority(tmp_path: Path) -> None:
    stores = Stores.of(tmp_path, 3)
    stores.config = msgspec.structs.replace(stores.config, tls=certificates.new_authority("test", []))
    with stores:
        store = Store(stores.config)
        objects = await fill(store, "tls", 30)
        stores.kill(NAME)
        stores.empty(NAME)
        stores.start(NAME)
        stores.kill("store-1")
        assert await unreadable(store, objects) == []
        misled = msgspec.structs.replace(stores.config, tls=certificates.new_authority("other", []))
        with pytest.raises(Unavailable):
            await Store(misled, deadline_s=1).get(next(iter(objects)))
