"""Holding the ledger against the store, for nodes and commands. `integrity/marks.py` has the method."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from pathlib import Path
from typing import TypeVar

from kinmul.config import Config, Node
from kinmul.errors import Unavailable
from kinmul.integrity import marks
from kinmul.integrity.number_file import FILE, read_numbers
from kinmul.integrity.pool_witness import hold_against
from kinmul.ledger.database import Database
from kinmul.ledger.marks import Marks, awaited_workers
from kinmul.store import short_loop
from kinmul.store.client import Store
from kinmul.store.durability import ROUND_TRIP_S
from kinmul.supervision import history
from kinmul.supervision.children import NodeFailed

T = TypeVar("T")

OUTAGE_S = 60


async def run(step: Callable[[Marks, Store], Awaitable[T]], config: Config, store: Store | None = None) -> T:
    with contextlib.closing(Database(config, size=1)) as database:
        return await step(Marks(database), store or Store(config, deadline_s=ROUND_TRIP_S))


async def patiently(step: Callable[[Marks, Store], Awaitable[T]], config: Config, store: Store) -> T:
    return await despite_outages(lambda: run(step, config, store))


async def despite_outages(step: Callable[[], Awaitable[T]]) -> T:
    """For a step of long work, which a failover of the ledger should not undo."""
    deadline = None  # from the first failure, since the step itself may take longer
    while True:
        try:
            return await step()
        except Unavailable as error:
            deadline = deadline or time.monotonic() + OUTAGE_S
            if isinstance(error, marks.Mismatch) or time.monotonic() > deadline:
                raise
        await asyncio.sleep(0.5)


def mismatch(config: Config) -> str:
    """What the two lack. It is empty if they agree, or one does not answer."""
    try:
        short_loop.run(run(marks.compare, config))
    except Unavailable as error:
        return in_full(config, error) if isinstance(error, marks.Mismatch) else ""
    return ""


def known_mismatch(config: Config) -> str:
    """As `mismatch`, but a store that is silent may have said in the ledger why it does not start."""

    async def find(ledger: Marks, store: Store) -> str:
        try:
            await marks.compare(ledger, store)
        except marks.Mismatch as error:
            return str(error)
        except Unavailable:
            return (await ledger.position()).lacking or ""
        return ""

    with contextlib.suppress(Unavailable):
        return short_loop.run(run(find, config))
    return ""


def in_full(config: Config, found: marks.Mismatch) -> str:
    """With the store's loss beside the ledger's, if it has one and answers."""
    with contextlib.suppress(Unavailable):
        return short_loop.run(run(partial(marks.in_full, found=found), config)).description
    return str(found)


def awaited_witnesses(config: Config) -> str:
    """Which workers a ledger that has crashed waits for, if any."""
    with contextlib.suppress(Unavailable):
        at = short_loop.run(run(lambda ledger, _: ledger.position(), config))
        return awaited_workers(at) if at.awaits_witnesses else ""
    return ""


def consult_folders(config: Config, folders: Collection[Path]) -> None:
    """Reads what workers remember from their folders, if a ledger that has crashed waits for their word."""

    async def consult(ledger: Marks, _: Store) -> None:
        if (at := await ledger.position()).awaits_witnesses:
            found = [(read_numbers(folder / FILE).get(at.ledger, 0), folder.name) for folder in folders]
            await hold_against(ledger, at, {name: number for number, name in sorted(found)})

    with contextlib.suppress(Unavailable):
        short_loop.run(run(consult, config))


def refuse_if_emptied(config: Config, node: Node, directory: Path) -> None:
    """For a store that has no data and no replica to catch up from. It starts once its loss is accepted."""
    if (marker := history.held_data(config, node, directory)) and _has_ledger(config):
        with contextlib.suppress(Unavailable):
            if not short_loop.run(run(lambda ledger, _: marks.note_empty_store(ledger), config)):
                marker.unlink()
    history.refuse_if_emptied(config, node, directory)


def _has_ledger(config: Config) -> bool:
    return bool(config.external.ledger_dsn or config.nodes_of("ledger"))


def refuse_if_behind(config: Config, node: Node) -> None:
    """For the only store, which workers and signed URLs reach past the coordinators.

    If the ledger is away the node starts, and the coordinators compare the two when it is back.
    """

    async def check(ledger: Marks, store: Store) -> None:
        try:
            await marks.approve(ledger, store)
        except marks.StoreBehind as error:
            with contextlib.suppress(Unavailable):
                await ledger.store_refused(str(error))
            raise NodeFailed(f"{node.name} does not start, since {error}") from None

    if _has_ledger(config):
        with contextlib.suppress(Unavailable):
            short_loop.run(run(check, config))
