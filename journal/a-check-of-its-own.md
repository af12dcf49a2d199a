# A check that shares no code with the product

**The problem.** Encoding a share and sketching a band are both weighted sums of packed rows, so we gave them one loop, and
`kinmul verify` used it too. A bug that was injected on purpose then kept one offset of the row reader in 13 bits. At 60,000 markers 119,544 of 120,000
entries were wrong, and the start-up test (8,400 markers), the workers' check and `verify` all passed them. Freivalds' test
compares two computations. If both misread the input alike, it proves nothing.

**What was shared.** More than the reader:

| shared before | the workers' check now | `kinmul verify` now |
| --- | --- | --- |
| the C reader, its headers, the ctypes layer | `check/c/sums.c`, one file and a library of its own | no C |
| the numpy twin and its table of codes | its own fallback | shifts and masks in `client/recheck.py` |
| the genotype codings, taken from the plan | `check/codings.py`, from the reducer's name | dosage, written out |
| which samples a tile has; where they lie in the input chunks | `check/rows.py`; a chunk's height follows from their number | reads the files from top to bottom |
| the codes that fill up a row | cut off, where the product relies on their being 3 | cut off |
| counts of codes, which kinship takes beside the products | both count, and must agree | |
| Freivalds' own arithmetic | `check/freivalds.py` | its own |

Import contracts hold this, and `tests/check/test_independence.py` records which functions really run in each of the three.

**What is still shared.** Whole input chunks come from one cache, and the checker compares each with its hash. The readers of
genotype files and the packer come before the packed bytes, and `verify` uses them too. The kinship reducer runs on two
machines but is one piece of code. An audit takes the code's weights from `coding/`, but it never accepts a tile. All three use numpy.

**Options for the sums.** Billions of genotypes a second on one core of a busy AMD EPYC, ten trials, median of three runs in turn:

| | AVX-512 VNNI | AVX2 | numpy |
| --- | --- | --- | --- |
| the shared loop, 1,024 x 60,000 | 25.9 | 10.4 | 1.6 |
| **its own code**, 1,024 x 60,000 | 23.4 | 8.8 | 1.4 |
| the shared loop, 256 x 200,000 | 23.8 | 9.6 | 1.3 |
| **its own code**, 256 x 200,000 | 24.8 | 8.7 | 1.5 |

Plain numpy would have been the simplest, but it is 16 times slower: with the product at 1.5·10¹² multiply-adds a second, sketching
both sides of a 2,000 x 2,000 tile would take as long as multiplying them. Compiling the kernel's headers a second time would have
shared every bug. So the check has 170 lines of C. Its count of codes is slower (43 against 161), and runs once for each
arriving chunk and twice for each kinship tile. `verify` pays for its independence: it reads 1.4 where it read 26.

**The start-up test** now multiplies rows of 60,003, 200,003 and 300,003 markers in every form, and raw rows of 1,100,003. The
columns are drawn at random from 251, so a misplaced byte changes the product while the right answer stays cheap. It takes 55 ms
of CPU (94 with AVX2, 290 with numpy) where it took 7, and the check's own start-up test 8 to 15.

**Injected bugs.** `tests/check/mutants.py` has 47: 19 in the C kernel, 14 in its Python, 8 in the encoder and decoder, and 6 in row
selection, the choice of primes and storage. Each goes into a copy of the package, which then runs the workers' own multiply, decode,
check and audit, and `verify`, without the start-up test. The test demands that the bug really spoils a tile, by plain numpy's answer.
That mattered: four of our first attempts changed nothing in the job that we had chosen for them, and one spoiled only padding. No wrong tile passed.

The start-up test alone finds 30 of the 33 in the kernel. It found 27 at first: its rows had no filler, its matrix was symmetric, and no
share was multiplied block by block. The other three are wrong genotype codings, which it takes on trust.

**When every worker has the bug.** With a sound check, each audit would find the replies wrong and blame their makers, until the whole pool was in
quarantine and every job waited for ever. We considered a limit on quarantines for each job, but any limit first removes sound machines, and the next job
removes more. So an auditor computes a wrong reply again itself. If its own fails too, it reports an error and blames nobody, and lasting errors fail the job
with that reason. It may still second another auditor, or a faulty machine in a pool of two could never be blamed. This costs one more product, and only after a failed
check. A bug that strikes at random is not repeated, and is still blamed on the worker.

**On real clusters.** We ran each of the 47 once on a cluster of four workers, with the kernel's start-up test taken out. None gave a wrong
table, and no worker was quarantined.

| outcome | bugs |
| --- | --- |
| the job failed after 16 s, naming a bug in kinmul | 31 |
| the job was refused, since the bug had also miscounted the cohort's missing calls at upload | 5 |
| the workers did not start, since timing the kernel raised an error | 1 |
| the table was right, since the planner's code and tiles did not reach the bug | 10 |

The last row is why the committed test fixes its own plans. The five refusals give a misleading reason; with the start-up test in
place those workers never join. The 13-bit offset that began all this now stops `kinmul up` at the start-up test. With that taken out,
it fails the job under all three codes tried, and `verify` rejects a table of rows misread in that way.
