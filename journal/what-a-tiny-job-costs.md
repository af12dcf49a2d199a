# What a tiny job costs, and what was taken off it

**The problem.** One coordinator served 20 to 30 tiny jobs a second on six workers, and 200 were wanted. That leaves its event loop 5 ms for each.
A tiny job here is `benchmarks/until_read.py tiny`: 12 users, each of whom submits 128² x 1,000 and reads a block, again and again. Its products take 6 ms of one core.

CPU times are milliseconds for each job, from the processes' own counters, on a shared 32-core Xeon with an unoptimised CPython 3.11. They vary by a fifth with the machine's load. Shares are py-spy's.

| | at first | prepared statements | a kept plan, httptools, one task | two requests |
| --- | --- | --- | --- | --- |
| coordinator | 30.5 | 25.0 | 12.9 | 9.0 |
| PostgreSQL | 60 | 22.7 | 13.3 | 10.8 |
| six workers | 100 to 110 | 112 | 20 | 16 |
| driver | 13.3 | 10.7 | 0 | 0 |
| store | 10 | 9.2 | 5.1 | 3.5 |
| gateway | 4.5 | 4.2 | 1.7 | 1.4 |
| client | 19.5 | 21 | 13.2 | 7.7 |
| **jobs a second** | 30 to 35 | 44 | 82 | 115 to 121 |

The last two columns have `one_task_in_a_crowd`, and also other changes of the same day: calls straight to the workers, the new claim and commit, and reading by bundles.

**The figure is missed.** On 32 idle EPYC cores, `until_read.py tiny small --workers 6`, in three alternating runs:

| | 9484253 | a65c965, where a crowd got one task for each job |
| --- | --- | --- |
| tiny jobs a second | 9 (its host was starved), 30, 23 | 83, 92, 90 |
| warm 2,000² x 60,000 until read, median seconds | 1.19, 0.58, 0.63 | 0.41, 0.41, 0.33 |

That broke a promise, and is now `policy.one_task_in_a_crowd`, which is off. On the shared Xeon at a load of 30 to 55, two runs each, one kind after another:

| | 9484253 | the default | the default, two workers | one task in a crowd |
| --- | --- | --- | --- | --- |
| tiny jobs a second | 25, 20 | **44, 49** | 54, 58 | 82, 82 |
| p99 until read, ms | 697, 896 | 451, 330 | 452, 331 | 399, 247 |
| CPU of the coordinator and its gateway | 41, 44 | 27, 24 | 21, 19 | 15, 15 |
| CPU of the workers | 124, 130 | 95, 91 | 30, 29 | 23, 22 |

So the default is bound by its twelve tasks, in the coordinator and in the workers alike.

Of a 2,000² job, accepting now takes 0.03 s and reading 0.02. The rest is the products, on six one-core workers.

## PostgreSQL was planning, not working

[Every call is one message of plain text](one-message-transactions.md), so every statement was parsed and planned afresh. A commit was 20 kB of SQL and took 19 ms. A job's record took 9 ms, three times for each job.

| option | |
| --- | --- |
| psycopg's prepared statements | They need the extended protocol, where a transaction of several statements waits for the client. A frozen coordinator would hold locks. |
| functions in migrations | They would serve behind a pooler too. But every change of a query is then a migration, and queries are put together from shared parts. |
| **`PREPARE` once, then one message of `EXECUTE`s** | Chosen. No query had to be rewritten for it. 60 ms became 22.7. |

`ledger/statements.py` cuts a call into statements. Each placeholder becomes a parameter of the type that its literal had, so the meaning stays. NULL, booleans and 0 stay literal, and get plans of their own,
since queries use them to switch whole parts off. A statement that cannot be prepared is sent as text. At first each took a round trip to prepare; now a call takes one.

Plans are always generic. PostgreSQL's default changes from custom plans to a generic one at the sixth call, by a guess, so that no test would see the plan that production uses.
`test_long_history.py` now meters both kinds, and found three that read too much: the two listings, which now plan afresh, and a look-up of names, which got an `OFFSET 0`.
A plan that was made for empty tables ends at the next `ANALYZE`, or after 1,000 calls on its connection.

**Behind PgBouncer nothing is prepared,** so a job costs the ledger what its text costs. A direct connection also sets its settings once, and drops the test that it still leads to the same server, which it cannot outlive.

The same change took psycopg's cursor off the path. It cut the text into placeholders again at each call (4% of the coordinator), described every column (2%), and ran in a task of its own.

## The coordinator's profile is flat

After that no function had 4% of it. What helped was to do whole things less often.

| change | its own gain |
| --- | --- |
| **One task for a job in a crowd.** The default code makes it 6 products, 6 checks, 3 segments and 12 calls. With the setting, once a coordinator accepts 16 jobs in a second, a job whose product is shorter than two tasks' overhead gets 1, 1 and 1. | Tried first as the code 1 x 1 of 2: workers 105 to 36 ms, coordinator 21 to 15, 49 to 69 jobs a second. |
| **Two requests for four.** The wait for a job brings a small table's outline, and for one of a crowd its signed bundle. | With reading by bundles, 12.9 to 9.0 ms. |
| httptools for h11 | 13% of the coordinator to 3.3%, at four requests |
| A wait for a job that runs here does not ask the ledger first, and is woken by the owner. | 1 of 17 calls; also no 50 ms poll behind a pooler |
| A small job's plan is kept for 2 s. | 2.3%, and a thread's round trip |
| The two busy routes take no FastAPI dependencies. | 497 µs to 431 for both, in a loop with a stub behind them |
| A log record is formatted once, and its file is not looked at. | 3.7% before; not measured after |

**What one task gives up.** Such a job has no spare. If its worker stalls, it waits until the task is late and is repeated, where a code would not wait. It is still checked and synced by a second machine. It was on by default for 50 minutes, until the history tests objected: a planned code must have spares. Hence the setting.

httptools does not bound headers or pipelined requests, which is why h11 had been chosen. `api/parsing.py` adds both bounds.

## Wrong guesses

- **A plan kept for as long as the pool's census** was never found again: a new census is made four times a second.
- **Signed URLs with every small table's report.** A read just after a deletion or a withdrawal would then succeed or fail by the clock. That is within a signed URL's 15 minutes, but it would surprise, and gains a lone job only 3 ms. Now only a job of one task has them, only for its own user, and for 0.1 s.
- **Fewer rounds of marks.** Rounds and notes take 5% of the event loop, and some time on threads. Both are shared by the jobs that wait together, so they cost less as the rate grows. A pause between rounds would lengthen the one window that [the witnesses](witnesses.md) leave open, so there is none.
- **That a function costs what a loop measures.** In a loop, FastAPI and the gate take 0.5 ms for a job's two requests. Among the coordinator's other work they take about 1.7, presumably because a job runs through too much code for the caches.

## What is left

Of the 9 ms with one task: 13 calls to the ledger 26%, FastAPI and the gate 19%, setting up the scheduler 10%, running it 9%, the report and the outline 8%, calls to workers 5%, marks 5%. A bare call to the ledger takes the loop 0.1 ms, and a bare request 0.8.
So two requests, four calls and one scheduler would be about 4 ms. That takes a claim in the accepting transaction, the token's look-up in each request's first call, one call for report, outline and bundle, and a scheduler that is cheap to make. None is built.

**Profiled again at 556a15b8, under the default code:** 49 jobs a second at a load of 25, with 28 ms of the coordinator and 91 of the workers for each. In the coordinator, the job's owner has 26%, requests 21% and calls to workers 14%.
The largest single costs are writing to sockets (7%) and, in a worker, waking a thread (11%). We changed nothing: 200 a second would need 18 cores of the workers alone, so only fewer tasks can reach it, and those give up the spares.

A second process for the owners would nearly double the rate, since the API and the runner each have half. But it doubles the sessions on every worker, and a second coordinator does the same today.

`tests/ledger/test_tiny_jobs.py` holds one job's calls, statements, commits and syncs, and that it is neither parsed nor planned. `tests/client/test_tiny_jobs.py` holds its requests.

**The switch has since been deleted.** It was off by default, it broke the promise that spares pass a stalled worker, and it had a path of its own from the planner to the client,
which got the URLs of such a job's only tile with its report. [experiments/one_task](../experiments/one_task/README.md) keeps it as a patch. A configuration that sets it still opens,
and the scheduler still runs a stored plan of one task.
