# Archiving behind the job

**The problem.** A job used to be done only when the store had every tile, and a checker had read each one back. On the users' pool the largest job is
under a second of arithmetic and about 90 s of writing, and one slow store node made every job late. The tiles are already on two machines when they
are checked: their maker's and their checker's. [docs/promises.md](../docs/promises.md) says what is promised now. This entry says why.

## Who archives

| option | why not, or why |
| --- | --- |
| Each worker uploads what it holds | It knows neither which tiles were accepted nor how busy the store is. Kept only for a worker that is leaving. |
| The job's owner | A done job has no owner, and readers call any coordinator. |
| One coordinator for each table, under a lease | A takeover costs the lease's 5 s. A reader at another coordinator still has to start copies, so workers must cope with being asked twice anyway. |
| **Every coordinator works through the whole backlog** | Chosen. All prefer the first holder, which sends a tile once and remembers it. There is no lease and no takeover. The price is a set of calls from each coordinator. |

None of the first three was built. A call carries up to 16 tiles, and batches shrink towards the end so that no stream idles: 1,024 tiles take fewer than 128
calls on four streams (`test_backlog.py`). Deleting costs no call, since releases ride on the assignments that go to every worker anyway.

The pace is a fixed number of streams, and not a rate. A rate would have to be tuned to each store, and with a fixed number the store's queue stays short
whatever its speed, which is what a reader needs. The default of 8 for each store node is an estimate. It was not tuned.

## Who serves a reader

Researchers may be unable to reach workers, and a coordinator should not carry tiles. So a reader's tiles are archived first, and every client, the R
example and the browser included, goes on reading from the store unchanged. The price is that a done table cannot be read while the store is full or
down. Reserving room at acceptance avoids the first, if the store's size is known. Relaying tiles through a coordinator in that case was not built. Room is now [reserved when a job starts](jobs-wait-for-room.md), the bundled store measures its size, and tiles are relayed while it is full.

## What must not go wrong

- **A tile damaged on its way to the store.** The checker used to read the stored bytes. Now nobody would, and the holders delete theirs and the inputs are
  unpinned. Reading every tile back would double the store's traffic. So the writer compares the ETag with its own MD5, at 1.2 ms a MB, and reads back only
  from a store whose ETag is something else. SeaweedFS's was the MD5 at 3, 12 and 40 MB.
- **Late news.** A frozen coordinator may report a tile archived or lost after it was computed again. Each report names the epoch that committed the tile.
- **A late release** could delete the tiles of a repair. A worker numbers its files, and a release covers only those that it had reported before the ledger was asked.
- **A holder that was only paused.** The ledger keeps the holders of a tile that was given up, so one that returns still saves it, even if the repair has failed.
- **A coordinator that is itself cut off** sees every holder silent. A tile is lost only once some worker has answered that the store lacks it.
- **A reused table** was meant to pin cohorts of its own. Instead the pin belongs to the table, and outlasts the job that computed it. That protects the same
  tiles without a second kind of pin, and keeps a deleted cohort for the seconds until they are archived.

## Wrong guesses

- Workers were to keep a table's tiles until all of it was archived. The largest table, twice over, does not fit on a small pool, which would have stopped for good.
  Tiles now go one by one, and the release of a whole table only clears up.
- A full disk used to cost a worker nothing, since it held only a cache. Now a cache that fills the disk would stop the worker, so it gives way to tiles.
- Waiting readers held their user's two places for large answers, so the third request of that user waited too. They now give the place up while they wait.
- The collector was to say when a deleted table's tiles can go. With the store down it is stuck for a minute, and a test took 69 s instead of 13.

## Measured

On 12 cores of a machine that others were using (load 50 to 95 on 32 cores), so the figures are rough. `python -m benchmarks.archive`: 15,000² x 4,000, rare,
8 workers, one store node, five trials in turn. Seconds from submission, as median and worst.

| | done | archived | downloaded | a block, from done |
| --- | --- | --- | --- | --- |
| behind the job | 1.38, 1.71 | 1.82, 2.01 | 2.31, 2.64 | 0.04, 0.13 |
| `policy.wait_for_archive` | 1.62, 2.36 | 1.59, 2.37 | 2.63, 3.03 | 0.03, 0.03 |

Here store and workers share the cores, and 62% of the tiles were archived by the time the job was done, so there is little to gain.

A table of 36,000² in 1,044 tiles and 1.17 GB, with two coordinators, three runs each:

- On a replicated store the archive kept up. It ended 0.7 to 1.6 s after the job, which took 7.6 to 8.9 s. The workers sent 1.195 GB, with three small jobs, so no tile went twice.
- With a single store that was down until the job was done, the whole table was the backlog, and took 3.4 to 9.6 s. Random blocks arrived meanwhile in at most 0.81 s,
  and within 0.2 s in two of the runs. A small job took 0.34, 0.89 and 0.30 s beside it, against 0.22, 0.24 and 0.45 s before. The store shared the workers' cores and
  disk, and the machine's other load changed as much, so this does not settle how much archiving slows a job on separate machines.

Without the syncs in `worker/tile_files.py` the power-cut test fails, since tiles are computed again. Without the pin, the test that wipes every worker fails with a lost tile.

## The workers' disks are not a second store

They are a cache, whose contents can be computed again from the cohorts. So a lost copy is not replaced, since archiving the other one is as quick, and nothing is rebalanced or listed.
A segment is computed again once both holders have been silent for 30 s. For a reader that was 3 s, until [readers stopped waiting for holders](a-reader-does-not-wait-for-holders.md).
