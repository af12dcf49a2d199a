"""A worker never takes the tasks of two claims for each other's, even if a ledger gave both one epoch."""

from unittest.mock import Mock

import msgspec

from kinmul.protocol.tasks import JobAssignment
from kinmul.worker import service
from tests.coordinator.test_owned import PLAN


def test_another_claim_of_the_same_epoch_starts_afresh(monkeypatch):
    def tasks(context, coordinator, _):
        made.append(job := Mock(context=context, coordinator=coordinator))
        job.apply = lambda assignment: setattr(context, "key", assignment.key)
        return job

    monkeypatch.setattr(service, "JobTasks", tasks)
    monkeypatch.setattr(service, "JobContext", lambda job, epoch, *_: Mock(epoch=epoch))
    worker, made = service.Worker(Mock(), Mock(former=())), []
    worker._equipment, worker._expected, plan = Mock(), Mock(), msgspec.json.encode(PLAN)
    for owner in ("one", "one", "two"):
        assert worker._apply(owner, JobAssignment("job", 1, 0, 0, (), (), plan=plan, key=owner.encode()))
    assert [(job.coordinator, job.drop.called) for job in made] == [("one", True), ("two", False)]
