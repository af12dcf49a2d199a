"""Promises that a random load does not reach. Each is tried by a script, as a user of its own."""

import itertools
import random
import threading
import time
import tomllib
import uuid
from contextlib import contextmanager, suppress

import httpx
import numpy as np
import psycopg
import truth
from cluster import until

import kinmul

DUE_S = 120


def within(seconds, test):
    with suppress(TimeoutError):
        return until(test, seconds)


class Trials:
    def __init__(self, cluster, world, seed):
        self.cluster, self.world, self.trial = cluster, world, world.record.trial
        self.random, self._users = random.Random(seed), itertools.count()
        self.urls, self.bucket = world.url.split(","), cluster.bucket()

    def user(self, timeout=DUE_S):
        name = f"trial{next(self._users)}"
        token = self.world.admin.add_user(name)
        return name, token, kinmul.connect(self.world.url, token, timeout=timeout)

    def calls(self, samples=60, markers=1001, holes=False):
        return truth.genotypes((self.random.getrandbits(40) | 1, samples, markers, holes, None))

    def ask(self, token, method, route, body=None, url=None):
        headers = {"Authorization": f"Bearer {token}"}
        return httpx.request(
            method, f"{url or self.urls[0]}/v1{route}", json=body, headers=headers, timeout=10
        )

    def keys(self, *ids):
        return [
            each["path"] for each in self.bucket.list().collect() if any(id in each["path"] for id in ids)
        ]

    @contextmanager
    def owed(self, promise, what):
        """Here an error or a timeout is no failure of the set-up. It breaks the promise."""
        try:
            yield
        except (kinmul.KinmulError, TimeoutError) as error:
            self.trial(promise, what, False, repr(error))

    # Under faults

    def run(self):
        """Tokens are ended all the time, and the dead ones are tried at every coordinator."""
        dead = []

        def haunt():
            while not self.world.stop.wait(0.1):
                for token, url in itertools.product(dead[-3:] + dead[:1], self.urls):
                    with suppress(httpx.TransportError):
                        if (status := self.ask(token, "GET", "/me", url=url).status_code) != 503:
                            self.trial(45, "a revoked or replaced token is dead", status == 401, status)

        threading.Thread(target=haunt, daemon=True).start()
        while not self.world.stop.wait(self.random.uniform(1, 4)):
            with suppress(kinmul.KinmulError):
                name, token, client = self.user()
                with client:
                    client.me()
                self.random.choice([self.world.admin.revoke_user, self.world.admin.replace_token])(name)
                dead.append(token)

    # In calm

    def trials(self):
        return [
            self.deleting, self.lost_tile, self.tokens, self.signed_urls, self.ports, self.limits,
            self.passing, self.passing_on, self.key_and_name, self.named_filter,
        ]  # fmt: skip

    def deleting(self):
        for erasing in (False, True):
            name, _, client = self.user()
            (job := client.submit(a := client.upload(self.calls()))).wait(DUE_S, archived=True)
            assert self.keys(a.id) and self.keys(job.id)
            if erasing:
                self.world.admin.revoke_user(name)
                self.world.admin.erase_user(name)
            else:
                job.delete()
                a.delete()
            gone = within(DUE_S, lambda ids=(a.id, job.id): time.sleep(1) or not self.keys(*ids))
            self.trial(48, "an erased user's data leaves" if erasing else "what is deleted leaves", gone)

    def lost_tile(self):
        client = self.user()[2]
        for how in ("deleted", "rotten"):
            (job := client.submit(client.upload(calls := self.calls(300)))).wait(DUE_S, archived=True)
            key = self.keys(job.id)[0]
            self.bucket.delete(key) if how == "deleted" else self.bucket.put(key, b"rot" * 99)
            with self.owed(30, f"a {how} tile is read, or called corrupt"), suppress(kinmul.Corrupt):
                got = client.job(job.id).result(DUE_S)[:]
                self.trial(
                    11,
                    f"a {how} tile is never read wrongly",
                    np.array_equal(got, truth.product(calls, calls)),
                )
            with self.owed(30, what := f"a {how} tile is computed again"):
                got = client.job(job.id).result(DUE_S)[:]
                self.trial(30, what, np.array_equal(got, truth.product(calls, calls)))

    def tokens(self):
        brief = self.world.admin.add_user(f"trial{next(self._users)}", days=2 / 86400)
        time.sleep(3)
        for what, token in {"an expired": brief, "an invented": "x" * 40}.items():
            self.trial(45, f"{what} token is refused", self.ask(token, "GET", "/jobs").status_code == 401)
        for route, methods in httpx.get(f"{self.urls[0]}/openapi.json").json()["paths"].items():
            for method in methods if route != "/healthz" else []:
                status = httpx.request(
                    method, self.urls[0] + route.replace("{", "").replace("}", "")
                ).status_code
                self.trial(45, f"{method} {route} wants a token", status == 401, status)

    def signed_urls(self):
        _, token, client = self.user()
        (job := client.submit(client.upload(self.calls()))).wait(DUE_S, archived=True)
        reading = self.ask(token, "POST", f"/jobs/{job.id}/urls", {"chunks": [0]}).json()["urls"][0][0]
        upload = self.ask(token, "POST", "/uploads", {"key": "signed", "samples": 4, "markers": 8}).json()[
            "id"
        ]
        writing = self.ask(token, "POST", f"/uploads/{upload}/urls", {"chunks": [0]}).json()["urls"][0][0]
        assert httpx.get(reading).is_success and httpx.put(writing, content=bytes(8)).is_success
        for what, (method, url, body) in {
            "a reading URL cannot write": ("PUT", reading, b"x"),
            "a reading URL cannot delete": ("DELETE", reading, None),
            "a writing URL cannot read": ("GET", writing, None),
            "a writing URL takes no other size": ("PUT", writing, bytes(9)),
            "a writing URL takes no other key": ("PUT", writing.replace("/0?", "/1?"), bytes(8)),
            "a URL cannot be made to last": ("GET", reading.replace("expires=", "expires=9"), None),
            "nor can one for writing": ("PUT", writing.replace("expires=", "expires=9"), bytes(8)),
        }.items():
            status = httpx.request(method, url, content=body).status_code
            self.trial(46, what, status in (400, 403), status)
        copying = {"x-amz-copy-source": f"/kinmul/{self.keys(job.id)[0]}"}
        httpx.put(writing, content=bytes(8), headers=copying)
        stored = {bytes(self.bucket.get(key).bytes()) for key in self.keys(upload)}
        self.trial(46, "a writing URL cannot copy", stored == {bytes(8)})

    def ports(self):
        for node in self.cluster.role("store"):
            status = httpx.get(f"{self.cluster.url_of(node)}/kinmul/?list-type=2", verify=False).status_code
            self.trial(49, "the store wants a signature", status == 403, status)
        for node, user in itertools.product(self.cluster.role("ledger"), ("postgres", "kinmul")):
            try:
                psycopg.connect(host="127.0.0.1", port=node.ports[0], user=user, dbname="postgres").close()
                self.trial(49, "the ledger wants a password", False)
            except psycopg.OperationalError as error:
                self.trial(49, "the ledger wants a password", True, error)
        whole, pool = (
            self.cluster.config.read_text(),
            self.cluster.config.with_suffix(".pool.toml").read_text(),
        )
        for name in ("admin_token", "ledger_password"):
            self.trial(49, f"workers lack the {name}", tomllib.loads(whole)["secrets"][name] not in pool)
        key = tomllib.loads(whole)["secrets"]["store_secret_key"]
        self.trial(142, "workers lack the store's key", key not in pool)

    def limits(self):
        token = self.user()[1]
        answer = self.ask(
            token, "POST", "/uploads", {"key": "huge", "samples": 4_000_000, "markers": 4_000_000}
        )
        self.trial(41, "an upload of 4 TB is refused", answer.status_code in (400, 409), answer.text)
        answer = self.ask(token, "POST", "/jobs", {"a": "x" * 70_000})
        self.trial(41, "a body of 70 kB is refused", answer.status_code == 400, answer.text)

    def passing(self):
        greedy, modest = self.user()[2], self.user()[2]
        large, small = greedy.upload(self.calls(12000, 20011)), modest.upload(self.calls())
        many = [greedy.kinship(large, min=0.3, reuse=False) for _ in range(20)]

        def unfinished():
            return sum(job.info.state in ("queued", "running") for job in greedy.jobs())

        try:
            before = unfinished()
            assert before >= 12, "the large jobs end as fast as they are submitted"
            with self.owed(36, "a small job ends beside twenty large ones"):
                modest.submit(small).wait(DUE_S)
                ended = before - unfinished()
                self.trial(
                    36, "a small job passes large ones", ended <= before / 4, f"{ended} of {before} ended"
                )
            with self.owed(36, "a large job ends"):
                many[0].wait(3 * DUE_S)
        finally:
            for job in many:
                job.delete()

    def passing_on(self):
        (_, _, owner), (name, _, colleague), (third, _, _) = self.user(), self.user(), self.user()
        (a := owner.upload(self.calls())).share_with(name)
        (job := colleague.submit(a.id)).wait(DUE_S)
        things = {
            "cohort": colleague.cohort(a.id),
            "result": job,
            "copy": colleague.cohort(a.id).filter(maf=0.2),
        }
        for what, thing in things.items():
            self.trial(44, f"a colleague's {what} cannot be passed on", self.refused(thing.share_with, third))

    @staticmethod
    def refused(function, *arguments, **options):
        try:
            function(*arguments, **options)
        except kinmul.Refused:
            return True
        return False

    def key_and_name(self):
        client = self.user()[2]
        client.upload(self.calls(), "york")
        client.submit("york", key="run").wait(DUE_S)
        client.upload(self.calls(holes=True), "york", missing="pairwise")
        self.trial(
            38, "a key is refused for a replaced cohort", self.refused(client.submit, "york", key="run")
        )

    def named_filter(self):
        """The deletion of the parent is steered towards the moment at which its child gets a name."""
        client, calls, delay, end = self.user()[2], self.calls(20, 200), 0.005, time.monotonic() + 15
        while time.monotonic() < end:
            child = (parent := client.upload(calls)).filter(maf=0.2)
            (deletion := threading.Timer(delay * self.random.uniform(0.8, 1.2), parent.delete)).start()
            named = not self.refused(child.rename, uuid.uuid4().hex)
            deletion.join()
            delay *= 0.85 if named else 1.15
            if named:
                self.trial(8, "a named filter outlives its parent", not self.refused(client.cohort, child.id))

    # Last of all, since it can do lasting harm

    def only_disk_is_old(self, role):
        """The only ledger or store gets an old disk for a while, and then its own again."""
        if len(nodes := self.cluster.role(role)) > 1:
            return
        node, (_, token, client), calls = nodes[0], self.user(), self.calls()
        node.kill()
        node.copy_disk()
        node.start()
        (job := client.submit(a := client.upload(calls))).wait(DUE_S, archived=True)
        url = self.ask(token, "POST", f"/jobs/{job.id}/urls", {"chunks": [0]}).json()["urls"][0][0]
        tile = httpx.get(url).raise_for_status().content

        def read(client):
            try:
                client.cohort(a.id)
                return (
                    np.array_equal(client.job(job.id).result(20)[:], truth.product(calls, calls)) or "wrong"
                )
            except (kinmul.Unavailable, TimeoutError):
                return None
            except kinmul.KinmulError as error:
                return repr(error)

        began = self.world.record.now()
        node.kill()
        with node.disk_taken_out():
            node.put_back_old_disk()
            node.start()
            within(40, lambda: node.ready() or not node.alive())
            seen = read(kinmul.connect(self.world.url, token, timeout=15))
            self.trial(7, f"the only {role} does not answer from an old disk", seen in (True, None), seen)
            with suppress(httpx.TimeoutException):
                answer = httpx.get(url, timeout=5)
                sound = answer.status_code == 503 or answer.content == tile
                self.trial(7, f"nor does a gateway, from the {role}'s", sound, (answer, answer.text[:99]))
            time.sleep(5)
        node.start()
        self.world.record.note("fault", t0=began, node=node.name, role=role, how="old")
        back = within(DUE_S, lambda: read(client) is True)
        self.trial(8, f"all is there when the only {role} has its own disk again", back, back or read(client))
