"""What only the coordinators have witnessed, and what the only store has confirmed, across power cuts."""

import hashlib
import random
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import obstore
from load import Caller, plain_http
from trials import DUE_S, within

import kinmul


def unmarked_job(faults, keeps="folder"):
    """The ledger goes back to just before a job of which the store has no mark.

    One coordinator is there to notice, and if there are several it is not the one that took the job.
    It `keeps` only its process, its folder through a power cut, or the file `beside` that.
    """
    cluster, world = faults.cluster, faults.world
    if len(cluster.role("ledger", "store")) > 2 or not cluster.own_disks:
        return "left out"
    [ledger], [store], [*others, witness] = map(cluster.role, ("ledger", "store", "coordinator"))
    urls = world.url.split(",")
    probe = Caller(world, "probe", faults.random.random(), DUE_S, "unmarked", url=urls[0])
    a, answers = probe.upload(probe.recipe(60, 1001)), []

    def is_judged():
        with suppress(kinmul.Unavailable):
            answer = plain_http("GET", f"{urls[-1]}/v1/jobs/{job}", world.tokens["probe"])
            answers.append((answer.status_code, answer.text))
            return answer.status_code != 503 or "gone back" in answer.text

    ledger.pause()
    ledger.copy_disk()
    store.pause()
    ledger.thaw()
    began, job = faults.record.now(), probe.submit(a, reuse=False)
    took = faults.record.now() - began
    for node in (*others, witness, ledger):
        node.pause()
    with ExitStack() as down:
        for node in (*others, ledger):
            down.enter_context(faults.fault(node, "power"))
        down.enter_context(ledger.disk_taken_out())
        ledger.put_back_old_disk()
        how = {"process": "pause", "folder": "power", "beside": "empty"}[keeps]
        with faults.fault(store, "power"), faults.fault(witness, how):
            if keeps != "beside":
                [beside] = witness.dir.parent.glob(f".{witness.name}.*.last-marks")
                beside.unlink()
            ledger.start()
        within(DUE_S, is_judged)
        refused = any(status == 503 and "gone back" in said for status, said in answers[-1:])
        faults.record.trial(53, f"a lost job is noticed by a witness's {keeps}", refused, answers[-1:])
        time.sleep(5)
        faults.record.note("fault", t0=began, node=ledger.name, role="ledger", how="old")
    faults.caller("unmarked").read(job, whole=True)
    return f"accepted in {took:.2f} s"


def store_writes(faults):
    """Objects are put and deleted while the only store is killed and loses its power. Then all are read."""
    if len(nodes := faults.cluster.role("store")) > 1 or not faults.cluster.own_disks:
        return "left out"
    bucket, over, keys = faults.cluster.bucket(retry_config={"max_retries": 0}), threading.Event(), []

    def call(op, key, function, **asked):
        def send():
            try:
                return function()
            except FileNotFoundError:
                return {"digest": None}
            except obstore.exceptions.BaseError as error:
                raise kinmul.Unavailable(str(error)) from None

        return faults.record.call(op, send, target=key, **asked) is not None

    def put(key, data):
        digest = hashlib.sha1(data).hexdigest()
        return call("put", key, lambda: bucket.put(key, data, use_multipart=False) and None, digest=digest)

    def remove(key):
        call("remove", key, lambda: bucket.delete(key))

    def get(key):
        call("get", key, lambda: {"digest": hashlib.sha1(bucket.get(key).bytes()).hexdigest()})

    def write(draw):
        folder = uuid.uuid4().hex
        while not over.wait(0.02):
            folder = uuid.uuid4().hex if draw.random() < 0.3 else folder
            keys.append(key := f"blackbox/{folder}/{uuid.uuid4().hex}")
            if not put(key, draw.randbytes(int(2 ** draw.uniform(0, 21)))):
                over.wait(0.3)
            elif draw.random() < 0.4:
                remove(key)

    with ThreadPoolExecutor(6) as threads:
        writers = [threads.submit(write, random.Random(faults.random.random())) for _ in range(6)]
        try:
            for how in ("power", "kill", "power", "power"):
                time.sleep(faults.random.uniform(1, 2))
                with faults.fault(nodes[0], how):
                    pass
                within(DUE_S, nodes[0].ready)
        finally:
            over.set()
        [each.result() for each in writers]
        list(threads.map(get, keys))
    return f"{len(keys)} objects"
