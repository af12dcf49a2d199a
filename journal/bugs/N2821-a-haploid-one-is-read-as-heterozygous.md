# N2821: A haploid array's 1 is read as a heterozygous call

Status: fixed. Found by a testing model.

**How it showed.** An array of 0 and 1 with `--chr-set -14` gave a matrix with a diagonal of 0.82, without a note.

**Cause.** An array holds copies of an allele among two, and nothing held it against the declaration.

**Fix.** An array or frame of a haploid species that has a 1 and no 2 is refused, also as a batch.

**Test.** `tests/genotypes/test_shifted_labels.py`.
