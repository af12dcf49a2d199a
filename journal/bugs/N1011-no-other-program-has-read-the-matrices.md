# N1011: `--method gcta` was never compared with GCTA, no other program had read the matrix files, and `DP:GT` is not read as plink2 reads it

Status: settled. Found by a reviewing model.

No wrong entry was found. Neither Debian nor conda-forge had GCTA, with fastGWA, or SAIGE, so **those programs have still not been run.**
[A script](../../experiments/other_programs/read_matrices.py) gave the files of 300 people to the programs that there are:

| file | reader | result |
| --- | --- | --- |
| `.grm.txt` | GEMMA 0.98.5 | its eigenvalues are the matrix's to 3e-9. The log P of `-lmm` correlates by 0.9999 with that from GEMMA's own matrix, which divides by the observed variance |
| `.grm.bin` and `.grm.N.bin`, with 2% of the calls missing | PLINK 1.9, which has GCTA's estimator and format | its own matrix is the same to 1.2e-7, and its counts exactly. `--rel-cutoff` keeps the same 210 samples from both |
| `.grm.mtx` and its IDs | R's `readMM` and `fread`, which SAIGE's source calls | the same matrix to 5e-9, and the same IDs |
| `.grm.sp` | none | fastGWA's source reads two rows, from 0, and a value on each line, as they are written |

**NaN where GCTA writes 0.** GCTA's source divides each pair's sum by its own count, as kinmul does, and writes 0 if the count is 0. That 0 says "unrelated" of
two people about whom nothing is known, who may be duplicates. So NaN stays. The count in `.grm.N.bin` is 0 in both, and the command names the samples.

**`DP:GT`.** The specification wants GT first, and plink2 then sees only missing calls. kinmul reads the calls that the file has, so its answer is the true one.
The case "GT second" in `tests/genotypes/test_as_tools_write.py` holds them against the truth.
