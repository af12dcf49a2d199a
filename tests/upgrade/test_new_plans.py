"""A worker of 0.3.0 ignores the fields of a plan that it does not know, so it must never get such a plan."""

from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from kinmul.analyses.interface import OLDEST_PROTOCOL
from kinmul.analyses.pc_relate import PcRelateMatrix
from kinmul.analyses.steps.ancestry import Ancestry
from kinmul.analyses.table import TableReducer
from kinmul.coordinator import admission
from kinmul.coordinator.jobs.owned import OwnedJob
from kinmul.coordinator.jobs.watchdog import Watchdog
from kinmul.errors import Refused
from kinmul.ledger.records.ownership import Claim
from kinmul.planning.census import Census
from kinmul.planning.steps import plan_steps
from kinmul.pool.sessions import Pool
from kinmul.protocol import strictly
from kinmul.protocol.steps import Crew, Lead
from kinmul.protocol.tasks import PROTOCOL, Assignment, JobAssignment, Multiply
from kinmul.worker.service import Worker
from tests.coordinator.test_large_pool import Workers, member, settle
from tests.coordinator.test_owned import PLAN
from tests.steps.local import Pca
from tests.steps.test_asking import pool
from tests.steps.test_kept_matrix import request
from tests.steps.test_staffing import Rig, no_rests  # noqa: F401

EARLIER = 20


def test_no_plan_suits_a_node_that_this_version_does_not_work_with():
    assert OLDEST_PROTOCOL == PROTOCOL - 1 == EARLIER


@pytest.mark.parametrize("has_missing", [False, True])
def test_only_a_newly_planned_matrix_of_pc_relate_needs_the_later_protocol(has_missing):
    stored = PcRelateMatrix(components=2, minimum=0.1)
    assert (stored.protocol, stored.as_planned(has_missing=has_missing).protocol) == (EARLIER, EARLIER + 1)


@pytest.mark.parametrize("analysis", [Pca(), Ancestry()])
async def test_an_earlier_worker_keeps_a_new_kind_of_job_out_and_gets_no_part_of_an_accepted_one(
    analysis, monkeypatch
):
    monkeypatch.setattr(type(analysis), "protocol", PROTOCOL)
    rig, service = Rig(pool(6), live=6), AsyncMock()
    service.ledger.members.all.return_value = members = [each.member for each in rig.sessions.values()]
    for each in members[::2]:
        each.protocol = EARLIER
    with pytest.raises(Refused, match="once they are upgraded"):
        await admission._require_upgraded(service, Census(rig.workers), analysis.protocol)
    async with rig.running(1000, analysis):
        await rig.settle()
    enlisted = {each.name for lead in rig.leads.values() for each in lead.crew.everybody} | rig.leads.keys()
    assert enlisted and enlisted <= {each.name for each in members[1::2]}


async def test_a_job_of_tiles_waits_for_upgraded_workers_and_leaves_one_that_is_downgraded(monkeypatch):
    """N2950."""
    monkeypatch.setattr(TableReducer, "protocol", PROTOCOL)
    workers = Pool("one", Mock(call=(engine := Workers()).call), 1e8)
    job = OwnedJob(Claim("job", "ada", 1, PLAN, 0, {}), workers, AsyncMock(), Watchdog())

    async def given_work(upgraded):
        protocols = [PROTOCOL if number in upgraded else EARLIER for number in range(8)]
        workers.set_members(
            replace(member(n, f"m{n}"), protocol=own, actor=f"{n} {own}", memory_bytes=8 << 30, rate=1e11)
            for n, own in enumerate(protocols)
        )
        for _ in range(3):
            workers.tick()
            await settle()
            job._survey_at = 0
            job.tick()
            await settle()
        assert workers.live_count == 8 and job._error is None
        return {actor for actor, told in engine.told.items() if told.jobs}

    assert not await given_work(())
    assert job._progress(False).waiting_for == "workers: none that answers has been upgraded"
    given = await given_work({0, 1, 2})
    assert given == {f"{number} {PROTOCOL}" for number in range(3)}
    assert await given_work({0, 1}) == given and not job._scheduler.state.by_name["worker-2"].up
    job._leave_workers()
    workers.set_members([])


def with_a_field(fields, path):
    place = fields
    for step in path:
        place = place[step]
    place["novel"] = 1
    return fields


@pytest.mark.parametrize("path", [(), ("reducer",), ("a",), ("products", 0)], ids=str)
async def test_a_worker_fails_the_tasks_of_a_plan_with_an_unknown_field(path):
    worker = Worker(Mock(), Mock(former=()))
    worker._equipment, worker._watch = Mock(tiles=Mock(holdings=tuple)), Mock()
    plan = msgspec.json.encode(with_a_field(msgspec.json.decode(msgspec.json.encode(PLAN)), path))
    job = JobAssignment("job", 1, 0, 1, (Multiply(7, 0, 0),), (), plan=plan)
    [outcome] = (await worker._sync(Assignment("one", 1, 0, (job,)))).outcomes
    assert (outcome.task, outcome.status) == (7, "error") and "`novel`" in outcome.detail
    assert not worker._jobs


def test_a_leader_refuses_an_unknown_field_only_within_the_plan():
    lead = Lead("job", 1, plan_steps(request(1000), Census(pool(6)))[0], 0, Crew(()), (), 0)

    def read(*path):
        fields = msgspec.msgpack.decode(msgspec.msgpack.encode(lead))
        return strictly.read_lead(msgspec.msgpack.encode(with_a_field(fields, path)))

    assert read() == lead
    with pytest.raises(Refused, match="`novel`"):
        read("plan", "reducer")
