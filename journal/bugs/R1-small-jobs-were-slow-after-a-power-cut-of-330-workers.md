# R1: Small jobs were slow after a power cut of 330 workers

Status: settled. Found by a reviewing model.

**What is known.** Ten small jobs took 92 to 130 s after a power cut of 330 workers. With 24 workers on one machine they took at most 10 s. H3's timer of 120 s was a guess at the cause, but cannot explain a job that ended after 92 s. [The timelines](../the-promises-on-330-workers.md) show checks of a tiny tile that took 30 to 45 s while fifteen workers were starting on every two cores, and large jobs that kept starting again, as in [H7](H7-a-short-pause-of-a-head-restarts-jobs.md). Only another run on as many machines can tell these apart.

**It does not happen in the third design.** All 1,000 workers of 125 machines were killed at once under two small jobs a second, and started again without their caches. The slowest of 132 jobs took 6.9 s, and none failed.
Processes were killed; the machines and the other roles kept running. The first cause was never found, and no fix was made for it.

**With every role killed,** on one overloaded machine with 48 workers, a small job was submitted each second from when the API answered. In three such power cuts the slowest of 90 jobs took 10.6 s.
