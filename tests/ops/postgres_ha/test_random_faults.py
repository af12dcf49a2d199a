"""Overlapping faults of every kind, under load. KINMUL_LEDGER_SEEDS=100:140 runs a longer series."""

import os
import random
import shutil
import signal
import time

import pytest

from tests.ops.ledgers import Ledgers

SEEDS = range(*map(int, os.environ.get("KINMUL_LEDGER_SEEDS", "0:2").split(":")))


@pytest.mark.parametrize("seed", SEEDS)
def test_no_confirmed_commit_is_lost(ledgers: Ledgers, seed: int) -> None:
    """Up to four nodes are struck and brought back at random moments. One replica's disk may forget."""
    chance = random.Random(seed)
    primary, *standbys = ledgers.roles()
    victims = chance.sample([primary, *standbys, *ledgers.etcds], chance.randint(1, 3))
    if primary not in victims and chance.random() < 0.7:
        victims.append(primary)
    forgetful = chance.choice([primary, *standbys])
    ledgers.snapshot(forgetful)
    steps, struck = chance.sample(victims * 2, 2 * len(victims)), set()
    with ledgers.under_load():
        ledgers.write(5)
        for node in steps:
            time.sleep(chance.choice([0, 0.3, 1, 3, 6]))  # the schedule itself, not a wait for anything
            fault = chance.choice(["freeze", "kill", "empty", "old"])
            if node in struck:
                ledgers.wake(node)
            elif fault == "freeze":
                ledgers.signal(signal.SIGSTOP, node)
            else:
                ledgers.kill(node)
                if fault == "old" and node == forgetful:
                    ledgers.roll_back(node)
                elif fault == "empty" and node in (forgetful, *ledgers.etcds):
                    ledgers.empty(node)
            struck.add(node)
        ledgers.await_whole()
    shutil.rmtree(ledgers.root / f"old-{forgetful.name}", ignore_errors=True)
    assert not ledgers.lost()
