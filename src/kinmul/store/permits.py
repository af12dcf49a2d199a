"""Permits: the signed URLs with which a worker reads or creates one object, without holding the store's key.

A gateway signs them (`gateway/granting.py`). A worker asks anew for every attempt, so no URL runs out during
a long job or an outage, and the worker's own clock does not matter. It also saves the permits of its
unarchived tiles, and uses those while no gateway answers. See journal/workers-without-the-stores-key.md.
"""

import asyncio
import random
import time
from collections.abc import Mapping, Sequence
from functools import cached_property
from http import HTTPStatus
from pathlib import Path

import msgspec

from kinmul.config import Config
from kinmul.errors import Unavailable
from kinmul.net import http, tls
from kinmul.net.policy import Attempt, Policy, TryAgain
from kinmul.store.client import DEADLINE_S, MIN_HEDGE_DELAY_S, PROBE, SLOWEST_BYTES_S, Data
from kinmul.store.keys import OWN_MARKER

ASK, WRITE = "/pool/permits", "/pool/objects/"  # a gateway's routes
FOLDER = "permits"  # in a worker's
# The headers that a URL to create demands. The first keeps it from replacing an object. Some stores obey an
# unsigned `x-amz-copy-source`, and a copy ignores that condition. The second makes every copy invalid.
ONLY_CREATE = {"if-none-match": "*", "x-amz-metadata-directive": "NO-COPY"}
MOST_AT_ONCE = 64  # objects in one request
ASK_S = 10.0
SHORT_ASK_S = 1.0  # if a saved permit would do, or the request is only to save one
SILENT_S = 10.0  # for so long after the gateways have failed, a saved permit is used without asking


class Wanted(msgspec.Struct, frozen=True):
    sizes: dict[str, int]  # by key: of the object that is to be created, or 0 if it is only to be read
    endpoints: list[str]


class Permit(msgspec.Struct, frozen=True, omit_defaults=True):
    """For one object. Its URLs are listed by the store's endpoints."""

    good_s: float  # for so long from when it was signed
    read: dict[str, str] = {}
    create: dict[str, str] = {}  # empty if the store would let such a URL do more; then a gateway writes
    may_write: bool = False
    authority: str = ""  # of the bundled store's certificates


class NotPermitted(Unavailable):
    """The ledger has no table or cohort that the object would belong to."""


class Permits:
    """A worker's calls to the gateways. It saves permits in the first of `folders`, and looks in all."""

    def __init__(self, config: Config, folders: Sequence[Path]) -> None:
        self._config, self._folders = config, folders
        gateways = [f"{node.host}:{node.gateway_port}" for node in config.gateways]
        self._gateways = random.sample(gateways, len(gateways))  # it keeps to the first that answers
        self._asking = Policy("gateway", min_delay_s=MIN_HEDGE_DELAY_S)
        self._writing = Policy("gateway", min_delay_s=ASK_S)
        files = (file for folder in folders for file in folder.glob("*"))
        self._saved = {file.name.replace(".", "/"): file for file in files}
        self._renew_at: dict[str, float] = {}
        self._silent_until = 0.0

    async def get(self, key: str, size: int, endpoint: str) -> Permit:
        """A fresh permit, or else a saved one, or else `Unavailable`."""
        file = self._saved.get(key)
        if not (file and time.monotonic() < self._silent_until):
            try:
                return (await self._ask(Wanted({key: size}, [endpoint]), SHORT_ASK_S if file else ASK_S))[key]
            except Unavailable:
                self._silent_until = time.monotonic() + SILENT_S
                if not file:
                    raise
        try:
            return msgspec.msgpack.decode(await asyncio.to_thread(file.read_bytes), type=Permit)
        except (OSError, msgspec.DecodeError) as error:
            raise Unavailable(f"no gateway answers, and the saved permit cannot be read: {error}") from error

    def lacks(self, key: str) -> bool:
        """Whether none is saved, so that the object has to wait for a gateway."""
        return key not in self._saved

    async def save(self, sizes: Mapping[str, int]) -> None:
        """Has the folder hold current permits for all that it takes to archive these objects, and no more."""
        wanted = {OWN_MARKER: 0, PROBE: 1, **sizes}
        for key in self._saved.keys() - wanted.keys():
            self._renew_at.pop(key, None)
            self._saved.pop(key).unlink(missing_ok=True)
        now = time.monotonic()
        due = [key for key in wanted if self._renew_at.get(key, 0) <= now] if sizes else []
        for at in range(0, len(due), MOST_AT_ONCE):
            some = {key: wanted[key] for key in due[at : at + MOST_AT_ONCE]}
            permits = await self._ask(Wanted(some, self._config.store_urls), 2 * SHORT_ASK_S)
            self._saved |= await asyncio.to_thread(self._write_files, permits)
            self._renew_at |= {key: now + permit.good_s / 2 for key, permit in permits.items()}

    async def write(self, key: str, data: Data) -> http.Reply:
        """Has a gateway store the object. That replaces nothing but bytes which fail the key's digest."""
        seconds = DEADLINE_S + len(data) / SLOWEST_BYTES_S
        # A write is raced only after many seconds, so it begins where a permit has just come from.
        order = sorted(self._gateways, key=lambda each: -self._asking.answered_at.get(each, 0))
        return await self._call(self._writing, order, "PUT", WRITE + key, data, seconds)

    async def aclose(self) -> None:
        await self._http.close()

    def _write_files(self, permits: Mapping[str, Permit]) -> dict[str, Path]:
        """Writes each permit to a file, and returns the paths.

        They are not synced, since a worker that restarts asks for all of them again.
        """
        self._folders[0].mkdir(mode=0o700, exist_ok=True)
        files = {key: self._folders[0] / key.replace("/", ".") for key in permits}
        draft = self._folders[0] / "draft"
        for key, permit in permits.items():
            draft.write_bytes(msgspec.msgpack.encode(permit))
            draft.replace(files[key])
        return files

    async def _ask(self, wanted: Wanted, seconds: float) -> dict[str, Permit]:
        body = msgspec.msgpack.encode(wanted)
        reply = await self._call(self._asking, self._gateways, "POST", ASK, body, seconds)
        return msgspec.msgpack.decode(reply.body, type=dict[str, Permit])

    async def _call(
        self, policy: Policy, gateways: Sequence[str], method: str, path: str, body: Data, seconds: float
    ) -> http.Reply:
        async def send(attempt: Attempt) -> http.Reply:
            reply = await self._http.request(attempt, method, path, body)
            if reply.status == HTTPStatus.FORBIDDEN:
                raise TryAgain(
                    "it has another pool key, or is of an earlier version and must be upgraded first"
                )
            if reply.status not in (HTTPStatus.OK, HTTPStatus.CONFLICT, HTTPStatus.INSUFFICIENT_STORAGE):
                raise TryAgain(bytes(reply.body[:300]).decode(errors="replace"))
            return reply

        return await policy.call(gateways, send, timeout_s=seconds)

    @cached_property
    def _http(self) -> http.HttpClient:
        return http.HttpClient(self._config.secrets.pool_key, tls.gateway_trust(self._config))
