"""The same people give the same result by every road. KINMUL_ROADS=100:2000 takes that range of seeds."""

import os

import pytest

from tests.roads.roads import ROADS
from tests.roads.traveller import Traveller

SEEDS = range(*map(int, os.environ.get("KINMUL_ROADS", "0:60").split(":")))


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.connect() as connected:
        yield connected


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_road_gives_the_true_answer(cluster, client, tmp_path, seed):
    road, who = ROADS[seed % len(ROADS)], Traveller(seed, cluster, client, tmp_path)
    try:
        road(who)
    except Exception as error:
        error.add_note(f"Road {seed}, {road.__name__}: {', '.join(map(str, who.story))}")
        raise
