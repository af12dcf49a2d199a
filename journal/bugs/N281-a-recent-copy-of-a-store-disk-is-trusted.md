# N281: A copy of a Ceph node's folder from its last second is taken for the current one

Status: fixed. Found by a test that failed by chance.

**How it showed.** `test_an_old_disk_does_not_speak_for_objects_of_which_the_monitors_know_nothing` failed in a run of the suite as an ordinary user. Its node had been killed under a second after its folder was copied, and on that copy it joined without waiting.
The same was then done on purpose with three nodes. One was away while objects were written, the second returned on such a copy, and the third was down. The store said that it did not hold confirmed objects (P7, P8, P29).

**Cause.** A node counted the seconds, in its folder and beside it, and a folder with a lower count was old. A copy from after the last count had the same one. [The design](../when-a-store-node-may-join.md) had listed this as not covered.

**Fix.** The count is gone. A folder is trusted only if the node sealed it when it stopped, and every other is in doubt, however it was copied.
Such a node joins once the others serve without it. If they cannot, all nodes must answer, and no placement group serves until Ceph has compared its three disks.
[The design](../when-a-store-node-may-join.md#every-disk-that-was-not-sealed-is-in-doubt) has the options.

**Cost.** A node that crashes while another is away waits for that one. After a power cut, the store waits for all its nodes. An operator ends the wait by starting the lost node on an empty folder, or with `start-anyway`.

**Test.** In `tests/store/test_catching_up.py`, the two tests that had been made to wait for an older copy have their former timing again.
New ones freeze the newest OSD while the three join, put back a copy from an earlier orderly stop, and try both ways to end the wait. `tests/store/test_rules.py` has every order of three monitors.
