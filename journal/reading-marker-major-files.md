# Reading files that are stored marker by marker

Chunks hold samples, but bed, pgen, VCF and VCF Zarr hold markers. At 60,000 markers a chunk is 128 samples, which in a
bed file is 32 bytes from each of 60,000 rows. Upload time counts in every job's turnaround, and the largest cohort
must upload in under 1 GB.

All figures are from a busy 32-core machine with the file in the page cache, so trust CPU time over wall time.

| 16,000 x 60,000 bed to packed chunks | CPU |
| --- | --- |
| bed-reader, a chunk at a time, then packing | 7.9 s (1.01 s measured for 2,048 samples) |
| bed-reader, 2,048 samples at a time (123 MB of bytes), then packing | 3.7 s (0.47 s for 2,048) |
| one pass, transposing two-bit codes into a scratch file; labels included | 1.1 s |

bed-reader widens each call to a byte and visits every marker again for each window of samples. Windows would also have
served bed alone: a VCF cannot be read by sample at all. So one mechanism serves every format (`genotypes/tiles.py`).
The file is read once, in slabs of 8 MB. Each is transposed while still packed (two rounds of masked swaps on 64-bit words,
then a transposition of bytes) and appended to a scratch file. A chunk is then one read from each tile. bed-reader stays in the
tests, as the independent writer and reader.

| 200,000 x 60,000, without the upload | the pass | all chunks, one thread | peak resident |
| --- | --- | --- | --- |
| slabs of 8 MB (chosen) | 11.3 s | 5.8 s | 157 MB |
| slabs of 32 MB | 14.0 s | 3.7 s | 430 MB |

The price is scratch disk as large as a bed file, and that sending cannot begin until the pass ends. In return a
damaged file, a multi-allelic site or a mismatch between two cohorts is refused before a byte is sent. Mapping the bed file was not
tried: mapped pages count as resident, and a file that shrinks kills the process.

The scratch file goes to /var/tmp because /tmp is memory on many systems, and has no name because genotypes are
personal data. The same transposition reorders markers for `--align`: 0.5 s more for 16,000 x 60,000, after 0.6 s to match the labels.
A Fortran-ordered .npy, which is what saving bed-reader's output gives, takes this path too.

The other formats, for 379 x 54,051, with the start of their process: pgen 0.33 s, VCF Zarr 1.0 s, BCF 2.1 s, VCF 3.2 s,
against bed's 0.15 s. Files split by chromosome are read one after another; reading VCFs side by side is the obvious
next gain.
