"""Workers watch each other, so a silent one is noticed although nobody polls the pool."""

import asyncio
from collections import Counter

import pytest

from kinmul.protocol.tasks import Address, Load, Report
from kinmul.worker import watching
from tests import matrices
from tests.cluster import running, wait_until

POOL = [Address(f"worker-{number}", "", 0) for number in range(200)]


async def looked(frozen: set[str]) -> tuple[set[str], Counter[str]]:
    """Whom the other workers miss after one look, and how often each was probed."""
    probes: Counter[str] = Counter()

    async def probe(peer: Address) -> bool:
        probes[peer.name] += 1
        return peer.name not in frozen or await asyncio.Event().wait()

    watches = [watching.Watch(each.name, probe) for each in POOL if each.name not in frozen]
    for watch in watches:
        watch.see_pool(POOL)
    await asyncio.gather(*(watch.look() for watch in watches))
    return {name for watch in watches for name, _ in watch.silent}, probes


@pytest.mark.parametrize("count", [0, 1, 50])
async def test_a_frozen_rack_is_found_with_one_probe_for_each_worker(count):
    rack = {each.name for each in POOL[:count]}
    silent, probes = await looked(rack)
    assert silent == rack
    assert probes == Counter(each.name for each in POOL)


async def test_a_second_silence_is_news_though_it_begins_while_the_first_is_remembered(monkeypatch):
    answers = iter([False, False, True, False, False])

    async def probe(_: Address) -> bool:
        return next(answers)

    monkeypatch.setattr(watching, "AGAIN_S", 1e6)
    watch = watching.Watch(POOL[0].name, probe)
    watch.see_pool(POOL[:2])
    said = set()
    for _ in range(4):
        await watch.look()
        said.add(watch.silent)
    assert len(said) == 1
    monkeypatch.setattr(watching, "AGAIN_S", 0)
    await watch.look()
    assert watch.silent not in {(), *said}


async def test_a_worker_that_is_often_a_little_late_is_reported_only_once(monkeypatch):
    async def probe(_: Address) -> bool:
        for _ in range(steps):  # which the watcher counts too, however busy this machine is
            await asyncio.wait([asyncio.Future()], timeout=watching.STEP_S)
        return True

    monkeypatch.setattr(watching, "AGAIN_S", 0)
    monkeypatch.setattr(watching.AdaptiveTimeout, "BRIEF_S", 1e6)
    watch, steps = watching.Watch(POOL[0].name, probe), 6
    watch.see_pool(POOL[:2])
    await watch.look()
    assert watch.silent
    await asyncio.gather(*watch._probes.values())
    await watch.look()
    assert not watch.silent


def test_brief_delays_that_keep_coming_are_no_silence_but_pauses_buy_no_patience():
    for delay_s, extra_s in (0.2, 0.2), (20, 0.005):
        timeout = watching.AdaptiveTimeout()
        for number in range(200):
            timeout.observe(0.001 if number % 20 else delay_s)
        assert timeout.extra_for_silence_s == pytest.approx(extra_s)


def test_only_a_change_that_matters_for_placing_is_news():
    told = Report(stalled=0.1, silent=(("a", 1),))
    assert watching.is_news(told, Report(silent=(("a", 1), ("b", 1))))
    assert watching.is_news(told, Report(stalled=0.5))
    assert not watching.is_news(told, Report(stalled=0.15, silent=(("a", 1),)))
    assert not watching.is_news(told, Report())
    idle, brief, long, later = Report(), *(Report(loads=(Load(0, seconds),)) for seconds in (0.3, 20, 15))
    assert watching.is_news(idle, long) and watching.is_news(long, brief) and watching.is_news(brief, idle)
    assert not watching.is_news(idle, brief) and not watching.is_news(long, later)


SITE = """
import sys
if sys.orig_argv[-2:] == ["kinmul.ops.nodes.programs", "coordinator"]:
    from kinmul.pool import sessions as pool
    pool.SHORTEST_HOLD_S = pool.LONGEST_HOLD_S = 1e6
"""


def test_a_frozen_worker_is_missed_though_no_report_of_its_own_is_ever_due(tmp_path):
    """The workers are divided among two drivers, as a large pool's are."""
    (tmp_path / "sitecustomize.py").write_text(SITE)
    with running(3, options=["--drivers", "2"], env={"PYTHONPATH": str(tmp_path)}) as cluster:
        cluster.wait_for_state("live")
        # A worker learns of those that joined after it with its next assignment, so all are given one.
        client = cluster.connect()
        client.submit(client.upload(matrices.cohort(20, 100, 1)), p=1, q=2, workers=3).wait(120)
        for worker in cluster.workers:
            worker.freeze()
            wait_until(lambda name=worker.name: cluster.states().get(name) == "down", "it to be missed")
            worker.thaw()
            cluster.wait_for_state("live")
