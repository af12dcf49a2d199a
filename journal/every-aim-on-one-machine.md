# Every aim on one machine, with its figure

Version 0.3.0 had aims for the whole table (#60), for a biobank's relatives (#61) and for the matrices (#63). Several had never been timed, and the README mixed two versions and two processors.
This entry gives each aim its figure, or says that it has none. **Most aims are missed.** Nothing was made faster here.

Every run had a new service with six workers on 32 virtual EPYC cores with AVX2, and its answer was checked. The aims were set on Zen 5, whose kernel is about three times as fast.
The machines' hosts were sometimes busy, and we say where. A roofline below is the time that the kernel alone needs on all cores.

## The README's table

0cdad22a in turn with 5be2bace, in seconds. The three rounds shared their people, except in the four rows whose peer ran three times.
**The host was busy in the third round:** the cores waited 3,030 s for it in the turn of 5be2bace, and 273 s in ours. So compare the versions by the first two.

| case | 5be2bace | 0.3.0 | peer |
| --- | --- | --- | --- |
| related pairs of 30,000 | 7.2, 7.3, 19.1 | 6.2, 6.1, 10.0 | plink2 65 |
| the same from a vcf.gz | 10.8, 10.6, 27.6 | 8.2, 8.0, 12.0 | plink2 80 |
| PC-Relate of 20,000 | 9.5, 9.1, 16.3 | 7.6, 7.8, 7.5 | sgkit 102 |
| table of 40,000², in memory | 24.1, 24.0, 22.7 | 16.7, 18.3, 17.9 | numpy 129 |
| table of 16,000² | 8.5, 6.0, 16.6 | 4.8, 5.2, 9.4 | numpy 23.7 |
| matrix of 10,000 | 8.8, 8.2, 25.4 | 8.3, 8.1, 13.1 | plink2 13.0, 12.9, 42.2 |
| PCA of 20,000 with `--approx` | 14.0, 16.1, 27.5 | **15.7, 18.6,** 18.8 | plink2 22.2 |
| exact PCA | 47.6, 48.2, 115 | 30.9, 30.1, 39.3 | the same run |
| `qc` of 30,000 | 0.95, 0.96, 2.14 | **0.99, 1.00,** 1.72 | plink2 0.58, 0.50, 0.79 |
| table of 2,000² | 2.05, 1.59, 3.13 | 1.35, 1.50, 2.35 | numpy 0.88, 0.62, 3.51 |
| the 379 real people | 1.03, 1.02, 2.13 | 1.05, 1.01, 1.78 | plink2 0.08, 0.08, 0.25 |

**No row was to be slower, and two are.** `qc` loses 0.04 s. The job of `--approx` took 13.9, 16.7 and 17.0 s, against 11.7 and 13.6 in the quiet turns of 5be2bace.
Neither was profiled, so we do not know the cause. [An earlier comparison](work-that-was-done-three-times.md) of `--approx` was within its noise.

## The whole table (#60)

| aim | figure | |
| --- | --- | --- |
| 40,000² in memory at 8 times numpy | 7.2 times, and 7.0 at worst. On Zen 5 [it was 5.2](the-whole-table-in-turn.md) | missed |
| on a disk, 1.3 times what the disk needs | 24.9, 19.9 and 26.8 s, where the disk needed 6.1, 12.9 and 3.9 | missed |
| 16,000² at 5 times numpy | 4.6 times | missed |
| 12 CPU-seconds for a gigabyte uploaded | 24.0 and 22.1 | missed |
| 4 for a gigabyte fetched | [6.1, and 10.6 at worst](cheap-bytes-between-workers.md); not timed again | missed |
| 90% of the cores busy with 2, 6 and 32 workers | cold 79, 88 and 90%; warm 78, 91 and 93% | missed with 2, and just missed cold with 6 |
| 75% of the CPU in the kernel, with the same | cold 84, 83 and 67%; warm 86, 85 and 76% | missed cold with 32 |
| exact PCA in 24 s | 30.9 s, or 0.64 of 5be2bace's | missed |
| the 379 real people in 0.6 s | 1.05 s | missed |
| forecasts within a factor of two | [20 of 20 with 32 workers, 19 of 20 with 6, and 7 of 12 with 2](forecasts-and-slow-jobs.md); not timed again | missed with 2 |

The busy cores, the kernel's share and the upload were measured at 93ca8ab5, without 5be2bace. Each number of workers had one cold and one warm table of 40,000².

- **40,000² in memory** is 3.0 s of upload, 14.5 of job and 0.3 after it. That is 1.6 times the roofline of 10.9 s, and the aim would be 16.1 s. The upload still precedes the job, and the job shares its cores with the download.
  So the job is no quicker than it was, and the whole gain is from [the upload](a-bed-is-read-while-it-is-sent.md) and [the draft](the-draft.md).
- **On the disk,** the cores set the limit and not the disk: the kernel's 10.9 s alone exceed 1.3 times two of the three probes. The probe was `dd` with a sync of the answer's 6.4 GB. It varied from 3.9 to 14 s,
  and leaves out the service's own copies on the same disk. No slow disk was tested.
- **16,000²** is 1.8 + 2.9 + 0.5 s, and its roofline is 1.7 s. The aim would be 4.7 s, which the best run missed by 0.02. The command's start and the upload take a third.
- **An uploaded gigabyte** costs the client 5.3 s, the gateways 6.1, the workers 6.4 and the store 3.9. The floor for all is 3.3. [TLS in Python and the client's start](a-bed-is-read-while-it-is-sent.md#what-is-left) are the known parts.
- **A fetched gigabyte** goes to Python, to waking threads and to the operating system. [Its entry](cheap-bytes-between-workers.md) has the profile and the servers that were raced.
- **Two workers** have 16 cores for one interpreter. An earlier run kept 86% busy, and [found the lock full in sampled jobs](one-worker-fills-a-machine.md#where-it-stands). **With 32 workers** and cold caches, the operating system takes 15% and Python 7%.
- **Exact PCA** keeps 75% of the cores busy with 75% in the kernels, so it takes about 1.8 times its roofline. [Its last third is a chain of steps](one-worker-fills-a-machine.md#where-it-stands) in which 18 cores work. That was not changed.
- **The 379 people** spend 0.8 s before their job is accepted, and 0.17 in it. This aim was to come last, and nothing was tried.

### Other genotypes, shapes and formats

`python -m benchmarks.tables`, on the disk, with new people in every run. It ran shortly before [tiles were fetched ahead of their band](the-dense-table-on-a-pool.md). No peer was timed.
The cores waited 222, 93 and 2 s for their host in the turns of 5be2bace, and 128, 1 and 40 s in ours.

| case | 5be2bace | 0.3.0 |
| --- | --- | --- |
| 40,000² x 60,000 | 28.9, 29.6, 22.5 | 24.9, 19.9, **26.8** |
| rare variants, 24,000² | 10.9, 11.6, 10.1 | 10.1, 8.2, 8.9 |
| to Zarr, 24,000² | 14.7, 12.2, 10.3 | 9.4, 8.3, 9.3 |
| from vcf.gz, 16,000² | 10.3, 10.5, 8.9 | 8.5, 7.2, 7.4 |
| 150,001 x 1,003 x 60,001 markers | 26.0, 19.8, 16.5 | 20.2, 9.3, 10.1 |
| 5,001 x 4,999 x 600,001 | 23.7, 16.2, 16.0 | 13.9, 11.1, 11.6 |
| 30,001 x 29,999 x 3,001 | 5.7, 5.4, 6.0 | **6.2, 6.0,** 5.7 |

Most of each gain is the upload's. The last case has hardly any upload, and gains nothing. On the disk, the large table's gain lies within the spread of the runs.

## A biobank's relatives (#61)

100,000 people at 175,000 markers, with 1% missing, from a bed to the .kin0.

| seconds, as upload + job | 5be2bace, at 0.0442 | 0cdad22a, at 0.0442 | 0cdad22a, at 0.0884 |
| --- | --- | --- | --- |
| round 1 | 144 (16 + 128) | **56.2** (12.4 + 43.6) | 28.8 (9.2 + 19.4) |
| round 2 | 150 (15 + 135) | 46.2 (9.1 + 36.8) | 29.5 (9.4 + 19.8) |

There was time for only two rounds, which shared their people. Both versions wrote the same bytes at 0.0442. The product of 5be2bace does not depend on the threshold.
**That is 2.9 and 5.0 times as fast, where the aims were 4 and 6.** [Three earlier rounds](the-idle-cores-of-a-sampled-job.md#in-turn-with-5be2bace) gave 3.3 and 5.2.
The run of 56 s came straight after the bed was written, and the cores waited up to 27 s for their host.

At 0.0442 the tasks need 1,040 CPU-seconds, or 33 s of all cores. With the upload before them, that already exceeds the aim of 37 s. At 0.0884 the job takes 2.6 times its roofline of 7.5 s,
because every worker sketches nearly every band. [That entry](the-idle-cores-of-a-sampled-job.md) has the profile and what was tried. plink2 was not run at this size.

**Three ancestries with linkage, at 0.0442: 2.2 times, where the aim was 2.5.** 2e7824f4 took 77.4, 78.1 and 71.9 s, and 5be2bace 176 and 170 s, with the same 40,391 pairs.
A third run of 5be2bace also had to write the bed, and was cut off by our limit of 320 s. The upload takes 10 s. The job keeps 29 cores busy, so it is not waiting:
its tasks need 1,790 to 1,940 CPU-seconds, against 3,270 before. The draw saves less here than among unlinked markers of one ancestry. The aim would be 69 s. That commit precedes the last changes to sampled jobs.

The same runs caught a change that was good for a pool and bad for one machine. With [squads](squads-that-share-their-rows.md) the command took 84.5, 76.8 and 91.5 s, so one machine no longer forms them.

The largest cohort is still the README's 200,000 people, in one earlier run. That is the largest that we ran, and not the largest that fits.

## The matrices (#63)

| aim | figure | |
| --- | --- | --- |
| `--method vanraden --missing mean` of 40,000 at 5 times numpy | 106 s against 116, or **1.1 times** | missed |
| `--loco` of 10,000 at 10 times a loop of 22 commands | [2.1 to 2.4 times](frequencies-weights-and-groups.md); not timed again | missed |
| the default matrix at twice plink2 | 1.6 times | missed |

- **`--missing mean`** ran once, at 93ca8ab5, in memory. 5be2bace lacks the option. The host was busy, and the cores waited 790 s during the two programs. Ours took 9.2 + 82.4 + 14.5 s, and its tasks 1,567 CPU-seconds.
  Those alone are 49 s of all cores, and the aim would be 23. The cause is that missing calls need the kernel of terms, which is 12 to 16 times as slow as the plain one.
  [A plain product with two corrections](frequencies-weights-and-groups.md#the-plain-kernel) would gain 2.1 to 2.7 times, and was not built. The files are also written only after the job.
- **`--loco`** was profiled once, at 4,000 people on an overloaded Zen 5. Its tasks took 70 CPU-seconds, against 11 for one matrix. Of both together, our own C, which has the kernels, took about 23, and Blosc 8.
  Of the rest, the largest parts were the operating system's new pages and interrupts, Python, copies and BLAKE3. No function had over a sixth. So the cost is that of handling 44 layers for each tile, and no small change removes it.
- **The default matrix** is 1.7 + 5.5 + 1.0 s, as in 5be2bace. Its tasks' 100 CPU-seconds are 3.2 s of all cores, and the aim would be 6.5 s. Nothing was tried on this path.

## Signed URLs (#64)

[Workers without the store's key](workers-without-the-stores-key.md) were not to slow the main job by over 3%. This is the job of 24,000² x 60,000 in memory, on a quiet host.

| seconds | 5fe74baf, with the key | b42b7022, with signed URLs |
| --- | --- | --- |
| cold | 8.24, 6.18, 5.89 | 5.72, 5.66, 5.94 |
| warm | 4.92, 5.25, 5.49, 5.44, 4.90, 5.01 | 4.96, 5.04, 5.50, 5.75, 5.15, 5.13 |

The warm medians are 5.13 and 5.14 s, and the means differ by 1.7%. So we saw no loss beyond the limit, but runs that spread by 12% cannot rule one out. The store was a folder, and Ceph was not timed.

## What went wrong in the measuring

We expected the first comparison to take 12 minutes, and it took 22: making new beds, syncing and probing the disk took about as long as the commands. That cost the time for `qc`, and for the repeats that are missing above.
