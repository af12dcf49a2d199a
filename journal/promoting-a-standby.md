# Which standby of the ledger may be promoted

**The problem.** A job that was accepted must never vanish, even if a ledger node returns on an old or empty disk. Patroni's
synchronous modes assume that a disk never goes back in time. Before this project began, a primary restarted on an old disk
within its lease stayed primary and served reads without 732 confirmed rows.

## Options

1. *Patroni's quorum mode, and waiting out the 20 s lease at every start.* It closes that one case, and makes every restart
   cost 20 s. Reading Patroni 4.1 showed more: an old standby and a lagging one are a quorum; a standby stays listed as caught
   up by name, whatever became of its disk; and the standbys that vote are not first cut off from the old primary. Not built.
2. *A `nofailover` tag until the node has caught up.* After a power cut all three are tagged. Clearing the tags together lets the
   two stale ones elect each other if the third dies at that moment. Not built.
3. **A fixed `synchronous_standby_names = ANY 1 (all three)`, and a `pre_promote` gate of our own.** Chosen. The setting can never
   be empty, as Patroni's is after a bootstrap. Every confirmed commit is then on two of three disks, and the gate is one small
   pure rule, tested against every spread of a commit for two to five nodes: be level with two nodes that have caught up since they
   last started, or with all three. Only nodes that have stopped following the old primary count. No clock is involved.

Every node starts as a standby, so a restarted primary passes the gate too. With the gate removed, the three tests of an old
primary, an old standby and an empty standby all go red.

**A trap inside the fix.** Patroni recovers a crashed primary in single-user mode, which writes a checkpoint. That is more log than
one small commit, so an old disk that lacks one commit looks *ahead*. With that recovery left to Patroni, the test lost exactly
that commit, gate and all. The supervisor now replays the log as a standby first, which writes nothing.

92 random schedules of overlapping kills, freezes, and old and empty disks on all six nodes, under load, lost no confirmed commit
(`test_random_faults.py`, seeds 200 to 222, 300 to 322, 400 to 422 and 500 to 522). They include no network partitions.

## Speed

Since safety needs no lease, the lease can be short. Patroni allows no less than 20 s, so each supervisor holds one of 4 s of its
own, and the others delete the leader's key when it lapses. A wrong suspicion costs a failover and nothing else. Seconds from the
fault to the next confirmed commit, on one busy machine:

| fault | Patroni's lease alone | with ours |
| --- | --- | --- |
| primary killed | 20.3, 21.2 | 4.9 to 5.6 (4 runs) |
| primary frozen | 23.2, 23.3 | 8.5 to 8.6 (4 runs) |
| primary killed and started at once | | 3.2 to 3.5 |
| all six nodes killed and started | | 4.7 to 5.4 |

A first start takes under 8 s. A replica's process tree takes 125 MB, an etcd node's 40 to 60.

**The price.** With one node dead for good, a restart of the primary stops the service until a third node is there again, if only
on an empty disk. Patroni's own list of voters would allow that case, but we could not convince ourselves that the list is true.

## Answers, as well as commits

Cancelling a commit that waits for standbys reports success, and the row becomes visible; a retry then "succeeds" without writing.
A thawed ex-primary answers "no such job" from old rows. Treating each case would have touched every query. Instead every ledger
call ends with one write that touches no table, on the same connection, and fails unless a standby acknowledges it. That takes a
call from 0.3 to 2.2 ms (median of 300) when replicated, and is skipped on a single node. Comparing log positions in
`pg_stat_replication` would save the write, but a deposed primary still shows its old standbys there.
