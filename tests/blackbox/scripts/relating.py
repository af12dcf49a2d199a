"""PC-Relate and principal components, against their formulas in float64."""

from functools import cached_property, partial

import numpy as np
import truth
from scripts.script import Script

import kinmul

ERROR = 2e-5  # the documented bound for duplicates under three components is larger
TRAINING = 5100


class Relatives(Script):
    promise = 69

    @cached_property
    def people(self):
        """Every fifth sample shares between none and all of its calls with the one before it."""
        draw = np.random.default_rng(seed := self.random.getrandbits(40))
        calls, trains = truth.populations(seed, 900, 6007), np.arange(900) % 5 < 4
        copied = draw.random(calls[4::5].shape) < np.linspace(0, 1, 180)[:, None] ** 2
        calls[4::5] = np.where(copied, calls[3::5], calls[4::5])
        scores = truth.components(calls, 3)[1]
        calls[:, ::100] = 0
        calls[draw.random(calls.shape) < 0.01] = -1
        stored = self.step("upload", lambda: self.client.upload(calls, missing="pairwise"))
        wanted = truth.pc_relate(calls, scores, trains)
        return stored, {"pcs": scores, "train": trains}, wanted, np.full(wanted.shape, np.nan)

    def play(self):
        (stored, model, wanted, before), least = self.people, self.random.uniform(0.02, 0.3)
        options = {"method": "pc-relate", "missing": "pairwise", "client": self.client, "reuse": False}
        result = self.step("relate", lambda: kinmul.kinship(stored, min=least, **options, **model))
        pairs = self.step("read", result.read)
        at, listed = (pairs["row"], pairs["column"]), np.zeros(wanted.shape, bool)
        listed[at] = True
        must, may = (np.triu(wanted >= least + slack, 1) for slack in (ERROR, -ERROR))
        self.trial(
            "exactly the pairs that reach the minimum", (must <= listed).all() and (listed <= may).all()
        )
        self.trial("each is right", (error := abs(pairs["kinship"] - wanted[at]).max()) < ERROR, error)
        self.trial("with the same bits", (np.isnan(before[at]) | (before[at] == pairs["kinship"])).all())
        before[at] = pairs["kinship"]
        self.met.update(jobs=2, compared=1)


class Steps(Script):
    promise = 63

    @cached_property
    def people(self):
        """Over 5,000 train, of whom one batch lacks a tenth of the markers. The last 200 are relatives."""
        calls = truth.populations(self.random.getrandbits(40), TRAINING + 200, 2003)
        calls[TRAINING:, :1500] = calls[2000:2200, :1500]
        calls[:1700, ::10] = -1
        stored = self.step("upload", lambda: self.client.upload(calls, missing="pairwise"))
        return stored, truth.components(calls[:TRAINING], 3), {}

    def play(self):
        """Each takes many passes, or several jobs."""
        stored, (values, vectors), first = self.people
        options = {"missing": "pairwise", "client": self.client, "reuse": False}
        trains = np.arange(stored.shape[0]) < TRAINING
        found = self.step("decompose", lambda: kinmul.pca(stored, 3, train=trains, **options))
        scores = self.step("read", lambda: found.scores)
        errors = abs(found.eigenvalues / values - 1), np.linalg.norm(scores[trains] - vectors, axis=0)
        self.trial("components are within 1e-4 despite missing calls", np.max(errors) < 1e-4, errors)
        placed = self.step("project", lambda: kinmul.project(stored, found, **options).scores)
        error = abs(placed - scores)[~trains].max()
        self.trial("a projection gives what the job gave those who did not train", error < 1e-6, error)
        relate = partial(kinmul.kinship, stored, min=0.2, method="pc-relate", **options)
        pairs = self.step("relate", lambda: relate().read())
        planted = [(2000 + each, TRAINING + each) for each in range(200)]
        self.record.trial(
            69, "three jobs find the planted pairs", pairs[["row", "column"]].tolist() == planted
        )
        for name, got in {"components": scores, "projections": placed, "kinships": pairs["kinship"]}.items():
            self.trial(f"{name} have the same bits", np.array_equal(first.setdefault(name, got), got))
        self.met.update(jobs=5, compared=3)
        self.world.stop.wait(5)
