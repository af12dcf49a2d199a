# Which standby of the ledger may be promoted

Partly replaced: [a restarted standby now counts sooner](a-restarted-standby.md).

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

A primary that restarted within its lease used to keep the leader's key, so the others waited for it to recover and, on an old disk, to make way: 21 s
once on one-core machines. It now gives the key up first. Both versions side by side, on two cores each at a load of 130, four runs each:

| primary killed and started at once | keeping the key | giving it up |
| --- | --- | --- |
| on its own disk | 4.6 to 6.7 | 2.5 to 5.1 |
| on an old disk | 8.2 to 9.2 | 3.4 to 5.4 |

A first start takes under 8 s. A replica's process tree takes 125 MB, an etcd node's 40 to 60.

**The price.** With one node dead for good, a restart of the primary stops the service until a third node is there again, if only
on an empty disk. Patroni's own list of voters would allow that case, but we could not convince ourselves that the list is true.

## How long a standby stays suspect

In a long run on separate machines, no ledger was promoted while the primary was cut off for 75 s. The supervisors' logs, which we had thought
lost, explain it. `ledger-2` came back on a disk ten minutes old, 35 s before the cut, and never caught up. A commit could have been on the
primary and on the disk that `ledger-2` lost, and nowhere else, so **the refusal was necessary**. The 35 s were not. The primary had itself been copied anew
a minute earlier, and a copy holds no log from before it, whatever `wal_keep_size` says. The standby asked for that log until a count of 60 polls
without progress ran out. When it did run out, after the power cut that followed, copying the data took 2.3 s.

Now the standby asks where the primary's log begins. If it has replayed all that it holds and still ends before that, it copies at once. The count
remains for causes that we do not know. Seconds from the start on an old disk until the standby counts again, with each machine in a network namespace,
under writes, on two to four cores of a machine at a load of about 70:

| the old disk | before | after |
| --- | --- | --- |
| is within the primary's log: a standby's or a primary's, on this timeline or an earlier one | 3.3 to 4.1 (4 runs); 15.0 in place of the running primary's | not affected |
| is older than the primary's log | 40.6 | 6.9 to 12.5 (4 runs) |
| is older than the primary, a fresh copy | about 34 on the separate machines | 6.9 to 17.5 (3 runs) |

In every run the primary was then cut off, by dropping its packets, and the next commit came 8.4 to 13.4 s later. Most of that is the 10 s for which a standby
listens to a silent primary. Not built: reading PostgreSQL's error from its log, whose wording is not a contract (it was a missing history file in one run and a removed
segment in another); and replication slots, which a fresh copy would not inherit.

**A wait for nothing, found on the way.** Patroni keeps the last timeline in etcd, and no node behind it stands for election. If the only disk with that timeline
was lost, all three nodes sat there for ever. Switching `check_timeline` off would let a second primary take the same timeline number while the first is merely
away. So the supervisors erase that record only when there has been no leader for 10 s and every node answers as a standby or is empty. The gate still decides.

## Answers, as well as commits

Cancelling a commit that waits for standbys reports success, and the row becomes visible; a retry then "succeeds" without writing.
A thawed ex-primary answers "no such job" from old rows. Treating each case would have touched every query. Instead every ledger
call ends with one write that touches no table, on the same connection, and fails unless a standby acknowledges it. That takes a
call from 0.3 to 2.2 ms (median of 300) when replicated, and is skipped on a single node. Comparing log positions in
`pg_stat_replication` would save the write, but a deposed primary still shows its old standbys there.
