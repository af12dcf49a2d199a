"""What every coordinator does unasked.

Each function does one round, and returns the seconds to rest before the next.
"""

import asyncio
import logging

from kinmul import wire
from kinmul.api.service import Service
from kinmul.config import MIB
from kinmul.ledger import durability as ledger_durability
from kinmul.ledger.tables import Placed
from kinmul.store import durability as store_durability
from kinmul.store import keys

COLLECT_EVERY_S = 5.0
LISTED_PER_S = 200  # prefixes, on average, so that a store that has grown large is listed more rarely
SCRUB_BYTES_PER_S = 4 * MIB  # a third of a terabyte a day, for each coordinator
SCRUB_IDLE_S = 10.0

log = logging.getLogger(__name__)


async def relay_endings(service: Service) -> float:
    async for job_id, state in service.ledger.jobs.endings():
        service.endings.announce(job_id)
        service.metrics.endings.labels(state).inc()
        if state == "cancelled":
            service.runner.wake()
    return 0.5


async def collect(service: Service) -> float:
    """Goes by what the store holds, and so also finds what a straggler wrote after its job was buried."""
    await service.ledger.garbage.bury()
    held = [prefix.rstrip("/") for parent in keys.PARENTS for prefix in await service.store.prefixes(parent)]
    for prefix in await service.ledger.garbage.buried(held):
        await service.store.delete_prefix(f"{prefix}/")
        service.metrics.collected.inc()
    return min(600, max(COLLECT_EVERY_S, len(held) / LISTED_PER_S))


async def scrub(service: Service) -> float:
    every_s = service.config.policy.scrub_every_s
    placed = await service.ledger.tables.next_to_scrub(every_s) if every_s else None
    if placed is None:
        return SCRUB_IDLE_S
    await examine(service, placed)
    return max(0.05, placed.size_bytes / SCRUB_BYTES_PER_S)


async def inspect(service: Service) -> float:
    """Asks whether the ledger and the store are really durable: at start-up, and as nodes come and go."""
    checks = (ledger_durability.problems, store_durability.problems)
    answers = await asyncio.gather(*(asyncio.to_thread(check, service.config) for check in checks))
    found = [problem for problems in answers for problem in problems]
    for problem in found:
        if problem not in service.warnings:
            log.warning("durability: %s", problem)
    if service.warnings and not found:
        log.info("durability: the earlier warnings no longer hold")
    service.warnings[:] = found
    return 15 if found else 300


async def examine(service: Service, placed: Placed) -> wire.Verdict:
    """Reads a chunk, and has it recomputed if no copy is sound."""
    if placed.good and await service.examiner.is_intact(placed):
        verdict = wire.Verdict(
            outcome="intact", message=f"the store has a sound copy of chunk {placed.chunk}"
        )
    elif lost := await service.ledger.tables.reopen(placed):
        verdict = wire.Verdict(outcome="lost", message=lost)
    else:
        service.runner.wake()
        verdict = wire.Verdict(outcome="repairing", message=f"chunk {placed.chunk} is being recomputed")
    if verdict.outcome != "intact":
        log.warning("the store lost a chunk: %s", verdict.message, extra={"job": placed.table_id})
    service.metrics.chunk_checks.labels(verdict.outcome).inc()
    return verdict
