"""The start-up check: would what the store confirms survive a power cut, and the loss of a machine?"""

import asyncio
import os
from collections import Counter

from kinmul.config import Config, Node
from kinmul.errors import KinmulError
from kinmul.store import status
from kinmul.store.client import Store
from kinmul.store.gateway import Gateway
from kinmul.store.keys import NODE

ROUND_TRIP_S = 10


def problems(config: Config) -> list[str]:
    """Each in a sentence with its remedy; none if all is well. It blocks for a few seconds at most."""
    return asyncio.run(_external(config) if config.external.store_endpoint else _bundled(config))


async def _bundled(config: Config) -> list[str]:
    nodes = config.nodes_of("store")
    statuses = await asyncio.gather(*(status.read(Gateway(config, node)) for node in nodes))
    found = [problem for node, told in zip(nodes, statuses, strict=True) for problem in _of_node(node, told)]
    hosts = Counter(node.host for node in nodes)
    if len(hosts) > 1:  # a cluster on one machine is a rehearsal, and its operator knows that
        found += [
            f"{count} store nodes share the machine {host}, which may hold both copies of an object; "
            "run one store node a machine"
            for host, count in hosts.items()
            if count > 1
        ]
    if len(nodes) == 2:
        found.append("with 2 store nodes, nothing can be stored while either is away; run 3 or more")
    return found


def _of_node(node: Node, told: status.Status | None) -> list[str]:
    if told is None:
        return [f"{node.name} is down or still catching up, so its durability is unknown; see its log"]
    found = [f"{node.name} is not durable: {told.unsynced}"] if told.unsynced else []
    if told.full:
        found.append(f"{node.name} is full; delete cohorts or tables, or give it more space")
    return found


async def _external(config: Config) -> list[str]:
    """S3 has no way to ask about disks, so this shows only that what is written can be read at once."""
    store = Store(config, deadline_s=ROUND_TRIP_S)
    probe = os.urandom(16)
    prefix = f"{NODE}{probe.hex()}/"
    try:
        await store.put(f"{prefix}probe", probe)
        intact = await store.get(f"{prefix}probe") == probe
        await store.delete_prefix(prefix)
    except KinmulError as error:
        return [f"bucket '{config.bucket}' cannot be written, read and deleted from: {error}"]
    return [] if intact else [f"{config.external.store_endpoint} returned other bytes than it was given"]
