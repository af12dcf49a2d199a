# N1314: `--align` refuses a large typed `.bed` of crossbreds or half-sibs

Status: fixed. Found by a testing model.

**How it showed.** A chip of 700 animals that lacked a random 5% of the markers was said to hold only variant sites.

**Cause.** The fix of N1014 began to judge such files, and their excess of heterozygous calls looks like a family's.

**Fix.** A PLINK file of over 100 samples, or a frame of over 20, passes if the other cohort is hardly more often 0/0 at the absent sites than at the shared ones.

**Cost.** If it was filtered by its own frequencies, it may still need `--absent missing`, as smaller ones do.

**Test.** `test_a_chip_of_crossbreds_that_lacks_markers_at_random_passes` in `tests/genotypes/test_hidden_variant_sites.py`. It fails on the source before the fix.

**Since 0.3.0** [absent sites are declared](../absent-sites-are-declared.md), and that test is gone. `tests/genotypes/test_paired_kinds.py` pairs every kind of file with every other.
