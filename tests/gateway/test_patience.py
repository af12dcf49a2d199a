"""A gateway holds its requests while the ledger fails over."""

from unittest.mock import AsyncMock

import pytest

from kinmul.errors import Unavailable
from kinmul.gateway import patience
from kinmul.ledger.database import Database
from tests.cluster import local_configuration


def database(monkeypatch, ledgers, outcomes):
    monkeypatch.setattr(Database, "run", AsyncMock(side_effect=outcomes))
    return patience.PatientDatabase(local_configuration({"ledger": ledgers}), size=1)


async def test_a_call_outlasts_the_refusals_of_a_failover(monkeypatch):
    refusals = [Unavailable("no primary")] * 3
    assert await database(monkeypatch, 3, [*refusals, [{"one": 1}]]).run("SELECT 1") == [{"one": 1}]


async def test_it_says_why_if_no_primary_comes(monkeypatch):
    monkeypatch.setattr(patience, "FAILOVER_S", 0.3)
    with pytest.raises(Unavailable, match="no primary"):
        await database(monkeypatch, 3, Unavailable("no primary")).run("SELECT 1")


async def test_a_single_ledger_is_not_waited_for(monkeypatch):
    with pytest.raises(Unavailable):
        await database(monkeypatch, 1, [Unavailable("it is down"), []]).run("SELECT 1")
