# Reading files near their floor

## The problem

From two bed files to a table, the command took 2.5 times as long as numpy, and the kernel had 22% of the CPU. Reading took 54 times its floor. The cause was
less numpy's arithmetic than its number of calls: each one hands over the interpreter's lock, and on a virtual machine a sleeping thread is slow to wake.
htslib also refused sound VCFs over fields that kinmul never uses (N331).

## Each format beside its floor

16,000 x 60,000 common variants, from the file to hashed chunks, with labels and the command's settings for memory. Eight pinned cores of a 32-core machine
whose load was 40 to 80, so **trust the CPU seconds**. Medians of three, 9484253 and this code in turn. All formats gave the same hash.
A floor is the one step that cannot be avoided, timed alone on one thread. Labels and hashing add about 0.15 s that no floor counts.

| input | CPU before | CPU now | floor | now / floor | wall before | wall now |
| --- | --- | --- | --- | --- | --- | --- |
| .bed | 1.33 | 0.65 | 0.04: read, copy | 16 | 1.32 | 0.55 |
| .pgen | 2.89 | 1.39 | 0.31: pgenlib | 4.5 | 3.20 | 1.24 |
| .vcf.gz | 9.51 | 3.79 | 1.87: inflate | 2.0 | 2.38 | 1.73 |
| .vcf.gz with GT:AD:DP:GQ:PL, 6,000 markers | 27.6 | 2.04 | 0.45: inflate | 4.5 | 4.45 | 0.64 |
| .bcf | 7.85 | 2.88 | 1.55: inflate | 1.9 | 1.89 | 1.45 |
| .vcz | 11.3 | 4.34 | 1.47: Blosc | 3.0 | 22.5 | 3.47 |
| .npy of int8 | 0.74 | 0.60 | 0.12: read | 5 | 0.51 | 0.35 |
| the same by columns | 1.82 | 0.66 | 0.12: read | 5 | 1.41 | 0.54 |
| array of int8 | 0.58 | 0.26 | 0.04: scan | 7 | 0.41 | 0.16 |
| array of float32 by columns | 10.6 | 1.47 | 0.14: scan | 10 | 2.46 | 0.54 |

What is left for a bed is fresh memory (0.15 s), labels (0.1 s), and about five passes at 4 to 12 GB/s. One core transposes 4.0 GB/s, parses plain VCF at 12 GB/s, and packs int8 at 12 GB/s.
A vcf.gz took about as long on 32 cores as on 8: its threads still wait for the lock.

`kinmul upload` of a 200,000 x 60,000 bed peaked at 509 MB, and `multiply` of a vcf.gz with a BCF of 16,000 each at 879 MB.
`benchmarks/file_to_file.py` at 6,000 x 60,000 showed the client's CPU halved, from 5.0 to 2.5 s. Its wall time (6.5 s, then 7.1) showed nothing, since numpy's
own went from 7.5 to 13.7 s with the machine's load. The upload is now most of the wait.

## Choices

**Plain C that the compiler vectorises, with twins in numpy.** Scalar words transposed 2.5 GB/s and counted columns at 0.33; GCC's vector types gave 4.0 and 2.8.
Without a compiler VCF is slower than it was, since the twin runs in threads where the old reader had processes: the two vcf.gz files take 9 and 10 s of wall time (11 and 14 of CPU). Cutting fields by a regular expression took 64 s.

**kinmul parses VCF and BCF itself.** This replaces [the reader of parts](vcf-on-all-cores.md) and its 32 processes. htslib stays in the tests, as the independent reader.
Of 188 files that were each changed in one way, 43 were read by plink2 and refused by kinmul. Ten still are, on purpose, such as a position of `1e+05`, a spreadsheet's `1-Jan`, and a cut BGZF file.
Being lenient went too far twice: `/1` passed in files before version 4.4, and `0:1` passed as a haploid call. A reviewing model found the first, and holding damaged files against htslib the second.
Damaging single lines under AddressSanitizer, against the slow path, found that a tab after the line could stand in for one that was lost. After that, 200,000 lines agreed.

**A large bed is read where it lies,** in bands of 64 MB, while the band before is sent. For 200,000 x 60,000 the first chunk is ready after 1.1 to 1.4 s and the last after 4 to 5;
through the scratch file, after 9 to 15 s and 10 to 16. For 240 MB, memory beats bands (0.36 s against 0.58), so up to that size a cohort is held. A band costs one small read
a marker, which would be ruinous from a disk, so 256 of them are timed first, and the scratch file serves if they are slow. Every other format that is stored by marker must be read to its end before any sample is whole.

**A .npy is written in bands of rows, past the page cache.** For 1 GB, synced:

| | wall | CPU |
| --- | --- | --- |
| a map for each tile, on 16 threads, as before | 1.4 to 2.3 | 2.7 to 5.0 |
| a write for each row of a tile | 1.9 to 2.2 | 1.5 |
| bands through the cache | 3.4 to 3.6 | 2.9 |
| the same, dropped from the cache once synced | 0.4 to 2.8 | 0.5 to 2.7 |
| bands with O_DIRECT (chosen) | 0.7 to 0.9 | 0.2 |

The price is that the first `np.load` reads from the disk. A·Aᵀ and very wide tables are still mapped. Pairs are still written by one thread.

**Starting.** Up to its first request the command took 0.57 to 0.62 s of CPU at best, and takes 0.32 to 0.46, so the aim of 0.3 s is missed. Importing numpy, httpx, typer and pydantic alone took 0.25 s.
Switching one thing off at a time, in noisy runs, cost 0.10 s for the collector's threshold, 0.14 s for freezing it at exit, and 0.04 s for httpx's own command line.
Opening and reading a bed took 0.91 s with glibc's defaults, 1.14 with higher thresholds alone, and 0.29 with one arena too; that was before huge pages were given up.

## What failed

- **Huge pages.** One array of 240 MB was meant to spare page faults. It took 0.8 to 2.1 s to fill, against 0.13 to 0.16 with small pages, probably because the host takes free huge pages back.
- **Handing each piece's unfinished record to the next thread.** It needs no guess at where a BCF record begins, but the threads then wake each other in a chain. We blamed it for the wall time and
  removed it, which alone gained little. The larger cause was that gzip's `readinto` copies every byte while it holds the lock: inflating on 8 threads went from 0.41 s to 0.11 without it.
- **Inflating block by block,** with libdeflate or ISA-L: 0.73 and 0.78 s on one thread, and no faster on eight.
