# Markers in spans

## The problem

A task held its rows whole. At 5,000,000 markers a row is 1.25 MB, a band's sketch 200 MB, and a matrix's terms over 1 GB. An eight-core worker with the default memory has 94 MB for a product, and 60 for a check.
So such jobs were refused, and at 700,000 markers their tiles were too small for the kernel.

## The options

Only the last was built.

| | why not |
| --- | --- |
| spans as tasks of their own | partial sums would travel, be stored and be checked, and the scheduler would gain a dimension |
| chunks that are cut by markers | another stored format, and other hashes |
| mapping the cached files | a disk's error kills the worker, and its resident memory no longer says what it uses |
| **a loop over spans within the task, reading from the disk cache** | chosen. Replies have the same bytes, so nothing outside the worker and the planner knows |

Products, parity, counts and recounts are sums over markers. So is Freivalds' sᵀ·C·r: the checker draws its weights, adds up what that must be span by span, and keeps ten numbers for each product.
The price is that no sketch serves a second tile. A span has 65,792 markers, an odd number of cache lines.

A digest covers a whole chunk, and the machines of `kinmul up` share their cached files. Unchecked, a rotten file could give maker and checker the same wrong rows. So each span of each row gets a checksum
when its chunk is hashed. One C call reads a band's files, since Python would give up its lock three times for each.

## Measured

| 512² x 1,000,000 on one core of a very busy Xeon without AMX, ms | whole | in spans |
| --- | --- | --- |
| a raw tile | 853 to 868 | 799 to 870 |
| a parity | 2,070 to 2,090 | 1,940 to 2,080 |
| a check that sketches both bands | 316 to 366 | 370 to 420 |

We had expected a third more for the reading. It shows in a profile, but the kernel then finds its rows in the cache.

`benchmarks/genomes.py`: 2,000 x 5,000,000 on four eight-core workers of 2 GiB, on 32 idle AVX2 cores. One run each.

| seconds (the tasks' CPU) | a checksum for each row from Python | from C |
| --- | --- | --- |
| the table, cold | 41 (186) | 29 (123) |
| kinship | 28 (156) | 42 (148) |

So only about four cores were busy, and 6 to 29 of the 36 tiles were repeated as late. We blamed the interpreter's lock, and moving the checksums to C saved CPU but no time.
The planner had chosen tiles of 128² or 256² to fill the threads, but a task waits for each of its 76 spans whatever its size. Split tiles now have about 512² if they fit. For 1,000 samples on the busy Xeon,
the cold table went from 21 s and 56 of CPU to 9.8 and 16, with no repeats. At 2,000 it took 21 s (53) and kinship 17 (70), within 520 MB. Why a span waits so long is not known.
A worker's peak was 1,756 MB, with the upload and the counting of markers; the jobs alone took 420 at half the samples. The relationship matrix was right at 1,000 samples, for 450 CPU seconds. At 2,000 both runs were cut off before it ended.

## Memory by the kind of task

Tiles were sized so that every thread could make a parity or decode at once, with all the tile's rows. Now every thread must have room for a raw tile or a check, which recounts a few chunks at a time, and a
rarer task takes the turns of several. For a million at 175,000 markers on eight-core workers, tiles grew from 256² to 512². And two workers of 70 MB beside four of 2 GiB no longer shape the plan, which had
49,141 tiles where 210 would do.

## Left

A sparse matrix's screen still needs whole rows. Over a million markers such a matrix is computed in full. A coordinator takes 4 s and 1.1 GB to round the terms of 5,000,000.
