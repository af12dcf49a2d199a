# N10: A dead store node held requests up for over 10 s

Status: fixed. Found by a reviewing model.

**How it showed.** After the move to Ceph, `test_everything_goes_on_without_any_one_node` failed its limit of 10 s for a request, and we had raised that to 25 s. A frozen node cost 8 to 11.5 s.

**Cause.** A request waits for a new quorum of monitors, for a report of the silent OSD, and for that OSD's read lease, one after the other.

**Fix.** Shorter timers for all three. The test is again that of fe26d86. In four trials each on a busy machine, 60 requests took 3.3 to 3.4 s past a killed follower, 3.7 to 3.9 s past a killed leader, and 5.4 to 6.3 s past a frozen node.

**Cost.** A node that is silent for 3 s is given up, instead of 4 s, and must then catch up. SeaweedFS went on at once without a killed follower, so this is still slower than fe26d86.

**Test.** That test. It passed 10 of 10 runs on a busy machine, four of them on two cores beside two busy loops.
