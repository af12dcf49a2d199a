# N2902: A passing disk error on two store nodes stops the store for good

Status: fixed. Found by a testing model.

**How it showed.** Two OSDs' folders refused writes for 30 s. Both nodes called their files damaged, and waited for the third to serve alone. With one such node, its sound files would have been deleted.

**Cause.** Any failure of Ceph's `fsck` counted as damage. But whatever stops the daemon stops the tool too. And the node never looked again.

**Fix.** The files are blamed only if they are writable and a new OSD can be made beside them. The node looks again every 10 s, and once more before it deletes them. If the others have not served without it for three minutes, it tries them anyway. See [the design](../false-alarms.md#the-store).

**Test.** `tests/store/test_passing_faults.py`.
