"""Jobs are confirmed on the coordinators' word, through a real PostgreSQL, while the store never answers."""

import asyncio
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path
from unittest.mock import AsyncMock, MagicMock, Mock

import httpx
import pytest
from starlette.responses import Response, StreamingResponse

from kinmul.coordinator.api import sparse, tables
from kinmul.coordinator.api.gate import RequestGate
from kinmul.coordinator.api.route_limits import BODY_BYTES
from kinmul.coordinator.user_limits import AT_ONCE
from kinmul.errors import Unavailable
from kinmul.integrity import marks, memory
from kinmul.integrity.witness import Witness
from kinmul.ledger.access.audit import read_entries
from kinmul.store.client import Missing
from tests import needs
from tests.ledger.conftest import desk, server  # noqa: F401 (fixtures)
from tests.ledger.desk import Desk
from tests.ledger.test_connections import pooler  # noqa: F401 (a fixture)


async def hang(*_: object) -> None:
    await asyncio.Event().wait()


async def repeat(duty) -> None:
    while True:
        await duty()


@pytest.fixture(params=["server", pytest.param("pooler", marks=needs.program("pgbouncer"))])
async def witnesses(request, desk, tmp_path: Path, monkeypatch) -> AsyncIterator[list[Witness]]:  # noqa: F811
    monkeypatch.setattr("kinmul.integrity.witness.AWAY_AFTER_S", 600)
    monkeypatch.setattr(memory, "WRITE_S", 600)
    await desk.ledger.marks.agreed(await desk.ledger.marks.position())
    through, made = Desk(request.getfixturevalue(request.param)), []
    for name in "abc":
        (tmp_path / name).mkdir()
        kept = memory.Memory(ledger := through.open().marks, tmp_path / name, tmp_path / name / "second")
        made.append(Witness(ledger, Mock(keys=hang), kept, name, "abc"))
    tasks = [asyncio.create_task(repeat(duty)) for w in made for duty in (w.round, w.listen, w.report)]
    while request.param == "server" and len(desk.server.sql(LISTENING)) < len(made):
        await asyncio.sleep(0.02)
    yield made
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    through.close()


LISTENING = "SELECT pid FROM pg_stat_activity WHERE query ~ 'LISTEN witnessed$' AND state = 'idle'"


async def test_each_confirmed_job_is_in_both_files_of_every_witness(witnesses, desk, tmp_path: Path):  # noqa: F811
    async def submit(witness: Witness) -> None:
        for _ in range(5):
            before = await desk.ledger.marks.position()
            await witness.witnessed(is_job=True)
            numbers = [memory.read_numbers(file)[before.ledger] for file in tmp_path.glob("*/*")]
            assert len(numbers) == 6 and min(numbers) > before.issued

    revocation = asyncio.create_task(witnesses[0].witnessed())
    await asyncio.wait_for(asyncio.gather(*map(submit, 3 * witnesses)), 120)
    assert revocation.cancel(), "it did not wait for the store"


async def test_a_coordinator_that_cannot_write_one_file_has_not_saved(desk, tmp_path: Path):  # noqa: F811
    kept = memory.Memory(ledger := desk.ledger.marks, tmp_path, tmp_path / "absent" / "second")
    await ledger.issue(await ledger.position())
    assert not await kept.saved()


async def test_a_ledger_that_was_only_vouched_for_gives_no_early_note(desk):  # noqa: F811
    (ledger := desk.ledger.marks).state.used.add((await ledger.position()).ledger)
    await ledger._vouch()
    with pytest.raises(Unavailable):
        await ledger.note(early=True)
    assert not (await ledger.position()).issued
    assert (await ledger.note()).issued


async def test_an_old_store_is_noticed_before_the_ledger_is_migrated(desk):  # noqa: F811
    desk.server.sql("ALTER TABLE marks DROP unmarked_from; UPDATE marks SET issued = 5, stored = 5")
    empty = Mock(keys=AsyncMock(return_value=[]), get=AsyncMock(side_effect=Missing("the mark")))
    with pytest.raises(marks.StoreBehind):
        await marks.approve(desk.ledger.marks, empty)


async def witness_of(line: str, work=None) -> AsyncMock:
    async def route(*request) -> None:
        if work:
            await work()
        await Response()(*request)

    service = MagicMock(witness=AsyncMock(), ledger=AsyncMock())
    service.config.secrets.admin_token = "token"
    gate = RequestGate(route, service)
    transport = httpx.ASGITransport(lambda scope, *rest: gate(scope | {"state": {}}, *rest))
    async with httpx.AsyncClient(transport=transport, base_url="http://127.0.0.1") as client:
        await client.request(*line.split(), headers={"Authorization": "Bearer token"})
    return service.witness


@pytest.mark.parametrize(
    "line", ["POST /v1/jobs", "POST /v1/jobs/j/cancel", "DELETE /v1/jobs/j", "POST /v1/uploads/c/complete"]
)
async def test_only_a_submission_counts_as_a_job(line: str):
    (await witness_of(line)).witnessed.assert_awaited_once_with(is_job=line == "POST /v1/jobs")


@pytest.mark.parametrize(
    "route", [*tables.router.routes, *sparse.router.routes], ids=lambda route: route.name
)
async def test_no_way_of_reading_a_table_waits_for_a_mark(route):
    (await witness_of(f"{min(route.methods)} {route.path}")).witnessed.assert_not_awaited()


async def test_a_read_is_witnessed_before_it_is_answered(desk):  # noqa: F811
    job, cohort = await desk.done(), await desk.cohort()
    tables, cohorts = desk.ledger.tables, desk.ledger.cohorts
    for subject, read, *rest in [
        (job, tables.get),
        (job, tables.span, 0, 1),
        (job, tables.locate, [0]),
        (cohort.id, cohorts.labels),
        (cohort.id, cohorts.record_read),
    ]:
        for user in "ann", "bob":
            witness = await witness_of("GET /v1/jobs/j/manifest", partial(read, user, subject, *rest))
            entries = desk.server.sql(f"SELECT id FROM audit WHERE action = 'read' AND subject = '{subject}'")
            expected = [{*entries}] if user == "ann" else []
            assert [call.args[1] for call in witness.reads_witnessed.await_args_list] == expected


async def test_so_is_one_that_gets_a_new_entry_just_after_a_read_that_needed_none(desk):  # noqa: F811
    job, witness = await desk.done(), Witness(desk.ledger.marks, Mock(), pool=Mock())
    witness.witnessed, waits = AsyncMock(), []
    for older_by in "0 s", "0 s", "61 s":
        desk.server.sql(f"UPDATE audit SET at = at - interval '{older_by}'")
        gate = await witness_of("GET /v1/jobs/j/manifest", partial(desk.ledger.tables.get, "ann", job))
        await witness.reads_witnessed(*gate.reads_witnessed.await_args.args)
        waits.append(witness.witnessed.await_count)
    assert waits == [1, 1, 2]


@pytest.mark.parametrize(("size", "waiting"), [(BODY_BYTES, 3 * AT_ONCE), (BODY_BYTES + 1, AT_ONCE)])
async def test_short_answers_wait_for_their_witnesses_without_their_users_turns(size: int, waiting: int):
    """R2600. A long answer keeps its turn for a while, since that limits the memory of such answers."""

    async def route(*request) -> None:
        read_entries.get().add(1)
        await Response(bytes(size))(*request)

    witnessed = asyncio.Event()

    async def wait(*_: object) -> None:
        await witnessed.wait()

    service = MagicMock(witness=Mock(reads_witnessed=AsyncMock(side_effect=wait)), ledger=AsyncMock())
    service.config.secrets.admin_token = "token"
    gate, send = RequestGate(route, service), AsyncMock()
    scope = {"type": "http", "method": "POST", "path": "/v1/jobs/j/urls"}
    scope["headers"] = [(b"authorization", b"Bearer token")]
    served = asyncio.gather(*(gate(scope | {"state": {}}, AsyncMock(), send) for _ in range(3 * AT_ONCE)))
    for _ in range(100):  # nothing here waits for I/O or a clock
        await asyncio.sleep(0)
    assert service.witness.reads_witnessed.await_count == waiting
    send.assert_not_awaited()
    witnessed.set()
    await served
    assert [call.args[0].get("status") for call in send.await_args_list].count(200) == 3 * AT_ONCE


async def test_a_long_answer_whose_witnesses_are_late_is_dropped_with_its_turn_and_is_made_again(monkeypatch):
    """N2960."""
    monkeypatch.setattr("kinmul.coordinator.api.gate.WITNESS_PATIENCE_S", 0)
    made, witnessed = [], asyncio.Event()

    async def route(scope, receive, send) -> None:
        read_entries.get().add(1)
        made.append((await receive())["body"])
        await StreamingResponse([b"long ", b"answer"])(scope, receive, send)

    async def wait(*_: object) -> None:
        await witnessed.wait()

    service = MagicMock(witness=Mock(reads_witnessed=AsyncMock(side_effect=wait)), ledger=AsyncMock())
    service.config.secrets.admin_token = "token"
    gate, send = RequestGate(route, service), AsyncMock()
    scope = {"type": "http", "method": "GET", "path": "/v1/jobs/j/manifest"}
    scope["headers"], count = [(b"authorization", b"Bearer token")], 3 * AT_ONCE
    served = asyncio.gather(*(gate(scope | {"state": {}}, asyncio.Event().wait, send) for _ in range(count)))
    while service.witness.reads_witnessed.await_count < count:  # which takes every turn several times
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.01)
    send.assert_not_awaited()
    witnessed.set()
    await served
    sent = b"".join(call.args[0].get("body", b"") for call in send.await_args_list)
    assert len(made) > count and sent.count(b"long ") == sent.count(b"answer") == count
