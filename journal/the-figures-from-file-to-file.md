# The figures from file to file

**The problem.** The README timed warm jobs until they were done, on commits that no longer exist. A user starts with files and waits for a file. And nobody could repeat the table with one command.

All runs below were on 32 idle virtual EPYC cores with AVX2, at 60,000 common markers, by [this method](../benchmarks/README.md). Every answer agreed with the peer's.

## The README's table, at 690a6b88

The two versions ran in turn, each round on the same new files. The peer ran once a round, right after the new version. Seconds:

| | 9484253 | 690a6b88 | its median run: sending, computing, saving | peer | peer over new; aim |
| --- | --- | --- | --- | --- | --- |
| 16,000², bed to npy | 17.97, 18.43, 19.07 | 8.40, 6.10, 6.24 | 2.06, 3.12, 1.06 | 24.10, 20.98, 20.58 | 3.4 (first round 2.9); 3 |
| 2,000² | 3.55, 3.86, 3.65 | 2.18, 1.57, 1.45 | 1.15, 0.30, 0.12 | 0.93, 0.61, 0.57 | 0.39; **1 s missed** |
| pairs of 30,000, bed | 38.54, 32.26, 34.51 | 6.87, 7.57, 7.82 | 2.34, 5.09, 0.14 | 65.10, 64.72, 63.85 | 8.5; **10 missed** |
| vcf.gz | 38.02, 32.87, 34.87 | 8.18, 9.60, 8.72 | 3.95, 4.63, 0.14 | 69.91, 76.27, 72.44 | 8.3; 4 |
| 379 real people | 1.86, 1.84, 1.87 | 1.05, 1.09, 0.99 | 0.78, 0.20, 0.07 | 0.09, 0.08, 0.07 | 0.08; **1 s missed** |
| matrix of 10,000 | 13.99, 13.49, 12.90 | 10.66, 7.88, 7.44 | 2.33, 4.63, 0.92 | 15.32, 13.15, 12.90 | 1.7; **2 missed** |
| QC of 30,000 | | 0.88, 1.04, 0.90 | | 0.52, 0.53, 0.51 | 0.58; **2 missed** |
| PCA of 20,000, exact | | 30.88, 31.05, 28.33 | 1.85, 28.45, 0.58 | 19.29, 23.14, 18.50 | 0.62; **5 missed** |
| with `--approx` | | 12.28, 12.75, 12.34 | 1.89, 9.93, 0.51 | the same | 1.6; **5 missed** |
| PC-Relate of 20,000 | | 10.45, 8.51, 8.87 | 3.86, 4.83, 0.18 | 112.22 | 12.7; **20 missed** |

To save time, sgkit ran once, and PC-Relate's three runs had the same files, each on a new service. Its "sending" includes its first job. The real people are the same in every round too.
A first try at PC-Relate ended in the benchmark's own error: it deleted a model that had already gone with its job.

## Our earlier PCA figure flattered us

We had reported over three times plink2's speed, with plink2 at 50 to 76 s. While choosing its threads we saw it keep 24 cores busy with `--threads` of 8 and 16. Debian's build does not limit OpenBLAS, whose threads then fight plink2's own.
Seconds at 10,000 markers, one run each unless more are shown:

| plink2's threads, OpenBLAS's | PCA of 20,000 | matrix of 10,000 |
| --- | --- | --- |
| 8, all | 14.7, 18.4, 20.6 | 5.5, 5.5, 14.3 |
| 16, all | 17.5, 11.2, 11.3 | 5.5, 5.4, 5.2 |
| 32, all | 14.3; two more were cut off | |
| 8, 1 | **4.5** | 6.5 |
| 16, 1 | 4.8 | 5.0 |
| 32, 1 | 5.9 | **3.2** |
| 8, 4 | 10.4 | 9.7 |
| 1, 16 | 9.0 | 9.6 |
| 1, 32 | 10.3 | 8.4 |

So plink2 at its best takes 19 s, and **the earlier entries' ratios to its PCA are about twice too high.** Which BLAS those runs had was not checked. KING uses none, and took 4.7 to 5.5 s on 8 threads and 2.8 on 16, so it gets all cores.
This plink2 is from 2022. We could not install a newer one, which may be faster.

## The code against not coding, and tiny jobs

`benchmarks.stragglers`, 5,000² on 30 one-core workers, until done. Each figure is a run's median of four jobs, or of only two or three with frozen workers.

| seconds | 9484253 | 690a6b88 |
| --- | --- | --- |
| coded, healthy | 0.76, 0.76, 0.77 | 0.44, 0.55, 0.45 |
| uncoded | 0.60, 0.61, 0.60 | 0.40, 0.45, 0.42 |
| coded, two of a group frozen | 0.91, 1.00, 1.04; at worst 1.49 | 0.63, 0.81, 0.72; at worst 0.86 |
| uncoded | 0.60, 0.62, 0.61; at worst 1.26 | 0.57, 0.68, 0.56; at worst 0.83 |
| tiny jobs a second (`until_read tiny`) | 28, 28, 30 | 47, 42, 51 |

The code costs 5 to 21% when nobody is late; the aim is 10. Two stalls cost 1.42 to 1.62 times the healthy time (aim 1.10), and 1.10 to 1.29 times the uncoded one (aim 0.7). Tiny jobs miss 200 a second.

## Each format and interface beside its floor

These are medians of three at 9d5c99cf, **before the native pgen reader and the fewer passes over labels.** They were not timed again on an idle machine.

| `benchmarks.formats`: wall, CPU, the floor's CPU | 500 people | 10,000 |
| --- | --- | --- |
| bed | 0.08, 0.11, 0.001 | 0.19, 0.50, 0.012 |
| pgen | 0.36, 0.47, 0.001 | 0.58, 1.15, 0.009 |
| vcf | 0.16, 0.21, 0.014 | 0.66, 1.70, 0.22 |
| vcf.gz | 0.16, 0.29, 0.081 | 1.08, 3.20, 1.43 |
| bcf | 0.18, 0.28, 0.062 | 0.81, 2.33, 1.06 |
| VCF Zarr | 0.69, 0.85, 0.061 | 0.84, 3.16, 1.04 |
| npy | 0.02, 0.06, 0.002 | 0.16, 0.45, 0.041 |
| an array | 0.02, 0.03, 0.002 | 0.05, 0.21, 0.043 |

| `benchmarks.interfaces`: sending, computing, saving; all | 2,000² | 10,000² |
| --- | --- | --- |
| the command | 1.16, 0.30, 0.14; 1.61 | 1.87, 1.64, 0.61; 4.12 |
| Python | 1.26, 0.27, 0.21; 1.73 | 1.92, 1.69, 0.73; 4.46 |
| HTTP, from packed rows without labels | 0.48, 0.29, 0.12; 0.91 | 1.01, 1.45, 0.49; 2.97 |
| the floor | 0.03, 0.03, 0.01; 0.07 | 0.11, 0.73, 0.19; 1.03 |

**The worst gap is the client's fixed second before a job is accepted.** A plain urllib program is 0.7 to 0.9 s quicker there at both sizes, and reading a bed explains only 0.1 to 0.4 s of that.
The example has since gone from 1.72, 1.46 and 1.36 s to the table's 1.05, though on another machine. Next, VCF and BCF keep only three cores busy.

## What left benchmarks/

Twenty-eight scripts that each answered one past question, or repeated another's race, are deleted, with the results of earlier designs. Commit 9dc0a2ed has them all.
The three ways to start a local service became one. `upload_memory` turned out not to start at all, and is mended.
