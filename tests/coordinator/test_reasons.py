"""A job's report gives the true reason for its wait."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from kinmul.coordinator import reports
from kinmul.ops.configure import fresh


@pytest.mark.parametrize(("live", "reason"), [(0, "workers"), (1, "workers"), (2, "a coordinator")])
async def test_a_job_without_a_lease_waits_for_workers_if_too_few_are_live(monkeypatch, live, reason):
    runner = SimpleNamespace(census=lambda: SimpleNamespace(live=range(live)), lacks_second_machine=False)
    job = SimpleNamespace(state="running", no_room=False, computed=False, lapsed=True, owner="coordinator-0")
    job.short_of_bytes = job.held_back = None
    monkeypatch.setattr(reports, "_markers_compared", AsyncMock())
    monkeypatch.setattr(reports, "_report", lambda *given: reports._waiting_for(*given[:-1]))
    assert (await reports.report(SimpleNamespace(runner=runner, config=fresh([])), job)).startswith(reason)


def test_a_job_without_a_lease_waits_for_another_machine_if_all_live_workers_share_one():
    job = SimpleNamespace(state="running", no_room=False, computed=False, lapsed=True, owner="coordinator-0")
    job.short_of_bytes = job.held_back = None
    assert reports._waiting_for(job, 4, True, 0).startswith("a worker on another machine")
