# N1700: The replicated store can stand still for as long as its clocks were set back

Status: fixed. Found by a testing model.

**How it showed.** Under load, a preloaded library moved the time of day of a whole cluster by an hour or more, in both directions. The single layout carried on.
The replicated one answered no upload or read for the eight minutes that we watched, after a step back of two hours just as a store node rejoined. Nothing was lost or wrong.

**Cause.** Ceph 16's timers go by the time of day, so each that is pending at the step is late by its size. One of them publishes the next map, and others notice a silent node.
So the store seems well until a node joins or leaves.

**Fix.** A node that sees its clock go back by over 5 s restarts its daemons.

We first blamed the monitors' spacing of their decisions, and restarted only those. The store then passed a dead leader, but not a frozen one, since the OSDs' timers stand still too.

**Cost and limits.** The store pauses for some seconds at such a step. Clocks that disagree between machines are another matter, which `doctor` reports.
After a step back, `kinmul jobs` lists new jobs among the older ones, by their times.

**Test.** `tests/store/test_clock_steps.py`. Its step back fails without the fix, and with the first attempt. It passed 12 of 12 repeats, two of them on two busy cores.
