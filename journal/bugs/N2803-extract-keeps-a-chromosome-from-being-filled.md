# N2803: `--extract` keeps a chromosome from being filled

Status: fixed. Found by a testing model.

**How it showed.** With a list of 48 markers, those of a chromosome were dropped if she was 0/0 at all of them. 38 of 40 kinships were wrong.

**Cause.** The chromosomes that a file has were taken from the markers that the list had left.

**Fix.** A file of variant sites is read whole, and its lists wait until it is matched.

**Test.** `tests/genotypes/test_variant_sites.py`, the trait "short list".
