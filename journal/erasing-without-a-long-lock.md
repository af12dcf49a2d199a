# Erasing from the ledger without a long lock

**Problem.** A deleted row's bytes stay in its page until the table gets new files. `VACUUM FULL` gives it those, but holds an exclusive lock while it copies the rows and builds 22 indexes. Every call needs `jobs` or `cohorts`,
so all users stood still about twice a day ([N3121](bugs/N3121-erasure-stops-all-calls.md)). Beyond 5 s, their calls to the ledger also failed and had to be repeated.

## The options

Only the first and the last were built.

| option | verdict |
| --- | --- |
| `VACUUM FULL` | The wait grows with the history. More memory and parallel index builds would only divide it. |
| rewrite only if something was deleted | Jobs expire every day, so that spares nearly nothing. |
| a plain `VACUUM`, and then fill the free space with aborted rows | What is left of a page's gap is smaller than a row, and may still hold a name. |
| move what users wrote into a narrow, partitioned table | Our first plan. A coordinator of 0.3.0 reads the key, the names and the plan from `jobs`, so it could not run beside that. `cohorts` would still be locked, and grows with the jobs too. |
| encrypt those fields, and erase only the keys | The same obstacle, and a new stored format. |
| copy into a new table, and rename that | It needs only documented SQL. But each foreign key, view, trigger and function of the row type must be made anew under the lock, and a statement that waits for the old table by its OID fails. |
| pg_repack | It is an extension in C, which the bundled PostgreSQL lacks. |
| copy into a twin, and exchange the files in the catalogue, as pg_repack does | Chosen, in `ledger/replicas/repacking.py`. The table keeps its identity, so nothing that depends on it changes. |

## Why it loses nothing

- A trigger repeats each change in the twin within the same transaction. pg_repack replays a log instead, and a snapshot from before the exchange can then miss rows. Here that would be a backup without jobs, or a collector that sees no job of a cohort.
- An update stays an update in the twin, so a statement that waited for the exchange can follow a row to its successor and lock that. The first version missed this ([N3123](bugs/N3123-a-lock-misses-its-row-across-an-exchange.md)).
- The copied rows are invisible to a snapshot that is older than the copy, so the exchange waits until none is left. It gives up after 10 s, and the round is tried again later.
- The copy locks the rows of 32 blocks at a time and skips those that are locked, so it never waits for a call.
- Before the exchange, one snapshot compares every row of both tables, byte by byte. A mistake in the copy thus costs a round, and no row.
- The exchange is one transaction, and reaches the standbys through the log. A crash or a failover before it leaves the twin and its trigger, which the next round or a migration drops.

## Measured

One ledger was filled by `tests/ledger/year_of_jobs.py`, on a machine with a load of about 60 on 32 cores. One caller submitted, read and deleted a job every 20 ms. The table has that caller's longest wait in each of three runs, made in turn.

| jobs | no erasure | `VACUUM FULL` | the twin | the round took, before and now |
| --- | --- | --- | --- | --- |
| 50,000 (98 MB) | 0.05 s | 2.03, 2.41 and 1.76 s | 0.09, 0.04 and 0.07 s | 2 and 5 s |
| 400,000 (779 MB) | 0.07 s | 14.6, 13.4 and 13.5 s | 0.73, 0.63 and 0.69 s | 15 and 61 s |

The median during the copy was 15 to 27 ms, against 13 and 22 ms without erasure. We did not find out where the 0.7 s go. A wait for the table's lock is cut off after 0.5 s, and calls queue behind it for that long.

That limit was under the second after which PostgreSQL makes autovacuum give way, so a long autovacuum could hold off every round, also those of `VACUUM FULL`. It now gives way after 50 ms. The figures above are from before that change.

Three replicated ledgers then did 275 rounds under transfers between rows, while we killed the primary, killed a standby, stopped the primary and killed all, three times each. Every snapshot had the right sum, the three ended with the same rows, and no disk came under suspicion.

## What it costs

- A round takes two to four times as long, and the indexes come out less densely packed: 6% more in all.
- A round writes twice the log of `VACUUM FULL`. For 150 MB of tables that was 272 MB, and it needed about 385 MB of free disk.
- While a table is copied, each change of a row writes that whole row again, with its labels or lists.
- It writes to `pg_class` and `pg_depend`, which is no public interface. It is tested with PostgreSQL 15 and 18, and never touches an operator's own database.
