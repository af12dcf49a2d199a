# Every ledger call is one message

## The problem

A coordinator can freeze at any instruction. If it does so between `BEGIN` and `COMMIT`, PostgreSQL keeps its row locks,
and the coordinator that should take over its jobs waits on them. A takeover has 10 s in all, and the lease uses half.

## Options

- **Ordinary transactions with `idle_in_transaction_session_timeout`.** The lock is then held until the timeout. A short one
  also kills healthy transactions on a loaded machine. It is still set, to 2 s, but nothing should rely on it.
- **One statement with CTEs.** All its parts share one snapshot, taken before any lock is waited for. So "lock the user,
  count their jobs, insert if there is room" counts stale rows.
- **Stored procedures.** Right, but each change of a query would be a migration. Not tried.
- **psycopg's pipeline mode.** The server still waits for the client's last message. Not tried.
- **Several statements in one simple-protocol message**, with parameters bound on the client. The server runs them as one
  transaction, each on a fresh snapshot, and commits without hearing from the client again. Chosen.

The price is that nothing is prepared, that logic between the statements must be written in SQL, and that a call which
locks must have a small answer, or the server could block on a frozen client's socket before it commits. That is why a claim
returns only IDs, and fetches plans and chunks in a second call.

## Nothing is reported before it is replicated

When a call passes its deadline, psycopg cancels it. A commit that was waiting for standbys then becomes visible on the
primary alone, where a retried submission finds "its" job and a status call finds "done". The test shows this state on real
replicas. So reads are confirmed too (`connect.confirm`), and so are refusals, since a deposed primary would say not-found
of a job that its successor accepted. Only calls whose answers are advice, or are followed by a confirmed call, skip it.

psycopg's own pool was not used: it reconnects with a growing delay and tries hosts in turn, at 2 s for each frozen one.
Ours is a stack of idle connections that tries all hosts at once.

## Do the tests notice?

Each safeguard was removed in turn, once, outside the suite. Each time the test meant for it failed.

| removed | failed |
| --- | --- |
| the epoch in a commit's condition | `test_a_takeover_resumes_from_what_was_committed_and_fences_the_old_owner` |
| the confirmation | `test_a_commit_that_only_the_primary_holds_is_never_reported` |
| one message, for `BEGIN` … `COMMIT` from the client | `test_an_owner_frozen_at_any_moment_holds_up_no_takeover` |
| the lock on claims | `test_coordinators_that_claim_at_once_never_share_a_job_nor_pass_a_users_limit` |
| the lock on the user | `test_a_flood_through_several_coordinators_stops_exactly_at_the_limit` |
| the lock on a job's cohorts | `test_a_submission_that_races_a_deletion_is_refused_or_keeps_its_cohort` |
| the lock on migrations | `test_coordinators_that_start_together_apply_each_migration_once` |

## What it costs

Medians of 100 jobs of 200 x 200 x 1,000 in a row, in milliseconds with the HTTP client's time, on 4 workers and 2
coordinators. The 32 cores were shared with other work, at the load average shown, so these are upper bounds.

| | load | submit | status | from the end to the answer of a long poll at the other coordinator | in all |
| --- | --- | --- | --- | --- | --- |
| one ledger | 38 | 11.5 | 5.9 | 5.3 (worst 11) | 60 |
| the same with 200,000 old jobs | 32 | 11.4 | 5.9 | 5.5 (worst 16) | 60 |
| three replicas | 58 | 17.1 | 8.0 | 8.1 (worst 22) | 78 |

A submission is four calls: token, cohorts, earlier jobs, accept. Long polls are woken by `NOTIFY` from a trigger, and look
again every 2 s in case it was lost. Still slow: adding up one user's stored bytes took 0.54 s when they had 200,000 jobs, and
with a quota that is paid on each submission. A running total would cure it.
