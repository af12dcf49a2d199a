"""A result that the quota has no room for is refused before the jobs that lead to it."""

from unittest.mock import MagicMock, Mock

import pytest

from kinmul.client import pc_relate, requests
from kinmul.data.cohorts.reading import Reading
from kinmul.errors import Refused


class Begun(Exception):
    """The first job is about to be submitted."""


@pytest.mark.parametrize(
    ("quota", "minimum", "stored", "outcome"),
    [
        (7_000_000, None, "kinship", Refused),
        (7_000_000, None, "pc-relate", Begun),
        (7_000_000, 0.1, "kinship", Begun),
        (9_000_000, None, "kinship", Begun),
        (0, None, "kinship", Begun),
    ],
)
def test_all_pairs_of_a_thousand_need_eight_megabytes(monkeypatch, quota, minimum, stored, outcome):
    client, cohort = Mock(), MagicMock(shape=(1000, 5000))
    client.me.return_value = Mock(quota_bytes=quota, stored_bytes=500_000)
    client.jobs.side_effect = [Mock(info=Mock(reducer=stored, shape=(1000, 1000)))], []
    monkeypatch.setattr(requests, "_store", lambda *_: requests._Stored([cohort], ()))
    monkeypatch.setattr(pc_relate._Stages, "model", Mock(side_effect=Begun))
    asked = requests.AskedJob(client, "york", None, Reading(), requests.Computing(), Mock())
    with pytest.raises(outcome):
        pc_relate.request_pairs(asked, pc_relate.Adjusting("pc-relate"), minimum=minimum)
