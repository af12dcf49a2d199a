# Writing lists and matrices in bounded memory

**The problem.** A testing model fetched a thresholded table of 37 million entries, and the client took 1,386 MiB, or 39 bytes an entry. One per cent of
200,000 x 200,000 would have needed 15 GB. Each text format had a way of its own to put its lines in order, and none was bounded:

| format | what it held |
| --- | --- |
| a thresholded table | all entries, three times |
| `.kin0` | four million pairs. A longer list came out in sorted runs, whose order depended on how the job's tasks had been cut |
| `.grm.sp`, `.grm.mtx` | one band of tiles, or everything if the stored bytes were under 16 MiB, which can expand 200-fold |
| GEMMA's `.grm.txt` | two bands of tiles, which is 3.3 GB at 100,000 samples |

Besides, up to twelve expanded tiles were on their way at once, and a tile of 4,096² pairs can have 470 MB.

**The options.**

- *Read band by band, as the sparse matrix did.* It needs no scratch file. But a band grows with the cohort, a symmetric table's tiles would be fetched twice, and
  asking for tiles by number is slow where nearly all are empty.
- *A database or dataframe library that sorts on disk.* It would be a large new dependency of the client for 100 lines of numpy. We did not time one.
- *An external sort (chosen, `client/export/sorting.py`).* Runs of 8 MiB are sorted on several threads and written to a file without a name, beside the output.
  `TMPDIR` was rejected, since it is often memory. Every 4 kB of a run leaves its first row in memory, and those rows cut the answer into ranges of about a run each.
  A range is read from all runs and sorted again, which is quick because numpy's stable sort merges what is sorted already. An answer of one run never touches the disk.
  GEMMA's square uses the same code, with one row of one tile as a record. A long tile is now expanded into records 2 MiB at a time.

**Measured** from tiles in memory to a file in memory, on eight cores of a machine at a load of 65, so only CPU and memory say much. Two runs each, in turn, with tiles of 2,048².
The first run of the new code still copied runs that were in order already, and its figures are in brackets.

| answer | CPU-seconds before | after | MiB before | after | same bytes |
| --- | --- | --- | --- | --- | --- |
| 36 million entries | 5.4, 6.0 | (5.3), 5.2 | 1,490 | 358 | yes |
| 1 million entries | 0.19, 0.27 | (0.23), 0.32 | 78 | 100 | yes |
| 18 million pairs | 8.4, 9.5 | (7.6), 8.2 | 957 | 315 | the same lines, now in order |
| 3.6 million pairs | 2.0, 2.0 | (1.7), 1.5 | 343 | 212 | yes |
| `.grm.sp` of 18 million | 4.1, 4.3 | (4.4), 3.9 | 827 | 347 | yes |
| the same from a whole matrix | 6.0, 6.5 | (6.5), 5.8 | 1,114 | 1,018 | yes |
| GEMMA, 8,000 samples | 4.3, 4.2 | (6.3), 5.5 | 666 | 421 | yes |

GEMMA's format costs 30% more CPU, on threads beside those that format the numbers. Its wall time was 2.6 s against 2.8. What a whole matrix takes is its dense tiles, ten at a time.
The pairs gain from a review that counts degrees by number and no longer by name.

From a running service, `kinmul fetch` of 37 million entries took 55 MiB more than of 10 million, where it had taken 986 more.

**What it costs.** The first line is written only when the last tile has come, so on a slow link formatting no longer hides behind the download. The scratch file has 12 bytes for an entry of a table,
20 for one of a matrix, and 28 to 36 for a pair. With k runs there are k² reads, which stay cheaper than the text up to about ten billion entries, by estimate.

**The unrelated set** must see its whole graph, but held it as Python's sets, twice, beside a heap that grew with the pairs. Each sample's relatives are now an array, and the greedy rules only count.
With 449,000 related pairs among 1,500 samples, that takes 10 bytes a pair instead of 224, and 0.8 s instead of 3.1. With 70,000 pairs in small families it takes 1.0 s instead of 0.8.
On 6,000 random graphs, with preferred samples and exchanges, both versions chose the same sets.
