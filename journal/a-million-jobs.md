# A million jobs in the ledger

**The problem.** At 120 jobs an hour the ledger has a million after a year, and we had never tried more than a few thousand.
`benchmarks/long_history.py` fills a running cluster's ledger with a million jobs of 40 users, their 100,000 cohorts, tiles, keys and
tombstones (2.8 GB), puts 20,000 tables into the store, and times every route as the busiest user, who has 29% of the jobs.
A quota is set. The old figures are of commit 3f03ce4, with the benchmark's names changed to fit it.

Median seconds of five calls, or of one for the last three rows, on eight cores of a busy machine. `benchmarks/results/long-history/` has all routes.

| | before | after | why it was slow, by reading |
| --- | --- | --- | --- |
| submit a job | 1.02 | 0.011 | the quota summed all of the user's jobs |
| begin an upload | 1.05 | 0.005 | the same |
| `GET /v1/me` | 1.28 | 0.004 | the same |
| `GET /v1/users` | 3.96 | 0.005 | the same, for everybody |
| `/metrics` | 1.20 | 0.010 | it counted all jobs |
| list running jobs | 1.03 | 0.005 | no index had the state |
| submit a repeat | 0.114 | 0.010 | it read all 29,000 earlier repeats |
| collection, in the ledger | **failed at its 5 s deadline, every time** | 0.004 | it looked again at every deleted job and cohort that was still referred to |
| collection, in the store | 0.26 | 0.001 (worst 0.08) | it listed the whole bucket |
| list 10,000 cohorts | 0.44 | 0.33 | now the slowest route; it is bounded by the length of the list |
| `kinmul doctor` | 0.7 | 0.7 | |
| restart of a killed coordinator | 1.1 | 1.8 | 1.6 with 20,000 jobs before; the way it starts Ray changed in between |
| restart of the killed ledger | 3.4 | 3.5 | not examined; 1.1 with 20,000 jobs. It came minutes after 2.8 GB were written, so it probably replays that log |

## Totals

Quotas and `/metrics` need sums. One counter row for each user is the usual way, and we rejected it by argument: a commit, a deletion and the
collector would all lock it after a job's row, while a submission locks the user first, and that invites deadlocks. Instead triggers append
differences to `totals`, which takes no lock, and the collector sums them up. A test compares them with a recount after each of 250 random steps.

## Collection

The collector used to ask of every deleted job whether anybody still reads its table, on every pass and for ever. Now it looks at a job once,
when the job ends, and then judges the table that the job read. A cohort's row goes with the last job that refers to it.
A pass takes at most 500 rows in each step and about 50,000 tiles.

In the store, the difficulty is the late write of a frozen worker. [We first chose](collecting-garbage.md) to list the bucket, since a schedule
"must end some time". It need not: with intervals that double, a tombstone is scanned 23 times in its first year and once in its second.
A listing that resumes from a cursor would also have bounded each pass, but its round would grow with the bucket, and it was not built.
The price is that a write that comes a week late may stay for another week, where the listing found it in ten minutes.

## Wrong guesses

- **Indexes would be enough.** With all of them in place one pass still read 49,731 rows of 50,000. PostgreSQL expects an early match where a
  column has few values, and five panels are in most jobs. The coordinators' sessions now set `enable_seqscan = off`.
- **`LIMIT` bounds a pass.** A bitmap scan first gathered the whole backlog, 13,399 entries for a batch of 500. Ordering by the index stopped that.

Both were found by `tests/ledger/test_long_history.py`, which has PostgreSQL count the rows that each call reads and times nothing. It fails when
the old count for `/metrics` is put back (45,005 rows), when an index of the lists is dropped, and when that ordering is removed.

## What still grows

- The scrub takes one tile at a time at a fixed pace, so each step is bounded, but a full round grows with what is stored.
- A backup dumps the whole ledger and holds every key in memory. It was not timed at this size, nor were a restore and the migration.
- Tombstones and administrators' idempotency keys stay for ever, one short row each.
