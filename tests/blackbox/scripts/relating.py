"""PC-Relate with given components, against its formula in float64."""

from functools import cached_property

import numpy as np
import truth
from scripts.script import Script

import kinmul

ERROR = 2e-5  # the documented bound for duplicates under three components is larger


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
