# What the fixes of 0.3.1 cost the main job

The fixes changed how files are read, how markers are matched, and how a table is downloaded. So we timed 359f8457 and fe696e30 in turn, three times each after a warm-up, on an idle machine of 32 EPYC cores.
`OPENBLAS_CORETYPE` and `OPENBLAS_L2_SIZE` were unset, the sizes were new, and every answer was checked. The benchmarks were `interfaces` and `file_to_file`, at 45,000 markers, and 60,000 for the last row.

| seconds | 0.3.0 | 0.3.1 |
| --- | --- | --- |
| a table of 1,500², by the command | 1.61, 1.34, 1.46 | 1.41, 1.44, 1.56 |
| in Python | 2.30, 1.78, 1.55 | 1.56, 1.59, 1.58 |
| over HTTP | 0.83, 0.79, 0.78 | 0.87, 0.74, 0.74 |
| a table of 13,000², by the command | 4.44, 4.22, 4.39 | 4.59, 4.23, 4.58 |
| in Python | 4.68, 4.65, 4.65 | 5.26, 4.61, 5.09 |
| over HTTP | 3.75, 3.75, 3.52 | 3.69, 3.82, 4.09 |
| the README's 379 people | 1.25, 1.33, 1.29 | 1.30, 1.30, 1.28 |
| related pairs of 9,000 | 2.42, 2.26, 2.23 | 1.91, 2.11, 2.21 |
| their matrix | 7.98, 6.72, 6.91 | 6.93, 7.82, 7.08 |
| their PCA | 9.60, 9.95, 9.84 | 9.18, 10.50, 10.04 |
| **a table of 24,000², with all files in memory** | 8.45, 8.51, 8.74 | 8.97, 9.38, 9.35 |

**The last row is 10% slower in the median,** and no runs overlap. A part of that is the [hashing of input files in memory](a-file-that-changes-through-a-map.md). On a second machine, with and without only that,
the job took 9.07, 8.68 and 8.36 s against 8.72, 8.40 and 8.19, and its sending 2.64, 2.65 and 2.54 s against 2.51, 2.22 and 2.19. So the hashing costs about 0.3 s of the 0.8.
The rest has no measured cause. It may be noise, since the same code took 8.4 to 9.1 s on that machine. The hashing stays, since without it an upload can be a mixture of two files.
It has since become cheaper, and [six further runs of each version](the-clients-link.md#one-machine) were level.

The medians of the table of 13,000² are 2 to 9% slower, and there the runs overlap.

## After the work on the pool

359f8457 and 303be28d ran in the same way, at 52,000 markers and new sizes. [The pool](where-the-time-goes.md#the-third-series) has its own figures.

| seconds | 0.3.0 | 0.3.1 |
| --- | --- | --- |
| **a table of 1,700², by the command** | 1.49, 1.41, 1.39 | 1.60, 1.46, 1.61 |
| in Python | 1.58, 1.92, 1.46 | 1.64, 1.66, 1.70 |
| **over HTTP** | 0.80, 0.86, 0.74 | 0.86, 0.91, 1.03 |
| a table of 15,000², by the command | 4.90, 4.83, 4.73 | 4.83, 5.47, 4.63 |
| in Python | 5.44, 5.19, 5.21 | 5.49, 5.70, 5.19 |
| over HTTP | 4.46, 4.69, 3.92 | 4.20, 4.56, 4.16 |
| related pairs of 11,000 | 3.04, 2.61, 2.94 | 2.99, 3.05, 2.53 |

**The small table is 0.1 to 0.2 s slower in the median,** and 0.3.1 lost all three pairs of runs by the command and over HTTP. Most of that lies in the sending. We have not found the cause. The larger jobs overlap.

**Not timed:** downloads beside uploads, which no longer give way to them.

Other fixes cost more, off the main job's path: [VanRaden's matrix with missing calls](arrays-that-differ.md), [finer rounding](semi-definite-matrices.md), and [the rewriting of the ledger's jobs](bugs/N2954-a-deleted-jobs-weights-stay-on-the-disk.md).
