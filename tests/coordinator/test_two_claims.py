"""An asynchronous PostgreSQL can lose a claim. For a moment, two owners then run a job under one epoch."""

from unittest.mock import AsyncMock, Mock

from kinmul.coordinator.jobs.owned import OwnedJob
from kinmul.coordinator.jobs.watchdog import Watchdog
from kinmul.data.chunks import digest
from kinmul.ledger.records.ownership import Claim
from kinmul.planning import planner
from kinmul.planning.plan import Request
from kinmul.planning.topology import Topology
from kinmul.protocol.tasks import Multiply, Outcome
from kinmul.scheduling.health import Health
from kinmul.worker.segments.tile_files import TileFiles
from tests.scheduling.examples import cohort, pool

VIEWS = pool(2)
PLAN = planner.plan(Request(a=cohort(16), b=cohort(24, name="b"), scheme="uncoded"), VIEWS)


def claim():
    """Its owner, the first product, and the session of the worker that has it."""
    sessions = {
        view.name: Mock(member=Mock(host="h", port=1), tenants={}, releases=[], backlog_s=lambda _: 0)
        for view in VIEWS
    }
    workers = Mock(
        sessions=sessions,
        views=lambda *_: VIEWS,
        round_trip_s=0,
        lag_s=0,
        topology=Topology({"m0", "m1"}),
        health=Health(),
    )
    owner = OwnedJob(Claim("job", "ada", 1, PLAN, 0, {}), workers, AsyncMock(), Watchdog())
    owner.tick()
    tasks = ((name, task) for name in sessions for task in owner.assignment_for(name).tasks)
    name, task = next((name, task) for name, task in tasks if isinstance(task, Multiply))
    return owner, name, task, sessions[name]


async def test_what_the_loser_abandons_leaves_the_winners_tile(tmp_path):
    (loser, name, lost, session), (winner, _, won, _) = claim(), claim()
    loser.reported(name, Outcome("job", 1, lost.id, "unavailable"))
    loser._decide()
    files = TileFiles(tmp_path, 1000)
    for task, data in (lost, b"the loser's"), (won, b"the winner's"):
        await files.put("job", digest(data), data, (1, task.id))
    for release in session.releases:
        files.release(release)
    for owner in loser, winner:
        owner._leave_workers()
    assert files.unarchived() == [("job", digest(b"the winner's"))]
