"""A user who knows all her jobs, and holds `usage` against them."""

import math
from contextlib import suppress
from functools import partial

from calls import plain_http
from scripts.script import Script

import kinmul


class Usage(Script):
    promise = 145
    ended, cpu_s = 0, 0.0

    def play(self):
        """Jobs are done, reused or cancelled, and then deleted."""
        cohort = self.step(
            "upload", lambda: self.client.upload(self.calls(self.random.randint(20, 600), 4099))
        )
        jobs = [self.submit(cohort.id, reuse=self.chance(0.5)) for _ in range(3)]
        if self.chance(0.5):
            self.step("cancel", jobs[-1].cancel)
        for job in jobs:
            self.step("wait", partial(self.wait, job))
        find = partial(self.world.admin.job, jobs[0].id, everyone=True)
        self.holds("an administrator sees the job", lambda: find().state == "done")
        url = f"{self.world.url.split(',')[0]}/v1/jobs/{jobs[0].id}/manifest?everyone=true"
        with suppress(kinmul.Unavailable):
            status = plain_http("GET", url, self.world.tokens["admin"]).status_code
            self.trial("an administrator gets no result", status in (400, 404, 503), status)
        for job in jobs:
            self.ended += 1
            self.cpu_s += sum(self.step("look", partial(self.client.job, job.id)).info.cpu_s.values())
        self.compare("before")
        for thing in *jobs, cohort:
            self.delete(thing)
        self.compare("after")

    @staticmethod
    def wait(job):
        with suppress(kinmul.JobFailed):
            job.wait(75)

    def agrees(self, usage):
        return usage.jobs == self.ended and math.isclose(usage.cpu_s, self.cpu_s, rel_tol=1e-3, abs_tol=0.01)

    def compare(self, when):
        listed = self.step("usage", self.client.usage)
        held = [each.user for each in listed] == [self.name] and self.agrees(listed[0])
        self.trial(f"{self.ended} jobs of {self.cpu_s:.3f} s count {when} their deletion", held, listed)

    def conclude(self, trials):
        super().conclude(trials)
        [own] = [each for each in self.world.admin.usage() if each.user == self.name]
        self.trial("an administrator is told the same", self.agrees(own), own)
