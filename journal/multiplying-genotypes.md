# Multiplying genotypes by genotypes

**The problem.** Under the default code most workers multiply raw blocks, so raw x raw is most of all the CPU. numpy's
float32 does 71 G multiply-adds a second on one core, and 34 G once unpacking is counted. The goal was 85% of MKL's int8 rate.
But a genotype has three values and is usually 0, while a byte product pays for 256.

All figures are from one core of a Xeon (Emerald Rapids; this machine does not offer AMX) whose other cores, and probably this
core's twin thread, were busy. Rates moved by a factor of two within minutes, so everything was timed in turns with a yardstick.
Trust the ratios.

## A library, or our own

| | G/s at 1,000 x 1,000 x 60,000 | installed | runs on |
| --- | --- | --- | --- |
| MKL 2026.3 int8, bytes already unpacked | 311 | 1,010 MB | x86; its byte x byte saturates without VNNI |
| MKL int16 | 156 | | |
| our bytes, with unpacking and the encoding of 4 x 4 blocks | 263 | 0.1 MB | x86 with a C compiler, else numpy takes over |
| our raw x raw, with unpacking | 1,228 | | |

A library also needs its operands as bytes in memory, which is a pass of our own anyway. So: about 1,200 lines of C, written once
and compiled for two vector widths. It is a plain shared library loaded by ctypes, so it needs no Python headers and releases the GIL.

## Round one: spend the spare bits

`experiments/genotype_products/race.c` has the inner loop of each design with no packing, so these are ceilings. The unit is the
plain VNNI byte loop beside it; the two figures are two runs, the second with three more copies running.

| design | x bytes | |
| --- | --- | --- |
| two genotypes in a byte | 1.19, 1.50 | the fields must be moved out after every 7 steps |
| **two in each 16-bit word, on both sides** | **1.85, 1.81** | one multiplication makes four products in 7-bit fields, moved out every 31 steps |
| bit planes and popcount | 1.43, 1.56 | six operations for 512 products |
| `vpermb` tables of three markers | 1.43, 1.22 | before building any table |
| Four Russians, tables in memory, best of six shapes | 1.92, 2.08 | on realistic frequencies; that shape gives 1.13, 1.39 on uniform values |

Strassen was not built. Three levels could save a third at best, and each level doubles the operands' range, which the
word's fields need. Four in a word (`QUADS`) was built, and reaches 1.5 to 1.6 times MKL with packing, whatever the data.

## Round two: skip the zeros

The clue was that the largest Four Russians tables did best, and only on realistic data: nearly all look-ups hit the few entries
that are mostly zeros. With minor allele frequencies log-uniform from 0.01 to 0.5 the mean dosage is 0.25. So (`LISTS`):

- turn 256 rows of one side into one 64-byte vector a marker, still two bits a genotype;
- list, for each row of the other side, its markers, once for a 1 and twice for a 2;
- add the listed vectors with carry-save adders, two logic operations a vector.

One load then stands for 256 / 0.25 = 1,024 multiply-adds, against 64 for a VNNI instruction. Nothing can overflow, since the counters
have as many binary digits as the markers need. "Called" is taken as 1 − missing, and the centred lens as −1 + dosage, so kinship's
products are sparse too.

| tried | x QUADS, at 2,000² x 30,000 and 1,000² x 60,000 | |
| --- | --- | --- |
| two vectors for each list entry, slabs of 3,840 markers | 1.97, 1.84 | we expected fewer index loads to win |
| one vector, slabs of 7,936 | 2.15, 1.94 | simpler, too |
| slabs of 2,048 | 2.23, 2.28 | probably because the commonest markers stay in L1 |
| slabs of 1,024 | 1.71, 2.21 | the counters are loaded and stored too often |
| slabs of 2,048, lists made by `vpcompressw` | **2.49, 2.51** | making lists fell from 23% of the time to 14% |

What is left at 1,000²: adding 72% (about 1.5 cycles a vector, near what L2 delivers), lists 14%, tables 9%, storing 4%.

Its time grows with the density, so each call looks at four rows and takes `QUADS` when that is cheaper. Both are exact for any
data, and the tests force each on all of it. A cohort that counts major alleles gets `QUADS`; flipping such markers was not done.
[A later entry](real-genotypes-and-spares.md) replaces this paragraph.

## Round three: waiting for memory

In a real job the rows are in no cache, and a slab takes a few hundred bytes from each of a thousand pages. On an EPYC with AVX2, with all 32 cores
multiplying rows that were not in their caches, in G/s a core:

| rows x rows | before | slabs of 1,024 markers | **and the next table's rows asked for meanwhile** | the same, slabs of 512 |
| --- | --- | --- | --- | --- |
| 1,024 x 1,024 | 362 | 404 | 378 | 370 |
| 2,048 x 384 | 371 | 404 | 406 | 371 |
| 1,024 x 384 | 350 | 378 | 378 | 360 |
| 1,024 x 77 | 273 | 291 | 294 | 272 |

That is the quiet run, where the shorter slab is the whole gain: its table just fits the L1 cache. In two runs with a contended host, asking early gave another
4 to 8% on most shapes, and in a third, badly contended, neither change showed. AVX-512 keeps its slabs of 2,048, and gains 5 to 10% on narrow shapes from asking early (and loses 4% at 1,024²).

Not built: tables of one bit a genotype, with the rare 2s in a second, transposed product. By our count it saves a third of the adding, but needs lists
of the tall side too, which leaves about a tenth on the shapes that the default code multiplies.

## Result

These are from before round three.

`python -m benchmarks.kernel --mkl ...`, medians of five turns. MKL is not charged for unpacking.

| rows x rows, 60,000 markers | G/s | x MKL int8 (worst turn) | uniform values | AVX2, both held to it |
| --- | --- | --- | --- | --- |
| 2,000 x 2,000 | 1,310 | 4.04 (3.36) | 498, 1.57x | 514, 6.9x; uniform 226, 2.8x |
| 4,000 x 500 | 1,264 | 4.24 (4.08) | | |
| 100 x 4,000 | 798 | 3.40 (3.12) | | |
| 1,000 x 77 | 727 | 5.20 (4.92) | 323, 2.32x | 375, 6.0x |
| 128 x 128 | 381 | 1.69 (1.40) | 341, 1.48x | |
| 2,000 x 2,000, 2,000 markers | 519 | 1.75 (1.51) | | |
| 1,000 x 1,000, 200,000 markers | 1,299 | 4.20 (4.04) | | |

Made no difference in `QUADS`: 2 to 8 panels in L2 (±3%), and prefetching the left lines. Prefetching the right panel gave up to 7%.

**The catch.** Coded shares are dense and wide, so they gain nothing from either idea, and the uncoded yardstick gains from both.
The coding tax is now much larger than when bytes were the unit: see [the price of coded products](the-price-of-coded-products.md).
