"""Where a sampled screen's table and seeds come from."""

import msgspec
import pytest
from msgspec.structs import replace

from kinmul.coordinator.sampling import Sampler
from kinmul.errors import Refused, Unavailable
from kinmul.planning.plan import Request
from kinmul.protocol.tasks import Pilot
from kinmul.worker.requests.piloting import Pilots
from tests.check.test_sampled_tiles import _lower_margins
from tests.coordinator.test_agreeing import Workers
from tests.reducers.test_screen import rig_of  # noqa: F401


class Piloting(Workers):
    """Each live worker answers with the real code, and its machine is noted for each seed."""

    def __init__(self, rig, spoil=lambda table: table, **live):
        super().__init__(**live)
        self.spoil = spoil
        self.pilots, self.machines = Pilots(rig.equipment), {}
        self.request = Request(a=rig.plan.a, b=rig.plan.b, reducer=rig.plan.reducer)

    async def call(self, actor, method, payload, hold_s):
        request = msgspec.msgpack.decode(payload, type=Pilot)
        table = await self.pilots.answer(request)
        self.machines[table.seeds[-1]] = actor[0]
        return msgspec.msgpack.encode(self.spoil(table))

    async def table(self):
        async def plan(request):
            return request.sampling

        return await Sampler(self, self).improve("sampled", self.request, None, plan, None)


@pytest.mark.parametrize("job", ["sampled", "sampled above"])
async def test_the_seeds_come_from_two_machines_and_the_coordinator_and_are_never_repeated(rig_of, job):  # noqa: F811
    workers, seen = Piloting(await rig_of(job), a1=True, a2=True, a3=True, b=True, c=None), set()
    for _ in range(5):
        table = await workers.table()
        assert sorted(workers.machines.get(seed, "own") for seed in table.seeds) == ["a", "b", "own"]
        assert seen.isdisjoint(table.seeds) and table.share < 0.6
        seen.update(table.seeds)


async def test_the_refusal_of_a_sampled_plan_says_that_the_job_can_run_without_it(rig_of):  # noqa: F811
    """N2660."""

    async def plan(request):
        raise Refused("no-room", "no task fits; raise worker.memory_bytes")

    workers = Piloting(await rig_of("sampled"), a=True, b=True)
    with pytest.raises(Refused, match=r"memory_bytes, or leave out --screen sampled$") as refused:
        await Sampler(workers, workers).improve("sampled", workers.request, None, plan, None)
    assert refused.value.reason == "no-room"


async def test_one_machines_seeds_are_not_enough_while_the_pool_has_another(rig_of):  # noqa: F811
    with pytest.raises(Unavailable, match="two machines"):
        await Piloting(await rig_of("sampled"), a1=True, a2=True, b=None).table()


@pytest.mark.parametrize("nth", [1, 2], ids=["the pilot", "the second seed's worker"])
@pytest.mark.parametrize(
    "spoil",
    [
        _lower_margins,
        lambda table: replace(table, lines=table.lines[:-1]),
        lambda table: replace(table, bits=26),
        lambda table: replace(table, share=float("nan")),
        lambda table: replace(table, seeds=("z" * 64, *table.seeds[1:])),
    ],
    ids=["margins", "lines", "bits", "share", "seed"],
)
async def test_a_table_that_a_faulty_worker_has_spoilt_gets_into_no_plan(rig_of, spoil, nth):  # noqa: F811
    """There it would fail the job. On this error `auto` uses all markers, and a client submits again."""
    rig = await rig_of("sampled")
    workers = Piloting(rig, lambda table: spoil(table) if len(table.seeds) == nth else table, a=True, b=True)
    with pytest.raises(Unavailable, match="a worker has spoilt the table"):
        await workers.table()
