"""Workers that go on answering their coordinator, while a hung disk keeps their chores from ever ending."""

from kinmul.scheduling import planner
from kinmul.scheduling.chunks import MOST_AT_ONCE
from kinmul.scheduling.job import Job
from kinmul.scheduling.messages import Check, Outcome
from kinmul.scheduling.plan import Request
from tests.scheduling.examples import cohort, pool


def test_a_chunk_is_checked_though_all_who_were_first_asked_hang():
    workers = pool(10)
    plan = planner.plan(Request(a=cohort(20), b=cohort(20, name="b"), p=2, q=2, workers=10), workers)
    job, hung = Job("job", 1, plan, (), workers, 0), set()
    for now in range(900):
        job.tick(now)
        job.decide(now)
        for name in job.crew.by_name:
            for task in job.tasks_of(name):
                if isinstance(task, Check) and len(hung) < MOST_AT_ONCE:
                    hung.add(name)
                if name not in hung:
                    job.reported(name, Outcome("job", 1, task.id, "done"), now)
    assert len(hung) == MOST_AT_ONCE <= plan.workers - plan.needed
    assert job.finished
