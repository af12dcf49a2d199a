"""Workers witness what the store cannot. `test_every_order.py` tries the rules, and this the real parts."""

import asyncio
import contextlib
import shutil
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from kinmul.config import External
from kinmul.errors import Unavailable
from kinmul.integrity import agreement, marks, memory, pool_witness
from kinmul.integrity.witness import Witness
from kinmul.integrity.worker_witness import Caller, WorkerWitness
from kinmul.ledger.database import servers_reached
from kinmul.net import http, tls
from kinmul.ops import configure, doctor, up
from kinmul.store import durability
from tests.ledger.conftest import desk, server  # noqa: F401 (fixtures)


@pytest.fixture
def store():
    held = []
    return Mock(
        cluster_id="c",
        config=configure.fresh([]),
        keys=AsyncMock(return_value=held),
        put=AsyncMock(side_effect=lambda key, _: held.append(key)),
    )


def pool_of(*hosts, port=0):
    workers = {
        name: SimpleNamespace(name=name, actor=name, host=host, machine=host, rack="", port=port, protocol=19)
        for name, host in ((f"w{index}", host) for index, host in enumerate(hosts))
    }
    return SimpleNamespace(running_workers=lambda: workers, answering_workers=lambda: workers)


@contextlib.asynccontextmanager
async def coordinator_beside(desk, store, routes):  # noqa: F811
    """One that has just started and remembers nothing, and two workers at one port with these routes."""
    config, ledger = desk.server.config, desk.open().marks
    worker = http.HttpServer(config.secrets.pool_key, tls.pool_context(config, server=True), routes)
    port, caller = await worker.start("127.0.0.1", 0), Caller(config)
    pool = pool_witness.PoolWitness(
        config, "127.0.0.1", ledger, caller, pool_of("127.0.0.1", "127.0.0.1", port=port)
    )
    try:
        yield Witness(ledger, store, pool=pool)
    finally:
        await asyncio.gather(*pool.calls)
        await caller.close()
        await worker.close()


@pytest.fixture(autouse=True)
def changes_do_not_wait_for_the_store(monkeypatch):
    monkeypatch.setattr("kinmul.integrity.witness.AWAY_AFTER_S", 0)
    monkeypatch.setattr("kinmul.integrity.worker_witness.ANSWER_S", 60)


async def confirm_without_a_mark(desk, store, folder):  # noqa: F811
    async with coordinator_beside(desk, store, WorkerWitness(desk.server.config, folder).routes()) as first:
        await first.round()
        await first.witnessed()


def crash(desk):  # noqa: F811
    desk.server.sql("UPDATE marks SET compared = NULL, consulted = 'an earlier run'; TRUNCATE uncrashed")


@pytest.mark.parametrize("disk", ["its own", "old", "old, and used since"])
async def test_a_restarted_worker_knows_whether_the_ledger_lacks_a_change(desk, store, tmp_path, disk):  # noqa: F811
    await confirm_without_a_mark(desk, store, tmp_path)
    crash(desk)
    if disk != "its own":
        desk.server.sql("UPDATE marks SET issued = stored, confirmed = 0, unmarked_from = NULL")
        desk.server.sql("DELETE FROM mark_gaps")
    if disk == "old, and used since":
        await desk.ledger.marks.issue(await desk.ledger.marks.position())
    async with coordinator_beside(
        desk, store, WorkerWitness(desk.server.config, tmp_path).routes()
    ) as witness:
        await witness.round()
    at = await desk.open().marks.position()
    assert at.went_back != at.compared == (disk == "its own")


async def test_after_a_crash_the_ledger_waits_for_its_workers_or_the_operator(desk, store, tmp_path):  # noqa: F811
    await confirm_without_a_mark(desk, store, tmp_path)
    crash(desk)
    async with coordinator_beside(desk, store, {}) as witness:
        with pytest.raises(marks.Unwitnessed, match="w0"):
            await witness.round()
        assert not (await desk.open().marks.position()).compared
        config = replace(desk.server.config, external=External(store_endpoint="http://127.0.0.1:1"))
        assert "w0" in await asyncio.to_thread(agreement.awaited_witnesses, config)
        assert "w0" in await marks.accept_loss(desk.open().marks, store, prepare := AsyncMock())
        assert prepare.await_args.args[0].of_ledger
        await witness.round()
    assert (await desk.open().marks.position()).compared


async def test_after_a_clean_stop_it_needs_no_worker(desk, store, tmp_path):  # noqa: F811
    await confirm_without_a_mark(desk, store, tmp_path)
    desk.server.stop()
    desk.server.start()
    async with coordinator_beside(desk, store, {}) as witness:
        await witness.round()
    assert (await desk.open().marks.position()).compared


async def test_a_command_knows_a_clean_stop_from_a_crash_without_a_coordinator(desk, store, tmp_path):  # noqa: F811
    await confirm_without_a_mark(desk, store, tmp_path)
    desk.server.stop()
    desk.server.start()
    prepare = AsyncMock()
    assert await marks.accept_loss(desk.open().marks, store, prepare) == ""
    prepare.assert_not_awaited()
    await marks.compare(desk.open().marks, store)


@pytest.mark.parametrize("folder", [".", "empty"])
async def test_no_worker_vouches_for_a_ledger_while_the_store_is_away(desk, store, tmp_path, folder):  # noqa: F811
    await confirm_without_a_mark(desk, store, tmp_path)
    crash(desk)
    routes = WorkerWitness(desk.server.config, tmp_path / folder).routes()
    async with coordinator_beside(
        desk, Mock(keys=AsyncMock(side_effect=Unavailable("away"))), routes
    ) as witness:
        with pytest.raises(Unavailable, match="away"):
            await witness.round()
        await witness._ledger._vouch()
    assert not (await desk.open().marks.position()).compared


async def test_up_finds_the_files_of_workers_that_ran_on_an_operators_ray(desk, store, tmp_path):  # noqa: F811
    (folder := tmp_path / "machine" / "w0").mkdir(parents=True)
    await confirm_without_a_mark(desk, store, folder)
    shutil.copytree(folder, folder.with_name("w1"))
    crash(desk)
    own = External(
        store_endpoint="http://127.0.0.1:1", ray_address="127.0.0.1:1", ray_directory=str(tmp_path)
    )
    config = replace(desk.server.config, external=own)
    folders = up._Cluster(config, tmp_path, Mock())._workers_folders()
    await asyncio.to_thread(agreement.consult_folders, config, folders)
    assert not (await desk.ledger.marks.position()).awaits_witnesses


async def test_without_a_pool_as_for_the_replicated_ledger_no_change_needs_a_worker(desk, store):  # noqa: F811
    await (witness := Witness(desk.open().marks, store)).round()
    for is_job in True, False:
        await witness.witnessed(is_job=is_job)
    assert desk.server.sql("SELECT confirmed > stored FROM marks") == [True]


async def test_a_downloads_first_read_waits_for_a_worker_and_not_for_a_mark(
    desk,  # noqa: F811
    store,
    tmp_path,
    monkeypatch,
):
    monkeypatch.setattr("kinmul.integrity.witness.AWAY_AFTER_S", 600)
    monkeypatch.setattr("kinmul.integrity.witness.READ_WINDOW_S", float("inf"))
    monkeypatch.setattr(memory, "WRITE_S", 600)
    (folder := tmp_path / "worker").mkdir()
    worker = WorkerWitness(desk.server.config, folder)
    async with coordinator_beside(desk, store, worker.routes()) as witness:
        witness._memory, told = memory.Memory(witness._ledger, tmp_path), []
        await witness.round()
        marked = await desk.ledger.marks.position()
        for user in "ann", "ann", "bob":
            await witness.reads_witnessed(user, {1})
            told.append(worker._seen[marked.ledger])
    assert marked.issued < told[0] == told[1] < told[2]


async def test_a_read_is_answered_without_any_witness_but_not_without_the_ledger(desk, store):  # noqa: F811
    async with coordinator_beside(desk, store, {}) as witness:
        await witness.round()
        await witness.reads_witnessed("ann", {1})
        desk.server.stop()
        try:
            with pytest.raises(Unavailable):
                await witness.reads_witnessed("bob", {1})
        finally:
            desk.server.start()


async def test_such_a_reads_audit_entry_is_only_as_durable_as_the_ledger(desk, store, tmp_path):  # noqa: F811
    """This is a stated limit: nothing outside the ledger shows that the read took place."""
    async with coordinator_beside(desk, store, {}) as witness:
        await witness.round()
        marked = [*await store.keys("")]
        await witness.reads_witnessed("ann", {1})
    assert await store.keys("") == marked
    crash(desk)
    desk.server.sql("UPDATE marks SET issued = stored, confirmed = 0, unmarked_from = NULL")
    desk.server.sql("DELETE FROM mark_gaps")
    async with coordinator_beside(
        desk, store, WorkerWitness(desk.server.config, tmp_path).routes()
    ) as witness:
        await witness.round()
    assert (await desk.open().marks.position()).compared


async def test_a_worker_counts_only_once_the_number_is_on_its_disk(desk, store, tmp_path):  # noqa: F811
    routes = WorkerWitness(desk.server.config, folder := tmp_path / "unwritable").routes()
    async with coordinator_beside(desk, store, routes) as witness:
        await witness.round()
        with pytest.raises(Unavailable, match="neither the store nor enough workers"):
            await witness.witnessed()
        folder.mkdir()
        await witness.witnessed()
        remembered = memory.read_numbers(folder / memory.FILE)
    at = await desk.ledger.marks.position()
    assert remembered == {at.ledger: at.issued}


async def test_a_stranger_at_a_workers_port_neither_witnesses_nor_raises_an_alarm(desk, store):  # noqa: F811
    async def boast(_):
        return http.Reply(200, b"999999999999999999 0")

    routes = {("POST", "/marks/{ledger}/{number}"): boast}
    async with coordinator_beside(desk, store, routes) as witness:
        await witness.round()
        for is_job in True, False:
            with pytest.raises(Unavailable, match="neither the store nor enough workers"):
                await witness.witnessed(is_job=is_job)
    crash(desk)
    async with coordinator_beside(desk, store, routes) as witness:
        with pytest.raises(marks.Unwitnessed):
            await witness.round()
    assert not (await desk.ledger.marks.position()).went_back


@pytest.mark.parametrize("restarts", [False, True])
async def test_a_commit_before_a_restart_is_not_confirmed_after_it(desk, store, monkeypatch, restarts):  # noqa: F811
    monkeypatch.setattr("kinmul.integrity.witness.AWAY_AFTER_S", 600)
    async with coordinator_beside(desk, store, {}) as witness:
        servers_reached.set(set())
        await desk.job()
        if restarts:
            desk.server.stop()
            desk.server.start()
        with (
            pytest.raises(Unavailable, match="during this request") if restarts else contextlib.nullcontext()
        ):
            await asyncio.gather(witness.witnessed(), witness.round())


async def test_the_first_use_of_a_renewed_token_is_confirmed_like_any_change(desk):  # noqa: F811
    desk.server.sql("""INSERT INTO renewals (token_hash, user_name, replaces)
        SELECT 'new', name, token_hash FROM users WHERE name = 'ann'""")
    for calls in 1, 0:
        assert (await desk.ledger.users.holder_of("new", confirm := AsyncMock())).name == "ann"
        assert confirm.await_count == calls


@pytest.mark.parametrize("check", ["bucket", "in full", "store"])
def test_an_answer_of_the_store_that_comes_after_a_check_has_ended_is_dropped(monkeypatch, check):
    loops, config = [], Mock(nodes_of=lambda _: (), store_urls=["http://127.0.0.1:1"])

    async def ask(*_, **__):
        loops.append(asyncio.get_running_loop())
        return marks.Findings("", store_is_behind=False)

    for name in "integrity.bucket.require_own", "integrity.agreement.run", "store.durability._problem":
        monkeypatch.setattr(f"kinmul.{name}", ask)
    for name in "Ledger", "Store":
        monkeypatch.setattr(doctor, name, Mock())
    checks = {"bucket": doctor._bucket, "in full": partial(agreement.in_full, found=None)}
    checks.get(check, durability.problems)(config)
    [loop] = loops
    assert loop.is_closed() and loop.call_soon_threadsafe(pytest.fail) is None  # as obstore's thread calls it


def pool_witness_of(workers, store_host="own", caller=None):
    config = SimpleNamespace(nodes_of=lambda _: (), store_urls=[f"http://{store_host}:1"])
    return pool_witness.PoolWitness(config, "own", AsyncMock(), caller, workers)


@pytest.mark.parametrize(
    ("hosts", "store_host", "chosen"),
    [
        ("own own", "own", "w0 w1"),
        ("own own", "s3", ""),
        ("own a", "own", "w1"),
        ("a a a a a b b c", "s3", "w0 w1 w2 w5 w6 w7"),
    ],
)
async def test_they_are_chosen_off_the_ledgers_machine_and_apart(hosts, store_host, chosen):
    pool = pool_witness_of(pool_of(*hosts.split()), store_host)
    await pool.review(Mock(witnesses=[]))
    assert [name for call in pool._ledger.appoint.await_args_list for name in call.args[1]] == chosen.split()


async def test_a_frozen_worker_is_not_called_while_enough_others_answer():
    workers, caller = pool_of("a", "b", "c", "d"), Mock(exchange=AsyncMock(return_value=0))
    workers.answering_workers = pool_of("a", "b", "c").answering_workers
    at = Mock(witnesses=["w0", "w1", "w2", "w3"], former_witnesses=[], witnesses_are_new=False)
    at.issued, at.has_leapt_over = 1, bool
    assert await pool_witness_of(workers, caller=caller).tell(at, insist=True)
    calls = sorted((call.args[0].name, call.args[2]) for call in caller.exchange.await_args_list)
    assert calls == [(name, number) for name in ("w0", "w1", "w2") for number in (0, 1)]
