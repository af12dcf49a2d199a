"""What someone without a credential, or with one signed URL, can get from a store node."""

import asyncio
import contextlib
import itertools
import json
import re
import socket
import ssl
import subprocess
from collections.abc import Iterator
from pathlib import Path

import httpx
import msgspec
import psutil
import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from kinmul.bundled.ceph import reports
from kinmul.config import PORTS
from kinmul.errors import Unavailable
from kinmul.net import certificates
from kinmul.ops import configure
from kinmul.store import keys
from kinmul.store.client import Store
from kinmul.supervision import credentials
from tests.cluster import command_line, of_those_left, wait_until
from tests.store import permitted
from tests.store.rig import Stores, chunk, fill, unreadable
from tests.store.signed import download_urls, upload_urls

NAME = "store-0"
KEY, SECRET = chunk("private", 2000)
METHODS = ("GET", "PUT", "POST", "DELETE")
VERSIONING = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
OWN_KEY = {  # with which nobody else could read the object
    "x-amz-server-side-encryption-customer-algorithm": "AES256",
    "x-amz-server-side-encryption-customer-key": "A" * 43 + "=",
    "x-amz-server-side-encryption-customer-key-md5": "cLyPS3KoaSFGi/joRB3OUQ==",
}
EVERYBODY = "http://acs.amazonaws.com/groups/global/AllUsers"


FOLDER, CEPH = ["folder", "folder with tls"], ["ceph", "ceph with tls"]
on_a_folder = pytest.mark.parametrize("stores", FOLDER, indirect=True)
on_ceph = pytest.mark.parametrize("stores", CEPH, indirect=True)


@pytest.fixture(scope="module", params=FOLDER + CEPH)
def stores(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Stores]:
    stores = Stores.of(tmp_path_factory.mktemp("access"), 3 if request.param in CEPH else 1)
    if "tls" in request.param:
        stores.config = msgspec.structs.replace(stores.config, tls=certificates.new_authority("test", []))
    with stores:
        asyncio.run(Store(stores.config).put(KEY, SECRET))
        yield stores


@pytest.fixture
def http(stores: Stores) -> Iterator[httpx.Client]:
    with httpx.Client(verify=stores.trust) as http:
        yield http


def listening(stores: Stores) -> list[tuple[str, int]]:
    lists = of_those_left(lambda process: process.net_connections("inet"), stores.family(NAME))
    sockets = [one for each in lists for one in each]
    return sorted({tuple(one.laddr) for one in sockets if one.status == psutil.CONN_LISTEN})


def test_only_its_own_ports_are_open_and_only_on_loopback(stores: Stores) -> None:
    node = stores.node(NAME)
    ports = node.ports[: PORTS["store"] - stores.config.runs_ceph]
    used = len(ports) - 1 if stores.config.runs_ceph else 1  # an OSD keeps one for when it has been given up
    own = {(node.host, port) for port in ports}
    assert set(listening(stores)) <= own and len(listening(stores)) == used
    for osd in stores.part(NAME, "ceph-osd"):
        assert f"--ms-bind-port-max={ports[-1]}" in osd.cmdline()


def own_certificate(stores: Stores) -> str:
    own = credentials.Credentials.within(stores.root / NAME / "run")
    (stores.root / "own.pem").write_text(Path(own.certificate).read_text() + Path(own.key).read_text())
    return "own.pem"


def inner_context(stores: Stores, pem: str | None) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if pem:
        context.load_cert_chain(stores.root / pem)
    return context


@pytest.fixture
def stranger(stores: Stores) -> str:
    """With TLS, this is the certificate that the cluster's other nodes hold."""
    other = stores.config.tls or certificates.new_authority("stranger", [])
    (stores.root / "other.pem").write_text(other.certificate + other.key)
    return "other.pem"


@on_a_folder
async def test_no_port_gives_or_changes_anything_without_a_credential(stores: Stores, stranger: str) -> None:
    paths = ["", "kinmul", "kinmul?list-type=2", f"kinmul/{KEY}", f"buckets/kinmul/{KEY}", "ui/index.html"]
    paths += ["dir/assign", "dir/status", "col/delete?collection=kinmul", "submit", "metrics", "debug/pprof/"]
    paths += ["status", ".tus/x"]

    def answered(scheme: str, pem: str | None) -> set[tuple[int, str]]:
        found = set()
        with httpx.Client(verify=inner_context(stores, pem)) as http:
            for (host, port), path, method in itertools.product(listening(stores), paths, METHODS):
                with contextlib.suppress(httpx.TransportError):
                    answer = http.request(method, f"{scheme}://{host}:{port}/{path}")
                    assert SECRET not in answer.content
                    if not answer.is_error and answer.content:
                        found.add((port - stores.node(NAME).port, path))
        return found

    assert answered("http", None) | answered("https", None) | answered("https", stranger) == set()
    assert await Store(stores.config).get(KEY) == SECRET
    assert await Store(stores.config).keys("tables/") == [KEY]


def test_the_s3_key_administers_nothing(stores: Stores, http: httpx.Client) -> None:
    """Workers hold it. With it nobody opens the bucket, keeps deleted objects or expires others."""
    secrets = stores.config.secrets
    signer = S3SigV4Auth(Credentials(secrets.store_access_key, secrets.store_secret_key), "s3", "us-east-1")

    def status(method: str, path: str, body: str = "", **headers: str) -> int:
        request = AWSRequest(method, f"{stores.url(NAME)}/{path}", data=body.encode(), headers=headers)
        signer.add_auth(request)
        return http.request(method, request.url, content=body, headers=dict(request.headers)).status_code

    assert status("GET", f"kinmul/{KEY}") == 200
    public = {"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": "arn:aws:s3:::kinmul/*"}
    attempts = {
        "policy": status(
            "PUT", "kinmul?policy", json.dumps({"Version": "2012-10-17", "Statement": [public]})
        ),
        "acl": status("PUT", "kinmul?acl", **{"x-amz-acl": "public-read"}),
        "object acl": status("PUT", f"kinmul/{KEY}?acl", **{"x-amz-acl": "public-read"}),
        "versioning": status("PUT", "kinmul?versioning", VERSIONING),
        "lifecycle": status("PUT", "kinmul?lifecycle", "<LifecycleConfiguration/>"),
        "another bucket": status("PUT", "other"),
        "deleting the bucket": status("DELETE", "kinmul"),
    }
    assert attempts == dict.fromkeys(attempts, 403)
    status("PUT", "kinmul/tables/public", "x", **{"x-amz-acl": "public-read"})
    assert http.get(f"{stores.url(NAME)}/kinmul/tables/public").status_code == 403
    assert status("DELETE", "kinmul/tables/public") == 204


@on_ceph
async def test_cephs_gateway_and_the_nodes_report_give_a_stranger_nothing(
    stores: Stores, http: httpx.Client, stranger: str
) -> None:
    paths = [
        "kinmul",
        "kinmul?list-type=2",
        f"kinmul/{KEY}",
        "kinmul?policy",
        "admin/user",
        "swift/v1/kinmul",
    ]
    answers = [http.request(how, f"{stores.url(NAME)}/{path}") for path in paths for how in METHODS]
    assert [answer.request for answer in answers if not answer.is_error] == []
    assert "kinmul" not in http.get(stores.url(NAME)).text
    assert await Store(stores.config).keys("tables/") == [KEY]

    def reported(scheme: str, pem: str | None) -> bool:
        with (
            contextlib.suppress(httpx.TransportError),
            httpx.Client(verify=inner_context(stores, pem)) as inner,
        ):
            return "groups" in inner.get(f"{scheme}://127.0.0.1:{stores.node(NAME).port + 1}").text
        return False

    assert reported("https", own_certificate(stores))
    assert [reported("http", None), reported("https", None), reported("https", stranger)] == [False] * 3


@on_ceph
def test_strangers_at_the_port_for_reports_get_no_threads(stores: Stores) -> None:
    node, supervisor = stores.node(NAME), psutil.Process(stores.processes[NAME].pid)
    with contextlib.ExitStack() as held:
        for _ in range(200):
            held.enter_context(socket.create_connection((node.host, node.port + 1), 60))
        wait_until(lambda: node in reports.of_all(stores.config), "a report for a later caller")
        assert supervisor.num_threads() < 150


@on_ceph
def test_cephs_own_ports_want_its_key_and_with_tls_encryption(stores: Stores, tmp_path: Path) -> None:
    def lists_objects(*options: str) -> bool:
        argv = [
            "rados",
            "-c",
            "run/ceph.conf",
            "--client-mount-timeout=15",
            "--rados-osd-op-timeout=15",
            *options,
        ]
        argv += ["--pool=default.rgw.buckets.data", "ls"]
        return KEY in subprocess.run(argv, cwd=stores.root / NAME, capture_output=True, text=True).stdout

    other = tmp_path / "keyring"
    subprocess.run(["ceph-authtool", "-C", other, "--gen-key", "-n", "client.admin"], check=True)
    assert lists_objects()
    assert not lists_objects(f"--keyring={other}")
    assert not lists_objects("--auth-client-required=none")
    assert not lists_objects("--ms-client-mode=crc")


async def test_a_signed_put_writes_its_size_to_its_staging_key_and_nothing_else(
    stores: Stores, http: httpx.Client
) -> None:
    store, staged = Store(stores.config), keys.staged("mine", 0)
    [[url, *_]] = upload_urls(store, [(staged, 4)], 60)
    source = f"/kinmul/{KEY}"
    tricks = [
        http.put(url, content=b"x"),
        http.put(url, content=bytes(30_000_000)),
        http.put(url, content=iter([b"of no stated length"])),
        http.put(url.replace(staged, KEY), content=b"four"),
        http.put(url.replace(staged, f"{staged}/..%2F..%2F..%2F{KEY}"), content=b"four"),
        http.put(url.replace(staged, keys.staged("mine", 1)), content=b"four"),
        http.put(url, headers={"x-amz-copy-source": source}, content=b"four"),
        http.put(
            url,
            headers={"x-amz-copy-source": source, "x-amz-copy-source-range": "bytes=0-3"},
            content=b"four",
        ),
        http.put(f"{url}&x-amz-copy-source={source}", content=b"four"),
        http.put(url, headers={"x-amz-acl": "public-read"}, content=b"four"),
        http.put(url, headers={"x-amz-grant-read": f'uri="{EVERYBODY}"'}, content=b"four"),
        http.put(f"{url}&acl", content=b"four"),
        http.get(url),
        http.delete(url),
    ]
    # Ceph ignores the first, and with TLS obeys the second. They spoil no more than the sender's own upload.
    own_harm = [{"x-amz-rename-source": source}, OWN_KEY]
    if not stores.config.runs_ceph:
        tricks += [http.put(url, headers=headers, content=b"four") for headers in own_harm]
    assert [trick.request for trick in tricks if not trick.is_error] == []
    assert await store.keys(keys.STAGING) == []
    for headers in own_harm:
        http.put(url, headers=headers, content=b"four")
    http.put(url, content=b"mine").raise_for_status()
    assert [await store.get(staged), await store.get(KEY)] == [b"mine", SECRET]


async def test_a_signed_get_reads_its_key_until_it_expires(stores: Stores, http: httpx.Client) -> None:
    store = Store(stores.config)
    [[url, *_]], [[brief, *_]] = await download_urls(store, [KEY], 60), await download_urls(store, [KEY], 1)
    assert url.startswith("https:")
    assert http.get(url).content == SECRET
    assert http.get(url.replace(KEY, f"{keys.PROBES}{NAME}")).status_code == 403
    assert http.put(url, content=b"x").status_code == 403
    async with asyncio.timeout(30):
        while http.get(brief).status_code != 403:
            await asyncio.sleep(0.2)


def test_no_secret_is_in_a_command_line_a_log_or_a_file_that_others_can_read(stores: Stores) -> None:
    directory = stores.root / NAME
    texts = [" ".join(command_line(process)) for process in stores.family(NAME)]
    texts += of_those_left(Path.read_text, (directory / "logs").iterdir())
    secrets = [stores.config.secrets.store_secret_key, stores.config.secrets.ceph_key]
    if stores.config.runs_ceph:
        secrets += [
            *re.findall(r"key = (\S+)", (directory / "run" / "keyring").read_text()),
            "X-Amz-Signature",
        ]
    assert not any(secret in text for text in texts for secret in secrets)
    private = "data", "run" if stores.config.runs_ceph else f"data/objects/{KEY}"
    assert [(directory / name).stat().st_mode & 0o077 for name in private] == [0, 0]


@pytest.mark.parametrize("count", [1, 3], ids=["folder", "ceph"])
async def test_a_changed_key_replaces_the_former_one_and_ends_its_urls(tmp_path: Path, count: int) -> None:
    stores = Stores.of(tmp_path, count)
    with stores:
        await Store(stores.config).put(KEY, SECRET)
        [former] = await download_urls(Store(stores.config), [KEY], 3600)
        stores.kill(*stores.names)
        stores.config = configure.with_settings(stores.config, ["secrets.store_secret_key=another"])
        stores.start(*stores.names)
        for url in stores.config.store_urls:
            assert await Store(stores.config, endpoints=[url]).get(KEY) == SECRET
        with httpx.Client(verify=stores.trust, trust_env=False, timeout=60) as http:
            assert {http.get(url).status_code for url in former} == {403}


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


async def test_a_worker_archives_with_permits_that_change_no_object(stores: Stores):
    await permitted.check_a_worker_can_archive_and_mend(stores.config)
    await permitted.check_a_permit_changes_no_object(stores.config)
