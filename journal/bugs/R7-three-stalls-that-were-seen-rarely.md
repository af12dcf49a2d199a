# R7: Three stalls that were seen rarely

Status: settled. Found by a reviewing model.

**What is known.** Two of the three are fixed. The stall of a repair beside paused workers, which the journal records, did not recur in 117 repairs, and its cause is still unknown. About a tenth of the simulator's schedules are repairs, also those with lasting faults, and none has shown it. Two relatives have been shown and fixed since: a repair that waited for nodes which had been taken away ([N126](N126-nodes-that-were-killed-and-removed-are-waited-for.md)), and a node that ended with its raylet ([N127](N127-five-clean-exits-of-the-raylet-end-a-node.md)). Neither explains it, but a repair now says what it waits for, which the first stall did not.

It did not recur on 1,000 workers either. A fifth of the machines lost their disks while 5% of the workers were impaired and a table was not yet archived. The slowest of 150 random blocks was read in 3.7 s.
With 30% of the machines killed in mid-job, the whole answer was read 10 s after the job was done. Each was tried once.

**Cause.** If the only independent checker had a full disk, it got the check for ever; see [H3](H3-one-hanging-disk-stops-jobs.md). A node whose raylet had ended just after joining waited 300 s: `ray start` outlives a raylet that ends cleanly, and the supervisor took a node that it had never seen joined for one that was still starting.

**Fix.** H3's rule covers a full disk. A supervisor that has not seen its node join now looks whether the raylet has been started and is gone, and then joins again.

**Cost.** A look at the node's processes with each probe, until it has joined.

**Test.** `test_the_only_independent_machine_does_not_keep_every_check` in `tests/scheduling/test_half_alive.py`, and `test_a_worker_replaces_a_raylet_that_ends_cleanly_before_it_was_seen_to_join` in `tests/ops/test_rejoining.py`, which passed four times with this fix and failed without it.
The repair beside paused workers is now played in every test run, with each worker frozen in turn: `test_a_repair_passes_workers_that_are_frozen_just_before_it` in `tests/coordinator/test_stragglers.py`. It does not stall.
