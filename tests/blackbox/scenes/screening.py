"""Kinship with a minimum, on cohorts that are hard for a screen, and at minima that pairs reach exactly."""

import numpy as np
import truth
from load import Caller


class Screener(Caller):
    def run(self):
        pick = self.random
        while not self.world.stop.wait(pick.uniform(0.5, 2)):
            shape = pick.randint(60, 500), pick.choice([1001, 4099])
            recipe = pick.getrandbits(40), *shape, pick.choice(truth.ODD_COHORTS), None
            if not (a := self.upload(recipe)):
                continue
            b = self.filter(a, ("keep", 3)) if pick.random() < 0.3 else None
            values = truth.kinship(*truth.pair_counts(truth.genotypes(recipe)[:60])[1:])
            reached = np.unique(values[values > 0.1]).tolist()
            tie = pick.choice(reached)
            minima = [
                tie,
                float(np.nextafter(tie, 1)),
                pick.choice(reached),
                pick.choice([0.177, 0.354, 0.5]),
            ]
            code = pick.choice([{}, {}, {"p": 2, "q": 2, "workers": 6, "basis": "monomial"}])
            jobs = [
                self.submit(a, b, reducer="kinship", minimum=min(0.5, each), **code, **screen)
                for screen in ({}, {"screen": "sampled"})
                for each in minima
            ]
            for job in filter(None, jobs):
                self.read(job)
                self.delete(job)
            self.delete(a)
