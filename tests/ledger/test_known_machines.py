"""An upgraded or restored ledger goes by the configuration's workers, and by those of its last jobs."""

from unittest.mock import Mock

import msgspec
import pytest

from kinmul.config import Node
from kinmul.coordinator.runner import Runner
from kinmul.ledger import dump
from kinmul.ledger.records import members
from kinmul.ledger.records.ownership import JobProgress
from kinmul.protocol.members import Member
from tests.ledger.desk import TILES

ONE_NODE = ["york-0a1b2c-0", "york-0a1b2c-1"]
TWO_NODES = [*ONE_NODE, "leeds-3d4e5f"]


async def upgrade(desk, _):
    desk.server.sql("DELETE FROM members")  # all were stopped cleanly
    desk.server.sql("DROP TABLE machines; DELETE FROM migrations WHERE name = '097_machines.sql'")
    await desk.ledger.migrate()


async def restore(desk, folder):
    written = dump.write(desk.server.config, folder)
    desk.server.sql("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
    await desk.ledger.migrate()
    dump.load(desk.server.config, written.rows, written.migrations, [])


async def ran_on(desk, workers):
    await desk.job()
    [claim] = await desk.claim()
    progress = JobProgress(workers, slow_because="a NUL, \0, and its spelling, \\u0000")
    await desk.ledger.ownership.commit(claim.job_id, claim.epoch, TILES, progress, finished=True)


async def start(ledger, workers, machine):
    blank = {field.name: field.type() for field in msgspec.structs.fields(Member) if field.required}
    await ledger.members.register([Member(**blank | {"name": name, "machine": machine}) for name in workers])


@pytest.mark.parametrize("change", [upgrade, restore])
@pytest.mark.parametrize("ending", ["returns", "is forgotten"])
async def test_a_machine_that_has_not_started_since_still_counts(desk, ledger, tmp_path, change, ending):
    await ran_on(desk, TWO_NODES)
    await change(desk, tmp_path)
    await start(ledger, ONE_NODE, "york")
    assert await ledger.members.machines() == {"york", "earlier-machines"}
    if ending == "returns":
        await start(ledger, TWO_NODES[2:], "york")  # the two nodes were on one machine after all
    else:
        assert await ledger.members.forget("earlier-machines")
    await ledger.migrate()
    assert await ledger.members.machines() == {"york"}


@pytest.mark.parametrize("change", [upgrade, restore])
async def test_a_pool_of_one_node_waits_for_no_other(desk, ledger, tmp_path, change):
    await ran_on(desk, ONE_NODE)
    await change(desk, tmp_path)
    await start(ledger, ["hull-6a7b8c-0", "hull-6a7b8c-1"], "hull")
    assert await ledger.members.machines() == {"hull"}


@pytest.mark.parametrize("change", [upgrade, restore])
@pytest.mark.parametrize(
    ("other", "remembered"), [("leeds-3d4e5f-0", {"earlier-machines"}), ("worker-001-0", set())]
)
async def test_beside_listed_workers_one_that_joined_counts_and_one_that_was_taken_away_does_not(
    desk, tmp_path, monkeypatch, change, other, remembered
):
    listed = Node(name="worker-000", role="worker", host="127.0.0.1", port=0, workers=2)
    config = desk.server.config
    monkeypatch.setattr(desk.server, "config", msgspec.structs.replace(config, nodes=(*config.nodes, listed)))
    desk.ledger = desk.open()
    await ran_on(desk, [*listed.worker_names, other])
    await change(desk, tmp_path)
    assert await desk.ledger.members.machines() == {"worker-000", *remembered}


@pytest.mark.parametrize("change", [upgrade, restore])
async def test_the_workers_of_a_job_that_was_still_running_count_too(desk, ledger, tmp_path, change):
    await desk.job()
    [claim] = await desk.claim()
    await ledger.ownership.commit(claim.job_id, claim.epoch, [], JobProgress(TWO_NODES), finished=False)
    await change(desk, tmp_path)
    await start(ledger, ONE_NODE, "york")
    assert await ledger.members.machines() == {"york", "earlier-machines"}


@pytest.mark.parametrize("workers", [[], ONE_NODE])
async def test_unfinished_jobs_do_not_push_out_the_workers_of_one_that_is_done(
    desk, ledger, tmp_path, workers
):
    await ran_on(desk, TWO_NODES)
    cohort = await desk.cohort()
    for _ in range(25):
        await desk.job(cohort)
    for claim in await desk.claim():
        await ledger.ownership.commit(claim.job_id, claim.epoch, [], JobProgress(workers), finished=False)
    await upgrade(desk, tmp_path)
    await start(ledger, ONE_NODE, "york")
    assert await ledger.members.machines() == {"york", "earlier-machines"}


async def test_a_node_that_is_taken_away_is_forgotten_though_its_workers_were_killed(desk, ledger):
    for machine in "kept", "removed", "faulty":
        await start(ledger, [f"{machine}-0"], machine)
    await ledger.members.quarantine("faulty-0", "it miscomputed", None)
    members.forget_machines(desk.server.config, {"removed", "faulty", "one", "two"})
    assert await ledger.members.machines() == {"kept", "faulty"}
    assert [each.name for each in await ledger.members.all()] == ["faulty-0", "kept-0"]


@pytest.mark.parametrize(("old", "new"), [("york", "york-0"), ("york-0", "york")])
async def test_a_quarantine_follows_a_worker_that_is_renamed_with_its_nodes_count(ledger, old, new):
    async def reasons():
        return {each.name: each.quarantined for each in await ledger.members.all() if each.machine == "york"}

    await start(ledger, [old], "york")
    await ledger.members.quarantine(old, "it miscomputed", None)
    await start(ledger, [old, new], "york")  # while both run, they are two workers
    assert await reasons() == {old: "it miscomputed", new: None}
    await start(ledger, [new], "york")
    assert await reasons() == {new: "it miscomputed"}
    assert await ledger.members.release(new)
    await start(ledger, [new], "york")
    assert await reasons() == {new: None}


async def test_a_quarantine_outlasts_an_allocation(ledger):
    """N910."""
    await start(ledger, ["york-1001-0"], "york")
    await ledger.members.quarantine("york-1001-0", "it miscomputed", None)
    for machine in "york", "leeds":
        await start(ledger, [f"{machine}-1002-0"], machine)

    async def quarantined():
        return {each.name for each in await ledger.members.all() if each.quarantined}

    assert await quarantined() == {"york-1001-0", "york-1002-0"}
    await ledger.members.release("york-1002-0")
    await start(ledger, ["york-1002-0"], "york")
    assert await quarantined() == {"york-1001-0"}


async def test_releasing_a_worker_that_only_a_restore_has_listed_adds_no_machine(desk, ledger):
    await ledger.members.quarantine("checker", "it miscomputes", None)
    desk.server.sql("DELETE FROM machines WHERE worker = 'checker'")  # as a restore leaves it
    key = await ledger.users.issue_key()
    assert await ledger.members.release("checker", key) and await ledger.members.release("checker", key)
    assert await ledger.members.release("one") and not await ledger.members.release("nobody")
    assert {each.machine for each in await ledger.members.all()} == await ledger.members.machines() == {"one"}


@pytest.mark.parametrize("stops_in_order", [False, True])
async def test_a_drained_worker_stays_drained_when_its_node_restarts(desk, ledger, stops_in_order):
    """N2922."""
    await desk.enrol_holders()
    await ledger.members.drain("checker", None)
    [drained] = [member for member in await ledger.members.all() if member.draining]
    if stops_in_order:
        await ledger.members.remove([drained.actor])
    again = msgspec.structs.replace(drained, node_start="again", draining=False)
    assert Runner.with_running(Mock(_engine=Mock(members={"checker": again})), [drained])[0].draining
    await ledger.members.register([again])
    assert [member.name for member in await ledger.members.all() if member.draining] == ["checker"]
