"""Quality reports, filters and principal components of stored cohorts, under a storm or a drill."""

import time
from contextlib import suppress

import numpy as np
import truth
from scenes.beside import repeating
from trials import DUE_S

import kinmul
from kinmul.protocol.models import Submission  # the body of POST /v1/jobs

MIND, HWE = 0.0315, 0.0437
COMPONENTS = 3


def analyses(faults, drill=None):
    trials, trial, jobs = faults.trials, faults.trials.trial, []
    client, calls = trials.user()[2], trials.calls(300, 20011, holes=True)[:, :9001]
    people = truth.populations(faults.random.getrandbits(40), 1500, 12007)
    stored, panel = client.upload(calls, missing="pairwise"), client.upload(people)
    reports = truth.quality(calls)
    kept = calls[(calls < 0).mean(1) <= MIND]
    kept = kept[:, truth.quality(kept)["hardy", "P"] >= HWE]

    def examine():
        with suppress(kinmul.Unavailable):
            got = kinmul.qc(stored, client)
            for (report, heading), wanted in reports.items():
                same = np.allclose(getattr(got, report)[heading], wanted, rtol=1e-6, atol=0)
                trial(62, f"{heading} of .{report} is right", same)
            made = stored.filter(mind=MIND, hwe=HWE)
            same = made.shape == kept.shape and np.array_equal(made.counts(), truth.counts(kept))
            trial(62, "--mind and --hwe keep what they should", same, (made.shape, kept.shape))
            made.delete()
        time.sleep(1)

    def decompose():
        with suppress(kinmul.Unavailable, TimeoutError, kinmul.JobFailed):  # each is asked for again below
            asked = Submission(a=panel.id, reducer="pca", pcs=COMPONENTS, reuse=False)
            jobs.append(client.submit_request(asked))
            jobs[-1].wait(10)
        time.sleep(1)

    with repeating(examine, decompose):
        if drill:
            with faults.drilled(drill):
                time.sleep(18)
        else:
            faults.storm(25)
    (values, vectors), first = truth.components(people, COMPONENTS), None
    for job in jobs:
        with trials.owed(63, "a PCA ends and is read"):
            got = job.result(DUE_S)
            first = got.scores if first is None else first
            errors = (
                abs(got.eigenvalues / values - 1).max(),
                np.linalg.norm(got.scores - vectors, axis=0).max(),
            )
            trial(63, "components are within 1e-4", max(errors) < 1e-4, errors)
            trial(63, "and have the same bits", np.array_equal(got.scores, first))
    return f"{drill or 'storm'}: {len(jobs)} PCAs"
