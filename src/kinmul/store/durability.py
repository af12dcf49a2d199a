"""Checks that the store works and is durable. S3 cannot tell that, so each bundled node stores a note."""

import asyncio
import contextlib
import os

from kinmul.config import Config, Node
from kinmul.errors import KinmulError
from kinmul.store import diagnosis, short_loop, versions
from kinmul.store.client import Store
from kinmul.store.keys import PROBES

ROUND_TRIP_S = 10


def problems(config: Config) -> list[str]:
    """A sentence for each faulty endpoint or disk. It blocks for a few round trips at most."""

    async def check_all() -> list[str]:
        notes = (_note(config, node) for node in config.nodes_of("store"))
        return await asyncio.gather(*notes, *(_problem(config, url) for url in config.store_urls))

    return [problem for problem in short_loop.run(check_all()) if problem]


async def announce(config: Config, node: Node, unsynced: str | None, doubt: str = "") -> None:
    """Stores, through this node's own gateway, why a power cut could lose what the node confirms.

    `doubt` is why it does not erase all that it should.
    """
    own = config.store_urls[config.nodes_of("store").index(node)]
    faults = [unsynced and f"is not durable: {unsynced}", doubt and f"has put off erasing: {doubt}"]
    note = "; ".join(f"{node.name} {fault}" for fault in faults if fault) or "\n"
    await Store(config, deadline_s=ROUND_TRIP_S, endpoints=[own]).put(f"{PROBES}{node.name}", note.encode())


async def _note(config: Config, node: Node) -> str:
    with contextlib.suppress(KinmulError):  # `_problem` reports a store that cannot be read
        return (await Store(config, deadline_s=ROUND_TRIP_S).get(f"{PROBES}{node.name}")).decode().strip()
    return ""


async def _problem(config: Config, url: str) -> str:
    store, probe = Store(config, deadline_s=ROUND_TRIP_S, endpoints=[url]), os.urandom(16)
    prefix = f"{PROBES}{probe.hex()}/"
    name, is_operators = f"bucket '{config.bucket}' at {url}", bool(config.external.store_urls)
    unusable = f"{name} cannot be written, read and deleted from"
    try:
        if is_operators and (cause := await diagnosis.why_unusable(config, url)):
            return f"{unusable}: {cause}"
        await store.put(key := f"{prefix}probe", probe)
        intact = await store.get(key) == probe
        is_public = is_operators and await diagnosis.is_public(config, url, key)
        await store.delete_prefix(prefix)
        unsafe = await versions.problem(config, [url])
    except KinmulError as error:
        return f"{unusable}: {error}"
    found = [
        unsafe and f"at {url}, {unsafe}",
        is_public and f"anyone can read {name} without a key; take public access out of its policy",
        not intact and f"{url} returned other bytes than it was given",
    ]
    return ". Also, ".join(each for each in found if each)
