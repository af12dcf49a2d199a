# N281: A copy of a Ceph node's folder from its last second is taken for the current one

Status: open. Found by a test that failed by chance.

**How it showed.** `test_an_old_disk_does_not_speak_for_objects_of_which_the_monitors_know_nothing` failed in a run of the suite as an ordinary user. Its node had been killed under a second after its folder was copied, and on that copy it joined without waiting.
The same was then done on purpose with three nodes. One was away while objects were written, the second returned on such a copy, and the third was down. The store said that it did not hold confirmed objects (P7, P8, P29).

**Cause.** A node counts the seconds, in its folder and beside it, and a folder with a lower count is old. A copy from after the last count has the same one, and slow writes of the count widen that second. [The design](../when-a-store-node-may-join.md) had listed this as not covered.

**Fix.** None has been tried, for want of time. Counting faster would only narrow the gap. To close it, a node that was killed while another was away would have to wait as if its disk were old, and the store would then stay down until all three are back.

**Test.** `tests/cases/a_recent_copy_of_a_store_disk_is_trusted.py`, which is expected to fail.
The test named above met either this case or an older copy, as chance had it, and failed 2 of 4 further runs. By the code, so could `test_an_old_disk_makes_no_majority_with_a_node_that_was_away`. Both now wait until the copy is older, with the same assertions, and the script plays the recent copy on purpose. That mends nothing in the system.
A tester who read the change found it not quite as strict: the script lacks four nodes, a paused node and the recovery, and calls it a bug whenever the old disk joins.

**For users.** If you put an earlier copy of a Ceph node's folder back, start that node only while all the others are up. Or start it on an empty folder. A copy from the last second before it died is not recognised as old, and confirmed objects can then be missing.
