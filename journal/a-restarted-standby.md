# When a restarted standby counts

This shortens the time for which a standby is suspect in [Which standby of the ledger may be promoted](promoting-a-standby.md).

**The problem.** If the primary died between a standby's stop and its having caught up again, the service waited for the primary, although both standbys were up on
intact disks. A commit can be on the primary and one standby alone, and that standby cannot tell its own disk from an old copy.

## Options

1. **A clean stop leaves proof.** Chosen. Each run puts a random ID into etcd before PostgreSQL starts, and writes it to the disk only after PostgreSQL has stopped.
   A disk with etcd's ID therefore holds all that the node ever acknowledged. A copy taken during a run has no ID, and one from an earlier stop has the wrong one. If etcd
   has lost the ID, the node is suspect as before.
2. **Ask at once where the primary's log ends, and catch up from anyone.** Chosen. All that the node has acknowledged lies before that point. If the primary dies next,
   the node can still get there from the other standby.
3. *Count the node as soon as the other standby holds that much.* It loses no commit, but the node would vote before it has caught up, which promise 6 rules out. Not built.
4. *Commits wait for both standbys while both are up.* Only this covers a standby and the primary crashing at the same moment. But every frozen standby would then stop
   all commits until it is noticed, and the list of required standbys would have to be kept safely. Not built.
5. *Take a dead standby off the list of those that may confirm, and record that.* It would cover a crashed standby's downtime after the first seconds. It is a
   second membership protocol on which confirmed data would rest. Not built.

Seconds from the primary's death to the next confirmed commit. The runs of the second kind were side by side, on a machine of 32 cores at a load of 40 to 120, where
starting Python alone could take 2 s.

| the primary dies | before | after |
| --- | --- | --- |
| while a standby is down after SIGTERM; the standby is started at once | none in 40 s (3 runs) | 4.3 to 5.2 (3 runs) |
| 0.5 s after a killed standby was started | none in 25 s (3 runs) | none in 25 s (3 runs) |
| 1, 1.5 or 2 s after | none in 25 s (9 runs) | 4.4 to 5.3 in 4 of 9 runs |
| 3 s after | 5.0 in 1 of 3 runs | 4.8 to 5.6 (3 runs) |

**What stays open** is the time from a standby's crash until its supervisor runs again. If the primary dies then, the survivors look exactly as in
`test_an_old_standby_and_a_lagging_one_wait_for_the_primary`, where going on would lose confirmed commits. `kinmul doctor` applies the promotion rule to the standbys, and
says when they could not replace the primary.

With the check of the ID or of the position taken out, a test in `test_restarted_standby.py` fails for each.

## What Patroni and etcd cannot do for us

We looked for settings to replace our own code, and found none. Patroni's `ttl` cannot go under 20 s, `primary_stop_timeout` works only in its synchronous modes, it recovers a
crashed primary in a way that writes log, and it does not copy a standby anew whose log is gone. etcd cannot recognise an old disk.
