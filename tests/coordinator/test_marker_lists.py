"""Several jobs' marker lists must not overflow one assignment, which no worker could then receive."""

from kinmul.net.calls import LARGEST_MESSAGE
from kinmul.pool.sessions import _within_one_message
from kinmul.protocol.tasks import JobAssignment


def test_plans_whose_lists_find_no_room_are_held_back_and_no_others():
    lists = [bytes(LARGEST_MESSAGE // 4)] * 4 + [b""]
    jobs = [JobAssignment("job", 1, 0, 0, (), (), plan=b"plan", marker_lists=each) for each in lists]
    sent = list(_within_one_message(jobs))
    assert [bool(job.plan) for job in sent] == [True, True, False, False, True]
    assert sum(len(job.marker_lists) for job in sent) == LARGEST_MESSAGE // 2
