"""A worker of 0.3.0 ignores the fields of a plan that it does not know, so it must never get such a plan."""

from unittest.mock import AsyncMock

import pytest

from kinmul.analyses.interface import OLDEST_PROTOCOL
from kinmul.analyses.steps.ancestry import Ancestry
from kinmul.coordinator import admission
from kinmul.errors import Refused
from kinmul.planning.census import Census
from kinmul.protocol.tasks import PROTOCOL
from tests.steps.local import Pca
from tests.steps.test_asking import pool
from tests.steps.test_staffing import Rig, no_rests  # noqa: F401

EARLIER = 20


def test_no_plan_suits_a_node_that_this_version_does_not_work_with():
    assert OLDEST_PROTOCOL == PROTOCOL - 1 == EARLIER


@pytest.mark.parametrize("analysis", [Pca(), Ancestry()])
async def test_an_earlier_worker_keeps_a_new_kind_of_job_out_and_gets_no_part_of_an_accepted_one(
    analysis, monkeypatch
):
    monkeypatch.setattr(type(analysis), "protocol", PROTOCOL)
    rig, service = Rig(pool(6), live=6), AsyncMock()
    service.ledger.members.all.return_value = members = [each.member for each in rig.sessions.values()]
    for member in members[::2]:
        member.protocol = EARLIER
    with pytest.raises(Refused, match="once they are upgraded"):
        await admission._require_upgraded(service, Census(rig.workers), analysis.protocol)
    async with rig.running(1000, analysis):
        await rig.settle()
    enlisted = {each.name for lead in rig.leads.values() for each in lead.crew.everybody} | rig.leads.keys()
    assert enlisted and enlisted <= {member.name for member in members[1::2]}
