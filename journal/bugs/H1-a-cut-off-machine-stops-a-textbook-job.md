# H1: A cut-off machine stops a textbook job

Status: fixed. Found by a reviewing model.

**How it showed.** A textbook job made no tile while one machine was cut off from the other workers, although its code could spare them.

**Cause.** The cut-off machine was the only one whose replies went into no tile, so it alone was independent and got every check. A fetch that went unanswered was held against one tile and one worker, and nothing was learned about the link.

**Fix.** `scheduling/links.py` keeps a job's failed fetches by pair of workers. It leaves out one end of each link that keeps failing, beginning with the worker that explains the most, and the rest of its machine or its side of the partition. These count as down, so their points move and their replies are made again. The choice is made afresh with each failure, which undoes a wrong guess, and workers on two machines always remain. A failure counts for nothing if either worker was away meanwhile. All are forgotten after a minute, and then after twice as long each time, up to 16 minutes, but not while the job stands still and further links keep failing. If a dispute has waited all that time, the other ends are left out next, since it may need the machine that was. Who may pass a tile has not changed: a machine that is left out still counts as one of the pool's. A job that cannot go on says which worker gets no answer from which.

**Cost.** Each job finds a cut for itself, which takes one or more timeouts of 3 to 24 s if it meets one. A sound worker may be left out for a while, and a mended one waits until the failures are forgotten. With most workers cut off, the search was too slow; see [N121](N121-most-workers-cut-off-take-over-an-hour.md).

**Test.** `tests/scheduling/test_half_alive.py`, and the simulator with lasting faults, `tests/scheduling/lasting.py`. Before the fix, 31 of its first 300 schedules failed. With it, one of 95,000 did, which led to the rule for disputes. That run was before the fixes of N70 to N73. On a real cluster with a firewall, the job that had never ended took 3.4 s, and six jobs that were cut in mid-run took 3.6 to 5.0 s.

At commit 6e2b43b, the simulator passed 100,000 schedules with lasting faults. Its generator then struck at most three machines in four, which hid N121, and has been widened since. With the wider one, 100,000 schedules passed at 7e9bbd8, and again at 87c9a70. `tests/coordinator/test_cut_off.py` has H1 to H3 on a real cluster.
