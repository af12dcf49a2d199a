# Chunks in large requests, and off the event loop

**The problem.** In [the million's job](where-the-time-goes.md), an eight-core worker fetched 80 MB/s while it served as much, on a link that carries 385. Its cores waited for inputs 30% of the time.
More transfers at once had failed twice. The aim was 250 MB/s.

**The result.** A gigabyte now costs the event loop a third of what it did. On twelve real machines, a cold job of related pairs fell from 52 s to 35, in one run each.
**The aim is missed.** In a job's first seconds, when workers only fetch, the median one gets 183 MB/s where it got 125. Over the whole job it gets 119 where it got 90. [The last section](#what-stands-in-the-way) says why.

## Where a gigabyte's time went

`python -m benchmarks.exchange` runs four processes with the real `Inputs`, TLS, and links that the kernel limits to 385 MB/s. Each fetches 0.7 GB of a cohort at 175,000 markers, serves as much, and reads its bands.
This machine's kernel cannot delay packets, so the round trip is not the pool's 2 ms. Before any change it gave 60 to 120 MB/s, as the pool did.

| one chunk of 1.4 MB, on a busy machine | ms |
| --- | --- |
| from its turn until it is on the disk | 128 |
| of that, the request | 91 |
| of that, the home reads the file, and then sends it | 15 and 16 |
| hashing, with the way to a thread and back | 10 |
| writing the file, likewise | 24 |

No step needs a fifth of that. **The event loop was running or ready to run nine tenths of the time,** and each step waited for it several times. That is why more transfers had gained nothing.
The loop took 5.3 CPU-seconds a gigabyte, or 7.5 ms to fetch one chunk and serve one. By `perf`, 42% of that was the interpreter, 26% the kernel, 13% copies and 9% OpenSSL.
By py-spy, the interpreter's lock was held for uvloop's TLS buffers in 18% of the samples, for joining a reply's parts in 16%, and for the link's queue in 10%. The rest was spread over aiohttp, asyncio and our own code.

We had suspected other waits. On the real machines the sender's queue took 5 to 12 ms of a request's 100 to 130, and under 1% of the chunks came from the store.

## What we changed

1. **Threads send, join and hash.** A worker's TLS connections have a transport of our own (`net/tls_transport.py`), in which the standard library's OpenSSL has the socket itself.
   One call then encrypts and sends a whole body without the lock and without a copy. A few *movers* do that, and also join a reply's parts and hash them. A mover waits at most 10 ms for a reader, and not at all while no other is free.
   The certificates, the signatures and the listener's bounds are unchanged. uvloop's tracebacks about writing to closed connections cannot arise in this transport.
2. **The link's queue reads its rows without numpy.** It also asks whether a waiting chunk has come only once and when there is a place. It used to ask at every look, which tried 14 hard links on a machine of eight workers: 9.5 million in one overloaded run.
3. **A request takes up to seven further chunks along,** and at most 8 MiB of them. They are chunks of the same job and the same home, from all bands that tasks are waiting for. Homes stay where they were.
   The home adds only what is on its disk. Whatever does not come, or fails its hash, still has its own place in the queue. So a home of 0.3.0, which ignores the wish, needs no rule.
   A reply is late only if one of its chunks is. The machine's queue lists these chunks too, so neighbours still fetch each once.
4. **Bodies are allocated in threads, as zeros.** In a real job on one machine, `np.empty` and `read_bytes` had 16% of the lock's samples. We take that for the page fault of a growing heap. numpy releases the lock only for zeros. Afterwards the joining of bodies had 2%.
5. **A sampled job fetches the rows for its draw first.** On the pool, workers computed nothing in the job's first 6.5 s; they only fetched. The few rows from which the markers' classes follow were asked for last,
   and so queued behind every band of every task. This was found in the second race's traces. In the next, the worker that we looked at computed from the start. **Its gain in seconds is not measured.**

## Each change by itself

The event loop's CPU-seconds for a gigabyte, in three rounds in turn. Others kept this machine at a load of 40 to 100, so its rates say nothing. Each row adds to those above.

| | on the loop | in the whole process |
| --- | --- | --- |
| before | 7.9, 6.2, 6.2 | 16.5, 12.6, 13.1 |
| 1: threads send, join and hash | 5.0, 4.4, 4.6 | 16.3, 15.9, 16.4 |
| 2: the queue without numpy | 3.9, 3.8, 4.2 | 15.0, 14.0, 15.5 |
| 3: further chunks in a request | 2.7, 2.8, 2.5 | 14.2, 13.6, 13.4 |
| 4: allocating in threads | 2.3, 2.3, 2.0 | 14.7, 13.2, 11.9 |

Threads by themselves cost the process more. The other changes only win that back. No worker has neighbours here, so the saving of hard links is not in these figures.

**All of 1 to 4,** on an otherwise idle machine of 32 cores, in turn. With eight and two cores, a stand-in for the products keeps half of them busy.

| cores of a worker | MB/s before | after | the loop's CPU-seconds a gigabyte before | after |
| --- | --- | --- | --- | --- |
| 8 | 103, 109, 120 | 160, 172, 165 | 6.0, 5.7, 5.2 | 2.0, 1.8, 1.9 |
| 8, with links of 2,000 MB/s | 111, 123, 116 | 124, 132, 183 | 5.3, 4.9, 5.4 | 2.2, 2.0, 1.7 |
| 2 | 149, 131, 154 | 170, 176, 185 | 4.0, 4.5, 3.8 | 1.4, 1.3, 1.2 |
| 1 | 130, 108, 143 | 103, 141, 134 | 3.8, 4.6, 3.3 | 1.6, 1.1, 1.1 |

**One core gains nothing,** since the work has only moved to threads: 7.4, 9.0 and 6.8 CPU-seconds a gigabyte in all before, and 9.2, 7.0 and 7.2 after.
These rates include reading every band, which is twice the bytes that were fetched. We did not find out why the faster links gave less in two runs.

**On twelve eight-core machines,** with TLS and Ceph, for the related pairs of 120,000 people at 175,000 markers. No rows were fetched during the upload. Each version ran once, and every answer was recounted.

| | the job, s | MB/s into a worker | cores idle for inputs | for a peer's tile | taken by the hosts |
| --- | --- | --- | --- | --- | --- |
| before, which ran second | 52.4 | 90 | 37% | 8% | 9% |
| 1, 3 and the first half of 2 | 39.6 | 104 | 28% | 10% | 8% |
| 1 to 3 | 34.9 | 119 | 26% | 11% | 5% |

From the job's first second to its sixth, the twelve workers wrote chunks at 48 to 202 MB/s before, and at 91 to 297 in the last row.
The later two had other changes of the same day too, to the upload and the client. A dense table of 30,000² took 6.8 and 7.8 s before, and 7.2 and 5.6 in the second row.

With all five changes, and with another user's small job every second, the job took 41.0 s at 105 MB/s. That was a later borrowing, with no run of the old version beside it.

## What it costs

- **Memory.** A request's further chunks take at most 1/96 of the inputs' share, so a worker of 2 GiB takes one or two along. Six such requests, expanded, and six such replies are 2.8% of a worker's memory. A home that has six under way adds nothing to further replies.
- **Threads.** Up to six movers in a process, which start when they are needed.
- **Uploads and calls** pass through the new transport too. A put of 2 MiB cost the worker 5.5, 6.0 and 5.9 ms against 6.5, 6.6 and 5.3, and the echo of as large a call 8.3, 8.2 and 7.7 against 7.9, 7.8 and 7.7.
- **A backup that wins** now throws away the other chunks of its request too.
- **The queue's files have a new format and new names.** While a machine runs workers of both versions, it has two queues.
- **About 500 lines.** The transport is plumbing, but we found no library that does this and keeps the listener's bounds.

## What we did not build

| idea | why not |
| --- | --- |
| Homes for runs of chunks | Every request would be large. But uploads, stored cohorts, views and earlier workers all find a chunk's homes from its digest alone. |
| The kernel's TLS, with `sendfile` | This kernel lacks it, and Python 3.11 cannot ask for it. |
| A native loop over TLS records for the reader | It needs OpenSSL's headers to install, and so a second path, or else a private pointer of Python's. pyqwest already decrypts without the lock. It still hands over about eight parts for each chunk, which is the largest item left on the loop. |
| One client in place of `BulkClient` and `HttpClient` | The reasons for two [still hold](cheap-bytes-between-workers.md#the-race-of-transports): pyqwest says farewell to a frozen peer, and aiohttp decrypts on the loop. |
| Choosing the further chunks after the transfer has its place | Built first. Neighbours chose the same ones in the moment between, and fetched a quarter of the chunks twice. |

**A mistake that the races had.** When a reader hung up within a body, the mover's exception kept that body in a cycle until the collector came. A home counts such replies, so after six lost backups it sent single chunks for a while.
We found it only afterwards, and do not know what it cost them.

## What stands in the way

The races' counters show four things. They do not show why some workers got 91 MB/s at first, and others 297. The event loop is no longer full: it used 0.35 to 0.45 of a core, and waited for one 3 to 12% of the time.

- **A worker does not always have something to fetch.** Its tasks come in waves, and it fetches and computes in turn. While it computed, about one of its six places was in use. More tasks in hand, or fetching during the upload, would fill those gaps.
- **Workers stall when they begin to compute.** The loop's delay then rose from under 1 ms to between 10 and 30, with cores to spare, and requests took 200 to 500 ms instead of 100. Six places are soon all held by stalled homes.
  We suspect the faults and mappings of fresh memory for bands of 90 MB, some under the interpreter's lock. That is not shown.
- **Beside small jobs, the sender's queue matters.** A large job is then held to four places at each end. On one worker, a reply waited 5 to 170 ms for its place, in means of three seconds, where a request took about 220. Without small jobs it had been 2 to 55.
  Larger replies hold a place for longer. [That queue has never shown a gain](one-queue-for-a-link.md#each-choice-by-itself), so a race without it is the next thing to try. The small jobs' own times were not compared.
- **Large pools get smaller requests,** since fewer of the waiting chunks share a home. These are chunks in a request, of at most six, by a model of the choice alone. Only twelve workers were run.

| workers | one band is waited for | four | fifteen |
| --- | --- | --- | --- |
| 12 | 4.3 | 6.0 | 6.0 |
| 96 | 1.6 | 4.2 | 6.0 |
| 600 | 1.1 | 1.7 | 3.4 |

The wait for a peer's tile did not fall. It includes the wait for its maker, which we did not separate from the transfer.
