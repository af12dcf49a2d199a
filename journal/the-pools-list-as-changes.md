# The pool's list goes out as changes

**The problem.** Four things grew with the pool, or with its square.

| what | before | now |
| --- | --- | --- |
| a job's roster | all its workers' addresses, to each of them, at every change: 1,000² x 45 bytes, so 45 MB for one recruit | an assignment has the addresses that its own tasks name, usually one or two |
| the pool's addresses, which decide the homes of chunks | the whole list to each worker at every change, again 45 MB | the changes since the version that the worker has reported: under 100 bytes for one |
| a driver's roster | whole, with up to 2,000 departures, to each coordinator at every change | whole on connecting, and then changes |
| `Pool.tick`, and the counts that each new job asks for | every session, ten times a second | a heap of the sessions that are due; the counts are kept as workers come and go |

The sizes are counted, not measured. An idle pool of 1,000 now takes 0.026 of a coordinator's core (`python -m benchmarks.calls`).

**Why the roster did not become changes too.** It could have had versions like the pool's list. But an assignment that names its own peers needs no state at either end, and stays a whole list, which may be lost without harm.
The pool's list cannot be sent so, since every worker needs all of it.

**Why each coordinator numbers its own list.** One number for the cluster would have to come from the ledger, and a restarted worker is used at once even while that is away.
A worker keeps a copy for each coordinator, and goes by the one that changed last. Homes tolerate disagreement, as before.

**Why a report says its version,** and an answered call does not count as an acknowledgement: a worker forgets a coordinator that was silent for 30 s. It then reports version 0 at once, and gets the whole list.
Changes hold each worker's latest state, not its history, so they can be applied to any version from their `since` on.

A driver's changes have no version. They travel in order on one connection, and a new connection begins with the whole list.

**Left.** Each worker must hear of every other once, so starting a pool still moves its square, 45 MB for 1,000 workers and each coordinator. Each coordinator reads the ledger's list whole, every 1.75 s for 600 workers.
