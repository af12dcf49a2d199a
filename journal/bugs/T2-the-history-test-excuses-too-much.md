# T2: The history test excuses too much

Status: fixed. Found by a reviewing model.

**How it showed.** The checker excused every stall while any ledger's disk was full, which hid [H4](H4-a-sick-ledger-primary-is-never-replaced.md). Any fault excused `Unavailable`, and any two struck workers excused falling stripes.
One worker is always frozen, so the first of these two checks could not fire, and the second needed only one more.

**Cause.** The excuses did not ask whether the fault could explain what was seen.

**Fix.** A full ledger disk counts as one replica that is down, and the schedule for separate machines may now make it last. A call may go unanswered only through a fault of a role that it needs,
and a bearable fault excuses it only for a minute after its beginning or end, or 20 s if it is a worker's. Stripes may fall only if two workers that could have held a tile were without it at the same time.
Each new excuse implies the old one. The snapshots that freeze a node before a storm are now written down as faults, since the frozen worker no longer covers them.
A first version knew only kinmul's own roles, and failed the history test on Ceph. The record does not name a tile's holders, so any two such workers still count.

**Cost.** None.

**Test.** The last five tests of `tests/history/test_stalls.py`.
