"""A reader without kinmul's client, who has URLs signed, keeps them, and expands the tiles itself."""

import random
import re
import time

import httpx
import numpy as np
import truth
from load import USERS, plain_http
from numcodecs import blosc

READERS_ROUTES = ("POST bundle-urls", "GET text", "GET pairs")


def block_of(manifest, tile, stored):
    """Where a dense tile lies in its job's table, and the digest of its entries."""
    bands, sides = divmod(tile, manifest["grid"][1]), manifest["chunk_shape"]
    block = [
        (band * side, min(size, (band + 1) * side))
        for band, side, size in zip(bands, sides, manifest["shape"], strict=True)
    ]
    values = np.frombuffer(blosc.decompress(stored), "<i4").reshape(sides)
    values = values[tuple(slice(end - start) for start, end in block)]
    if manifest["transposed"]:
        block, values = block[::-1], values.T
    return {"block": block, "digest": truth.digest(values)}


def signed_tiles(world, token, job):
    """A URL for each tile that is not empty."""
    at = f"{world.url.split(',')[0]}/v1/jobs/{job}"
    manifest = plain_http("GET", f"{at}/manifest?omit_empty=true", token, timeout=30).json()
    if not (tiles := list(map(int, manifest["chunks"]))[:128]):
        return []
    return [urls[0] for urls in plain_http("POST", f"{at}/urls", token, {"chunks": tiles}, 30).json()["urls"]]


def note_segments(world, token, job):
    """The form of a URL is no promise. It only tells whether a run has met segments of several tiles."""
    urls = signed_tiles(world, token, job)
    segments = {re.search(r"/segments/(\d+)/", url)[1] for url in urls}
    world.record.note("segments", target=job, tiles=len(urls), segments=len(segments))
    return urls


class Courier:
    def __init__(self, cluster, world, seed):
        self.cluster, self.world, self.record = cluster, world, world.record
        self.random, self.kept = random.Random(f"{seed} courier"), []

    def run(self):
        while not self.world.stop.wait(self.random.uniform(0.2, 0.8)):
            offered = [id for _, id, _ in self.world.offered[-15:] if id in self.world.jobs]
            if jobs := self.world.alive(self.world.jobs)[-30:] + offered:
                job = self.random.choice(jobs)
                self.pry(job, self.random.choice(USERS))
                if self.world.jobs[job]["request"].get("reducer", "table") == "table":
                    self.sign(job, self.random.choice([self.world.jobs[job]["user"]] * 8 + [*USERS]))
            if self.kept:
                self.fetch(*self.random.choice(self.kept[-60:]))

    def ask(self, user, job, route, body=None):
        (method, last), at = route.split(), self.random.choice(self.world.url.split(","))
        return plain_http(method, f"{at}/v1/jobs/{job}/{last}", self.world.tokens[user], body)

    def pry(self, job, user):
        route = self.random.choice(READERS_ROUTES)
        asked = {"user": user, "due": None, "target": job, "route": route, "owners_only": False}
        self.record.call("trespass", lambda: {"status": self.ask(user, job, route).status_code}, **asked)

    def sign(self, job, user):
        """The manifest is the owner's, so that a stranger too asks for a tile that exists."""
        fresh = []

        def send():
            listed = self.ask(self.world.jobs[job]["user"], job, "GET manifest")
            tile = int(self.random.choice(list(listed.json()["chunks"]))) if listed.is_success else 0
            began, answer = self.record.now(), self.ask(user, job, "POST urls", {"chunks": [tile]})
            for place, url in enumerate(answer.json()["urls"][0] if answer.is_success else []):
                signed = {"t0": began, "t1": self.record.now(), "by_its_node": place == 0}
                fresh.extend([(job, listed.json(), tile, url, signed)] * listed.is_success)
            return {"status": answer.status_code}

        self.record.call(
            "trespass", send, user=user, due=None, target=job, route="POST urls", owners_only=False
        )
        for each in fresh:
            self.fetch(*each)
        self.kept += fresh

    def fetch(self, job, manifest, tile, url, signed):
        [node] = [each for each in self.cluster.nodes if httpx.URL(url).port in each.ports]

        def send():
            answer = plain_http("GET", url)
            got = block_of(manifest, tile, answer.content) if answer.is_success else {"said": answer.text}
            started = self.record.now() - (time.monotonic() - node.started)
            return got | {"status": answer.status_code, "node_started": started}

        self.record.call("tile", send, target=job, node=node.name, signed=signed)


def gateway_urls(trials):
    """A trial: a signed URL opens nothing but its own tile."""
    (name, token, client), (other, _, stranger) = trials.user(), trials.user()
    jobs = [each.submit(each.upload(trials.calls())) for each in (client, stranger)]
    for job in jobs:
        job.wait(120)
    [url, *_], (own, theirs) = signed_tiles(trials.world, token, jobs[0].id), (job.id for job in jobs)
    listed = trials.ask(token, "POST", f"/jobs/{own}/bundle-urls", {"stop": 1}).json()
    bundle, (path, query) = listed["bundles"][0]["urls"][0], url.split("?")
    assert httpx.get(url).is_success and httpx.get(bundle).is_success
    for what, (method, changed) in {
        "without its signature": ("GET", path),
        "for another's table": ("GET", url.replace(own, theirs)),
        "for another tile": ("GET", f"{path}1?{query}"),
        "in another's name": ("GET", url.replace(f"={name}&", f"={other}&")),
        "for longer": ("GET", url.replace("expires=", "expires=9")),
        "for the whole table": ("GET", bundle.replace("/0/1?", "/0/9999?")),
        "for a bundle": ("GET", f"{bundle.partition('?')[0]}?{query}"),
        "for another's bundle": ("GET", bundle.replace(own, theirs)),
    }.items():
        assert changed not in (url, bundle), what
        status = httpx.request(method, changed).status_code
        trials.trial(50, f"a gateway's URL does not work {what}", status == 403, status)
