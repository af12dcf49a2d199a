# N2801: A genome loses its X variants beside a file that writes 23

Status: fixed. Found by a testing model.

**How it showed.** Beside a PLINK 1 file, only the X sites at which the genome was 0/0 were compared. Every entry of a table was wrong, and an append stored her variants as missing calls.

**Cause.** The filled sites kept the other file's spelling. The second alignment found both 23 and X in one cohort, and so no longer took 23 for X.

**Fix.** The chromosomes' keys are chosen once, from the two lists as they were given.

**Test.** `tests/genotypes/test_variant_sites.py`, the trait "numbered panel".
