# The draft: saving a table while its job runs

## The problem

For two beds of 40,000 x 60,000, the upload, the job and the download ran in turn: 3.3, 7.1 and 7.1 s in a folder in memory, and the download took 17.5 s on a slow disk.
Only a promise kept them apart, that nothing is readable before the job is done. A band of 2,048 rows of that table has 328 MB, which was too much for the writer of bands. So
each tile was mapped by itself, at over 2 CPU-seconds a gigabyte. And a download that was killed at 92% began again, beside a stale copy of the table's full size.

## The design

- **The job's report lists its committed tiles,** if the client asks. So the loop that waits for the job is also the one that fetches, and there is no further thread or route.
  An earlier coordinator ignores the question. A table of under 16 million entries is not asked about, and takes the same calls as before.
- **An early listing is an ordinary one** with a flag. It has the same test of access and the same entry in the audit log.
- **Whatever goes wrong early is left for later.** The client neither waits for such a tile nor reports it. A late early read does not have its segment computed again, since that would end the running job's epoch.
- **The done job's digests decide.** Each block that came early is held against them, and is fetched again if they differ.
- **A seal for each block** lets the next command resume (`client/export/seals.py`). Nothing is synced for it.
- **Each command has a folder of its own, with a lock in it.** The next command takes over a draft whose lock is free. A draft from another machine is copied and not
  moved, because on some network filesystems a lock binds only one machine, and its writer may still be alive.
- **A .npy on a disk is written in whole bands of rows,** and in memory or as .zarr tile by tile. So the scheduler now finishes a large region's rows from the top down.
  It still begins with a square, over a third of the rows, so that the first inputs to arrive give much work.

## How to write a tile into a .npy

Tiles of 1,024² in random order into 655 MB, on a busy machine, one run each. CPU-seconds a gigabyte, without the sync.

| | in memory | ext4 |
| --- | --- | --- |
| a map for each tile, as before | 2.2 | 2.4 |
| `pwrite` for each of a tile's rows | 1.5, and four threads were no faster than one | 1.1, likewise |
| one map, with a fault for each page | 1.3 | 1.6 |
| one map, populated ahead | 0.9 (chosen) | 0.5 |
| one map, with huge pages | 1.2 | 0.24 (chosen for bands of over 256 MB) |

With the whole writer, two runs each, buffers with `O_DIRECT` saved 1.0 GB in 0.85 and 0.94 s, and maps in 0.98 and 0.75 s. So on this kernel one writer would do.
We kept the buffers for ordinary tables, because network filesystems are known to be slow with maps, and because a write to a full disk gives an error where a map may give SIGBUS. We had no such filesystem to measure.

## What each change gains

**No quiet machine was free, so these are single runs on 32 cores with a load of 50 to 120,** with other changes of that day. They are not in turn with the old version. Two beds of 40,000 x 60,000,
six workers, and each answer passed Freivalds' test. The figure that the draft decides is the last one, the seconds from the job's end to the command's exit.

| to | upload | job | after the job |
| --- | --- | --- | --- |
| 5be2bace on a quiet machine, a .npy in memory | 3.3 | 7.1 | 7.1 |
| a .npy in memory, five runs | 4.9 to 11.4 | 10.1 to 27.0 | 0.61, 0.73, 1.22, 1.28, 1.70 |
| a .npy on the disk, three runs | 3.5 to 11.5 | 6.4 to 21.8 | 2.99, 3.41, 4.71 |
| in memory, with early fetching switched off | 4.1 | 14.7 | 11.9 |
| on the disk, with the scheduler's old order | 6.2 | 17.3 | 7.47 |
| A·Aᵀ to a .npy on the disk | 2.6 | 5.3 | 3.46 |

A slow job gives the client more time, so the tails in memory would be longer on a quiet machine, if the client did not also get faster there.
`kinmul fetch` of the done job, which has only the new writer's gain, took 4.6 and 6.2 s in memory and 3.6 s on the disk, before the hashing was mended (see below).

The best whole run on the disk took 12.8 s, and wrote 14.9 GB. That disk wrote up to 2 GB/s, so the bytes need 7.5 s, and **the aim of 1.3 times that was missed,** at 1.7. Traces show two causes. Nothing of the table is written during
the upload and the first half of the job, because no band of rows is whole before then. And one late segment holds back all the bands that it crosses: in one run, half of the bands were written after the job's end.

The command took 18 to 26 CPU-seconds, with its upload. Saving a gigabyte costs it about 1.6 on a disk and 2.7 in memory, where we estimate the floors at 0.7 and 1.3. The rest is the seals, two copies of the stored bytes, and
in memory the page tables, which a plain `write` would spare but which let all cores write at once.

A download of 144 MB that was killed at 91% moved 52% again, where it moved all before. A kill loses the bundles under way and the bands that are still in buffers. That is a fixed amount, and here it was half of the table.

## What failed, and wrong guesses

- **Resuming without any record.** The first design compressed each block of the draft again, and compared that with the tile's digest. It cost an uninterrupted download nothing. But kinmul now has two
  compressors that give different bytes, so a client without the compiled one could never have resumed. The seals cost 0.3 to 0.4 CPU-seconds a gigabyte, for gathering and hashing each block.
- **A seal without the table's orientation** would have accepted the diagonal blocks of A·Bᵀ for B·Aᵀ, since both have the same tiles. A test holds that.
- **Hashing in parts of 512 kB,** to stay in the cache. Each part hands over the interpreter's lock twice. Under a load of over 100, saving 1.6 GB in memory took 3.7 to 4.5 s with 26,000 to 53,000
  context switches. With parts of 4 MB it took 1.6 to 1.8 s with 6,500. Populating a band in parts of 8 MB, by itself, showed no gain.
- **Finishing every region by rows.** In the simulator, a job of 5,000² on 600 workers then took over 1.25 times as long when one worker stalled. Regions of under 32 stripes keep the square.
- **Keeping early tiles in scratch files** until their band is whole was considered, and not built. It would hide the link's time but not the disk's, and the order of the rows hides both.

## What a testing model found

Each has a test in `tests/client/test_drafts.py`.

- **A Zarr draft that lost chunks while its job ran got its name,** and those entries read as -1. The draft now lives as long as the job, in folders that may be cleaned. It is now checked for absent
  and empty chunks before it is named. Bytes that another program changes in a live draft are still not noticed, since that would take a second reading of every download.
- **A user's own folder was removed** if its name began with `NAME.partial-` and it had a file named `lock`. The lock is now named `kinmul.lock`.
- **A .npy in memory held a file descriptor for each band,** so under the usual limit a table of over a thousand bands could not be saved. Those bands now share one mapping.
- **A tile of A·Aᵀ that an outage dropped between its arrival and its writing** filled only one of its two places, and the download ended in an assertion.
- A link that led nowhere made the saving of a .zarr fail at its very end, also in earlier versions.

`frames.c` agreed with Blosc on 3,776 frames that it wrote and 25,344 reads. Of 122,472 damaged frames it accepted none that Blosc refuses or reads differently.
