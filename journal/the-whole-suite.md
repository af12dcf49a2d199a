# Running the whole suite in minutes, and without luck

**The problem.** Nearly every test file starts a real cluster. One after another they take 50 minutes, and the goal was
under ten on 32 cores. Each file had passed alone; the first two runs of all together failed four tests.

| run, on a machine busy with other work | files at once | order | without the 300 workers |
| --- | --- | --- | --- |
| first | 8 | xdist's own: most tests first | 9.0 min |
| second, at a load of 60 | 12 | longest first | 7.1 min |
| third | 12 | longest first; BLAS on 2 threads | 5.4 min |

xdist's order is the worst for us, since the longest files have a single test: the first run ended with one of them alone
for its last minutes. The kernel's tests went from 243 s to 86 s between the last two runs. They check against numpy, whose
32 threads spin for each other on a busy machine, though the load fell too. The 300 workers add 80 s. Sharing one
cluster between files was not tried: most of them kill its nodes.

**What failed**, none of it in the product:

- *Freezing the store once a job ran*, to keep it from ending. Walking a process tree under load took longer than the job.
  The store is now frozen before the job is submitted.
- *Taking the first reason that a job gave for waiting* as lasting. While its last worker decodes, it waits for nothing.
- *Forging another protocol in a worker's record.* The job used that worker all the same. The test now runs a worker of
  another protocol.
- *A safeguard that no test needed.* Making lost replies again could be taken out, and 2,000 simulated schedules still
  passed. We first took the failure for a mere rewording of the line. But real workers evict replies, and the simulator's
  never did. Now they do.

**Two cores found more than 32 did.** Run in eight parts, each held to two cores, the suite showed two faults of the product,
a collector that slept and a heap full of holes (both in [bugs](bugs.md)), and one of a test: the same cohorts seat workers
alike, so a drill's culprit never got a chunk to decode in 60 jobs. The parts took 58 minutes in all, on a busy machine.

A later run on 32 cores showed the opposite assumption. A table of 16 chunks was to fill a small store, but all 16 were on their
way before it was full, and the job ended well. That test now has four times the table, on workers of one core.

**A fault that nobody asked for.** The ledger's tests began by waking all nodes, and the helper that signals a node froze it first, to list its processes.
psutil reads all of `/proc` for each listing, so on a busy machine the whole cluster stood still, once for 5 s, and the primary was deposed in the middle of the
next test. Waking no longer freezes, and process trees are read from `/proc/PID/task/*/children`: 0.5 ms in place of 28, among 840 processes.

**Seven runs in a row**, while the code changed under them, at loads of 40 to 580. The first five failed; the last two passed whole, in 9.8 and 8.2 minutes.

| failure | in runs | whose fault |
| --- | --- | --- |
| two tests used the store in ways that it had just stopped allowing | 1, 2 | the tests' |
| Hypothesis's deadline of 200 ms, which it switches off by itself only in CI | 1, 2 | the tests' |
| a kill left a volume read-only, so nothing in it was ever erased | 1 to 4 | the product's |
| three young processes died of a SIGKILL from outside their tests | 1, 4 | probably the product's: a reused pid, see [bugs](bugs.md). No sender was caught |
| an heir with a lease of 0 s was fenced by a claim that the frozen owner had already sent | 2 | the test's |
| a forged "not found" was true, since the load had unshared that cohort | 4 | the test's |
| newcomers never got a seat, probably because one, just stopped, had one already | 5 | the test's |

The last three were each seen once, and their causes come from reading, not from a second sighting. Two clean runs do not show that no rare failure is left.

**What is left behind.** A killed PostgreSQL leaves a System V segment of 56 bytes, and after an hour's tests there were about 300 of
the 4,096 that Linux allows. The tests now free those of the servers that they kill. About one a run remains, from a replica
that the tests did not kill themselves.

**The test of workers that join and drain failed once more**, with the newcomers never counted as seated. Our first guess was that one newcomer had done all that there was to do, but
its job always has two stripes that cannot be opened while the store is frozen. The test waited until *one* coordinator saw the newcomers, and then drained the others. If the job's owner is the
other coordinator and has not met them yet, it has under two live workers and lets the job go, as it should. The job then goes on under a new epoch with a crew of two, not four. Holding
up the owner's relay gives exactly that. The failed run's logs were not kept, so this is only a cause that reproduces the symptom. The test now waits for both coordinators, and shows the job's report if its epoch changes.

## After the suite had grown to 12.5 minutes

On a busy machine, with six files at once, the tests added up to 7,657 s. Most of that is waiting for timers, and a cluster of four workers takes about 30 CPU-seconds to start.

| file | before | after | what changed |
| --- | --- | --- | --- |
| `test_safeguards.py` | 575 s | 192 s | Each of its 78 runs of pytest spent 2.4 s on loading plugins that it does not use. It alone had set the length of the whole run. |
| `api/test_erasure.py` | 309 s | 193 s | It waited out `store.repair_after_s`, and so used 92 s of a limit of 120. With 10 s in place of 60 it uses 41. |

The machine was less busy for the second column. The long files now also start in the order of their length, and not of their names.
Ray's own timeouts take a minute in each of two tests of `ops/test_rejoining.py`, and were left alone.

The tests of hedging counted attempts against delays of 1 to 100 ms. Those on an event loop now run in simulated time (`tests/net/clock.py`).

## After it had grown to 26 minutes

CI must take under 30 minutes, and the aim was 20. **That was missed.** `make test` now prints each long file's time and the machine's load. One run of `.ci/run` each, on 32 cores, with some other work beside it:

| | tests | install, lint and the 300 workers | the rest | in all | most threads |
| --- | --- | --- | --- | --- | --- |
| 12 processes | 6,716 | 175 s | 1,382 s | 1,557 s | 18,291 |
| 12, and 4 that only compute | 6,884 | 159 s | 1,412 s | 1,571 s | 19,480 |

**The wrong guess** was that the suite mostly waits for timers, as it once did, so that files which only compute could run beside the clusters for nothing. They held 2,740 s of the twelve places, which promised 230 s.
But the machine was 98% busy in minutes 2 to 4, and about 80% until the tail. The other files added up to 15,400 s; they had probably slowed down, and there were more of them. The run used about 1,070 s of the whole machine,
so **no order of files can bring it much under 20.5 minutes**. More clusters at once would starve the tests of leases, and were not tried.

| change | its own gain |
| --- | --- |
| `client/test_lookups.py` drew 139 million calls when it was imported | 15 of the 33 CPU-seconds that each process took to collect |
| with that, the tests are compiled once, beside the 300 workers | the first test begins after 19 s, not 32 |
| the lint runs beside the 300 workers, whose run collects one file | 16 s |
| further processes for files that compute | none shown. There are now three, and the simulator starts after the busiest minutes. Its 2,000 schedules took half of their 400 s on four processes, and now have six |
| the order follows the measured times: `engine/test_own_ray.py` (236 s) began at 1,167 s, and ended alone | about 60 s in a replay of those times; not measured in a run |

What is left is to use less CPU. Fixtures took 3,730 s, mostly to start and stop clusters: 20 to 25 s each, of which the stop is about 5. Files that strike nothing could share one, and the stop could be a kill.
Neither was tried, since either changes the set-up of a hundred files and needs several whole runs. `check/test_mutants.py` takes 631 s, the safeguards 650 s and `store/test_catching_up.py` 872 s.

**As an ordinary user**, with Debian's Python in a fresh clone, the install, the collection and about 310 tests that might need root passed, and 30 were skipped with their reasons: root, or MinIO.
Four more were skipped with the advice to install PgBouncer, which was there, but in `/usr/sbin`. They now run.

## One oracle for both history tests

`tests/history` and `tests/blackbox` each had their own formulas, names for failed calls, plain HTTP, paging and filling of disks. The first now uses the second's. Before the change, the two sets of formulas agreed on 192 lists of pairs, 100 filters and
16 matrices. The shared one takes 1.7 times the CPU for pairs, since it counts them all. The history's checker also imported kinmul, through its recorder; `history/test_truth.py` now holds both checkers to numpy.

**They are still not one harness.** Each has its own load, record, checker and handling of nodes. The black box needs root and one machine, while the history runs as any user and against separate machines.
Merging the loads would change the workload of every fault test that uses one.
