"""A user who repeats a script under all the faults, and compares each answer at once."""

import random
import time
import uuid
from collections import Counter

import numpy as np
import truth

import kinmul
from kinmul.protocol.models import Submission  # the body of POST /v1/jobs

PATIENCE_S = 300  # for one step, over all its tries. No episode lasts so long


class Abandoned(Exception):
    """A step has broken a promise, so the rest of its round could show nothing."""


def is_passing(error):
    """Whether asking again may help. P39 and P41 judge such refusals."""
    refusal = getattr(error, "reason", None) in ("no-room", "too-few-workers")
    return refusal or isinstance(error, kinmul.Unavailable | TimeoutError)


def has_records(result, fields, wanted):
    records = result.read()
    return all(map(np.array_equal, (records[field] for field in fields), wanted))


class Script:
    promise: int
    most_kept = 4

    def __init__(self, world, folder, seed):
        self.world, self.record, self.folder = world, world.record, folder
        self.name = type(self).__name__.lower()
        self.random, self.met, self.kept = random.Random(f"{seed} {self.name}"), Counter(), []
        self.colleagues_name, self.token = f"{self.name}2", world.admin.add_user(self.name)
        self.client, self.impatient = (kinmul.connect(world.url, self.token, timeout=s) for s in (75, 4))
        self.colleague = kinmul.connect(world.url, world.admin.add_user(self.colleagues_name), timeout=75)
        self.deleted = []  # the IDs of which nothing may stay in the store

    def run(self):
        while not self.world.stop.wait(self.random.uniform(0.5, 2)):
            try:
                self.play()
                self.met["rounds"] += 1
            except Abandoned:
                self.met["abandoned"] += 1

    def chance(self, share):
        return self.random.random() < share

    def calls(self, samples, markers, holes=False):
        return truth.genotypes.__wrapped__((self.random.getrandbits(40) | 1, samples, markers, holes, None))

    def trial(self, what, held, seen=""):
        self.record.trial(self.promise, what, held, seen)

    def step(self, what, function, refusal=None):
        """The function's answer, however often it must be asked. With `refusal`, that is due instead."""
        deadline, outcomes = time.monotonic() + PATIENCE_S, []

        def ask():
            try:
                outcomes.append(function())
            except Exception as error:
                outcomes.append(error)
                raise
            return {"answer": repr(outcomes[-1])[:200]}

        while not outcomes or (is_passing(outcomes[-1]) and time.monotonic() < deadline):
            time.sleep(0.5 * bool(outcomes))
            self.record.call("step", ask, user=self.name, target=what, invalid=refusal)
        last = outcomes[-1]
        held = getattr(last, "reason", None) == refusal if refusal else not isinstance(last, Exception)
        if refusal or not held:
            self.trial(what, held, repr(last))
        if not held:
            raise Abandoned
        return last

    def holds(self, what, test):
        self.trial(what, self.step(what, test))
        self.met["compared"] += 1

    def submit(self, a, client=None, **options):
        asked = Submission(a=a, missing="pairwise", key=uuid.uuid4().hex, **options)
        self.met["jobs"] += 1
        return self.step(f"submit {a} {options}", lambda: (client or self.client).submit_request(asked))

    def delete(self, thing):
        def send():
            try:
                thing.delete()
            except kinmul.Refused as refusal:
                if refusal.reason != "not-found":  # which an earlier try explains
                    raise

        self.step(f"delete {thing.id}", send)

    def multiplies_to(self, client, cohort, calls):
        """Whether a fresh table of the cohort is that of these calls."""
        job = self.submit(cohort, client, reuse=False)
        same = np.array_equal(job.result(75)[:], truth.product(*[np.maximum(calls, 0)] * 2))
        self.delete(job)
        return same

    def keeps(self, what, test):
        """Whether this is to stay for `read_back`, which then gives the test a client."""
        if len(self.kept) >= self.most_kept or not self.chance(1 / (1 + len(self.kept))):
            return False
        self.kept.append((self.record.now(), what, test))
        return True

    def read_back(self, when, before=float("inf")):
        with kinmul.connect(self.world.url, self.token, timeout=75) as client:
            for confirmed, what, test in self.kept:
                if confirmed < before:
                    self.holds(f"{what} {when}", lambda test=test: test(client))

    def conclude(self, trials):
        """In calm, once the workers' disks have been emptied."""
        self.read_back("without any cache")
        deadline = time.monotonic() + 120
        while (left := trials.keys(*self.deleted)) and time.monotonic() < deadline:
            time.sleep(2)
        self.record.trial(48, f"the {len(self.deleted)} deleted things of {self.name} leave", not left, left)
        self.record.note("script", name=self.name, met=self.met)
