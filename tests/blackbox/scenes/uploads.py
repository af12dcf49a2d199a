"""Uploads and downloads of many parts while their gateways fail, and what an upload's URL opens."""

import signal
import time
from contextlib import ExitStack, suppress
from functools import partial

import httpx
import numpy as np
import psutil
from blake3 import blake3
from cluster import send
from scenes.beside import repeating
from scenes.segments import warm_requests

SAMPLES, MARKERS = 25_000, 1001  # seven chunks


def gateway_pids(node):
    found = []
    for pid in node.pids():
        with suppress(psutil.Error):
            found += [pid] * (psutil.Process(pid).cmdline()[-1:] == ["gateway"])
    return found


def strike_gateway(faults):
    """One or all of a gateway's processes are killed, or paused for a while."""
    node, began = faults.random.choice(faults.cluster.role("coordinator")), faults.record.now()
    how, pids = faults.random.choice(["kill", "pause"]), gateway_pids(node)
    pids = faults.random.choice([pids, pids[-1:]])
    send(pids, signal.SIGKILL if how == "kill" else signal.SIGSTOP)
    time.sleep(faults.random.uniform(0.5, 3))
    send(pids, signal.SIGCONT)
    if pids:
        faults.record.note("fault", t0=began, node=node.name, role="gateway", how=how)
    time.sleep(faults.random.uniform(1, 3))


def strike_node(faults, role, hows, gap_s):
    """`hows` is taken in turn, since a scene is too short for chance to reach each."""
    hows.append(how := hows.pop(0))
    time.sleep(faults.random.uniform(0.5, 1) * gap_s)
    if faults.all_ready(role):
        with faults.fault(faults.random.choice(faults.cluster.role(role)), how):
            time.sleep(faults.random.uniform(0.2, 3))


def transfers(faults, seconds=25):
    """Gateways, workers and the store fail under transfers. Afterwards only the store has the cohorts."""
    requests, uploaded = warm_requests(faults), []
    crash = "power" if faults.cluster.own_disks else "kill"

    def upload(caller):
        if id := caller.upload(caller.recipe(SAMPLES, MARKERS)):
            uploaded.append(id)
        time.sleep(caller.random.uniform(0, 2))

    def download(caller):
        if job := caller.submit(**caller.random.choice(requests), reuse=False):
            caller.read(job, whole=True)
            caller.delete(job)

    with repeating(
        *(partial(step, faults.caller(None)) for step in (upload, upload, download)),
        partial(strike_gateway, faults),
        partial(strike_node, faults, "worker", ["empty", "pause", "cut:coordinator"], 4),
        partial(strike_node, faults, "store", [crash, "pause", "cut:coordinator"], 9),
    ):
        time.sleep(float(seconds))
    with ExitStack() as down:
        for node in faults.cluster.role("worker"):
            down.enter_context(faults.fault(node, "empty"))
    owed = faults.caller("uploaded")
    few = owed.upload(owed.recipe(33, MARKERS))
    for id in uploaded:
        if few and (job := owed.submit(id, few, reuse=False)):
            owed.read(job, whole=True)
            owed.delete(job)
    raced = sum(key.count("/") == 3 for key in faults.trials.keys(*uploaded))  # tells what the run has met
    for id in uploaded:
        owed.delete(id)
    return f"{len(uploaded)} cohorts, with {raced} chunks under a second key"


def upload_urls(trials):
    """A trial: only its owner writes to an upload, only while it is open, and a digest brings no chunk."""
    (name, token, client), (other, strangers, _) = trials.user(), trials.user()
    chunk = bytes([0b01100001] * 8)
    digest, shape = blake3(chunk).hexdigest(), {"key": "own", "samples": 4, "markers": 8}
    own, theirs = (trials.ask(each, "POST", "/uploads", shape).json()["id"] for each in (token, strangers))
    url = trials.ask(token, "POST", f"/uploads/{own}/urls", {"chunks": [0]}).json()["urls"][0][0]

    def expect(promise, what, status, answer):
        trials.trial(promise, what, answer.status_code == status, (answer.status_code, answer.text))

    def complete(token, upload, **more):
        return trials.ask(token, "POST", f"/uploads/{upload}/complete", {"digests": [digest], **more})

    asked = trials.ask(strangers, "POST", f"/uploads/{own}/urls", {"chunks": [0]})
    expect(9, "a stranger gets no URL of an upload", 404, asked)
    for what, changed in {
        "for another's upload": url.replace(own, theirs),
        "for another shape": url.replace("/4/8/", "/8/4/"),
        "in another's name": url.replace(f"={name}&", f"={other}&"),
    }.items():
        assert changed != url, what
        expect(46, f"an upload's URL does not work {what}", 403, httpx.put(changed, content=chunk))
    damaged = httpx.put(url, content=bytes(8), headers={"Kinmul-Digest": digest})
    expect(60, "a chunk without its digest is refused", 400, damaged)
    expect(60, "an upload without its chunk is refused", 400, complete(token, own))
    httpx.put(url, content=chunk).raise_for_status()
    expect(9, "a stranger completes no upload", 404, complete(strangers, own))
    complete(token, own).raise_for_status()
    counts = client.cohort(own).counts()
    expect(46, "a complete upload takes no chunk", 404, httpx.put(url, content=bytes(8)))
    trials.trial(46, "and stays as it was", np.array_equal(client.cohort(own).counts(), counts))
    expect(9, "a digest brings no chunk of another's", 400, complete(strangers, theirs, earlier=own))
    expect(9, "a stranger gets no tallies", 404, trials.ask(strangers, "POST", f"/cohorts/{own}/tallies", {}))
    (job := client.submit(own)).wait(120)
    expect(9, "nor a report with a result", 404, trials.ask(strangers, "GET", f"/jobs/{job.id}?result=true"))
