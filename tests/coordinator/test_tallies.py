"""Each sample's tally is what two machines gave, whatever one worker or the coordinator makes of it."""

import asyncio
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from kinmul.client.cohorts import deriving
from kinmul.coordinator.api import deriving as routes
from kinmul.coordinator.cohorts.deriving import Deriver
from kinmul.data.packing import pack
from kinmul.errors import Corrupt, Refused
from kinmul.planning.plan import CohortFacts
from kinmul.protocol import models, numbers
from kinmul.protocol.tasks import CountCalls
from kinmul.worker.requests.deriving import Derivations
from tests.coordinator.test_agreeing import Workers

RANDOM = np.random.default_rng(0)
CALLS = RANDOM.integers(4, size=(9000, 203))
COHORT = CohortFacts(id="c", digest="d", samples=9000, markers=203, max_square_norm=812)
WEIGHTS = np.where(RANDOM.random((2, 203)) < 0.3, -1, RANDOM.integers(2**30 + 1, size=(2, 203)))
ROWS = np.flatnonzero(RANDOM.random(9000) < 0.9)
USED, LACKING = WEIGHTS >= 0, (CALLS[ROWS] == 3).T.astype(int)
EXPECTED = np.stack([USED @ (CALLS[ROWS] == 1).T.astype(int), USED @ LACKING, (WEIGHTS * USED) @ LACKING], 2)

# What a faulty coordinator does to the rows and weights that it passes on, and to the tallies.
FAULTS = {
    "other rows": (lambda rows, weights: (np.arange(len(rows)), weights), None),
    "other weights": (lambda rows, weights: (rows, weights[::-1]), None),
    "two samples exchanged": (None, lambda found: found[:, [1, 0, *range(2, len(ROWS))]]),
    "a high bit": (None, lambda found: found + np.array([0, 0, 1 << 40])),
}


class Service(Workers):
    """Three workers, a coordinator and the client's connection to it."""

    def __init__(self, before=None, after=None, misreading=()):
        super().__init__(a=b"", b=b"", c=b"")
        self.before, self.after, self.misreading, self.bodies = before, after, misreading, []
        self.runner = SimpleNamespace(deriver=self)
        self.connection = SimpleNamespace(call=self.request)

    def request(self, model, method, path, asked, work_s):
        self.bodies.append(asked)
        return asyncio.run(routes.tally_calls("c", asked, SimpleNamespace(name="ann"), self))

    async def tally(self, user, cohort, *asked):
        asked = self.before(*asked) if self.before else asked
        found, checksum = await Deriver(self, self, self).tally(user, cohort, *asked)
        return self.after(found) if self.after else found, checksum

    async def call(self, actor, method, payload):
        async def rows(cohort, chosen, _):
            yield pack(CALLS[numbers.expand(chosen, cohort.samples)] ^ (actor in self.misreading))

        worker = Derivations(None)
        worker._rows = rows
        return await worker.count_with_checksum(msgspec.msgpack.decode(payload, type=CountCalls))

    async def aside(self, work, *arguments):
        return work(*arguments)


@pytest.fixture(autouse=True)
def readable(monkeypatch):
    async def read_cohort(*_):
        return SimpleNamespace(facts=COHORT)

    monkeypatch.setattr(routes, "read_cohort", read_cohort)


def test_many_samples_and_markers_go_in_several_requests(monkeypatch):
    monkeypatch.setattr(deriving, "WEIGHTS_BYTES", 1200)
    monkeypatch.setattr(models, "MAX_TALLIED", 5000)
    service = Service()
    assert np.array_equal(deriving._Counted(service.connection, COHORT).tally(ROWS, WEIGHTS), EXPECTED)
    assert len(service.bodies) >= 4 and all(sum(map(len, each.weights)) <= 1200 for each in service.bodies)
    with pytest.raises(Refused, match="at most 5,000 samples, not 9,000"):
        service.request(None, None, None, models.TallyRequest(), 0)


def test_a_worker_that_misreads_is_outvoted():
    service = Service(misreading=["b"])
    for _ in range(20):  # the workers are asked in a random order
        assert np.array_equal(deriving.tally_calls(service.connection, COHORT, ROWS, WEIGHTS), EXPECTED)
    assert service.quarantined == {"b"}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_coordinator_cannot_change_a_tally_unseen(fault):
    with pytest.raises(Corrupt, match="not what the workers counted"):
        deriving.tally_calls(Service(*FAULTS[fault]).connection, COHORT, ROWS, WEIGHTS)
