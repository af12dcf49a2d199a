"""N2959: long marker lists reach a few workers at a time, so that every call can be answered in time."""

import asyncio
from unittest.mock import Mock

import msgspec

from kinmul.net.calls import LARGEST_MESSAGE
from kinmul.pool import list_traffic, sessions
from kinmul.protocol.tasks import PROTOCOL, Assignment, JobAssignment, Report
from tests.coordinator.test_large_pool import member, settle

LISTS = bytes(list_traffic.MOST_BYTES // 2)


def tenant(job, lists):
    def assignment_for(name, *, with_plan):
        return JobAssignment(job, 1, 0, 0, (), (), plan=b"plan" * with_plan, marker_lists=lists * with_plan)

    return Mock(protocol=PROTOCOL, assignment_for=assignment_for)


class NarrowLink:
    """Holds a call with long lists until the test lets it through, and any other until the next."""

    def __init__(self):
        self.held, self.carrying, self.received = {}, {}, []

    async def call(self, actor, method, payload, hold_s):
        jobs = msgspec.msgpack.decode(payload, type=Assignment).jobs
        self.held.pop(actor, asyncio.Event()).set()
        if size := sum(len(job.marker_lists) for job in jobs):
            assert actor not in self.carrying
            self.carrying[actor] = size, (arrived := asyncio.Event())
            await arrived.wait()
            del self.carrying[actor]
        self.received += [(actor, job.job) for job in jobs if job.plan]
        if hold_s:
            await self.held.setdefault(actor, asyncio.Event()).wait()
        return msgspec.msgpack.encode(Report())


async def test_each_worker_gets_each_jobs_lists_once_and_stays_live_and_other_jobs_pass(monkeypatch):
    monkeypatch.setattr(sessions, "time", clock := Mock(monotonic=Mock(return_value=0)))
    pool = sessions.Pool("one", Mock(call=(link := NarrowLink()).call), 1e8)
    pool.set_members(member(number, "machine") for number in range(6))

    async def wait(seconds):
        for _ in range(10 * seconds):
            clock.monotonic.return_value += 0.1
            pool.tick()
            await settle()
            for name in list(link.held.keys() - link.carrying.keys()):
                link.held.pop(name).set()

    await wait(1)
    tenants = {"plain": tenant("plain", b"")} | {job: tenant(job, LISTS) for job in "abc"}
    for name, session in pool.sessions.items():
        session.tenants |= tenants
        pool.send(name)
    for turn in range(9):
        await wait(3)
        assert sum(size for size, _ in link.carrying.values()) == list_traffic.MOST_BYTES
        assert pool.live_count == 6 and (turn or len(link.received) == 5)
        for _, arrived in link.carrying.values():
            arrived.set()
    await wait(1)
    assert sorted(link.received) == sorted((name, job) for name in pool.sessions for job in tenants)
    pool.set_members([])


def test_the_lists_in_one_call_leave_half_of_a_message_free():
    assert list_traffic.MOST_BYTES <= LARGEST_MESSAGE // 2


def test_a_worker_that_never_answers_holds_up_the_others_only_until_it_is_overdue():
    traffic = list_traffic.ListTraffic()
    assert traffic.admit("frozen", 2 * list_traffic.MOST_BYTES, 0) and not traffic.admit(
        "next", len(LISTS), 0
    )
    assert traffic.next_workers(1) == [] and traffic.next_workers(list_traffic.ARRIVAL_S) == ["next"]
