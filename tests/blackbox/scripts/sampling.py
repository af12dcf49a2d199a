"""Sampled screens on rows that are long enough to be sampled, with pairs that sit exactly on the minimum."""

from functools import partial

import numpy as np
import truth
from scripts.script import Script, has_records

WIDTHS = 40_009, 70_001  # beyond 81,000, a draw of nearly all markers does not fit this cluster's workers


class Samples(Script):
    promise = 146

    def people(self, samples, markers):
        """Two ancestries with linked markers. Relatives share one stretch, which a biased draw would miss."""
        draw = np.random.default_rng(self.random.getrandbits(40))
        half, linked = samples // 2, self.random.choice([1, 1, 8])
        calls = np.vstack([self.calls(count, markers // linked) for count in (half, samples - half)])
        calls = calls.repeat(linked, axis=1)
        for row in draw.choice(samples, 40, replace=False):
            length = int(calls.shape[1] * draw.uniform(0.05, 0.9))
            start = draw.choice([0, calls.shape[1] - length, draw.integers(calls.shape[1] - length)])
            calls[row, start : start + length] = calls[draw.integers(samples), start : start + length]
        if self.chance(0.5):
            calls[draw.integers(0, 256, calls.shape, np.uint8) < 2] = -1
            calls[draw.integers(samples), : calls.shape[1] * 2 // 3] = -1
        return calls

    def play(self):
        pick = self.random
        calls = self.people(pick.randint(200, 600), pick.choice(WIDTHS))
        within, split = self.chance(0.6), len(calls) // 3
        parts = [calls] if within else [calls[::2][:split], calls[1::2]]
        upload = partial(self.client.upload, missing="pairwise")
        stored = [self.step("upload", partial(upload, part)) for part in parts]
        everybody = truth.pairs_of(parts[0], parts[-1], within, None)
        values = truth.kinship(*everybody[3:])
        tie = min(0.5, pick.choice(values[values > 0.04].tolist() or [0.0442]))
        for least in tie, pick.choice([0.0442, 0.0884, 0.177, float(np.nextafter(tie, 0))]):
            pairs = [each[~(values < least)] for each in everybody]
            self.screen_both_ways(stored, "kinship", least, truth.PAIR_FIELDS, pairs)
        table = truth.product(np.maximum(parts[0], 0), np.maximum(parts[-1], 0))
        least = int(np.sort(table, axis=None)[-pick.randint(1, 30) - len(table) * within])
        at = np.nonzero(table >= least)
        self.screen_both_ways(stored, "above", least, truth.ENTRY_FIELDS, [*at, table[at]])
        for cohort in stored:
            self.delete(cohort)
        self.world.stop.wait(5)

    def screen_both_ways(self, stored, reducer, least, fields, wanted):
        """The sampled result stays until the full one is done, which must not reuse it."""
        code = self.random.choice([{}, {}, {"p": 2, "q": 2, "workers": 6, "basis": "lagrange"}])
        asked = {"b": stored[-1].id if stored[1:] else None, "reducer": reducer, "minimum": least, **code}
        jobs = []
        for screen in "sampled", "full":
            jobs.append(job := self.submit(stored[0].id, **asked, screen=screen))
            result = self.step("wait", partial(job.result, 75))
            self.holds(f"{job.id} {asked} {screen}", partial(has_records, result, fields, wanted))
            self.met[f"{reducer} sampled"] += (sampled := "screen" in result.provenance)
        self.trial("a full screen takes nothing from a sampled one", not sampled, job.id)
        self.met["pairs"] += len(wanted[0])
        for job in jobs:
            self.delete(job)
