# N217: `--align` takes a counted reference base for a deletion

Status: fixed. Found by a testing model.

**How it showed.** One `.bim` had the alleles `A 0` at a site where everybody has the reference base. The other cohort had the deletion AT>A there. `--align` gave everybody two copies of the deletion, and 120 of 144 entries were wrong.

**Cause.** An indel against a single known allele was called ambiguous only if the alleles had to be swapped (W4, N20).

**Fix.** It is also ambiguous if the one known allele is the counted one on both sides.

**Cost.** Such a marker is dropped and counted, also where it was the same variant.

**Test.** `test_a_site_that_counts_its_only_allele_is_not_taken_for_an_indel` in `tests/genotypes/test_doubtful_inputs.py`.
