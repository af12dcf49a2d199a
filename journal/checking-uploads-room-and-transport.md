# Checking uploads, room and the transport

After 76497ef, uploads, room in the store, the transport, reading, accepting and the scheduler were rebuilt, and QC and PCA were added. A model that had written none of it
reviewed the changes and checked the running system from outside. Its verdicts are model-labelled.

## The tests that changed

Every hunk of the tests' diff since 76497ef that took a line away was read. Most follow a renamed function, or have a successor that is as strict. These were weaker:

| test | what was lost | outcome |
| --- | --- | --- |
| a store's denial of an upload (N371) | It no longer reached the client. Behind it was a real regression: the gateway waited a denial out, and the user got no remedy | 601c94f refuses at once, and tests store, gateway and client together |
| a new URL after each of two restarts | It had no successor for gateways | `client/test_sending.py` |
| reserved room puts no answer ahead | Its only assertion about the order | The order of ending is asserted |
| a chunk that is spoilt in the store during its upload | The case. A completion now only lists the keys | **Left so.** No user can write to a key any more, so this is rot a moment before the confirmation, where it was a moment after |
| a packed product with too few bits | It was one bit short, and is now 22 short, since lines beyond the product are passed over | **Left so.** Such a product has other entries, which Freivalds' test must catch |
| threads that wait for one signing share its failure | It went with the reader's batches of URLs | **Open.** An upload's `Sender` has the same mechanism, and no test of it |
| a cut between a worker and the head | It cut the worker's tasks, and now cuts none | Cuts between coordinators and workers are episodes of their own. CI's `half_alive` does not draw them |

## The source

Read for losses, wrong answers and leaks: the gateway, confirming, raced keys and their readers (backups too), budgets, claims and restarts, the archive's records, bundles and lazy manifests,
prepared statements, calls and membership, split batches, the check of packed tiles, and PCA's leaders. None was found. A job without workers listed all its stripes in the event loop, which 16c2179 ended.
f6cca77 narrowed PCA's bound of 10⁻⁴ in pca.md, to components whose eigenvalue is not thousands of times below the first. P63 keeps it at full strength, and was tried only on well separated components.
The AMX and thin kernels, the readers of files and the web page were not read.

## The runs

`tests/blackbox` gained TLS, six promises (P58 to P63), six episodes and a trial of uploads' URLs. Each run had the usual load of five users, on a machine that other clusters kept busy.

| seed | commit | layout | episodes | jobs | faults | reads compared | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8201 | 598db35 | single | `transfers`, `cramped`, `crowd`, `analyses/miscompute`, `overflowing`, `headless` | 3,039 | 35 | 4,064 | none |
| 8202 | bd48e4b | replicated, TLS | `transfers` (34 raced chunks), `cramped`, both cuts between coordinator and worker, `headless`, `analyses`, `crowd`, `lost_segments` | 2,878 | 61 | 3,806 | none |
| 8203 | 00ad5bf | single, two coordinators | `overflowing`, `cramped`, `power_cut`, `crowd`, `analyses/misreduce`, `takeover`, `spares`, `headless`, `drill` | 3,677 | 38 | 4,974 | none |
| 8204 | 2f2c170 | single, small disks | `overflowing` twice (35 tasks split) | 996 | 16 | 1,426 | none |
| 8206 | cc1bea9 | single | `transfers`, which failed after its faults; see below | 415 | 22 | 661 | none |
| 8207 | c9cc4c3 | replicated, TLS | `transfers` (25 raced chunks), `power_cut`, `analyses/miscompute`, `crowd` with its code, and a restore | 2,548 | 42 | 3,734 | none |

That is 13,553 jobs, 214 faults and 18,665 reads. Seed 8205 was ended while its cluster started, to free the machine. In 8202 and 8203 five jobs each gave their room back and started again,
and in the first three runs 1,116 jobs of a crowd were one task beside a faulty machine. c9cc4c3 has the last change to the source.

## What the first scenes missed

A scene can pass without meeting its mechanism, so each prints what it met. That showed three of them to be empty at first.

- **No job stopped for room.** The answers had 5 MB, and a job's first budget is 1,000 bytes a sample, here 8.8 MB. With 21 MB, all six stopped and five started again.
- **No task was split,** twice. A kinship of 0.003 kept one pair in 300, and not one in three. And with a third kept, batches of three tiles still fitted four segments of 1 MB.
- **No store lost its power under uploads.** Six draws of six gave a pause. The faults are now taken in turn.

That uncovered a fault of the scene's own, in 8206: it counted raced chunks by listing the bucket while the store was still starting, and gave up. The final audit read its cohorts all the same.
For 8207 the count was moved behind the scene's reads.

## Not covered

Most of the older episodes and trials were not played again. Nor were these covered: gateways on nodes of their own, projections, PCA with missing calls, quotas, the turn of a large job (it needs tables that expire), an upgrade under load, more than eight workers, and separate machines.
The new episodes are not in CI, to which they would add minutes, and each has run only as often as the table says.
