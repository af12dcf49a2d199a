"""One rule for every kind of job, on seeded pools that are empty, unequal and partly paused.

The registered workers decide whether a job is refused. No worker that joins or pauses gets it refused.
"""

import random
from types import SimpleNamespace
from typing import get_args

import numpy as np
import pytest
from msgspec.structs import replace

from kinmul.analyses.interface import Kind
from kinmul.analyses.sampling import Sampling
from kinmul.analyses.steps import ancestry_model
from kinmul.analyses.steps.interface import DIGITS
from kinmul.coordinator import admission
from kinmul.coordinator.plans import RecentPlans
from kinmul.coordinator.sampling import Sampler
from kinmul.errors import Refused
from kinmul.planning.census import Census
from kinmul.planning.pool import WorkerView
from kinmul.protocol.models import Submission
from tests.scheduling.examples import cohort

SEEDS = 25
CODES = [{}, {}, {}, {"workers": 5}, {"scheme": "uncoded"}]
OF_PRODUCTS = [{"p": 2, "q": 2}, {"split_both": True}, {"basis": "monomial"}, {"scheme": "replicated"}]


def submission(kind, draw):
    samples, markers = int(2 ** draw.uniform(6, 18)), int(2 ** draw.uniform(8, 21))
    a = b = cohort(samples, markers, missing=draw.choice([0, samples]))
    options = {
        "above": {"minimum": 9},
        "kinship": draw.choice([{}, {"minimum": 0.1}, {"new_from": [samples - 9]}]),
        "grm": draw.choice([{}, {"minimum": 0.1}, {"method": "vanraden"}]),
        "pca": draw.choice([{}, {}, {"approx": True}]),
        "regression": {"pcs": 4},
        "pc-relate": {"pcs": 4, "minimum": draw.choice([None, 0.1])},
        "pc-relate-grm": {"pcs": 4, "minimum": 0.1},
    }.get(kind, {})
    if kind in ("table", "above"):
        b = draw.choice([a, cohort(int(2 ** draw.uniform(0, 18)), markers, name="b")])
    if kind == "projection" or "pcs" in options:
        rows = ancestry_model.rows_for(samples, markers, 4) * (kind != "projection") + 5 * (
            kind != "regression"
        )
        b = cohort(DIGITS * rows, markers, name="b")
    code = draw.choice(CODES + OF_PRODUCTS * (kind not in ("pca", "projection", "ancestry", "regression")))
    asked = Submission(a="a", b=None if a is b else "b", reducer=kind, reuse=False, **options, **code)
    resolved = admission.ResolvedSubmission("ann", asked, SimpleNamespace(facts=a), SimpleNamespace(facts=b))
    request = resolved.request(split_both=False)
    if request.reducer.centres(has_missing=a.missing > 0):
        request = replace(request, centred_by="counts")
    elif kind == "grm":
        counts = np.tile(
            [samples - 2 * (samples // 3), samples // 3, samples // 3, 0], (min(markers, 9999), 1)
        )
        request = replace(request, rounding=replace(request.reducer.rounding(counts, ""), markers=markers))
    return resolved, request


def worker(number, draw):
    cores = draw.choice([0.25, 1, 8, 64])
    return WorkerView(
        name=f"w{number}",
        machine=f"m{draw.randint(0, number)}",
        cores=cores,
        rate=cores * 2 ** draw.uniform(35, 40),
        memory_bytes=int(2 ** draw.uniform(25, 33)),
    )


class SamplerWithoutPilot(Sampler):
    async def _table(self, request, timeout_s):
        return Sampling(bits=90, lam=1, mu=1, lines=(), share=0.2, survivors=1e-4)


async def refusal(resolved, request, workers):
    async def aside(work, *given):
        return work(*given)

    runner = SimpleNamespace(sampler=SamplerWithoutPilot(SimpleNamespace(sessions={}), None))
    service = SimpleNamespace(plans=RecentPlans(), aside=aside, runner=runner)
    try:
        (plan, cost), _ = await admission._plan_what_is_new(service, resolved, request, Census(workers))
    except Refused as error:
        return error.reason
    assert 2 <= plan.workers <= len(workers) and admission.room_for(plan) > 0 and cost.effort > 0
    return None


@pytest.mark.parametrize("kind", get_args(Kind))
async def test_only_the_registered_workers_decide_and_one_more_never_hurts(kind):
    seen = set()
    for seed in range(SEEDS):
        draw = random.Random(f"{kind} {seed}")
        job, workers, was_accepted = submission(kind, draw), [worker(n, draw) for n in range(14)], False
        for count in (*range(8), 10, 14):
            share = draw.choice([0, 0.3, 0.7, 0.9])
            paused = [replace(each, live=draw.random() < share) for each in workers[:count]]
            reason = await refusal(*job, workers[:count])
            assert reason == await refusal(*job, paused), (seed, count)
            assert not (reason and was_accepted), (seed, count)
            assert count > 1 or reason == "too-few-workers"
            was_accepted = reason is None
            seen.add(reason)
    assert seen == {None, "too-few-workers", "no-room"}
