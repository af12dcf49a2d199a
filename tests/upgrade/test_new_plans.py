"""A node of 5be2bace ignores the fields of a plan that it does not know, so it must never get such a plan."""

from unittest.mock import AsyncMock

import pytest

from kinmul.analyses.grm import GrmReducer
from kinmul.analyses.interface import OLDEST_PROTOCOL
from kinmul.analyses.marker_lists import Described
from kinmul.analyses.steps.ancestry import VERSION, Ancestry, Regression
from kinmul.analyses.steps.pca import Projection
from kinmul.coordinator import admission
from kinmul.errors import Refused
from kinmul.planning.census import Census
from kinmul.protocol.tasks import PROTOCOL
from tests.steps.local import Pca
from tests.steps.test_asking import pool
from tests.steps.test_staffing import Rig, no_rests  # noqa: F401

EARLIER = 19


def test_no_plan_suits_a_node_that_this_version_does_not_work_with():
    assert OLDEST_PROTOCOL == PROTOCOL - 1 == EARLIER


@pytest.mark.parametrize(
    "analysis", [Pca(), Projection(), Regression(), Ancestry()], ids=lambda each: each.kind
)
def test_only_a_plan_that_they_would_misread_needs_a_later_protocol(analysis):
    assert analysis.as_planned(has_missing=False) == analysis and analysis.protocol == EARLIER
    with_missing = analysis.as_planned(has_missing=True)
    assert with_missing != analysis and with_missing.protocol == EARLIER + (analysis.kind == "pca")


@pytest.mark.parametrize(
    "flag", [{"haploid": True}, {"reviews_missing": True}, {"between": True}, {"at_mean": True}], ids=str
)
def test_each_new_kind_of_matrix_needs_a_later_protocol(flag):
    assert GrmReducer().protocol == EARLIER < GrmReducer(**flag).protocol


def test_haploid_components_and_marker_lists_need_a_later_protocol():
    assert Pca(haploid=True).protocol == GrmReducer(lists=Described()).protocol == EARLIER + 1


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
