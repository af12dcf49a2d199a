# Workers fetch their rows during the upload

**The problem.** [The million's related pairs](where-the-time-goes.md) took 435 s. For 139 s the workers had no task, and then each fetched 22 GB while a third of all cores waited for rows.
A command that uploads in order to run a job knows that job's shapes before the first byte.

## The design

1. During an upload of 128 chunks or more, a thread of the client calls `POST /v1/expected-jobs` every 0.2 to 1 s. It gives the job, and the numbers of the chunks that were sent since. Nothing waits for it.
2. A coordinator plans the job from the shapes and the first chunks' counts, and builds a scheduler like the job's own. That tells which rows each worker will read (`scheduling/foresight.py`). It takes 0.3 s for the million, once.
3. It looks the chunks' digests up in the ledger, and tells each worker its own. Only a chunk that a gateway has hashed for this upload counts, so a claimed digest opens nothing.
4. A worker fetches them from their homes, as a job would, but not while it runs a long job, last on its machine's link, and within its disk cache. It drops them a minute after the last call, unless a job has come for that cohort.

The job itself is submitted, planned and placed as before. Tables, `--above` and KING's pairs are announced. The other analyses cannot be planned before their markers are counted. On one machine nothing is fetched, since that would only take cores from the upload.

| question | options | choice |
| --- | --- | --- |
| How does the job meet the same workers? | Record the placement with the upload. Or have workers report what they hold, and prefer those. Or make placement a function of the shapes. | The last, which is three lines. The hash that places a job was seeded by the larger cohort's digest, and from 128 chunks on it is seeded by its shape. With the digest, the model's job still fetched 63% and 80% of its rows. Seeding by the cohort's ID would lose the warm caches whenever a file is uploaded again. Two large cohorts of one shape now prefer the same workers. |
| What about the pilot, which can change the plan? | Run it early, or guess. | Guess the share that common variants need. For the million, every share from 8% to 45% gave the same tiles and groups. For 50,000 to 250,000 people, 17% to 25% gave the same. Beyond that the tiles changed but not the groups, so only the half that a squad takes of a region's longer side is then wrong. |
| Who follows the upload? | A task of a coordinator that polls the ledger, or the client. | The client. No coordinator keeps anything that it cannot work out again, so any of them serves the next call, and the calls end when the client does. |
| How is an abandoned upload cleared? | A message when it is deleted, or a lease. | A lease, which also covers a killed client, a refused job and a job that is placed elsewhere. It clears only what was fetched ahead; see [what is left](#what-is-left). |

## What it gains

**On one machine,** with `benchmarks.fetching_early`: 12 one-core workers and the client, each behind a link of 25 MB/s, and the two clients in turn on one cluster. The load was about 50 on 32 cores. Every answer was right.

| seconds | upload | job |
| --- | --- | --- |
| pairs of 20,000 x 175,000, not announced | 31.5, 31.2, 31.3 | 27.9, 29.3, 29.7 |
| announced | 31.4, 31.6, 31.3 | 24.6, 12.6, 13.1 |
| a dense table of 12,000² x 175,000, not announced | 38.3, 37.5 | 27.0, 28.1 |
| announced | 38.6 | 14.7 |

In the run of 24.6 s, eight workers still lacked 40 to 89 chunks when the job came, against one and five workers in the other runs. The dense series is short because our own caches, which lay in memory, then filled the machine's.
The next two runs took 90 s announced and 316 s not.

**On twelve eight-core machines,** eight of which also held Ceph, with TLS. Each line is one run, and the pairs of lines ran on one cluster. These were before the steady writing that is described below.

| pairs of 120,000 x 175,000 | upload | job | all |
| --- | --- | --- | --- |
| not announced | 24.6 | 39.6 | 65.1 |
| announced | 29.7 | 17.5 | 48.0 |
| not announced, with later changes to fetching | 21.0 | 34.9 | 56.8 |
| announced | 31.9 | 16.0 | 48.8 |

The cores that waited for inputs during the job fell from 26% to 3%. A dense table of 30,000² took 3.2 to 3.7 s as a job, against 5.6 to 7.2.

## What went wrong

**In the order of the rows, the last regions get theirs too late.** A worker of the million's last columns needs 7.7 GB that arrive in the upload's last 25 s. So an announced upload goes in stretches of 1,024 chunks, in the order of the golden ratio.
These are the job's seconds in `tests/scheduling/fetching.py`, for the million on 96 workers, after an upload of 139 s. The model leaves out the tiles' bytes and the CPU for each band.

| a worker fetches | not announced | in the rows' order | in stretches | band by band at random |
| --- | --- | --- | --- | --- |
| 80 MB/s | 207 | 148 | 94 | 47 |
| 120 MB/s | 115 | 77 | 50 | |
| 250 MB/s | 62 | 42 | | 42 |

Shorter stretches would gain more on slow links, but a large .bed is read in bands of up to 512 MB, and each jump wastes about two. With bands of the million's size, reading 8.7 GB took 37 bands instead of 26, and 27 CPU-seconds instead of 22.
It took no longer, since the client asks for each stretch's first rows 128 chunks ahead.

**The upload got slower on real machines,** by 5 and 11 s, which our namespaces had not shown, as their caches lay in memory. We first suspected that a worker's recount queued behind its fetching.
The machines' logs showed otherwise. The system let 2 GB of new cache files pile up, and then kept the disk busy with them for a second. The store node on that disk stalled, and any one of them stops the whole upload.
A worker now starts to write each file at once while it expects a job. Beside a writer of 117 MB/s on our own disk, that cut the slowest sync from 0.31 and 0.25 s to 0.04.
The next race had the steady writing. Its upload took 27.8 s against 19.2, with one stall of 2 s left, while the hosts took 11% of the cores against 2%. So it does not show what that change gains.

**Beside small jobs, the first version gained nothing.** It paused while a worker had any job, and a real pool nearly always has one. With a small job every second, the same pairs took 64.6 s announced and 60.8 not, and most rows were still fetched in the job.
A worker now pauses only for a job that has 5 s or more left. A shorter one's chunks are the cache's newest, so they are evicted last.
In our namespaces, with pauses of 0.3 s between small jobs, the pairs of 12,000 then took 21.3 and 18.4 s as a job, against 24.7 and 26.7. Their uploads took 20.4 and 19.6 s, against 19.1 and 18.9.
That is less than without small jobs: most workers still lacked a third to two thirds of their chunks. We did not find why. These were also our first runs in which a request brings several chunks, and a worker waits for all of one call's chunks before it asks for more.

## What is left

- **Links are not shared by priority with the store.** Between the stalls, those uploads were still a quarter slower, while the store's machines received about 300 MB/s on links of 385. Among twelve workers, each needs some 60% of the upload's bytes. Among 96 it is 26%.
  A worker cannot see the store's traffic, and a fixed limit on its rate would give up what the million needs.
- **A chunk's two homes keep it** until `policy.erase_within_s`, also if its upload is abandoned, as they did before. So does a worker that restarts within the lease, which is only in its memory. A testing model found 126 MB on such a worker 90 s after the client was killed, and nothing fetched ahead on the others.
- **A worker that runs a long job fetches nothing ahead,** so a busy pool gains little.
- **Chunks that are not sent are not fetched ahead:** those of a stored cohort, those from before an interruption, and those that are copied from an earlier cohort.
