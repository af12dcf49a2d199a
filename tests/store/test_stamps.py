"""N2500: the monitors' nodes of a large store write down each mark's number, but hold no mark up for long."""

import asyncio
import threading
from unittest.mock import AsyncMock, Mock

import pytest

from kinmul.bundled.ceph import pairs
from kinmul.bundled.ceph.board import Board
from kinmul.bundled.ceph.reports import Report
from kinmul.errors import Refused
from kinmul.integrity import marks, stamps
from kinmul.integrity.number_file import read_numbers
from kinmul.supervision import credentials
from tests.cluster import local_configuration

LEDGER = "2027-01-10 08:00"
AT = Mock(ledger=LEDGER)


@pytest.fixture
def config(monkeypatch):
    monkeypatch.setattr(stamps, "PATIENCE_S", 60)
    return local_configuration({"store": 4})


def serve(config, node, folder, write):
    Board(node, [], credentials.issue(config, node, folder, "ceph"), Report, write).start()


def open_stamp(config, file):
    stamp = pairs.Stamp(config, file)
    stamp.is_open = True
    return stamp


async def mark(config, number, ledger=None, **store):
    ledger = ledger or AsyncMock()
    ledger.issue.return_value = ledger.stored.return_value = number
    key = marks.Mark(number, LEDGER, "c").key
    calls = {"put": AsyncMock(), "keys": AsyncMock(return_value=[key])} | store
    return await marks.write(ledger, Mock(config=config, cluster_id="c", **calls), AT)


@pytest.mark.parametrize("is_full", [False, True])
async def test_the_ledger_records_a_stamp_once_the_nodes_that_answer_have_it(config, tmp_path, is_full):
    *running, _dead = stamps.keepers(config)
    for node in running:
        serve(config, node, tmp_path, open_stamp(config, tmp_path / node.name).write)
    ledger, on_disk = AsyncMock(), []
    ledger.stamped.side_effect = lambda *_: on_disk.append([read_numbers(tmp_path / n.name) for n in running])
    put = AsyncMock(side_effect=Refused("no-room", "it is full") if is_full else None)
    for number in 5, 7, 6:
        assert await mark(config, number, ledger, put=put) != is_full
    assert on_disk == [[{LEDGER: number}] * 2 for number in (5, 7, 7)]


async def test_a_node_whose_disk_hangs_is_waited_for_once_and_again_when_it_is_back(
    config, tmp_path, monkeypatch
):
    node, is_back, written = stamps.keepers(config)[0], threading.Event(), []
    serve(config, node, tmp_path, lambda _, number: is_back.wait() and written.append(number))
    monkeypatch.setattr(stamps, "PATIENCE_S", 0.2)
    try:
        await mark(config, 1)
        monkeypatch.setattr(stamps, "PATIENCE_S", 600)
        async with asyncio.timeout(60):
            for number in range(2, 50):
                await mark(config, number)
    finally:
        is_back.set()
    async with asyncio.timeout(60):
        while number not in written:
            await mark(config, number := number + 1)
            await asyncio.sleep(0.01)
    await mark(config, 10**6)
    await mark(config, 10**6 + 1)
    assert written[-1] == 10**6 + 1 and len(written) < 40


def test_only_a_disk_whose_monitor_has_voted_takes_a_stamp_and_it_fetches_one_that_it_missed(
    config, tmp_path, monkeypatch
):
    at = Mock(ledger=LEDGER, stamped=5, is_copy=False, went_back=False)
    monkeypatch.setattr(pairs, "_position", lambda _: at)
    stamp = pairs.Stamp(config, tmp_path / "stamp")
    stamp.write(LEDGER, 5)
    stamp.catch_up()
    assert not stamp.is_the_last()
    stamp.is_open = True
    stamp.catch_up()
    assert (restarted := pairs.Stamp(config, tmp_path / "stamp")).is_the_last()
    at.stamped = 6
    assert not restarted.is_the_last()
    at.ledger, at.stamped = "another", 0
    assert not restarted.is_the_last()


async def test_a_store_of_three_gets_no_stamps():
    await mark(local_configuration({"store": 3}), 1, ledger := AsyncMock())
    assert not ledger.stamped.called
