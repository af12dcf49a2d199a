"""The driver leaves no detached actor behind on an operator's Ray, however a worker's removal is timed."""

import asyncio
import itertools
import threading

from kinmul.config import Node
from kinmul.engine import driver
from kinmul.engine.messages import LEAVE_S
from kinmul.ops.nodes import ray_node
from kinmul.supervision.children import Children
from tests.engine.fake_ray import CONFIG


async def started() -> driver.Driver:
    made = driver.Driver(CONFIG, None)
    await made.reconcile()
    return made


async def test_a_worker_that_is_moved_while_its_actor_is_being_created_is_killed(ray):
    running = await started()
    await asyncio.to_thread(ray.creating.wait)
    ray.nodes = []
    await running.reconcile()
    await asyncio.sleep(0)  # the removal begins
    ray.may_create.set()
    ray.archived.set()
    await running.remove_workers()
    await asyncio.get_running_loop().shutdown_default_executor()
    assert (ray.created, ray.living) == (1, 0)


async def test_a_driver_that_stops_waits_for_a_worker_that_was_leaving_already(ray):
    ray.may_create.set()
    running = await started()
    await ray.described.wait()
    ray.nodes = []
    await running.reconcile()
    asyncio.get_running_loop().call_soon(ray.archived.set)
    await running.remove_workers()
    assert (ray.created, ray.living) == (1, 0)


def test_a_driver_is_not_killed_before_its_workers_have_had_their_time_to_leave(tmp_path, monkeypatch):
    monkeypatch.setattr(ray_node, "PRIVATE", tmp_path)
    setup = ray_node.Setup(CONFIG, Node(name="head-0", role="head", host="127.0.0.1", port=0), str(tmp_path))
    monkeypatch.setattr(ray_node.sys, "executable", "true")
    with Children(tmp_path) as children:
        assert ray_node.start_program(children, "driver", setup).grace_s > LEAVE_S


async def test_a_worker_is_asked_again_if_its_description_never_comes(ray, monkeypatch):
    """So it is on a connection that only the worker's end has lost."""
    monkeypatch.setattr(driver, "DESCRIBE_S", 0.01, raising=False)
    answers = itertools.chain([asyncio.Event().wait], itertools.repeat(ray._describe))
    ray._describe = lambda: next(answers)()
    ray.may_create.set()
    ray.archived.set()
    running = await started()
    await asyncio.wait_for(ray.described.wait(), 60)
    await running.remove_workers()


async def test_the_head_is_asked_again_if_its_list_of_nodes_never_comes(ray, monkeypatch):
    monkeypatch.setattr(driver, "DESCRIBE_S", 0.01)
    ended = threading.Event()
    answers = itertools.chain([ended.wait], itertools.repeat(lambda: ray.nodes))
    monkeypatch.setattr(driver, "_living_nodes", lambda: next(answers)())
    ray.may_create.set()
    ray.archived.set()
    try:
        running = await asyncio.wait_for(started(), 60)
    finally:
        ended.set()
    await asyncio.wait_for(ray.described.wait(), 60)
    await running.remove_workers()
