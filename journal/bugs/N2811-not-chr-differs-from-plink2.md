# N2811: `--not-chr` differs from plink2's

Status: fixed. Found by a testing model.

**How it showed.** `--not-chr 27,28` kept PAR1 and PAR2. `--not-chr Un` was refused if only one of two cohorts had that contig.

**Cause.** The numbers after the autosomes ended at MT, and each cohort was judged alone.

**Fix.** In a list, the two numbers after MT's are PAR1 and PAR2. A name is refused only if neither cohort has it.

**Test.** `tests/genotypes/test_matching.py`.
