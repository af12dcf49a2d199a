# N12: One store node's hung disk stops the replicated store

Status: open. Found by a tester.

**How it showed.** One Ceph node's filesystem stopped taking writes while its processes ran on. A small upload got no answer in 100 s, and under load took 111 s. With the same node frozen it took 9.4 s. Nothing was lost.

**Cause.** Ceph gives an OSD up only when it misses heartbeats, and one whose disk hangs goes on answering them. Every write waits for it.

**Fix.** None has been tried yet. The node already syncs a file every second, and could stop its daemons while that hangs.

**Test.** `tests/cases/hung_store_disk_stops_the_store.py`, which is expected to fail.

**For users.** Uploads and archiving stop while one store node's disk hangs. Stop that node.
