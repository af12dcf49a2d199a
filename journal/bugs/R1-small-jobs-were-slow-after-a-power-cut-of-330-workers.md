# R1: Small jobs were slow after a power cut of 330 workers

Status: open. Found by the review.

**What is known.** Ten small jobs took 92 to 130 s after a power cut of 330 workers. With 24 workers on one machine they took at most 10 s. H3's timer of 120 s is a guess at the cause.

**Fix.** None has been tried yet. It has not been shown on a running cluster, and so has no test.
