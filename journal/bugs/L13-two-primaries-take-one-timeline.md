# L13: Two primaries take one timeline number

Status: fixed. Found by a reviewing model.

**How it showed.** A standby was promoted, wrote log that nobody confirmed, and died before another PostgreSQL had heard of its timeline. The next primary took the same number.
When the first returned, its log looked longer on the same timeline, so it passed for caught up and was later promoted. Twenty confirmed users were gone, although no disk was lost.

**Cause.** PostgreSQL takes the number after the last history file that it holds, and positions are compared by that number first.

**Fix.** A candidate that has its quorum claims the next number in etcd, provided that it is still the leader and that nobody has claimed one since it stood (`ops/postgres_ha/timelines.py`).
Every supervisor keeps the highest claim on its disk, since etcd forgets everything in a power cut, and only nodes that have reported theirs may vote. The candidate is promoted once a majority hold its claim.
It first writes a history file without entries for each number that it skips, which makes PostgreSQL take the claimed one.

**Cost.** A failover waits for the supervisors' next poll, which comes every 0.3 s, and for one sync on each. Each supervisor reads one more prefix from etcd at every poll. A ledger's folder has a new file, `timeline`.
During an upgrade, an upgraded node can be promoted only once a majority are upgraded, so upgrade the standbys first.
A node that cannot write that file, as on a full disk, does not count towards the majority. After a number was skipped, Patroni, to judge by its source, writes its history to etcd anew every second, until the next failover.

**Test.** `tests/ops/postgres_ha/test_timelines.py`, in which both primaries took timeline 3 without the fix. `test_claims.py` beside it takes a claim step by step, without nodes.
Repeated on a loaded machine, the first passed 9 times of 10, three of them on two busy cores. In the other run a supervisor died while the test held it frozen, in the second in which the shell
that had started the run ended. A stopped `sleep` under such a shell died of SIGHUP, so that is taken to be the cause.
