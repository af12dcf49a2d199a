"""Workers that go on answering their coordinator, while a hung disk keeps their tile tasks from ending."""

import pytest
from msgspec.structs import replace

from kinmul.planning import planner
from kinmul.planning.plan import Request
from kinmul.protocol.tasks import Check, Multiply, Outcome
from kinmul.scheduling.events import TaskEnded, TimePassed, WorkerDown
from kinmul.scheduling.job import JobScheduler
from kinmul.scheduling.policies.tiles import MOST_AT_ONCE
from tests.scheduling.examples import cohort, pool
from tests.scheduling.simulator import promise_bounded


@pytest.mark.parametrize("code", [{"scheme": "uncoded"}, {"p": 2, "q": 2, "workers": 10}], ids=str)
def test_a_tile_is_checked_though_all_who_were_first_asked_hang(code):
    workers = pool(10)
    plan = planner.plan(Request(a=cohort(20), b=cohort(20, name="b"), **code), workers)
    job, hung = JobScheduler("job", 1, plan, (), workers, 0), set()
    for now in range(900):
        job.handle([TimePassed()], now)
        for name in list(job.state.by_name):
            for task in job.tasks_of(name):
                if isinstance(task, Check) and len(hung) < MOST_AT_ONCE:
                    hung.add(name)
                if name not in hung:
                    used = tuple(each.task for each in getattr(task, "replies", ())[: plan.needed])
                    job.handle([TaskEnded(name, Outcome("job", 1, task.id, "done", used=used))], now)
    assert len(hung) == MOST_AT_ONCE
    assert job.finished


@pytest.mark.parametrize(("basis", "bands"), [("grid", (2, 2)), ("lagrange", (10, 10))])
def test_tile_tasks_that_never_end_do_not_pile_up(basis, bands):
    workers = pool(5)
    request = Request(a=cohort(9000), b=cohort(9000, name="b"), p=2, q=2, workers=5, basis=basis)
    plan = replace(planner.plan(request, workers), block_shape=(128, 128), stripe_bands=bands)
    job = JobScheduler("job", 1, plan, (), workers, 0)
    for now in range(40):
        job.handle([TimePassed()], now / 100)
        for worker in workers:
            promise_bounded(plan, worker, tasks := job.tasks_of(worker.name))
            ended = [Outcome("job", 1, task.id, "done") for task in tasks if isinstance(task, Multiply)]
            job.handle([TaskEnded(worker.name, each) for each in ended], now / 100)


def test_the_last_worker_is_not_given_the_products_of_all_the_others_at_once():
    workers = pool(60)
    plan = planner.plan(Request(a=cohort(60_000), b=cohort(60_000, name="b")), workers)
    job = JobScheduler("job", 1, plan, (), workers, 0)
    job.handle([TimePassed()], 0)
    last, *others = job.state.by_name
    job.handle([WorkerDown(name) for name in others], 0)
    promise_bounded(plan, workers[0], job.tasks_of(last))
