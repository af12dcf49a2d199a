"""The same people give the same result by every road. KINMUL_ROADS=100:2000 takes that range of seeds."""

import os

import pytest

from tests.roads.roads import ROADS, merging
from tests.roads.traveller import Traveller

SEEDS = range(*map(int, os.environ.get("KINMUL_ROADS", "0:60").split(":")))


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.connect() as connected:
        yield connected


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("seed", SEEDS)
def test_a_random_road_gives_the_true_answer(cluster, client, tmp_path, seed):
    travel(ROADS[seed % len(ROADS)], seed, Traveller(seed, cluster, client, tmp_path))


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("seed", SEEDS[::8])
def test_a_merged_cohort_gives_the_true_answer(cluster, client, tmp_path, seed):
    travel(merging, seed, Traveller(seed, cluster, client, tmp_path))


def travel(road, seed, who):
    try:
        road(who)
    except Exception as error:
        error.add_note(f"Road {seed}, {road.__name__}: {', '.join(map(str, who.story))}")
        raise
