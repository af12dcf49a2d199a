# R1: Small jobs were slow after a power cut of 330 workers

Status: open. Found by a reviewing model.

**What is known.** Ten small jobs took 92 to 130 s after a power cut of 330 workers. With 24 workers on one machine they took at most 10 s. H3's timer of 120 s was a guess at the cause, but cannot explain a job that ended after 92 s. [The timelines](../the-promises-on-330-workers.md) show checks of a tiny tile that took 30 to 45 s while fifteen workers were starting on every two cores, and large jobs that kept starting again, as in [H7](H7-a-short-pause-of-a-head-restarts-jobs.md). Only another run on as many machines can tell these apart.

**Fix.** None has been tried yet. `benchmarks.failovers` can record the waits during such a run. It has not been shown on a running cluster, and so has no test.
