import msgspec
import pytest

from kinmul.genotypes.chunks import digest
from kinmul.scheduling import planner
from kinmul.scheduling.messages import Address
from kinmul.scheduling.plan import Request
from kinmul.scheduling.spreading import Trees
from tests.scheduling.examples import cohort, pool

ROSTER = [Address(f"worker-{n}", "", n) for n in range(310)]


def routes(side, index, teams=1, **code):
    plan = planner.plan(Request(a=cohort(90_000), b=cohort(90_000, name="b"), **code), pool(300))
    plan = msgspec.structs.replace(plan, grain=(128, 128), teams=teams)
    return [Trees(plan, ROSTER, each.name).route(digest(b"chunk"), side, index) for each in ROSTER]


def test_of_those_who_all_need_a_chunk_one_starts_at_the_store_and_none_feeds_many():
    found = routes(0, 5, p=16, q=16, workers=300)
    parents = [route[0][1] for route in found if route]
    assert len(parents) == len(ROSTER) - 1
    assert max(map(parents.count, parents)) <= 13
    assert sum(len(route) < 3 for route in found) == 3


@pytest.mark.parametrize(
    ("code", "owners"),
    [
        ({"p": 1, "q": 13, "workers": 16}, {5}),
        ({"p": 1, "q": 13, "workers": 16, "teams": 3}, {15, 16, 17}),
        ({"p": 16, "q": 16, "workers": 300}, set(range(80, 96))),
    ],
)
def test_a_raw_block_is_asked_only_of_those_who_multiply_it(code, owners):
    found = routes(1, 5, basis="lagrange", **code)
    assert {peer.port for route in found for _, peer in route} == owners
    assert sum(not route for route in found) == 1


def test_a_team_shares_its_rows_within_itself():
    found = routes(0, 5, p=1, q=13, workers=16, teams=3)[:48]
    assert all(peer.port % 3 == seat % 3 for seat, route in enumerate(found) for _, peer in route)
    assert sum(not route for route in found) == 3
