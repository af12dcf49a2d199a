# The client holds a few chunks, whatever the size

The numbers of threads have since changed: see [uploads and downloads](uploads-and-downloads.md).

**The problem.** A cohort is up to 48 GB as int32 and a table 160 GB, and the client runs on a laptop or a login node. The goal
was to upload a 200,000 x 60,000 bed file in under 1 GB.

**The choice.** One loop serves uploads, reads, downloads and `verify`: eight threads, at most 24 results ahead of the
consumer, in order. Threads and not asyncio, because the callers are notebooks and scripts with their own loops or none, and
packing, hashing and Blosc all release the interpreter's lock. Other numbers of threads were not tried.

**Measured**, one run each, on a machine with a load average near 300, so the seconds are upper bounds:

| command | size | seconds | peak resident |
| --- | --- | --- | --- |
| `upload` (`python -m benchmarks.upload_memory`) | 200,000 x 60,000 bed, 3 GB | 61, of which 25 sending and confirming | 314 MB |
| `fetch` to .npy | 16,000², 1 GB | 4.5 | 319 MB |
| `fetch` to .zarr | the same, 304 MB | 2.8 | 145 MB |
| `verify` of the .npy; of the .zarr | the same, 1,000 markers | 2.5; 3.3 | 310 MB; 362 MB |

**Resuming an upload** needs the same key on the second run. A key made from the file's name, size and time needs no state, but
two uploads of one file would then be one cohort, deleted together, and a file changed in place could be taken for the old one.
So the key is random, and lies in a locked note under `~/.cache/kinmul` only while the upload is unfinished. Nothing rests on the
note being right: chunks that are skipped are still hashed, and the workers compare. The first version sent again only the chunks
that were absent or left by an earlier run, and so gave up on one that the store had spoilt in this run.

"Nothing rests on the note" was not quite true either. The interrupted run's completion can still be at work in the service and win, and the second
run was then given that cohort, whatever it held and whoever it was shared with ([bugs](bugs.md)). Dropping the note before completing would
have closed that too, but an outage at that step would then cost the whole upload. So the note is per labels, name and sharing, and the client
compares content hashes at the end.

**Saved tables.** A .zarr download writes the stored chunks as they are, recompressing only the mirrored or transposed ones. Plain
Zarr reads a lost file as the fill value, so that is -1, which no product of genotypes can be. The lazy view for xarray has no
such gap: it raises.

**`verify`** uses one set of random vectors for the whole table, as the test is linear. A set for each band would also say
*where* a table is wrong, but at full size their sums take about 1 GB a side, and the remedy is to fetch it again either way.

**Starting the command** cost 1.7 s of CPU, of which 1.0 s was OpenBLAS's idle threads spinning on 32 cores. With one BLAS thread it
is 0.7 s.
