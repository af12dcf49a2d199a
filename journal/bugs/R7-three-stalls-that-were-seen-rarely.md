# R7: Three stalls that were seen rarely

Status: open. Found by the review.

**What is known.** A node whose raylet died just after joining waited 300 s (seen once; `ops/worker_node.py`). If the only independent checker has a full disk, it gets the check for ever (21 of 5,019 simulated schedules), so H1's fix must cover `unavailable` too. The stall of a repair beside paused workers, which the journal records, did not recur in 117 repairs, and its cause is unknown.

**Fix.** None has been tried yet. It has not been shown on a running cluster, and so has no test.
