# Quick failovers

**The problem.** A small job should wait at most 1 s for a lost coordinator or gateway, and 5 s for the ledger's primary. At d2447b9 it waited 6.4 s for a killed primary and 9.1 for a frozen one.
A killed coordinator seemed to cost nothing, but only because at two jobs a second it seldom owns one. By the code, such a job waited 5 to 6.5 s for its lease and the notice,
a long poll or an upload's completion at a frozen coordinator 2.4 s, and a read 0.4 to 0.8 s.

Shorter timeouts would depose sound nodes on a busy machine. So all four changes follow one rule: **silence counts only against something that did answer meanwhile, by the same path.**
The old timeouts remain for all other cases.

| who is silent | measured against | limit | what a mistake costs |
| --- | --- | --- | --- |
| a job's owner (`coordinator/jobs/pulse`) | the observer's own beats, in the same table of the ledger | 7 beats of 50 ms | the job's work so far, once |
| a server, to a client (`client/transport/lookout`) | a probe of another server, four times as fast | 0.24 s | one backup, from the usual budget |
| the primary (`bundled/postgres/silence`) | a standby's own polls of etcd; both the supervisor and PostgreSQL must be silent | 6 polls of 0.25 s | a failover |
| the primary, to its callers (`ledger/primary`) | another server that takes writes | none | calls are sent again |

## Why no confirmed commit is at risk

None of these decides what is true. A takeover is the same claim as before, which raises the epoch, and every commit is fenced by that. A standby *revokes* the primary's lease, and to everybody, that primary
included, this is an expiry. The [gate of a promotion](promoting-a-standby.md) reads no clock, and is unchanged but for how often it looks. Calls to the ledger and to the service already had to be safe to repeat.
A frozen coordinator holds no lock, since [each transaction is one message](one-message-transactions.md), and so is a beat. While one is away, a new job waits for the store's mark, as [it must](witnesses.md).

## Options

- *Short leases on small jobs.* Each renewal locks the job's row and is synced, ten times a second, and it comes from the event loop, which is late just when the coordinator is busiest. A beat is one row of an unlogged table, from a thread.
- *Coordinators that call each other.* An owner that is cut off from the ledger would look alive, and one that is cut off only from its peer dead.
- *`pg_stat_activity` or notifications in place of a table.* Neither passes a pooler.
- *Taking all of a silent owner's jobs.* A pause of half a second would restart the tasks of large ones. So the wait is as long as the job had run, which is at most twice the best choice in hindsight.
  Only a first owner is hurried, so jobs cannot go back and forth. The price: a job that crashes its coordinator's process now reaches a second one before the first is back.
- *Short long polls.* Each costs two queries, and they do nothing for a completion. A probe costs no query, and the patience grows with the wait, so a long job gets about 15.
- *A lease of 2 s in etcd.* That is its least, it expires up to 0.5 s late, and one call to a frozen member of etcd uses half of it.

## What each gained

From the logs of a frozen primary, in seconds, on a shared machine:

| step | before | after | by |
| --- | --- | --- | --- |
| until it is deposed | 4.2 | 1.7 | the two signs of life |
| until a standby has the lock | 2.1 | 0.25 | telling Patroni whom it replaces; it had waited for the frozen node's opinion |
| the gate | 0.9 | 1.1, at a higher load | nothing yet. Its polls were then made quicker, which was not measured alone. Imports take 0.35 s |
| callers | up to 5 s for each call on an old connection, also much later at an idle gateway; and up to 2 s of backing off | 0.4 | calls wait for the successor, and the old connections are cut |

The longest wait until read, in seconds, by `python -m benchmarks.failovers --strike ledger coordinator gateway --seconds 7`: five jobs a second, a fifth with an upload, about 35 jobs for each figure, one run,
at a load of about 22 on 32 cores. Healthy spells had 0.4 to 0.9.

| | coordinator | gateway | primary |
| --- | --- | --- | --- |
| killed | 0.35 | 0.51 | 4.25 |
| frozen | 0.54 | 0.65 | 4.18 |

No job changed hands in that run. At 15 jobs a second five did, in four faults, and none of them was its fault's slowest.

**On two busy cores.** A whole replicated cluster was confined to two cores beside four spinning processes, and given 100 jobs in 50 s. It was swamped: 15 s later 90 were unfinished.
Yet no coordinator was called silent, no job changed hands, and no primary was deposed (one run). We did not time a real failover there.

## What went wrong

- **A frozen gateway cost 21 s**, twice in two tries, when the other had been killed half a minute earlier. Each gateway is listed twice, and one that failed is asked last for 30 s. So the only backup went to the frozen one again. Now all are asked before any is asked twice.
- **At 15 jobs a second a failover of the ledger cost 6.3 to 10.8 s** in four tries, though jobs were accepted again after about 4. The machine's load was 22 to 38 on 32 cores, and the sixty jobs that had piled up took the rest.
  A frozen coordinator then cost 1.2 and 1.3 s, where healthy spells had up to 0.6 to 1.4.
- **A frozen node of Ceph still holds an upload for 4.8 s.** We did not look into it. A completion's mark and listing cannot be raced under another key, as chunks are.
- If the primary's machine also has etcd's leader, that election comes first. This was not timed.

## Sound primaries lost their leases

In a full run of the tests at a load of 50, two failed because a primary that nobody had struck stood down as "out of touch". The quick deposing was the first suspect, but the logs point to plain expiry.
In one case both standbys were frozen. In the other PostgreSQL answered twice a second throughout, and the primary knew before anybody deposed it. The supervisors were starved: one took about a second from connecting to its first query.
That is an inference, since a revocation was not logged. It is now.

Every call to etcd made a TLS handshake. The beat had made it four between two renewals, and the watch added up to eight a second in the same process.
Now the renewing thread asks for nothing else, and it, the beat and the watch each keep a connection open. It still looks at the disk, so that a hung one stops it as before. No limit changed.

With the three supervisors on one core beside spinning processes, for 15 s each, one run:

| primaries that stood down | 40 spinning | 120 spinning |
| --- | --- | --- |
| before | 0 | 1 |
| after | 0 | 0 |

The two changes were not measured apart. A supervisor that gets no processor for 4 s still loses its lease.
