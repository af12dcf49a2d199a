"""A node of 45c0c932 ignores the fields of a plan that it does not know, so it must never get such a plan."""

from unittest.mock import AsyncMock

import pytest

from kinmul.analyses.steps.ancestry import VERSION, Ancestry, Regression
from kinmul.analyses.steps.pca import Projection
from kinmul.coordinator import admission
from kinmul.errors import Refused
from kinmul.planning.census import Census
from tests.steps.local import Pca
from tests.steps.test_asking import pool
from tests.steps.test_staffing import Rig, no_rests  # noqa: F401

EARLIER = 18


@pytest.mark.parametrize(
    "analysis", [Pca(), Projection(), Regression(), Ancestry()], ids=lambda each: each.kind
)
def test_only_a_plan_that_they_would_misread_needs_a_later_protocol(analysis):
    assert analysis.as_planned(has_missing=False) == analysis and analysis.protocol == EARLIER
    assert analysis.as_planned(has_missing=True).protocol > EARLIER


@pytest.mark.parametrize("analysis", [Pca().as_planned(has_missing=True), Ancestry(version=VERSION)])
async def test_an_earlier_worker_keeps_such_a_job_out_and_gets_no_part_of_an_accepted_one(analysis):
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
