"""Users who call the service at random, and the record of every call and answer. Nothing here judges."""

import json
import random
import threading
import time
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pandas
import truth
from calls import outcome_of, pages, plain_http

import kinmul
from kinmul.protocol.models import Submission  # the body of POST /v1/jobs

USERS = ("ann", "bob", "cy", "dee")
WIDTHS = (7, 1001, 1001, 1001, 4099, 4099, 20011)


class Record:
    """One line of JSON for each call or fault, with the seconds at which it began and ended."""

    def __init__(self, folder):
        self._file, self._arrays = (folder / "record.jsonl").open("w", buffering=1), folder / "arrays"
        self._arrays.mkdir()
        self._began, self._lock, self._open = time.monotonic(), threading.Lock(), {}

    def now(self):
        return round(time.monotonic() - self._began, 6)

    def note(self, op, **fields):
        line = {"op": op, "t0": self.now(), "t1": self.now(), "clock": time.strftime("%T"), **fields}
        with self._lock:
            self._file.write(json.dumps(line) + "\n")

    def call(self, op, function, **asked):
        """Returns the function's answer, a dict, or None if it raised."""
        self._open[key := object()] = call = {"op": op, "t0": self.now(), **asked}
        try:
            ending = {"outcome": "ok", "got": function() or {}}
        except Exception as error:
            outcome = outcome_of(error)
            text = traceback.format_exc()[-1500:] if outcome == "crash" else str(error)[:400]
            ending = {"outcome": outcome, "reason": getattr(error, "reason", None), "error": text}
        del self._open[key]
        self.note(**call, **ending)
        return ending.get("got")

    def trial(self, promise, what, held, seen=""):
        """An observation that needs no history to be judged."""
        self.note("trial", promise=promise, what=what, held=bool(held), seen=str(seen)[-400:])

    def attempt(self, script, *arguments):
        """A script that raises has shown nothing, which the checker reports."""
        try:
            return script(*arguments)
        except Exception:
            self.note("not tried", what=script.__name__, error=traceback.format_exc()[-700:])
            return None

    def thread_died(self, death):
        """For `threading.excepthook`. Without its thread, a part of the load would stop unnoticed."""
        error = "".join(traceback.format_exception(death.exc_value))
        self.note("not tried", what=death.thread.name, error=error[-700:])

    def keep(self, array):
        """Floats cannot be compared by digest, so they are kept whole."""
        name = truth.digest(np.frombuffer(array.tobytes(), np.uint8))
        if not (path := self._arrays / f"{name}.npy").exists():
            np.save(path, array)
        return name

    def close(self):
        for call in list(self._open.values()):
            self.note(**call, outcome="hung", error="the call never returned")


class World:
    """What the users know of one another. It only steers their choices."""

    def __init__(self, cluster, record):
        self.url, self.record, self.pool = cluster.url, record, len(cluster.workers())
        self.admin = kinmul.connect(cluster.url, cluster.token, timeout=200)
        self.tokens = {name: self.admin.add_user(name) for name in (*USERS, "probe")} | {
            "admin": cluster.token
        }
        self.cohorts, self.jobs, self.offered = {}, {}, []
        self.deleted, self.settled = set(), set()
        self.stop = threading.Event()

    def alive(self, things, user=None):
        return [
            id
            for id, thing in things.copy().items()
            if id not in self.deleted and user in (None, thing["user"])
        ]


def report(job):
    info = job.info.model_dump(mode="json")
    fields = (
        "id key state a b owner epoch stripes stripes_done tiles waiting_for reused repairing error workers"
    )
    plan = {name: info["plan"][name] for name in ("scheme", "basis", "p", "q", "workers")}
    return {name: info[name] for name in fields.split()} | {"plan": plan}


class Caller:
    """One user's recorded calls. With `due`, the checker demands that each succeeds, under that heading."""

    def __init__(self, world, user, seed, timeout=75, due=None, url=None):
        self.world, self.user, self.random, self.due, self.timeout = (
            world,
            user,
            random.Random(seed),
            due,
            timeout,
        )
        self.client = kinmul.connect(url or world.url, world.tokens[user], timeout=timeout)

    def call(self, op, function, **asked):
        return self.world.record.call(op, function, user=self.user, due=self.due, **asked)

    def recipe(self, samples=None, markers=None):
        pick = self.random
        samples = samples or pick.choice(
            [1, 33, *[pick.randint(10, 400)] * 5, pick.randint(400, 1200), pick.randint(1200, 2400)]
        )
        return pick.getrandbits(40), samples, markers or pick.choice(WIDTHS), pick.random() < 0.3, None

    def upload(self, recipe, name=None):
        """The same genotypes get other sample IDs each time, which a reused table must not mix up."""
        tag = f"s{self.random.getrandbits(32):x}"
        frame = pandas.DataFrame(truth.genotypes(recipe), index=[f"{tag}_{row}" for row in range(recipe[1])])
        reading = {"missing": "pairwise", "minus_one": "missing"}  # a few calls may happen to have no 2
        return self._store(
            "upload", lambda: self.client.upload(frame, name, **reading), recipe, tag, name=name
        )

    def filter(self, parent, chosen, name=None):
        known = self.world.cohorts[parent]
        recipe, tag = (*known["recipe"][:4], chosen), known["tag"]
        value = [f"{tag}_{row}" for row in truth.kept_rows(recipe)] if chosen[0] == "keep" else chosen[1]

        def send():
            return self.client.cohort(parent).filter(name, **{chosen[0]: value})

        return self._store("filter", send, recipe, tag, name=name, parent=parent)

    def _store(self, op, send, recipe, tag, **asked):
        if got := self.call(op, lambda: self._describe(send()), recipe=recipe, tag=tag, **asked):
            known = {"user": self.user, "recipe": recipe, "tag": tag, "shape": got["shape"]}
            self.world.cohorts[got["id"]] = known | {"confirmed": self.world.record.now()}
            return got["id"]
        return None

    @staticmethod
    def _describe(cohort):
        return {
            "id": cohort.id,
            "shape": cohort.shape,
            "digest": cohort.info.digest,
            "missing": cohort.info.missing,
        }

    def find(self, id_or_name):
        self.call("find", lambda: self._describe(self.client.cohort(id_or_name)), target=id_or_name)

    def count(self, id):
        self.call("count", lambda: {"digest": truth.digest(self.client.cohort(id).counts())}, target=id)

    def submit(self, a, b=None, *, key=None, invalid=None, **options):
        """`invalid` names the refusal that the request is meant to earn."""
        request, key = {"a": a, "b": b, "missing": "pairwise", **options}, key or uuid.uuid4().hex

        def send():
            return report(self.client.submit_request(Submission(**request, key=key)))

        if got := self.call("submit", send, request=request, key=key, invalid=invalid):
            known = {"user": self.user, "request": request, "key": key, "plan": got["plan"]}
            self.world.jobs.setdefault(got["id"], known | {"confirmed": self.world.record.now()})
            return got["id"]
        return None

    def look(self, id, wait=0):
        def ask():
            job = self.client.job(id)
            with suppress(TimeoutError, kinmul.JobFailed):
                if wait:
                    job.wait(wait)
            return report(job)

        return self.call("look", ask, target=id)

    def finish(self, id, archived=False):
        def wait():
            (job := self.client.job(id)).wait(self.timeout, archived=archived)
            return report(job)

        return self.call("finish", wait, target=id, archived=archived)

    def read(self, id, whole=False):
        reducer = self.world.jobs[id]["request"].get("reducer", "table")
        how = (
            "whole"
            if whole or reducer != "table"
            else self.random.choice(["whole", "whole", "block", "above"])
        )

        def fetch():
            result = self.client.job(id).result(timeout=self.timeout)
            got = {
                "samples": truth.digest(np.array(result.row_samples), np.array(result.column_samples)),
                "provenance": [each["digest"] for each in result.provenance["inputs"]],
                "tiles": len(result.manifest.chunks),
            }
            return got | self._entries(result, reducer, how)

        return self.call("read", fetch, target=id, how=how)

    def _entries(self, result, reducer, how):
        if reducer == "grm":
            values = result.read() if hasattr(result, "read") else result[:]
            return {"array": self.world.record.keep(values), "size": values.size}
        if reducer != "table":
            records, fields = result.read(), truth.PAIR_FIELDS if reducer == "kinship" else truth.ENTRY_FIELDS
            return {"digest": truth.digest(*(records[field] for field in fields)), "size": records.size}
        if how == "above":
            threshold = int(result[0].max())
            records = result.above(threshold)
            digest = truth.digest(*(records[field] for field in truth.ENTRY_FIELDS))
            return {"digest": digest, "size": records.size, "threshold": threshold}
        block = [(0, None, 1)] * 2
        if how == "block":
            block = [
                (self.random.randrange(side), None, self.random.choice([1, 1, -1, 5]))
                for side in result.shape
            ]
        values = result[slice(*block[0]), slice(*block[1])]
        return {"digest": truth.digest(values), "size": values.size, "block": block}

    def _handle(self, id):
        return self.client.job(id) if id.startswith("j-") else self.client.cohort(id)

    def cancel(self, id):
        self.call("cancel", lambda: (job := self.client.job(id)).cancel() or report(job), target=id)

    def delete(self, id):
        self.world.deleted.add(id)
        self.call("delete", lambda: self._handle(id).delete(), target=id)

    def share(self, id, to, on):
        def change():
            handle = self._handle(id)
            return (
                handle.share(on)
                if to == "*"
                else handle.share_with(to)
                if on
                else handle.stop_sharing_with(to)
            )

        self.call("share", change, target=id, to=to, on=on)

    def member(self, user, on):
        group, change = f"{self.user}:lab", self.client.add_to_group if on else self.client.remove_from_group
        self.call("share", lambda: change(group, user) and None, target=group, to=user, on=on)

    def trespass(self, id):
        """Plain HTTP, since the client gives up as soon as it cannot see the thing."""
        owners = [("DELETE", "/{kind}/{id}", None), ("PUT", f"/shares/{{id}}/{self.user}", None)]
        if id.startswith("j-"):
            readers = [
                ("GET", "/jobs/{id}/manifest", None),
                *(("POST", f"/jobs/{{id}}/{route}", {"chunks": [0]}) for route in ("urls", "tiles")),
                ("POST", "/jobs/{id}/bundle-urls", {"chunks": [0], "early": True}),
            ]
            owners.append(("POST", "/jobs/{id}/cancel", None))
        else:
            readers = [("GET", "/cohorts/{id}/labels", None), ("POST", "/cohorts/{id}/counts", {})]
            owners.append(("PATCH", "/cohorts/{id}", {"shared": True}))
        method, route, body = tried = self.random.choice(owners + readers)
        url = (
            self.random.choice(self.world.url.split(","))
            + "/v1"
            + route.format(id=id, kind="jobs" if id[0] == "j" else "cohorts")
        )

        def send():
            return {"status": plain_http(method, url, self.world.tokens[self.user], body).status_code}

        self.call("trespass", send, target=id, route=f"{method} {route}", owners_only=tried in owners)

    def take_stock(self):
        def ask():
            return {
                "jobs": {job.id: job.info.key for job in pages(self.client.jobs)},
                "cohorts": {
                    each.id: each.shape for each in self.client.cohorts() if each.info.user == self.user
                },
                "audit": [
                    (each.actor, each.action, each.subject, each.detail)
                    for each in pages(self.client.audit_log)
                ],
            }

        self.call("stock", ask)


class Researcher(Caller):
    """One thread of one user. A user has two, so that their own calls race too."""

    def run(self, own_name):
        self.own_name = own_name
        weights = {
            self.store_new: 8, self.store_again: 3, self.derive: 4, self.compute: 26, self.ask_again: 8,
            self.repeat_key: 4, self.read_old: 14, self.look_at_cohort: 5, self.tidy: 12,
            self.change_share: 8, self.use_offer: 8, self.pry: 6, self.ask_wrongly: 1,
        }  # fmt: skip
        while not self.world.stop.wait(self.random.uniform(0, 0.15)):
            self.cohorts, self.jobs = (
                self.world.alive(things, self.user) for things in (self.world.cohorts, self.world.jobs)
            )
            act = self.random.choices(list(weights), list(weights.values()))[0]
            (self.store_new if len(self.cohorts) < 3 else self.compute if not self.jobs else act)()

    def chance(self, share):
        return self.random.random() < share

    def store_new(self):
        self.upload(self.recipe(), self.own_name if self.chance(0.3) else None)

    def store_again(self):
        """Stores the same genotypes again, mostly after deleting them, and multiplies them."""
        recipe = self.world.cohorts[old := self.random.choice(self.cohorts)]["recipe"]
        if self.chance(0.7):
            self.delete(old)
        if new := self.upload((*recipe[:4], None)):
            self.follow(self.submit(new, self.random.choice([None, None, old]) if not recipe[4] else None))

    def derive(self, parent=None):
        parent = parent or self.random.choice(self.cohorts)
        _, samples, markers, _, chosen = self.world.cohorts[parent]["recipe"]
        if not chosen and samples >= 30 and markers > 100:
            chosen = self.random.choice(
                [("maf", 0.05), ("maf", 0.2), ("geno", 0.03), ("keep", 2), ("keep", 3)]
            )
            if made := self.filter(parent, chosen, uuid.uuid4().hex if self.chance(0.4) else None):
                self.compute(made)

    def compute(self, a=None):
        a, known, pick = a or self.random.choice(self.cohorts), self.world.cohorts, self.random
        samples, markers = known[a]["shape"]
        b = pick.choice([None, *(id for id in self.cohorts if known[id]["shape"][1] == markers)])
        entries = samples * known[b or a]["shape"][0]
        options = pick.choice([{}, {}, {}, {"reducer": "above"}, {"reducer": "kinship"}, {"reducer": "grm"}])
        if options == {"reducer": "above"}:
            options["minimum"] = (
                pick.choice([markers // 4, markers, 2 * markers]) if entries < 200_000 else 2 * markers
            )
        elif options == {"reducer": "kinship"}:
            options["minimum"] = pick.choice([0.0131357, 0.0442135, None if entries < 200_000 else 0.1771357])
        elif options and samples >= 10 and markers > 100:
            b, sparse = None, samples > 600 or self.chance(0.3)
            options |= {"method": pick.choice(["gcta", "vanraden"]), "minimum": 0.15 if sparse else None}
        else:
            options = {}
        if options.get("reducer") in ("above", "kinship") and options["minimum"] and self.chance(0.3):
            options["screen"] = "sampled"
        if b and truth.filtered_apart(known[a]["recipe"], known[b]["recipe"]):
            options["invalid"] = "bad-input"
        job = self.submit(a, b, **options, **self.code(), reuse=self.chance(0.6))
        if job and self.chance(0.08):
            self.cancel(job)
        elif job and a in self.cohorts and self.chance(0.04):
            self.delete(a)
        self.follow(job)

    def code(self):
        shapes = [
            (p, q, n)
            for p, q, n in [(1, 2, 3), (2, 2, 6), (3, 1, 5), (2, 3, 8), (3, 3, 12)]
            if n <= self.world.pool
        ]
        named = dict(zip(("p", "q", "workers"), self.random.choice(shapes), strict=True))
        textbook = named | {"basis": self.random.choice(["monomial", "lagrange"])}
        return self.random.choice([{}, {}, {}, {}, named, textbook, textbook, {"scheme": "uncoded"}])

    def follow(self, job):
        """Polls for a while, and reads the answer if it comes."""
        for _ in range(6 if job and self.chance(0.85) else 0):
            if not (seen := self.look(job, wait=self.random.choice([0.05, 0.5, 2]))):
                return None
            if seen["state"] not in ("queued", "running"):
                return seen["state"] == "done" and self.read(job)
        return None

    def ask_again(self):
        """Asks for a stored answer, perhaps turned round, perhaps while or after its job is deleted."""
        request = dict(self.world.jobs[old := self.random.choice(self.jobs[-12:])]["request"], reuse=True)
        if request["b"] and self.chance(0.5):
            request["a"], request["b"] = request["b"], request["a"]
        with ThreadPoolExecutor(1) as beside:
            if self.chance(0.4):
                beside.submit(self.delete, old)
            time.sleep(self.random.uniform(0, 0.03))
            job = self.submit(**request)
        self.follow(job)

    def repeat_key(self):
        old = self.world.jobs[
            self.random.choice([id for id, job in self.world.jobs.copy().items() if job["user"] == self.user])
        ]
        if self.chance(0.4):
            self.submit(**old["request"], key=old["key"])
        elif self.chance(0.4):
            self.submit(
                old["request"]["a"], reducer="above", minimum=10**6, key=old["key"], invalid="bad-input"
            )
        else:
            key, a = uuid.uuid4().hex, self.random.choice(self.cohorts)
            with ThreadPoolExecutor(2) as both:
                jobs = list(both.map(lambda _: self.submit(a, key=key), range(2)))
            self.follow(jobs[0] or self.submit(a, key=key))

    def read_old(self):
        self.follow(self.random.choice(self.jobs))

    def look_at_cohort(self):
        self.find(self.own_name) if self.chance(0.4) else self.count(self.random.choice(self.cohorts))

    def tidy(self):
        for ids, most in ((self.jobs, 30), (self.jobs, 60), (self.cohorts, 12)):
            if len(ids) > most:
                self.delete(self.random.choice(ids))

    def change_share(self):
        other = self.random.choice([user for user in USERS if user != self.user])
        earlier = [each for each in self.world.offered[-40:] if each[0] == self.user]
        if self.chance(0.2):
            return self.member(other, self.chance(0.6))
        if earlier and self.chance(0.5):
            return self.share(*self.random.choice(earlier)[1:], self.chance(0.2))
        own = {
            id
            for id, each in self.world.cohorts.copy().items()
            if each["user"] == self.user and not each["recipe"][4]
        }
        jobs = [
            id for id in self.jobs if {self.world.jobs[id]["request"][side] for side in "ab"} <= own | {None}
        ]
        if ids := [id for id in self.cohorts if id in own] + jobs[-10:]:
            id = self.random.choice(ids)
            to = self.random.choice([other, other, f"{self.user}:lab", "*" if id[0] == "c" else other])
            self.world.offered.append((self.user, id, to))
            self.share(id, to, True)
        return None

    def use_offer(self):
        """Tries what was lately shared, with anybody, and may have been taken back."""
        if offers := [id for owner, id, _ in self.world.offered[-15:] if owner != self.user]:
            id = self.random.choice(offers)
            self.follow(id) if id[0] == "j" else self.random.choice([self.compute, self.derive, self.count])(
                id
            )

    def pry(self):
        things = self.world.cohorts | self.world.jobs
        id = self.random.choice(
            [
                self.random.choice(list(things)),
                *list(self.world.deleted)[-1:],
                *(each[1] for each in self.world.offered[-1:]),
            ]
        )
        if things[id]["user"] != self.user:
            self.trespass(id)
        else:
            self.look(id) if id[0] == "j" else self.find(id)

    def ask_wrongly(self):
        a = self.random.choice(self.cohorts)
        if self.chance(0.5):
            self.submit(a, p=4, q=4, workers=self.world.pool + 16, invalid="too-few-workers")
        elif others := [
            id
            for id in self.cohorts
            if self.world.cohorts[id]["shape"][1] != self.world.cohorts[a]["shape"][1]
        ]:
            self.submit(a, others[0], invalid="bad-input")
