"""Tells the ledger which workers are silent, so that uploads pass them by and lost ones are forgotten.

A worker that Slurm has killed never says that it has left, and never returns under its name.
See journal/workers-come-and-go.md.
"""

import logging

from kinmul.config import Config
from kinmul.engine.client import Engine
from kinmul.ledger.records.members import Members
from kinmul.pool.sessions import Pool

FORGET_S = 120.0  # Ray's nodes take up to a minute to notice that their head has restarted

log = logging.getLogger(__name__)


async def take(config: Config, pool: Pool, engine: Engine, members: Members) -> None:
    """Does nothing while no job could run: this coordinator may be cut off, and jobs must still be queued."""
    if pool.live_count < 2 or pool.lacks_second_machine:
        return
    heard = [name for name, each in pool.sessions.items() if each.answering]
    silent = [name for name, each in pool.sessions.items() if not each.answering and each.tried]
    # The workers that the configuration names are meant to return, so `doctor` should go on missing them.
    expected = {name for node in config.nodes_of("worker") for name in node.worker_names}
    gone = [name for name in silent if name not in expected and name not in engine.members]
    for name in await members.note_silence(heard, silent, gone, FORGET_S):
        log.warning("%s has been silent for %.0f s, and is taken off the list of workers", name, FORGET_S)
