# The third design beside the second, until the answer is read

**The question.** Segments, gateways, witnesses, the folder store, the kernel and the screens each have an entry with their own gain. What does a user gain from all of them, and where is the wait now?

**Method.** 9484253 and the named commit ran alternately, three times each, on one rented machine of 32 cores with AVX2 and no AVX-512. Each run started a cluster of six workers, and drew new
genotypes of common variants at 60,000 markers. Warm jobs are those of `benchmarks/until_read.py`, and each figure is one run's median. The machine's host was crowded at times, so single runs differ by up to half.

| seconds | 9484253 | new | commit | aim on AVX2 |
| --- | --- | --- | --- | --- |
| 16,000², warm | 5.31, 5.32, 4.06 | 2.96, 3.03, 4.20 | 2dfe227 | 1.4 times: met by the medians (1.75), missed by the third pair |
| the same, uncoded | 4.23, 4.51, 3.67 | 2.48, 2.64, 3.45 | 2dfe227 | |
| the cluster's CPU for the coded one | 128, 133, 113 | 73, 74, 82 | 2dfe227 | |
| kinship of 50,000 with 1% missing, warm | over the time limit, 57.5, 57.2 | 14.0, 12.2, 12.1 | 05b9cc6 | 2.7 times: met (4.7; worst 4.1) |
| 16,000², two bed files to a .npy | 49.9, 50.3, 51.8 | 31.6, 29.0, 25.9 | 2414d06 | |
| numpy beside those | 72.6, 34.7, 34.6 | 52.9, 32.8, 37.3 | | 3 times numpy: **missed** (1.1 to 1.7) |
| 2,000², warm | 0.53, 0.59, 0.66 | 0.47, 0.80, 0.69 | c588650 | no slower: **not shown** |
| the same, uncoded | 0.30, 0.64, 0.46 | 0.27, 0.34, 0.62 | c588650 | |
| the same, coded, with the store frozen | not read in 15 | 0.70, 0.43, 0.47 | c588650 | within 0.25 of healthy: met by the medians. The worst job took 1.07 |
| 200 x 50,000, warm | 0.76, 1.44, 1.62 | 1.12, 1.07, 0.98 | c588650 | |
| tiny jobs a second | 30, 16, 13 | 24, 13, 20 | c588650 | 200: **missed** |

c588650 lacks the new kernel. 2dfe227 was rebased, and is in the history as "Rank a job by all that its tiles cost". The old version's first kinship run, with its set-up and warming, was stopped at 230 s while the host was crowded.

**What it says.**

- The arithmetic gained what it should. But from file to file it is now 3 s of 29. Uploading takes 11 to 13 s, and is the next thing to mend.
- Tiny jobs gained nothing. We had expected witnesses and fewer syncs to show here. Their path has not been profiled since.
- The code still costs 15 to 22% over not coding when nobody is slow. The new kernel sped up raw tiles twofold and the spares' products hardly at all, so a parity now costs about four tiles.
  The simulator still assumes two. At four, four of its tests would fail, among them the limit of 1.25 times for a stalled worker.
- Nothing here was run on more than one machine.

## With uploads through gateways, bundles and direct calls

The same method, at c9cc4c3, on a quieter host. `benchmarks/file_to_file.py` made the first three lines, and `until_read.py` the others.

| | 9484253 | c9cc4c3 | aim on AVX2 |
| --- | --- | --- | --- |
| 16,000², two bed files to a .npy, seconds | 24.3, 23.9, 24.0 | 7.6, 7.6, 7.2 | |
| of that, until accepted | 13.4, 12.0, 12.8 | 2.7, 2.7, 2.4 | |
| numpy beside those | 23.9, 23.6, 23.5 | 21.8, 22.1, 21.9 | 3 times numpy: **just missed** (2.87, 2.91, 3.04) |
| 60,000² x 512 above a threshold, warm, until read | 12.4, 13.4, 12.1 | 4.3, 5.0, 4.7 | 8 times, at 200,000²: **missed** (2.7, at this smaller size) |
| tiny jobs a second, default settings | 28, 26, 27 | 44, 41, 42 | 200: **missed** |

The cold job is now half of the command's time. The two fixes for [narrow jobs](tasks-of-many-tiles.md#narrow-jobs) were never raced by themselves on real workers, and the ratio here is no better than the 2.8 that 200,000² showed without them. So their gain is shown only in the simulator.

## A frozen store, and huge tables

Taken again with parity in idle time, deputies and IDs in blocks, at 556a15b8 or within an hour's commits of it. The 32-core Xeon was shared, at a load of 20 to 80. Seconds until read: median and worst.

| | | aim |
| --- | --- | --- |
| `until_read small`: 2,000² x 60,000, healthy; two series of seven jobs | 0.188, 0.318; 0.172, 0.175 | |
| `until_read frozen-store`: the same with the whole store frozen; two series of eight, in turn with those | 0.170, 0.277; 0.142, 0.158 | within 0.25 of healthy: met |
| `huge_tables`, five reads each: a first block of 200,000² | 0.036, 0.053 | 0.1: met |
| a first block of 2,000,000², which has 1.9 million tiles | 0.071, 0.092 | 0.1: met |
| a sparse answer of 5.4 MB, of 200,000² | 0.137, 0.198 | 0.5: met |
| one of 8.9 MB, of 2,000,000²; two series | 0.51, 0.56; 0.84, 1.02 | 0.5: **missed** |
| that answer as a .kin0, with its IDs | 2.9, 3.3; 8.2, 11.4 | |

The store was the bundled folder. The huge tables are forged in the ledger, and not computed. The last two rows' second series ran at the highest load.
