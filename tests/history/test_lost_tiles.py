import pytest

from tests.history.episodes import MARKS, played

pytestmark = MARKS


def test_results_of_many_tiles_outlast_the_store_their_holders_and_a_rack(pytestconfig: pytest.Config):
    episodes = ["store_away", "lost_segments", "lost_rack"]
    with played(pytestconfig, episodes, "--racks=3", "--restore=none") as lines:
        struck = {(line["role"], line["how"]) for line in lines if line["op"] == "fault"}
        assert struck >= {("store", "pause"), ("worker", "pause"), ("worker", "empty")}
        assert any(line.get("due") == "no rack" for line in lines)
