"""One S3 endpoint: single attempts, each with a deadline, and their failures sorted into kinds."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator, Iterator, Sequence
from datetime import timedelta
from functools import cached_property
from typing import TYPE_CHECKING, Literal

import obstore
from blake3 import blake3
from obstore.exceptions import AlreadyExistsError, BaseError, PermissionDeniedError
from obstore.store import S3Store

from kinmul.config import Config, Node
from kinmul.errors import Corrupt, Unavailable
from kinmul.store import signatures
from kinmul.store.keys import STATUS, digest_of

if TYPE_CHECKING:
    from obstore.store import ClientConfig

# obstore otherwise starts a thread for every core, in each of the hundreds of workers on a machine.
os.environ.setdefault("TOKIO_WORKER_THREADS", "2")

Data = bytes | bytearray | memoryview
# A store node admits the keeper always, the service once it has caught up, the uploader only to staging/.
Identity = Literal["service", "uploader", "keeper"]

INTAKE_PORT = 8  # counted from a store node's first port, which serves all but writes
ATTEMPT_S = 60
IDLE_S = 30  # how long an unused connection is kept
SOUND_READ_S = 5  # SeaweedFS takes 13 s over a rotted object
PAGE = 1000  # the most keys that S3 lists or deletes in one request
_BROKEN_SIGNS = ("<Code>InternalError<", "IncompleteBody")


class Missing(Corrupt):
    """Nothing is stored under the key."""


class Mismatch(Corrupt):
    """The store vouches for its bytes, but they have another digest, so it was probably given these."""


class _Broken(Unavailable):
    """The endpoint is there, but reported an internal error or cut the body short."""


class Full(Exception):
    """A store node takes no more objects. It says so by denying the write."""


def access_key(config: Config, identity: Identity) -> str:
    return config.secrets.store_access_key + ("" if identity == "service" else f"-{identity}")


class Gateway:
    """Raises `Missing`, `Corrupt` or `Full` for an answer, and `Unavailable` for the lack of one."""

    def __init__(self, config: Config, node: Node | None, identity: Identity = "service") -> None:
        """Without a `node`, this is the operator's own S3."""
        self.name = node.name if node else config.external.store_endpoint
        scheme = "https" if config.tls else "http"
        self.url = f"{scheme}://{node.host}:{node.port}" if node else self.name
        self._intake_url = f"{scheme}://{node.host}:{node.port + INTAKE_PORT}" if node else self.url
        self._config = config
        self._access_key = access_key(config, identity if node else "service")

    @cached_property
    def _s3(self) -> S3Store:
        return self._connect(self.url)

    @cached_property
    def _intake(self) -> S3Store:
        return self._connect(self._intake_url)

    def _connect(self, url: str) -> S3Store:
        options: ClientConfig = {
            "allow_http": url.startswith("http:"),
            "timeout": timedelta(seconds=ATTEMPT_S),
            "pool_idle_timeout": timedelta(seconds=IDLE_S),
            "pool_max_idle_per_host": "4",
            "default_content_type": "application/octet-stream",
        }
        if self._config.tls:
            options["root_certificate"] = self._config.tls.authority
        return S3Store(
            self._config.bucket,
            endpoint=url,
            region=self._config.external.store_region,
            access_key_id=self._access_key,
            secret_access_key=self._config.secrets.store_secret_key,
            unsigned_payload=True,  # readers check BLAKE3, so SHA-256 at both ends would buy nothing
            client_options=options,
            retry_config={"max_retries": 0},
        )

    async def add(self, key: str, data: Data) -> None:
        """As `put`, but a copy that has the digest in its key stays, in case this writer is faulty."""
        if self._config.external.store_endpoint or not (digest := digest_of(key)):
            return await self.put(key, data)  # not every S3 has conditional writes
        with contextlib.suppress(AlreadyExistsError):
            return await self.put(key, data, mode="create")
        with contextlib.suppress(Corrupt, _Broken, TimeoutError):
            async with asyncio.timeout(SOUND_READ_S):
                if blake3(await self._download(key)).hexdigest() == digest:
                    return None
        return await self.put(key, data)

    async def put(self, key: str, data: Data, mode: Literal["create", "overwrite"] = "overwrite") -> None:
        with self._sorting_failures(key):
            try:
                await obstore.put_async(self._intake, key, data, mode=mode, use_multipart=False)
            except PermissionDeniedError as error:
                if "<Code>AccessDenied<" in str(error) and not self._config.external.store_endpoint:
                    raise Full(f"{self.name} is full") from error
                raise

    async def get(self, key: str, digest: str | None = None, size: int | None = None) -> bytes:
        try:
            data = await self._download(key, size)
        except _Broken:
            data = await self._second_opinion(key, size)
        if digest is not None and blake3(data).hexdigest() != digest:
            raise Mismatch(f"{self.name}'s copy of {key} fails its hash")
        return data

    async def _download(self, key: str, size: int | None = None) -> bytes:
        with self._sorting_failures(key):
            response = await obstore.get_async(self._s3, key)
            if size not in (None, response.meta["size"]):
                raise Corrupt(f"{key} has {response.meta['size']:,} bytes, not {size:,}")
            return (await response.bytes_async()).to_bytes()

    async def _second_opinion(self, key: str, size: int | None) -> bytes:
        """SeaweedFS fails in the same way over a rotted object and over a passing fault of its own.

        It is the object if it fails again on a node that can read another before and after.
        """
        await self._prove_health()
        try:
            return await self._download(key, size)
        except _Broken as error:
            await self._prove_health()
            raise Corrupt(f"{self.name} cannot read its copy of {key}") from error

    async def _prove_health(self) -> None:
        try:
            await self._download(STATUS)
        except Missing as error:  # always so on an operator's own S3, whose errors are taken as passing
            raise Unavailable(f"{self.name} broke off a read") from error

    async def delete(self, keys: list[str]) -> None:
        with self._sorting_failures(keys[0]):
            await obstore.delete_async(self._s3, keys)

    async def pages(self, prefix: str) -> AsyncIterator[list[str]]:
        """The keys under `prefix`, in order."""
        with self._sorting_failures(prefix):
            async for page in obstore.list(self._s3, prefix, chunk_size=PAGE):
                yield [entry["path"] for entry in page]

    async def prefixes(self, parent: str) -> list[str]:
        with self._sorting_failures(parent):
            listing = await obstore.list_with_delimiter_async(self._s3, parent)
        return [f"{prefix}/" for prefix in listing["common_prefixes"]]

    async def download_urls(self, keys: list[str], seconds: float) -> list[str]:
        return list(await obstore.sign_async(self._s3, "GET", keys, timedelta(seconds=seconds)))

    def upload_urls(self, sizes: Sequence[tuple[str, int]], seconds: float) -> list[str]:
        return signatures.upload_urls(
            f"{self._intake_url.rstrip('/')}/{self._config.bucket}",
            sizes,
            seconds,
            access_key=self._access_key,
            secret=self._config.secrets.store_secret_key,
            region=self._config.external.store_region,
        )

    @contextlib.contextmanager
    def _sorting_failures(self, key: str) -> Iterator[None]:
        try:
            yield
        except FileNotFoundError as error:
            raise Missing(f"{self.name} does not hold {key}") from error
        except AlreadyExistsError:
            raise
        except BaseError as error:
            text = str(error)
            kind = _Broken if any(sign in text for sign in _BROKEN_SIGNS) else Unavailable
            raise kind(f"{self.name}: {text.splitlines()[0][:300]}") from error
