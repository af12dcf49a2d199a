# What a small command waits for

**The problem.** Two bed files of 2,000 x 60,000 took 1.6 s to a .npy, where the aim is 1 and the kernel's share 0.07. QC of a pgen took four times as long as plink2's.
Earlier guesses came from subtraction, so this time each request and stage of the client was stamped with the time.

## Where the time goes

32 idle EPYC cores with AVX2, six workers, new uploads of common variants. Seconds in each stage, medians of three, the two versions in turn. "After" has the first four changes of the next table.

| | imports | first request and reading | labels, first chunk | sending | completing | accepting | job | saving, exit | all three runs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| two beds of 2,000 to a .npy, before | 0.48 | 0.30 | 0.16 | 0.24 | 0.12 | 0.07 | 0.25 | 0.12 | 1.88, 1.61, 1.66 |
| after | 0.41 | 0.18 | 0.10 | 0.21 | 0.10 | 0.05 | 0.26 | 0.10 | 1.70, 1.37, 1.39 |
| pairs of 379 x 54,051, the README's size, after | 0.51 | 0.14 | 0.04 | 0.05 | 0.12 | 0.07 | 0.21 | 0.04 | 1.23, 1.07, 1.25 (before: 1.08, 1.18, 1.06) |
| `grm` of 2,000 with 1% missing, after | 0.46 | 0.14 | 0.06 | 0.13 | 0.12 | 0.41 | 1.00 | 0.15 | 2.99, 2.38, 2.47 (3.18, 2.71, 2.74) |
| pairs of 30,000 with 1% missing, after | 0.52 | 0.24 | 0.16 | 1.62 | 0.11 | 0.08 | 6.83 | 0.13 | 12.4, 8.87, 9.64 (11.2, 8.91, 9.66) |

**The aims of 1 s, and of 0.3 s for starting, are missed.** Imports alone varied from 0.36 to 0.55 s between runs of the same code, which hides any gain in the third row. A service's first command takes 0.3 to 0.4 s more.

## Each change by itself

CPU time on a busy Xeon, for 60,000 markers. The last five changes were not timed together from file to file.

| change | before | after |
| --- | --- | --- |
| Without a terminal, Rich is not imported merely to ask whether there is one. | 92 ms | 0 |
| A marker list with the same bytes as the other cohort's is not parsed again. | 349 ms to read both | 312 |
| msgspec writes the labels for their size, fingerprint and digest: three times for each cohort. | 11 ms each | 3 |
| The coordinator looks for control characters in 4,096 labels at a time. | 26 ms | 10 |
| Its test for autosomes parses two columns of five. | 35 ms | 9 |
| The client does not import asyncio. | 20 ms | 0 |
| The decompressor is imported, and the answers' models are built, while the service completes the upload. | 30 to 100 ms beside a job of 70 | before the job |
| A large bed is read on fewer threads. Timed with 6 for 30, uploading 450 MB uncompressed on the idle machine; it now has 8. | 2.71, 3.14, 3.49 s, with 4.4 to 8.3 of CPU | 2.49, 2.30, 2.43, with 3.6 to 3.8 |
| Missing calls are counted for their refusal once, and not by each of 16 threads. | up to 16 passes | 1 |

## A pgen stays two bits a call

pgenlib gives a byte for each call. kinmul ran it in a second process, which imported numpy again, packed the bytes, and sent them and the labels through a pipe. QC then transposed all of it, only to count.
But a pgen's hard calls have kinmul's own codes. A record is those codes, or one bit a sample, or a constant, or an earlier record, and then a list of exceptions. That is 100 lines of C.

So files without dosages are decoded in the command's own process, and QC counts them marker by marker like a bed. pgenlib still reads dosages, and judges any file whose index does not add up.
The price is a parser that no process boundary guards. Every read goes through one bounds check; two million random pairs of records passed AddressSanitizer; and the tests hold each form of record, and 1,589 damaged files, against pgenlib.

| `kinmul qc`, CPU seconds on six busy cores, one run | before | after | the same as a bed | plink2 |
| --- | --- | --- | --- | --- |
| 2,000 x 60,000 | 1.85 | 1.00 | 1.00 | 0.23, of the bed |
| 30,000 x 60,000 | 7.9 (6.2 of wall time) | 2.4 (1.5) | 1.8 | 2.0 (1.6) |

On a small file plink2 has ended before Python has imported numpy and typer, so there QC stays slower.

## Wrong guesses, and what was left

- **That the client compresses when it should not.** It compressed no chunk in any of these runs.
- **That reading in bands limits a large upload.** Into a sink, 450 MB took 0.34, 0.46 and 1.15 s, and into the service 1.3. So the service is the limit, at about 350 MB/s. With 24 streams for 96 nothing changed.
  Holding the whole file in memory gained 0.2 s, which is not worth 200 MB more.
- **Importing less of kinmul.** Of 620 ms on the busy machine, pydantic takes 145, typer 87, numpy 80 and httpx 50, and all are needed for the first request. The modules that `kinship` never runs add up to about 65,
  in a dozen places that would each need an import inside a function. That would not reach 0.3 s either.
- **Pausing Python's collector while a program reads its files,** as the command does: 368 ms against 372.
- **Ten times plink2** would be 6.5 s for the last row of the first table. Its job has about 122 s of CPU, which is 3.8 s on 32 cores, and takes 6.2 at best. That gap was not examined.
- **Accepting a `grm` takes 0.4 s,** in which workers count each marker's calls on two machines. The coordinator's own arithmetic is 0.03 to 0.04.
- **A sparse answer of 9 MB** in 180,000 tiles spends 0.22 s of its 0.79 in cutting and gathering the tiles. Vectorising that would not reach 0.5, and its job takes minutes, so it was left.

Reading a bed of 200,000 x 60,000 into a sink that keeps all 96 streams full, the client peaked at 647 MB.

## Lists as people save them

321 variants of the newer inputs were read: `--remove`, `--exclude`, `--prefer`, a batch's .fam and .bim, loadings and components. None crashed. But a list with commas, semicolons or quotes removed nothing, with only
a note that did not say why, so a withdrawn participant would have stayed in the answer. Guessing the separator is unsafe, since IDs may hold all three, and a list that matches nothing may be another cohort's.
So a list is refused only if it matches nothing, most of its lines have such a mark, and it would match without them.
