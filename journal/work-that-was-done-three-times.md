# Work that was done three times

A profile of 5be2bace by a testing model found two places where kinmul repeated its own work on a healthy machine. Both had passed their tests,
because those tests ran with small bands or with endless patience. The new tests count the work under the shipped settings.

## A large bed was read three or four times

An upload reads a large `.bed` in bands of 64 MiB, and kept the three latest. But its 96 streams span three bands, and one more is read ahead.
A late stream loaded an evicted band and its successor again, which evicted the next.

| option | why not, or why |
| --- | --- |
| Keep six bands | It hides the fault for today's number of streams, and bands of 512 MiB would take 3 GiB. |
| Count the rows taken from each band | The profile's prototype. The first rows are read three times, so the first band needed a rule of its own. |
| **Mark each row as taken** | Chosen. Marking twice does no harm. A band goes with its last row, and only its first reader starts the next band. |

With the streams in random order, a bed of nine bands took 28 loads before, and takes 9 now (`tests/genotypes/test_bands.py`).

## Exact PCA summed each tile nearly three times

Three keepers share the tiles of one part of the matrix. A keeper gave up on a twin that took over twice as long as its own request for a tile.
But its own request returns at once if a twin has asked for that tile first, so healthy twins all looked late.

The prototype compared with the keeper's slowest tile, so one pause would have made a keeper lenient for good. We compare with the mean time of the tiles that were really summed.
Reading the code showed two more faults. The keeper's own check counted as the twin's lateness, and one pause counted once for each round that waited for it.
In simulated time, with a twin that pauses for one second in five, 300 tiles took 555 to 691 sums before, and take 300 now (`tests/steps/test_twins.py`).

## Measured

Both comparisons ran in turn on 32 virtual EPYC cores, with six workers and new people each round. The host was noisy. These are all runs.

**The two changes alone,** 80a355ab against 3379406d. The uploads do not use the keepers, and PCA's upload is 2 s of its time.

| | before | after |
| --- | --- | --- |
| upload of 66,000 x 60,000, seconds | 6.38, 5.01, 6.68, 6.38 | 5.34, 4.99, 4.87, 4.68 |
| the client's CPU-seconds | 12.0, 8.8, 14.7, 12.7 | 8.2, 7.6, 7.6, 7.2 |
| upload of 33,333 x 175,001, seconds | 9.67, 6.79, 6.42, 6.99 | 7.19, 6.84, 6.87, 6.79 |
| the client's CPU-seconds | 17.5, 10.2, 9.9, 10.7 | 10.9, 10.6, 11.0, 10.5 |
| exact PCA of 20,000, the machine's CPU-seconds | 1,196, 1,523, 1,321 | 883, 1,250, 904, 857 |

Every upload was checked by a product and `kinmul verify`. We had allowed a run too little time for that, so seven of the eight were cut off, one of them before its PCA had ended.
Only two of these PCAs were compared with plink2's, and they agreed.

The longer rows gain nothing in the median: the old code thrashed there in only one run of four. **One PCA of four still took 1,250 CPU-seconds.** We did not count its sums, so we do not know
whether twins gave up on each other or the host was slow. Giving up is still for good, so one stall of over 2 s would explain it. Taking a twin back is the next thing to try.

**Everything since 5be2bace,** at 22c0cab8, in seconds from file to file. Every answer agreed with the peer's.

| | 5be2bace | now | peer |
| --- | --- | --- | --- |
| exact PCA of 20,000 | 60.1, 45.1, 61.1 | 38.5, 50.4, 38.3 | plink2 `approx` 21.3, 17.8, 36.3 |
| the same with `--approx` | 16.3, 15.1, 21.9 | 22.3, 15.9, 15.4 | the same |
| table of 16,000 | 11.0, 10.3, 6.1 | 7.4, 6.6, 9.1 | numpy 25.2, 24.1, 20.6 |
| pairs of 30,000 | 16.8, 15.2, 8.2 | 8.0, 7.5, 10.3 | plink2 66.4, 69.2, 64.5 |
| matrix of 10,000 | 13.0, 13.1, 9.8 | 8.8, 8.5, 10.6 | plink2 15.5, 13.6, 13.1 |
| table of 2,000 | 1.55, 2.15, 1.51 | 1.70, 1.68, 1.87 | numpy 0.67, 0.71, 0.66 |
| the 379 real people | 1.04, 1.35, 1.15 | 1.07, 1.06, 1.40 | plink2 0.07, 0.15, 0.08 |
| quality control of 30,000 | 1.08, 0.95, 1.75 | 1.03, 0.98, 1.14 | plink2 0.55, 0.59, 0.69 |

Only PCA's gain is real. The other rows lie within the noise, and the comparison favours the new version: the peers ran only in the old version's turns, between its cases.
In its quiet run the old version made the small table about 0.15 s sooner, which should be timed again.

## What is left

Exact PCA takes 0.64 of its former time in the median, and the aim is half. It keeps about 22 of the 32 cores busy. The earlier profile of the prototype gave the kernel 44% of what remains,
and numpy, the search and the checks 38%. An upload still costs the client over 7 CPU-seconds a gigabyte, where the floor for all roles together is 3.3.
