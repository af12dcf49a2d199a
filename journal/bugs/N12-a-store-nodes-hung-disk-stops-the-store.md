# N12: One store node's hung disk stops the replicated store

Status: fixed. Found by a testing model.

**How it showed.** One Ceph node's filesystem stopped taking writes while its processes ran on. A small upload got no answer in 100 s, and under load took 111 s. With the same node frozen it took 9.4 s. Nothing was lost.

**Cause.** Ceph gives an OSD up only when it misses heartbeats, and one whose disk hangs goes on answering them. Every write waits for it.

**Fix.** The node already syncs a file every second. When that has waited for 5 of the last 10 s, it freezes its daemons until the disk has been prompt for some seconds (`ops/ceph/hanging.py`). To the others it is then a silent node, which Ceph gives up. It does so only if two other nodes say that their own disks are prompt, since on shared storage all are slow together and none gains by leaving. `doctor` names the disk. A second testing model showed that the first fix, which judged each write alone, missed a disk that stalls again and again, and that a hang during an erasure kept the others from erasing.

**Cost.** Requests wait for those 5 s, and then for the usual 3 to 7 s. A sound disk that is so much slower than the others now costs the store such a failover. Ceph itself notices [a disk that hangs only for reads](R32-a-disk-that-hangs-only-for-reads.md).

**Test.** `tests/store/test_hung_disk.py`, and one rule in `tests/store/test_rules.py`.
The first passed nine runs of nine under load, two of them on two busy cores. No test covers a hang during an erasure.
