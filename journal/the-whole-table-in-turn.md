# The whole table and the sampled screen, in turn with 5be2bace

Seven changes were made side by side, and each has an entry with what it gains by itself:
[the upload](a-bed-is-read-while-it-is-sent.md), [the workers' threads](one-worker-fills-a-machine.md), [their inputs](cheap-bytes-between-workers.md),
[an entry's way](the-way-of-an-entry.md), [the draft](the-draft.md), [bounded memory](writing-in-bounded-memory.md) and [the sampled screen](the-sampled-screen.md).
This entry times them together. Each run had a new service with six workers, and its answer was checked. The two versions took turns.
The three rounds of a case used the same files, which nobody had tuned to, and its peer ran only once.

The machines had 32 virtual EPYC cores with AVX2, whose kernel is about a third as fast as Zen 5's. Their hosts were sometimes busy, so the tables say how long the cores waited for the host.

## Two beds of 40,000 x 60,000 to a .npy

At 85493d68. Seconds, as upload + job + what follows the job.

| round | folder | 5be2bace | now | the cores waited |
| --- | --- | --- | --- | --- |
| 1 | memory | 31.9 (5.2 + 18.8 + 8.0) | 22.6 (5.0 + 17.1 + 0.6) | 1,101 and 193 s |
| 2 | | 25.5 (5.0 + 14.3 + 6.2) | 17.0 (2.9 + 13.9 + 0.3) | 47 and 1 s |
| 3 | | 22.1 (4.3 + 12.1 + 5.7) | 15.6 (2.8 + 12.6 + 0.3) | 2 and 0 s |
| 1 | disk | 44.7 (5.9 + 24.7 + 14.1) | 30.8 (4.0 + 21.2 + 5.6) | as above |
| 2 | | 28.1 (4.8 + 19.0 + 4.2) | 17.6 (3.0 + 13.2 + 1.3) | |
| 3 | | 23.0 (4.6 + 14.3 + 4.0) | **23.5** (2.9 + 18.4 + 2.2) | |

numpy took 169 s in the busy first round, and 140 s as the first run of another machine. Both probably flatter us.

The download has all but vanished behind the job, and the upload is a third shorter. The job takes as long as before, though it now shares its cores with the download.
The kernel alone needs 10.9 s on these cores, so the whole wait is about 1.5 times its roofline. The rest is the upload, which still precedes the job, and the job's first fetch and last round.
This disk wrote 1.4 to 2.5 GB/s, so the cores set the limit, and the aim for a slow disk was not tested. We do not know why the third round's job took 18.4 s on the disk.

The aims were set for Zen 5, so b040ceab also ran on 32 such cores, with the folder in memory. numpy took 70.3 s.

| round | 5be2bace | now |
| --- | --- | --- |
| 1 | 18.6 (3.8 + 7.4 + 7.4) | 13.6 (3.3 + 8.5 + 1.8) |
| 2 | 19.0 (3.8 + 7.2 + 8.0) | 10.2 (2.2 + 6.6 + 1.4) |
| 3 | 17.3 (3.7 + 6.8 + 6.8) | 13.5 (2.3 + 9.0 + 2.2) |

That is **5.2 times numpy, and 6.9 at best, where the aim was 8.** With the quicker kernel, the download no longer ends with the job. We do not know why the job varies so much.

## The README's smaller rows

At b040ceab, on the AVX2 cores and their disk. The host was busy in 5be2bace's first round.

| case | 5be2bace | now |
| --- | --- | --- |
| related pairs of 30,000 | 10.5, 9.3, 7.8 | 7.0, 7.0, 6.6 |
| table of 16,000² | 9.8, 6.3, 6.4 | 5.5, 6.2, 6.3 |
| matrix of 10,000 | 11.0, 9.1, 8.4 | 9.2, 8.6, 8.5 |
| table of 2,000² | 1.87, 1.53, 1.43 | 1.53, 1.58, 1.81 |
| the 379 real people | 1.18, 1.09, 1.02 | 1.12, 1.03, 1.32 |
| `qc` of 30,000 | 1.06, 1.05, 0.90 | **1.16, 1.15, 1.16** |

The table of 16,000² has gained next to nothing: its job grew by what its download lost. `qc` is a tenth of a second slower, and was not profiled. The two small jobs may be slower too.
Exact PCA of 20,000 ran on Zen 5: 33.8, 34.9 and 35.1 s at 5be2bace, and 35.5, 31.5 and 27.5 s now. **That is far from half,** and less than [was measured on AVX2](work-that-was-done-three-times.md).
VCF, PC-Relate, `--approx` and Zarr output were not timed.

## Related pairs of 100,000 x 175,000, with 1% missing

At b040ceab. Seconds, as upload + job, and then the CPU-seconds of the tasks. Both versions wrote the same bytes at 0.0442. 5be2bace ran only there, since its product does not depend on the threshold.

| round | 5be2bace | now, at 0.0442 | now, at 0.0884 | the cores waited |
| --- | --- | --- | --- | --- |
| 1 | 195 (34 + 160); 3,739 | 94 (12 + 82); 1,190 | 68 (11 + 57); 509 | 149 and 57 s |
| 2 | 307 (22 + 285); 4,232 | 85 (10 + 74); 1,188 | 72 (12 + 60); 500 | 238 and 47 s |
| 3 | 148 (17 + 130); 3,240 | 69 (9 + 59); 1,069 | 60 (9 + 51); 455 | 1 and 3 s |

Only the third round had a quiet host. It gained **2.1 times at 0.0442 and 2.5 times at 0.0884, where the aims were 4 and 6.** The tasks' CPU fell 3.0 and 7.1 times.

So the arithmetic is saved, and the cores then stand idle: the tasks keep 18 of them busy at 0.0442, and 9 at 0.0884. With all cores busy the two jobs would take 33 and 14 s.
A job of this size takes about 50 s however little it multiplies. That is the next bottleneck. At 60,000 people, [three causes were measured](one-worker-fills-a-machine.md#where-it-stands):
every worker prepares nearly every band, two spares do all the checking, and the interpreter's lock. [This size was profiled later](the-idle-cores-of-a-sampled-job.md), and had other causes.

Three ancestries, rare variants and the largest cohort that fits one machine were not timed against 5be2bace.

## Leads that have no bug file

- With two workers of 16 cores, forecasts were up to five times off, and `status` twice blamed late workers on an idle machine.
- An `auto` submission waits for its pilot if all workers are frozen: 1.3 s in a trial, and 20 s at most. A pilot that finds no gain costs 0.2 to 0.5 s.
- Uploading a stored cohort again took 4.6 s, where a new one took 3.6.
- A download that was killed at 91% of 144 MB fetched half of it again, since bundles under way and buffered bands are lost.
- Huge pages for the workers' heap can cost more than they save on a host that reclaims free pages. The comparison was inconclusive.
- A worker that joins the configuration of `kinmul up --workers 0` inherits the memory of a worker with all the cores.
- `Job.save(timeout=)` can overrun by 75 s if all gateways freeze in mid-job.
- The p99 of small jobs beside large ones was not measured again, although tiles are now larger.
