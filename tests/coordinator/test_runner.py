"""A bug that strikes one job must not take the coordinator, and so everybody's jobs, with it."""

import asyncio
from collections import Counter
from unittest.mock import AsyncMock, Mock

import pytest

from kinmul.coordinator import runner
from kinmul.ledger.ownership import Claim
from tests.cluster import local_configuration


async def test_a_job_whose_machine_raises_is_let_go_and_the_others_go_on(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    ticks: Counter[str] = Counter()

    class Owned:
        def __init__(self, claim: Claim, *_: object) -> None:
            self.claim = claim

        async def run(self) -> None:
            await asyncio.Event().wait()

        def tick(self) -> None:
            ticks[self.claim.job_id] += 1
            if self.claim.job_id == "broken":
                raise KeyError("a bug")

    claims = [Claim(job_id, "ada", 1, Mock(), 0.0, {}) for job_id in ("broken", "sound")]
    ledger = AsyncMock()
    ledger.members.all.return_value = []
    ledger.ownership.claim.side_effect = lambda *_, **__: [claims.pop(0) for _ in list(claims)]
    monkeypatch.setattr(runner, "OwnedJob", Owned)
    monkeypatch.setattr(runner, "RENEW_EVERY_S", 3600)  # a coordinator without workers would drop both

    config = local_configuration({"coordinator": 1})
    running = asyncio.create_task(runner.Runner(config, "coordinator-0", ledger, Mock(), Mock()).run())
    async with asyncio.timeout(60):
        while ticks["sound"] < 5 and not running.done():
            await asyncio.sleep(0.05)
    assert running.cancel(), running.exception()
    assert ticks["broken"] == 1
