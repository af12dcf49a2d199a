# Quality control

## The problem

On 21,000 simulated people of three ancestries, ten contaminated samples made about 89,000 of 104,795 related pairs, and kinmul said nothing. A geneticist had to leave for plink2 before the first step.
The aim was plink2's reports, for files and for stored cohorts, at plink2's speed, and the filters that act on them.

## Equal to plink2 means founders, sexes and an order

The first idea was to count every sample as a diploid founder, as `--maf` does, and to say so. But a `.fam` with parents or a file with X would then give other numbers under the same headings. So the lists' sexes and parents are read, as one letter a sample.
These came from running plink2 2.00a3.5 on a made-up cohort, and not from its manual:

- The reports are not made after all filters. `.smiss`, `.vmiss` and `.afreq` come before `--geno`, `.hardy` before `--hwe`, and only `.het` comes last.
- Y counts only in males, also in `.smiss`. A sample of unknown sex has two copies of X in `.afreq`, and takes no part in `.hardy.x`. Without any known sex X is not tested.
- `.het` skips markers at which the founders have one allele, but takes one at which they have no call for a frequency of 1/2.

`--geno` and `--maf` stay as they were, since programs rely on the markers that they keep. `qc` notes when that differs from plink2.
The service gets the pedigree's letters with the labels, under a digest. The sexes are sent only with X or Y, since nothing else needs them.

The tests compare letter for letter. At larger sizes a few last digits differ: 1 of 60,000 P at 21,000 samples, and at a million samples 4 of 10,000 P, and 92 F that lie near 0.

## One new primitive

Counts of each marker existed. What was lacking is, for each sample, its heterozygous and missing calls, and E(HOM), which is a total less the weights of its missing calls. The weights are 30-bit integers, so two machines can agree on a tally byte for byte, and a linear checksum covers the coordinator.
With floats, the sum would have depended on how the markers were divided. The price is an error of about 10⁻⁹ in E(HOM).

A `.bed` lies marker by marker, and the rest of kinmul wants it sample by sample. For a million samples that takes a scratch file as large as the cohort. So `View`, which stored cohorts had in all but name, now also stands for `.bed` files that are counted where they lie.
Other formats went through rows, which is why a `.pgen` is slow here. [It is now counted like a bed](small-commands.md).

The weights of over 750,000 markers did not fit a request's 4 MiB. That was found by reading the limit, not by a test, and the client now halves such a request.

## Speed

Each line is one change, on a busy 32-core Xeon, by the profiler or by a thread's CPU time.

| change | before | after |
| --- | --- | --- |
| lines written in C, and not by `%` on a tuple; a million samples | 2.26 s | 0.45 s |
| the tails of the exact test summed in C. In numpy its threads waited for the interpreter's lock; 60,000 markers | 0.37 s | 0.02 s |
| no HTTP client or request models are imported for files | 0.32 s | 0 |
| missing calls listed in rounds, without a branch for each word | 0.75 GB/s | 1.1 to 1.5 GB/s |
| a row's codes added in vectors, and not by three population counts a word | 2.2 to 3.2 GB/s | 4.7 GB/s |
| a worker is given up to 24 MiB of short rows, and not 2,048; a stored million x 10,000 on 8 cores | 14.1 to 14.8 s | 10.5 to 13.2 s |

Seconds from a `.bed` with 1% missing calls to the five files, over three runs of `python -m benchmarks.qc_against_plink2 SIZE` on eight cores of a busy Xeon:

| samples x markers | the command | Python | plink2 |
| --- | --- | --- | --- |
| 20,000 x 60,000 | 0.9 to 1.1 | 0.5 to 0.8 | 0.5 to 0.6 |
| 100,000 x 60,000 | 1.9 to 2.9 | 1.7 to 2.0 | 2.1 to 2.8 |
| 1,000,000 x 6,000 | 2.2 to 2.6 | 2.0 to 2.5 | 2.5 to 2.6 |

Three earlier runs each, with all 32 cores of a machine under a load of about 30, and before the vector count:

| input | `kinmul qc`, s | plink2, s |
| --- | --- | --- |
| the 21,000 x 60,000 as `.bed` | 1.10 to 1.30 | 0.60 to 0.67 |
| with `--mind`, `--geno`, `--hwe` and `--maf` | 1.37 to 1.54 | 0.60 to 0.63 |
| with 2,320 markers on X | 1.13 to 1.39 | 0.52 to 0.57 |
| as `.pgen` | 1.39 to 1.51 | 0.40 to 0.44 |
| three chromosomes as VCF | 0.89 to 1.03 | 1.46 to 1.68 |
| 1,000,000 x 10,000 as `.bed` | 2.44, 3.28 and 8.69, at 0.32 GB | 3.85 to 4.04, at 3.2 GB |

The 8.69 s took no more CPU than the others. kinmul syncs its files and plink2 does not, and the disk was shared.
Stored, on four workers of two cores, the 21,000 took 2.0 to 3.1 s by the command, 1.6 to 2.5 s in Python, and 1.3 to 1.6 s for the three HTTP requests.

**The floor** is two reads from the system's cache at 3 GB/s a core, the two counts, and 0.25 to 0.35 s to start Python with numpy and Typer, which imports pydantic. That start is over half of plink2's whole time on 20,000 x 60,000, so the command cannot win there.
More threads did not help at that size: the first pass took 0.21 to 0.26 s with 4 to 32, since the labels are handled under the interpreter's lock.
Not built: tallying during the first pass. It would halve the reading of a file that does not fit the cache, but only when no filter and no pedigree changes the weights.

A stored cohort is slower than its file on one machine: two machines check and count every chunk, in two passes, and each marker's counts are made by two separate pieces of code.

## What stands out

A sample was first called too heterozygous if its F lay five robust standard deviations below the median. That named 191, since children of parents from two continents reach F = -0.067. The ten contaminated ones have -0.33 to -0.40, so F must now also be below -0.15. That names exactly those ten, and none of the 379 real Europeans.
Light contamination will not reach it.

For kinship, a fixed number of relatives would name a whole herd. So a sample needs 20, and ten times the median of those who have any. On the raw cohort that names 115, with the ten contaminated ones first (2,666 to 13,678 relatives).
After `--remove`, `--mind` and `--geno`, 15,856 pairs are left, and 28 samples are named with up to 89 relatives. No simulated family has over ten members, so those are KING's false pairs. All 40 duplicates are named.

## What was kept only for old versions

`patience` went, and so did the client's allowances for a service without digests or receipts. Making a derivation's receipts unconditional was a mistake, which the whole suite caught: a program may pass that answer straight on to the completion, which refuses unknown fields.
The rest of the list stays, since stored plans, saved matrices or documented requests need it.

## xarray

`xarray.open_zarr` opens only groups, and a saved table is promised to be a Zarr v3 array. With `zarr.json` saying "array", the plain call cannot work. The folder is now also a v2 group over the same chunks, so the call needs `zarr_format=2`.
A folder that is a v2 array and a v2 group at once might satisfy both plain calls, but it breaks the format and the promise, and was not tried.

## Ten million samples: not reached

Ten million IDs of 17 characters are 240 MB of JSON and about 63 MB compressed, against limits of 128 and 32 MiB. The refusal came after 46 s and the whole upload, without numbers. It now comes after 7 s, which is the reading of the file, at 1.9 GB.
Raising the limits was rejected: every submission reads the labels from the ledger through the coordinator's event loop, and a lookup would fetch all IDs twice. They belong in the store, in pages with a digest each, so that a reader fetches only those that its pairs name.

Views of a stored cohort were not begun. A view's chunks would be made from its parent's on demand, so pinning, deletion, backups, the scrub and quotas must all follow the parent.
