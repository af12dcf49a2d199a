"""The client runs no job on a coordinator from before 0.3.1."""

from unittest.mock import Mock

import pytest

from kinmul import Refused
from kinmul.client.connection import Client
from kinmul.protocol import models


def answering(**fields):
    """A service whose report of a job has these fields. Those of 0.3.0 had no `service_version`."""
    return Mock(call=Mock(return_value=models.JobInfo.model_construct(id="j-1", version="0.2.0", **fields)))


@pytest.mark.parametrize("said", [{}, {"title": "Table of york"}, {"service_version": "0.3.0"}], ids=str)
@pytest.mark.parametrize("reused", [False, True])
def test_its_job_is_refused_and_deleted(reused, said):
    service = answering(reused=reused, **said)
    with pytest.raises(Refused, match=r"older than 0\.3\.1.*upgrade the coordinators"):
        Client(service).submit_request(models.Submission(a="york"))
    assert service.delete.call_args.args == ("/jobs/j-1",)


def test_a_job_with_the_users_own_key_is_refused_and_left_alone():
    service = answering()
    with pytest.raises(Refused, match="another key than that of job j-1"):
        Client(service).submit_request(models.Submission(a="york", key="run-7"))
    service.delete.assert_not_called()


def test_todays_coordinator_may_answer_with_an_earlier_versions_job_in_one_call():
    service = answering(service_version="0.3.1")
    assert Client(service).submit_request(models.Submission(a="york")).id == "j-1"
    assert len(service.mock_calls) == 1
