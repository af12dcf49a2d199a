# Workers witness what the store cannot

**The problem.** A job is [accepted on the coordinators' word](witnesses.md), and so is any change while the store is away or full. Under `kinmul up` and `init --host`, their folders are on the ledger's disk.
One snapshot takes back the change and every witness of it ([N861](bugs/N861-one-snapshot-drops-an-accepted-job.md)). A disk cannot vouch for itself.

## The options

Only the last was built, so there are no timings of the others beyond those in [the witnesses' entry](witnesses.md#what-each-change-gains).

| | |
| --- | --- |
| Wait for the mark, and confirm after 6 s without one | It costs 12 ms a job, and closes nothing: the job is still dropped if the store is paused for 7 s. |
| Wait for the mark, and refuse without one | Sound. But the default layouts would take no job and revoke no token while the store is down. |
| Ask operators for a coordinator on another machine | The manual did. The default stayed unsafe. |
| **Tell workers** | They are the only other machines that every cluster has. |

The earlier entry had turned workers down, since they lose their disks and are less trusted. But a witness that forgets is only silent, and these come on top of the others.

## The first protocol

It applies if the ledger is not the replicated one, and all coordinators are on its host, or on one host beside an external database.

- A note goes to three workers, on other hosts if the pool has any. After 0.2 s without an answer it goes to all. One answer confirms it. Without any, a job waits for its mark, and gets a 503 once that is overdue. Other changes then rest on the coordinators alone. Refusing those too failed `tests/archive/test_restoring.py`, and would keep a token from being revoked. A full store's changes are confirmed all the same, or nobody could make room.
- A worker answers from memory, and then syncs a file. To lose that takes a second fault within milliseconds.
- It answers with the number that it had before. So a note from an old ledger cannot silently replace the evidence against that ledger.
- Answers are signed with the pool's key, since a stranger at a dead worker's port could otherwise stop the service.
- A coordinator that starts asks every registered worker before it answers, for up to 2 s. It asks the silent ones again every 2 s, and everybody again when the ledger restarts.

## They vouched too

The first fix of N860 let no restarted coordinator use a restarted ledger without the store. That was too much: `tests/history/test_unarchived.py` restarts both while the store is down, and done results must stay readable.
So the ledger is used if more than half of its workers have answered, none misses anything, and one remembers a note from after the last mark. Workers are also told of changes that did get their mark, though nobody waits for that.
A disk that was copied while the store was away could still pass during a later outage, if no worker that answers has heard of anything since.

## Why both were replaced

One worker's word confirmed a change, and nobody's was needed to answer again. Those two sets need not meet, so an old ledger answered while the worker that knew better was away
([N1160](bugs/N1160-an-old-ledger-answers-while-its-witnesses-are-away.md)). Vouching had the same flaw: a change with a mark needs no worker, so workers cannot speak for the store.

Three things cannot all be had: confirming without the store, answering after a crash without the workers, and never answering from an old disk. The disk, the store and the coordinator's folder are the same, byte for byte, in the history with the lost change and in the one without.

| weighed | |
| --- | --- |
| Confirm nothing without a mark | Sound and the simplest. But a cluster whose store is down would take no job and revoke no token (P53). |
| Wait for the workers for a minute, and then answer | Unsound. |
| A majority of all workers | A job would call 500 of 1,000, and an old disk has an old list. |
| Wait for the witnesses at every start | An operator who stops everything could not start the service alone. |
| **The ledger names a few, and waits for them only after a crash** | Built. |

## The third protocol

[A later entry](one-old-witness.md) raises the number of witnesses that must know a change, and drops the rule for racks. The rest still holds.

It applies to every ledger but the replicated one, wherever the coordinators are: one on another machine can be away too.

- The ledger names up to six answering workers, off its own machine and on as many others as there are. Of several racks, none gets more than half. Five cannot be shared so between two racks ([N1460](bugs/N1460-a-rack-takes-most-witnesses.md)). Four can, but then only one may be away after a crash.
- At least half must know a note's number before its change is confirmed. After a crash, more than half must be heard, and the store too.
- A witness that remembers no number has no vote, unless all are heard. Every worker is told the ledger's number once, when it or the ledger has started anew. That gives it its vote, and its answer can still show an old ledger ([N1170](bugs/N1170-emptied-witnesses-outvote-the-others.md)).
- A new choice counts alone only once a later mark is stored, since every disk that names the former ones is then known as old. Until then a note needs both groups. The first sketch had nobody count meanwhile, and a store that died in that moment would have stopped all changes.
- A disk that was stopped cleanly has everything of its run. It dismisses its witnesses at the next start, so that run stores a mark before it confirms anything, and a cold copy is known by the store alone. An unlogged table tells a stop from a crash, also on an operator's PostgreSQL, and needs no hook in any node.
- The only coordinator stands in for them if it has outlived the crash. `kinmul up` reads their files, since its workers may come back under other names.
- Whether a worker answers is the pool's knowledge. A silent one is called only when the others are too few, and once at a time.

## How it was checked

`tests/integrity/test_every_order.py` runs the real code through every order of faults with three workers: some 10,000 states with three numbers and one restart, and 13,000 with two and two. With the calls to new workers, three numbers were not done in 400 s, so those runs take the worst outcome of such calls, and a shorter one makes them. Four weakened rules each give a counterexample. Three numbers with two restarts was ended unfinished after six minutes.
`test_every_election.py` does the same for three replicas, with the real rules of election and a model of the rest.

## What it costs, and what remains

After a power cut the service waits for four of six workers. If they never return, as under Slurm, it takes `accept-loss`. While the store and most witnesses are away, changes get a 503. So do those beside a full Ceph or S3 without workers, though a deletion still makes room.

If all that knew of a change have lost their disks too, nothing is noticed. If some go back with the ledger while the others that knew are away, it answers until one of those returns ([N1662](bugs/N1662-a-witness-goes-back-with-the-ledger.md)): that start looks exactly like a power cut which two workers did not survive. Waiting for all six would close this, and would stop the service after every such power cut. Nor is it noticed if a machine goes back with its memory while the store is away.
