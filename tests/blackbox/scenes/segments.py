"""Results of many tiles: read while the store is away, and computed again when their segments are lost."""

from contextlib import ExitStack, suppress

import numpy as np
import truth
from load import plain_http
from scenes.gateways import note_segments

import kinmul

MARKERS = 2003
KINSHIP = {"reducer": "kinship", "minimum": 0.0482135}  # is screened, and a few strangers reach it


def large_recipe(random, samples):
    return random.getrandbits(40) | 1, samples, MARKERS, False, None


def warm_requests(faults):
    """Jobs whose cohorts the workers have fetched, so that they need no store to run again.

    The second finds no pair, so all its segments are empty.
    """
    probe = faults.caller("calm")
    if not faults.many_tiles:
        a, b = (probe.upload(large_recipe(probe.random, samples)) for samples in (5000, 4000))
        faults.many_tiles = [{"a": a, "b": b}, {"a": a, "b": b, **KINSHIP}, {"a": b, **KINSHIP}]
    for job in filter(None, [probe.submit(**each, reuse=False) for each in faults.many_tiles]):
        probe.finish(job)
        probe.delete(job)
    return faults.many_tiles


def done_without_store(faults, requests):
    """The jobs that have become done, each with its URLs. One whose workers lack a chunk may wait."""
    owed, probe, token = faults.caller("unmarked"), faults.caller(None), faults.world.tokens["probe"]
    jobs = filter(None, [owed.submit(**each, reuse=False) for each in requests])
    done = [job for job in jobs if (probe.look(job, wait=6) or {}).get("state") == "done"]
    return {job: note_segments(faults.world, token, job) for job in done}


def store_away(faults, how="pause"):
    """Results are made and read with no store node, and then without a holder. Their URLs outlast that."""
    requests, reader = warm_requests(faults), faults.caller("store away")
    with ExitStack() as away:
        for node in faults.cluster.role("store"):
            away.enter_context(faults.fault(node, how))
        jobs = done_without_store(faults, requests)
        for job in jobs:
            reader.read(job, whole=True)
        before = {url: plain_http("GET", url, timeout=70) for urls in jobs.values() for url in urls[-2:]}
        with faults.fault(faults.random.choice(faults.cluster.role("worker")), "pause"):
            for job in jobs:
                reader.read(job, whole=True)
    for job in jobs:
        faults.caller("calm").finish(job, archived=True)
    for url, was in before.items():
        now = plain_http("GET", url, timeout=70)
        same = was.is_success and now.content == was.content
        faults.record.trial(50, "a URL outlasts the archiving of its tile", same, (was, now))
    return f"{how}, {len(jobs)} results"


def lost_segments(faults):
    """Results that lie only on workers lose most or all of their holders."""
    requests, workers = warm_requests(faults), faults.cluster.role("worker")
    struck = faults.random.sample(workers, len(workers) - faults.random.choice([0, 1]))
    with ExitStack() as away:
        for node in faults.cluster.role("store"):
            away.enter_context(faults.fault(node, "pause"))
        jobs = list(done_without_store(faults, requests))
        with ExitStack() as down:
            for node in struck:
                down.enter_context(faults.fault(node, "empty"))
        faults.record.note("holders struck", jobs=jobs)
    for job in jobs:
        faults.caller("holders").read(job, whole=True)
    return f"of {len(jobs)} results, {len(struck)} nodes"


def stalled_holders(faults, how=None):
    """Results lie only on workers, and all machines but two or three stall until those have been read."""
    how = how or faults.random.choice(["pause", "pause", "cut", "kill"])
    requests, workers = warm_requests(faults), faults.cluster.role("worker")
    struck = faults.random.sample(workers, max(1, len(workers) - faults.random.choice([2, 3])))
    with ExitStack() as stalled:
        with ExitStack() as away:
            for node in faults.cluster.role("store"):
                away.enter_context(faults.fault(node, "pause"))
            jobs = list(done_without_store(faults, requests))
            for node in struck:
                stalled.enter_context(faults.fault(node, how))
        faults.caller("calm").upload(large_recipe(faults.random, 5))  # so the store is back
        tiles = [(faults.caller(None).look(job) or {}).get("tiles") for job in jobs]
        began = faults.record.now()
        for job in jobs:
            faults.caller("stalled holders").read(job, whole=True)
        took = faults.record.now() - began
    for job in jobs:
        faults.caller("calm").finish(job, archived=True)
        faults.caller("calm").read(job, whole=True)
    archived = [f"{each['archived']} of {each['total']}" for each in tiles if each]
    return f"{how} {len(struck)} nodes, with {archived} tiles archived, read in {took:.1f} s"


def lost_packs(trials):
    """A trial: the largest object of an archived result, which is a pack if that is sparse, goes or rots."""
    recipe, (_, token, client) = large_recipe(trials.random, 5000), trials.user()
    other = large_recipe(trials.random, 4000)
    a, b = (client.upload(truth.genotypes(each)) for each in (recipe, other))
    pairs = truth.digest(*truth.pairs(recipe, recipe, True, KINSHIP["minimum"]))

    def is_right(job):
        result = client.job(job.id).result(120)
        if job is dense:
            return np.array_equal(result[:], truth.table(recipe, other))
        records = result.read()
        return truth.digest(*(records[field] for field in truth.PAIR_FIELDS)) == pairs

    for job in (dense := client.submit(a, b), client.kinship(a, min=KINSHIP["minimum"])):
        for how in ("deleted", "rotten"):
            job.wait(120, archived=True)
            note_segments(trials.world, token, job.id)
            objects = trials.bucket.list(f"tables/{job.id}").collect()
            key = max(objects, key=lambda each: each["size"])["path"]
            spoilt = bytearray(trials.bucket.get(key).bytes())
            spoilt[len(spoilt) // 2] ^= 1
            trials.bucket.delete(key) if how == "deleted" else trials.bucket.put(key, bytes(spoilt))
            what = f"a {how} object, of {len(objects)} of a {'table' if job is dense else 'sparse answer'},"
            with trials.owed(52, f"{what} is read, or called corrupt"), suppress(kinmul.Corrupt):
                trials.trial(52, f"{what} is never read wrongly", is_right(job))
            with trials.owed(52, f"{what} is computed again"):
                trials.trial(52, f"{what} is computed again", is_right(job))
