# A flood of submissions

One user, who had 200,000 old jobs, sent 3,200 tiny ones from 32 threads to one coordinator. Meanwhile another submitted
one job at a time and waited for each. 4 workers, one run each, on a shared machine whose load average fell from about 80
to about 35 between the runs; that alone made a lone job 1.7 times faster.

| | answers | the other user's turnaround: median, worst | all done after | coordinator's memory |
| --- | --- | --- | --- | --- |
| first version | 3,067 accepted, 99 refused, 34 unavailable | 0.73 s, 5.2 s | 205 s | 95 to 99 MB |
| now | 3,200 accepted | 0.19 s, 0.51 s | 51 s | 95 to 99 MB |

Nothing was lost and no lease lapsed in either, because running jobs have ledger connections of their own. Three things
were changed together, so we do not know the share of each:

- **A user's requests wait in the coordinator**, two at a time (`api/turns.py`). Before, they waited for that user's lock in
  PostgreSQL, each holding one of the eight connections that everybody needs.
- **A refusal no longer adds up the user's stored bytes** unless there is a quota. That took 1.1 s for this user, and is the
  likely cause of the 503s.
- **The claim has no joins.** The statistics said that no job was active, as they will whenever a burst follows a lull, which
  invites nested loops over the whole queue. We did not capture that plan.

The limits themselves are checked under the user's lock, in the statement that inserts, so several coordinators stop at
exactly the limit. Why a queued job waits is worked out when somebody asks: storing it would rewrite thousands of rows
whenever a worker came or went.

Running jobs are limited for each user in three classes of size, so that a small job does not wait behind its user's large
ones. The classes are in seconds of the whole pool, not multiply-adds, so they mean the same on a laptop. With a class for
each power of ten, one user could have taken all of a coordinator's 64 places.
