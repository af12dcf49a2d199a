import pytest

from tests.history.episodes import MARKS, played

pytestmark = MARKS


def test_an_unmarked_job_the_stores_writes_and_an_erasure_outlast_a_crash(pytestconfig: pytest.Config):
    with played(pytestconfig, ["unmarked_job", "store_writes", "erasure"], "--restore=none") as lines:
        assert {line["promise"] for line in lines if line["op"] == "trial"} >= {53, 56}
        assert {line["op"] for line in lines} >= {"put", "remove", "get"}
